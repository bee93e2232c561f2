//! A front worker whose directory responds by itself, and whose data requests a test serves one by one.

use crate::registries::Registries;
use crate::scripted_catalog::{FakeCatalog, PASSWORD};
use bson::{Document, RawDocumentBuf, Uuid, doc};
use bytes::Bytes;
use hearthdb_base::{Address, Instant, Job, JobId, NodeId, RegionId, ShardId};
use hearthdb_client::Credentials;
use hearthdb_client::scram::{KeyCache, ScramClient};
use hearthdb_front::{FrontOptions, FrontSettings, FrontWorker, SharedState};
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse, DirectoryResponse, Entry, Query, Reply, Route};
use hearthdb_protocol::data::{DataOperation, DataResponse, Home, TransactionHandle, TransactionState};
use hearthdb_protocol::message::{CallId, Message, Request, Response};
use hearthdb_protocol::probe::{ProbeReply, ProbeResult};
use hearthdb_protocol::route_query::{ReplicaRoutes, RouteReply};
use hearthdb_protocol::session_registry::SessionMessage;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_protocol::worker::{ConnectionId, Context, Environment, Event, Worker};
use hearthdb_protocol::write_inquiry::InquiryMessage;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub const LOCAL_HOME: Home = Home { shard: ShardId { region: RegionId(1), index: 2, worker: 0 }, epoch: 1 };
pub const REMOTE_HOME: Home = Home { shard: ShardId { region: RegionId(2), index: 2, worker: 0 }, epoch: 2 };
pub const HANDLE: TransactionHandle = TransactionHandle { epoch: 1, term: 1, read_version: 7, serial: 9 };

pub struct MockContext {
    pub now: Instant,
    pub address: Address,
    random: SmallRng,
    pub messages: VecDeque<(Address, Message)>,
    pub jobs: VecDeque<(JobId, Job)>,
    pub replies: BTreeMap<ConnectionId, VecDeque<Vec<u8>>>,
    /// The parts of large replies, which a driver would hold until the client has read them.
    pub unread_parts: BTreeMap<ConnectionId, Vec<Bytes>>,
    pub paused_connections: BTreeSet<ConnectionId>,
    pub closed_connections: BTreeSet<ConnectionId>,
    /// Closed by their clients, without an event so far.
    pub pending_disconnects: BTreeSet<ConnectionId>,
    pub queue_delay: Duration,
}

impl MockContext {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Instant::from_micros(1_000_000),
            address: Address { node: NodeId::from_name(&format!("front-{seed}")), worker: 0 },
            random: SmallRng::seed_from_u64(seed),
            messages: VecDeque::new(),
            jobs: VecDeque::new(),
            replies: BTreeMap::new(),
            unread_parts: BTreeMap::new(),
            paused_connections: BTreeSet::new(),
            closed_connections: BTreeSet::new(),
            pending_disconnects: BTreeSet::new(),
            queue_delay: Duration::ZERO,
        }
    }
}

impl Environment for MockContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        1_800_000_000_000
    }

    fn generate_random(&mut self) -> u64 {
        self.random.next_u64()
    }
}

impl Context for MockContext {
    fn get_address(&self) -> Address {
        self.address
    }

    fn get_queue_delay(&self) -> Duration {
        self.queue_delay
    }

    fn register_peer(&mut self, _node: &NodeDescriptor) {}

    fn send_message(&mut self, to: Address, message: &Message) {
        self.messages.push_back((to, message.clone()));
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        let id = JobId(self.generate_random());
        self.jobs.push_back((id, job));
        id
    }

    fn send_to_client(&mut self, connection: ConnectionId, data: &[u8]) {
        assert!(!self.closed_connections.contains(&connection));
        self.replies.entry(connection).or_default().push_back(data.into());
    }

    fn send_parts_to_client(&mut self, connection: ConnectionId, parts: &[Bytes]) {
        self.send_to_client(connection, &parts.concat());
        self.unread_parts.insert(connection, parts.into());
    }

    fn abort_client(&mut self, connection: ConnectionId) {
        self.unread_parts.remove(&connection);
        self.close_client(connection);
    }

    fn has_pending_disconnect(&self, connection: ConnectionId) -> bool {
        self.pending_disconnects.contains(&connection)
    }

    fn set_client_paused(&mut self, connection: ConnectionId, is_paused: bool) {
        self.paused_connections.remove(&connection);
        self.paused_connections.extend(is_paused.then_some(connection));
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.closed_connections.insert(connection);
    }
}

#[derive(Debug)]
pub struct StoreCall {
    store: Address,
    id: CallId,
    pub home: Home,
    pub operation: DataOperation,
}

pub struct Fixture {
    shared: Arc<SharedState>,
    settings: FrontSettings,
    pub worker: FrontWorker,
    pub context: MockContext,
    pub store_calls: VecDeque<StoreCall>,
    /// Each region has one store, with the region's name.
    pub unreachable_nodes: Vec<&'static str>,
    pub catalog: FakeCatalog,
    pub is_creation_pending: bool,
    /// Changes each entry that a lookup returns. `None` leaves the lookup without a response.
    pub change_entry: fn(Entry) -> Option<Entry>,
    /// Returns the response of a directory replica about this many names. `None` leaves the query without a reply.
    pub respond_to_route_query: fn(usize) -> Option<ReplicaRoutes>,
    /// Jobs wait while this is set.
    pub are_jobs_paused: bool,
    /// The requests that this worker has sent to session registries, and the messages that have carried them.
    pub registration_count: usize,
    pub batch_count: usize,
    /// The inquiries about retryable writes that this worker has sent.
    pub inquiry_count: usize,
    pub registries: Rc<RefCell<Registries>>,
    term: u64,
    connection_count: u64,
    key_cache: KeyCache,
}

impl Fixture {
    pub fn new(options: FrontOptions) -> Self {
        Self::start_cluster(options, &[])
    }

    /// The local region also has the stores `store_names`.
    pub fn start_with_stores(store_names: &[&str]) -> Self {
        Self::start_cluster(FrontOptions::default(), store_names)
    }

    fn start_cluster(options: FrontOptions, store_names: &[&str]) -> Self {
        let settings = Self::build_settings(options, store_names);
        let registries = Rc::new(RefCell::new(Registries::new(&settings.topology)));
        Self::start_worker(SharedState::new(settings.clone()), settings, registries, 1)
    }

    fn build_settings(options: FrontOptions, store_names: &[&str]) -> FrontSettings {
        let describe_node = |name: &str, role| NodeDescriptor {
            name: name.into(),
            role,
            region: name.into(),
            zone: String::new(),
            peer_address: String::new(),
        };
        let describe_region = |(id, name): (u16, &str)| RegionDescriptor {
            id: RegionId(id),
            name: name.into(),
            stores: vec![describe_node(name, NodeRole::Store)],
        };
        let mut topology = Topology {
            version: 0,
            catalog_nodes: vec![describe_node("catalog", NodeRole::Catalog)],
            regions: [(1, "local"), (2, "remote")].map(describe_region).into(),
            ..Topology::default()
        };
        let describe_store =
            |name: &&str| NodeDescriptor { region: "local".into(), ..describe_node(name, NodeRole::Store) };
        topology.regions[0].stores.extend(store_names.iter().map(describe_store));
        FrontSettings { node_name: "front".into(), region: RegionId(1), topology, limits: Default::default(), options }
    }

    /// Returns another worker of the same front.
    pub fn start_sibling(&self) -> Self {
        Self::start_worker(self.shared.clone(), self.settings.clone(), self.registries.clone(), 2)
    }

    /// Returns another front of the same region.
    pub fn start_other_front(&self) -> Self {
        self.start_front_in(RegionId(1), 3)
    }

    pub fn start_remote_front(&self) -> Self {
        self.start_front_in(RegionId(2), 4)
    }

    pub fn start_front_in(&self, region: RegionId, seed: u64) -> Self {
        let settings = FrontSettings { region, options: FrontOptions::default(), ..self.settings.clone() };
        Self::start_worker(SharedState::new(settings.clone()), settings, self.registries.clone(), seed)
    }

    /// Empties the session registries of the stores `store_names`.
    pub fn restart_stores(&self, store_names: &[&str]) {
        store_names.iter().for_each(|name| self.registries.borrow_mut().restart_store(name));
    }

    pub fn claim_sessions(&self, store_name: &str, session_count: u128) {
        self.registries.borrow_mut().claim_sessions(store_name, session_count);
    }

    fn start_worker(
        shared: Arc<SharedState>,
        settings: FrontSettings,
        registries: Rc<RefCell<Registries>>,
        seed: u64,
    ) -> Self {
        let mut context = MockContext::new(seed);
        let mut fixture = Self {
            worker: FrontWorker::new(shared.clone(), &mut context),
            shared,
            settings,
            context,
            store_calls: VecDeque::new(),
            unreachable_nodes: Vec::new(),
            catalog: FakeCatalog::default(),
            is_creation_pending: false,
            change_entry: Some,
            respond_to_route_query: |name_count| Some(build_replica_routes(vec![None; name_count])),
            are_jobs_paused: false,
            registration_count: 0,
            batch_count: 0,
            inquiry_count: 0,
            registries,
            term: 1,
            connection_count: 0,
            key_cache: KeyCache::default(),
        };
        fixture.advance_time(200);
        fixture
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.context.now = self.context.now + Duration::from_millis(1);
            self.run_until_idle();
        }
    }

    /// Lets time pass as if the process were stopped.
    pub fn pause_process(&mut self, duration_ms: u64) {
        self.context.now = self.context.now + Duration::from_millis(duration_ms);
    }

    pub fn deliver_event(&mut self, event: Event<'_>) {
        self.worker.handle_event(&mut self.context, event);
        self.run_until_idle();
    }

    pub fn open_connection(&mut self) -> ConnectionId {
        self.connection_count += 1;
        self.deliver_event(Event::ClientConnected(ConnectionId(self.connection_count)));
        ConnectionId(self.connection_count)
    }

    pub fn connect_user(&mut self, user_name: &str) -> ConnectionId {
        self.try_connect_user(user_name).unwrap()
    }

    /// Returns a connection of the user `alice` whose handshake has `driver_name`.
    pub fn connect_driver(&mut self, driver_name: &str) -> ConnectionId {
        let connection = self.connect_user("alice");
        self.run_command(connection, build_handshake(driver_name));
        connection
    }

    /// Returns the last reply if the login fails.
    pub fn try_connect_user(&mut self, user_name: &str) -> Result<ConnectionId, Document> {
        let connection = self.open_connection();
        let mut client =
            ScramClient::new(&Credentials { user: user_name.into(), password: PASSWORD.into() }, "nonce".into());
        let mut key_cache = std::mem::take(&mut self.key_cache);
        let mut exchange_message = |command: RawDocumentBuf| {
            let mut command = Document::try_from(command).unwrap();
            command.insert("$db", "admin");
            RawDocumentBuf::try_from(self.run_command(connection, command)).unwrap()
        };
        let challenge = exchange_message(client.build_start_command());
        let final_reply = exchange_message(client.handle_start_reply(&challenge, &mut key_cache).unwrap());
        self.key_cache = key_cache;
        client.verify_final_reply(&final_reply).map(|_| connection).map_err(|_| final_reply.try_into().unwrap())
    }

    /// Also waits long enough for the router to find a shard's leader.
    pub fn send_command(&mut self, connection: ConnectionId, command: Document) {
        self.deliver_event(Event::ClientData { connection, data: &encode_command(&command) });
        self.advance_time(30);
    }

    /// Runs a command that needs no data shard.
    pub fn run_command(&mut self, connection: ConnectionId, command: Document) -> Document {
        self.send_command(connection, command);
        self.poll_reply(connection).expect("the front answers by itself")
    }

    /// Runs a command to which the data shard responds with `response`.
    pub fn forward_command(&mut self, connection: ConnectionId, command: Document, response: DataResponse) -> Document {
        self.send_command(connection, command);
        self.respond_to_call(response);
        self.poll_reply(connection).expect("the response ends the request")
    }

    /// Returns the `getMore` command that continues a new cursor.
    pub fn open_cursor(&mut self, connection: ConnectionId) -> Document {
        self.send_command(connection, build_find());
        let call = self.respond_to_call(build_executed(TransactionState::Closed, Some(1)));
        let DataOperation::Read { statement, .. } = call.operation else { panic!("expected a read: {call:?}") };
        assert_success(&self.poll_reply(connection).unwrap());
        doc! { "getMore": statement.cursor_id, "collection": "entries", "$db": "alice_1" }
    }

    pub fn poll_reply(&mut self, connection: ConnectionId) -> Option<Document> {
        Some(Document::from_reader(&self.context.replies.get_mut(&connection)?.pop_front()?[21..]).unwrap())
    }

    /// Responds to the newest data request, and returns it. A `Release` has no response, so others take precedence.
    pub fn respond_to_call(&mut self, response: DataResponse) -> StoreCall {
        let index = self.store_calls.iter().rposition(|call| !matches!(call.operation, DataOperation::Release { .. }));
        let call = index
            .and_then(|index| self.store_calls.remove(index))
            .or_else(|| self.store_calls.pop_back())
            .expect("the front has sent a data request");
        self.deliver_response(call.store, call.id, Response::Data(response));
        self.advance_time(40);
        call
    }

    /// Sends `response` for the newest data request, which stays in `store_calls`.
    pub fn send_response(&mut self, response: Response) {
        let &StoreCall { store, id, .. } = self.store_calls.back().expect("the front has sent a data request");
        self.deliver_response(store, id, response);
    }

    /// Makes the local leader fail with the requests that it holds, and another term begin.
    pub fn replace_leader(&mut self) {
        self.advance_time(300);
        self.store_calls.clear();
        self.term += 1;
        self.deliver_event(Event::PeerDisconnected(NodeId::from_name("local")));
        self.advance_time(100);
    }

    fn deliver_response(&mut self, from: Address, call: CallId, response: Response) {
        self.deliver_event(Event::Message { from, message: Message::Response { call, response, claim: None } });
    }

    fn poll_mailbox(&mut self) -> Option<(Address, Message)> {
        self.registries.borrow_mut().mailboxes.get_mut(&self.context.address)?.pop_front()
    }

    fn deliver_mailbox(&mut self) {
        while let Some((from, message)) = self.poll_mailbox() {
            self.worker.handle_event(&mut self.context, Event::Message { from, message });
        }
    }

    fn run_until_idle(&mut self) {
        self.registries.borrow_mut().advance_clock(self.context.now);
        self.deliver_mailbox();
        while self.worker.flush(&mut self.context) <= self.context.now
            || !self.context.messages.is_empty()
            || !(self.context.jobs.is_empty() || self.are_jobs_paused)
        {
            while let Some((id, job)) = self.context.jobs.pop_front_if(|_| !self.are_jobs_paused) {
                self.worker.handle_event(&mut self.context, Event::JobCompleted { job: id, output: job.run() });
            }
            while let Some((to, message)) = self.context.messages.pop_front() {
                if self.unreachable_nodes.iter().all(|name| NodeId::from_name(name) != to.node)
                    && let Some(message) = self.respond_to_message(to, message)
                {
                    self.worker.handle_event(&mut self.context, Event::Message { from: to, message });
                }
            }
            self.deliver_mailbox();
        }
    }

    fn is_local_store(&self, node: NodeId) -> bool {
        ["remote", "catalog"].iter().all(|name| NodeId::from_name(name) != node)
    }

    fn respond_to_message(&mut self, store: Address, message: Message) -> Option<Message> {
        match message {
            Message::MapQuery { region, known_version } => {
                let delta = self.registries.borrow().maps.get(&region).map(|map| map.compute_delta(known_version));
                Some(Message::MapReply { region, delta: Box::new(delta.unwrap_or_default()) })
            }
            Message::Session(message) => {
                match &message {
                    SessionMessage::Requests(batch) => {
                        self.registration_count += batch.requests.len();
                        self.batch_count += 1;
                    }
                    SessionMessage::Inquiry(message) => {
                        self.inquiry_count += usize::from(matches!(**message, InquiryMessage::Inquiry(_)))
                    }
                    _ => {}
                }
                self.registries.borrow_mut().deliver_message(
                    self.context.address,
                    store,
                    message,
                    &self.unreachable_nodes,
                );
                None
            }
            Message::RouteQuery(query) => {
                let routes = (self.respond_to_route_query)(query.names.len())?;
                Some(Message::RouteReply(RouteReply { id: query.id, routes: Some(Box::new(routes)) }))
            }
            Message::Probe(probe) => {
                let probe_result = Some(ProbeResult {
                    term: self.term,
                    is_recovered: true,
                    leader: Some(if self.is_local_store(store.node) { NodeId::from_name("local") } else { store.node }),
                    ..Default::default()
                });
                let reply = ProbeReply { id: probe.id, results: probe.shards.iter().map(|_| probe_result).collect() };
                Some(Message::ProbeReply { shards: probe.shards, reply })
            }
            Message::Request {
                call,
                shard,
                request: Request::Data(request) | Request::AuthorizedData { request, .. },
            } => {
                let home = Home { shard, epoch: request.epoch };
                self.store_calls.push_back(StoreCall { store, id: call, home, operation: request.operation });
                None
            }
            Message::Request { call, request, .. } => {
                let mut response = match request {
                    Request::Catalog(CatalogRequest::Query(Query::ConfirmCreation { .. })) => {
                        Response::Catalog(match self.is_creation_pending {
                            true => CatalogResponse::Pending { reason: String::new() },
                            false => CatalogResponse::Completed(Ok(Reply::Done)),
                        })
                    }
                    request => self.catalog.respond_to_request(request)?,
                };
                if let Response::Directory(DirectoryResponse::Entries { entries, .. }) = &mut response {
                    for entry in entries.iter_mut().flatten() {
                        *entry = (self.change_entry)(entry.clone())?;
                    }
                }
                Some(Message::Response { call, response, claim: None })
            }
            _ => None,
        }
    }
}

/// Starts a front with default options, and connects the user `alice`.
pub fn start_front() -> (Fixture, ConnectionId) {
    let mut front = Fixture::new(FrontOptions::default());
    let connection = front.connect_user("alice");
    (front, connection)
}

/// Runs `fronts` until the first one replies on `connection`. Its statements and commits get `response`.
pub fn await_reply(fronts: &mut [&mut Fixture], connection: ConnectionId, response: DataResponse) -> Document {
    for _ in 0..5000 {
        fronts[0].store_calls.retain(|call| !matches!(call.operation, DataOperation::Release { .. }));
        if let Some(call) = fronts[0].store_calls.pop_back() {
            fronts[0].deliver_response(call.store, call.id, Response::Data(response.clone()));
        }
        if let Some(reply) = fronts[0].poll_reply(connection) {
            return reply;
        }
        fronts.iter_mut().for_each(|front| front.advance_time(1));
    }
    panic!("the front has not replied within 5 s");
}

pub fn build_replica_routes(routes: Vec<Option<Route>>) -> ReplicaRoutes {
    ReplicaRoutes { history: Default::default(), sequences: Default::default(), routes }
}

pub fn encode_message(opcode: u32, payload: &[u8]) -> Vec<u8> {
    [&[payload.len() as u32 + 16, 1, 0, opcode].map(u32::to_le_bytes).concat(), payload].concat()
}

pub fn encode_command(command: &Document) -> Vec<u8> {
    encode_message(2013, &[vec![0; 5], command.to_vec().unwrap()].concat())
}

pub fn build_handshake(driver_name: &str) -> Document {
    doc! { "hello": 1, "client": { "driver": { "name": driver_name } }, "$db": "admin" }
}

pub fn build_find() -> Document {
    doc! { "find": "entries", "$db": "alice_1" }
}

pub fn build_insert() -> Document {
    doc! { "insert": "entries", "documents": [{ "_id": 1 }], "$db": "alice_1" }
}

pub fn build_commit(number: i64) -> Document {
    continue_transaction(doc! { "commitTransaction": 1, "$db": "admin" }, number)
}

pub fn add_fields(mut command: Document, fields: Document) -> Document {
    command.extend(fields);
    command
}

pub fn add_transaction_number(command: Document, number: i64) -> Document {
    add_fields(command, doc! { "lsid": { "id": Uuid::from_bytes([7; 16]) }, "txnNumber": number })
}

pub fn continue_transaction(command: Document, number: i64) -> Document {
    add_fields(add_transaction_number(command, number), doc! { "autocommit": false })
}

pub fn begin_transaction(command: Document, number: i64) -> Document {
    add_fields(continue_transaction(command, number), doc! { "startTransaction": true })
}

pub fn build_executed(transaction: TransactionState, cursor_position: Option<u64>) -> DataResponse {
    let cursor = cursor_position.map(hearthdb_protocol::data::CursorPosition);
    DataResponse::Executed { reply: doc! { "ok": 1.0 }.to_vec().unwrap().into(), cursor, transaction }
}

pub fn build_open(has_writes: bool) -> DataResponse {
    build_executed(TransactionState::Open { handle: HANDLE, has_writes }, None)
}

pub fn build_closed() -> DataResponse {
    build_executed(TransactionState::Closed, None)
}

#[track_caller]
pub fn assert_success(reply: &Document) {
    assert_eq!(reply.get_f64("ok").ok(), Some(1.0), "{reply}");
}

#[track_caller]
pub fn assert_failure(reply: &Document, expected_code: i32, expected_labels: &[&str]) {
    let labels: Vec<_> =
        reply.get_array("errorLabels").into_iter().flatten().flat_map(|label| label.as_str()).collect();
    assert_eq!((reply.get_i32("code").ok(), &labels[..]), (Some(expected_code), expected_labels), "{reply}");
}
