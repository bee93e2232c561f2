//! The `hearthdb` binary: every node role, the local cluster and the operator's commands.

mod address_cache;
mod admin;
mod allocator;
mod backup;
mod cluster;
mod config;
mod credentials;
mod demo;
mod exit_code;
mod init;
mod input;
mod log_writer;
mod node;
mod object_storage;
mod output;
mod quorum_override;
mod remote;
mod workers;

use clap::{Parser, Subcommand};
use hearthdb_protocol::topology::NodeRole;
use std::process::ExitCode;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a temporary three-region cluster and run the Pulsewell workload on it
    Demo(demo::DemoArgs),
    /// Load and run the Pulsewell workload, checking every answer
    Bench(Box<hearthdb_bench::BenchArguments>),
    /// Run and control a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run a front, which accepts MongoDB clients and routes their requests
    Front(node::NodeArgs),
    /// Run a store, which holds replicas of a region's databases
    Store(node::NodeArgs),
    /// Run a replica of the catalog of regions, databases, users and schemas
    Catalog(node::NodeArgs),
    /// Bootstrap a new cluster whose nodes are running, or create a lost region or catalog again
    Init(init::InitArgs),
    /// Let a stopped store or catalog node continue without permanently lost nodes at its next start
    OverrideQuorum(quorum_override::OverrideArgs),
    #[command(flatten)]
    Admin(admin::AdminCommand),
    /// Write databases to a file, each from one snapshot, while they serve
    Backup(remote::Remote<backup::BackupArgs>),
    /// Create the databases of a backup
    Restore(remote::Remote<backup::RestoreArgs>),
    #[command(flatten)]
    Credentials(credentials::CredentialsCommand),
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Demo(args) => run_async(demo::run_demo(args)),
        Command::Bench(args) => hearthdb_bench::run_bench(&args),
        Command::Cluster(command) => run_async(cluster::run_command(command)),
        Command::Front(args) => node::run_node(NodeRole::Front, args),
        Command::Store(args) => node::run_node(NodeRole::Store, args),
        Command::Catalog(args) => node::run_node(NodeRole::Catalog, args),
        Command::Init(args) => run_async(init::run_init(args)),
        Command::OverrideQuorum(args) => quorum_override::run_override(args),
        Command::Admin(command) => run_async(admin::run_command(command)),
        Command::Backup(remote) => run_async(remote.run_with(backup::write_backup)),
        Command::Restore(remote) => run_async(remote.run_with(backup::restore_backup)),
        Command::Credentials(command) => credentials::run_command(command),
    };
    result.map_or_else(|error| exit_code::report_error(&error), |()| ExitCode::SUCCESS)
}

/// Runs `future` to completion on the calling thread.
fn run_async(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = tokio::task::LocalSet::new().block_on(&runtime, future);
    // Dropping the runtime would wait for name lookups that are still blocked.
    runtime.shutdown_background();
    result
}

#[test]
fn define_consistent_arguments() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}
