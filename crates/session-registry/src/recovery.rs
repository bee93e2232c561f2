//! Copies the records of a partition after this store has started or become one of its voters, or the voters have changed.
//!
//! # Invariants
//! - A recovery extends the coverage only with copies of enough voters to intersect every majority that may lack this
//!   process. They are a majority of the other voters, none of them partial, or those that `Reconfiguration` requires.
//! - A copy has every record that its source held at the first request. From then on the source gives each front a map
//!   that is at least as new as the requester's, so no front counts it toward a majority of the former voters.

use crate::partition_map::{Partition, PartitionMap, is_in_subtree};
use crate::reconfiguration::{PartialHistory, Reconfiguration, find_common_horizon};
use crate::table::{Horizon, SessionTable, compute_age, compute_horizon};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Address, Instant, NodeId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::session_registry::{CopiedRecord, CopyPage, CopyPosition, CopyRequest, SessionMessage};
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The interval grows by this much per `RECOVERIES_PER_RESEND_INTERVAL`, so that resends do not outrun their source.
const RESEND_INTERVAL: Duration = Duration::from_millis(90);
const RECOVERIES_PER_RESEND_INTERVAL: usize = 512;
/// After this long without a page, a recovery no longer delays the store's readiness, nor a split other stores' copies.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a page, a reconfiguration ends, because its missing sources may never return.
const RECONFIGURATION_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long without a page, a store that may have been a voter in a skipped map counts as unresponsive.
const POSSIBLE_VOTER_TIMEOUT: Duration = Duration::from_millis(500);
/// No front requires more coverage for a first statement, so a reconfiguration with this much awaits no further copy.
const SUFFICIENT_COVERAGE: Duration = Duration::from_secs(62);
/// A source discards a snapshot that was not requested for this long.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_RECORD_COUNT: usize = 2048;

/// The state of the copy from one voter.
enum Import {
    Running { position: CopyPosition, request_time: Instant },
    Complete { horizon: Horizon, is_partial: bool },
}

pub enum RecoveryCause {
    /// The process has started as a voter, or the partition has no predecessor.
    Restart,
    /// This process has seen the shard form, so the partition's parent has all of its earlier records.
    Split,
    /// This process has seen the partition's voters change.
    Reconfiguration(Reconfiguration),
}

pub struct Recovery {
    id: u64,
    /// The shard index of the partition.
    index: u32,
    cause: RecoveryCause,
    map_version: u64,
    imports: BTreeMap<(ShardId, NodeId), Import>,
    /// The time at which the recovery has started.
    start_horizon: Horizon,
    progress_time: Instant,
}

impl Recovery {
    pub fn new(context: &mut dyn Context, index: u32, cause: RecoveryCause, map_version: u64) -> Self {
        let (id, progress_time) = (context.generate_random(), context.get_time());
        let start_horizon = compute_horizon(progress_time, Duration::ZERO);
        Self { id, index, cause, map_version, imports: BTreeMap::new(), start_horizon, progress_time }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn is_progressing(&self, now: Instant) -> bool {
        now - self.progress_time < PROGRESS_TIMEOUT
    }

    pub fn is_split(&self) -> bool {
        matches!(self.cause, RecoveryCause::Split)
    }

    fn get_reconfiguration(&self) -> Option<&Reconfiguration> {
        let RecoveryCause::Reconfiguration(reconfiguration) = &self.cause else { return None };
        Some(reconfiguration)
    }

    pub fn into_reconfiguration(self) -> Option<Reconfiguration> {
        let RecoveryCause::Reconfiguration(reconfiguration) = self.cause else { return None };
        Some(reconfiguration)
    }

    pub fn get_partial_history(&self) -> Option<PartialHistory> {
        self.get_reconfiguration().map(|reconfiguration| reconfiguration.history)
    }

    /// A copy of a voter lacks the partition's history until that voter has the records of its predecessors.
    pub fn defers_export(&self, accepts_partial_copy: bool, now: Instant) -> bool {
        match self.cause {
            RecoveryCause::Restart => false,
            RecoveryCause::Split => self.is_progressing(now),
            RecoveryCause::Reconfiguration(_) => !accepts_partial_copy,
        }
    }

    /// Requests the missing pages. The worker runs `recovery_count` recoveries. Returns whether the recovery has ended.
    pub fn advance_recovery(
        &mut self,
        context: &mut dyn Context,
        map: &PartitionMap,
        partition: &Partition,
        table: &mut SessionTable,
        recovery_count: usize,
    ) -> bool {
        let resend_interval = RESEND_INTERVAL * recovery_count.div_ceil(RECOVERIES_PER_RESEND_INTERVAL) as u32;
        let (own_node, now) = (context.get_address().node, context.get_time());
        let source = map.find_parent(partition.shard.index).filter(|_| self.is_split()).unwrap_or(partition);
        let mut nodes = BTreeSet::from_iter(source.voters.iter().copied());
        nodes.extend(self.get_reconfiguration().into_iter().flat_map(Reconfiguration::iterate_sources));
        nodes.retain(|node| source.shard != partition.shard || *node != own_node);
        for &node in &nodes {
            let position = match self.imports.get(&(source.shard, node)) {
                Some(Import::Complete { .. }) => continue,
                Some(&Import::Running { request_time, .. }) if now - request_time < resend_interval => continue,
                Some(&Import::Running { position, .. }) => position,
                None => CopyPosition::default(),
            };
            self.request_page(context, source.shard, node, position);
        }
        let find_copy = |node| self.find_copy(source.shard, node);
        let voters = source.voters.iter().filter(|node| nodes.contains(node));
        // A partial copy extends no coverage, so it counts only once the other sources have timed out.
        let horizons = voters.clone().filter_map(|node| match find_copy(*node)? {
            (horizon, false) => Some(horizon),
            (_, true) => (!self.is_progressing(now)).then_some(Horizon::MAX),
        });
        let majority_horizon = find_common_horizon(horizons, voters.count() / 2 + 1);
        let (reconfiguration, has_timed_out) =
            (self.get_reconfiguration(), now - self.progress_time >= POSSIBLE_VOTER_TIMEOUT);
        let former_horizon =
            reconfiguration.and_then(|change| change.find_horizon(own_node, &source.voters, has_timed_out, find_copy));
        let horizon = majority_horizon.into_iter().chain(former_horizon).min();
        horizon.inspect(|horizon| table.extend_coverage(*horizon));
        let lacks_copy = nodes.iter().any(|node| find_copy(*node).is_none());
        // The first sufficient copies can include a store that has just restarted, and lacks earlier claims.
        let awaits_copy = lacks_copy && self.is_progressing(now);
        let is_final = |min_coverage| move |horizon| horizon <= compute_horizon(now, min_coverage) || !awaits_copy;
        match self.cause {
            RecoveryCause::Restart => horizon.is_some() || nodes.is_empty(),
            RecoveryCause::Split => horizon.is_some_and(is_final(PROGRESS_TIMEOUT)),
            RecoveryCause::Reconfiguration(_) => {
                horizon.filter(|horizon| *horizon < self.start_horizon).is_some_and(is_final(SUFFICIENT_COVERAGE))
                    || !lacks_copy
                    || now - self.progress_time >= RECONFIGURATION_TIMEOUT
            }
        }
    }

    /// Returns the horizon of the completed copy from `node`, and its `CopyPage::is_partial`.
    fn find_copy(&self, source: ShardId, node: NodeId) -> Option<(Horizon, bool)> {
        match self.imports.get(&(source, node))? {
            &Import::Complete { horizon, is_partial } => Some((horizon, is_partial)),
            Import::Running { .. } => None,
        }
    }

    fn request_page(&mut self, context: &mut dyn Context, source: ShardId, node: NodeId, position: CopyPosition) {
        let accepts_partial_copy = self.get_reconfiguration().is_some_and(|change| change.accepts_partial_copy(node));
        let request =
            CopyRequest { recovery_id: self.id, source, map_version: self.map_version, accepts_partial_copy, position };
        let message = Message::Session(match is_version_5_active() {
            true => SessionMessage::SubtreeCopyRequest(
                request,
                self.index,
                self.get_reconfiguration().map(|change| change.previous_version),
            ),
            false => SessionMessage::CopyRequest(request),
        });
        context.send_message(Address { node, worker: source.worker }, &message);
        self.imports.insert((source, node), Import::Running { position, request_time: context.get_time() });
    }

    pub fn handle_page(&mut self, context: &mut dyn Context, node: NodeId, page: CopyPage, table: &mut SessionTable) {
        let (key, now) = ((page.request.source, node), context.get_time());
        if !matches!(self.imports.get(&key), Some(Import::Running { position, .. }) if *position == page.request.position)
        {
            return;
        }
        self.progress_time = now;
        let records = page.records.into_iter().filter(|(session, _)| is_in_subtree(*session, self.index));
        records.for_each(|(session, record)| table.import_record(session, record, now));
        match page.next_position {
            Some(position) => self.request_page(context, page.request.source, node, position),
            None => {
                let horizon = compute_horizon(now, page.coverage);
                self.imports.insert(key, Import::Complete { horizon, is_partial: page.is_partial });
            }
        }
    }
}

struct Snapshot {
    id: u64,
    records: Vec<(SessionKey, CopiedRecord)>,
    horizon: Horizon,
    is_partial: bool,
    request_time: Instant,
    is_complete: bool,
}

/// The snapshots that other stores copy, by `CopyRequest::recovery_id`.
#[derive(Default)]
pub struct Exports {
    snapshots: BTreeMap<(u64, ShardId), Snapshot>,
    last_snapshot_time: Option<Instant>,
}

impl Exports {
    /// Sends a page of the records in the subtree of `subtree_index`. With `partial_horizon`, the copy is partial.
    pub fn handle_request(
        &mut self,
        context: &mut dyn Context,
        from: Address,
        request: CopyRequest,
        subtree_index: u32,
        table: &SessionTable,
        partial_horizon: Option<Horizon>,
    ) {
        let now = context.get_time();
        let snapshot = self.snapshots.entry((request.recovery_id, request.source)).or_insert_with(|| {
            self.last_snapshot_time = Some(now);
            let records =
                table.export_records(now).filter(|(session, _)| is_in_subtree(*session, subtree_index)).collect();
            let (id, is_partial) = (context.generate_random(), partial_horizon.is_some());
            let horizon = partial_horizon.unwrap_or(table.get_start_horizon()).max(table.get_eviction_horizon());
            Snapshot { id, records, horizon, is_partial, request_time: now, is_complete: false }
        });
        let start_index = if request.position.snapshot_id == snapshot.id { request.position.index } else { 0 };
        let records = Vec::from_iter(snapshot.records.iter().skip(start_index).take(PAGE_RECORD_COUNT).copied());
        let index = start_index + records.len();
        (snapshot.request_time, snapshot.is_complete) = (now, index >= snapshot.records.len());
        let next_position = (!snapshot.is_complete).then_some(CopyPosition { snapshot_id: snapshot.id, index });
        let (coverage, is_partial) = (compute_age(now, snapshot.horizon), snapshot.is_partial);
        let page = CopyPage { request, records, next_position, coverage, is_partial };
        context.send_message(from, &Message::Session(SessionMessage::CopyPage(Box::new(page))));
    }

    pub fn expire_snapshots(&mut self, now: Instant) {
        self.snapshots.retain(|_, snapshot| now - snapshot.request_time < SNAPSHOT_IDLE_TIMEOUT);
    }

    pub fn get_snapshot_age(&self, now: Instant) -> Option<Duration> {
        self.last_snapshot_time.map(|time| now - time)
    }

    pub fn has_running_export(&self) -> bool {
        self.snapshots.values().any(|snapshot| !snapshot.is_complete)
    }
}
