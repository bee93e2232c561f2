//! Runs nodes in this process with a worker that reports its events and executes the test's actions.

use hearthdb_base::{Address, Instant, JobId, JobOutput, NodeId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::{ConnectionId, Context, Event, Worker, WorkerStatus};
use hearthdb_runtime::secret::Secret;
use hearthdb_runtime::{Node, NodeOptions, RuntimeSettings, WorkerFactory};
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::num::NonZeroU8;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::oneshot;

pub const TIMEOUT: Duration = Duration::from_secs(60);
const ACTION_POLL_INTERVAL: Duration = Duration::from_millis(1);

static CLUSTER_SECRET: LazyLock<Secret> = LazyLock::new(Secret::generate);

type Action = Box<dyn FnOnce(&mut dyn Context, &mut WorkerStatus) + Send>;

#[derive(Debug)]
pub enum ReportedEvent {
    Message { from: Address, worker: u8, message: Box<Message> },
    JobCompleted(JobId, JobOutput),
    PeerDisconnected(NodeId),
    ClientConnected { worker: u8, connection: ConnectionId },
    ClientData(Vec<u8>),
    ClientDisconnected(ConnectionId),
}

struct TestWorker {
    actions: Arc<Mutex<Receiver<Action>>>,
    events: Sender<ReportedEvent>,
    shutdown_action: Arc<Mutex<Option<Action>>>,
    status: WorkerStatus,
}

impl Worker for TestWorker {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        let worker = context.get_address().worker;
        // The receiver is gone once the test has ended.
        let _ = self.events.send(match event {
            Event::Message { from, message } => ReportedEvent::Message { from, worker, message: Box::new(message) },
            Event::JobCompleted { job, output } => ReportedEvent::JobCompleted(job, output),
            Event::PeerDisconnected(node) => ReportedEvent::PeerDisconnected(node),
            Event::ClientConnected(connection) => ReportedEvent::ClientConnected { worker, connection },
            Event::ClientData { data, .. } => ReportedEvent::ClientData(data.to_vec()),
            Event::ClientDisconnected(connection) => ReportedEvent::ClientDisconnected(connection),
            Event::ShutdownRequested => {
                if let Some(action) = self.shutdown_action.lock().unwrap().take_if(|_| worker == 0) {
                    action(context, &mut self.status);
                }
                return self.status = WorkerStatus::Stopped;
            }
        });
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        if context.get_address().worker == 0 {
            // Each action gets its own iteration, whose writes precede the next action.
            self.actions.lock().unwrap().try_recv().into_iter().for_each(|action| action(context, &mut self.status));
        }
        context.get_time() + ACTION_POLL_INTERVAL
    }

    fn get_status(&self) -> WorkerStatus {
        self.status.clone()
    }
}

pub fn build_options(name: &str, role: NodeRole) -> NodeOptions {
    let [name, region, zone, peer_address] = [name, "us-east", "", ""].map(str::to_owned);
    let any_port = "127.0.0.1:0".parse().unwrap();
    NodeOptions {
        descriptor: NodeDescriptor { name, role, region, zone, peer_address },
        worker_count: NonZeroU8::MIN,
        listen_address: any_port,
        max_client_connections: 100,
        metrics_address: any_port,
        peer_address_overrides: Default::default(),
        fallback_peer_addresses: Default::default(),
        cluster_id: None,
        cluster_secret: CLUSTER_SECRET.clone(),
        tls: None,
        network_conditions_file: None,
        settings: RuntimeSettings::default(),
    }
}

/// Dropping the value shuts the node down.
pub struct TestNode {
    pub descriptor: NodeDescriptor,
    pub listen_address: SocketAddr,
    pub metrics_address: SocketAddr,
    pub events: Receiver<ReportedEvent>,
    pub thread: JoinHandle<anyhow::Result<()>>,
    actions: Sender<Action>,
    shutdown_action: Arc<Mutex<Option<Action>>>,
    shutdown_sender: oneshot::Sender<()>,
}

impl TestNode {
    pub fn start(options: NodeOptions) -> Self {
        hearthdb_runtime::install_metrics_recorder();
        let mut descriptor = options.descriptor.clone();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let node = runtime.block_on(async { Node::bind_ports(options) }).unwrap();
        let (listen_address, metrics_address) =
            (node.get_listen_address().unwrap(), node.get_metrics_address().unwrap());
        if descriptor.role != NodeRole::Front {
            descriptor.peer_address = listen_address.to_string();
        }
        let ((actions, action_receiver), (event_sender, events)) = (mpsc::channel(), mpsc::channel());
        let action_receiver = Arc::new(Mutex::new(action_receiver));
        let shutdown_action = Arc::new(Mutex::new(None));
        let worker_shutdown_action = shutdown_action.clone();
        let factory: WorkerFactory = Arc::new(move |_| {
            let (actions, events) = (action_receiver.clone(), event_sender.clone());
            let shutdown_action = worker_shutdown_action.clone();
            Ok(Box::new(TestWorker { actions, events, shutdown_action, status: WorkerStatus::Ready }))
        });
        let (shutdown_sender, shutdown_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || runtime.block_on(node.run_workers(factory, shutdown_receiver)));
        Self { descriptor, listen_address, metrics_address, events, thread, actions, shutdown_action, shutdown_sender }
    }

    pub fn stop_node(self) {
        drop(self.shutdown_sender);
        self.thread.join().unwrap().unwrap();
    }

    /// Runs `action` in the last iteration of worker 0.
    pub fn stop_node_with_action(self, action: impl FnOnce(&mut dyn Context) + Send + 'static) {
        *self.shutdown_action.lock().unwrap() = Some(Box::new(|context, _| action(context)));
        self.stop_node();
    }

    /// Runs `action` on worker 0 and returns its result.
    pub fn run_action<T: Send + 'static>(&self, action: impl FnOnce(&mut dyn Context) -> T + Send + 'static) -> T {
        let (sender, receiver) = mpsc::channel();
        self.start_action(move |context| sender.send(action(context)).unwrap());
        receiver.recv_timeout(TIMEOUT).unwrap()
    }

    /// Runs `action` on worker 0 without waiting for it.
    pub fn start_action(&self, action: impl FnOnce(&mut dyn Context) + Send + 'static) {
        self.actions.send(Box::new(move |context, _| action(context))).unwrap();
    }

    pub fn set_status(&self, new_status: WorkerStatus) {
        self.actions.send(Box::new(|_, status| *status = new_status)).unwrap();
    }

    pub fn send_message(&self, destination: &NodeDescriptor, worker: u8, message: Message) {
        let destination = destination.clone();
        self.run_action(move |context| {
            context.register_peer(&destination);
            context.send_message(Address { node: destination.get_id(), worker }, &message);
        });
    }

    /// Sums the series of the counter `name`, to which every node in this process contributes.
    pub fn read_counter(&self, name: &str) -> u64 {
        let mut socket = TcpStream::connect(self.metrics_address).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let response = std::io::read_to_string(socket).unwrap();
        let lines = response.lines().filter(|line| line.starts_with(name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }

    pub fn receive_event(&self) -> ReportedEvent {
        self.events.recv_timeout(TIMEOUT).unwrap()
    }
}
