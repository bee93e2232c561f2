//! The durable position of a copy of the catalog's entries, and the writes that advance it. None of them needs a read.
//! A directory is such a copy, and so is the catalog while it recovers lost commits.
//!
//! # Snapshots
//! Pages are read at different times, possibly from different sources, into a new copy of the table. The copy replaces
//! the old one at the sequence number of its first page. Replaying the feed from there makes it exact.
//!
//! # Users
//! The names feed maintains the stored users, and may lag behind the control feed, which repeats every update and drop.
//! Such early changes override the stored users. If they are too many or were skipped, the directory reports every
//! other user as absent until the names feed has caught up, and fronts query the catalog.

use crate::feed_log::FeedLog;
use crate::rows::{
    Layout, Row, Table, decode_value, define_struct_layout, encode_entry_key, encode_value, get_entry_feed, read_entry,
};
use bytes::Bytes;
use hearthdb_protocol::catalog::{
    Change, ClaimReport, DirectoryPosition, DirectoryResponse, Entry, EntryKey, Feed, FeedBatch, FeedSequences,
    History, HistoryClaim, HistoryTag, PerFeed, SnapshotPage, SnapshotPosition,
};
use hearthdb_protocol::topology::Topology;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, Snapshot, WriteBatch};
use std::collections::VecDeque;
use std::sync::Arc;

const MAX_EARLY_USER_CHANGES: usize = 256;

#[derive(Clone, Debug)]
pub struct SnapshotLoad {
    pub position: SnapshotPosition,
    pub next_key: Bytes,
}

#[derive(Clone, Debug, Default)]
pub struct FeedState {
    pub log: FeedLog,
    pub snapshot_load: Option<SnapshotLoad>,
    /// Below this, some entries are from a snapshot and newer than `log.sequence`, or confirmed changes are missing.
    exact_sequence: u64,
    copy: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Replica {
    pub feeds: PerFeed<FeedState>,
    early_user_changes: VecDeque<Change>,
    /// Until the names feed reaches this, a stored user may be revoked without being in `early_user_changes`.
    min_user_sequence: u64,
    pub last_user_change_sequence: u64,
    /// No other claim of this number or a lower one is accepted.
    pub promise: HistoryClaim,
    /// The term of the last quorum override of the directory's shard after which it has learned what it lost.
    pub verified_override_term: u64,
    /// The directory started empty, and no catalog has told it how much a lost predecessor may have acknowledged.
    pub is_awaiting_first_push: bool,
    pub history: Arc<History>,
    pub topology: Option<Arc<Topology>>,
}

define_struct_layout!(SnapshotLoad { position, next_key });
define_struct_layout!(FeedState { log, snapshot_load, exact_sequence, copy });
define_struct_layout!(Replica { feeds, early_user_changes, min_user_sequence, last_user_change_sequence, promise, verified_override_term; is_awaiting_first_push, history, topology });

impl Row for Replica {
    const VERSION: u8 = 3;

    /// Version 2 differs only in the version of its entries.
    fn read_old_version(version: u8, input: &mut &[u8]) -> Option<Self> {
        if version == 2 {
            return Self::read(input);
        }
        let mut read_feed = || {
            let log = FeedLog::read_version_1(input)?;
            let (snapshot_load, (exact_sequence, copy)) = Layout::read(input)?;
            Some(FeedState { log, snapshot_load, exact_sequence, copy })
        };
        let feeds = PerFeed { control: read_feed()?, names: read_feed()? };
        let (early_user_changes, (min_user_sequence, last_user_change_sequence)) = Layout::read(input)?;
        let replica =
            Self { feeds, early_user_changes, min_user_sequence, last_user_change_sequence, ..Self::default() };
        (version == 1).then_some(replica)
    }
}

impl FeedState {
    pub fn from_log(log: FeedLog) -> Self {
        Self { log, ..Self::default() }
    }

    pub fn get_entries_table(&self, feed: Feed) -> Table {
        Table::Entries { feed, copy: self.copy }
    }

    fn get_highest_sequence(&self) -> u64 {
        let load_sequence = self.snapshot_load.as_ref().map_or(0, |load| load.position.max_sequence);
        self.log.sequence.max(self.exact_sequence).max(load_sequence)
    }
}

impl Replica {
    pub fn get_sequences(&self) -> FeedSequences {
        PerFeed::from_fn(|feed| self.feeds[feed].log.sequence)
    }

    pub fn get_entries_keyspace(&self, feed: Feed) -> KeyspaceId {
        self.feeds[feed].get_entries_table(feed).get_keyspace()
    }

    pub fn get_highest_sequences(&self) -> FeedSequences {
        PerFeed::from_fn(|feed| self.feeds[feed].get_highest_sequence())
    }

    pub fn build_position(&self, receiver_number: u64, is_unconfirmed: bool) -> DirectoryPosition {
        DirectoryPosition {
            is_unconfirmed,
            history: HistoryTag::new(&self.history, receiver_number),
            sequences: self.get_sequences(),
            highest_sequences: self.get_highest_sequences(),
        }
    }

    pub fn build_claim_report(&self, is_unverified: bool) -> ClaimReport {
        ClaimReport {
            promise: self.promise,
            history: self.history.clone(),
            sequences: self.get_sequences(),
            highest_sequences: self.get_highest_sequences(),
            early_user_changes: self.early_user_changes.iter().cloned().collect(),
            is_unverified,
        }
    }

    /// Records that the copy may have confirmed the control feed up to `sequence`, whatever it holds now.
    pub fn require_control_sequence(&mut self, sequence: u64) {
        self.feeds.control.exact_sequence = self.feeds.control.exact_sequence.max(sequence);
    }

    /// Deletes all entries and batches. The topology stays known until the control feed replaces it.
    pub fn discard_entries(&mut self, writes: &mut WriteBatch) {
        for feed in Feed::ALL {
            let FeedState { mut log, copy, .. } = self.feeds[feed];
            log.reset(writes, feed);
            // The second copy is that of an unfinished snapshot.
            (copy..copy + 2).for_each(|copy| writes.drop_keyspace(Table::Entries { feed, copy }.get_keyspace()));
            self.feeds[feed] = FeedState { log, snapshot_load: None, exact_sequence: 0, copy: copy + 2 };
        }
        self.early_user_changes.clear();
        (self.min_user_sequence, self.last_user_change_sequence) = (0, 0);
    }

    pub fn get_snapshot_position(&self, feed: Feed) -> SnapshotPosition {
        let FeedState { log, exact_sequence, .. } = self.feeds[feed];
        SnapshotPosition {
            min_sequence: log.sequence,
            max_sequence: log.sequence.max(exact_sequence),
            last_user_change_sequence: self.last_user_change_sequence,
        }
    }

    /// Returns whether the entries are those that the catalog had at the feed's sequence number.
    pub fn is_exact(&self, feed: Feed) -> bool {
        self.feeds[feed].log.sequence >= self.feeds[feed].exact_sequence
    }

    fn can_serve_stored_users(&self) -> bool {
        self.feeds.names.log.sequence >= self.min_user_sequence && self.is_exact(Feed::Names)
    }

    pub fn build_entries_response(&self, receiver_number: u64, entries: Vec<Option<Entry>>) -> DirectoryResponse {
        let sequences = self.get_sequences();
        DirectoryResponse::Entries {
            history: HistoryTag::new(&self.history, receiver_number),
            entries,
            control_sequence: sequences.control,
            min_names_sequence: if self.can_serve_stored_users() { sequences.names } else { 0 },
            max_names_sequence: self.get_max_names_sequence(),
        }
    }

    /// Returns the point of the names feed at or before which every stored user and route was written.
    pub fn get_max_names_sequence(&self) -> u64 {
        self.feeds.names.log.sequence.max(self.feeds.names.exact_sequence).max(self.last_user_change_sequence)
    }

    pub fn find_entry(
        &self,
        snapshots: &PerFeed<Arc<dyn Snapshot>>,
        key: &EntryKey,
        mode: ReadMode,
    ) -> Result<Option<Entry>, ReadError> {
        if let EntryKey::User(_) = key {
            if let Some(change) = self.early_user_changes.iter().rfind(|change| change.key == *key) {
                return Ok(change.entry.clone());
            }
            if !self.can_serve_stored_users() {
                return Ok(None);
            }
        }
        read_entry(&*snapshots[get_entry_feed(key)], key, mode)
    }

    /// `batch` must be the next one of `feed`. Writes nothing if it fails.
    pub fn apply_batch(&mut self, writes: &mut WriteBatch, feed: Feed, batch: &FeedBatch) -> Result<(), ReadError> {
        let keyspace = self.get_entries_keyspace(feed);
        for change in decode_value::<Vec<Change>>(&batch.changes)? {
            if get_entry_feed(&change.key) != feed {
                self.last_user_change_sequence = self.last_user_change_sequence.max(change.names_sequence);
                self.early_user_changes.push_back(change);
            } else if let Some(entry) = change.entry {
                writes.put(keyspace, &encode_entry_key(&change.key), &encode_value(&entry));
                self.topology = entry.into_topology().or(self.topology.take());
            } else {
                writes.delete(keyspace, &encode_entry_key(&change.key));
            }
        }
        self.feeds[feed].log.append_batch(writes, feed, batch);
        self.prune_early_user_changes();
        Ok(())
    }

    /// Returns the lowest `min_sequence` that the next page of a snapshot may have.
    pub fn get_min_snapshot_sequence(&self, feed: Feed) -> u64 {
        let state = &self.feeds[feed];
        state.snapshot_load.as_ref().map_or(state.log.sequence + 1, |load| load.position.min_sequence)
    }

    /// `page` must be the next one, and satisfy `get_min_snapshot_sequence`. Writes nothing if it fails.
    pub fn apply_page(&mut self, writes: &mut WriteBatch, feed: Feed, page: SnapshotPage) -> Result<(), ReadError> {
        let last_entry = page.rows.last().map(|(_, value)| decode_value::<Entry>(value)).transpose()?;
        let old_keyspace = self.get_entries_keyspace(feed);
        let state = &mut self.feeds[feed];
        let keyspace = Table::Entries { feed, copy: state.copy + 1 }.get_keyspace();
        for (key, value) in &page.rows {
            writes.put(keyspace, key, value);
        }
        let mut position = state.snapshot_load.take().map_or(page.position, |load| load.position);
        position.max_sequence = position.max_sequence.max(page.position.max_sequence);
        if let Some(next_key) = page.next_key {
            state.snapshot_load = Some(SnapshotLoad { position, next_key });
            return Ok(());
        }

        writes.drop_keyspace(old_keyspace);
        state.copy += 1;
        state.exact_sequence = state.exact_sequence.max(position.max_sequence);
        state.log.skip_changes(writes, feed, position.min_sequence);
        if feed == Feed::Control {
            self.topology = last_entry.and_then(Entry::into_topology);
            self.early_user_changes.clear();
            self.min_user_sequence = position.last_user_change_sequence;
            self.last_user_change_sequence = position.last_user_change_sequence;
        }
        self.prune_early_user_changes();
        tracing::info!(?feed, sequence = position.min_sequence, "loaded a snapshot of the directory");
        Ok(())
    }

    fn prune_early_user_changes(&mut self) {
        self.early_user_changes.retain(|change| change.names_sequence > self.feeds.names.log.sequence);
        let excess_count = self.early_user_changes.len().saturating_sub(MAX_EARLY_USER_CHANGES);
        for change in self.early_user_changes.drain(..excess_count) {
            self.min_user_sequence = change.names_sequence;
        }
    }
}
