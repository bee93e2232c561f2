//! Finds the snapshots and exports that may still read tables which a later checkpoint has released for erasure.
//!
//! # Invariants
//! - Whatever reads a superseded version of a shard holds either that version's `ImageShard`, which protects all of its
//!   tables, or a `LazyImage` in `Readers::keyspaces`, which protects those of one keyspace.

use super::ImageShard;
use crate::KeyspaceId;
use crate::image::lazy_image::LazyImage;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

#[derive(Default)]
struct Readers {
    /// Each with its version.
    shards: Vec<(u64, Weak<ImageShard>)>,
    keyspaces: Vec<(u64, KeyspaceId, Weak<LazyImage>)>,
}

/// Only jobs use it, so taking a snapshot pays nothing for it.
#[derive(Default)]
pub(crate) struct ReaderRegistry(Mutex<Readers>);

impl ReaderRegistry {
    fn lock_readers(&self) -> MutexGuard<'_, Readers> {
        let mut readers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        readers.shards.retain(|(_, shard)| shard.strong_count() > 0);
        readers.keyspaces.retain(|(_, _, keyspace)| keyspace.strong_count() > 0);
        readers
    }

    /// Must precede the creation of the next version.
    pub(super) fn register_shard(&self, shard: &Arc<ImageShard>) {
        self.lock_readers().shards.push((shard.version, Arc::downgrade(shard)));
    }

    /// Blocks.
    pub(super) fn find_oldest_versions(&self) -> OldestVersions {
        // A snapshot that has not read its descriptor yet holds the whole shard, which would delay every erasure.
        let keyspaces: Vec<_> = self.lock_readers().keyspaces.iter().filter_map(|(.., weak)| weak.upgrade()).collect();
        keyspaces.into_iter().for_each(|keyspace| keyspace.release_shard());
        let readers = self.lock_readers();
        let mut versions = OldestVersions {
            shard: readers.shards.iter().map(|(version, _)| *version).min().unwrap_or(u64::MAX),
            keyspaces: FxHashMap::default(),
        };
        for (version, keyspace, _) in &readers.keyspaces {
            let oldest_version = versions.keyspaces.entry(*keyspace).or_insert(u64::MAX);
            *oldest_version = (*oldest_version).min(*version);
        }
        versions
    }
}

pub(super) struct OldestVersions {
    shard: u64,
    keyspaces: FxHashMap<KeyspaceId, u64>,
}

impl OldestVersions {
    /// Returns whether anything reads `keyspace`, or the keyspace table for `None`, as it was before `version`.
    pub fn has_reader_before(&self, keyspace: Option<KeyspaceId>, version: u64) -> bool {
        let keyspace_version = keyspace.and_then(|keyspace| self.keyspaces.get(&keyspace));
        self.shard < version || keyspace_version.is_some_and(|oldest_version| *oldest_version < version)
    }
}

/// The resident keyspaces of one version, which the replica no longer holds. Dropping it registers those that snapshots
/// still use. Until then `shard` protects them.
pub(crate) struct EvictedKeyspaces {
    pub shard: Arc<ImageShard>,
    pub keyspaces: FxHashMap<KeyspaceId, Arc<LazyImage>>,
    pub private_images: VecDeque<Arc<LazyImage>>,
}

impl Drop for EvictedKeyspaces {
    fn drop(&mut self) {
        let used_images =
            self.keyspaces.values().chain(&self.private_images).filter(|image| Arc::strong_count(image) > 1);
        let entries = used_images.map(|image| (self.shard.version, image.get_keyspace(), Arc::downgrade(image)));
        self.shard.directory.readers.lock_readers().keyspaces.extend(entries);
    }
}
