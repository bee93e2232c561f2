//! Creates and drops databases, and advances tasks as data shards respond to their steps.
//!
//! # Invariants
//! - A route is published with the intent to create, so the shard and the directories learn of it in parallel.
//!   With two regions, the shard follows its region's directory.
//! - A name is free only after its home shard has logged the drop, or is fenced.
//! - The source of a move deletes its copy only after the target and the catalog both hold the decision.

use super::Catalog;
use super::commands::{CommandResult, Failure, build_rejection, defer_command, get_region_name, reject_command};
use super::dropped_sessions::DropRecord;
use super::moves::Database;
use super::state::Blocked;
use super::tasks::{Completion, Step, Task, TaskId};
use super::waiters::{Condition, Outcome};
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{DatabaseId, RegionId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{DatabaseDescription, Entry, EntryKey, Feed, Rejection, Reply, Route, StagedName};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::LifecycleResponse;
use hearthdb_protocol::message::CallId;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::Topology;

pub fn describe_database(
    topology: &Topology,
    name: &str,
    route: Route,
    moving_to: Option<RegionId>,
) -> DatabaseDescription {
    DatabaseDescription {
        name: name.to_owned(),
        region: get_region_name(topology, route.home.shard.region).to_owned(),
        route,
        moving_to: moving_to.map(|region| get_region_name(topology, region).to_owned()),
        status: None,
        archives: Vec::new(),
    }
}

pub fn build_not_found_rejection(name: &str) -> Rejection {
    build_rejection(ErrorCode::NamespaceNotFound, format!("database {name:?} does not exist"))
}

impl Catalog {
    /// Returns the route of `name`, once no create or drop of it is in progress.
    pub(super) fn read_route(&self, context: &mut dyn LeaderContext, name: &str) -> Result<Option<Route>, Failure> {
        let route = self.state.read_entry(context, &EntryKey::Route(name.to_owned()))?.and_then(Entry::into_route);
        if let Some(task) = route.as_ref().and_then(|route| self.tasks.find_task(route.database))
            && (task.is_dropping() || matches!(task.step, Step::Create))
        {
            self.check_reachable(context, task.home.shard.region)?;
            return defer_command(format!("another command is creating, dropping or replacing database {name:?}"));
        }
        Ok(route)
    }

    pub(super) fn create_database(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        region: RegionId,
        schema: Option<&str>,
    ) -> CommandResult {
        if name.contains('*') {
            let message = format!("database {name:?} does not exist, and only the catalog creates names with '*'");
            return reject_command(ErrorCode::InvalidNamespace, message);
        }
        if self.read_route(context, name)?.is_some() {
            let database = self.read_existing_database(context, name)?;
            self.require_stored_database(context, &database)?;
            return self.repeat_create(context, name, database.route, region, schema);
        }
        let drop_record = self.read_drop_record(context, name)?;
        let route = self.allocate_route(context, region, schema)?;
        self.state.metadata.database_count += 1;
        Ok(self.start_creation(name, route, drop_record))
    }

    /// Chooses the id and the shard of a new database.
    pub(super) fn allocate_route(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
        schema: Option<&str>,
    ) -> Result<Route, Failure> {
        if let Some(schema) = schema
            && self.last_used_schema.as_deref() != Some(schema)
        {
            if self.state.read_entry(context, &EntryKey::Schema(schema.to_owned()))?.is_none() {
                let message = format!("unknown schema {schema:?}: define it with applySchema first");
                return reject_command(ErrorCode::BadValue, message);
            }
            self.last_used_schema = Some(schema.into());
        }
        self.check_not_draining(region)?;
        self.check_reachable(context, region)?;
        let Some(shard) = self.regions.choose_shard(region) else {
            return defer_command(format!("region {:?} has no data shard yet", self.get_region_name(region)));
        };
        if self.lost_shards.is_fenced(shard) {
            return defer_command(format!("shard {shard} has yet to execute the drops that it has missed"));
        }
        // The route is the next change of the names feed. From its offset a later history can tell whether it has it.
        let history = &self.state.metadata.history;
        let unique_id = history.build_database_id(self.state.get_last_sequence(Feed::Names) + 1);
        let is_reusable = is_planted(PlantedBug::ReusedCatalogIds);
        let database = if is_reusable { DatabaseId(self.state.metadata.last_database_id + 1) } else { unique_id };
        self.state.metadata.last_database_id = database.0;
        Ok(Route { database, home: Home { shard, epoch: 1 }, schema: schema.and(self.last_used_schema.clone()) })
    }

    pub(super) fn start_creation(&mut self, name: &str, route: Route, drop_record: Option<DropRecord>) -> Outcome {
        let sequence = self.state.publish_entry(EntryKey::Route(name.to_owned()), Some(Entry::Route(route.clone())));
        let task = self.tasks.start_task(&mut self.state, name, route.database, route.home, Step::Create);
        if let Some((DropRecord { sessions, .. }, task)) = drop_record.zip(self.tasks.get_task(task)) {
            self.tasks.put_task(&mut self.state, Task { sessions, ..task.clone() });
        }
        self.tasks.set_schema(task, route.schema.clone());
        let conditions = [Condition::TaskFinished(task), Condition::InDirectory(route.home.shard.region, sequence)];
        Outcome::new(self.build_database_reply(name, route), conditions)
    }

    fn repeat_create(
        &self,
        context: &dyn LeaderContext,
        name: &str,
        route: Route,
        region: RegionId,
        schema: Option<&str>,
    ) -> CommandResult {
        let description = describe_database(&self.state.metadata.topology, name, route, None);
        let message = format!("database {name:?} already exists in region {:?}", description.region);
        if description.route.home.shard.region != region {
            return reject_command(ErrorCode::NamespaceExists, message);
        }
        let current_schema = description.route.schema.as_deref();
        if schema.is_some() && schema != current_schema {
            let suffix = current_schema.map_or("without a schema".to_owned(), |name| format!("with schema {name:?}"));
            return reject_command(ErrorCode::NamespaceExists, format!("{message} {suffix}"));
        }
        let metadata = &self.state.metadata;
        let last_sequence = self.state.get_last_sequence(Feed::Names);
        let creation_sequence = metadata.history.get_creation_sequence(description.route.database);
        // The second of two regions must hold the creation. For later changes the majority suffices, if it is ahead.
        let lagging_sequences = creation_sequence..self.regions.get_majority_names_sequence();
        let is_home_lagging = lagging_sequences.contains(&self.regions.get_sequences(region).names);
        let condition = if metadata.topology.regions.len() == 2 && is_home_lagging {
            Condition::InMajority(last_sequence)
        } else {
            Condition::InDirectory(region, last_sequence)
        };
        let is_reachable = self.regions.is_reachable(region, context.get_time());
        Ok(Outcome::new(Reply::Database(Box::new(description)), is_reachable.then_some(condition)))
    }

    pub(super) fn drop_database(&mut self, context: &mut dyn LeaderContext, name: &str) -> CommandResult {
        let mut database = match self.read_database(context, name)? {
            Some(database) if self.has_creation_on_lost_shard(&database.route) => database,
            Some(database) if self.tasks.is_creation_deferred(database.route.database) => database,
            _ => self.read_existing_database(context, name)?,
        };
        self.check_reachable(context, database.route.home.shard.region)?;
        let cause = build_rejection(ErrorCode::NamespaceNotFound, format!("database {name:?} was dropped"));
        self.cancel_moves(context, &mut database, None, &cause);
        Ok(Outcome::new(Reply::Done, [Condition::TaskFinished(self.start_drop(name, &database.route))]))
    }

    /// Drops the database, after the step that its task is running, if any.
    pub(super) fn start_drop(&mut self, name: &str, route: &Route) -> TaskId {
        let Some(task @ Task { id, .. }) = self.tasks.find_task(route.database).cloned() else {
            let id = self.tasks.start_task(&mut self.state, name, route.database, route.home, Step::Drop);
            self.tasks.set_schema(id, route.schema.clone());
            return id;
        };
        self.tasks
            .put_task(&mut self.state, Task { completion: Completion::Drop, schema: route.schema.clone(), ..task });
        id
    }

    pub(super) fn handle_step_response(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        response: &LifecycleResponse,
    ) -> Result<(), Blocked> {
        use LifecycleResponse::{Done, Dropped, MoveBlocked, Moved, Moving, NotHere};
        let Some(task) = self.tasks.find_caller(call).cloned() else { return Ok(()) };
        match (task.step.clone(), response) {
            (Step::Drop, Dropped(sessions)) => {
                let task = Task { sessions: sessions.clone(), ..task };
                match task.get_inheriting_route() {
                    Some(_) => self.tasks.put_task(&mut self.state, task),
                    None => self.finish_drop(context, task)?,
                }
            }
            (Step::Create, Done) if task.is_dropping() => {
                self.tasks.put_task(&mut self.state, Task { step: Step::Drop, sessions: Default::default(), ..task });
            }
            (Step::Create, Done)
            | (Step::Release { .. } | Step::Discard { .. } | Step::DeleteSessions | Step::TakeName, Done | NotHere) => {
                self.finish_task(context, task.id, &[]);
            }
            (Step::Drop, Done | NotHere) => self.finish_drop(context, task)?,
            (Step::Move { .. } | Step::CancelMove { .. } | Step::Drop | Step::Activate { .. }, Moved(home))
                if home.epoch > task.home.epoch =>
            {
                self.handle_later_home(context, task, *home)?;
            }
            // The shard has lost the move that brought the database back to it.
            (Step::Drop, Moved(_)) => self.finish_drop(context, task)?,
            (Step::Move { move_id, target }, NotHere) => {
                let message = format!(
                    "shard {} does not hold database {:?}, or has cancelled its move",
                    task.home.shard, task.name
                );
                let cause = build_rejection(ErrorCode::NamespaceNotFound, message);
                self.tasks
                    .put_task(&mut self.state, Task { step: Step::CancelMove { move_id, target, cause }, ..task });
            }
            (Step::CancelMove { move_id, target, cause }, Done | NotHere) => {
                let mut database = self.read_task_database(context, &task)?;
                self.finish_move_task(context, task, Step::Discard { move_id, target });
                self.end_running_move(context, &mut database, Some(&cause));
            }
            (Step::Activate { source }, Done) => {
                let mut database = self.read_task_database(context, &task)?;
                self.finish_move_task(context, task, Step::Release { source });
                self.schedule_next_move(context, &mut database);
            }
            (_, MoveBlocked(cause)) => {
                let mut database = self.read_task_database(context, &task)?;
                if let Some((_, target)) = task.get_move() {
                    self.blocked_queues.record_blocked_move(
                        (task.home.shard.region, target.region),
                        cause,
                        context.get_time(),
                    );
                }
                self.tasks.repeat_step(call, format!("retrying, because {}", cause.message));
                self.cancel_waiting_moves(context, &mut database, cause);
            }
            (_, Moving { reason, attempt_bound }) => {
                super::moves::relay_attempt_bound(context, &task, *attempt_bound);
                self.tasks.repeat_step(call, reason.clone());
            }
            (step, response) => {
                tracing::warn!(database = ?task.name, ?step, ?response, "unexpected response from a data shard");
                self.tasks.repeat_step(call, format!("a shard answered {step:?} with {response:?}"));
            }
        }
        Ok(())
    }

    /// Continues `task`, whose database has moved on to `home`.
    pub(super) fn handle_later_home(
        &mut self,
        context: &mut dyn LeaderContext,
        task: Task,
        home: Home,
    ) -> Result<(), Blocked> {
        // Any other home is the result of a move that the catalog has lost. The task's own work then follows.
        let is_own_move = task.get_move().is_some_and(|(_, target)| target.region == home.shard.region);
        let is_rebalancing = task.get_move().is_some_and(|(_, target)| target.region == task.home.shard.region);
        let mut database = self.read_task_database(context, &task)?;
        if is_own_move && is_rebalancing {
            metrics::counter!("hearthdb_catalog_rebalanced_databases_total").increment(1);
        }
        self.blocked_queues.record_successful_move((task.home.shard.region, home.shard.region));
        self.record_new_home(&mut database, task.clone(), home);
        match &task.step {
            _ if is_own_move => self.end_running_move(context, &mut database, None),
            Step::CancelMove { cause, .. } => self.end_running_move(context, &mut database, Some(cause)),
            // The move would otherwise bring the database back from the region to which a client has moved it.
            _ if is_rebalancing => {
                let cause =
                    build_rejection(ErrorCode::Interrupted, format!("database {:?} has left the region", task.name));
                self.end_running_move(context, &mut database, Some(&cause));
            }
            Step::Activate { .. } => self.fail_move_waiters(context, &task),
            _ => {}
        }
        Ok(())
    }

    /// Publishes `home`, and continues `task` by telling that shard to serve.
    fn record_new_home(&mut self, database: &mut Database, task: Task, home: Home) {
        database.route.home = home;
        self.state.publish_entry(EntryKey::Route(task.name.clone()), Some(Entry::Route(database.route.clone())));
        self.tasks.put_task(&mut self.state, Task { home, step: Step::Activate { source: task.home }, ..task });
        self.decided_moves.last_commit_number = self.state.get_last_commit_number();
    }

    /// The target of `task`'s move has lost its copy in a quorum override, and has returned the database to the source.
    fn fail_move_waiters(&mut self, context: &mut dyn LeaderContext, task: &Task) {
        let condition = Condition::TaskFinished(task.id);
        for mut waiter in self.waiters.take_waiters(condition..=condition) {
            if let Ok(Reply::Database(_)) = waiter.outcome.result {
                let message = format!("the target lost commits: the move of database {:?} was rolled back", task.name);
                waiter.outcome = Outcome::from_rejection(build_rejection(ErrorCode::Interrupted, message));
            }
            self.reply_when_applied(context, waiter);
        }
    }

    pub(super) fn finish_drop(&mut self, context: &mut dyn LeaderContext, task: Task) -> Result<(), Blocked> {
        let schema_rows = self.read_schema_rows(context, &task.name)?;
        self.store_last_drop(context, &task.name)?;
        if !task.sessions.is_empty() {
            // A staged name is never reused, so no database could inherit `task.sessions` under it.
            if StagedName::parse(&task.name).is_none() {
                self.store_dropped_sessions(context, &task.name, &task.sessions)?;
            }
            self.tasks.start_task(&mut self.state, &task.name, task.database, task.home, Step::DeleteSessions);
        }
        self.delete_schema_rows(&task.name, &schema_rows);
        let mut conditions = Vec::new();
        if let Completion::Replace { staged_name, route } = task.completion {
            conditions.push(self.switch_route(&staged_name, route));
        } else {
            self.delete_route(&task.name);
        }
        self.decided_moves.last_commit_number = self.state.get_last_commit_number();
        conditions.push(Condition::CommitApplied(self.state.get_last_commit_number()));
        self.finish_task(context, task.id, &conditions);
        Ok(())
    }

    /// Deletes the route and the queued moves of a database that has no task, and that its shard has already dropped.
    pub(super) fn remove_database_route(&mut self, context: &mut dyn LeaderContext, name: &str) -> Result<(), Blocked> {
        let Some(mut database) = self.read_database(context, name)? else { return Ok(()) };
        let schema_rows = self.read_schema_rows(context, name)?;
        self.delete_schema_rows(name, &schema_rows);
        self.cancel_moves(context, &mut database, None, &build_not_found_rejection(name));
        self.delete_route(name);
        Ok(())
    }

    fn delete_route(&mut self, name: &str) {
        if let Some(staged_name) = StagedName::parse(name) {
            return self.delete_staged_routes(StagedName { omits_schema: false, ..staged_name });
        }
        self.state.metadata.database_count -= 1;
        self.state.publish_entry(EntryKey::Route(name.to_owned()), None);
    }

    fn finish_move_task(&mut self, context: &mut dyn LeaderContext, task: Task, cleanup_step: Step) {
        self.tasks.start_task(&mut self.state, &task.name, task.database, task.home, cleanup_step);
        if task.is_dropping() {
            self.tasks.put_task(&mut self.state, Task { step: Step::Drop, ..task });
        } else {
            self.finish_task(context, task.id, &[]);
        }
    }

    pub(super) fn finish_task(
        &mut self,
        context: &mut dyn LeaderContext,
        id: TaskId,
        further_conditions: &[Condition],
    ) {
        self.tasks.delete_task(&mut self.state, id);
        for mut waiter in self.waiters.take_waiters(Condition::TaskFinished(id)..=Condition::TaskFinished(id)) {
            waiter.outcome.conditions.extend_from_slice(further_conditions);
            self.advance_waiter(context, waiter);
        }
    }
}
