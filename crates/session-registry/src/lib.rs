//! One store worker's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

mod generations;
mod partition_map;
mod recovery;
mod relay;
mod table;
#[cfg(test)]
mod tests;

pub use partition_map::{Partition, PartitionMap};

use hearthdb_base::{Address, Instant, RegionId, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::RegionMap;
use hearthdb_protocol::session_registry::{RequestBatch, ResultBatch, SessionMessage, SessionResult};
use hearthdb_protocol::worker::Context;
use recovery::{Exports, Recovery, RecoveryCause};
use relay::Relay;
use std::collections::BTreeMap;
use std::time::Duration;
use table::{Horizon, SessionTable, compute_horizon};

/// A worker keeps at most this many claims, and as many notices. Its partitions get equal shares.
const MAX_RECORD_COUNT: usize = 400_000;
/// A driver repeats a commit for 120 s.
const MIN_CLAIM_RETENTION: Duration = Duration::from_secs(125);
/// A store that is no longer a voter keeps the records for this long, for the voters that replace it.
const FORMER_PARTITION_RETENTION: Duration = Duration::from_secs(5);

struct OwnPartition {
    table: SessionTable,
    recovery: Option<Recovery>,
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
    /// The partitions of which this worker is a voter, by shard index.
    partitions: BTreeMap<u32, OwnPartition>,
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
            partitions: BTreeMap::new(),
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
        let now = context.get_time();
        match message {
            SessionMessage::Requests(batch) => {
                self.handle_requests(context, map, from, &batch);
                return batch.map_version > map.version;
            }
            SessionMessage::CopyRequest(request) if request.map_version > map.version => return true,
            SessionMessage::CopyRequest(request) => {
                if let Some(OwnPartition { table, recovery }) = self.partitions.get(&request.source.index) {
                    if !recovery.as_ref().is_some_and(|recovery| recovery.defers_export(&request, now)) {
                        let is_partial = recovery.as_ref().is_some_and(Recovery::is_promotion);
                        self.exports.handle_request(context, from, request, table, is_partial);
                    }
                } else if let Some(partition) = self.former_partitions.get(&request.source.index) {
                    self.exports.handle_request(context, from, request, &partition.table, partition.is_partial);
                }
            }
            SessionMessage::CopyPage(page) => {
                let recovery = self.partitions.values_mut().find_map(|OwnPartition { table, recovery }| {
                    Some((recovery.as_mut().filter(|recovery| recovery.get_id() == page.request.recovery_id)?, table))
                });
                if let Some((recovery, table)) = recovery {
                    recovery.handle_page(context, from.node, *page, table);
                    self.advance_recoveries(context);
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
        let (now, max_length) = (context.get_time(), self.compute_max_table_length());
        let tables = self.partitions.values_mut().map(|partition| &mut partition.table);
        for table in tables.chain([&mut self.substitute_table]) {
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

    fn compute_max_table_length(&self) -> usize {
        MAX_RECORD_COUNT / self.partitions.len().max(1)
    }

    fn handle_requests(&mut self, context: &mut dyn Context, map: &RegionMap, from: Address, batch: &RequestBatch) {
        let (now, max_length) = (context.get_time(), self.compute_max_table_length());
        let mut results = Vec::with_capacity(batch.requests.iter().filter(|request| request.token.is_some()).count());
        for request in &batch.requests {
            let index = self.map.find_partition(request.id.session).map(|partition| partition.shard.index);
            let (table, partition, recovery) = match index.and_then(|index| self.partitions.get_mut(&index)) {
                Some(partition) => (&mut partition.table, index, partition.recovery.as_ref()),
                None => (&mut self.substitute_table, None, None),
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
        for partition in Vec::from_iter(self.map.iterate_partitions().filter(is_own).cloned()) {
            let own_partition = previous_partitions.remove(&partition.shard.index).unwrap_or_else(|| {
                self.create_partition(context, &partition, &previous_map, map.shards[&partition.shard].version)
            });
            self.partitions.insert(partition.shard.index, own_partition);
        }
        for (index, OwnPartition { table, recovery }) in previous_partitions {
            let is_partial = recovery.as_ref().is_some_and(Recovery::is_promotion);
            self.former_partitions.insert(index, FormerPartition { table, is_partial, removal_time: now });
        }
        self.advance_recoveries(context);
    }

    fn create_partition(
        &mut self,
        context: &mut dyn Context,
        Partition { shard, voters }: &Partition,
        previous_map: &PartitionMap,
        map_version: u64,
    ) -> OwnPartition {
        let (own_node, now) = (context.get_address().node, context.get_time());
        let current_horizon = compute_horizon(now, Duration::ZERO);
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
                (
                    RecoveryCause::Promotion { former_voters: former_voters.clone(), new_voters, knows_all_voters },
                    current_horizon,
                )
            }
            // Also in a new region, where a parent can have granted claims while this store knew of no directory.
            _ if self.map.find_parent(shard.index).is_some() => (RecoveryCause::Split, current_horizon),
            _ => (RecoveryCause::Restart, self.start_horizon),
        };
        // A front with a newer map may already have sent requests of the partition.
        let mut records = self.substitute_table.export_records(now);
        records.retain(|(session, _)| self.map.find_partition(*session).is_some_and(|found| found.shard == *shard));
        let former_partition = self.former_partitions.remove(&shard.index);
        records.extend(former_partition.into_iter().flat_map(|partition| partition.table.export_records(now)));
        let mut table = SessionTable::new(self.region, horizon, now);
        records.into_iter().for_each(|(session, record)| table.import_record(session, record, now));
        OwnPartition { table, recovery: Some(Recovery::new(context, cause, map_version)) }
    }

    fn advance_recoveries(&mut self, context: &mut dyn Context) {
        for (index, OwnPartition { table, recovery }) in &mut self.partitions {
            let partition = self.map.get_partition(*index).expect("adopt_map keeps only the partitions of the map");
            recovery.take_if(|recovery| recovery.advance_recovery(context, &self.map, partition, table));
        }
    }
}
