//! The operations that the catalog is running on data shards. Each is stored, and a new leader resumes it.
//!
//! # Invariants
//! - A database has at most one task, apart from those that delete old copies or announce a switch. Their
//!   steps are safe in any order with the later ones.
//! - A step is sent only after it is durable. The exceptions are `Activate` and the inheritance before a switch,
//!   which a data shard's log has already decided.
//! - With two regions, `Create` is sent only after the home's directory holds the route, or for a drop.

use super::regions::Regions;
use super::state::{RegionPair, State};
use crate::rows::{Layout, Row, Table, define_enum_layout, define_struct_layout};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::{Rejection, Route, StagedName};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::dropped_sessions::DroppedSessions;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, MoveId};
use hearthdb_protocol::message::{CallId, Request};
use hearthdb_protocol::service::LeaderContext;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub u64);

#[derive(Clone, Debug)]
pub enum Step {
    Create,
    Drop,
    Move {
        move_id: MoveId,
        target: ShardId,
    },
    /// `cause` is the error of the move if the cancellation succeeds.
    CancelMove {
        move_id: MoveId,
        target: ShardId,
        cause: Rejection,
    },
    Activate {
        source: Home,
    },
    Release {
        source: Home,
    },
    Discard {
        move_id: MoveId,
        target: ShardId,
    },
    DeleteSessions,
    /// Since cluster version 5.
    TakeName,
}

#[derive(Clone, Debug)]
pub struct Task {
    pub id: TaskId,
    pub name: String,
    pub database: DatabaseId,
    pub home: Home,
    pub step: Step,
    pub completion: Completion,
    /// In `Step::Create`, those that the database inherits. In `Step::Drop`, those that the shard has reported.
    pub sessions: Arc<DroppedSessions>,
    /// In a creation or a drop, that of the route. It is not stored.
    pub schema: Option<Arc<str>>,
}

/// What becomes of the database once its task has created it or ended its move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Completion {
    Keep,
    Drop,
    /// The database is dropped, and its name passes to `route`.
    Replace {
        staged_name: String,
        route: Route,
    },
}

define_struct_layout!(TaskId { 0 });
define_enum_layout!(Step {
    0 => Create,
    1 => Drop,
    2 => Move { move_id, target },
    3 => CancelMove { move_id, target, cause },
    4 => Activate { source },
    5 => Release { source },
    6 => Discard { move_id, target },
    7 => DeleteSessions,
    8 => TakeName,
});
define_enum_layout!(Completion { 0 => Keep, 1 => Drop, 2 => Replace { staged_name, route } });
define_struct_layout!(Task { id, name, database, home, step, completion, sessions; schema });

impl Row for Task {
    const VERSION: u8 = 2;

    /// Version 1 ends before `sessions`.
    fn read_old_version(version: u8, input: &mut &[u8]) -> Option<Self> {
        let mut upgraded = &[std::mem::take(input), &[0]].concat()[..];
        Self::read(&mut upgraded).filter(|_| version == 1 && upgraded.is_empty())
    }
}

impl Task {
    /// Returns the id and the target of the task's undecided move.
    pub fn get_move(&self) -> Option<(MoveId, ShardId)> {
        match self.step {
            Step::Move { move_id, target } | Step::CancelMove { move_id, target, .. } => Some((move_id, target)),
            _ => None,
        }
    }

    /// Returns the name of the staged database that replaces the task's database.
    pub fn get_staged_name(&self) -> Option<&str> {
        if let Completion::Replace { staged_name, .. } = &self.completion { Some(staged_name) } else { None }
    }

    pub fn is_dropping(&self) -> bool {
        self.completion != Completion::Keep
    }

    pub fn is_cleanup(&self) -> bool {
        matches!(self.step, Step::Release { .. } | Step::Discard { .. } | Step::DeleteSessions | Step::TakeName)
    }

    /// Returns the staged database that must inherit `sessions` before the switch, once the task's own is dropped.
    pub fn get_inheriting_route(&self) -> Option<&Route> {
        self.get_replacing_route().filter(|_| matches!(self.step, Step::Drop) && !self.sessions.is_empty())
    }

    fn get_replacing_route(&self) -> Option<&Route> {
        if let Completion::Replace { route, .. } = &self.completion { Some(route) } else { None }
    }

    fn build_request(&self) -> (ShardId, LifecycleRequest) {
        if let Some(route) = self.get_inheriting_route() {
            let operation = LifecycleOperation::InheritSessions { sessions: self.sessions.clone() };
            return (route.home.shard, LifecycleRequest { database: route.database, operation });
        }
        let (shard, operation) = self.build_operation();
        (shard, LifecycleRequest { database: self.database, operation })
    }

    fn build_operation(&self) -> (ShardId, LifecycleOperation) {
        let Home { shard, epoch } = self.home;
        match self.step {
            Step::Create => {
                let (name, schema, sessions) = (self.name.clone(), self.schema.clone(), self.sessions.clone());
                match sessions.is_empty() {
                    _ if is_version_5_active() => {
                        (shard, LifecycleOperation::CreateWithSchema { name, schema, sessions })
                    }
                    true => (shard, LifecycleOperation::Create { name }),
                    false => (shard, LifecycleOperation::CreateSuccessor { name, sessions }),
                }
            }
            Step::TakeName => (shard, LifecycleOperation::TakeName),
            Step::Drop if is_version_5_active() && StagedName::parse(&self.name).is_none() => {
                let successor = self.get_replacing_route().map(|route| route.database);
                (shard, LifecycleOperation::DropNamed { successor, schema: self.schema.clone() })
            }
            Step::DeleteSessions => (shard, LifecycleOperation::DeleteSessions),
            Step::Drop => (shard, LifecycleOperation::Drop),
            Step::Move { move_id, target } => {
                (shard, LifecycleOperation::Move { move_id, source_epoch: epoch, target })
            }
            Step::CancelMove { move_id, .. } => {
                (shard, LifecycleOperation::CancelMove { move_id, source_epoch: epoch })
            }
            Step::Activate { source } => (shard, LifecycleOperation::CompleteMove { epoch, source }),
            Step::Release { source } => (source.shard, LifecycleOperation::Release { source_epoch: source.epoch }),
            Step::Discard { move_id, target } => (target, LifecycleOperation::Discard { move_id }),
        }
    }
}

/// Returns whether the creation of `database` must wait for the directory of its home `region`. The shard accepts
/// writes as soon as it has the database, and the only other directory may be lost together with the catalog.
fn must_await_directory(state: &State, regions: &Regions, region: RegionId, database: DatabaseId) -> bool {
    state.metadata.topology.regions.len() == 2
        && regions.get_sequences(region).names < state.metadata.history.get_creation_sequence(database)
}

struct RunningTask {
    task: Task,
    /// The commit that must be applied before the step is sent.
    commit_number: u64,
    call: Option<CallId>,
    earliest_send_time: Instant,
    /// Why the last attempt of the step did not finish it.
    reason: Option<String>,
}

#[derive(Default)]
pub struct Tasks {
    tasks: FxHashMap<TaskId, RunningTask>,
    ids_by_database: FxHashMap<DatabaseId, TaskId>,
    ids_by_call: FxHashMap<CallId, TaskId>,
    /// Steps to send, in the order of their commits.
    new_steps: VecDeque<(u64, TaskId)>,
    /// The databases, by home, whose `Step::Create` waits for a directory. Their ids are in the order of the names feed.
    deferred_creations: BTreeMap<RegionId, BTreeSet<DatabaseId>>,
    move_counts: FxHashMap<RegionPair, usize>,
    move_counts_by_target: FxHashMap<ShardId, usize>,
}

impl Tasks {
    pub fn new(stored_tasks: Vec<Task>) -> Self {
        let mut tasks = Self::default();
        stored_tasks.into_iter().for_each(|task| tasks.insert_task(task, 0));
        tasks
    }

    pub fn get_task(&self, id: TaskId) -> Option<&Task> {
        self.tasks.get(&id).map(|running| &running.task)
    }

    pub fn find_task(&self, database: DatabaseId) -> Option<&Task> {
        self.get_task(*self.ids_by_database.get(&database)?)
    }

    /// Returns the task whose current step `call` carries.
    pub fn find_caller(&self, call: CallId) -> Option<&Task> {
        self.get_task(*self.ids_by_call.get(&call)?)
    }

    pub fn list_tasks(&self) -> impl Iterator<Item = &Task> {
        self.tasks.values().map(|running| &running.task)
    }

    /// Lists the tasks whose step has failed, or has been outstanding for `min_age`. Such a step is durable.
    pub fn list_slow_tasks(&self, now: Instant, min_age: Duration) -> impl Iterator<Item = &Task> {
        let is_slow = move |running: &&RunningTask| {
            running.reason.is_some()
                || (running.call.is_some() && now + MIN_RESEND_INTERVAL >= running.earliest_send_time + min_age)
        };
        self.tasks.values().filter(is_slow).map(|running| &running.task)
    }

    pub fn get_task_count(&self) -> usize {
        self.tasks.len()
    }

    /// Counts the ended moves whose unused copy is not deleted yet.
    pub fn get_cleanup_count(&self) -> usize {
        let tasks = self.list_tasks().filter(|task| !matches!(task.step, Step::TakeName));
        tasks.filter(|task| task.is_cleanup() || matches!(task.step, Step::Activate { .. })).count()
    }

    pub fn get_move_count(&self, regions: RegionPair) -> usize {
        self.move_counts.get(&regions).copied().unwrap_or(0)
    }

    pub fn get_incoming_move_count(&self, target: ShardId) -> usize {
        self.move_counts_by_target.get(&target).copied().unwrap_or(0)
    }

    pub fn get_total_move_count(&self) -> usize {
        self.move_counts.values().sum()
    }

    pub fn is_creation_deferred(&self, database: DatabaseId) -> bool {
        self.deferred_creations.values().any(|databases| databases.contains(&database))
    }

    pub fn describe_wait(&self, id: TaskId) -> String {
        let Some(running) = self.tasks.get(&id) else { return String::new() };
        if self.is_creation_deferred(running.task.database) {
            return "waiting for a regional directory".to_owned();
        }
        running.reason.clone().unwrap_or_else(|| format!("waiting for shard {}", running.task.build_request().0))
    }

    pub fn start_task(
        &mut self,
        state: &mut State,
        name: &str,
        database: DatabaseId,
        home: Home,
        step: Step,
    ) -> TaskId {
        let completion = if matches!(step, Step::Drop) { Completion::Drop } else { Completion::Keep };
        self.start_task_with_completion(state, name, database, home, step, completion)
    }

    pub fn start_task_with_completion(
        &mut self,
        state: &mut State,
        name: &str,
        database: DatabaseId,
        home: Home,
        step: Step,
        completion: Completion,
    ) -> TaskId {
        state.metadata.last_task_id += 1;
        let id = TaskId(state.metadata.last_task_id);
        self.put_task(
            state,
            Task {
                id,
                name: name.to_owned(),
                database,
                home,
                step,
                completion,
                sessions: Arc::default(),
                schema: None,
            },
        );
        id
    }

    /// Must precede the `send_new_steps` that sends the step.
    pub fn set_schema(&mut self, id: TaskId, schema: Option<Arc<str>>) {
        self.tasks.get_mut(&id).expect("the task has started").task.schema = schema;
    }

    /// Stores `task` and schedules its step. A response to its previous step is ignored.
    pub fn put_task(&mut self, state: &mut State, task: Task) {
        state.put_row(Table::Tasks, &task.id.0.to_be_bytes(), &task);
        self.remove_task(task.id);
        let is_decided = matches!(task.step, Step::Activate { .. }) || task.get_inheriting_route().is_some();
        let commit_number = if is_decided { 0 } else { state.get_last_commit_number() };
        self.insert_task(task, commit_number);
    }

    pub fn delete_task(&mut self, state: &mut State, id: TaskId) {
        state.delete_row(Table::Tasks, &id.0.to_be_bytes());
        self.remove_task(id);
    }

    pub fn send_new_steps(&mut self, context: &mut dyn LeaderContext, state: &State, regions: &Regions) {
        for (region, databases) in &mut self.deferred_creations {
            while let Some(&database) = databases.first()
                && !must_await_directory(state, regions, *region, database)
            {
                databases.remove(&database);
                if let Some(id) = self.ids_by_database.get(&database) {
                    self.new_steps.push_front((0, *id));
                }
            }
        }
        let applied_commit_number = state.get_applied_commit_number();
        while let Some((_, id)) = self.new_steps.pop_front_if(|(number, _)| *number <= applied_commit_number) {
            self.send_step(context, id, state, regions);
        }
    }

    /// Ends `call`, which did not finish its step. The step is sent again, at once unless the call was short.
    pub fn repeat_step(&mut self, call: CallId, reason: String) {
        if let Some(running) = self.ids_by_call.remove(&call).and_then(|id| self.tasks.get_mut(&id)) {
            running.call = None;
            running.reason = Some(reason);
            self.new_steps.push_front((0, running.task.id));
        }
    }

    pub fn resend_steps(&mut self, context: &mut dyn LeaderContext, state: &State, regions: &Regions) {
        let idle_tasks = self.tasks.values().filter(|running| running.call.is_none() && running.reason.is_some());
        for id in idle_tasks.map(|running| running.task.id).collect::<Vec<_>>() {
            self.send_step(context, id, state, regions);
        }
    }

    fn send_step(&mut self, context: &mut dyn LeaderContext, id: TaskId, state: &State, regions: &Regions) {
        let Some(running) = self.tasks.get_mut(&id) else { return };
        let now = context.get_time();
        if running.call.is_none()
            && running.commit_number <= state.get_applied_commit_number()
            && now >= running.earliest_send_time
        {
            let Task { database, home, .. } = running.task;
            if matches!(running.task.step, Step::Create)
                && !running.task.is_dropping()
                && must_await_directory(state, regions, home.shard.region, database)
            {
                self.deferred_creations.entry(home.shard.region).or_default().insert(database);
                return;
            }
            let (shard, request) = running.task.build_request();
            let call = context.start_call(shard, Request::Lifecycle(request), STEP_TIMEOUT);
            running.call = Some(call);
            running.earliest_send_time = now + MIN_RESEND_INTERVAL;
            self.ids_by_call.insert(call, id);
        }
    }

    fn insert_task(&mut self, task: Task, commit_number: u64) {
        if !task.is_cleanup() {
            let other_id = self.ids_by_database.insert(task.database, task.id);
            debug_assert!(other_id.is_none(), "a database has two tasks: other_id={other_id:?} task={task:?}");
        }
        if let Some((_, target)) = task.get_move() {
            *self.move_counts.entry((task.home.shard.region, target.region)).or_default() += 1;
            *self.move_counts_by_target.entry(target).or_default() += 1;
        }
        match commit_number {
            0 => self.new_steps.push_front((0, task.id)),
            _ => self.new_steps.push_back((commit_number, task.id)),
        }
        let earliest_send_time = Instant::default();
        self.tasks.insert(task.id, RunningTask { task, commit_number, call: None, earliest_send_time, reason: None });
    }

    fn remove_task(&mut self, id: TaskId) {
        let Some(RunningTask { task, call, .. }) = self.tasks.remove(&id) else { return };
        if let Some(call) = call {
            self.ids_by_call.remove(&call);
        }
        if !task.is_cleanup() {
            self.ids_by_database.remove(&task.database);
            if let Some(databases) = self.deferred_creations.get_mut(&task.home.shard.region) {
                databases.remove(&task.database);
            }
        }
        if let Some((_, target)) = task.get_move() {
            *self.move_counts.entry((task.home.shard.region, target.region)).or_default() -= 1;
            *self.move_counts_by_target.entry(target).or_default() -= 1;
        }
    }
}
