//! One store worker's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

mod generations;
mod partition_map;
mod recovery;
mod relay;
mod table;
#[cfg(test)]
mod tests;

pub use partition_map::{Partition, PartitionMap};

use hearthdb_base::{Address, Instant, RegionId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::RegionMap;
use hearthdb_protocol::session_registry::{RequestBatch, ResultBatch, SessionMessage, SessionResult};
use hearthdb_protocol::worker::Context;
use recovery::{Exports, Recovery};
use relay::Relay;
use std::collections::BTreeMap;
use std::time::Duration;
use table::SessionTable;

/// A worker keeps at most this many claims, and as many notices. Its partitions get equal shares.
const MAX_RECORD_COUNT: usize = 400_000;
/// A driver repeats a commit for 120 s.
const MIN_CLAIM_RETENTION: Duration = Duration::from_secs(125);

struct OwnPartition {
    table: SessionTable,
    recovery: Option<Recovery>,
}

pub struct SessionRegistry {
    region: RegionId,
    claim_retention: Duration,
    start_time: Instant,
    map: PartitionMap,
    /// The partitions of which this worker is a voter, by shard index.
    partitions: BTreeMap<u32, OwnPartition>,
    /// The sessions of other partitions, for which a front lets this store stand in.
    substitute_table: SessionTable,
    exports: Exports,
    relay: Relay,
}

impl SessionRegistry {
    /// An idle transaction's claim is kept for longer than `max_transaction_duration`.
    pub fn new(region: RegionId, max_transaction_duration: Duration, now: Instant) -> Self {
        Self {
            region,
            claim_retention: max_transaction_duration.saturating_mul(2).max(MIN_CLAIM_RETENTION),
            start_time: now,
            map: PartitionMap::default(),
            partitions: BTreeMap::new(),
            substitute_table: SessionTable::new(region, now, now),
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
                if let Some(OwnPartition { table, recovery }) = self.partitions.get(&request.source.index)
                    && !recovery.as_ref().is_some_and(|recovery| recovery.defers_exports(now))
                {
                    self.exports.handle_request(context, from, request, table);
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
            let (table, partition) = match index.and_then(|index| self.partitions.get_mut(&index)) {
                Some(partition) => (&mut partition.table, index),
                None => (&mut self.substitute_table, None),
            };
            let result = table.handle_request(request, (from, batch.origin), now);
            if let Some((holder, owner)) = table.find_revoked_lease(request) {
                context.send_message(holder, &Message::Session(SessionMessage::LeaseRevocation(owner)));
            }
            table.expire_records(now, self.claim_retention, max_length);
            results.extend(request.token.map(|_| SessionResult { partition, ..result }));
        }
        if !results.is_empty() {
            let map_delta = (map.version > batch.map_version).then(|| Box::new(map.compute_delta(batch.map_version)));
            let snapshot_age = self.exports.get_snapshot_age(now);
            let batch = ResultBatch { region: self.region, map_delta, snapshot_age, results };
            context.send_message(from, &Message::Session(SessionMessage::Results(batch)));
        }
    }

    fn adopt_map(&mut self, context: &mut dyn Context, map: &RegionMap) {
        if map.version == self.map.get_version() {
            return;
        }
        let previous_map = std::mem::replace(&mut self.map, PartitionMap::new(map));
        // The placement shard forms before the directory, which is the root of all partitions.
        let is_first_map = previous_map.get_partition(0).is_none();
        let (address, now) = (context.get_address(), context.get_time());
        let mut previous_partitions = std::mem::take(&mut self.partitions);
        for Partition { shard, voters } in self.map.iterate_partitions() {
            if shard.worker == address.worker && voters.contains(&address.node) {
                let partition = previous_partitions.remove(&shard.index).unwrap_or_else(|| {
                    let is_split = !is_first_map && previous_map.get_partition(shard.index).is_none();
                    OwnPartition {
                        table: SessionTable::new(self.region, if is_first_map { self.start_time } else { now }, now),
                        recovery: Some(Recovery::new(context, is_split, map.shards[shard].version)),
                    }
                });
                self.partitions.insert(shard.index, partition);
            }
        }
        self.advance_recoveries(context);
    }

    fn advance_recoveries(&mut self, context: &mut dyn Context) {
        for (index, OwnPartition { table, recovery }) in &mut self.partitions {
            let partition = self.map.get_partition(*index).expect("adopt_map keeps only the partitions of the map");
            recovery.take_if(|recovery| recovery.advance_recovery(context, &self.map, partition, table));
        }
    }
}
