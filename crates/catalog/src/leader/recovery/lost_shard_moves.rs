//! Ends the move of a dropped database whose home is an unlisted shard, so that the drop can be deferred.
//!
//! The lost home may have decided the move, or have returned the database, so the move's other shard may serve or begin to.
//! That shard is therefore *resolved* first: it reports that it serves, and the task continues there, or it gives up its copy.
//! If it is unlisted too, it gets a fence and a deferred drop of its own.
//!
//! # Invariants
//! - A copy is given up only after the drop is durable, and the fence of the home is in effect.
//! - When the name is freed, each shard of the move has no copy that can serve, or has a fence and a deferred drop.

use crate::leader::Catalog;
use crate::leader::state::Blocked;
use crate::leader::tasks::{Step, Task, TaskId};
use hearthdb_base::{DatabaseId, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::transfer::AttemptId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// A task, and the epoch of its home.
type ResolutionKey = (TaskId, u64);

#[derive(Clone, Copy)]
enum Resolution {
    /// The source has deleted the copy from before the move.
    Released,
    /// The other shard has no copy that can serve.
    Empty,
    /// The other shard serves the database.
    Serving(Home),
}

#[derive(Default)]
pub struct LostShardMoves {
    resolutions: BTreeMap<ResolutionKey, Resolution>,
    /// The key of each call, and the meaning of the response `Done`.
    calls: BTreeMap<CallId, (ResolutionKey, Resolution)>,
}

impl LostShardMoves {
    pub fn owns_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn handle_response(&mut self, call: CallId, response: Option<Response>) {
        let Some((key, resolution)) = self.calls.remove(&call) else { return };
        self.resolutions.extend(match response {
            Some(Response::Lifecycle(LifecycleResponse::Done)) => Some((key, resolution)),
            Some(Response::Lifecycle(LifecycleResponse::Moved(home))) => Some((key, Resolution::Serving(home))),
            _ => None,
        });
    }

    fn send_next_request(&mut self, context: &mut dyn LeaderContext, task: &Task, shard: ShardId) {
        let key = (task.id, task.home.epoch);
        let (operation, resolution) = match (&task.step, self.resolutions.get(&key)) {
            (Step::Activate { source }, None) => {
                (LifecycleOperation::Release { source_epoch: source.epoch }, Resolution::Released)
            }
            _ => {
                let bound = match task.get_move() {
                    Some((move_id, _)) => AttemptId { move_id, source_term: u64::MAX, serial: 0 },
                    None => AttemptId { move_id: MoveId::default(), source_term: 0, serial: 0 },
                };
                (
                    LifecycleOperation::ResolveMove { source_epoch: task.home.epoch, attempts: bound..bound },
                    Resolution::Empty,
                )
            }
        };
        let request = Request::Lifecycle(LifecycleRequest { database: task.database, operation });
        self.calls.insert(context.start_call(shard, request, CALL_TIMEOUT), (key, resolution));
    }
}

/// Returns the other shard of the move that a drop waits for, with the epoch that it has served or would serve.
pub fn find_other_home(task: &Task) -> Option<Home> {
    match task.step {
        _ if !task.is_dropping() => None,
        Step::CancelMove { target, .. } => Some(Home { shard: target, epoch: task.home.epoch + 1 }),
        Step::Activate { source } => Some(source),
        _ => None,
    }
}

impl Catalog {
    /// Advances `tasks`, which have another home, and whose own is unlisted and fenced. Can be repeated after a blocked read.
    pub(super) fn end_lost_moves(&mut self, context: &mut dyn LeaderContext, tasks: Vec<Task>) -> Result<(), Blocked> {
        let keys = BTreeSet::from_iter(tasks.iter().map(|task| (task.id, task.home.epoch)));
        self.lost_shard_moves.resolutions.retain(|key, _| keys.contains(key));
        if tasks.is_empty() {
            return Ok(());
        }
        let running_keys = BTreeSet::from_iter(self.lost_shard_moves.calls.values().map(|(key, _)| *key));
        // A request for the next epoch would make such a copy serve again.
        let unreleased_copies: BTreeSet<(DatabaseId, ShardId)> = (self.tasks.list_tasks())
            .filter_map(|task| {
                if let Step::Release { source } = task.step { Some((task.database, source.shard)) } else { None }
            })
            .collect();
        for task in tasks {
            let (key, other) = ((task.id, task.home.epoch), find_other_home(&task).expect("the task has another home"));
            if self.lost_shards.is_unlisted(other.shard) {
                if self.fence_shard(other.shard, context.get_time()) {
                    let (index, database) = (self.read_deferred_drop_count(context, other.shard)?, task.database);
                    self.abandon_move(context, task)?;
                    self.publish_deferred_drop(index, database, other);
                }
                continue;
            }
            match self.lost_shard_moves.resolutions.get(&key) {
                Some(&Resolution::Serving(home)) => self.handle_later_home(context, task, home)?,
                Some(Resolution::Empty) => self.abandon_move(context, task)?,
                _ if running_keys.contains(&key) || unreleased_copies.contains(&(task.database, other.shard)) => {}
                _ => self.lost_shard_moves.send_next_request(context, &task, other.shard),
            }
        }
        Ok(())
    }

    fn abandon_move(&mut self, context: &mut dyn LeaderContext, task: Task) -> Result<(), Blocked> {
        let Step::CancelMove { cause, .. } = &task.step else {
            // `Step::Drop` would miss a copy that a returning target has yet to activate.
            return self.defer_drop(context, task);
        };
        let mut database = self.read_task_database(context, &task)?;
        self.tasks.put_task(&mut self.state, Task { step: Step::Drop, ..task.clone() });
        self.end_running_move(context, &mut database, Some(cause));
        Ok(())
    }
}
