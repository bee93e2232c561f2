//! The queue of moves.
//!
//! A database has a list of unfinished moves, which run in order. Each pair of regions has a stored FIFO queue and
//! a bound on its running moves, so an unreachable region delays only its own moves, and queued moves use no memory.
//!
//! # Invariants
//! - A database with unfinished moves has a task, or a queue row for its first move.
//! - A queue row whose move is no longer the database's first, or is already running, is skipped.
//! - A move starts only once a directory outside its source holds the database's creation. Otherwise the loss of the
//!   source and the catalog would leave the moved database without a name.

use super::Catalog;
use super::commands::{CommandResult, Failure, build_rejection, reject_command};
use super::databases::{build_not_found_rejection, describe_database};
use super::state::{Blocked, RegionPair};
use super::tasks::{Step, Task, TaskId};
use super::waiters::{Condition, Outcome, Waiter};
use crate::rows::{Row, Table, define_struct_layout};
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{DatabaseDescription, Entry, EntryKey, Rejection, Reply, Route};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, MoveId};
use hearthdb_protocol::message::Request;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::transfer::AttemptId;
use std::time::Duration;

const MAX_MOVES_PER_DATABASE: usize = 32;
/// Bounds the time that skipping cancelled moves takes from other requests.
const MAX_QUEUE_ROWS_PER_CALL: usize = 1024;
/// Equals the time after which a running move reports that its target accepts no data.
const DIRECTORY_WAIT_TIMEOUT: Duration = Duration::from_secs(20);
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);

/// The first route for which a queue has stopped, until a directory outside its home holds it or the queue is empty.
/// It outlives that route's move, so that the timeouts of the moves in one queue do not add up.
pub struct DirectoryWait {
    route: Route,
    deadline: Instant,
}

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub id: MoveId,
    pub to_region: RegionId,
    /// Such a move is cancelled when a region that it needs becomes unreachable.
    should_wait: bool,
}

/// A database's route and unfinished moves, read before any of them is written.
pub struct Database {
    pub name: String,
    pub route: Route,
    moves: Vec<Move>,
}

#[derive(Debug)]
pub struct MoveOutcome {
    description: Box<DatabaseDescription>,
    failure: Option<Rejection>,
    /// The task that tells the new home to serve.
    activation: Option<TaskId>,
}

define_struct_layout!(Move { id, to_region, should_wait });
define_struct_layout!(MoveOutcome { description, failure, activation });

impl Row for Vec<Move> {}
impl Row for MoveOutcome {}
/// A row of a move queue: the name of the database, and its move.
impl Row for (String, MoveId) {}

impl Database {
    pub fn get_first_move(&self) -> Option<MoveId> {
        self.moves.first().map(|first_move| first_move.id)
    }

    pub fn is_only_rebalancing(&self) -> bool {
        !self.moves.is_empty() && find_last_client_move(&self.moves, &self.route).is_none()
    }
}

/// Returns the last of `moves`, unless it is the only one and stays within the region of `route`.
pub fn find_last_client_move<'a>(moves: &'a [Move], route: &Route) -> Option<&'a Move> {
    moves.last().filter(|last_move| moves.len() > 1 || last_move.to_region != route.home.shard.region)
}

impl MoveOutcome {
    fn build_outcome(&self, is_cancelling: bool) -> Outcome {
        match &self.failure {
            Some(rejection) if !is_cancelling => Outcome::from_rejection(rejection.clone()),
            _ => Outcome::new(Reply::Database(self.description.clone()), self.activation.map(Condition::TaskFinished)),
        }
    }
}

pub fn build_lost_move_cancellation(name: &str, move_id: MoveId, target: ShardId) -> Step {
    let message = format!("the catalog lost commits, and cancelled the move of {name:?}");
    Step::CancelMove { move_id, target, cause: build_rejection(ErrorCode::Interrupted, message) }
}

/// Tells the target of `task`'s move to delete the copy of an attempt below `attempt_bound`. That copy may hold documents
/// that were deleted since, and the source may be unable to reach the target. Each progress report repeats the request.
pub(super) fn relay_attempt_bound(context: &mut dyn LeaderContext, task: &Task, attempt_bound: AttemptId) {
    let Some((_, target)) = task.get_move() else { return };
    let operation =
        LifecycleOperation::ResolveMove { source_epoch: task.home.epoch, attempts: attempt_bound..attempt_bound };
    context.start_call(
        target,
        Request::Lifecycle(LifecycleRequest { database: task.database, operation }),
        RELAY_TIMEOUT,
    );
}

fn encode_queue_key((source, target): RegionPair, position: u64) -> Vec<u8> {
    [&source.0.to_be_bytes()[..], &target.0.to_be_bytes(), &position.to_be_bytes()].concat()
}

impl Catalog {
    fn read_moves(&self, context: &mut dyn LeaderContext, name: &str, route: Route) -> Result<Database, Blocked> {
        let moves = self.state.read_row(context, Table::Moves, name.as_bytes())?.unwrap_or_default();
        Ok(Database { name: name.to_owned(), route, moves })
    }

    pub(super) fn read_database(
        &self,
        context: &mut dyn LeaderContext,
        name: &str,
    ) -> Result<Option<Database>, Blocked> {
        let route = self.state.read_entry(context, &EntryKey::Route(name.to_owned()))?.and_then(Entry::into_route);
        route.map(|route| self.read_moves(context, name, route)).transpose()
    }

    pub(super) fn read_task_database(&self, context: &mut dyn LeaderContext, task: &Task) -> Result<Database, Blocked> {
        Ok(self.read_database(context, &task.name)?.expect("a route is deleted together with its database's task"))
    }

    pub(super) fn read_existing_database(
        &self,
        context: &mut dyn LeaderContext,
        name: &str,
    ) -> Result<Database, Failure> {
        let route =
            self.read_route(context, name)?.ok_or_else(|| Failure::Rejected(build_not_found_rejection(name)))?;
        Ok(self.read_moves(context, name, route)?)
    }

    fn describe_moves(&self, database: &Database) -> Box<DatabaseDescription> {
        let moving_to = find_last_client_move(&database.moves, &database.route).map(|last_move| last_move.to_region);
        Box::new(describe_database(&self.state.metadata.topology, &database.name, database.route.clone(), moving_to))
    }

    /// Replies with the last unfinished move, or with the home if there is none.
    fn reply_with_last_move(&self, database: &Database) -> Outcome {
        let description = self.describe_moves(database);
        match find_last_client_move(&database.moves, &database.route) {
            Some(last_move) => Outcome::new(Reply::MovePending { move_id: last_move.id, database: description }, []),
            None => Outcome::new(Reply::Database(description), []),
        }
    }

    pub(super) fn queue_move(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        to_region: RegionId,
        should_wait: bool,
    ) -> CommandResult {
        let mut database = self.read_existing_database(context, name)?;
        let home_region = database.route.home.shard.region;
        // A move to `home_region` can succeed without a request to any shard, so nothing else would detect a stale
        // home.
        if to_region == home_region {
            self.confirm_home(context, &database)?;
        }
        if self.is_repeated_move(&database, to_region, should_wait) {
            return Ok(self.reply_with_last_move(&database));
        }
        self.check_not_draining(to_region)?;
        if database.moves.len() >= MAX_MOVES_PER_DATABASE {
            let message = format!("database {name:?} already has {MAX_MOVES_PER_DATABASE} queued moves");
            return reject_command(ErrorCode::ConflictingOperationInProgress, message);
        }
        if should_wait {
            self.check_reachable(context, home_region)?;
            self.check_reachable(context, to_region)?;
        }
        self.cancel_rebalancing_move(context, &mut database);
        self.append_move(&mut database, to_region, should_wait);
        if database.moves.len() == 1 {
            self.schedule_next_move(context, &mut database);
        }
        Ok(self.reply_with_last_move(&database))
    }

    pub(super) fn append_move(&mut self, database: &mut Database, to_region: RegionId, should_wait: bool) -> MoveId {
        self.state.metadata.move_count += 1;
        self.state.metadata.last_move_id += 1;
        let id = MoveId(self.state.metadata.last_move_id);
        database.moves.push(Move { id, to_region, should_wait });
        self.write_moves(database);
        id
    }

    pub(super) fn is_repeated_move(&self, database: &Database, to_region: RegionId, should_wait: bool) -> bool {
        let step = self.tasks.find_task(database.route.database).map(|task| &task.step);
        match find_last_client_move(&database.moves, &database.route) {
            Some(last_move) if matches!(step, Some(Step::CancelMove { move_id, .. }) if *move_id == last_move.id) => {
                false
            }
            Some(last_move) => (last_move.to_region, last_move.should_wait) == (to_region, should_wait),
            None => database.route.home.shard.region == to_region,
        }
    }

    pub(super) fn cancel_database_moves(&mut self, context: &mut dyn LeaderContext, name: &str) -> CommandResult {
        let mut database = self.read_existing_database(context, name)?;
        self.confirm_home(context, &database)?;
        let cause = build_rejection(ErrorCode::Interrupted, format!("the move of database {name:?} was cancelled"));
        self.cancel_moves(context, &mut database, None, &cause);
        Ok(self.reply_with_last_move(&database))
    }

    /// Cancels the moves for which a client waits, because the running one cannot finish.
    pub(super) fn cancel_waiting_moves(
        &mut self,
        context: &mut dyn LeaderContext,
        database: &mut Database,
        cause: &Rejection,
    ) {
        let region = database.moves.first().map_or("", |running_move| self.get_region_name(running_move.to_region));
        let reason = match ErrorCode::from_number(cause.code) {
            ErrorCode::FailedToSatisfyReadPreference => format!("region {region:?} is unreachable or accepts no data"),
            _ => format!("the copy to region {region:?} has failed"),
        };
        let message = format!("{reason} ({}): the move of database {:?} was rolled back", cause.message, database.name);
        let cause = Rejection { code: cause.code, message };
        for waiting_move in database.moves.clone().into_iter().filter(|other| other.should_wait) {
            self.cancel_moves(context, database, Some(waiting_move.id), &cause);
        }
    }

    /// Cancels `only_move`, or all moves. A running move stays in the list until its source has decided.
    pub(super) fn cancel_moves(
        &mut self,
        context: &mut dyn LeaderContext,
        database: &mut Database,
        only_move: Option<MoveId>,
        cause: &Rejection,
    ) {
        for index in (0..database.moves.len()).rev() {
            let move_id = database.moves[index].id;
            if only_move.is_some_and(|only_id| only_id != move_id) {
                continue;
            }
            match self.tasks.find_task(database.route.database).filter(|_| index == 0).cloned() {
                Some(task @ Task { step: Step::Move { target, .. }, .. }) => {
                    let step = Step::CancelMove { move_id, target, cause: cause.clone() };
                    self.tasks.put_task(&mut self.state, Task { step, ..task });
                }
                Some(Task { step: Step::CancelMove { .. }, .. }) => {}
                _ => self.end_move(context, database, index, Some(cause)),
            }
        }
        self.schedule_next_move(context, database);
    }

    /// Makes a move that only its `target` knows the database's running one, and cancels it. The database has no task.
    pub(super) fn cancel_lost_move(&mut self, mut database: Database, move_id: MoveId, target: ShardId) {
        database.moves.insert(0, Move { id: move_id, to_region: target.region, should_wait: false });
        self.state.metadata.move_count += 1;
        self.write_moves(&database);
        let Database { name, route, .. } = database;
        let step = build_lost_move_cancellation(&name, move_id, target);
        self.tasks.start_task(&mut self.state, &name, route.database, route.home, step);
    }

    pub(super) fn end_running_move(
        &mut self,
        context: &mut dyn LeaderContext,
        database: &mut Database,
        failure: Option<&Rejection>,
    ) {
        let result = if failure.is_some() { "cancelled" } else { "moved" };
        metrics::counter!("hearthdb_catalog_moves_total", "result" => result).increment(1);
        self.end_move(context, database, 0, failure);
        self.schedule_next_move(context, database);
    }

    fn end_move(
        &mut self,
        context: &mut dyn LeaderContext,
        database: &mut Database,
        index: usize,
        failure: Option<&Rejection>,
    ) {
        let move_id = database.moves.remove(index).id;
        self.state.metadata.move_count -= 1;
        self.write_moves(database);
        let task = self.tasks.find_task(database.route.database);
        let outcome = MoveOutcome {
            description: self.describe_moves(database),
            failure: failure.cloned(),
            activation: task.filter(|_| failure.is_none()).map(|task| task.id),
        };
        let table = Table::Outcomes { generation: self.state.metadata.generation };
        self.state.put_row(table, &move_id.0.to_be_bytes(), &outcome);
        for is_cancelling in [false, true] {
            let condition = Condition::MoveEnded { move_id, is_cancelling };
            for waiter in self.waiters.take_waiters(condition..=condition) {
                self.reply_when_applied(context, Waiter { outcome: outcome.build_outcome(is_cancelling), ..waiter });
            }
        }
    }

    fn write_moves(&mut self, database: &Database) {
        self.write_move_list(&database.name, &database.moves);
    }

    pub(super) fn write_move_list(&mut self, name: &str, moves: &Vec<Move>) {
        if moves.is_empty() {
            self.state.delete_row(Table::Moves, name.as_bytes());
        } else {
            self.state.put_row(Table::Moves, name.as_bytes(), moves);
        }
    }

    /// Adds the database's first move to its queue, unless the database has a task.
    pub(super) fn schedule_next_move(&mut self, context: &mut dyn LeaderContext, database: &mut Database) {
        if self.tasks.find_task(database.route.database).is_some() {
            return;
        }
        let home_region = database.route.home.shard.region;
        while database.moves.first().is_some_and(|first_move| first_move.to_region == home_region) {
            self.end_move(context, database, 0, None);
        }
        if let Some(first_move) = database.moves.first() {
            let regions = (home_region, first_move.to_region);
            let positions = self.state.metadata.move_queues.entry(regions).or_default();
            let key = encode_queue_key(regions, positions.end);
            positions.end += 1;
            self.state.put_row(Table::MoveQueue, &key, &(database.name.clone(), first_move.id));
        }
    }

    fn is_known_outside_home(&self, route: &Route) -> bool {
        let sequence = self.state.metadata.history.get_creation_sequence(route.database);
        self.state.metadata.topology.regions.iter().any(|region| {
            region.id != route.home.shard.region && self.regions.get_sequences(region.id).names >= sequence
        })
    }

    /// Starts moves from the queue of `regions` while both regions are reachable and the pair has capacity.
    pub(super) fn start_queued_moves(
        &mut self,
        context: &mut dyn LeaderContext,
        regions: RegionPair,
    ) -> Result<(), Blocked> {
        if self.directory_waits.get(&regions).is_some_and(|wait| self.is_known_outside_home(&wait.route)) {
            self.directory_waits.remove(&regions);
        }
        if [regions.0, regions.1].iter().any(|region| !self.regions.is_reachable(*region, context.get_time())) {
            return Ok(());
        }
        let positions = self.state.metadata.move_queues.get(&regions).cloned().unwrap_or_default();
        for position in positions.clone().take(MAX_QUEUE_ROWS_PER_CALL) {
            if self.tasks.get_move_count(regions) >= self.max_running_moves_per_region_pair {
                break;
            }
            let key = encode_queue_key(regions, position);
            let row: Option<(String, MoveId)> = self.state.read_row(context, Table::MoveQueue, &key)?;
            let (name, move_id) = row.expect("every position of a move queue has a row");
            if let Some(Database { route, moves, .. }) = self.read_database(context, &name)?
                && moves.first().is_some_and(|first_move| first_move.id == move_id)
                && self.tasks.find_task(route.database).is_none()
            {
                if !self.is_known_outside_home(&route) {
                    let deadline = context.get_time() + DIRECTORY_WAIT_TIMEOUT;
                    self.directory_waits.entry(regions).or_insert(DirectoryWait { route, deadline });
                    break;
                }
                let Some(target) = self.regions.choose_move_target(regions.1, &self.tasks) else { break };
                // From this change in the directories, a catalog on old disks can tell that it has lost the move.
                self.state.publish_entry(EntryKey::Route(name.clone()), Some(Entry::Route(route.clone())));
                self.tasks.start_task(
                    &mut self.state,
                    &name,
                    route.database,
                    route.home,
                    Step::Move { move_id, target },
                );
            }
            self.state.delete_row(Table::MoveQueue, &key);
            self.state.metadata.move_queues.insert(regions, position + 1..positions.end);
            if position + 1 == positions.end {
                self.directory_waits.remove(&regions);
            }
        }
        Ok(())
    }

    /// Returns the target of the database's first move and its state, if that move is queued and its queue cannot advance.
    fn find_stalled_target(&self, database: &Database, now: Instant) -> Option<(RegionId, String)> {
        let target =
            database.moves.first().filter(|_| self.tasks.find_task(database.route.database).is_none())?.to_region;
        let regions = (database.route.home.shard.region, target);
        if self.directory_waits.get(&regions).is_some_and(|wait| now >= wait.deadline) {
            return Some((target, "accepts no data or is still loading".to_owned()));
        }
        let is_full = self.tasks.get_move_count(regions) >= self.max_running_moves_per_region_pair;
        let reason = self.blocked_queues.find_reason(regions, now).filter(|_| is_full)?;
        Some((target, format!("is unreachable or accepts no data ({reason})")))
    }

    /// Returns the outcome of a move, or one that waits for it. Stops waiting for a move that needs an unreachable
    /// region, or whose queue is stalled.
    pub(super) fn await_move(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        move_id: MoveId,
        is_cancelling: bool,
    ) -> Result<Outcome, Blocked> {
        let database = self.read_database(context, name)?;
        let index = database.as_ref().and_then(|database| database.moves.iter().position(|other| other.id == move_id));
        let Some((mut database, index)) = database.zip(index) else {
            return self.read_move_outcome(context, name, move_id, is_cancelling);
        };
        let pending_outcome = Outcome::new(Reply::Done, [Condition::MoveEnded { move_id, is_cancelling }]);
        let home_region = database.route.home.shard.region;
        let mut regions = [home_region].into_iter().chain(database.moves[..=index].iter().map(|other| other.to_region));
        let unreachable_region = regions.find(|region| !self.regions.is_reachable(*region, context.get_time()));
        let obstacle = unreachable_region.map(|region| (region, "is unreachable".to_owned()));
        let Some((region, state)) = obstacle.or_else(|| self.find_stalled_target(&database, context.get_time())) else {
            return Ok(pending_outcome);
        };

        let reason = format!("region {:?} {state}", self.get_region_name(region));
        let message = format!("{reason}: the move of database {name:?} was rolled back");
        let cause = build_rejection(ErrorCode::FailedToSatisfyReadPreference, message);
        self.cancel_moves(context, &mut database, Some(move_id), &cause);
        Ok(if database.moves.iter().all(|other| other.id != move_id) {
            Outcome::from_rejection(cause)
        } else if region == home_region {
            let message = format!("{reason}: the move of database {name:?} finishes or rolls back when it returns");
            Outcome::from_rejection(build_rejection(ErrorCode::HostUnreachable, message))
        } else {
            pending_outcome
        })
    }

    fn read_move_outcome(
        &self,
        context: &mut dyn LeaderContext,
        name: &str,
        move_id: MoveId,
        is_cancelling: bool,
    ) -> Result<Outcome, Blocked> {
        let mut outcome: Option<MoveOutcome> = None;
        for generation in self.get_retained_generations() {
            outcome =
                outcome.or(self.state.read_row(context, Table::Outcomes { generation }, &move_id.0.to_be_bytes())?);
        }
        let Some(outcome) = outcome else {
            let message = format!("the move of database {name:?} has ended, and its outcome has expired");
            return Ok(Outcome::from_rejection(build_rejection(ErrorCode::ExceededTimeLimit, message)));
        };
        if let Some(task) = outcome.activation.and_then(|id| self.tasks.get_task(id))
            && !self.regions.is_reachable(task.home.shard.region, context.get_time())
        {
            let region = &outcome.description.region;
            let message = format!("database {name:?} has moved to region {region:?}, which is unreachable");
            return Ok(Outcome::from_rejection(build_rejection(ErrorCode::HostUnreachable, message)));
        }
        Ok(outcome.build_outcome(is_cancelling))
    }
}
