//! Ends the drops that wait for a data shard which its region no longer lists.
//!
//! Such a shard may return, and a front keeps a route until its shard rejects it. So the catalog first *fences* the
//! shard: it publishes the shard in the control feed, like a revocation, and fronts then send it no request.
//!
//! # Invariants
//! - A drop ends without its shard only once every front has the fence or has no revocation proof.
//! - Such a *deferred* drop is an entry of the names feed, so a recovered catalog has it if it has the freed name.
//! - A fence is removed only after the shard has executed all its deferred drops.
//! - None of this depends on whether the shard is really lost.

use super::lost_shard_moves::find_other_home;
use crate::client::MAX_PROOF_AGE;
use crate::leader::Catalog;
use crate::leader::state::Blocked;
use crate::leader::tasks::{Step, Task};
use crate::leader::waiters::Outcome;
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::{Command, Entry, EntryKey, Reply, Route};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse};
use hearthdb_protocol::service::LeaderContext;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const LIST_INTERVAL: Duration = Duration::from_secs(1);
/// A step that has been outstanding for this long makes the catalog check whether the region lists its shard.
const SLOW_STEP_AGE: Duration = Duration::from_millis(500);
/// Added to `MAX_PROOF_AGE` for clocks of different rates.
const FENCE_MARGIN: Duration = Duration::from_millis(500);
const MAX_DROPS_PER_TICK: usize = 1000;

enum Fence {
    Published { control_sequence: u64 },
    Acknowledged { effect_time: Instant },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ShardState {
    Unlisted,
    Leaderless,
    Led,
}

struct DropCall {
    fenced_shard: ShardId,
    database: DatabaseId,
    home: Home,
}

#[derive(Default)]
pub struct LostShards {
    fences: BTreeMap<ShardId, Fence>,
    /// Only for shards that had a slow task or a fence when the list was requested, so a new shard is never `Unlisted`.
    states: BTreeMap<ShardId, ShardState>,
    /// The call that lists each region's shards, and the shards whose state it determines.
    list_calls: BTreeMap<RegionId, (CallId, Vec<ShardId>)>,
    next_list_time: Instant,
    /// The last deferred drops of each shard that have been sent. Each is finished, running or in `failed_drops`.
    sent_indexes: BTreeMap<ShardId, Range<u64>>,
    drop_calls: BTreeMap<CallId, DropCall>,
    failed_drops: Vec<DropCall>,
    /// `Work::EndLostDrops` is blocked.
    pub has_pending_work: bool,
}

impl LostShards {
    pub fn new(fenced_shards: Vec<ShardId>, control_sequence: u64) -> Self {
        let fences = fenced_shards.into_iter().map(|shard| (shard, Fence::Published { control_sequence })).collect();
        Self { fences, ..Self::default() }
    }

    pub fn is_fenced(&self, shard: ShardId) -> bool {
        self.fences.contains_key(&shard)
    }

    pub fn is_unlisted(&self, shard: ShardId) -> bool {
        self.has_state(shard, ShardState::Unlisted)
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.drop_calls.contains_key(&call) || self.list_calls.values().any(|(other, _)| *other == call)
    }

    pub fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, response: Option<Response>) {
        if let Some(drop_call) = self.drop_calls.remove(&call) {
            return self.handle_drop_response(context, drop_call, response);
        }
        let Some((&region, _)) = self.list_calls.iter().find(|(_, (other, _))| *other == call) else { return };
        let Some((_, shards)) = self.list_calls.remove(&region) else { return };
        self.states.retain(|shard, _| shard.region != region);
        if let Some(Response::Placement(PlacementResponse::Described(status))) = response {
            self.states.extend(shards.into_iter().map(|id| match status.shards.iter().find(|shard| shard.id == id) {
                None => (id, ShardState::Unlisted),
                Some(shard) if shard.leader.is_none() => (id, ShardState::Leaderless),
                Some(_) => (id, ShardState::Led),
            }));
        }
    }

    fn handle_drop_response(&mut self, context: &mut dyn LeaderContext, call: DropCall, response: Option<Response>) {
        match response {
            Some(Response::Lifecycle(LifecycleResponse::Dropped(_))) => {
                self.send_operation(context, call, LifecycleOperation::DeleteSessions);
            }
            // The catalog has lost the move to `home`, so it drops the database there and releases the source's copy.
            Some(Response::Lifecycle(LifecycleResponse::Moved(home))) if home.epoch > call.home.epoch => {
                let release = LifecycleOperation::Release { source_epoch: call.home.epoch };
                self.send_operation(context, DropCall { home, ..call }, LifecycleOperation::Drop);
                self.send_operation(context, call, release);
            }
            // The shard was an earlier home. It may have a prepared copy for `call.home`, which this request activates.
            Some(Response::Lifecycle(LifecycleResponse::Moved(home))) if home.epoch < call.home.epoch => {
                let operation = LifecycleOperation::Describe { epoch: call.home.epoch };
                self.send_operation(context, call, operation);
            }
            Some(Response::Lifecycle(LifecycleResponse::Described(_))) => {
                self.send_operation(context, call, LifecycleOperation::Drop)
            }
            Some(Response::Lifecycle(
                LifecycleResponse::Done | LifecycleResponse::NotHere | LifecycleResponse::Moved(_),
            )) => {}
            _ => self.failed_drops.push(call),
        }
    }

    fn send_operation(&mut self, context: &mut dyn LeaderContext, call: DropCall, operation: LifecycleOperation) {
        let request = Request::Lifecycle(LifecycleRequest { database: call.database, operation });
        self.drop_calls.insert(context.start_call(call.home.shard, request, CALL_TIMEOUT), call);
    }

    fn has_state(&self, shard: ShardId, state: ShardState) -> bool {
        self.states.get(&shard) == Some(&state)
    }
}

/// An unfinished move is excluded, because the database has a copy on another shard.
fn is_waiting_for_home(task: &Task) -> bool {
    matches!(task.step, Step::Create | Step::Drop) && task.get_inheriting_route().is_none()
}

impl Catalog {
    pub(crate) fn has_creation_on_lost_shard(&self, route: &Route) -> bool {
        let is_creating = |task: &Task| matches!(task.step, Step::Create) && !task.is_dropping();
        self.lost_shards.is_unlisted(route.home.shard) && self.tasks.find_task(route.database).is_some_and(is_creating)
    }

    /// Returns whether the stored `outcome` of `command` waits for a staged database's creation on an unlisted shard.
    ///
    /// A second execution is safe even if that shard returns: it stages another name, and the first one's lease expires.
    pub(crate) fn should_stage_again(&self, command: &Command, outcome: &Outcome) -> bool {
        matches!(command, Command::StageDatabase(_))
            && matches!(&outcome.result, Ok(Reply::Database(staged)) if self.has_creation_on_lost_shard(&staged.route))
    }

    /// Each drop is complete before the next one reads, so the function can be repeated after a blocked read.
    pub(crate) fn end_lost_drops(&mut self, context: &mut dyn LeaderContext) -> Result<(), Blocked> {
        let now = context.get_time();
        self.request_shard_lists(context);
        if self.lost_shards.states.is_empty() {
            return Ok(());
        }
        let is_lost = |task: &&Task| {
            task.is_dropping()
                && (is_waiting_for_home(task) || find_other_home(task).is_some())
                && self.lost_shards.is_unlisted(task.home.shard)
        };
        let mut tasks: Vec<_> = self.tasks.list_slow_tasks(now, Duration::ZERO).filter(is_lost).collect();
        tasks.sort_by_key(|task| task.id);
        let mut moving_tasks = Vec::new();
        for task in Vec::from_iter(tasks.into_iter().take(MAX_DROPS_PER_TICK).cloned()) {
            // After a loss of commits, the database may have moved to a shard that the catalog has yet to read.
            if self.fence_shard(task.home.shard, now) && self.find_unread_source(task.home.shard.region).is_none() {
                match find_other_home(&task) {
                    Some(_) => moving_tasks.push(task),
                    None => self.defer_drop(context, task)?,
                }
            }
        }
        self.end_lost_moves(context, moving_tasks)?;
        for shard in Vec::from_iter(self.lost_shards.fences.keys().copied()) {
            if self.lost_shards.has_state(shard, ShardState::Led) {
                self.run_deferred_drops(context, shard)?;
            }
        }
        Ok(())
    }

    fn request_shard_lists(&mut self, context: &mut dyn LeaderContext) {
        let (now, lost_shards) = (context.get_time(), &mut self.lost_shards);
        if now < lost_shards.next_list_time {
            return;
        }
        let mut shards = BTreeSet::from_iter(lost_shards.fences.keys().copied());
        for task in self.tasks.list_slow_tasks(now, SLOW_STEP_AGE) {
            shards.extend(is_waiting_for_home(task).then_some(task.home.shard));
            shards.extend(find_other_home(task).into_iter().flat_map(|other| [task.home.shard, other.shard]));
        }
        // The fence of a removed region's shard is permanent.
        shards.retain(|shard| !self.state.metadata.topology.is_region_removed(shard.region));
        lost_shards.states.retain(|shard, _| shards.contains(shard));
        for region in BTreeSet::from_iter(shards.iter().map(|shard| shard.region)) {
            lost_shards.next_list_time = now + LIST_INTERVAL;
            lost_shards.list_calls.entry(region).or_insert_with(|| {
                let request = Request::Placement(PlacementRequest::DescribeConfirmed);
                let call = context.start_call(ShardId::for_placement(region), request, CALL_TIMEOUT);
                (call, shards.iter().copied().filter(|shard| shard.region == region).collect())
            });
        }
    }

    fn publish_fenced_shards(&mut self, new_shard: Option<ShardId>) -> u64 {
        let shards = self.lost_shards.fences.keys().copied().chain(new_shard).collect();
        self.state.publish_entry(EntryKey::FencedShards, Some(Entry::FencedShards(shards)))
    }

    /// Starts or advances the fence of `shard`, and returns whether it is in effect.
    pub(super) fn fence_shard(&mut self, shard: ShardId, now: Instant) -> bool {
        let fence = match self.lost_shards.fences.get(&shard) {
            None => {
                tracing::warn!(%shard, "fencing a shard that its region does not list, to drop databases without it");
                Fence::Published { control_sequence: self.publish_fenced_shards(Some(shard)) }
            }
            Some(&Fence::Published { control_sequence }) => {
                if control_sequence > self.regions.get_acknowledged_control_sequence() {
                    return false;
                }
                Fence::Acknowledged { effect_time: now + MAX_PROOF_AGE + FENCE_MARGIN }
            }
            Some(&Fence::Acknowledged { effect_time }) => return now >= effect_time,
        };
        self.lost_shards.fences.insert(shard, fence);
        false
    }

    pub(super) fn read_deferred_drop_count(
        &self,
        context: &mut dyn LeaderContext,
        shard: ShardId,
    ) -> Result<u64, Blocked> {
        let entry = self.state.read_entry(context, &EntryKey::DeferredDropCount(shard))?;
        Ok(if let Some(Entry::DeferredDropCount(count)) = entry { count } else { 0 })
    }

    fn publish_deferred_drop_count(&mut self, shard: ShardId, count: u64) {
        let entry = (count > 0).then_some(Entry::DeferredDropCount(count));
        self.state.publish_entry(EntryKey::DeferredDropCount(shard), entry);
    }

    /// Frees the name. The remainder is an entry and no task, because the shard may never return.
    pub(super) fn defer_drop(&mut self, context: &mut dyn LeaderContext, task: Task) -> Result<(), Blocked> {
        let Task { database, home, .. } = task;
        let index = self.read_deferred_drop_count(context, home.shard)?;
        // The sessions of `Step::Create` are still in the name's drop record.
        self.finish_drop(context, Task { sessions: Default::default(), ..task })?;
        self.publish_deferred_drop(index, database, home);
        Ok(())
    }

    /// `index` is the shard's count of deferred drops.
    pub(super) fn publish_deferred_drop(&mut self, index: u64, database: DatabaseId, home: Home) {
        self.state.publish_entry(EntryKey::DeferredDrop(home.shard, index), Some(Entry::DeferredDrop(database, home)));
        self.publish_deferred_drop_count(home.shard, index + 1);
    }

    /// Sends the last batch of the deferred drops of `shard`, and deletes their entries once it has executed them.
    fn run_deferred_drops(&mut self, context: &mut dyn LeaderContext, shard: ShardId) -> Result<(), Blocked> {
        let count = self.read_deferred_drop_count(context, shard)?;
        let (first_index, lost_shards) = (count.saturating_sub(MAX_DROPS_PER_TICK as u64), &mut self.lost_shards);
        for call in Vec::from_iter(lost_shards.failed_drops.extract_if(.., |call| call.fenced_shard == shard)) {
            lost_shards.send_operation(context, call, LifecycleOperation::Drop);
        }
        let sent_indexes = lost_shards.sent_indexes.get(&shard).filter(|indexes| indexes.end == count);
        for index in (first_index..sent_indexes.map_or(count, |indexes| indexes.start)).rev() {
            let entry = self.state.read_entry(context, &EntryKey::DeferredDrop(shard, index))?;
            if let Some(Entry::DeferredDrop(database, home)) = entry {
                let call = DropCall { fenced_shard: shard, database, home };
                lost_shards.send_operation(context, call, LifecycleOperation::Drop);
            }
            lost_shards.sent_indexes.insert(shard, index..count);
        }
        if lost_shards.drop_calls.values().any(|call| call.fenced_shard == shard) {
            return Ok(());
        }
        lost_shards.sent_indexes.remove(&shard);
        self.publish_deferred_drop_count(shard, first_index);
        for index in first_index..count {
            self.state.publish_entry(EntryKey::DeferredDrop(shard, index), None);
        }
        if first_index == 0 {
            tracing::info!(%shard, "removing the fence of a shard that has returned");
            self.lost_shards.fences.remove(&shard);
            self.publish_fenced_shards(None);
        }
        Ok(())
    }
}
