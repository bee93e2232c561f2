//! `check-stop`: whether every shard keeps its quorum without one node.
//!
//! A shard that has no leader, or whose state is unknown, never passes. The leaders' reports are up to about 2 s old.

use super::NameArg;
use crate::exit_code::UsageError;
use crate::output::{format_value, list_documents, print_line, print_reply, print_table};
use crate::remote::Connection;
use anyhow::{bail, ensure};
use bson::{Document, doc};

pub async fn check_stop(connection: &Connection, args: NameArg) -> anyhow::Result<()> {
    let name = args.get_name()?.to_owned();
    let cluster = connection.run_admin_command(doc! {"describeCluster": 1}).await?;
    let shards = list_shards_losing_quorum(&cluster, &name)?;
    if connection.prints_json {
        let entries = Vec::from_iter(shards.iter().map(|[id, reason]| doc! {"id": id, "reason": reason}));
        print_reply(doc! {"node": &name, "canStop": shards.is_empty(), "shards": entries}, true)?;
    } else if shards.is_empty() {
        print_line(format!("Every shard keeps its quorum without {name}."))?;
    } else {
        print_table(&["SHARD", "REASON"], shards.iter().map(|row| row.to_vec()))?;
    }
    ensure!(shards.is_empty(), "without {name}, {} shards have no quorum", shards.len());
    Ok(())
}

/// Returns the id and an explanation of each shard in `cluster` that has no quorum without `node`.
fn list_shards_losing_quorum(cluster: &Document, node: &str) -> anyhow::Result<Vec<[String; 2]>> {
    let catalog = cluster.get_document("catalog")?;
    let regions = || list_documents(cluster, "regions");
    let wait_reasons = catalog.get_str("waitingFor").unwrap_or_default();
    let is_awaited = |name: &str| wait_reasons.split(", ").any(|reason| reason.starts_with(&format!("{name} to ")));
    let mut shards =
        Vec::from_iter(explain_quorum_loss(catalog, node, is_awaited).map(|reason| ["catalog".to_owned(), reason]));
    let (mut is_active, mut is_decommissioned) = (find_node(catalog, "replicas", node).is_some(), false);
    // A decommissioned store stays listed, and another region may have reused its name.
    for region in regions() {
        let Some(store) = find_node(region, "stores", node) else { continue };
        match store.get_str("state") {
            Ok("decommissioned") => is_decommissioned = true,
            _ => is_active = true,
        }
        // A replica on a disk that has only its reserve counts toward a majority, but that majority refuses writes.
        let has_failed = |name: &str| {
            find_node(region, "stores", name).is_some_and(|store| {
                matches!(store.get_str("state"), Ok("down" | "dead"))
                    || store.get_str("waitingFor").is_ok_and(|reason| reason.contains("disk"))
            })
        };
        let check_shard =
            |shard| Some([format_value(Document::get(shard, "id")), explain_quorum_loss(shard, node, has_failed)?]);
        shards.extend(list_documents(region, "shards").filter_map(check_shard));
    }
    if is_active {
        return Ok(shards);
    }
    // A region lists no stores while its placement shard has no leader.
    let unknown_regions = regions().filter(|region| list_documents(region, "stores").next().is_none());
    let mut unknown_groups =
        Vec::from_iter(unknown_regions.map(|region| format!("region {}", format_value(region.get("name")))));
    unknown_groups.extend(catalog.contains_key("error").then(|| "the catalog".to_owned()));
    if unknown_groups.is_empty() {
        ensure!(
            is_decommissioned,
            UsageError(format!("no store or catalog node is named {node}; a front can stop at any time"))
        );
        return Ok(shards);
    }
    bail!("{node} may belong to a group that has no quorum or is unreachable: {}", unknown_groups.join(", "))
}

fn find_node<'a>(parent: &'a Document, field: &'a str, node: &str) -> Option<&'a Document> {
    list_documents(parent, field).find(|entry| entry.get_str("node").is_ok_and(|name| name == node))
}

/// Returns `None` if `node` has no replica of `shard`, or if the other healthy voters are a majority.
fn explain_quorum_loss(shard: &Document, node: &str, has_failed: impl Fn(&str) -> bool) -> Option<String> {
    find_node(shard, "replicas", node)?;
    let get_field = |replica: &Document, field| format_value(replica.get(field));
    let voters =
        Vec::from_iter(list_documents(shard, "replicas").filter(|voter| get_field(voter, "state") != "learner"));
    let (healthy_voters, failed_voters): (Vec<&Document>, Vec<_>) = (voters.iter())
        .filter(|voter| get_field(voter, "node") != node)
        .partition(|voter| get_field(voter, "state") == "healthy" && !has_failed(&get_field(voter, "node")));
    if healthy_voters.len() > voters.len() / 2 {
        return None;
    }
    let mut reason = format!("{} of {} voters remain healthy", healthy_voters.len(), voters.len());
    if !failed_voters.is_empty() {
        let names = Vec::from_iter(failed_voters.iter().map(|voter| get_field(voter, "node"))).join(", ");
        reason += &if failed_voters.iter().all(|voter| voter.get_bool("isSuspended").unwrap_or(false)) {
            format!("; it pauses until {node} is back, and does not need the suspended {names}")
        } else {
            format!("; after a restart of {node} it also waits for {names}")
        };
    }
    Some(reason)
}
