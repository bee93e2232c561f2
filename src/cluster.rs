//! The `cluster` commands: a cluster on one machine, with one process per node.
//!
//! ```text
//! DIR/cluster.json    connection strings and nodes; exists while the cluster serves
//! DIR/layout.json     the nodes to start when DIR is reopened
//! DIR/init-pending    exists until the cluster, or the region that it names, is bootstrapped
//! DIR/network.*       injected delay and isolation
//! DIR/control.sock    requests to the launcher
//! DIR/config/         a configuration file per node, secrets and certificates
//! DIR/archive/        the regions' continuous backups, and beside it their master key, archive.key
//! DIR/logs/NODE.log
//! DIR/NODE/           the node's data directory, which holds nothing else
//! ```

mod control;
mod files;
mod launcher;
mod layout;
mod pinning;
mod process;

use crate::config::{CpuList, Override, parse_name, parse_range};
use anyhow::Context;
use control::ControlRequest;
use std::num::NonZeroU8;
use std::ops::RangeInclusive;
use std::path::PathBuf;

pub use files::read_connection_string;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start one process per node, and stay in the foreground until SIGINT or SIGTERM
    Start(Box<StartArgs>),
    /// Start a dead node on whatever its data directory holds. A running node is first stopped gracefully.
    /// With --lost-nodes, `override-quorum` precedes the start
    Restart {
        node: String,
        #[command(flatten)]
        loss: crate::quorum_override::LossArgs,
        /// Run this executable instead of the launcher's, to try a rolling upgrade
        #[arg(long, value_name = "FILE")]
        binary: Option<PathBuf>,
        #[command(flatten)]
        cluster: DirectoryArg,
    },
    /// Silently drop the traffic between a node or a region and all other nodes
    Isolate {
        node_or_region: String,
        #[command(flatten)]
        cluster: DirectoryArg,
    },
    /// End all isolations
    Heal(DirectoryArg),
    /// Start one more store in a region, and print its name
    AddStore {
        region: String,
        /// The store's zone [default: the next in turn]
        #[arg(long)]
        zone: Option<String>,
        #[command(flatten)]
        cluster: DirectoryArg,
    },
    /// Start the stores and fronts of a new region, and print its connection string
    AddRegion {
        #[arg(value_parser = parse_name)]
        region: String,
        #[command(flatten)]
        cluster: DirectoryArg,
    },
}

#[derive(clap::Args)]
pub struct DirectoryArg {
    /// The directory of the running cluster
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct StartArgs {
    /// The directory for data, configuration and logs. An existing cluster in it is reopened
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    shape: layout::ShapeArgs,
    /// The range of the round-trip times injected between regions
    #[arg(long, default_value = "60-150", value_name = "MIN-MAX", value_parser = parse_range)]
    rtt_ms: RangeInclusive<u16>,
    /// The first of the 1,000 ports that the cluster may use
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..=64_536))]
    base_port: u16,
    /// Worker threads per front [default: derived from the number of CPUs]
    #[arg(long)]
    front_threads: Option<NonZeroU8>,
    /// The CPUs of all nodes, for example 0-8
    #[arg(long)]
    cpus: Option<CpuList>,
    /// The CPUs of the fronts
    #[arg(long, value_name = "CPUS")]
    front_cpus: Option<CpuList>,
    /// The CPUs of the stores
    #[arg(long, value_name = "CPUS")]
    store_cpus: Option<CpuList>,
    /// Use TLS for clients and mutual TLS between nodes, with generated certificates
    #[arg(long)]
    tls: bool,
    /// Back every region up continuously into DIR/archive, with the master key DIR/archive.key
    #[arg(long)]
    archive: bool,
    /// Accept configureFailPoint, which the drivers' test suites need
    #[arg(long)]
    enable_test_commands: bool,
    /// Set a configuration key on every node, for example limits.max_document_depth=50
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

pub async fn run_command(command: ClusterCommand) -> anyhow::Result<()> {
    let (cluster, request) = match command {
        ClusterCommand::Start(args) => return launcher::run_cluster(*args).await,
        ClusterCommand::Restart { node, loss, binary, cluster } => {
            let resolve =
                |path: PathBuf| path.canonicalize().with_context(|| format!("cannot find {}", path.display()));
            (cluster, ControlRequest::Restart { node, loss, binary: binary.map(resolve).transpose()? })
        }
        ClusterCommand::Isolate { node_or_region, cluster } => (cluster, ControlRequest::Isolate(node_or_region)),
        ClusterCommand::Heal(cluster) => (cluster, ControlRequest::Heal),
        ClusterCommand::AddStore { region, zone, cluster } => (cluster, ControlRequest::AddStore { region, zone }),
        ClusterCommand::AddRegion { region, cluster } => (cluster, ControlRequest::AddRegion(region)),
    };
    println!("{}", control::send_request(&cluster.dir, &request).await?);
    Ok(())
}
