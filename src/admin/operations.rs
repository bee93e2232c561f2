//! The subcommands that show and interrupt what runs in a region.

use crate::output::{
    format_fields, format_json, format_size, format_value, list_documents, print_line, print_reply, print_table,
};
use crate::remote::{Connection, remove_null_fields};
use anyhow::ensure;
use bson::{Document, doc};

#[derive(clap::Args)]
pub struct ListArgs {
    /// [default: the region of the front that answers]
    #[arg(long)]
    region: Option<String>,
    /// Also list open transactions that are between two statements
    #[arg(long)]
    idle: bool,
    /// List only the operations of the connected user, which needs no role
    #[arg(long)]
    own: bool,
    /// List only operations that have run for at least this long
    #[arg(long, value_name = "SECONDS")]
    min_seconds: Option<u32>,
}

#[derive(clap::Args)]
pub struct KillArgs {
    /// The first column of list-operations
    id: String,
}

#[derive(clap::Args)]
pub struct TopArgs {
    /// The resource to sort by
    #[arg(long, default_value = "cpu", value_parser = ["cpu", "memory", "disk"])]
    sort_by: String,
    /// [default: the region of the front that answers]
    #[arg(long)]
    region: Option<String>,
    /// Show at most this many databases
    #[arg(long)]
    limit: Option<u32>,
}

pub async fn print_operations(connection: &Connection, args: ListArgs) -> anyhow::Result<()> {
    let duration_filter = args.min_seconds.map(|seconds| doc! {"$gte": i64::from(seconds)});
    let command = doc! {
        "currentOp": 1, "region": args.region, "$ownOps": args.own,
        "active": (!args.idle).then_some(true), "secs_running": duration_filter,
    };
    let reply = connection.run_admin_command(remove_null_fields(command)).await?;
    let columns = ["ID", "NAMESPACE", "STATE", "SECONDS", "USER", "MEMORY", "COMMENT", "SHAPE"];
    print_rows(connection, &reply, "inprog", &columns, |operation| {
        let user = list_documents(operation, "effectiveUsers").next().and_then(|user| user.get("user"));
        let mut row = format_fields(operation, &["opid", "ns", "state", "secs_running"]);
        row.extend([format_value(user), format_size(operation, "memoryBytes")]);
        [row, format_fields(operation, &["comment", "shape"])].concat()
    })
}

pub async fn kill_operation(connection: &Connection, KillArgs { id }: KillArgs) -> anyhow::Result<()> {
    let reply = connection.run_admin_command(doc! {"killOp": 1, "op": &id}).await?;
    ensure!(reply.get_bool("killed")?, "operation {id:?} was not interrupted: {}", format_value(reply.get("info")));
    print_reply(doc! {"killed": true}, connection.prints_json)
}

pub async fn print_top_databases(connection: &Connection, args: TopArgs) -> anyhow::Result<()> {
    let command =
        doc! {"listTopDatabases": 1, "sortBy": args.sort_by, "region": args.region, "limit": args.limit.map(i64::from)};
    let reply = connection.run_admin_command(remove_null_fields(command)).await?;
    print_rows(connection, &reply, "databases", &["DATABASE", "CORES", "MEMORY", "DISK"], |database| {
        let cores = database.get_i64("cpuMicrosPerSecond").unwrap_or_default() as f64 / 1e6;
        let [memory, disk] = ["memoryBytes", "diskBytes"].map(|field| format_size(database, field));
        vec![format_value(database.get("name")), format!("{cores:.3}"), memory, disk]
    })
}

/// Prints the documents in `field` of `reply`. Fails afterwards if a shard did not answer, because rows are missing.
fn print_rows(
    connection: &Connection,
    reply: &Document,
    field: &str,
    columns: &[&str],
    format_row: impl Fn(&Document) -> Vec<String>,
) -> anyhow::Result<()> {
    if connection.prints_json {
        list_documents(reply, field).try_for_each(|item| print_line(format_json(item.clone())))?;
    } else {
        print_table(columns, list_documents(reply, field).map(format_row))?;
    }
    ensure!(reply.get_bool("truncated").ok() != Some(true), "the list is truncated; narrow it with --min-seconds");
    let has_errors = reply.get_array("errors").is_ok_and(|errors| !errors.is_empty());
    ensure!(!has_errors, "the list is incomplete: {}", format_value(reply.get("errors")));
    Ok(())
}
