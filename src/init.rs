//! The `init` command, which bootstraps a cluster or creates a lost group again. See `docs/deployment.md`.

use crate::config::{ConfigSource, KeyError, NodeConfig, Override};
use crate::node::build_node_options;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, Topology};
use hearthdb_runtime::{Node, WorkerFactory};
use hearthdb_store::{Group, InitError, InitRequest, Initializer};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU8;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

pub const MIN_STORE_COUNT: usize = 3;

/// The arguments of every command that bootstraps a group.
#[derive(clap::Args)]
pub struct BootstrapArgs {
    /// The nodes' configuration file. The command needs its cluster secret and its TLS files
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Set any configuration key, for example secret_file=cluster.secret
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// How long to wait for the nodes
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    timeout_seconds: u32,
}

impl BootstrapArgs {
    pub fn build_source(&self) -> ConfigSource {
        ConfigSource { file: Some(self.config.clone()), overrides: self.set.clone() }
    }

    pub async fn run_request(&self, request: InitRequest) -> anyhow::Result<()> {
        // Shows what the command waits for, and why a connection fails.
        let logger = tracing_subscriber::fmt().with_writer(std::io::stderr).with_max_level(tracing::Level::WARN);
        logger.without_time().with_target(false).with_level(false).init();
        bootstrap_groups(&self.build_source(), request, Some(Duration::from_secs(self.timeout_seconds.into()))).await
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("lost_groups").multiple(true))]
pub struct InitArgs {
    #[command(flatten)]
    bootstrap: BootstrapArgs,
    /// Create this region again, without its databases, after the loss of all its disks. Can be repeated
    #[arg(long, value_name = "NAME", group = "lost_groups")]
    region: Vec<String>,
    /// Create the catalog again, from the regions' directories, after the loss of all its disks
    #[arg(long, group = "lost_groups")]
    catalog: bool,
    /// Do not wait for these permanently lost stores of the region
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "region")]
    lost_nodes: Vec<String>,
    /// Do not wait for these other regions. Users and revocations that only they hold are lost
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "lost_groups")]
    lost_regions: Vec<String>,
}

pub async fn run_init(args: InitArgs) -> anyhow::Result<()> {
    let InitArgs { bootstrap, region, catalog, lost_nodes, lost_regions } = args;
    let groups =
        Vec::from_iter(catalog.then_some(Group::Catalog).into_iter().chain(region.into_iter().map(Group::Region)));
    let names = Vec::from_iter(groups.iter().map(Group::to_string));
    let (request, subject) = match groups.is_empty() {
        true => (InitRequest::Cluster { awaits_announcements: true }, "the cluster".to_owned()),
        false => (InitRequest::LostGroups { groups, lost_nodes, lost_regions }, names.join(" and ")),
    };
    bootstrap.run_request(request).await?;
    println!("ready: {subject}");
    Ok(())
}

/// Treats a cluster or region that already exists as a success.
pub fn accept_existing_groups(result: anyhow::Result<()>) -> anyhow::Result<()> {
    match result {
        Err(error) if matches!(error.downcast_ref(), Some(InitError::AlreadyInitialized(_))) => Ok(()),
        result => result,
    }
}

/// Runs an `Initializer` as a node that, like a front, only opens connections to the others.
pub async fn bootstrap_groups(
    source: &ConfigSource,
    request: InitRequest,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let mut config = source.load_config()?;
    let topology = config.build_topology().map_err(|error| source.locate_error(error))?;
    check_store_counts(&config, &topology, &request).map_err(|error| source.locate_error(error))?;
    let [region, zone, peer_address] = Default::default();
    let name = format!("init-{:016x}", rand::random::<u64>());
    let node = NodeDescriptor { name, role: NodeRole::Front, region, zone, peer_address };
    let unused_address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    (config.metrics_listen, config.threads) = (Some(unused_address), Some(NonZeroU8::MIN));
    let options =
        build_node_options(&config, &node, &topology, unused_address).map_err(|error| source.locate_error(error))?;
    let (result_sender, results) = mpsc::channel();
    let factory: WorkerFactory = Arc::new(move |context| {
        let result_sender = result_sender.clone();
        let handle_result = Box::new(move |result| drop(result_sender.send(result)));
        Ok(Box::new(Initializer::new(request.clone(), topology.clone(), timeout, context.get_time(), handle_result)))
    });
    Node::bind_ports(options)?.run_workers(factory, std::future::pending::<()>()).await?;
    Ok(results.try_recv()??)
}

fn check_store_counts(config: &NodeConfig, topology: &Topology, request: &InitRequest) -> Result<(), KeyError> {
    let is_created = |name: &String| match request {
        InitRequest::Cluster { .. } => true,
        InitRequest::NewRegion(new_name) => name == new_name,
        InitRequest::LostGroups { groups, .. } => groups.contains(&Group::Region(name.clone())),
    };
    for (index, region) in topology.regions.iter().enumerate() {
        if region.stores.len() < MIN_STORE_COUNT && is_created(&region.name) && !config.allow_sole_voters {
            let problem = format!(
                "a region needs at least {MIN_STORE_COUNT} stores, and {:?} has {}. For development, set \
                 allow_sole_voters = true",
                region.name,
                region.stores.len()
            );
            return Err(KeyError::new(&format!("regions[{index}].stores"), problem));
        }
    }
    Ok(())
}
