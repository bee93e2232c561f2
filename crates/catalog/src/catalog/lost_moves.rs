//! Finishes the moves that data shards have decided in commits that the catalog has lost.
//!
//! No directory knows of a move until the catalog has recorded its end. The source does: it keeps its copy until
//! `Release`. So after a loss the catalog reads the retired copies of every data shard, and resumes their moves.

use super::state::Blocked;
use super::tasks::Step;
use super::{Catalog, Work};
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::{Entry, EntryKey, Route, split_id};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse, RetiredCopy};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse};
use hearthdb_protocol::service::LeaderContext;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// When the shards are read, from the start of the term. A source starts no attempt 5 s after the catalog's last request,
/// but finishes a running one, which the second pass finds if its database is large.
const PASS_DELAYS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(240)];
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LostMoveScan {
    /// The passes that have not started.
    pass_times: VecDeque<Instant>,
    /// The first id of each shard's next page. A region starts with its placement shard, which names the others.
    unread_shards: BTreeMap<ShardId, DatabaseId>,
    calls: FxHashMap<CallId, (ShardId, DatabaseId)>,
    /// Counts the `Work::ResumeMove` that are blocked.
    unresumed_count: usize,
}

impl LostMoveScan {
    pub fn new(now: Instant) -> Self {
        Self { pass_times: PASS_DELAYS.map(|delay| now + delay).into(), ..Self::default() }
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    fn request_page(&mut self, context: &mut dyn LeaderContext, shard: ShardId, database: DatabaseId) {
        let request = match shard.is_data() {
            true => Request::Lifecycle(LifecycleRequest { database, operation: LifecycleOperation::ListRetiredCopies }),
            false => Request::Placement(PlacementRequest::Describe),
        };
        self.calls.insert(context.start_call(shard, request, CALL_TIMEOUT), (shard, database));
    }
}

impl Catalog {
    pub(super) fn advance_lost_move_scan(&mut self, context: &mut dyn LeaderContext) {
        let scan = &mut self.lost_move_scan;
        if scan.pass_times.pop_front_if(|time| *time <= context.get_time()).is_some() {
            let regions = self.state.metadata.unscanned_regions.iter();
            scan.unread_shards.extend(regions.map(|region| (ShardId::for_placement(*region), DatabaseId(0))));
        }
        for (shard, database) in std::mem::take(&mut scan.unread_shards) {
            scan.request_page(context, shard, database);
        }
        if scan.pass_times.is_empty() && scan.unresumed_count == 0 {
            let is_being_read = |region: &RegionId| scan.calls.values().any(|(shard, _)| shard.region == *region);
            self.state.metadata.unscanned_regions.retain(is_being_read);
        }
    }

    pub(super) fn handle_scan_response(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        response: Option<Response>,
    ) {
        let scan = &mut self.lost_move_scan;
        let Some((shard, database)) = scan.calls.remove(&call) else { return };
        match response {
            Some(Response::Placement(PlacementResponse::Described(status))) => {
                let data_shards = status.shards.iter().map(|shard| shard.id).filter(|shard| shard.is_data());
                scan.unread_shards.extend(data_shards.map(|shard| (shard, DatabaseId(0))));
            }
            Some(Response::Lifecycle(LifecycleResponse::RetiredCopies { copies, next_database })) => {
                next_database.into_iter().for_each(|database| scan.request_page(context, shard, database));
                scan.unresumed_count += copies.len();
                copies.into_iter().for_each(|copy| self.run_work(context, Work::ResumeMove(shard, copy)));
            }
            _ => drop(scan.unread_shards.insert(shard, database)),
        }
    }

    /// The move may also be one that the catalog has finished since the page was read. Its last steps are idempotent.
    pub(super) fn resume_move(
        &mut self,
        context: &mut dyn LeaderContext,
        shard: ShardId,
        copy: &RetiredCopy,
    ) -> Result<(), Blocked> {
        let RetiredCopy { database, ref name, .. } = *copy;
        if self.tasks.find_task(database).is_some() {
            return Err(Blocked::Temporarily(format!("database {name:?} has an operation in progress")));
        }
        let key = EntryKey::Route(name.clone());
        let route = self.state.read_entry(context, &key)?.and_then(Entry::into_route);
        self.lost_move_scan.unresumed_count -= 1;
        let (source, (history_number, offset)) = (Home { shard, epoch: copy.epoch }, split_id(database.0));
        let (home, step) = match route.filter(|route| route.database == database) {
            None if self.state.metadata.history.has_lost_name_change(history_number, offset) => return Ok(()),
            None => (copy.home, Step::Release { source }),
            Some(route) if route.home.epoch < copy.home.epoch => {
                tracing::warn!(database = ?name, home = %copy.home.shard, "found a move that the catalog had lost");
                self.state.publish_entry(key, Some(Entry::Route(Route { home: copy.home, ..route })));
                (copy.home, Step::Activate { source })
            }
            Some(route) if route.home.epoch == copy.home.epoch => (route.home, Step::Activate { source }),
            Some(route) => (route.home, Step::Release { source }),
        };
        self.tasks.start_task(&mut self.state, name, database, home, step);
        Ok(())
    }
}
