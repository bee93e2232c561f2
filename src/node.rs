//! The `front`, `store` and `catalog` commands, which run one node in this process.

use crate::config::{
    ConfigSource, ContainerLimits, KeyError, LogFormat, MachineResources, Membership, NodeConfig, Override,
    is_sole_store, require_value,
};
use crate::exit_code::UsageError;
use crate::log_writer::LogWriter;
use crate::workers::{create_front_factory, create_store_factory, find_missed_worker_count};
use anyhow::{Context, ensure};
use futures_util::future::maybe_done;
use hearthdb_base::NodeId;
use hearthdb_front::FrontOptions;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, Topology};
use hearthdb_runtime::secret::Secret;
use hearthdb_runtime::tls::TlsContext;
use hearthdb_runtime::{
    AddressSource, Node, NodeOptions, VersionFile, WorkerFactory, listen_for_shutdown_signal, reset_shutdown_signals,
};
use rustix::fs::{FileType, fstat};
use rustix::process::{Signal, set_parent_process_death_signal};
use std::backtrace::Backtrace;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU8;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// Lets the handler of a signal that has arrived finish, also if its thread was preempted.
const SIGNAL_DELIVERY_TIMEOUT: Duration = Duration::from_millis(250);
const DEFAULT_CLIENT_PORT: u16 = 27017;
const MIN_SECRET_LENGTH: usize = 16;
const PANIC_EXIT_CODE: i32 = 101;

/// Each flag overrides the configuration key of the same name.
#[derive(clap::Args)]
pub struct NodeArgs {
    /// The TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The name of the cluster, equal on all of its nodes
    #[arg(long)]
    cluster_id: Option<String>,
    /// The node's name, unique in the cluster [default for a front: random]
    #[arg(long)]
    name: Option<String>,
    /// The region of a front, or of a store that is not listed in the configuration
    #[arg(long)]
    region: Option<String>,
    /// The failure domain of a store that is not listed in the configuration
    #[arg(long)]
    zone: Option<String>,
    /// How other nodes reach a store that is not listed in the configuration
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where to accept connections [default: the node's address; for a front, 127.0.0.1:27017]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve /metrics, /health and /ready [default: 127.0.0.1, one port above --listen]
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// The data directory of a store or catalog node
    #[arg(long, value_name = "DIR")]
    data_dir: Option<String>,
    /// The file with the secret that all nodes of the cluster share
    #[arg(long, value_name = "FILE")]
    secret_file: Option<String>,
    /// The file with the initial password of the user `root` (catalog nodes)
    #[arg(long, value_name = "FILE")]
    root_password_file: Option<String>,
    /// The number of worker threads of a front or store [default: one per CPU]
    #[arg(long)]
    threads: Option<NonZeroU8>,
    /// Allow listening beyond loopback without TLS, which exposes all data to the network
    #[arg(long)]
    insecure_no_tls: bool,
    /// Set any configuration key, for example limits.max_document_depth=50
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// Always an error, which names the command that has replaced the flag
    #[arg(long, hide = true)]
    lost_nodes: Vec<String>,
    /// Makes the kernel kill this process when its parent, which must have this id, exits
    #[arg(long, hide = true)]
    launcher_pid: Option<u32>,
    /// The threads that the region's shards need, with which a store has restarted itself
    #[arg(long, hide = true, overrides_with = "required_threads")]
    required_threads: Option<NonZeroU8>,
}

impl NodeArgs {
    fn into_source(self) -> ConfigSource {
        let flags = [
            Override::new("cluster_id", self.cluster_id),
            Override::new("name", self.name),
            Override::new("region", self.region),
            Override::new("zone", self.zone),
            Override::new("address", self.address),
            Override::new("listen", self.listen),
            Override::new("metrics_listen", self.metrics_listen),
            Override::new("data_dir", self.data_dir),
            Override::new("secret_file", self.secret_file),
            Override::new("root_password_file", self.root_password_file),
            Override::new("threads", self.threads),
            Override::new("insecure_no_tls", self.insecure_no_tls.then_some(true)),
        ];
        ConfigSource { file: self.config, overrides: flags.into_iter().flatten().chain(self.set).collect() }
    }
}

pub fn run_node(role: NodeRole, args: NodeArgs) -> anyhow::Result<()> {
    if let Some(launcher_pid) = args.launcher_pid {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(std::os::unix::process::parent_id() == launcher_pid, "the launcher has exited");
    }
    if !args.lost_nodes.is_empty() {
        let message = "--lost-nodes is no longer a flag of a node; remove it. To continue without lost nodes, run \
                       `hearthdb override-quorum --data-dir DIR --lost-nodes NAMES` once on a stopped survivor. To create \
                       a lost region again, run `hearthdb init --region NAME`";
        return Err(UsageError(message.to_owned()).into());
    }
    let required_thread_count = args.required_threads;
    let source = args.into_source();
    let mut config = source.load_config()?;
    install_logging(&config)?;
    let membership = config.build_membership(role).map_err(|error| source.locate_error(error))?;
    derive_defaults(&mut config, &source.load_table()?, &membership);
    hearthdb_runtime::install_metrics_recorder();
    let listen_address = config.listen.map_or_else(|| get_default_listen_address(&membership.node), Ok)?;
    if role == NodeRole::Front {
        complete_replica_set(&mut config.front, listen_address).map_err(|error| source.locate_error(error))?;
    }
    let (options, factory) =
        prepare_node(&config, source.file.as_deref(), membership, listen_address, required_thread_count)
            .map_err(|error| source.locate_error(error))?;
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        node = options.descriptor.name,
        region = options.descriptor.region,
        listen = %options.listen_address,
        threads = options.worker_count,
        "starting"
    );
    let data_path = config.data_dir.as_deref().filter(|_| role != NodeRole::Front);
    let version_file = data_path.map(VersionFile::open).transpose();
    let version_file = version_file.map_err(|error| source.locate_error(KeyError::new("data_dir", error)))?;
    let address_source = (role == NodeRole::Front).then(|| create_address_source(source, config.cluster_id.clone()));
    let mut missed_thread_count = None;
    let result = crate::run_async(async {
        let node = Node::bind_ports(options)?.with_version_file(version_file).reload_on_hangup()?;
        let node = node.with_address_source(address_source);
        let mut shutdown_signal = pin!(maybe_done(listen_for_shutdown_signal()?));
        let result = node.run_workers(factory, &mut shutdown_signal).await;
        if let Some(thread_count) = result.as_ref().err().and_then(|error| find_missed_worker_count(&config, error)) {
            // The restart would lose a signal that a handler has received but not reported.
            reset_shutdown_signals();
            let is_stopping = tokio::time::timeout(SIGNAL_DELIVERY_TIMEOUT, shutdown_signal).await.is_ok();
            missed_thread_count = (!is_stopping).then_some(thread_count);
        }
        result
    });
    if let Some(thread_count) = missed_thread_count {
        let Err(error) = restart_with_threads(thread_count);
        tracing::error!(%error, thread_count, "cannot restart with the threads that the region's shards need");
    }
    result
}

/// A front accepts no connection from other nodes, so only its configuration can tell it that all of them have moved.
fn create_address_source(source: ConfigSource, cluster_id: Option<String>) -> AddressSource {
    Arc::new(move || {
        let config = source.load_config()?;
        ensure!(config.cluster_id == cluster_id, "`cluster_id` has changed to {:?}", config.cluster_id);
        let membership = config.build_membership(NodeRole::Front).map_err(|error| source.locate_error(error))?;
        Ok(list_configured_addresses(&config, &membership.topology))
    })
}

fn list_configured_addresses(config: &NodeConfig, topology: &Topology) -> BTreeMap<NodeId, String> {
    let listed_nodes = topology.iterate_nodes().filter(|listed| !config.peer_addresses.contains_key(&listed.name));
    listed_nodes.map(|listed| (listed.get_id(), listed.peer_address.clone())).collect()
}

/// Executes the program again in this process, because a running node cannot add workers.
fn restart_with_threads(thread_count: NonZeroU8) -> std::io::Result<Infallible> {
    let mut command = std::process::Command::new(std::env::current_exe()?);
    Err(command.args(std::env::args_os().skip(1)).arg(format!("--required-threads={thread_count}")).exec())
}

/// Fits the keys that `table` does not set to the machine and the control group, and logs the result.
fn derive_defaults(config: &mut NodeConfig, table: &toml::Table, membership: &Membership) {
    let limits = ContainerLimits::read_from_kernel();
    let machine = MachineResources::read_from_kernel(&limits);
    limits.lower_defaults(config, table);
    machine.derive_defaults(config, table, is_sole_store(membership));
    let memory_budget_bytes = config.storage.memory_budget_bytes;
    tracing::info!(
        memory_limit_bytes = machine.memory_bytes,
        cpu_limit_millis = limits.cpu_millis,
        memory_budget_bytes,
        max_open_files = config.storage.max_open_files,
        max_request_memory_bytes = config.front.max_request_memory_bytes,
        query_threads = config.runtime.query_threads.get(),
        "the defaults follow the limits of the machine and the control group"
    );
    if membership.node.role != NodeRole::Front && memory_budget_bytes > machine.memory_bytes / 4 * 3 {
        tracing::warn!("storage.memory_budget_bytes exceeds 3/4 of the memory limit, so the kernel may kill the node");
    }
}

/// A driver connects to the member that `hello` lists, whatever its connection string names.
fn complete_replica_set(options: &mut FrontOptions, listen_address: SocketAddr) -> Result<(), KeyError> {
    const KEY: &str = "front.replica_set_address";
    let has_port = |address: &str| {
        address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
    };
    match (&options.replica_set, &options.replica_set_address) {
        (None, None) => {}
        (None, Some(_)) => return Err(KeyError::new(KEY, "needs front.replica_set")),
        (Some(name), _) if name.is_empty() => return Err(KeyError::new("front.replica_set", "must not be empty")),
        (Some(_), Some(address)) if has_port(address) => {}
        (Some(_), Some(address)) => return Err(KeyError::new(KEY, format!("expected HOST:PORT, found {address:?}"))),
        (Some(_), None) if listen_address.ip().is_unspecified() => {
            return Err(KeyError::new(KEY, format!("missing; clients cannot connect to {listen_address}")));
        }
        (Some(_), None) => options.replica_set_address = Some(listen_address.to_string()),
    }
    Ok(())
}

/// Also makes a panic on any thread end the process, because the node's state may be inconsistent after it.
fn install_logging(config: &NodeConfig) -> std::io::Result<()> {
    let is_file = fstat(std::io::stderr()).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_file());
    let writer = match is_file {
        true => BoxMakeWriter::new(std::io::stderr),
        false => BoxMakeWriter::new(LogWriter::start_thread(std::io::stderr())?),
    };
    let builder = tracing_subscriber::fmt().with_writer(writer).log_internal_errors(false);
    let builder = builder.with_max_level(tracing::Level::from(config.log_level));
    match config.log_format {
        LogFormat::Json => builder.json().flatten_event(true).init(),
        LogFormat::Text => builder.init(),
    }
    std::panic::set_hook(Box::new(|panic| {
        if hearthdb_protocol::worker::is_catching_panic() {
            // A backtrace takes too long for a worker thread, and the message may contain document values.
            return tracing::error!(location = ?panic.location(), "a statement panicked");
        }
        tracing::error!(thread = std::thread::current().name(), backtrace = %Backtrace::force_capture(), "{panic}");
        std::process::exit(PANIC_EXIT_CODE);
    }));
    Ok(())
}

fn prepare_node(
    config: &NodeConfig,
    config_path: Option<&Path>,
    membership: Membership,
    listen_address: SocketAddr,
    required_thread_count: Option<NonZeroU8>,
) -> Result<(NodeOptions, WorkerFactory), KeyError> {
    if let Some(cpus) = &config.cpus {
        cpus.set_affinity().map_err(|error| KeyError::new("cpus", error))?;
    }
    let mut options = build_node_options(config, &membership.node, &membership.topology, listen_address)?;
    if membership.node.role == NodeRole::Store {
        options.worker_count = crate::workers::raise_worker_count(config, options.worker_count, required_thread_count);
    }
    let factory = match membership.node.role {
        NodeRole::Front => create_front_factory(config, config_path, membership),
        NodeRole::Store | NodeRole::Catalog => {
            config
                .storage
                .validate(options.worker_count.get().into())
                .map_err(|(key, problem)| KeyError::new(key, problem))?;
            if config.raft_log.max_segment_bytes == Some(0) {
                return Err(KeyError::new("raft_log.max_segment_bytes", "must be positive"));
            }
            create_store_factory(config, membership, options.worker_count)?
        }
    };
    Ok((options, factory))
}

pub fn build_node_options(
    config: &NodeConfig,
    node: &NodeDescriptor,
    topology: &Topology,
    listen_address: SocketAddr,
) -> Result<NodeOptions, KeyError> {
    let default_metrics_address = (Ipv4Addr::LOCALHOST, listen_address.port().wrapping_add(1)).into();
    let metrics_address = config.metrics_listen.unwrap_or(default_metrics_address);
    for (key, address) in [("listen", listen_address), ("metrics_listen", metrics_address)] {
        if !(address.ip().is_loopback() || config.tls.is_some() || config.insecure_no_tls) {
            let problem = "is beyond loopback and requires TLS; configure [tls], or opt out with --insecure-no-tls";
            return Err(KeyError::new(key, format!("{address} {problem}")));
        }
    }
    let thread_count = config.threads.unwrap_or_else(get_cpu_count);
    Ok(NodeOptions {
        descriptor: node.clone(),
        worker_count: if node.role == NodeRole::Catalog { NonZeroU8::MIN } else { thread_count },
        listen_address,
        max_client_connections: config.front.max_connections,
        metrics_address,
        peer_address_overrides: config.peer_addresses.clone(),
        fallback_peer_addresses: list_configured_addresses(config, topology),
        cluster_id: config.cluster_id.clone(),
        cluster_secret: load_cluster_secret(config)?,
        tls: config.tls.as_ref().map(TlsContext::load).transpose().map_err(|error| KeyError::new("tls", error))?,
        network_conditions_file: config.network_conditions_file.clone(),
        settings: config.runtime.clone().apply_memory_budget(config.storage.memory_budget_bytes),
    })
}

/// A failed resolution may be transient, so it is no `ConfigError`, after which a service manager would not restart.
fn get_default_listen_address(node: &NodeDescriptor) -> anyhow::Result<SocketAddr> {
    if node.role == NodeRole::Front {
        return Ok((Ipv4Addr::LOCALHOST, DEFAULT_CLIENT_PORT).into());
    }
    let describe_failure = || format!("key `listen` is missing, and {:?} does not resolve", node.peer_address);
    node.peer_address.to_socket_addrs().with_context(describe_failure)?.next().with_context(describe_failure)
}

fn load_cluster_secret(config: &NodeConfig) -> Result<Secret, KeyError> {
    const KEY: &str = "secret_file";
    let secret = Secret::load(require_value(KEY, &config.secret_file)?).map_err(|error| KeyError::new(KEY, error))?;
    if secret.expose_text().len() < MIN_SECRET_LENGTH {
        let problem =
            format!("the secret has fewer than {MIN_SECRET_LENGTH} characters; use `hearthdb generate-secret`");
        return Err(KeyError::new(KEY, problem));
    }
    Ok(secret)
}

/// Returns the number of CPUs that this process may use.
pub fn get_cpu_count() -> NonZeroU8 {
    std::thread::available_parallelism().map_or(NonZeroU8::MIN, |count| count.try_into().unwrap_or(NonZeroU8::MAX))
}
