//! The subcommands that manage regions and their stores.

use super::run_and_print;
use crate::config::{KeyError, RegionEntry};
use crate::init::{BootstrapArgs, accept_existing_groups};
use crate::remote::{Connection, remove_null_fields};
use bson::{Document, doc};
use hearthdb_store::InitRequest;

#[derive(clap::Args)]
pub struct AddArgs {
    name: String,
    #[command(flatten)]
    bootstrap: BootstrapArgs,
}

#[derive(clap::Args)]
pub struct CatalogNodeArgs {
    name: String,
    /// The node's region
    #[arg(long)]
    region: String,
    /// How other nodes reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The catalog node that leaves once the new one has caught up
    #[arg(long, value_name = "NAME")]
    replaces: Option<String>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).args(["replicas", "min_shards", "draining", "archive", "no_archive"]))]
pub struct ConfigureArgs {
    name: String,
    /// The replicas per shard: an odd number, at least 3
    #[arg(long)]
    replicas: Option<u8>,
    /// Add data shards until the region has this many
    #[arg(long)]
    min_shards: Option<u32>,
    /// Refuse new databases and incoming moves
    #[arg(long)]
    draining: Option<bool>,
    /// Back the region up continuously to s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// How long the archive keeps earlier states [default: 1209600, 14 days]
    #[arg(long, requires = "archive")]
    retention_seconds: Option<u32>,
    /// Also erase and expire what other clusters have left at that URL. None of them may still use it
    #[arg(long, requires = "retention_seconds")]
    take_over: bool,
    /// Stop the continuous backup, and leave its objects
    #[arg(long)]
    no_archive: bool,
}

#[derive(clap::Args)]
pub struct DecommissionArgs {
    name: String,
    /// The store's region
    #[arg(long)]
    region: String,
    /// Let the store hold replicas again
    #[arg(long)]
    cancel: bool,
}

#[derive(clap::Args)]
pub struct ContentionArgs {
    /// [default: the region of the front that answers]
    #[arg(long)]
    region: Option<String>,
    /// Show at most this many databases
    #[arg(long)]
    limit: Option<u32>,
}

pub fn build_add_region_command(region: &RegionEntry) -> Document {
    let stores = region.stores.iter().map(|store| {
        doc! {"name": &store.name, "zone": store.zone.as_ref().unwrap_or(&store.name), "address": &store.address}
    });
    doc! {"addRegion": &region.name, "stores": stores.collect::<Vec<_>>()}
}

/// Bootstraps the region before it registers it, so a registered region has held data, and a repetition creates nothing.
pub async fn add_region(connection: &Connection, AddArgs { name, bootstrap }: AddArgs) -> anyhow::Result<()> {
    let source = bootstrap.build_source();
    let config = source.load_config()?;
    config.build_topology().map_err(|error| source.locate_error(error))?;
    // A region's id is its position, both in the file and in the catalog.
    let mut expected_names = connection.list_region_names().await?;
    let is_registered = expected_names.last() == Some(&name);
    if !is_registered {
        expected_names.push(name.clone());
    }
    let catalog = connection.run_idempotent_command(doc! {"describeCatalog": 1}).await?;
    let removed_names = Vec::from_iter(catalog.get_array("removedRegions")?.iter().filter_map(|name| name.as_str()));
    let listed_names =
        config.regions.iter().map(|region| &region.name).filter(|name| !removed_names.contains(&name.as_str()));
    let is_expected =
        listed_names.eq(&expected_names) && config.regions.len() == expected_names.len() + removed_names.len();
    let Some(region) = config.regions.last().filter(|_| is_expected) else {
        let note = if removed_names.is_empty() {
            String::new()
        } else {
            format!(", and the removed {removed_names:?} at their positions")
        };
        return Err(source.locate_error(KeyError::new("regions", format!("expected {expected_names:?}{note}"))).into());
    };
    if is_registered {
        eprintln!(
            "region {name:?} is already registered. If its stores are empty, run `hearthdb init --region {name}`"
        );
    } else {
        accept_existing_groups(bootstrap.run_request(InitRequest::NewRegion(name)).await)?;
    }
    run_and_print(connection, build_add_region_command(region)).await
}

pub async fn add_catalog_node(connection: &Connection, args: CatalogNodeArgs) -> anyhow::Result<()> {
    let CatalogNodeArgs { name, region, address, replaces } = args;
    let command = doc! {"addCatalogNode": name, "region": region, "address": address, "replaces": replaces};
    run_and_print(connection, remove_null_fields(command)).await
}

pub async fn configure_region(connection: &Connection, args: ConfigureArgs) -> anyhow::Result<()> {
    let (replica_count, shard_count) = (args.replicas.map(i64::from), args.min_shards.map(i64::from));
    let archive = args.archive.map(|url| {
        let retention_seconds = args.retention_seconds.map(i64::from);
        doc! {"url": url, "retentionSeconds": retention_seconds, "takeOver": args.take_over.then_some(true)}
    });
    let command = doc! {
        "configureRegion": args.name,
        "replicas": replica_count,
        "minShards": shard_count,
        "draining": args.draining,
        "archive": if args.no_archive { false.into() } else { bson::Bson::from(archive.map(remove_null_fields)) },
    };
    run_and_print(connection, remove_null_fields(command)).await
}

pub async fn decommission_store(connection: &Connection, args: DecommissionArgs) -> anyhow::Result<()> {
    run_and_print(connection, doc! {"decommissionStore": args.name, "region": args.region, "cancel": args.cancel}).await
}

pub async fn print_contention(connection: &Connection, args: ContentionArgs) -> anyhow::Result<()> {
    let command = doc! {"listContendedDatabases": 1, "region": args.region, "limit": args.limit.map(i64::from)};
    run_and_print(connection, remove_null_fields(command)).await
}
