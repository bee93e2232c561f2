//! The `override-quorum` command, which lets a stopped survivor continue without lost nodes. See `docs/recovery.md`.

use crate::config::ConfigSource;
use crate::exit_code::UsageError;
use anyhow::{Context, ensure};
use hearthdb_protocol::topology::Topology;
use hearthdb_runtime::DataDirectory;
use hearthdb_store::LossDeclaration;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct LossArgs {
    /// Continue without these permanently lost nodes. Commits that only they held are lost
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub lost_nodes: Vec<String>,
    /// On a catalog node, do not wait for these regions. Users and revocations that only they hold are lost
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "lost_nodes")]
    lost_regions: Vec<String>,
}

#[derive(clap::Args)]
#[command(mut_arg("lost_nodes", |argument| argument.required(true)))]
pub struct OverrideArgs {
    /// The data directory of a stopped survivor
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    loss: LossArgs,
    /// A configuration file, for names that the data directory does not know
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub fn run_override(OverrideArgs { data_dir, loss, config }: OverrideArgs) -> anyhow::Result<()> {
    let node_name = declare_loss(&data_dir, loss, config)?;
    let minutes = LossDeclaration::LIFETIME_MINUTES;
    println!("the next start of {node_name}, and no later one, overrides the quorum if it is within {minutes} minutes");
    Ok(())
}

/// Returns the name of the node to which `data_path` belongs.
pub fn declare_loss(data_path: &Path, loss: LossArgs, config_path: Option<PathBuf>) -> anyhow::Result<String> {
    let source = ConfigSource { file: config_path, overrides: Vec::new() };
    let topology = match source.file {
        Some(_) => source.load_config()?.build_topology().map_err(|error| source.locate_error(error))?,
        None => Topology::default(),
    };
    let path = data_path.display();
    let owner_id = std::fs::metadata(data_path).with_context(|| format!("cannot open directory {path}"))?.uid();
    // The node could not read another user's file.
    ensure!(owner_id == rustix::process::geteuid().as_raw(), "run this command as user {owner_id}, who owns {path}");
    let directory = DataDirectory::open(data_path).context("the node must be stopped")?;
    let declaration = LossDeclaration { lost_nodes: loss.lost_nodes, lost_regions: loss.lost_regions };
    declaration.store_for_next_start(Arc::new(directory), &topology, bson::DateTime::now().timestamp_millis()).map_err(
        |error| match error.kind() {
            ErrorKind::InvalidInput => UsageError(format!("{path}: {error}")).into(),
            _ => anyhow::Error::new(error).context(format!("cannot write to {path}")),
        },
    )
}
