//! The engine that keeps all keyspaces of a shard in one `lsm-tree`.
//!
//! Each checkpoint is one atomic ingestion of sorted changes, which includes the `Checkpoint` record. The library does
//! its own file access and has no non-blocking reads, so this engine reads the disk in `ReadMode::NonBlocking` too.
//!
//! ```text
//! 0x00                          the checkpoint
//! 0x01, u64 keyspace, 0x00      the estimated size of the keyspace
//! 0x01, u64 keyspace, 0x01, key a row
//! ```

use crate::changes::{ChangeSet, KeyspaceChanges};
use crate::codec::{append_record, decode_record, describe_truncation};
use crate::error::{Result, StorageError};
use crate::result_cache::CachedKeyspace;
use crate::row_map::Row;
use crate::shard_directory::ShardDirectory;
use crate::stored::{RowVisitor, StoredKeyspace, StoredShard, WriteOutput, estimate_new_size_bytes};
use crate::table::merge::{MergeInput, MergeOutput, merge_inputs};
use crate::{Checkpoint, KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::CompressionPolicy;
use lsm_tree::{AbstractTree, AnyIngestion, AnyTree, CompressionType, Config, Guard, SeqNo, SequenceNumberCounter};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

const CHECKPOINT_KEY: &[u8] = &[0];
const KEYSPACE_TAG: u8 = 1;
const END_KEY: &[u8] = &[2];
const SIZE_TAG: u8 = 0;
const ROW_TAG: u8 = 1;
const KEY_PREFIX_BYTES: usize = 10;
const MAX_COMPACTIONS_PER_JOB: usize = 4;

pub(crate) struct Caches {
    blocks: Arc<lsm_tree::Cache>,
    files: Arc<lsm_tree::DescriptorTable>,
}

impl From<lsm_tree::Error> for StorageError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            error => Self::Damaged(error.to_string()),
        }
    }
}

fn encode_key(keyspace: KeyspaceId, tag: u8, key: &[u8]) -> Vec<u8> {
    [&[KEYSPACE_TAG][..], &keyspace.0.to_be_bytes(), &[tag], key].concat()
}

/// What all views of one shard share.
struct SharedTree {
    directory: Arc<ShardDirectory>,
    /// Created by the first checkpoint.
    tree: OnceLock<AnyTree>,
    next_sequence: SequenceNumberCounter,
    /// The `LsmShard::sequence` of each view, which compaction must keep readable.
    views: Mutex<Vec<Weak<SeqNo>>>,
}

impl SharedTree {
    fn open_tree(&self) -> Result<&AnyTree> {
        if let Some(tree) = self.tree.get() {
            return Ok(tree);
        }
        let resources = &self.directory.resources;
        let caches = resources.lsm_caches.get_or_init(|| Caches {
            blocks: Arc::new(lsm_tree::Cache::with_capacity_bytes(resources.sizes.cache_bytes as u64)),
            files: Arc::new(lsm_tree::DescriptorTable::new(resources.sizes.max_open_files)),
        });
        let path = resources.options.root_path.clone().unwrap_or_default().join(self.directory.get_file_path("tree"));
        let tree = Config::new(path, self.next_sequence.clone(), SequenceNumberCounter::default())
            .use_cache(caches.blocks.clone())
            .use_descriptor_table(Some(caches.files.clone()))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .open()?;
        self.next_sequence.set(tree.get_highest_persisted_seqno().map_or(1, |sequence| sequence + 1));
        Ok(self.tree.get_or_init(|| tree))
    }

    /// Returns a view of the current state, and the sequence number of the oldest view.
    fn create_view(self: Arc<Self>, needs_maintenance: bool) -> (LsmShard, SeqNo) {
        let sequence = Arc::new(self.next_sequence.get());
        let mut views = self.views.lock().unwrap_or_else(PoisonError::into_inner);
        views.retain(|view| view.strong_count() > 0);
        let oldest_sequence = views.iter().find_map(Weak::upgrade).map_or(*sequence, |oldest| *oldest);
        views.push(Arc::downgrade(&sequence));
        drop(views);
        let disk_bytes = self.tree.get().map_or(0, AnyTree::disk_space);
        (LsmShard { shared: self, sequence: Some(sequence), disk_bytes, needs_maintenance }, oldest_sequence)
    }
}

pub(crate) struct LsmShard {
    shared: Arc<SharedTree>,
    /// The view sees the writes below this number. `None` for a new, empty shard.
    sequence: Option<Arc<SeqNo>>,
    disk_bytes: u64,
    needs_maintenance: bool,
}

impl LsmShard {
    pub fn new(directory: Arc<ShardDirectory>) -> Self {
        let (tree, next_sequence, views) = Default::default();
        let shared = Arc::new(SharedTree { directory, tree, next_sequence, views });
        Self { shared, sequence: None, disk_bytes: 0, needs_maintenance: false }
    }

    /// The checkpoint in the tree may be newer than the one in the manifest.
    pub fn open(directory: Arc<ShardDirectory>) -> Result<(Self, Checkpoint)> {
        let shared = Self::new(directory).shared;
        shared.open_tree()?;
        let (shard, _) = shared.create_view(false);
        let record =
            shard.get(CHECKPOINT_KEY)?.ok_or_else(|| StorageError::Damaged("the tree has no checkpoint".into()))?;
        Ok((shard, decode_record(&record)?))
    }

    fn get_tree(&self) -> Option<(&AnyTree, SeqNo)> {
        Some((self.shared.tree.get()?, **self.sequence.as_ref()?))
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let Some((tree, sequence)) = self.get_tree() else { return Ok(None) };
        Ok(tree.get(key, sequence)?.map(Bytes::from))
    }

    fn iterate_range(&self, range: Range<Vec<u8>>) -> impl DoubleEndedIterator<Item = Result<(Bytes, Bytes)>> + use<> {
        let rows = self.get_tree().map(|(tree, sequence)| tree.range(range, sequence, None));
        rows.into_iter().flatten().map(|row| Ok(row.into_inner().map(|(key, value)| (key.into(), value.into()))?))
    }
}

impl StoredShard for LsmShard {
    fn get_keyspace(self: Arc<Self>, keyspace: KeyspaceId) -> Arc<dyn StoredKeyspace> {
        let resources = self.shared.directory.resources.clone();
        Arc::new(CachedKeyspace::new(LsmKeyspace { shard: self, keyspace }, resources))
    }

    fn find_keyspace(&self, start: KeyspaceId) -> Result<Option<KeyspaceId>> {
        let first_row = self.iterate_range(encode_key(start, SIZE_TAG, &[])..END_KEY.into()).next();
        let Some((key, _)) = first_row.transpose()? else { return Ok(None) };
        Ok(Some(KeyspaceId(u64::from_be_bytes(*key[1..].first_chunk().ok_or_else(describe_truncation)?))))
    }

    fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    fn needs_maintenance(&self) -> bool {
        self.needs_maintenance
    }

    fn write_changes(self: Arc<Self>, changes: &ChangeSet, checkpoint: &Checkpoint) -> Result<WriteOutput> {
        let tree = self.shared.open_tree()?;
        let record = append_record(Vec::new(), checkpoint);
        if !changes.keyspaces.is_empty() || self.get(CHECKPOINT_KEY)?.is_none_or(|stored| stored != record) {
            let mut ingestion = tree.ingestion()?;
            ingestion.write(CHECKPOINT_KEY, record)?;
            for (keyspace, changes) in changes.keyspaces.iter().collect::<BTreeMap<_, _>>() {
                LsmKeyspace { shard: self.clone(), keyspace: *keyspace }.write_changes(changes, &mut ingestion)?;
            }
            ingestion.finish()?;
        }
        let (_, oldest_sequence) = self.shared.clone().create_view(false);
        let mut needs_maintenance = true;
        for _ in 0..MAX_COMPACTIONS_PER_JOB {
            if needs_maintenance {
                let initial_sequence = self.shared.next_sequence.get();
                tree.compact(Arc::new(Leveled::default()), oldest_sequence)?;
                needs_maintenance = self.shared.next_sequence.get() > initial_sequence;
            }
        }
        let (stored, _) = self.shared.clone().create_view(needs_maintenance);
        Ok(WriteOutput { stored: Arc::new(stored), replaced_paths: Vec::new(), created_paths: Vec::new() })
    }

    fn encode_root(&self) -> Bytes {
        Bytes::new()
    }

    /// Verifies the blocks that hold live rows, through the caches.
    fn scrub(&self, position: Option<Bytes>, target_bytes: u64) -> Result<Option<Bytes>> {
        let mut verified_bytes = 0;
        for row in self.iterate_range(position.unwrap_or_default().into()..END_KEY.into()) {
            let (key, value) = row?;
            if verified_bytes >= target_bytes {
                return Ok(Some(key));
            }
            verified_bytes += (key.len() + value.len()) as u64;
        }
        Ok(None)
    }
}

struct LsmKeyspace {
    shard: Arc<LsmShard>,
    keyspace: KeyspaceId,
}

impl LsmKeyspace {
    /// Returns the rows from `start` on, or a tombstone for each of them.
    fn open_merge_input(&self, start: &[u8], as_tombstones: bool) -> Result<MergeInput<'_>> {
        let range = encode_key(self.keyspace, ROW_TAG, start)..encode_key(self.keyspace, ROW_TAG + 1, &[]);
        MergeInput::from_rows(Box::new(self.shard.iterate_range(range).map(move |row| {
            let (key, value) = row?;
            Ok(Cow::Owned(Row::copy_from(&key[KEY_PREFIX_BYTES..], (!as_tombstones).then_some(&value))))
        })))
    }

    fn write_changes(&self, changes: &KeyspaceChanges, ingestion: &mut AnyIngestion<'_>) -> Result<()> {
        let (rows, mode) = (changes.collect_rows(), ReadMode::Blocking);
        let size_key = encode_key(self.keyspace, SIZE_TAG, &[]);
        if changes.is_dropped && rows.is_empty() && changes.ingested_tables.is_empty() {
            ingestion.write_tombstone(size_key)?;
        } else {
            let ingested_bytes: u64 = changes.ingested_tables.iter().map(|table| table.summary.raw_bytes).sum();
            let min_sampled_bytes = self.shard.shared.directory.resources.sizes.merge_step_bytes;
            let size_bytes = self.estimate_size_bytes(mode)? + ingested_bytes;
            let size_bytes = estimate_new_size_bytes(size_bytes, &rows, min_sampled_bytes, |key| self.get(key, mode))?;
            ingestion.write(size_key, append_record(Vec::new(), &size_bytes))?;
        }
        let mut inputs =
            vec![MergeInput::from_row_map(&rows, &[])?, MergeInput::from_tables(&changes.ingested_tables, &[])?];
        if changes.is_dropped {
            inputs.push(self.open_merge_input(&[], true)?);
        }
        merge_inputs(inputs, &mut IngestionOutput { ingestion, keyspace: self.keyspace }).map(drop)
    }
}

impl StoredKeyspace for LsmKeyspace {
    fn get(&self, key: &[u8], _: ReadMode) -> Result<Option<Bytes>> {
        self.shard.get(&encode_key(self.keyspace, ROW_TAG, key))
    }

    fn scan(&self, range: ScanRange<'_>, _: ReadMode, visit: RowVisitor<'_>) -> Result<ControlFlow<()>> {
        let [start, end] = [range.start, range.end].map(|key| encode_key(self.keyspace, ROW_TAG, key));
        let mut rows = self.shard.iterate_range(start..end);
        while let Some((key, value)) = range.take_next(&mut rows).transpose()? {
            if visit(key.slice(KEY_PREFIX_BYTES..), value).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn estimate_size_bytes(&self, _: ReadMode) -> Result<u64> {
        let record = self.shard.get(&encode_key(self.keyspace, SIZE_TAG, &[]))?;
        Ok(record.map_or(Ok(0), |record| decode_record(&record))?)
    }

    fn open_merge_inputs(&self, start: &[u8]) -> Result<Vec<MergeInput<'_>>> {
        Ok(vec![self.open_merge_input(start, false)?])
    }
}

struct IngestionOutput<'a, 'b> {
    ingestion: &'a mut AnyIngestion<'b>,
    keyspace: KeyspaceId,
}

impl MergeOutput for IngestionOutput<'_, '_> {
    fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let key = encode_key(self.keyspace, ROW_TAG, key);
        match value {
            Some(value) => Ok(self.ingestion.write(key, value)?),
            None => Ok(self.ingestion.write_tombstone(key)?),
        }
    }
}
