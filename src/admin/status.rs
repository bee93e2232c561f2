//! `status` and `describe-region`.

use super::NameArg;
use super::archive::{is_archive_healthy, print_archive};
use super::listing::SCHEMA_FAILURES;
use crate::output::{format_fields, format_size, format_value, list_documents, print_line, print_reply, print_table};
use crate::remote::Connection;
use anyhow::ensure;
use bson::{Document, doc};

/// `list-moves` and `list-schema-failures` show all of them.
const MAX_SHOWN_ITEM_COUNT: i32 = 10;

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Exit with code 1 unless the catalog, every store, shard and archive are healthy, no schema adoption fails, no index is damaged, no shard has a wrong time, and no certificate is about to expire
    #[arg(long)]
    check: bool,
}

pub async fn print_cluster_status(connection: &Connection, args: StatusArgs) -> anyhow::Result<()> {
    let [status, nodes] = [doc! {"describeCluster": 1}, doc! {"describeNodes": 1}];
    let (mut status, nodes) =
        tokio::try_join!(connection.run_admin_command(status), connection.run_admin_command(nodes))?;
    let is_expiring = |node: &&Document| node.get_str("certificateState").is_ok_and(|state| state != "valid");
    let expiring_nodes = Vec::from_iter(list_documents(&nodes, "nodes").filter(is_expiring).cloned());
    let catalog = status.get_document("catalog")?.clone();
    if !catalog.contains_key("error") {
        let reply = connection.run_admin_command(doc! {"listMoves": 1, "limit": MAX_SHOWN_ITEM_COUNT}).await?;
        status.insert("moves", reply.get("moves"));
        status.extend(connection.run_admin_command(doc! {"describeArchives": 1}).await?);
    }
    let failure_count = catalog.get_i64("schemaFailureCount").unwrap_or(0);
    if failure_count > 0 {
        let reply = connection.run_admin_command(doc! {"listSchemaFailures": 1, "limit": MAX_SHOWN_ITEM_COUNT}).await?;
        status.insert("schemaFailures", reply.get("failures"));
    }
    let mut is_healthy = is_catalog_healthy(&catalog)
        && failure_count == 0
        && list_documents(&status, "archives").all(is_archive_healthy)
        && expiring_nodes.is_empty()
        && list_documents(&status, "regions").all(is_region_healthy);
    // Unavailable shards would delay this command, and a front of release 0.4.0 lacks it.
    if is_healthy && nodes.get_i32("clusterVersion")? >= 5 {
        status.extend(connection.run_admin_command(doc! {"describeArchives": 1, "clockErrors": true}).await?);
        is_healthy = list_documents(&status, "clockErrors").next().is_none();
    }
    if connection.prints_json {
        status.insert("expiringCertificates", expiring_nodes);
        status.insert("isHealthy", is_healthy);
        print_reply(status, true)?;
    } else {
        print_catalog(&catalog)?;
        let fields = ["database", "fromRegion", "toRegion", "state", "reason"];
        let moves = list_documents(&status, "moves").map(|entry| format_fields(entry, &fields));
        print_table(&["MOVING DATABASE", "FROM", "TO", "STATE", "WAITING FOR"], moves)?;
        if failure_count > 0 {
            print_line(format!("Databases that cannot adopt their schema, or have a damaged index: {failure_count}"))?;
            let rows = list_documents(&status, "schemaFailures").map(|row| format_fields(row, SCHEMA_FAILURES.columns));
            print_table(&["DATABASE", "SCHEMA", "ADOPTED", "FAILED", "REASON"], rows)?;
        }
        let certificates = expiring_nodes.iter().map(|node| {
            let expiry = node.get_datetime("certificateExpiry").and_then(|time| time.try_to_rfc3339_string());
            [format_fields(node, &["node", "certificateState"]), vec![expiry.unwrap_or_default()]].concat()
        });
        print_table(&["NODE", "CERTIFICATE", "EXPIRY"], certificates)?;
        let errors = list_documents(&status, "clockErrors").map(|row| format_fields(row, &["region", "id", "error"]));
        print_table(&["REGION", "SHARD", "CLOCK ERROR"], errors)?;
        for region in list_documents(&status, "regions") {
            print_line("")?;
            print_region(region.get_str("name")?, region, |shard| !is_shard_healthy(region, shard))?;
        }
        for archive in list_documents(&status, "archives") {
            print_line("")?;
            print_archive(archive)?;
        }
    }
    ensure!(is_healthy || !args.check, "the cluster is not healthy");
    Ok(())
}

pub async fn print_region_status(connection: &Connection, args: NameArg) -> anyhow::Result<()> {
    let name = args.get_name()?;
    let region = connection.run_admin_command(doc! {"describeRegion": &name}).await?;
    if connection.prints_json { print_reply(region, true) } else { print_region(name, &region, |_| true) }
}

fn is_catalog_healthy(catalog: &Document) -> bool {
    !catalog.contains_key("error")
        && list_documents(catalog, "regions").all(|directory| directory.get_bool("isReachable").unwrap_or(false))
        && are_replicas_healthy(catalog)
        && catalog.get_str("waitingFor").is_err()
}

fn are_replicas_healthy(group: &Document) -> bool {
    list_documents(group, "replicas").all(|replica| matches!(replica.get_str("state"), Ok("healthy")))
}

fn is_store_healthy(store: &Document) -> bool {
    match store.get_str("state") {
        Ok("decommissioned") => true,
        state => !matches!(state, Ok("down" | "dead")) && store.get_str("waitingFor").is_err(),
    }
}

fn is_region_healthy(region: &Document) -> bool {
    !region.contains_key("error")
        && list_documents(region, "stores").all(is_store_healthy)
        && list_documents(region, "shards").all(|shard| is_shard_healthy(region, shard))
}

fn is_shard_healthy(region: &Document, shard: &Document) -> bool {
    shard.get_str("leader").is_ok()
        && shard.get_str("waitingFor").is_err()
        && are_replicas_healthy(shard)
        && list_documents(shard, "replicas").count() as i64 >= region.get_i64("replicaCount").unwrap_or(0)
}

fn print_catalog(catalog: &Document) -> anyhow::Result<()> {
    if let Ok(error) = catalog.get_str("error") {
        return print_line(format!("Catalog: UNAVAILABLE: {error}"));
    }
    let [databases, users, running, queued, cleanups] =
        ["databaseCount", "userCount", "runningMoveCount", "queuedMoveCount", "pendingCleanupCount"]
            .map(|field| format_value(catalog.get(field)));
    print_line(format!(
        "Catalog: {databases} databases, {users} users; moves: {running} running, {queued} queued, {cleanups} to clean up"
    ))?;
    let replicas: Vec<_> = list_documents(catalog, "replicas").map(format_replica).collect();
    let wait_note = catalog.get_str("waitingFor").map(|reason| format!("; waiting for {reason}")).unwrap_or_default();
    print_line(format!("Catalog nodes: {}{wait_note}", replicas.join(", ")))?;
    let directories = list_documents(catalog, "regions").map(|directory| {
        let lag = directory.get_document("lag").map(|lag| format_fields(lag, &["names", "control"]));
        [
            format_fields(directory, &["name", "isReachable"]),
            lag.unwrap_or_default(),
            format_fields(directory, &["isDraining"]),
        ]
        .concat()
    });
    print_table(&["DIRECTORY", "REACHABLE", "NAME LAG", "REVOCATION LAG", "DRAINING"], directories)
}

fn print_region(name: &str, region: &Document, is_shown: impl Fn(&&Document) -> bool) -> anyhow::Result<()> {
    if let Ok(error) = region.get_str("error") {
        return print_line(format!("Region {name}: UNAVAILABLE: {error}"));
    }
    let list_shards = || list_documents(region, "shards");
    print_line(format!(
        "Region {name}: {} of {} shards healthy, {} replicas each",
        list_shards().filter(|shard| is_shard_healthy(region, shard)).count(),
        list_shards().count(),
        format_value(region.get("replicaCount"))
    ))?;
    if matches!(region.get_bool("isReplicaCountFixed"), Ok(false)) && list_documents(region, "stores").count() > 3 {
        print_line(format!(
            "The replicas follow the number of stores, so added stores only add copies. For capacity, run \
             `hearthdb configure-region {name} --replicas 3`, or 5."
        ))?;
    }
    let fields = ["node", "zone", "state", "replicaCount", "leaderCount", "waitingFor"];
    let stores = list_documents(region, "stores").map(|store| format_fields(store, &fields));
    print_table(&["STORE", "ZONE", "STATE", "REPLICAS", "LEADERS", "WAITING FOR"], stores)?;
    let shards = list_shards().filter(is_shown).map(|shard| {
        let replicas: Vec<_> = list_documents(shard, "replicas").map(format_replica).collect();
        let mut row = format_fields(shard, &["id", "leader", "requestsPerSecond"]);
        row.extend([format_size(shard, "sizeBytes"), replicas.join(", "), format_value(shard.get("waitingFor"))]);
        row
    });
    print_table(&["SHARD", "LEADER", "REQUESTS/S", "SIZE", "REPLICAS", "WAITING FOR"], shards)
}

fn format_replica(replica: &Document) -> String {
    let [node, state, lag] = ["node", "state", "lagEntries"].map(|field| format_value(replica.get(field)));
    let suspension_note = if replica.get_bool("isSuspended").unwrap_or(false) { ", suspended" } else { "" };
    if state == "healthy" && lag == "0" {
        node
    } else {
        format!("{node} ({state}{suspension_note}, {lag} entries behind)")
    }
}
