//! One store worker's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

mod generations;
mod partition_map;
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
use recovery::{Exports, Recovery, RecoveryCause, SkippedMaps};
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

struct OwnPartition {
    table: SessionTable,
    recovery: Option<Recovery>,
    max_length: usize,
}

struct FormerPartition {
    table: SessionTable,
    /// As `CopyPage::is_partial`.
    is_partial: bool,
    removal_time: Instant,
}

pub struct SessionRegistry {
    region: RegionId,
    claim_retention: Duration,
    /// The start of the process, or `Horizon::MIN` if the region had no session before that.
    start_horizon: Horizon,
    /// The store's map is from its disk and placement has yet to confirm it, so it may be from any time.
    is_map_stored: bool,
    map: PartitionMap,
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
            map: PartitionMap::default(),
            start_version: u64::MAX,
            removal_versions: BTreeMap::new(),
            partitions: BTreeMap::new(),
            recovery_indexes: BTreeMap::new(),
            former_partitions: BTreeMap::new(),
            substitute_table: SessionTable::new(region, start_horizon, now),
            exports: Exports::default(),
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
            SessionMessage::CopyRequest(request) | SessionMessage::SubtreeCopyRequest(request, ..)
                if request.map_version > map.version =>
            {
                return true;
            }
            SessionMessage::CopyRequest(request) => {
                self.handle_copy_request(context, from, request, request.source.index, None)
            }
            SessionMessage::SubtreeCopyRequest(request, index, previous_version) => {
                self.handle_copy_request(context, from, request, index, previous_version)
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

    fn handle_copy_request(
        &mut self,
        context: &mut dyn Context,
        from: Address,
        request: CopyRequest,
        subtree_index: u32,
        previous_version: Option<u64>,
    ) {
        // The requester ignores the horizon of a partial copy, which therefore must lack no record of a skipped map.
        let removal_version = self.removal_versions.get(&request.source.index).copied().unwrap_or(0);
        let may_be_partial = previous_version.is_none_or(|version| self.start_version.max(removal_version) <= version);
        if let Some(OwnPartition { table, recovery, .. }) = self.partitions.get(&request.source.index) {
            let accepts_partial_copy = request.accepts_partial_copy && may_be_partial;
            if !recovery
                .as_ref()
                .is_some_and(|recovery| recovery.defers_export(accepts_partial_copy, context.get_time()))
            {
                let is_partial = may_be_partial && recovery.as_ref().is_some_and(Recovery::is_promotion);
                self.exports.handle_request(context, from, request, subtree_index, table, is_partial);
            }
        } else if let Some(FormerPartition { table, is_partial, .. }) =
            self.former_partitions.get(&request.source.index)
        {
            self.exports.handle_request(context, from, request, subtree_index, table, may_be_partial && *is_partial);
        } else if previous_version.is_some() && may_be_partial {
            let now = context.get_time();
            let empty_table = SessionTable::new(self.region, compute_horizon(now, Duration::ZERO), now);
            self.exports.handle_request(context, from, request, subtree_index, &empty_table, true);
        }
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
            let map_delta = (map.version > batch.map_version).then(|| Box::new(map.compute_delta(batch.map_version)));
            let snapshot_age = self.exports.get_snapshot_age(now);
            let batch = ResultBatch { region: self.region, map_delta, snapshot_age, results };
            context.send_message(from, &Message::Session(SessionMessage::Results(batch)));
        }
    }

    /// Called with the map of each response from placement.
    pub fn confirm_map(&mut self, context: &mut dyn Context, map: &RegionMap) {
        self.adopt_map(context, map);
        self.is_map_stored = false;
    }

    fn adopt_map(&mut self, context: &mut dyn Context, map: &RegionMap) {
        if map.version == self.map.get_version() {
            return;
        }
        let previous_map = std::mem::replace(&mut self.map, PartitionMap::new(map));
        if self.is_map_stored || previous_map.iterate_partitions().next().is_none() {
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
            let mut own_partition = previous_partitions.remove(&index).unwrap_or_else(|| {
                let records = early_records.remove(&index).unwrap_or_default();
                self.create_partition(context, &partition, &previous_map, map, records)
            });
            let share = MAX_RECORD_COUNT as u64 * key_counts[&index] / own_key_count.max(1);
            own_partition.max_length = (share as usize).max(MIN_TABLE_LENGTH);
            self.partitions.insert(index, own_partition);
        }
        self.recovery_indexes = (self.partitions.iter())
            .filter_map(|(index, partition)| Some((partition.recovery.as_ref()?.get_id(), *index)))
            .collect();
        for (index, OwnPartition { table, recovery, .. }) in previous_partitions {
            let is_partial = recovery.as_ref().is_some_and(Recovery::is_promotion);
            self.removal_versions.insert(index, map.version);
            self.former_partitions.insert(index, FormerPartition { table, is_partial, removal_time: now });
        }
        self.advance_recoveries(context);
    }

    fn create_partition(
        &mut self,
        context: &mut dyn Context,
        Partition { shard, voters }: &Partition,
        previous_map: &PartitionMap,
        map: &RegionMap,
        mut records: Vec<(SessionKey, CopiedRecord)>,
    ) -> OwnPartition {
        let (own_node, now) = (context.get_address().node, context.get_time());
        let (current_horizon, map_version) = (compute_horizon(now, Duration::ZERO), map.shards[shard].version);
        let (cause, horizon) = match previous_map.find_voters(shard.index) {
            // An earlier process may have been a voter in a map that it has not stored.
            _ if self.is_map_stored || previous_map.iterate_partitions().next().is_none() => {
                (RecoveryCause::Restart, self.start_horizon)
            }
            Some(former_voters) if !former_voters.contains(&own_node) => {
                let mut new_voters = voters.clone();
                new_voters.retain(|node| *node != own_node && !former_voters.contains(node));
                // A store needs one version of the map to join, and another to leave.
                let knows_all_voters = map_version <= previous_map.get_version() + 1;
                let is_mostly_new = !new_voters.is_empty() && 2 * new_voters.len() + 1 >= voters.len();
                let skipped_maps = (!knows_all_voters && is_mostly_new && is_version_5_active()).then(|| {
                    let mut stores = BTreeSet::from_iter(map.stores.keys().chain(former_voters).chain(voters).copied());
                    stores.remove(&own_node);
                    SkippedMaps { previous_version: previous_map.get_version(), other_stores: Vec::from_iter(stores) }
                });
                let former_voters = former_voters.clone();
                (
                    RecoveryCause::Promotion { former_voters, new_voters, knows_all_voters, skipped_maps },
                    current_horizon,
                )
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
        let recovery = Some(Recovery::new(context, shard.index, cause, map_version));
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
        }
    }
}
