//! The subcommands that change databases and schemas.

use super::bulk::run_for_each_database;
use super::{NameArg, run_and_print};
use crate::input::{DatabaseNames, read_json_document};
use crate::output::print_reply;
use crate::remote::{Connection, remove_null_fields};
use bson::doc;
use std::path::PathBuf;

/// The names per bulk command that only writes to the catalog, and per one that waits for data to be copied.
const CATALOG_BATCH_SIZE: usize = 2000;
const COPY_BATCH_SIZE: usize = 100;

#[derive(clap::Args)]
pub struct CreateArgs {
    #[command(flatten)]
    names: DatabaseNames,
    /// The home region
    #[arg(long)]
    region: String,
    /// The schema that defines the validators and indexes
    #[arg(long)]
    schema: Option<String>,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    #[command(flatten)]
    names: DatabaseNames,
    /// The new home region
    #[arg(long, alias = "to")]
    to_region: String,
    /// Return once the moves are durably queued
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
pub struct SchemaArgs {
    #[command(flatten)]
    name: NameArg,
    /// Extended JSON of the form {"COLLECTION": {"validator": {...}, "indexes": [...]}}; - is standard input
    #[arg(long)]
    file: PathBuf,
    /// Fail unless the schema has this version now; 0 means that it must not exist
    #[arg(long, value_name = "VERSION")]
    expected_version: Option<u32>,
}

pub async fn create_databases(connection: &Connection, args: CreateArgs) -> anyhow::Result<()> {
    let options = remove_null_fields(doc! {"region": args.region, "schema": args.schema});
    run_for_each_database(connection, "createDatabase", &args.names, options, CATALOG_BATCH_SIZE).await
}

pub async fn move_databases(connection: &Connection, args: MoveArgs) -> anyhow::Result<()> {
    let options = doc! {"toRegion": args.to_region, "wait": !args.no_wait};
    let batch_size = if args.no_wait { CATALOG_BATCH_SIZE } else { COPY_BATCH_SIZE };
    run_for_each_database(connection, "moveDatabase", &args.names, options, batch_size).await
}

pub async fn drop_database(connection: &Connection, args: NameArg) -> anyhow::Result<()> {
    print_reply(connection.run_command(args.get_name()?, &doc! {"dropDatabase": 1}).await?, connection.prints_json)
}

/// A repetition succeeds, because it completes an erasure that has failed after the drop.
pub async fn erase_database(connection: &Connection, args: NameArg) -> anyhow::Result<()> {
    let name = args.get_name()?;
    let reply = connection.run_admin_command(doc! {"eraseDatabase": name}).await?;
    if !reply.get_bool("wasDropped")? && reply.get_i64("erasedKeyCount")? == 0 {
        eprintln!("warning: nothing was erased, because no database and no archive has the name {name:?}");
    }
    print_reply(reply, connection.prints_json)
}

pub async fn apply_schema(connection: &Connection, args: SchemaArgs) -> anyhow::Result<()> {
    let (collections, expected_version) = (read_json_document(&args.file)?, args.expected_version.map(i64::from));
    let command =
        doc! {"applySchema": args.name.get_name()?, "collections": collections, "expectedVersion": expected_version};
    run_and_print(connection, remove_null_fields(command)).await
}
