//! `restore-database`, and the archives' part of `status`.

use super::{NameArg, run_and_print};
use crate::backup::parse_time;
use crate::output::{format_fields, format_size, format_value, list_documents, print_line, print_table};
use crate::remote::{Connection, remove_null_fields};
use bson::{DateTime, Document, doc};

/// A shard that lags more is not healthy.
const MAX_LAG_SECONDS: f64 = 60.0;

#[derive(clap::Args)]
pub struct RestoreDatabaseArgs {
    #[command(flatten)]
    name: NameArg,
    /// The time to restore, such as 2027-01-31T12:00:00Z
    #[arg(long, alias = "at-time", value_name = "TIME", value_parser = parse_time)]
    at: DateTime,
    /// Restore it under this name, beside the live database
    #[arg(long = "as", value_name = "NAME", conflicts_with = "replace")]
    new_name: Option<String>,
    /// Replace the live database
    #[arg(long)]
    replace: bool,
    /// The home of the restored database [default: its latest home]
    #[arg(long)]
    region: Option<String>,
}

pub async fn restore_database(connection: &Connection, args: RestoreDatabaseArgs) -> anyhow::Result<()> {
    let RestoreDatabaseArgs { name, at, new_name, replace, region } = args;
    new_name.iter().try_for_each(|new_name| name.check.check_argument(new_name))?;
    let name = name.get_name()?;
    let command = doc! {"restoreDatabase": name, "atTime": at, "as": new_name, "replace": replace, "region": region};
    run_and_print(connection, remove_null_fields(command)).await
}

fn is_shard_healthy(shard: &Document) -> bool {
    matches!(shard.get_str("state"), Ok("healthy" | "initializing"))
        && shard.get_f64("lagSeconds").is_ok_and(|lag| lag <= MAX_LAG_SECONDS)
}

/// `archive` is an item of `describeArchives`.
pub fn is_archive_healthy(archive: &Document) -> bool {
    list_documents(archive, "shards").all(is_shard_healthy)
}

pub fn print_archive(archive: &Document) -> anyhow::Result<()> {
    let list_shards = || list_documents(archive, "shards");
    print_line(format!(
        "Archive of {}: {} of {} shards healthy, at most {:.1} s behind, in {}",
        format_value(archive.get("region")),
        list_shards().filter(|shard| is_shard_healthy(shard)).count(),
        list_shards().count(),
        list_shards().filter_map(|shard| shard.get_f64("lagSeconds").ok()).fold(0.0, f64::max),
        format_value(archive.get("url")),
    ))?;
    let is_shown =
        |shard: &&Document| !is_shard_healthy(shard) || shard.get_str("state").is_ok_and(|state| state != "healthy");
    let rows = list_shards().filter(is_shown).map(|shard| {
        let mut row = format_fields(shard, &["id", "state", "lagSeconds"]);
        row.extend([format_size(shard, "spoolBytes"), format_value(shard.get("error"))]);
        row
    });
    print_table(&["SHARD", "ARCHIVE", "LAG (S)", "SPOOL", "ERROR"], rows)
}
