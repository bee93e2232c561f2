//! One store worker's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

mod generations;
mod lost_versions;
#[cfg(test)]
mod model_tests;
mod partition_map;
mod reconfiguration;
mod recovery;
mod relay;
mod table;
#[cfg(test)]
mod tests;

pub use partition_map::{Partition, PartitionMap};

use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Address, Instant, RegionId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::RegionMap;
use hearthdb_protocol::session_registry::{
    CopiedRecord, CopyRequest, RequestBatch, ResultBatch, SessionMessage, SessionResult,
};
use hearthdb_protocol::worker::Context;
use lost_versions::LostVersions;
use reconfiguration::{PartialHistory, Reconfiguration};
use recovery::{Exports, Recovery, RecoveryCause};
use relay::Relay;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use table::{Horizon, SessionTable, compute_horizon};

/// A worker keeps at most this many claims, and as many notices. Its partitions share them as they share the keys.
const MAX_RECORD_COUNT: usize = 400_000;
/// A partition with a tiny share of the keys keeps this many beyond that.
const MIN_TABLE_LENGTH: usize = 16;
/// A driver repeats a commit for 120 s.
const MIN_CLAIM_RETENTION: Duration = Duration::from_secs(125);
/// A store that is no longer a voter keeps the records for this long, for the voters that replace it.
const FORMER_PARTITION_RETENTION: Duration = Duration::from_secs(5);
/// The longest time between two maps from placement for `Reconfiguration::has_only_short_gaps`. It exceeds an election.
const MAX_SHORT_GAP: Duration = Duration::from_secs(5);
/// A requester that still needs a deferred copy repeats its request within this time.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(1);

/// The fields of a `SessionMessage::SubtreeCopyRequest`, with its sender and its arrival.
struct ReceivedCopyRequest {
    from: Address,
    request: CopyRequest,
    subtree_index: u32,
    previous_version: Option<u64>,
    time: Instant,
}

struct OwnPartition {
    table: SessionTable,
    recovery: Option<Recovery>,
    max_length: usize,
}

struct FormerPartition {
    table: SessionTable,
    /// Set if `table` may lack records from before a membership that the store was in.
    partial_history: Option<PartialHistory>,
    removal_time: Instant,
}

/// The step from the store's previous map to `map`.
struct MapChange<'a> {
    previous_map: PartitionMap,
    map: &'a RegionMap,
    /// The result of `PartitionMap::find_skipped_version`.
    skipped_version: u64,
    /// Placement has confirmed `previous_map` within `MAX_SHORT_GAP`.
    is_gap_short: bool,
}

impl MapChange<'_> {
    /// Returns whether the maps between the two can have had other voters for `partition`.
    fn may_have_skipped_voters(&self, partition: &Partition) -> bool {
        let previous = self.previous_map.get_partition(partition.shard.index);
        self.skipped_version < self.map.shards[&partition.shard].version
            && !previous.is_some_and(|previous| partition.has_membership_of(previous))
    }

    /// Below version 5, a store could not rule out skipped voters, and would lose its coverage at each restart of another.
    fn may_have_changed_voters(&self, partition: &Partition) -> bool {
        let previous = self.previous_map.get_partition(partition.shard.index);
        !previous.is_some_and(|previous| partition.has_voters(&previous.voters))
            || (is_version_5_active() && self.may_have_skipped_voters(partition))
    }

    /// Continues `running`, which has not copied the records of its own memberships yet, or else starts from `history`.
    fn build_reconfiguration(
        &self,
        partition: &Partition,
        running: Option<Reconfiguration>,
        history: PartialHistory,
        needs_full_copy: bool,
    ) -> RecoveryCause {
        let mut reconfiguration = running.unwrap_or_else(|| Reconfiguration {
            history,
            needs_full_copy,
            previous_version: self.previous_map.get_version(),
            has_only_short_gaps: true,
            former_memberships: Vec::new(),
            possible_voters: BTreeSet::new(),
        });
        let index = partition.shard.index;
        let former_voters = self.previous_map.find_voters(index).expect("the previous map has the changed shard");
        if !reconfiguration.former_memberships.contains(former_voters) {
            reconfiguration.former_memberships.push(former_voters.clone());
        }
        // Below version 5, only full copies of the current voters replace skipped maps. If the voters that stay required
        // them too, all would wait for each other.
        if self.may_have_skipped_voters(partition) && (history.is_promotion || is_version_5_active()) {
            reconfiguration.possible_voters.extend(self.previous_map.list_possible_voters(index, self.map));
            reconfiguration.possible_voters.extend(&partition.voters);
            reconfiguration.has_only_short_gaps &= self.is_gap_short;
        }
        RecoveryCause::Reconfiguration(reconfiguration)
    }
}

pub struct SessionRegistry {
    region: RegionId,
    claim_retention: Duration,
    /// The start of the process, or `Horizon::MIN` if the region had no session before that.
    start_horizon: Horizon,
    /// The store's map is from its disk and placement has yet to confirm it, so it may be from any time.
    is_map_stored: bool,
    /// When placement last responded with a map.
    confirmation_time: Option<Instant>,
    map: PartitionMap,
    lost_versions: LostVersions,
    /// An earlier process may have been a voter in any map up to this version.
    start_version: u64,
    /// The version of the map with which this worker last stopped being a voter, by shard index.
    removal_versions: BTreeMap<u32, u64>,
    /// The partitions of which this worker is a voter, by shard index.
    partitions: BTreeMap<u32, OwnPartition>,
    /// The shard index of each running recovery, by its id.
    recovery_indexes: BTreeMap<u64, u32>,
    former_partitions: BTreeMap<u32, FormerPartition>,
    /// The sessions of other partitions, from a front whose map differs or that is looking for a newer one.
    substitute_table: SessionTable,
    exports: Exports,
    /// The requests that await a newer map or the end of a recovery, by their source's shard index and recovery id.
    deferred_requests: BTreeMap<(u32, u64), ReceivedCopyRequest>,
    relay: Relay,
}

/// Returns whether `map` is from before the region's first directory, without which no front can grant a claim.
fn is_region_bootstrapping(map: &RegionMap, region: RegionId) -> bool {
    match map.get_shard(ShardId::for_directory(region)) {
        // A directory that replaces a lost one has a `membership_position`.
        Some(record) => record.is_bootstrapping() && record.voters.is_empty() && record.membership_position.term == 0,
        None => map.shards.keys().eq([&ShardId::for_placement(region)]),
    }
}

impl SessionRegistry {
    /// An idle transaction's claim is kept for longer than `max_transaction_duration`.
    pub fn new(region: RegionId, max_transaction_duration: Duration, is_map_stored: bool, now: Instant) -> Self {
        let start_horizon = compute_horizon(now, Duration::ZERO);
        Self {
            region,
            claim_retention: max_transaction_duration.saturating_mul(2).max(MIN_CLAIM_RETENTION),
            start_horizon,
            is_map_stored,
            confirmation_time: None,
            map: PartitionMap::default(),
            lost_versions: LostVersions::default(),
            start_version: u64::MAX,
            removal_versions: BTreeMap::new(),
            partitions: BTreeMap::new(),
            recovery_indexes: BTreeMap::new(),
            former_partitions: BTreeMap::new(),
            substitute_table: SessionTable::new(region, start_horizon, now),
            exports: Exports::default(),
            deferred_requests: BTreeMap::new(),
            relay: Relay::new(region, now),
        }
    }

    /// Returns whether the sender has a newer map than `map`, which the caller should then refresh.
    pub fn handle_message(
        &mut self,
        context: &mut dyn Context,
        map: &RegionMap,
        from: Address,
        message: SessionMessage,
    ) -> bool {
        self.adopt_map(context, map);
        match message {
            SessionMessage::Requests(batch) => {
                self.handle_requests(context, map, from, &batch);
                return batch.map_version > map.version;
            }
            SessionMessage::CopyRequest(request) | SessionMessage::SubtreeCopyRequest(request, ..) => {
                let (subtree_index, previous_version) = match message {
                    SessionMessage::SubtreeCopyRequest(_, index, previous_version) => (index, previous_version),
                    _ => (request.source.index, None),
                };
                let time = context.get_time();
                self.handle_copy_request(
                    context,
                    ReceivedCopyRequest { from, request, subtree_index, previous_version, time },
                );
                return request.map_version > map.version;
            }
            SessionMessage::CopyPage(page) => {
                if let Some(&index) = self.recovery_indexes.get(&page.request.recovery_id)
                    && let Some(OwnPartition { table, recovery: Some(recovery), .. }) = self.partitions.get_mut(&index)
                {
                    recovery.handle_page(context, from.node, *page, table);
                    self.advance_recovery(context, index);
                }
            }
            SessionMessage::Inquiry(message) => self.relay.handle_message(context, from, *message),
            SessionMessage::Results(_) | SessionMessage::LeaseRevocation(_) => {}
        }
        false
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, map: &RegionMap) {
        self.adopt_map(context, map);
        self.advance_recoveries(context);
        let (now, substitute_length) = (context.get_time(), self.compute_max_substitute_length());
        let tables = self.partitions.values_mut().map(|partition| (&mut partition.table, partition.max_length));
        for (table, max_length) in tables.chain([(&mut self.substitute_table, substitute_length)]) {
            table.expire_records(now, self.claim_retention, max_length);
        }
        self.former_partitions.retain(|_, partition| now - partition.removal_time < FORMER_PARTITION_RETENTION);
        self.exports.expire_snapshots(now);
        self.deferred_requests.retain(|_, received| now - received.time < DEFERRAL_TIMEOUT);
        self.relay.expire_entries(now);
    }

    /// Returns whether another store is still copying this worker's records.
    pub fn has_running_export(&self) -> bool {
        self.exports.has_running_export()
    }

    /// Returns whether this worker is copying records, and has recently received some.
    pub fn is_recovering(&self, now: Instant) -> bool {
        let mut recoveries = self.partitions.values().filter_map(|partition| partition.recovery.as_ref());
        recoveries.any(|recovery| recovery.is_progressing(now))
    }

    fn compute_max_substitute_length(&self) -> usize {
        MAX_RECORD_COUNT / self.partitions.len().max(1)
    }

    fn handle_copy_request(&mut self, context: &mut dyn Context, received: ReceivedCopyRequest) {
        let ReceivedCopyRequest { from, request, subtree_index, previous_version, .. } = received;
        let (index, now) = (request.source.index, context.get_time());
        let recovery = self.partitions.get(&index).and_then(|partition| partition.recovery.as_ref());
        if request.map_version > self.map.get_version()
            || recovery.is_some_and(|recovery| recovery.defers_export(request.accepts_partial_copy, now))
        {
            self.deferred_requests.insert((index, request.recovery_id), received);
            return;
        }
        // This process has seen a map without itself as a voter that is no newer than the requester's previous one.
        let removal_version = self.removal_versions.get(&index).copied().unwrap_or(0);
        let has_joined_later =
            previous_version.is_some_and(|version| self.start_version.max(removal_version) <= version);
        let empty_table;
        let (table, history) = if let Some(OwnPartition { table, .. }) = self.partitions.get(&index) {
            (table, recovery.and_then(Recovery::get_partial_history))
        } else if let Some(FormerPartition { table, partial_history, .. }) = self.former_partitions.get(&index) {
            (table, *partial_history)
        } else if has_joined_later {
            empty_table = SessionTable::new(self.region, Horizon::MAX, now);
            (&empty_table, Some(PartialHistory { horizon: Horizon::MAX, is_promotion: true }))
        } else {
            return;
        };
        let partial_horizon = history
            .map(|history| if history.is_promotion && has_joined_later { Horizon::MIN } else { history.horizon });
        self.exports.handle_request(context, from, request, subtree_index, table, partial_horizon);
    }

    fn handle_requests(&mut self, context: &mut dyn Context, map: &RegionMap, from: Address, batch: &RequestBatch) {
        let (now, substitute_length) = (context.get_time(), self.compute_max_substitute_length());
        let mut results = Vec::with_capacity(batch.requests.iter().filter(|request| request.token.is_some()).count());
        for request in &batch.requests {
            let index = self.map.find_partition(request.id.session).map(|partition| partition.shard.index);
            let (table, partition, recovery, max_length) = match index.and_then(|index| self.partitions.get_mut(&index))
            {
                Some(partition) => (&mut partition.table, index, partition.recovery.as_ref(), partition.max_length),
                None => (&mut self.substitute_table, None, None, substitute_length),
            };
            let is_recovering = recovery.is_some_and(|recovery| recovery.is_progressing(now));
            let result = table.handle_request(request, (from, batch.origin), now);
            if let Some((holder, owner)) = table.find_revoked_lease(request) {
                context.send_message(holder, &Message::Session(SessionMessage::LeaseRevocation(owner)));
            }
            table.expire_records(now, self.claim_retention, max_length);
            results.extend(request.token.map(|_| SessionResult { partition, is_recovering, ..result }));
        }
        if !results.is_empty() {
            let is_lost = batch.map_version > map.version && self.lost_versions.check_version(batch.map_version);
            let map_delta = Some(Box::new(match is_lost {
                true => map.build_replacement(batch.map_version),
                false => map.compute_delta(batch.map_version),
            }));
            let snapshot_age = self.exports.get_snapshot_age(now);
            let batch = ResultBatch { region: self.region, map_delta, snapshot_age, results };
            context.send_message(from, &Message::Session(SessionMessage::Results(batch)));
        }
    }

    /// Called with the map of each response from placement.
    pub fn confirm_map(&mut self, context: &mut dyn Context, map: &RegionMap) {
        self.adopt_map(context, map);
        (self.is_map_stored, self.confirmation_time) = (false, Some(context.get_time()));
        self.lost_versions.record_confirmation(context.get_time());
    }

    fn adopt_map(&mut self, context: &mut dyn Context, map: &RegionMap) {
        if map.version == self.map.get_version() {
            return;
        }
        self.lost_versions = LostVersions::default();
        let partition_map = self.map.build_successor(map);
        let previous_map = std::mem::replace(&mut self.map, partition_map);
        let is_gap_short = self.confirmation_time.is_some_and(|time| context.get_time() - time < MAX_SHORT_GAP);
        let change =
            MapChange { skipped_version: previous_map.find_skipped_version(map), is_gap_short, previous_map, map };
        if self.is_map_stored || change.previous_map.iterate_partitions().next().is_none() {
            self.start_version = map.version;
        }
        if !self.is_map_stored && is_region_bootstrapping(map, self.region) {
            self.start_horizon = Horizon::MIN;
            let tables = self.partitions.values_mut().map(|partition| &mut partition.table);
            tables.chain([&mut self.substitute_table]).for_each(|table| table.extend_coverage(Horizon::MIN));
        }
        let (address, now) = (context.get_address(), context.get_time());
        let mut previous_partitions = std::mem::take(&mut self.partitions);
        let is_own = |partition: &&Partition| {
            partition.shard.worker == address.worker && partition.voters.contains(&address.node)
        };
        let mut own_partitions = Vec::from_iter(self.map.iterate_partitions().filter(is_own).cloned());
        own_partitions.sort_unstable_by_key(|partition| partition.shard.index);
        let key_counts = self.map.compute_key_counts();
        let own_key_count: u64 = own_partitions.iter().map(|partition| key_counts[&partition.shard.index]).sum();
        // A front with a newer map may already have sent requests of a new partition.
        let mut early_records = BTreeMap::<u32, Vec<_>>::new();
        for (session, record) in self.substitute_table.export_records(now) {
            if let Some(partition) = self.map.find_partition(session).filter(is_own) {
                early_records.entry(partition.shard.index).or_default().push((session, record));
            }
        }
        for partition in own_partitions {
            let index = partition.shard.index;
            let mut own_partition = match previous_partitions.remove(&index) {
                Some(own_partition) => self.update_partition(context, &partition, &change, own_partition),
                None => {
                    let records = early_records.remove(&index).unwrap_or_default();
                    self.create_partition(context, &partition, &change, records)
                }
            };
            let share = MAX_RECORD_COUNT as u64 * key_counts[&index] / own_key_count.max(1);
            own_partition.max_length = (share as usize).max(MIN_TABLE_LENGTH);
            self.partitions.insert(index, own_partition);
        }
        self.recovery_indexes = (self.partitions.iter())
            .filter_map(|(index, partition)| Some((partition.recovery.as_ref()?.get_id(), *index)))
            .collect();
        for (index, OwnPartition { table, recovery, .. }) in previous_partitions {
            let partial_history = recovery.as_ref().and_then(Recovery::get_partial_history);
            self.removal_versions.insert(index, map.version);
            self.former_partitions.insert(index, FormerPartition { table, partial_history, removal_time: now });
        }
        self.former_partitions.retain(|index, FormerPartition { table, partial_history, .. }| {
            if self.map.get_partition(*index).is_none_or(|partition| !change.may_have_skipped_voters(partition)) {
                return true;
            }
            // The store may be a voter of a skipped map, in which an earlier process may have received requests.
            partial_history.get_or_insert(PartialHistory { horizon: table.get_start_horizon(), is_promotion: false });
            !self.is_map_stored
        });
        self.advance_recoveries(context);
        for received in std::mem::take(&mut self.deferred_requests).into_values() {
            self.handle_copy_request(context, received);
        }
    }

    /// Starts a recovery, whose sources respond only once they have the voters of `partition` and of any copied parent.
    fn start_recovery(
        &self,
        context: &mut dyn Context,
        partition: &Partition,
        map: &RegionMap,
        cause: RecoveryCause,
    ) -> Option<Recovery> {
        let parent = self.map.find_parent(partition.shard.index).filter(|_| matches!(cause, RecoveryCause::Split));
        let map_version =
            map.shards[&partition.shard].version.max(parent.map_or(0, |parent| map.shards[&parent.shard].version));
        Some(Recovery::new(context, partition.shard.index, cause, map_version))
    }

    /// Starts a new recovery of a partition whose voter this store remains, if the sources of its records have changed.
    fn update_partition(
        &self,
        context: &mut dyn Context,
        partition: &Partition,
        change: &MapChange<'_>,
        OwnPartition { mut table, recovery, max_length }: OwnPartition,
    ) -> OwnPartition {
        let now = context.get_time();
        let cause = if change.may_have_changed_voters(partition) {
            let history = PartialHistory { horizon: table.get_start_horizon(), is_promotion: false };
            table.reset_coverage(now);
            let needs_full_copy = recovery.as_ref().is_some_and(|recovery| recovery.is_progressing(now));
            let running = recovery.and_then(Recovery::into_reconfiguration);
            match self.is_map_stored {
                true => RecoveryCause::Restart,
                false => change.build_reconfiguration(partition, running, history, needs_full_copy),
            }
        } else if recovery.as_ref().is_some_and(Recovery::is_split)
            && self.map.find_parent(partition.shard.index).is_some_and(|parent| change.may_have_changed_voters(parent))
        {
            RecoveryCause::Split
        } else {
            return OwnPartition { table, recovery, max_length };
        };
        OwnPartition { table, recovery: self.start_recovery(context, partition, change.map, cause), max_length }
    }

    fn create_partition(
        &mut self,
        context: &mut dyn Context,
        partition: &Partition,
        change: &MapChange<'_>,
        mut records: Vec<(SessionKey, CopiedRecord)>,
    ) -> OwnPartition {
        let (shard, own_node, now) = (partition.shard, context.get_address().node, context.get_time());
        let current_horizon = compute_horizon(now, Duration::ZERO);
        let (cause, horizon) = match change.previous_map.find_voters(shard.index) {
            // An earlier process may have been a voter in a map that it has not stored, and other voters may have
            // confirmed records while this process had no map.
            _ if self.is_map_stored || change.previous_map.iterate_partitions().next().is_none() => (
                RecoveryCause::Restart,
                if self.start_horizon == Horizon::MIN { Horizon::MIN } else { current_horizon },
            ),
            Some(former_voters) if !former_voters.contains(&own_node) => {
                let history = PartialHistory { horizon: current_horizon, is_promotion: true };
                (change.build_reconfiguration(partition, None, history, true), current_horizon)
            }
            // The shard may have had other voters since it has formed, whose records its parent lacks.
            initial_members
                if change.may_have_skipped_voters(partition)
                    && initial_members.is_none_or(|members| !partition.has_voters(members))
                    && self.map.find_parent(shard.index).is_some() =>
            {
                (RecoveryCause::Restart, current_horizon)
            }
            // Also in a new region, where a parent can have granted claims while this store knew of no directory.
            _ if self.map.find_parent(shard.index).is_some() => (RecoveryCause::Split, current_horizon),
            _ => (RecoveryCause::Restart, self.start_horizon),
        };
        if let Some(former_partition) = self.former_partitions.remove(&shard.index) {
            records.extend(former_partition.table.export_records(now));
        }
        let mut table = SessionTable::new(self.region, horizon, now);
        records.into_iter().for_each(|(session, record)| table.import_record(session, record, now));
        let recovery = self.start_recovery(context, partition, change.map, cause);
        OwnPartition { table, recovery, max_length: MIN_TABLE_LENGTH }
    }

    /// Parents come first, because their children copy from them.
    fn advance_recoveries(&mut self, context: &mut dyn Context) {
        let mut indexes = Vec::from_iter(self.recovery_indexes.values().copied());
        indexes.sort_unstable();
        indexes.into_iter().for_each(|index| self.advance_recovery(context, index));
    }

    fn advance_recovery(&mut self, context: &mut dyn Context, index: u32) {
        let partition = self.map.get_partition(index).expect("adopt_map keeps only the partitions of the map");
        let OwnPartition { table, recovery, .. } = self.partitions.get_mut(&index).expect("a recovery has a partition");
        if let Some(recovery) = recovery.take_if(|recovery| {
            recovery.advance_recovery(context, &self.map, partition, table, self.recovery_indexes.len())
        }) {
            self.recovery_indexes.remove(&recovery.get_id());
            let deferred_requests = self.deferred_requests.extract_if((index, 0)..=(index, u64::MAX), |_, _| true);
            for (_, received) in Vec::from_iter(deferred_requests) {
                self.handle_copy_request(context, received);
            }
        }
    }
}
