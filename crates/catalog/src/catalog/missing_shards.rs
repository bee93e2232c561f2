//! Ends the steps that create or delete something on a shard that no longer exists.
//!
//! A region that is created again after the loss of all its disks can have fewer shards than before. Nothing answers for
//! the others, so their databases could never be dropped or replaced.
//!
//! # Invariants
//! - A step ends only by a status that was requested after the step was sent. An earlier one may lack a new shard.
//! - No step ends in a region that may list the shard again. Fronts keep a route until its shard refuses it, so they would
//!   write to the dropped database.
//! - Each deletion keeps a suspended task until the shard answers, since a region on old disks cannot know what it lacks.

use super::commands::build_refusal;
use super::tasks::{Completion, Step, Task, TaskId};
use super::waiters::{Condition, Outcome, Waiter};
use super::{Catalog, GENERATION_DURATION, Work};
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::LifecycleResponse;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse, RegionStatus, StoreState};
use hearthdb_protocol::service::LeaderContext;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Also how long a step must be unanswered before its shard is checked.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Suspended tasks resume while fewer tasks than this are running.
const MAX_RESUMED_TASK_COUNT: usize = 4096;

#[derive(Default)]
pub struct MissingShardChecks {
    next_check_time: Instant,
    /// For each call to a placement shard, the call and the shard of each step that waits for that region.
    calls: FxHashMap<CallId, Vec<(CallId, ShardId)>>,
    /// When each creation was first found to be on a missing shard.
    failure_times: FxHashMap<TaskId, Instant>,
    /// The missing home of each task that cancels or completes a move.
    blocked_moves: FxHashMap<TaskId, ShardId>,
}

impl MissingShardChecks {
    pub fn owns_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }
}

/// A region that is starting, or has a silent store, may not know all its shards.
fn lists_all_shards(status: &RegionStatus) -> bool {
    status.shards.iter().any(|shard| shard.id.is_data())
        && status.stores.iter().all(|store| matches!(store.state, StoreState::Up | StoreState::Decommissioned))
}

impl Catalog {
    pub(super) fn start_missing_shard_checks(&mut self, context: &mut dyn LeaderContext) {
        let (checks, now) = (&mut self.missing_shard_checks, context.get_time());
        if now < checks.next_check_time {
            return;
        }
        checks.next_check_time = now + CHECK_INTERVAL;
        checks.failure_times.retain(|id, _| self.tasks.get_task(*id).is_some());
        checks.blocked_moves.retain(|id, _| self.tasks.get_task(*id).is_some());
        let mut steps_by_region = BTreeMap::<RegionId, Vec<_>>::new();
        steps_by_region.extend(self.tasks.list_suspended_shards().iter().map(|shard| (shard.region, Vec::new())));
        for (call, shard) in self.tasks.list_unanswered_steps(now, CHECK_INTERVAL) {
            steps_by_region.entry(shard.region).or_default().push((call, shard));
        }
        for (region, steps) in steps_by_region {
            let request = Request::Placement(PlacementRequest::ListShards);
            checks.calls.insert(context.start_call(ShardId::for_placement(region), request, CALL_TIMEOUT), steps);
        }
    }

    pub(super) fn finish_missing_shard_check(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        response: Option<Response>,
    ) {
        let steps = self.missing_shard_checks.calls.remove(&call).unwrap_or_default();
        let Some(Response::Placement(PlacementResponse::Shards { status, may_adopt_shards })) = response else {
            return;
        };
        let listed_shards = BTreeSet::from_iter(status.shards.iter().map(|shard| shard.id));
        for shard in self.tasks.list_suspended_shards().into_iter().filter(|shard| listed_shards.contains(shard)) {
            self.tasks.resume_tasks(shard, MAX_RESUMED_TASK_COUNT.saturating_sub(self.tasks.get_task_count()));
        }
        let is_list_complete = !may_adopt_shards && lists_all_shards(&status);
        for (call, shard) in steps {
            let Some(task) = self.tasks.find_caller(call) else { continue };
            self.missing_shard_checks.blocked_moves.remove(&task.id);
            if is_list_complete && !listed_shards.contains(&shard) {
                self.handle_missing_shard(context, call, task.clone());
            }
        }
    }

    fn handle_missing_shard(&mut self, context: &mut dyn LeaderContext, call: CallId, task: Task) {
        let response = match task.step {
            _ if task.is_cleanup() => return self.tasks.suspend_task(call),
            Step::Create => {
                // A front that still sent the command would take the task's end for a success.
                let now = context.get_time();
                if now - *self.missing_shard_checks.failure_times.entry(task.id).or_insert(now) >= GENERATION_DURATION {
                    self.tasks
                        .put_task(&mut self.state, Task { step: Step::Drop, completion: Completion::Drop, ..task });
                }
                return;
            }
            // The other shard of the move may have the only copy.
            _ if !task.is_dropping() => return self.record_blocked_move(context, &task),
            Step::Activate { .. } => LifecycleResponse::Done,
            _ => {
                // The source may have decided its move, and then the target's copy serves.
                let home = task.get_move().map_or(task.home, |(_, shard)| Home { shard, epoch: task.home.epoch + 1 });
                self.tasks.start_task(&mut self.state, &task.name, task.database, home, Step::RepeatDrop);
                LifecycleResponse::NotHere
            }
        };
        self.run_work(context, Work::StepResponse { call, response });
    }

    fn record_blocked_move(&mut self, context: &mut dyn LeaderContext, task: &Task) {
        self.missing_shard_checks.blocked_moves.insert(task.id, task.home.shard);
        let Some((move_id, _)) = task.get_move() else { return };
        let condition = Condition::MoveEnded { move_id, is_cancelling: true };
        for waiter in self.waiters.take_waiters(condition..=condition) {
            let message = format!(
                "shard {} is lost: the move of database {:?} ends when it returns, or the database is dropped or restored",
                task.home.shard, task.name
            );
            let outcome = Outcome::from_refusal(build_refusal(ErrorCode::HostUnreachable, message));
            self.reply_when_applied(context, Waiter { outcome, ..waiter });
        }
    }

    /// Returns the task of a move of `database` that only a drop or a replacement can end.
    pub(super) fn find_move_on_missing_shard(&self, database: DatabaseId) -> Option<TaskId> {
        let task = self.tasks.find_task(database).filter(|task| !task.is_dropping())?;
        (self.missing_shard_checks.blocked_moves.get(&task.id) == Some(&task.home.shard)).then_some(task.id)
    }
}
