//! `upgrade status` and `upgrade finalize`. See `docs/operations/upgrading.md`.

use crate::output::{format_fields, format_value, list_documents, print_line, print_reply, print_table};
use crate::remote::{Connection, Remote};
use bson::doc;

#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Show the cluster version, and each node's release and supported versions
    #[command(alias = "describeNodes")]
    Status(Remote<NoArgs>),
    /// Raise the cluster version to that of the new binary, after which the old binary cannot return
    #[command(alias = "finalizeUpgrade")]
    Finalize(Remote<NoArgs>),
}

#[derive(clap::Args)]
pub struct NoArgs {}

pub async fn run_command(command: UpgradeCommand) -> anyhow::Result<()> {
    match command {
        UpgradeCommand::Status(remote) => remote.run_with(print_upgrade_status).await,
        UpgradeCommand::Finalize(remote) => remote.run_with(finalize_upgrade).await,
    }
}

async fn finalize_upgrade(connection: &Connection, _: NoArgs) -> anyhow::Result<()> {
    print_reply(connection.run_idempotent_command(doc! {"finalizeUpgrade": 1}).await?, connection.prints_json)
}

async fn print_upgrade_status(connection: &Connection, _: NoArgs) -> anyhow::Result<()> {
    let reply = connection.run_idempotent_command(doc! {"describeNodes": 1}).await?;
    if connection.prints_json {
        return print_reply(reply, true);
    }
    let (version, target) = (reply.get_i32("clusterVersion")?, reply.get_i32("targetVersion")?);
    let next_step = match reply.get_str("waitingFor") {
        Ok(reason) => format!("version {target} cannot be finalized yet, because {reason}"),
        Err(_) if target > version => format!("`hearthdb upgrade finalize` raises it to {target}"),
        Err(_) => "no node supports a newer one".to_owned(),
    };
    print_line(format!("Cluster version {version}; {next_step}"))?;
    let fields = ["node", "role", "region", "release", "clusterVersion", "maxVersion"];
    let rows = list_documents(&reply, "nodes").map(|node| format_fields(node, &fields));
    print_table(&["NODE", "ROLE", "REGION", "RELEASE", "CLUSTER VERSION", "MAX VERSION"], rows)?;
    for field in ["unreachableNodes", "errors"] {
        for item in reply.get_array(field)? {
            print_line(format!("UNREACHABLE: {}", format_value(Some(item))))?;
        }
    }
    Ok(())
}
