//! The interface between a store worker and its storage engine.
//!
//! One engine hosts the shards of one worker thread. It has no write-ahead log, because the Raft log is one, and no
//! thread or clock. No method blocks: disk work leaves through `poll_job` and returns through `handle_job`.
//!
//! # Invariants
//! - After a crash, a shard holds exactly the batches up to the `applied_index` of one checkpoint, which is no older
//!   than the last one reported. The caller replays its log from there.
//! - A shard without any checkpoint does not exist after a crash.

use crate::{ExcerptBuilder, ExportChunk, KeyspaceId, ReadError, SegmentStore, Snapshot};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobOutput, ShardId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A position in a shard's log, and what the caller knew at that position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub applied_index: u64,
    /// The last value given to `Engine::set_metadata`.
    pub metadata: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EngineEvent {
    /// The checkpoint is durable, so the log up to its `applied_index` may be truncated.
    Checkpointed { shard: ShardId, checkpoint: Checkpoint },
    /// The import is durable and has replaced the shard's contents, or created the shard.
    ImportInstalled { shard: ShardId, checkpoint: Checkpoint },
    /// The removal is durable.
    Removed { shard: ShardId },
    /// A checksum mismatch or an I/O error, reported once. Until an import replaces the shard, its reads fail and it
    /// discards what is applied. Corruption in the files of an import cancels that import instead.
    Corrupt { shard: ShardId, reason: String },
}

/// Whether checkpoints keep up with `apply`, which itself never rejects a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    /// Imports and other bulk writes must wait.
    Elevated,
    /// Unwritten changes fill their share of the memory budget: all writes must wait.
    Overloaded,
    /// Checkpoints fail for lack of space, or soon will. They are retried until space returns.
    DiskFull,
}

/// The state of the disk at one moment.
#[derive(Clone, Copy, Debug)]
pub struct SpaceMeasurement {
    /// The free space beyond the reserve and the changes that were unwritten then.
    pub spare_bytes: u64,
    /// The last value that `Engine::set_appended_log_bytes` had received.
    pub appended_log_bytes: u64,
}

/// A batch or chunk that is malformed, has an unknown version or fails its checksum. Nothing of it was applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FormatError(pub String);

pub type KeyspaceSnapshots = Vec<(KeyspaceId, Arc<dyn Snapshot>)>;

/// Blocks. Fails if the hints are malformed.
pub type WorkingSetLoad = Box<dyn FnOnce() -> Result<(), FormatError> + Send>;

/// An immutable view of a whole shard. It retains replaced values and files, so drop it when the transfer ends.
pub trait ShardExport: Send + Sync {
    fn get_checkpoint(&self) -> Checkpoint;

    /// Blocks. May include empty keyspaces. The snapshots are valid while this export exists.
    fn list_keyspaces(&self) -> Result<KeyspaceSnapshots, ReadError>;

    /// Blocks. Starts at `position: None`. A call may be repeated.
    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError>;
}

/// Methods that name a shard panic if it does not exist, except those that create, remove or import one.
pub trait Engine: SegmentStore + Send {
    /// Returns each shard with its last durable checkpoint, in ascending order. A shard whose checkpoint is unreadable
    /// is listed with the default one, and a `Corrupt` event is pending.
    fn list_shards(&self) -> Vec<(ShardId, Checkpoint)>;

    /// Creates an empty shard at index 0, unless the shard exists.
    fn create_shard(&mut self, shard: ShardId);

    /// Removes the shard and its import, if any, and reports `Removed`. The shard may be created again at once.
    fn remove_shard(&mut self, shard: ShardId);

    /// Applies the result of `WriteBatch::into_bytes`. Empty bytes only advance the index, which must not decrease.
    fn apply(&mut self, shard: ShardId, log_index: u64, batch: &Bytes) -> Result<(), FormatError>;

    /// Discards the parts that leaders before `term` have appended. Call it after the `apply` of a term's first entry.
    fn discard_uncommitted_parts(&mut self, shard: ShardId, term: u64);

    /// Sets what later checkpoints and exports record. Call it together with the `apply` that changes the value.
    fn set_metadata(&mut self, shard: ShardId, metadata: Bytes);

    /// Returns the applied state of `keyspace` in constant time.
    fn get_snapshot(&mut self, shard: ShardId, keyspace: KeyspaceId) -> Arc<dyn Snapshot>;

    /// Starts to load into the CPU cache what reads and writes of `keyspace` will need. Each `depth`, 0 and then 1, follows
    /// the pointers that the previous one loaded, so call it for several keyspaces at one depth before the next.
    fn prefetch_keyspace(&self, shard: ShardId, keyspace: KeyspaceId, depth: u8);

    /// Returns the keyspaces that have a working set, the most used one first.
    fn list_used_keyspaces(&self, shard: ShardId) -> Vec<KeyspaceId>;

    /// Returns hints that name the keys in the working sets of `keyspaces`. The shard need not exist.
    fn describe_working_sets(&self, shard: ShardId, keyspaces: &[KeyspaceId]) -> Bytes;

    /// Returns the body of a job that loads the rows that another replica's `hints` name into working sets.
    /// `build_excerpt` must be the one that reads of the shard use.
    fn prepare_working_sets(&mut self, shard: ShardId, hints: &Bytes, build_excerpt: ExcerptBuilder) -> WorkingSetLoad;

    /// Requests a checkpoint that covers everything applied so far, unless one already does. The engine also takes
    /// checkpoints to free memory, but never merely because the log is long.
    fn request_checkpoint(&mut self, shard: ShardId);

    fn get_pressure(&self) -> Pressure;

    /// Returns the free disk space beyond the reserve and the unwritten changes. It is negative on a full disk.
    fn get_spare_disk_bytes(&self) -> i64;

    /// Returns the latest measurement. One starts every second, and may take any time.
    fn get_space_measurement(&self) -> SpaceMeasurement;

    /// Starts an additional measurement, after the running one if there is one.
    fn request_space_measurement(&mut self);

    /// Returns whether a measurement is due or running.
    fn is_measuring_space(&self) -> bool;

    /// Sets the value by which the caller can tell what it has logged since a measurement began.
    fn set_appended_log_bytes(&mut self, appended_bytes: u64);

    /// Returns whether checkpoints fail for lack of disk space.
    fn has_exhausted_disk(&self) -> bool;

    fn get_unwritten_bytes(&self) -> u64;

    /// Returns the part of `get_unwritten_bytes` that needs disk space, which excludes the indexes in memory.
    fn get_unwritten_row_bytes(&self) -> u64;

    /// Returns the part of `get_unwritten_bytes` that belongs to imports.
    fn get_unwritten_import_bytes(&self) -> u64;

    /// Returns the share of the memory budget that unwritten changes may use.
    fn get_max_unwritten_bytes(&self) -> u64;

    /// Returns the part of `get_unwritten_row_bytes` that running checkpoints have already added to the disk.
    fn get_checkpoint_progress_bytes(&self) -> u64;

    /// Tells the engine the sums of `get_unwritten_row_bytes` and `get_checkpoint_progress_bytes` over the other engines
    /// on its disk.
    fn set_other_unwritten_bytes(&mut self, unwritten_bytes: u64, progress_bytes: u64);

    /// Returns the bytes that the shard occupies on disk, plus its unwritten changes.
    fn get_shard_size_bytes(&self, shard: ShardId) -> u64;

    /// Returns the compressed size of the tables that the shard's last checkpoint refers to.
    fn get_shard_live_bytes(&self, shard: ShardId) -> u64;

    /// Returns the applied state of the whole shard.
    fn export_shard(&mut self, shard: ShardId) -> Arc<dyn ShardExport>;

    /// Starts an import beside the shard, which need not exist and stays usable. Cancels the shard's previous import.
    fn start_import(&mut self, shard: ShardId);

    /// Adds the next `ExportChunk::data` of a `ShardExport`. It uses memory as `apply` does, so accept a chunk only
    /// while `get_pressure` is `None`. Fails if no import is in progress.
    fn import_chunk(&mut self, shard: ShardId, chunk: &Bytes) -> Result<(), FormatError>;

    /// Completes the import at `checkpoint`. `ImportInstalled` or `Corrupt` follows, unless the import is cancelled.
    /// Until the shard's next event, a crash leaves either the old or the new contents.
    fn finish_import(&mut self, shard: ShardId, checkpoint: Checkpoint);

    fn cancel_import(&mut self, shard: ShardId);

    /// Tells the engine the wall clock, which dates the periodic purge across restarts. Call it before the first
    /// `poll_job`, and then about once per second.
    fn set_unix_time_ms(&mut self, unix_time_ms: i64);

    /// Call until it returns `None`, after each batch of events and at least once per second. It is cheap when idle.
    fn poll_job(&mut self, now: Instant) -> Option<Job>;

    /// Takes the output of a job that `poll_job` returned.
    fn handle_job(&mut self, output: JobOutput);

    fn poll_event(&mut self) -> Option<EngineEvent>;
}
