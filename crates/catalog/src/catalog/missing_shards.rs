//! Ends the steps that create or delete something on a shard that no longer exists.
//!
//! A region that is created again after the loss of all its disks can have fewer shards than before. Nothing answers for
//! the others, so their databases could never be dropped or replaced.
//!
//! # Invariants
//! - A step ends only by a status that was requested after the step was sent. An earlier one may lack a new shard.

use super::tasks::{Completion, Step, Task, TaskId};
use super::{Catalog, GENERATION_DURATION, Work};
use hearthdb_base::{Instant, RegionId, ShardId};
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

#[derive(Default)]
pub struct MissingShardChecks {
    next_check_time: Instant,
    /// For each call to a placement shard, the call and the shard of each step that waits for that region.
    calls: FxHashMap<CallId, Vec<(CallId, ShardId)>>,
    /// When each creation was first found to be on a missing shard.
    failure_times: FxHashMap<TaskId, Instant>,
}

impl MissingShardChecks {
    pub fn owns_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }
}

/// After a quorum override, a region learns of the shards that it has forgotten only from their stores.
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
        let mut steps_by_region = BTreeMap::<RegionId, Vec<_>>::new();
        for (call, shard) in self.tasks.list_unanswered_steps(now, CHECK_INTERVAL) {
            steps_by_region.entry(shard.region).or_default().push((call, shard));
        }
        for (region, steps) in steps_by_region {
            let request = Request::Placement(PlacementRequest::DescribeConfirmed);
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
        if let Some(Response::Placement(PlacementResponse::Described(status))) = response
            && lists_all_shards(&status)
        {
            let listed_shards = BTreeSet::from_iter(status.shards.iter().map(|shard| shard.id));
            for (call, _) in steps.into_iter().filter(|(_, shard)| !listed_shards.contains(shard)) {
                let Some(task @ Task { step: Step::Create, .. }) = self.tasks.find_caller(call).cloned() else {
                    self.run_work(context, Work::StepResponse { call, response: LifecycleResponse::NotHere });
                    continue;
                };
                // A front that still sent the command would take the task's end for a success.
                let now = context.get_time();
                if now - *self.missing_shard_checks.failure_times.entry(task.id).or_insert(now) >= GENERATION_DURATION {
                    self.tasks
                        .put_task(&mut self.state, Task { step: Step::Drop, completion: Completion::Drop, ..task });
                }
            }
        }
    }
}
