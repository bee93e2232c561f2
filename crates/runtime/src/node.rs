//! Starts the threads and listeners of one node, and shuts them down.

use crate::address_watch::{AddressSource, watch_addresses};
use crate::certificate_watch::watch_certificates;
use crate::clients::Clients;
use crate::connector::Connector;
use crate::context::LoopContext;
use crate::conversion_gate::wait_for_peer_agreement;
use crate::delivery_queue::DeliveryQueue;
use crate::event_loop::EventLoop;
use crate::handshake::{Authenticator, NodeIdentity};
use crate::http::{run_metrics_maintenance, serve_http};
use crate::inbox::{Command, Inbox};
use crate::job_pool::{JobPools, THREAD_STACK_BYTES};
use crate::listener::{accept_clients, bind_listener};
use crate::network_conditions::ConditionsReader;
use crate::node_state::NodeState;
use crate::pacing::{Pacer, has_cpu_quota};
use crate::peers::Peers;
use crate::secret::Secret;
use crate::settings::RuntimeSettings;
use crate::tls::TlsContext;
use crate::version_file::VersionFile;
use anyhow::Context as _;
use hearthdb_base::{Address, JobId, NodeId};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::{Context, Worker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// The node exits after this time even if a worker has not stopped. That loses no acknowledged data.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);
/// One in this many file descriptors is kept from clients, so that a connection flood cannot cut a front off.
const RESERVED_DESCRIPTOR_DIVISOR: u64 = 8;
const PREALLOCATED_DESCRIPTOR_COUNT: u64 = 16_384;

/// Builds a worker on the thread that will run it. `Context::get_address` tells which one.
pub type WorkerFactory = Arc<dyn Fn(&mut dyn Context) -> anyhow::Result<Box<dyn Worker>> + Send + Sync>;

pub struct NodeOptions {
    pub descriptor: NodeDescriptor,
    pub worker_count: NonZeroU8,
    /// A front accepts clients on this address; the other roles accept nodes.
    pub listen_address: SocketAddr,
    /// Further clients are disconnected as soon as they are accepted.
    pub max_client_connections: usize,
    /// Served over HTTPS if it is not a loopback address and `tls` is set.
    pub metrics_address: SocketAddr,
    /// Maps node names to the `host:port` to use instead of the one that the cluster has recorded.
    pub peer_address_overrides: BTreeMap<String, String>,
    /// The configured `host:port` of each node, which is tried when the recorded one fails.
    pub fallback_peer_addresses: BTreeMap<NodeId, String>,
    /// Nodes with different values reject each other. Only a front may have none.
    pub cluster_id: Option<String>,
    pub cluster_secret: Secret,
    pub tls: Option<TlsContext>,
    pub network_conditions_file: Option<PathBuf>,
    pub settings: RuntimeSettings,
}

/// A node whose ports are bound. The Tokio runtime on which it is used becomes its control thread.
pub struct Node {
    options: NodeOptions,
    listener: TcpListener,
    metrics_listener: TcpListener,
    version_file: Option<VersionFile>,
    hangup: Option<Signal>,
    address_source: Option<AddressSource>,
}

impl Node {
    pub fn bind_ports(options: NodeOptions) -> anyhow::Result<Self> {
        Ok(Self {
            listener: bind_listener(options.listen_address)?,
            metrics_listener: bind_listener(options.metrics_address)?,
            options,
            version_file: None,
            hangup: None,
            address_source: None,
        })
    }

    /// A node with a data directory needs that directory's file.
    pub fn with_version_file(self, version_file: Option<VersionFile>) -> Self {
        Self { version_file, ..self }
    }

    /// While connections fail, the node also tries the addresses that `address_source` returns.
    pub fn with_address_source(self, address_source: Option<AddressSource>) -> Self {
        Self { address_source, ..self }
    }

    /// Makes SIGHUP reload the certificates instead of ending the process.
    pub fn reload_on_hangup(self) -> io::Result<Self> {
        Ok(Self { hangup: Some(signal(SignalKind::hangup())?), ..self })
    }

    pub fn get_listen_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub fn get_metrics_address(&self) -> io::Result<SocketAddr> {
        self.metrics_listener.local_addr()
    }

    /// Runs the workers until all have stopped or one has failed. `shutdown_request` starts a graceful shutdown.
    pub async fn run_workers(self, factory: WorkerFactory, shutdown_request: impl Future) -> anyhow::Result<()> {
        let Self { mut options, listener, metrics_listener, version_file, hangup, address_source } = self;
        let descriptor_limit = reserve_descriptors(&listener)?;
        let max_connection_count = (options.max_client_connections as u64)
            .min(descriptor_limit - descriptor_limit / RESERVED_DESCRIPTOR_DIVISOR)
            as usize;
        options.max_client_connections = max_connection_count;
        let options = Arc::new(options);
        let state = Arc::new(NodeState::new(options.descriptor.clone(), options.tls.clone(), version_file));
        let connector = Arc::new(create_connector(&options, state.clone())?);
        let inboxes = connector.inboxes.clone();

        let mut tasks = JoinSet::new();
        tasks.spawn(run_metrics_maintenance());
        if let Some(hangup) = hangup {
            tasks.spawn(watch_certificates(state.clone(), hangup));
        }
        if let Some(source) = address_source {
            tasks.spawn(watch_addresses(connector.clone(), source));
        }
        let metrics_tls = options.tls.clone().filter(|_| !options.metrics_address.ip().is_loopback());
        tasks.spawn(serve_http(metrics_listener, metrics_tls, state.clone(), inboxes.clone()));
        if options.descriptor.role == NodeRole::Front {
            tracing::info!(max_connection_count, descriptor_limit, "accepting clients");
            tasks.spawn(accept_clients(listener, max_connection_count, options.tls.clone(), inboxes.clone()));
        } else {
            tasks.spawn(connector.clone().accept_peers(listener));
        }

        let mut shutdown_request = pin!(shutdown_request);
        tokio::select! {
            biased;
            error = state.wait_until_outdated() => return Err(error),
            () = wait_for_peer_agreement(&connector) => state.store_active_version()?,
            _ = &mut shutdown_request => return Ok(()),
        }
        let mut workers = pin!(start_workers(&options, &connector, &factory)?);
        tokio::select! {
            result = &mut workers => return result,
            error = state.wait_until_outdated() => return Err(error),
            _ = shutdown_request => tracing::info!("shutting down"),
        }
        inboxes.iter().for_each(|inbox| inbox.send_command(Command::StartShutdown));
        let result = tokio::time::timeout(SHUTDOWN_TIMEOUT, workers).await;
        result.with_context(|| format!("the workers did not stop within {SHUTDOWN_TIMEOUT:?}"))?
    }
}

/// Installs handlers for SIGINT and SIGTERM. The returned future completes when either signal arrives.
pub fn listen_for_shutdown_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Makes SIGINT and SIGTERM end the process again. No later `listen_for_shutdown_signal` receives them.
#[allow(unsafe_code)]
pub fn reset_shutdown_signals() {
    for signal_number in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: The default action runs no code in this process. The call fails only for an invalid number.
        unsafe { libc::signal(signal_number, libc::SIG_DFL) };
    }
}

/// Raises the soft limit on file descriptors to the hard limit, and returns it.
fn reserve_descriptors(any_socket: &TcpListener) -> anyhow::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise RLIMIT_NOFILE")?;
    let limit = maximum.unwrap_or(u64::MAX);
    // Once other threads exist, each doubling of the kernel's descriptor table blocks every `open` and `accept` for an
    // RCU grace period. A temporary high descriptor grows the table now.
    rustix::io::fcntl_dupfd_cloexec(any_socket, (limit / 2).min(PREALLOCATED_DESCRIPTOR_COUNT) as i32)?;
    Ok(limit)
}

fn create_connector(options: &NodeOptions, state: Arc<NodeState>) -> io::Result<Connector> {
    let identity = NodeIdentity {
        name: options.descriptor.name.clone(),
        region: options.descriptor.region.clone(),
        start_id: rand::random(),
        worker_count: options.worker_count.get(),
    };
    Ok(Connector {
        inboxes: (0..identity.worker_count).map(|_| Inbox::new().map(Arc::new)).collect::<io::Result<_>>()?,
        authenticator: Authenticator {
            identity,
            cluster_id: options.cluster_id.clone(),
            peer_address: options.descriptor.peer_address.clone(),
            secret: options.cluster_secret.clone(),
            get_versions: Box::new({
                let state = state.clone();
                move || state.get_versions()
            }),
        },
        state,
        address_overrides: options.peer_address_overrides.clone(),
        fallback_addresses: options.fallback_peer_addresses.clone(),
        changed_addresses: Default::default(),
        reachability: Default::default(),
        announced_addresses: Default::default(),
        control_runtime: tokio::runtime::Handle::current(),
    })
}

/// Starts the worker threads. The returned future completes when all have stopped or one has failed.
fn start_workers(
    options: &Arc<NodeOptions>,
    connector: &Arc<Connector>,
    factory: &WorkerFactory,
) -> io::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
    let worker_count = options.worker_count.get();
    let (result_sender, mut results) = mpsc::channel(worker_count.into());
    for (worker_index, job_pools) in (0..worker_count).zip(JobPools::create_for_workers(&options.settings)) {
        let (options, connector, factory) = (options.clone(), connector.clone(), factory.clone());
        let result_sender = result_sender.clone();
        std::thread::Builder::new().name(format!("worker-{worker_index}")).stack_size(THREAD_STACK_BYTES).spawn(
            move || {
                let pacer = Pacer::new(&options.settings, has_cpu_quota());
                let result = create_context(&options, connector, worker_index, job_pools)
                    .and_then(|mut context| EventLoop::new(factory(&mut context)?, context, pacer)?.run_worker());
                // The receiver is gone if another worker has failed.
                let _ = result_sender.try_send(result.with_context(|| format!("worker {worker_index} failed")));
            },
        )?;
    }
    Ok(async move {
        for _ in 0..worker_count {
            results.recv().await.context("a worker thread panicked")??;
        }
        Ok(())
    })
}

fn create_context(
    options: &NodeOptions,
    connector: Arc<Connector>,
    worker_index: u8,
    job_pools: JobPools,
) -> anyhow::Result<LoopContext> {
    let address = Address { node: options.descriptor.get_id(), worker: worker_index };
    let conditions_file = options.network_conditions_file.as_deref();
    let conditions = conditions_file.map(|path| ConditionsReader::open(path, &options.descriptor.name)).transpose()?;
    job_pools.attach_worker_thread();
    Ok(LoopContext {
        address,
        clients: Clients::new(options.settings.max_client_output_bytes),
        inboxes: connector.inboxes.clone(),
        peers: Peers::new(address, connector, DeliveryQueue::new(conditions)),
        job_pools,
        last_job_id: JobId(0),
        max_client_count: options.max_client_connections,
        random_generator: rand::rng(),
        iteration_durations: Default::default(),
    })
}
