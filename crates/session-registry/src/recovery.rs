//! Copies the records of a partition after this store has started or become one of its voters.
//!
//! # Invariants
//! - A recovery ends only with copies of enough voters to intersect every majority that this process was not part of.
//!   They are a majority of the other voters, or a majority of the former voters and all voters that are new in this map.
//!   The latter counts only if no store can have both joined and left between two maps of this store,
//!   or together with a copy from every other store of the region, as `SkippedMaps` describes.
//! - A copy has every record that its source held at the first request. From then on the source gives each front a map
//!   that is at least as new as the requester's, so no front counts it toward a majority of the former voters.

use crate::partition_map::{Partition, PartitionMap, is_in_subtree};
use crate::table::{Horizon, SessionTable, compute_age, compute_horizon};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Address, Instant, NodeId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::session_registry::{CopiedRecord, CopyPage, CopyPosition, CopyRequest, SessionMessage};
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::time::Duration;

/// The interval grows by this much per `RECOVERIES_PER_RESEND_INTERVAL`, so that resends do not outrun their source.
const RESEND_INTERVAL: Duration = Duration::from_millis(90);
const RECOVERIES_PER_RESEND_INTERVAL: usize = 512;
/// After this long without a page, a recovery no longer delays the store's readiness or other stores' copies.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A source discards a snapshot that was not requested for this long.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_RECORD_COUNT: usize = 2048;

/// The state of the copy from one voter.
enum Import {
    Running { position: CopyPosition, request_time: Instant },
    Complete { horizon: Horizon, is_partial: bool },
}

/// A voter of a map that this store has skipped can be any of `other_stores`. Each of them copies either every record that
/// it has received as a voter since `previous_version`, or a table whose horizon limits the coverage.
pub struct SkippedMaps {
    pub previous_version: u64,
    pub other_stores: Vec<NodeId>,
}

pub enum RecoveryCause {
    /// The process has started as a voter, or the partition has no predecessor.
    Restart,
    /// This process has seen the shard form, so the partition's parent has all of its earlier records.
    Split,
    /// The store's previous map had `former_voters`. `new_voters` are the other stores that have joined since then.
    /// Unless `knows_all_voters`, further ones may have joined and left. Then `skipped_maps` is set if every majority of
    /// the other voters has a new one, so that their recoveries would wait for each other.
    Promotion {
        former_voters: NodeList,
        new_voters: NodeList,
        knows_all_voters: bool,
        skipped_maps: Option<SkippedMaps>,
    },
}

pub struct Recovery {
    id: u64,
    /// The shard index of the partition.
    index: u32,
    cause: RecoveryCause,
    map_version: u64,
    imports: BTreeMap<(ShardId, NodeId), Import>,
    progress_time: Instant,
}

/// Returns the time from which a majority of `node_count` copies, among them those of `horizons`, lacks no claim.
fn find_majority_horizon(horizons: impl Iterator<Item = Horizon>, node_count: usize) -> Option<Horizon> {
    let mut horizons = Vec::from_iter(horizons);
    debug_assert!(
        horizons.len() <= node_count,
        "a voter's copy is counted twice: copy_count={} node_count={node_count}",
        horizons.len()
    );
    horizons.sort_unstable();
    horizons.get(node_count / 2).copied()
}

impl Recovery {
    pub fn new(context: &mut dyn Context, index: u32, cause: RecoveryCause, map_version: u64) -> Self {
        let (id, progress_time) = (context.generate_random(), context.get_time());
        Self { id, index, cause, map_version, imports: BTreeMap::new(), progress_time }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn is_progressing(&self, now: Instant) -> bool {
        now - self.progress_time < PROGRESS_TIMEOUT
    }

    pub fn is_promotion(&self) -> bool {
        matches!(self.cause, RecoveryCause::Promotion { .. })
    }

    fn get_skipped_maps(&self) -> Option<&SkippedMaps> {
        let RecoveryCause::Promotion { skipped_maps, .. } = &self.cause else { return None };
        skipped_maps.as_ref()
    }

    /// A copy of a new voter lacks the partition's history until that voter has the records of its predecessors.
    pub fn defers_export(&self, accepts_partial_copy: bool, now: Instant) -> bool {
        self.is_progressing(now)
            && match self.cause {
                RecoveryCause::Restart => false,
                RecoveryCause::Split => true,
                RecoveryCause::Promotion { .. } => !accepts_partial_copy,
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
        let (is_split, now) = (matches!(self.cause, RecoveryCause::Split), context.get_time());
        let source = map.find_parent(partition.shard.index).filter(|_| is_split).unwrap_or(partition);
        let mut voters = source.voters.clone();
        voters.retain(|node| source.shard != partition.shard || *node != context.get_address().node);
        let mut nodes = voters.clone();
        if let RecoveryCause::Promotion { former_voters, new_voters, .. } = &self.cause {
            nodes.extend(former_voters.iter().chain(new_voters).copied().filter(|node| !voters.contains(node)));
        }
        if let Some(skipped_maps) = self.get_skipped_maps() {
            nodes.retain(|node| !skipped_maps.other_stores.contains(node));
            nodes.extend(skipped_maps.other_stores.iter().copied());
        }
        for &node in &nodes {
            let position = match self.imports.get(&(source.shard, node)) {
                Some(Import::Complete { .. }) => continue,
                Some(&Import::Running { request_time, .. }) if now - request_time < resend_interval => continue,
                Some(&Import::Running { position, .. }) => position,
                None => CopyPosition::default(),
            };
            self.request_page(context, source.shard, node, position);
        }
        // A partial copy would limit the coverage, so it counts only once the former voters have timed out.
        let copies = voters.iter().filter_map(|node| self.find_copy(source.shard, *node));
        let horizons = copies.filter(|(_, is_partial)| !is_partial || !self.is_progressing(now)).map(|copy| copy.0);
        let horizons = [find_majority_horizon(horizons, voters.len()), self.find_promotion_horizon(source.shard)];
        let horizon = horizons.into_iter().flatten().min();
        // The first majority of a parent's copies can include a store that has just restarted, and lacks earlier claims.
        let awaits_older_copy = is_split
            && self.is_progressing(now)
            && horizon > Some(compute_horizon(now, PROGRESS_TIMEOUT))
            && voters.iter().any(|node| self.find_copy(source.shard, *node).is_none());
        let has_majority = horizon.inspect(|horizon| table.extend_coverage(*horizon)).is_some();
        (has_majority && !awaits_older_copy) || nodes.is_empty()
    }

    /// Returns the horizon of the completed copy from `node`, and its `CopyPage::is_partial`.
    fn find_copy(&self, source: ShardId, node: NodeId) -> Option<(Horizon, bool)> {
        match self.imports.get(&(source, node))? {
            &Import::Complete { horizon, is_partial } => Some((horizon, is_partial)),
            Import::Running { .. } => None,
        }
    }

    /// A majority of a skipped membership has one of `possible_voters`, or is a majority of the former voters.
    fn find_promotion_horizon(&self, source: ShardId) -> Option<Horizon> {
        let RecoveryCause::Promotion { former_voters, new_voters, knows_all_voters, skipped_maps } = &self.cause else {
            return None;
        };
        let possible_voters: &[NodeId] =
            if *knows_all_voters { new_voters } else { &skipped_maps.as_ref()?.other_stores };
        let copies = former_voters.iter().filter_map(|node| self.find_copy(source, *node));
        let horizons = copies.filter(|(_, is_partial)| !is_partial).map(|(horizon, _)| horizon);
        possible_voters.iter().try_fold(find_majority_horizon(horizons, former_voters.len())?, |horizon, node| {
            let (voter_horizon, is_partial) = self.find_copy(source, *node)?;
            Some(if is_partial { horizon } else { horizon.max(voter_horizon) })
        })
    }

    fn request_page(&mut self, context: &mut dyn Context, source: ShardId, node: NodeId, position: CopyPosition) {
        // Stores that have become voters together would otherwise wait for each other.
        let accepts_partial_copy =
            matches!(&self.cause, RecoveryCause::Promotion { new_voters, .. } if new_voters.contains(&node));
        let request =
            CopyRequest { recovery_id: self.id, source, map_version: self.map_version, accepts_partial_copy, position };
        let message = Message::Session(match is_version_5_active() {
            true => SessionMessage::SubtreeCopyRequest(
                request,
                self.index,
                self.get_skipped_maps().map(|maps| maps.previous_version),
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
    /// Sends a page of the records in the subtree of `subtree_index`.
    pub fn handle_request(
        &mut self,
        context: &mut dyn Context,
        from: Address,
        request: CopyRequest,
        subtree_index: u32,
        table: &SessionTable,
        is_partial: bool,
    ) {
        let now = context.get_time();
        let snapshot = self.snapshots.entry((request.recovery_id, request.source)).or_insert_with(|| {
            self.last_snapshot_time = Some(now);
            let records =
                table.export_records(now).filter(|(session, _)| is_in_subtree(*session, subtree_index)).collect();
            let (id, horizon) = (context.generate_random(), table.get_horizon());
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
