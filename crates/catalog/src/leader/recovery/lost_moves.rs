//! Ends the moves that began in commits that the catalog has lost.
//!
//! No directory knows the target of a move until the catalog has recorded its end. The data shards do: the source keeps its copy
//! until `Release`, and the target until `Discard`. So after a loss the catalog lists the unused copies of every data
//! shard. It finishes the moves that their sources have decided, and cancels the others.
//!
//! A source can lose its decision too, in a quorum override. So the shards also list the copies that have arrived, and
//! no shard is told that it is a home before the first pass has read all of them.
//!
//! Until the scan has ended, a command whose reply rests on a database's home first confirms that home with its shard.
//! A listing of databases awaits the first pass instead. No pass finds a creation that was lost before it reached its
//! shard, so a repeated creation of a database from before the loss always asks the home.

use crate::leader::commands::{Failure, build_rejection, defer_command, reject_command};
use crate::leader::moves::Database;
use crate::leader::state::Blocked;
use crate::leader::tasks::Step;
use crate::leader::waiters::{Condition, Outcome};
use crate::leader::{Catalog, Work};
use crate::rows::Table;
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Entry, EntryKey, Query, Rejection, Route};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{
    LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId, UnusedCopy, UnusedCopyKind,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse, RegionStatus, StoreState};
use hearthdb_protocol::service::LeaderContext;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// When the shards are read, from the start of the term. A source starts no attempt 5 s after the catalog's last request,
/// but finishes a running one, which the second pass finds if its database is large.
const PASS_DELAYS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(240)];
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// After the scan, the result of a home check is kept only until the deferred command has run again.
const HOME_CHECK_RETENTION: Duration = Duration::from_secs(2);
/// The key in `Table::Metadata` of the highest id that a database from before the latest loss can have.
const UNVERIFIED_ID_KEY: &[u8] = b"last_unverified_database";

/// Returns the key in `Table::Metadata` that marks `database` as dropped while a lost move of it could be unknown. The
/// value is the epoch to which the drop was sent.
fn build_drop_key(database: DatabaseId) -> Vec<u8> {
    [&b"dropped"[..], &database.0.to_be_bytes()].concat()
}

enum HomeCheck {
    Running,
    /// `missing_epoch` is the epoch of the home, if its shard does not have the database.
    Confirmed {
        missing_epoch: Option<u64>,
        time: Instant,
    },
}

#[derive(Default)]
pub struct LostMoveScan {
    /// The passes that have not started.
    pass_times: VecDeque<Instant>,
    /// The first id of each shard's next page. A region starts with its placement shard, which names the others.
    unread_shards: BTreeMap<ShardId, DatabaseId>,
    calls: FxHashMap<CallId, (ShardId, DatabaseId)>,
    /// Counts the `Work::ResumeMove` that are blocked.
    unresumed_count: usize,
    /// The shards that are still being read, if all earlier pages are merged. Once empty, it stays so.
    pending_shards: Option<BTreeSet<ShardId>>,
    failed_shards: BTreeSet<ShardId>,
    /// Shards without a leader, all of whose stores the operator has decommissioned.
    abandoned_shards: BTreeSet<ShardId>,
    /// Unresponsive shards that their region no longer lists, because it has given them up before they formed.
    unlisted_shards: BTreeSet<ShardId>,
    /// The shards that each region has listed last.
    listed_shards: BTreeMap<RegionId, BTreeSet<ShardId>>,
    /// The commit that has the homes which the first pass has found on all shards that respond.
    first_pass_commit_number: Option<u64>,
    /// The calls that only update the abandoned, unlisted and listed shards, at most one for each region.
    status_calls: BTreeMap<RegionId, CallId>,
    home_checks: FxHashMap<DatabaseId, HomeCheck>,
    /// The name and the route of the database whose home each call confirms.
    home_calls: FxHashMap<CallId, (String, Route)>,
}

impl LostMoveScan {
    pub fn new(now: Instant) -> Self {
        Self { pass_times: PASS_DELAYS.map(|delay| now + delay).into(), ..Self::default() }
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
            || self.home_calls.contains_key(&call)
            || self.status_calls.values().any(|other| *other == call)
    }

    fn update_abandoned_shards(&mut self, status: &RegionStatus) {
        let stores = status.stores.iter().filter(|store| store.state == StoreState::Decommissioning);
        let names = BTreeSet::from_iter(stores.map(|store| &store.node));
        if let Some(region) = status.shards.first().map(|shard| shard.id.region) {
            self.unlisted_shards.extend(self.failed_shards.iter().filter(|shard| shard.region == region));
            self.listed_shards.insert(region, status.shards.iter().map(|shard| shard.id).collect());
        }
        for shard in &status.shards {
            self.unlisted_shards.remove(&shard.id);
            if shard.leader.is_none()
                && !shard.replicas.is_empty()
                && shard.replicas.iter().all(|replica| names.contains(&replica.node))
            {
                self.abandoned_shards.insert(shard.id);
            } else {
                self.abandoned_shards.remove(&shard.id);
            }
        }
    }

    fn is_shard_lost(&self, shard: ShardId) -> bool {
        self.abandoned_shards.contains(&shard)
            || self.listed_shards.get(&shard.region).is_some_and(|shards| !shards.contains(&shard))
    }

    /// If the call fails, the shard is read again from `database` on, which repeats it.
    fn drop_copy(&mut self, context: &mut dyn LeaderContext, shard: ShardId, database: DatabaseId) {
        let request = Request::Lifecycle(LifecycleRequest { database, operation: LifecycleOperation::Drop });
        self.calls.insert(context.start_call(shard, request, CALL_TIMEOUT), (shard, database));
    }

    fn request_page(&mut self, context: &mut dyn LeaderContext, shard: ShardId, database: DatabaseId) {
        let request = match shard.is_data() {
            true => Request::Lifecycle(LifecycleRequest { database, operation: LifecycleOperation::ListUnusedCopies }),
            false => Request::Placement(PlacementRequest::DescribeConfirmed),
        };
        self.calls.insert(context.start_call(shard, request, CALL_TIMEOUT), (shard, database));
    }
}

impl Catalog {
    pub(crate) fn advance_lost_move_scan(&mut self, context: &mut dyn LeaderContext) {
        let (scan, now) = (&mut self.lost_move_scan, context.get_time());
        if scan.pass_times.pop_front_if(|time| *time <= now).is_some() {
            if !self.state.metadata.unscanned_regions.is_empty() {
                let last_id = self.state.metadata.history.build_id(0);
                self.state.put_row(Table::Metadata, UNVERIFIED_ID_KEY, &last_id);
            }
            let regions = self.state.metadata.unscanned_regions.iter();
            scan.unread_shards.extend(regions.map(|region| (ShardId::for_placement(*region), DatabaseId(0))));
        }
        for (shard, database) in std::mem::take(&mut scan.unread_shards) {
            scan.request_page(context, shard, database);
        }
        // A copy that waits for its database's task does not count, because that task may wait for the end of the pass.
        let count_deferred_copies =
            || self.deferred_work.iter().filter(|work| matches!(work, Work::ResumeMove(..))).count();
        if !scan.pending_shards.as_ref().is_some_and(BTreeSet::is_empty) {
            let has_merged_pages =
                scan.pass_times.len() < PASS_DELAYS.len() && scan.unresumed_count == count_deferred_copies();
            scan.pending_shards = has_merged_pages.then(|| scan.calls.values().map(|(shard, _)| *shard).collect());
        }
        // Both shards of a lost move know of it, so it stays unknown only if neither responds.
        let is_silent =
            |shard: &ShardId| scan.failed_shards.contains(shard) || !self.regions.is_reachable(shard.region, now);
        if scan.pending_shards.as_ref().is_some_and(|shards| shards.iter().all(is_silent)) {
            scan.first_pass_commit_number.get_or_insert(self.state.get_last_commit_number());
        }
        if scan.pass_times.is_empty() && scan.unresumed_count == 0 {
            let is_being_read = |region: &RegionId| scan.calls.values().any(|(shard, _)| shard.region == *region);
            self.state.metadata.unscanned_regions.retain(is_being_read);
        }
        if self.state.metadata.unscanned_regions.is_empty() {
            scan.home_checks.retain(|_, check| match check {
                HomeCheck::Running => true,
                HomeCheck::Confirmed { time, .. } => now - *time < HOME_CHECK_RETENTION,
            });
            scan.home_checks.shrink_to_fit();
        }
    }

    fn has_applied_first_pass(&self) -> bool {
        let commit_number = self.lost_move_scan.first_pass_commit_number;
        commit_number.is_some_and(|number| number <= self.state.get_applied_commit_number())
    }

    /// A source that has lost a move does not redirect a drop, so the scan must repeat that drop at the move's target.
    pub(crate) fn record_drop_during_scan(&mut self, outcome: &Outcome) {
        if let Some(Condition::TaskFinished(id)) = outcome.conditions.first()
            && !self.state.metadata.unscanned_regions.is_empty()
            && let Some(task) = self.tasks.get_task(*id).filter(|task| task.is_dropping())
        {
            self.state.put_row(Table::Metadata, &build_drop_key(task.database), &task.home.epoch);
        }
    }

    /// Names what the scan must still read to exclude a lost move out of `home_region`.
    pub(crate) fn find_unread_source(&self, home_region: RegionId) -> Option<String> {
        let (metadata, scan) = (&self.state.metadata, &self.lost_move_scan);
        if metadata.unscanned_regions.is_empty() {
            return None;
        }
        let Some(pending_shards) = &scan.pending_shards else { return Some("the data shards".to_owned()) };
        // A shard without a survivor never responds. In the same region that is likely, because the caller has lost its
        // quorum. Only a rebalancing move leads there, and its source queries the target itself: see
        // `has_unread_shard`.
        let is_skipped = |shard: &ShardId| {
            scan.failed_shards.contains(shard) && (shard.region == home_region || scan.abandoned_shards.contains(shard))
        };
        let shard = pending_shards.iter().find(|shard| !is_skipped(shard))?;
        Some(format!("shard {shard}; if that has no survivor, decommission its stores"))
    }

    /// Returns whether `find_unread_source` skips a shard of `region` that may still have a survivor.
    pub(crate) fn has_unread_shard(&self, region: RegionId) -> bool {
        let scan = &self.lost_move_scan;
        let mut pending_shards = scan.pending_shards.iter().flatten();
        !self.state.metadata.unscanned_regions.is_empty()
            && pending_shards.any(|shard| shard.region == region && !scan.abandoned_shards.contains(shard))
    }

    /// Succeeds once no lost move can have taken the database from the home of its route, or can still do so.
    pub(crate) fn confirm_home(&mut self, context: &mut dyn LeaderContext, database: &Database) -> Result<(), Failure> {
        let shard = database.route.home.shard;
        // A lost shard never responds. If the database has left it, the first pass has found the copy that has arrived.
        let is_home_lost = self.lost_move_scan.is_shard_lost(shard)
            && self.has_applied_first_pass()
            && self.find_unread_source(shard.region).is_none();
        if is_home_lost || !self.state.metadata.unscanned_regions.contains(&shard.region) {
            return Ok(());
        }
        self.await_home_check(context, database)
    }

    fn await_home_check(&mut self, context: &mut dyn LeaderContext, database: &Database) -> Result<(), Failure> {
        let Database { name, route, .. } = database;
        let (region, task) = (route.home.shard.region, self.tasks.find_task(route.database));
        if matches!(self.lost_move_scan.home_checks.get(&route.database), Some(HomeCheck::Confirmed { .. }))
            // The source's response to a running move names any later home.
            || task.is_some_and(|task| task.get_move().is_some())
        {
            return Ok(());
        }
        self.check_reachable(context, region)?;
        let scan = &mut self.lost_move_scan;
        if task.is_none() && scan.home_checks.insert(route.database, HomeCheck::Running).is_none() {
            // This cancels the moves of all earlier histories, except one that is still queued.
            let last_id = self.state.metadata.history.build_id(0);
            let move_id = MoveId(database.get_first_move().map_or(last_id, |first_id| last_id.min(first_id.0 - 1)));
            let operation = LifecycleOperation::CancelMove { move_id, source_epoch: route.home.epoch };
            let request = Request::Lifecycle(LifecycleRequest { database: route.database, operation });
            let call = context.start_call(route.home.shard, request, CALL_TIMEOUT);
            scan.home_calls.insert(call, (name.clone(), route.clone()));
        }
        defer_command(format!("the catalog has lost commits, and is confirming the home of database {name:?}"))
    }

    /// Like `confirm_home`, and fails if the creation of the database was lost before it reached its shard.
    pub(crate) fn require_stored_database(
        &mut self,
        context: &mut dyn LeaderContext,
        database: &Database,
    ) -> Result<(), Failure> {
        let Database { name, route, .. } = database;
        let last_unverified_id = self.state.read_row::<u64>(context, Table::Metadata, UNVERIFIED_ID_KEY)?;
        if !self.state.metadata.unscanned_regions.contains(&route.home.shard.region)
            && last_unverified_id.is_none_or(|id| route.database.0 > id)
        {
            return Ok(());
        }
        self.await_home_check(context, database)?;
        match self.lost_move_scan.home_checks.get(&route.database) {
            // The source of a move that has ended since the check does not have the database either.
            Some(HomeCheck::Confirmed { missing_epoch, .. }) if *missing_epoch == Some(route.home.epoch) => {
                let message =
                    format!("database {name:?} has no data after a loss of commits: drop it, and create it again");
                reject_command(ErrorCode::OperationFailed, message)
            }
            _ => Ok(()),
        }
    }

    /// Blocks while the homes in the reply to `query` are unconfirmed. Returns a rejection if they cannot be confirmed.
    pub(crate) fn confirm_described_home(
        &mut self,
        context: &mut dyn LeaderContext,
        query: &Query,
    ) -> Result<Option<Rejection>, Blocked> {
        let is_scanning = !self.state.metadata.unscanned_regions.is_empty();
        if is_scanning && matches!(query, Query::ListDatabases(_)) && !self.has_applied_first_pass() {
            let reason = "the catalog has lost commits, and is confirming the homes of the databases";
            return Err(Blocked::Temporarily(reason.to_owned()));
        }
        let (Query::DescribeDatabase { name }, true) = (query, is_scanning) else { return Ok(None) };
        let Some(database) = self.read_database(context, name)? else { return Ok(None) };
        match self.confirm_home(context, &database) {
            Ok(()) => Ok(None),
            Err(Failure::Blocked(blocked)) => Err(blocked),
            Err(Failure::Rejected(rejection)) => Ok(Some(rejection)),
            Err(Failure::Unreachable(region)) => {
                let message = format!(
                    "the catalog has lost commits, and cannot confirm the home of database {name:?}: region {:?} is \
                     unreachable",
                    self.get_region_name(region)
                );
                Ok(Some(build_rejection(ErrorCode::FailedToSatisfyReadPreference, message)))
            }
        }
    }

    fn finish_home_check(
        &mut self,
        context: &mut dyn LeaderContext,
        name: String,
        route: &Route,
        response: Option<Response>,
    ) {
        let scan = &mut self.lost_move_scan;
        scan.home_checks.remove(&route.database);
        match response {
            Some(Response::Lifecycle(response @ (LifecycleResponse::Done | LifecycleResponse::NotHere))) => {
                let missing_epoch = matches!(response, LifecycleResponse::NotHere).then_some(route.home.epoch);
                let time = context.get_time();
                scan.home_checks.insert(route.database, HomeCheck::Confirmed { missing_epoch, time });
            }
            Some(Response::Lifecycle(LifecycleResponse::Moved(home))) => {
                scan.unresumed_count += 1;
                let kind = UnusedCopyKind::Retired { epoch: route.home.epoch, home };
                let copy = UnusedCopy { database: route.database, name, kind };
                self.run_work(context, Work::ResumeMove(route.home.shard, copy));
            }
            _ => {}
        }
    }

    pub(crate) fn handle_scan_response(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        response: Option<Response>,
    ) {
        let scan = &mut self.lost_move_scan;
        if let Some((name, route)) = scan.home_calls.remove(&call) {
            return self.finish_home_check(context, name, &route, response);
        }
        scan.status_calls.retain(|_, other| *other != call);
        if let Some(Response::Placement(PlacementResponse::Described(status))) = &response {
            scan.update_abandoned_shards(status);
        }
        let Some((shard, database)) = scan.calls.remove(&call) else { return };
        match response {
            Some(Response::Placement(PlacementResponse::Described(status))) => {
                scan.failed_shards.remove(&shard);
                let data_shards = status.shards.iter().map(|shard| shard.id).filter(|shard| shard.is_data());
                scan.unread_shards.extend(data_shards.map(|shard| (shard, DatabaseId(0))));
            }
            Some(Response::Lifecycle(LifecycleResponse::UnusedCopies { copies, next_database })) => {
                scan.failed_shards.remove(&shard);
                next_database.into_iter().for_each(|database| scan.request_page(context, shard, database));
                scan.unresumed_count += copies.len();
                copies.into_iter().for_each(|copy| self.run_work(context, Work::ResumeMove(shard, copy)));
            }
            // The response to `drop_copy`.
            Some(Response::Lifecycle(_)) => {}
            _ if scan.unlisted_shards.contains(&shard) => {}
            _ => {
                scan.unread_shards.insert(shard, database);
                scan.failed_shards.insert(shard);
                if shard.is_data() {
                    scan.status_calls.entry(shard.region).or_insert_with(|| {
                        let request = Request::Placement(PlacementRequest::DescribeConfirmed);
                        context.start_call(ShardId::for_placement(shard.region), request, CALL_TIMEOUT)
                    });
                }
            }
        }
    }

    /// The move may also be one that the catalog has finished since the page was read. Its last steps are idempotent.
    pub(crate) fn resume_move(
        &mut self,
        context: &mut dyn LeaderContext,
        shard: ShardId,
        copy: &UnusedCopy,
    ) -> Result<(), Blocked> {
        let UnusedCopy { database: id, ref name, kind } = *copy;
        let first_own_id = self.state.metadata.history.build_id(0);
        // A move that the current leader started is not lost.
        let is_own_move = matches!(kind, UnusedCopyKind::Incoming(move_id) if move_id.0 > first_own_id);
        if let UnusedCopyKind::Arrived { epoch } = kind
            && let Some(task) = self.tasks.find_task(id)
        {
            if task.home.epoch < epoch {
                self.handle_later_home(context, task.clone(), Home { shard, epoch })?;
            }
        } else if !is_own_move {
            if self.tasks.find_task(id).is_some() {
                return Err(Blocked::Temporarily(format!("database {name:?} has an operation in progress")));
            }
            match (self.find_named_database(context, name, id)?, kind) {
                (Some(database), _) => {
                    self.end_lost_move(shard, &UnusedCopy { database: id, name: database.name.clone(), kind }, database)
                }
                // A missing route proves no drop: a directory may still hold a change that the catalog has lost.
                (None, UnusedCopyKind::Arrived { .. }) => {
                    if self.state.read_row::<u64>(context, Table::Metadata, &build_drop_key(id))?.is_some() {
                        self.lost_move_scan.drop_copy(context, shard, id);
                    }
                }
                (None, _) if !self.state.metadata.history.has_created_database(id) => {}
                (None, _) => self.delete_unused_copy(shard, copy),
            }
        }
        self.lost_move_scan.unresumed_count -= 1;
        Ok(())
    }

    fn end_lost_move(&mut self, shard: ShardId, copy: &UnusedCopy, database: Database) {
        let route = database.route.clone();
        match copy.kind {
            UnusedCopyKind::Retired { home, .. } if route.home.epoch > home.epoch => {
                self.delete_unused_copy(shard, copy)
            }
            UnusedCopyKind::Retired { epoch, mut home } => {
                if route.home.epoch < home.epoch {
                    tracing::warn!(database = ?copy.name, home = %home.shard, "found a move that the catalog had lost");
                    let route = Entry::Route(Route { home, ..route });
                    self.state.publish_entry(EntryKey::Route(copy.name.clone()), Some(route));
                } else {
                    home = route.home;
                }
                let step = Step::Activate { source: Home { shard, epoch } };
                self.tasks.start_task(&mut self.state, &copy.name, copy.database, home, step);
            }
            UnusedCopyKind::Arrived { epoch } if route.home.epoch >= epoch => {}
            UnusedCopyKind::Arrived { epoch } => {
                let kind = UnusedCopyKind::Retired { epoch: route.home.epoch, home: Home { shard, epoch } };
                self.end_lost_move(route.home.shard, &UnusedCopy { kind, ..copy.clone() }, database);
            }
            // The move is decided, and the source's retired copy leads to its activation.
            UnusedCopyKind::Incoming(_) if route.home.shard == shard => {}
            // The source may still decide for this copy, so it is discarded only after the source has cancelled.
            UnusedCopyKind::Incoming(move_id) => self.cancel_lost_move(database, move_id, shard),
        }
    }

    fn delete_unused_copy(&mut self, shard: ShardId, copy: &UnusedCopy) {
        // A cleanup step names its shard itself, and does not use the task's home.
        let (home, step) = match copy.kind {
            UnusedCopyKind::Retired { epoch, home } => (home, Step::Release { source: Home { shard, epoch } }),
            UnusedCopyKind::Incoming(move_id) => (Home { shard, epoch: 0 }, Step::Discard { move_id, target: shard }),
            UnusedCopyKind::Arrived { .. } => return,
        };
        self.tasks.start_task(&mut self.state, &copy.name, copy.database, home, step);
    }
}
