//! The catalog's stored state, with the writes that are not applied yet on top.
//!
//! Commands run against this state one after another, without waiting for replication across regions. Their writes
//! are grouped into numbered commits, each of which is one atomic proposal with one batch per feed.

use crate::feed_log::FeedLog;
use crate::replica::{FeedState, Replica};
use crate::rows::{
    HISTORY_KEY, Layout, METADATA_KEY, Row, Table, decode_value, define_struct_layout, encode_entry_key, encode_value,
    get_entry_feed, read_value,
};
use bytes::Bytes;
use hearthdb_base::RegionId;
use hearthdb_protocol::catalog::{Change, Entry, EntryKey, Feed, FeedBatch, FeedSequences, History, PerFeed};
use hearthdb_protocol::service::{LeaderContext, ProposalId};
use hearthdb_protocol::topology::Topology;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, Snapshot};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque, hash_map};
use std::ops::Range;
use std::sync::Arc;

pub type RowKey = (KeyspaceId, SmallVec<[u8; 24]>);

/// The source and the target of a move.
pub type RegionPair = (RegionId, RegionId);

/// Why a request or a step cannot run now. It has written nothing.
#[derive(Debug)]
pub enum Blocked {
    /// The row must be read from disk first.
    OnRow(RowKey),
    /// Try again later, for this reason.
    Temporarily(String),
}

/// The counters of the catalog. Every commit rewrites them.
#[derive(Clone, Debug, Default)]
pub struct Metadata {
    pub feeds: PerFeed<FeedState>,
    pub last_user_change_sequence: u64,
    /// The change of the control feed that added the last region, or 0.
    pub region_addition_sequence: u64,
    pub generation: u64,
    /// Used only by a planted bug. A database's id is derived from its position in the names feed.
    pub last_database_id: u64,
    pub last_user_id: u64,
    pub last_move_id: u64,
    pub last_task_id: u64,
    pub database_count: u64,
    pub user_count: u64,
    pub root_user_count: u64,
    /// Queued and running moves.
    pub move_count: u64,
    /// The positions of the rows in each move queue.
    pub move_queues: BTreeMap<RegionPair, Range<u64>>,
    pub schema_failure_count: u64,
    /// The highest number that a leader has claimed for its history.
    pub claimed_number: u64,
    /// Set from a loss of commits until the counters, tasks and moves agree with the recovered entries.
    pub has_lost_commits: bool,
    /// The term of the last quorum override of the catalog that has been treated as a loss of commits.
    pub override_term: u64,
    /// The regions whose data shards may have decided moves in lost commits.
    pub unscanned_regions: Vec<RegionId>,
    /// Set with `has_lost_commits` if a later leader had existed. The last commits may then be ones that this node had
    /// only logged, and that the later leader never had.
    pub may_have_diverged: bool,
    /// The history in which the catalog last stopped trusting its stored outcomes, or 0. Their keys end with it.
    pub outcome_history_number: u64,
    pub history: Arc<History>,
    /// A copy of the stored entry.
    pub topology: Arc<Topology>,
}

define_struct_layout!(Metadata {
    feeds, last_user_change_sequence, region_addition_sequence, generation, last_database_id, last_user_id, last_move_id,
    last_task_id, database_count, user_count, root_user_count, move_count, move_queues, schema_failure_count,
    claimed_number, has_lost_commits, override_term, unscanned_regions, may_have_diverged,
    outcome_history_number; history, topology
});

impl Row for Metadata {
    const VERSION: u8 = 2;

    /// Version 1 has only the logs of the feeds, and ends after `move_queues`.
    fn read_old_version(version: u8, input: &mut &[u8]) -> Option<Self> {
        let mut read_feed = || FeedLog::read_version_1(input).map(FeedState::from_log);
        let mut upgraded = Vec::new();
        PerFeed { control: read_feed()?, names: read_feed()? }.write(&mut upgraded);
        upgraded.extend(std::mem::take(input).iter().chain(&[0; 7]));
        let mut upgraded = &upgraded[..];
        Self::read(&mut upgraded).filter(|_| version == 1 && upgraded.is_empty())
    }
}

/// Reads the rows of `Table::Metadata`. The topology is among the entries. Blocks.
pub fn read_metadata(snapshot: &dyn Snapshot) -> Result<Metadata, ReadError> {
    let mut metadata: Metadata = read_value(snapshot, METADATA_KEY, ReadMode::Blocking)?.unwrap_or_default();
    metadata.history = Arc::new(read_value(snapshot, HISTORY_KEY, ReadMode::Blocking)?.unwrap_or_default());
    Ok(metadata)
}

impl Metadata {
    pub fn get_sequences(&self) -> FeedSequences {
        PerFeed::from_fn(|feed| self.feeds[feed].log.sequence)
    }

    pub fn get_entries_table(&self, feed: Feed) -> Table {
        self.feeds[feed].get_entries_table(feed)
    }

    /// Returns the stored topology, or the node's own if the catalog is empty or has lost the removal of a region. The stored
    /// one may then have no majority left, and one of the node's intersects every majority that has held the removal's first step.
    pub fn get_known_topology(&self, context: &dyn LeaderContext) -> Arc<Topology> {
        let (stored, known) = (&self.topology, context.get_topology());
        let has_lost_removal =
            known.version > stored.version && known.removed_regions.len() > stored.removed_regions.len();
        if stored.regions.is_empty() || has_lost_removal { Arc::new(known.clone()) } else { stored.clone() }
    }

    /// Schedules the search for lost moves in all regions of `topology` that can hold a database.
    pub fn mark_regions_unscanned(&mut self, topology: &Topology) {
        let regions = topology.regions.iter().map(|region| region.id);
        self.unscanned_regions = regions.filter(|region| Some(*region) != topology.leaving_region).collect();
    }

    pub fn to_replica(&self) -> Replica {
        let mut replica = Replica::default();
        (replica.feeds, replica.history) = (self.feeds.clone(), self.history.clone());
        replica.last_user_change_sequence = self.last_user_change_sequence;
        replica
    }

    pub fn set_replica(&mut self, replica: Replica) {
        (self.feeds, self.history) = (replica.feeds, replica.history);
        self.last_user_change_sequence = replica.last_user_change_sequence;
        self.topology = replica.topology.unwrap_or_else(|| self.topology.clone());
    }
}

struct Commit {
    proposal: ProposalId,
    metadata: Metadata,
    keys: Vec<RowKey>,
    batches: PerFeed<Option<FeedBatch>>,
}

#[derive(Default)]
pub struct State {
    /// Includes every write so far, except that `feeds` excludes the open commit.
    pub metadata: Metadata,
    pub applied_metadata: Metadata,
    applied_commit_number: u64,
    proposed_commits: VecDeque<Commit>,
    /// The newest value of each row with an unapplied write, and the number of that write's commit.
    unapplied_rows: FxHashMap<RowKey, (u64, Option<Bytes>)>,
    open_keys: Vec<RowKey>,
    open_size_bytes: usize,
    open_changes: PerFeed<Vec<Change>>,
    open_dropped_tables: Vec<Table>,
}

impl State {
    pub fn new(metadata: Metadata) -> Self {
        Self { applied_metadata: metadata.clone(), metadata, ..Self::default() }
    }

    pub fn get_applied_commit_number(&self) -> u64 {
        self.applied_commit_number
    }

    /// Returns the number of the commit that the next write joins.
    fn get_open_commit_number(&self) -> u64 {
        self.applied_commit_number + self.proposed_commits.len() as u64 + 1
    }

    /// Returns the number of the commit that holds the last write.
    pub fn get_last_commit_number(&self) -> u64 {
        self.get_open_commit_number() - u64::from(!self.has_open_writes())
    }

    pub fn has_open_writes(&self) -> bool {
        !self.open_keys.is_empty() || !self.open_dropped_tables.is_empty()
    }

    pub fn get_open_size_bytes(&self) -> usize {
        self.open_size_bytes
    }

    pub fn get_unapplied_row_count(&self) -> usize {
        self.unapplied_rows.len()
    }

    /// Returns the sequence number of the last published change.
    pub fn get_last_sequence(&self, feed: Feed) -> u64 {
        self.metadata.feeds[feed].log.sequence + self.open_changes[feed].len() as u64
    }

    pub fn read_row<T: Row>(
        &self,
        context: &mut dyn LeaderContext,
        table: Table,
        key: &[u8],
    ) -> Result<Option<T>, Blocked> {
        let row_key = (table.get_keyspace(), SmallVec::from_slice(key));
        let result = match self.unapplied_rows.get(&row_key) {
            Some((_, value)) => value.as_deref().map(decode_value).transpose(),
            None => read_value(&*context.get_snapshot(row_key.0), key, ReadMode::NonBlocking),
        };
        result.map_err(|error| match error {
            ReadError::WouldBlock | ReadError::Pending => Blocked::OnRow(row_key),
            _ => Blocked::Temporarily(format!("the catalog's {error}")),
        })
    }

    pub fn read_entry(&self, context: &mut dyn LeaderContext, key: &EntryKey) -> Result<Option<Entry>, Blocked> {
        self.read_row(context, self.metadata.get_entries_table(get_entry_feed(key)), &encode_entry_key(key))
    }

    pub fn put_row(&mut self, table: Table, key: &[u8], value: &impl Row) {
        self.write_row(table, key, Some(encode_value(value)));
    }

    pub fn delete_row(&mut self, table: Table, key: &[u8]) {
        self.write_row(table, key, None);
    }

    /// The table must not be read or written afterwards.
    pub fn drop_table(&mut self, table: Table) {
        self.open_dropped_tables.push(table);
    }

    /// Stores or deletes an entry, adds the change to its feed, and returns its sequence number.
    pub fn publish_entry(&mut self, key: EntryKey, entry: Option<Entry>) -> u64 {
        let feed = get_entry_feed(&key);
        self.write_row(
            self.metadata.get_entries_table(feed),
            &encode_entry_key(&key),
            entry.as_ref().map(encode_value),
        );
        self.open_changes[feed].push(Change { key, entry, names_sequence: 0 });
        self.get_last_sequence(feed)
    }

    /// Publishes a change of an existing user in both feeds.
    pub fn publish_user_change(&mut self, name: &str, entry: Option<Entry>) {
        let key = EntryKey::User(name.to_owned());
        let names_sequence = self.publish_entry(key.clone(), entry.clone());
        self.metadata.last_user_change_sequence = names_sequence;
        self.open_changes.control.push(Change { key, entry, names_sequence });
    }

    /// Publishes `topology` as the next version, and returns its sequence number in the control feed.
    pub fn publish_topology(&mut self, topology: Topology) -> u64 {
        debug_assert!(
            topology.leaving_region.is_none_or(|region| topology.draining_regions.contains(&region)),
            "the leaving region is not draining: leaving_region={:?} draining_regions={:?}",
            topology.leaving_region,
            topology.draining_regions
        );
        debug_assert!(
            topology.removed_regions.iter().all(|removed| topology
                .regions
                .iter()
                .all(|region| region.id != removed.id && region.name != removed.name)),
            "the id or the name of a removed region is used again: topology={topology:?}"
        );
        let version = topology.version.max(self.metadata.history.build_id(0)) + 1;
        self.metadata.topology = Arc::new(Topology { version, ..topology });
        self.publish_entry(EntryKey::Topology, Some(Entry::Topology(self.metadata.topology.clone())))
    }

    pub fn propose_commit(&mut self, context: &mut dyn LeaderContext, trim_sequences: FeedSequences) {
        let (proposal, writes) = context.extend_proposal();
        let mut keys = std::mem::take(&mut self.open_keys);
        keys.sort_unstable();
        for row_key @ (keyspace, key) in &keys {
            match &self.unapplied_rows[row_key] {
                (_, Some(value)) => writes.put(*keyspace, key, value),
                (_, None) => writes.delete(*keyspace, key),
            }
        }
        self.open_dropped_tables.drain(..).for_each(|table| writes.drop_keyspace(table.get_keyspace()));
        let batches = PerFeed::from_fn(|feed| {
            let changes = Some(std::mem::take(&mut self.open_changes[feed])).filter(|changes| !changes.is_empty())?;
            let log = &mut self.metadata.feeds[feed].log;
            let last_sequence = log.sequence + changes.len() as u64;
            let batch = FeedBatch { previous_sequence: log.sequence, last_sequence, changes: encode_value(&changes) };
            log.append_batch(writes, feed, &batch);
            log.trim_segments(writes, feed, trim_sequences[feed]);
            Some(batch)
        });
        writes.put(Table::Metadata.get_keyspace(), METADATA_KEY, &encode_value(&self.metadata));
        self.open_size_bytes = 0;
        self.proposed_commits.push_back(Commit { proposal, metadata: self.metadata.clone(), keys, batches });
    }

    /// Records that all proposals up to `proposal` are applied, and returns their batches.
    pub fn finish_commits(&mut self, proposal: ProposalId) -> PerFeed<Vec<FeedBatch>> {
        let mut batches = PerFeed::<Vec<FeedBatch>>::default();
        while let Some(mut commit) = self.proposed_commits.pop_front_if(|commit| commit.proposal <= proposal) {
            self.applied_commit_number += 1;
            self.applied_metadata = commit.metadata;
            for key in commit.keys {
                if let hash_map::Entry::Occupied(row) = self.unapplied_rows.entry(key)
                    && row.get().0 == self.applied_commit_number
                {
                    row.remove();
                }
            }
            Feed::ALL.into_iter().for_each(|feed| batches[feed].extend(commit.batches[feed].take()));
        }
        batches
    }

    fn write_row(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        let commit_number = self.get_open_commit_number();
        let row_key: RowKey = (table.get_keyspace(), SmallVec::from_slice(key));
        self.open_size_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        let previous_write = self.unapplied_rows.insert(row_key.clone(), (commit_number, value));
        if previous_write.is_none_or(|(previous_commit_number, _)| previous_commit_number != commit_number) {
            self.open_keys.push(row_key);
        }
    }
}
