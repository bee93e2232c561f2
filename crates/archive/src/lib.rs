//! Continuous backup of data shards to an object store, and restores from it. Performs no I/O of its own: jobs call the
//! `ObjectStore` that the driver supplies.
//!
//! Each commit also appends its writes to the shard's *spool*, in the same log entry, so the spool is replicated and
//! survives failovers. The leader's `archiver` seals the spool every few seconds, and uploads it as a *segment*. The
//! segments of a shard form a *log*. A *stream* is the part of a log that belongs to one copy of one database: a random
//! key, *base images*, and one *group* of commits per segment. `layout` names the objects.
//!
//! # Invariants
//! - A log has no holes. Whatever would lose a commit, such as a full spool or a quorum override, starts a new log.
//! - A log's head is uploaded last. The archive then has every commit and every end of a stream before its watermark.
//! - A segment is deleted only if every stream with a group in it has a later base image before the log's horizon.
//! - Every object is authenticated together with its path, so a restore detects corrupt and misplaced objects.

mod archiver;
mod base_image;
mod catalog_backup;
mod crypto;
mod error;
#[cfg(test)]
mod fuzz_tests;
mod gaps;
mod history;
mod layout;
mod lost_activations;
mod memory_store;
mod object_store;
mod ownership;
mod record;
mod region_reader;
mod restore;
mod retention;
mod segment;
mod siblings;
mod state;
mod stream_order;
mod undated;
mod upload;
mod upload_progress;
mod user_pages;

pub use archiver::{Archiver, CopyChange, CopyChangeRows, CopyPage, ListedCopy, ShardClock, ShardFormat};
pub use catalog_backup::CatalogBackup;
pub use crypto::derive_master_key;
pub use error::ArchiveError;
pub use history::format_time;
pub use layout::EndReason;
pub use memory_store::MemoryObjectStore;
pub use object_store::{ArchiveSettings, ObjectStore, ObjectStoreFactory, PartialUpload, PutMode, ReadRequest};
pub use region_reader::{ArchivedDatabase, ArchivedState, RegionReader, UserPage};
pub use restore::RestoreSource;
pub use state::{ROOT_KEYSPACE, ShardRoot};
