//! Makes `DescribeDatabase` and `ListDatabases` report the moves and the drops that the shards have decided.
//!
//! The region feed has `moveOut` and `moveIn` before the catalog learns of the decision. So a query that covers a running
//! move between regions waits for a round of probes, which asks each source, and the target if the source does not answer.
//! If neither answers, the home is unknown. The query is then repeated for up to `MAX_SILENCE` while the target's region is
//! reachable, and otherwise reports that.
//! The feed has `dropDatabase` early too, so a round also waits for the drops in progress. A slow one may have
//! been applied, and is treated like a move without an answer.
//!
//! # Invariants
//! - A query is answered by a round that has started after its arrival. One round runs at a time.
//! - A query reads a state that has every decision which the catalog had learned at the end of its round.

use super::state::Blocked;
use super::tasks::{Step, Task, TaskId};
use super::{Catalog, send_pending};
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::catalog::{Entry, EntryKey, Query, STAGED_NAME_PREFIX};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{Caller, LeaderContext};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A drop with a replacement takes two round trips.
const MAX_DROP_WAIT: Duration = Duration::from_secs(2);
/// Outlasts an election.
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// Further queries receive `Pending`.
const MAX_WAITING_QUERY_COUNT: usize = 10_000;

#[derive(Clone, Copy)]
pub enum ProbedHome {
    Reached(Home),
    /// The move may have reached this home.
    Possible(Home),
    /// The database is being dropped, and may no longer have a home.
    PossiblyDropped,
}

/// The homes that the moves of one round have reached, or may have reached.
pub type DecidedHomes = Arc<FxHashMap<DatabaseId, ProbedHome>>;

struct WaitingQuery {
    caller: Caller,
    query: Query,
}

#[derive(Clone, Copy)]
struct Probe {
    database: DatabaseId,
    /// The home after the move.
    target: Home,
    is_sent_to_target: bool,
}

#[derive(Default)]
pub struct DecidedMoves {
    /// The commit that stores the latest new home or drop.
    pub last_commit_number: u64,
    next_round: Vec<WaitingQuery>,
    current_round: Vec<WaitingQuery>,
    probes: FxHashMap<CallId, Probe>,
    /// The drops that the current round covers, and those of them that are not slow.
    covered_drops: Vec<TaskId>,
    awaited_drops: Vec<TaskId>,
    drop_deadline: Instant,
    homes: FxHashMap<DatabaseId, ProbedHome>,
    /// The moves of the current round about which neither shard has answered, and whose target's region is reachable.
    /// Likewise its unfinished drops.
    unanswered_moves: Vec<DatabaseId>,
    /// The end of the first round without an answer about each of those moves, since the last answer.
    silence_start_times: FxHashMap<DatabaseId, Instant>,
    /// Each waits until the commit with that number is applied.
    probed_queries: VecDeque<(u64, WaitingQuery, DecidedHomes)>,
}

/// Returns the home after the task's move, if that changes the region.
fn find_target(task: &Task) -> Option<Home> {
    let (_, shard) = task.get_move().filter(|(_, target)| target.region != task.home.shard.region)?;
    Some(Home { shard, epoch: task.home.epoch + 1 })
}

fn may_be_decided(task: &Task) -> bool {
    matches!(task.step, Step::Drop) || find_target(task).is_some()
}

fn covers_name(query: &Query, name: &str) -> bool {
    match query {
        Query::DescribeDatabase { name: described_name } => described_name == name,
        Query::ListDatabases(page) => name.starts_with(&page.prefix) && Some(name) > page.after.as_deref(),
        _ => false,
    }
}

impl DecidedMoves {
    pub fn owns_call(&self, call: CallId) -> bool {
        self.probes.contains_key(&call)
    }

    fn record_answer(&mut self, probe: Probe, new_home: Option<Home>) {
        self.silence_start_times.remove(&probe.database);
        self.homes.extend(new_home.map(|home| (probe.database, ProbedHome::Reached(home))));
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let probed_queries = self.probed_queries.into_iter().map(|(_, waiting, _)| waiting);
        self.next_round.into_iter().chain(self.current_round).chain(probed_queries).map(|waiting| waiting.caller)
    }
}

impl Catalog {
    /// Serves `query`, after a round of probes if it needs one.
    pub(super) fn serve_resolved_query(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        query: &Query,
    ) -> Result<(), Blocked> {
        let needs_probe = match query {
            Query::DescribeDatabase { .. } if self.tasks.get_task_count() == 0 => false,
            Query::DescribeDatabase { name } => {
                let route = self.state.read_entry(context, &EntryKey::Route(name.clone()))?.and_then(Entry::into_route);
                route.and_then(|route| self.tasks.find_task(route.database)).is_some_and(may_be_decided)
            }
            Query::ListDatabases(_) => {
                self.tasks.list_tasks().any(|task| may_be_decided(task) && covers_name(query, &task.name))
            }
            _ => {
                self.serve_query(context, caller, query.clone(), DecidedHomes::default());
                return Ok(());
            }
        };
        let (moves, waiting) = (&mut self.decided_moves, WaitingQuery { caller, query: query.clone() });
        if moves.next_round.len() + moves.probed_queries.len() >= MAX_WAITING_QUERY_COUNT {
            send_pending(context, caller, "too many queries wait for the outcome of a move".to_owned());
        } else if needs_probe {
            moves.next_round.push(waiting);
        } else {
            moves.probed_queries.push_back((moves.last_commit_number, waiting, DecidedHomes::default()));
        }
        self.advance_resolved_queries(context);
        Ok(())
    }

    /// Ends and starts rounds, and serves the queries whose commit is applied.
    pub(super) fn advance_resolved_queries(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        while !self.awaits_drop(now)
            && let moves = &mut self.decided_moves
            && moves.probes.is_empty()
            && !(moves.current_round.is_empty() && moves.next_round.is_empty())
        {
            let drops = moves.covered_drops.drain(..).filter_map(|id| self.tasks.get_task(id));
            for task in
                drops.filter(|task| matches!(task.step, Step::Drop) && !task.name.starts_with(STAGED_NAME_PREFIX))
            {
                moves.homes.insert(task.database, ProbedHome::PossiblyDropped);
                let is_reachable = self.regions.is_reachable(task.home.shard.region, now);
                moves.unanswered_moves.extend(is_reachable.then_some(task.database));
            }
            let (number, homes) = (moves.last_commit_number, Arc::new(std::mem::take(&mut moves.homes)));
            let mut queries = std::mem::replace(&mut moves.current_round, std::mem::take(&mut moves.next_round));
            let tasks = moves.unanswered_moves.drain(..).filter_map(|database| self.tasks.find_task(database));
            moves.silence_start_times.retain(|database, _| self.tasks.find_task(*database).is_some());
            for task in tasks.filter(|task| may_be_decided(task)) {
                if now - *moves.silence_start_times.entry(task.database).or_insert(now) >= MAX_SILENCE {
                    continue;
                }
                for waiting in queries.extract_if(.., |waiting| covers_name(&waiting.query, &task.name)) {
                    let reason = match task.step {
                        Step::Drop => format!("the drop of database {:?} has not finished", task.name),
                        _ => format!("neither shard of the move of database {:?} reports its home", task.name),
                    };
                    send_pending(context, waiting.caller, reason);
                }
            }
            moves.probed_queries.extend(queries.into_iter().map(|waiting| (number, waiting, homes.clone())));
            let is_covered =
                |task: &&Task| moves.current_round.iter().any(|waiting| covers_name(&waiting.query, &task.name));
            let tasks = Vec::from_iter(self.tasks.list_tasks().filter(|task| may_be_decided(task)).filter(is_covered));
            let slow_tasks = FxHashSet::from_iter(self.tasks.list_slow_tasks(now, MAX_DROP_WAIT).map(|task| task.id));
            let drops = tasks.iter().filter(|task| matches!(task.step, Step::Drop));
            moves.covered_drops = drops.map(|task| task.id).collect();
            moves.awaited_drops = moves.covered_drops.iter().copied().filter(|id| !slow_tasks.contains(id)).collect();
            moves.drop_deadline = now + MAX_DROP_WAIT;
            let probes = tasks.iter().filter_map(|task| Some((task.database, task.home, find_target(task)?)));
            for (database, source, target) in Vec::from_iter(probes) {
                let probe = Probe { database, target, is_sent_to_target: false };
                self.send_probe(context, probe, source);
            }
        }
        let applied_number = self.state.get_applied_commit_number();
        while let Some((_, WaitingQuery { caller, query }, homes)) =
            self.decided_moves.probed_queries.pop_front_if(|(number, ..)| *number <= applied_number)
        {
            self.serve_query(context, caller, query, homes);
        }
    }

    fn awaits_drop(&mut self, now: Instant) -> bool {
        let DecidedMoves { awaited_drops, drop_deadline, .. } = &mut self.decided_moves;
        awaited_drops.retain(|id| now < *drop_deadline && self.tasks.get_task(*id).is_some());
        !awaited_drops.is_empty()
    }

    fn send_probe(&mut self, context: &mut dyn LeaderContext, probe: Probe, home: Home) {
        if !self.regions.is_reachable(home.shard.region, context.get_time()) {
            return self.probe_target(context, probe);
        }
        // No copy is prepared for epoch 0, so the probe activates none.
        let request =
            LifecycleRequest { database: probe.database, operation: LifecycleOperation::Describe { epoch: 0 } };
        let call = context.start_call(home.shard, Request::Lifecycle(request), PROBE_TIMEOUT);
        self.decided_moves.probes.insert(call, probe);
    }

    fn probe_target(&mut self, context: &mut dyn LeaderContext, probe: Probe) {
        if probe.is_sent_to_target {
            self.decided_moves.homes.insert(probe.database, ProbedHome::Possible(probe.target));
        } else {
            self.send_probe(context, Probe { is_sent_to_target: true, ..probe }, probe.target);
        }
    }

    pub(super) fn handle_probe_response(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        response: Option<Response>,
    ) {
        let probe = self.decided_moves.probes.remove(&call).expect("the call is a probe");
        let moves = &mut self.decided_moves;
        match response {
            Some(Response::Lifecycle(LifecycleResponse::Moved(home))) => moves.record_answer(probe, Some(home)),
            Some(Response::Lifecycle(LifecycleResponse::Described(_))) => {
                moves.record_answer(probe, probe.is_sent_to_target.then_some(probe.target))
            }
            Some(_) if probe.is_sent_to_target => moves.record_answer(probe, None),
            _ => {
                moves.unanswered_moves.extend(probe.is_sent_to_target.then_some(probe.database));
                self.probe_target(context, probe);
            }
        }
        self.advance_resolved_queries(context);
    }
}
