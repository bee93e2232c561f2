//! Sends the requests that a front would send, with their term probes.

use crate::workload::{Expected, Operation, Workload, build_load_operation};
use crate::{Arguments, REGION};
use bytes::Bytes;
use hearthdb_base::{Address, DatabaseId, Instant, ShardId};
use hearthdb_bench::model::{DatabaseModel, Shape};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::data::{
    DataOperation, DataRequest, DataResponse, SchemaHint, SessionKey, Statement, TransactionHandle, TransactionId,
    TransactionState,
};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::{Message, Request, Response};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::{Context, Event, Worker, WorkerStatus};
use hearthdb_routing::{CallOptions, Router};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use std::collections::VecDeque;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_LOAD_COUNT: usize = 128;
const MAX_HOT_WRITER_COUNT: usize = 150;
/// Arrivals that found no free session for this long are dropped.
const MAX_ARRIVAL_DELAY: Duration = Duration::from_millis(10);
/// About as long as the origin that a front sends.
const ORIGIN: &[u8] = &[b'o'; 64];

struct RunningOperation {
    operation: Operation,
    database_index: usize,
    command_index: usize,
    handle: Option<TransactionHandle>,
    started_at: Instant,
}

struct Session {
    id: TransactionId,
    running: Option<RunningOperation>,
}

pub struct Client {
    /// A call's token is the index of its session.
    router: Router<usize>,
    shards: Vec<ShardId>,
    models: Vec<DatabaseModel>,
    /// The operations in flight on each database.
    operation_counts: Vec<usize>,
    sessions: Vec<Session>,
    idle_sessions: VecDeque<usize>,
    created_count: usize,
    workload: Option<Workload>,
    arrival_interval_ns: u64,
    next_arrival_ns: u64,
    ranks: Zipf<f64>,
    random: SmallRng,
    latencies: Vec<Duration>,
}

impl Client {
    pub fn new(arguments: &Arguments, topology: Topology, context: &mut dyn Context) -> Self {
        let (mut router, mut random) = (Router::new(topology.clone()), SmallRng::seed_from_u64(1));
        router.update_topology(context, &topology);
        let shape = Shape::from_size(arguments.database_kb);
        let create_session =
            |_| Session { id: TransactionId { session: SessionKey(random.random()), number: 0 }, running: None };
        Self {
            router,
            shards: Vec::new(),
            models: (0..arguments.databases).map(|user_id| DatabaseModel::new(user_id.into(), shape)).collect(),
            operation_counts: vec![0; arguments.databases as usize],
            sessions: (0..arguments.sessions).map(create_session).collect(),
            idle_sessions: (0..arguments.sessions as usize).collect(),
            created_count: 0,
            workload: None,
            arrival_interval_ns: 0,
            next_arrival_ns: 0,
            ranks: Zipf::new(arguments.databases.into(), arguments.skew).expect("--skew must not be negative"),
            random,
            latencies: Vec::new(),
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.created_count == self.models.len() && self.count_running_operations() == 0
    }

    pub fn start_workload(&mut self, workload: Workload, rate: u32) {
        self.workload = Some(workload);
        self.arrival_interval_ns = 1_000_000_000 * u64::from(workload.get_rate_divisor()) / u64::from(rate.max(1));
    }

    /// Returns the latencies since the previous call, in ascending order.
    pub fn take_latencies(&mut self) -> Vec<Duration> {
        self.latencies.sort_unstable();
        std::mem::take(&mut self.latencies)
    }

    fn count_running_operations(&self) -> usize {
        self.sessions.len() - self.idle_sessions.len()
    }

    fn get_shard(&self, database_index: usize) -> ShardId {
        self.shards[database_index % self.shards.len()]
    }

    fn discover_shards(&mut self, context: &mut dyn Context) {
        if let Some(map) = self.router.get_region_map(REGION)
            && map.shards.values().all(|shard| !shard.record.is_founding())
        {
            self.shards.extend(map.shards.keys().filter(|shard| shard.is_data()));
        }
        let node = self.router.get_topology().regions[0].stores[0].get_id();
        context.send_message(Address { node, worker: 0 }, &Message::MapQuery { region: REGION, known_version: 0 });
    }

    fn start_operation(&mut self, now: Instant, database_index: usize, operation: Operation) -> usize {
        let index = self.idle_sessions.pop_front().expect("a session is idle");
        self.operation_counts[database_index] += 1;
        self.sessions[index].id.number += 1;
        self.sessions[index].running =
            Some(RunningOperation { operation, database_index, command_index: 0, handle: None, started_at: now });
        index
    }

    fn start_loads(&mut self, context: &mut dyn Context) {
        while self.created_count < self.models.len()
            && self.count_running_operations() < MAX_CONCURRENT_LOAD_COUNT.min(self.sessions.len())
        {
            let database_index = self.created_count;
            self.created_count += 1;
            let operation = build_load_operation(&self.models[database_index]);
            let index = self.start_operation(context.get_time(), database_index, operation);
            let operation = LifecycleOperation::Create { name: format!("user_{database_index}") };
            let request = Request::Lifecycle(LifecycleRequest { database: get_database_id(database_index), operation });
            let options = CallOptions { timeout: CALL_TIMEOUT, expects_claim: true };
            self.router.start_call(context, self.get_shard(database_index), request, options, index);
        }
    }

    fn start_arrivals(&mut self, context: &mut dyn Context, workload: Workload) {
        let now = context.get_time();
        let now_ns = now.as_micros() * 1000;
        self.next_arrival_ns = self.next_arrival_ns.max(now_ns - MAX_ARRIVAL_DELAY.as_nanos() as u64);
        while self.next_arrival_ns <= now_ns && !self.idle_sessions.is_empty() {
            let database_index = match workload {
                Workload::HotDatabase => Some(0).filter(|_| self.operation_counts[0] < MAX_HOT_WRITER_COUNT),
                _ => (0..100)
                    .map(|_| self.random.sample(self.ranks) as usize - 1)
                    .find(|index| self.operation_counts[*index] == 0),
            };
            let Some(database_index) = database_index else { return };
            self.next_arrival_ns += self.arrival_interval_ns;
            let operation = workload.build_operation(&mut self.models[database_index], &mut self.random);
            let index = self.start_operation(now, database_index, operation);
            self.send_next_request(context, index);
        }
    }

    fn send_next_request(&mut self, context: &mut dyn Context, index: usize) {
        let (id, running) = (self.sessions[index].id, self.sessions[index].running.as_ref().unwrap());
        let (shard, schema) = (self.get_shard(running.database_index), SchemaHint::default());
        let statement_index = running.command_index as u32;
        let command = running.operation.commands.get(running.command_index).map(|(command, expected)| {
            let origin = Bytes::from_static(if running.handle.is_none() { ORIGIN } else { &[] });
            let cursor_id = self.random.random_range(1..i64::MAX);
            (Statement::new(Bytes::copy_from_slice(command.as_bytes()), cursor_id, UserId(1), origin), expected)
        });
        let operation = match (command, running.handle) {
            (Some((statement, _)), Some(handle)) => DataOperation::Continue { id, handle, statement_index, statement },
            (None, Some(handle)) => DataOperation::Commit { id, handle, statement_count: statement_index },
            (Some((statement, _)), None) if running.operation.is_transaction => {
                DataOperation::Begin { id, statement, schema }
            }
            (Some((statement, Expected::Documents(_))), None) => DataOperation::Read { statement, schema },
            (Some((statement, _)), None) => {
                let term = self.router.get_leader_term(shard);
                DataOperation::Write { id, has_driver_id: false, statement, schema, term }
            }
            (None, None) => return self.finish_operation(context, index),
        };
        let expects_claim = matches!(operation, DataOperation::Begin { .. } | DataOperation::Read { .. });
        let request = build_request(running.database_index, operation);
        self.router.start_call(context, shard, request, CallOptions { timeout: CALL_TIMEOUT, expects_claim }, index);
    }

    fn finish_operation(&mut self, context: &mut dyn Context, index: usize) {
        let running = self.sessions[index].running.take().unwrap();
        self.operation_counts[running.database_index] -= 1;
        self.latencies.push(context.get_time() - running.started_at);
        self.idle_sessions.push_back(index);
    }

    fn handle_response(&mut self, context: &mut dyn Context, index: usize, response: Response) {
        let Session { id, running: Some(running) } = &mut self.sessions[index] else { unreachable!() };
        let (Response::Data(response) | Response::TracedData(response, _)) = response else {
            return self.send_next_request(context, index);
        };
        match response {
            DataResponse::Executed { reply, transaction, .. } => {
                running.operation.commands[running.command_index].1.check_reply(&reply);
                running.command_index += 1;
                match transaction {
                    TransactionState::Closed => id.number += 1,
                    TransactionState::Open { handle, has_writes: false }
                        if running.command_index == running.operation.commands.len() =>
                    {
                        let database_index = running.database_index;
                        let request = build_request(database_index, DataOperation::Release { id: *id, handle });
                        self.router.send_one_way(context, self.get_shard(database_index), request);
                        return self.finish_operation(context, index);
                    }
                    TransactionState::Open { handle, .. } => running.handle = Some(handle),
                }
            }
            DataResponse::Committed => return self.finish_operation(context, index),
            DataResponse::Aborted { .. } => {
                (id.number, running.command_index, running.handle) = (id.number + 1, 0, None)
            }
            DataResponse::StaleTerm | DataResponse::Overloaded => {}
            response => panic!("unexpected response: {response:?}"),
        }
        self.send_next_request(context, index);
    }
}

fn get_database_id(database_index: usize) -> DatabaseId {
    DatabaseId(database_index as u64 + 1)
}

fn build_request(database_index: usize, operation: DataOperation) -> Request {
    Request::Data(DataRequest { database: get_database_id(database_index), epoch: 1, operation })
}

impl Worker for Client {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        if let Event::Message { from, message } = event {
            self.router.handle_message(context, from, message);
        }
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        while let Some(completion) = self.router.poll_completion() {
            self.handle_response(context, completion.token, completion.result.expect("every call succeeds"));
        }
        match self.workload {
            None if self.shards.is_empty() => self.discover_shards(context),
            None => self.start_loads(context),
            Some(workload) => self.start_arrivals(context, workload),
        }
        self.router.flush(context)
    }

    fn get_status(&self) -> WorkerStatus {
        WorkerStatus::Ready
    }
}
