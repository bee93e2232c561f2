//! Exports a whole shard. Each chunk is a `WriteBatch` that ingests parts of some keyspaces, followed by a CRC-32C.

use super::replica::FrozenChanges;
use crate::codec::{append_checksum, append_record, decode_record};
use crate::image::ImageShard;
use crate::image::lazy_image::LazyImage;
use crate::layered_snapshot::LayeredSnapshot;
use crate::shard_directory::ShardDirectory;
use crate::{Checkpoint, ExportChunk, KeyspaceId, KeyspaceSnapshots, ReadError, ShardExport, Snapshot, WriteBatch};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

/// A keyspace, and the position of its own export.
type Position = (KeyspaceId, Option<Bytes>);

pub(super) struct ReplicaExport {
    directory: Arc<ShardDirectory>,
    /// Newest first.
    frozen: Vec<Arc<FrozenChanges>>,
    stored: Arc<ImageShard>,
    checkpoint: Checkpoint,
    changed_keyspaces: OnceLock<BTreeSet<KeyspaceId>>,
}

impl ReplicaExport {
    pub fn new(
        directory: Arc<ShardDirectory>,
        frozen: Vec<Arc<FrozenChanges>>,
        stored: Arc<ImageShard>,
        checkpoint: Checkpoint,
    ) -> Self {
        Self { directory, frozen, stored, checkpoint, changed_keyspaces: OnceLock::new() }
    }

    /// Returns the start of the first keyspace from `start` on.
    fn find_keyspace(&self, start: KeyspaceId) -> Result<Option<Position>, ReadError> {
        let list_changed = || self.frozen.iter().flat_map(|frozen| frozen.changes.keyspaces.keys().copied()).collect();
        let changed = self.changed_keyspaces.get_or_init(list_changed).range(start..).next().copied();
        let stored = self.stored.find_keyspace(start).map_err(|error| self.directory.report_error(error))?;
        Ok(changed.into_iter().chain(stored).min().map(|keyspace| (keyspace, None)))
    }

    fn get_snapshot(&self, keyspace: KeyspaceId) -> LayeredSnapshot {
        let mut snapshot = LayeredSnapshot::new(&self.directory);
        self.frozen.iter().for_each(|frozen| snapshot.add_changes(&frozen.changes, keyspace));
        snapshot.add_stored(Arc::new(LazyImage::new(self.stored.clone(), keyspace)))
    }
}

impl ShardExport for ReplicaExport {
    fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint.clone()
    }

    fn list_keyspaces(&self) -> Result<KeyspaceSnapshots, ReadError> {
        let (mut keyspaces, mut start) = (KeyspaceSnapshots::new(), Some(0));
        while let Some(id) = start
            && let Some((keyspace, _)) = self.find_keyspace(KeyspaceId(id))?
        {
            keyspaces.push((keyspace, Arc::new(self.get_snapshot(keyspace))));
            start = keyspace.0.checked_add(1);
        }
        Ok(keyspaces)
    }

    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError> {
        let mut next_position: Option<Position> = match position {
            Some(position) => Some(decode_record(&position).map_err(|error| ReadError::Corrupt(error.0))?),
            None => self.find_keyspace(KeyspaceId(0))?,
        };
        let mut batch = WriteBatch::default();
        while let Some((keyspace, position)) = next_position {
            // Each keyspace may use the whole target, because a remainder would become an undersized table.
            let chunk = self.get_snapshot(keyspace).export_chunk(position, target_bytes)?;
            batch.ingest_chunk(keyspace, &chunk.data);
            next_position = match (chunk.next_position, keyspace.0.checked_add(1)) {
                (Some(position), _) => Some((keyspace, Some(position))),
                (None, Some(next_id)) => self.find_keyspace(KeyspaceId(next_id))?,
                (None, None) => None,
            };
            if batch.get_size_bytes() >= target_bytes / 2 {
                break;
            }
        }
        let mut data = Vec::from(batch.into_bytes());
        append_checksum(&mut data, 0);
        let next_position = next_position.map(|position| append_record(Vec::new(), &position).into());
        Ok(ExportChunk { data: data.into(), next_position })
    }
}
