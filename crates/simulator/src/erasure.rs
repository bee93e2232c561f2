//! Searches the nodes' files for data that must have been erased.

use crate::control::choose_home_region;
use crate::driver::Driver;
use crate::executor::Simulation;
use crate::history::{ErasedMarker, Marker};
use crate::layout::SHORT_OUTCOME_RETENTION_MS;
use crate::network::{MILLISECOND, NodeIndex, SECOND};
use crate::node::Node;
use crate::replicas::{compare_replicas, list_replicas};
use aho_corasick::AhoCorasick;
use bson::spec::BinarySubtype;
use bson::{Binary, doc};
use hearthdb_protocol::topology::NodeRole;
use std::ops::RangeInclusive;

/// Waits for the erasure deadline, which a fault may restart, and panics if a file then holds an erased marker.
/// Each run then erases another marker without a quorum, a store or the catalog.
pub async fn check_erasure(driver: &Driver, database_names: &[String], deadline_seconds: u64) {
    let simulation = &driver.simulation;
    simulation.sleep_for(deadline_seconds * SECOND).await;
    assert_markers_erased(simulation, &[]);
    if simulation.draw_bool(0.5) {
        check_erasure_without_quorum(driver, database_names, deadline_seconds).await;
    } else {
        check_erasure_beside_outage(&mut driver.clone_settings(), deadline_seconds).await;
        simulation.get_world().network.blocked_links.clear();
        crate::verification::wait_for_recovery(&mut driver.clone_settings()).await;
    }
}

/// The deadline starts at a drop beside an isolated store, or at a move during which the catalog is cut off. Returns
/// `None` if the outage prevents that operation.
async fn check_erasure_beside_outage(driver: &mut Driver, deadline_seconds: u64) -> Option<()> {
    const NAME: &str = "erased_beside_outage";
    let simulation = driver.simulation.clone();
    let (source, target) = (choose_home_region(&simulation), choose_home_region(&simulation));
    driver.run_command("admin", &doc! {"createDatabase": NAME, "region": source}).await.ok()?;
    let marker = insert_marker(driver, NAME).await?;
    let (isolated_nodes, event) = if source == target {
        let is_store = |node: &Node| node.descriptor.role == NodeRole::Store && node.descriptor.region == source;
        let stores = simulation.get_world().find_nodes(is_store);
        let store = simulation.choose_value(&stores);
        isolate_nodes(&simulation, &[store]);
        driver.run_command(NAME, &doc! {"dropDatabase": 1}).await.ok()?;
        (vec![store], "ErasureCheckedWithoutStore")
    } else {
        driver.run_command("admin", &doc! {"moveDatabase": NAME, "toRegion": target, "wait": false}).await.ok()?;
        simulation.sleep_up_to(300 * MILLISECOND).await;
        let catalog_nodes = simulation.get_world().find_nodes(|node| node.descriptor.role == NodeRole::Catalog);
        isolate_nodes(&simulation, &catalog_nodes);
        simulation.sleep_for(2 * SECOND).await;
        let reply = driver.run_command(NAME, &doc! {"count": "erased"}).await.ok()?;
        (reply.get_str("homeRegion").ok()? == target).then_some(())?;
        (catalog_nodes, "ErasureCheckedWithoutCatalog")
    };
    simulation.sleep_for(deadline_seconds * SECOND).await;
    let (cause, home_region) = (format!("the deadline of {event}"), (source != target).then(|| target.to_owned()));
    let erased = ErasedMarker { marker, database_name: NAME.to_owned(), cause, home_region, start_time: None };
    simulation.history.borrow_mut().erased_markers.push(erased);
    assert_markers_erased(&simulation, &isolated_nodes);
    simulation.count_event(event);
    Some(())
}

fn isolate_nodes(simulation: &Simulation, nodes: &[NodeIndex]) {
    let mut world = simulation.get_world();
    let other_nodes = Vec::from_iter(world.find_nodes(|_| true).into_iter().filter(|node| !nodes.contains(node)));
    let links = nodes.iter().flat_map(|node| other_nodes.iter().flat_map(|other| [(*node, *other), (*other, *node)]));
    world.network.blocked_links.extend(links);
}

async fn insert_marker(driver: &mut Driver, database_name: &str) -> Option<Marker> {
    let marker = driver.simulation.draw_bytes();
    let data = Binary { subtype: BinarySubtype::Generic, bytes: marker.into() };
    driver.run_command(database_name, &doc! {"insert": "erased", "documents": [{"data": data}]}).await.ok()?;
    driver.simulation.sleep_for(compute_upload_delay(&driver.simulation)).await;
    Some(marker)
}

/// No deadline starts before the shard has uploaded the insert, for which it needs a quorum.
pub fn compute_upload_delay(simulation: &Simulation) -> u64 {
    let interval = simulation.get_world().layout.archive.as_ref().map(|settings| settings.upload_interval);
    interval.map_or(0, |interval| interval.as_micros() as u64 + 2 * SECOND)
}

/// The stores spend the deadline of a new marker without a quorum, and with entries that cannot commit.
async fn check_erasure_without_quorum(driver: &Driver, database_names: &[String], deadline_seconds: u64) {
    let simulation = &driver.simulation;
    erase_new_marker(driver, &database_names[0]).await;
    isolate_stores_during_writes(driver, database_names);
    simulation.sleep_for(deadline_seconds * SECOND).await;
    assert_markers_erased(simulation, &[]);
    let replicas = list_replicas(&mut simulation.get_world());
    if replicas.values().flatten().any(|(_, status)| status.last_index > status.commit_index) {
        simulation.count_event("ErasureCheckedWithoutQuorum");
    }
    simulation.get_world().network.blocked_links.clear();
    crate::verification::wait_for_recovery(&mut driver.clone_settings()).await;
    assert_markers_erased(simulation, &[]);
}

/// Leaves an erased marker in the log segments that are about to receive the entries that cannot commit.
async fn erase_new_marker(driver: &Driver, database_name: &str) {
    let (simulation, mut driver) = (&driver.simulation, driver.clone_settings());
    // After a short retention of outcomes, a network duplicate may insert a deleted document again.
    if simulation.get_world().layout.limits.outcome_retention_ms == SHORT_OUTCOME_RETENTION_MS {
        return;
    }
    let Some(marker) = insert_marker(&mut driver, database_name).await else { return };
    for command in [doc! {"delete": "erased", "deletes": [{"q": {}, "limit": 0}]}, doc! {"compact": "erased"}] {
        if driver.run_command(database_name, &command).await.is_err() {
            return;
        }
    }
    let cause = format!("the last compaction of {database_name}");
    simulation.history.borrow_mut().erased_markers.push(ErasedMarker {
        marker,
        database_name: database_name.to_owned(),
        cause,
        home_region: None,
        start_time: None,
    });
    compare_replicas(simulation).await;
}

fn isolate_stores_during_writes(driver: &Driver, database_names: &[String]) {
    let simulation = &driver.simulation;
    let stores = simulation.get_world().find_nodes(|node| node.descriptor.role == NodeRole::Store);
    let links = stores.iter().flat_map(|sender| stores.iter().map(move |receiver| (*sender, *receiver)));
    simulation.get_world().network.blocked_links.extend(links.filter(|(sender, receiver)| sender != receiver));
    for name in database_names {
        let (mut driver, name) = (driver.clone_settings(), name.clone());
        simulation.spawn_task(async move {
            // A shard with one replica still commits.
            _ = driver.run_command(&name, &doc! {"insert": "uncommitted", "documents": [{}]}).await;
        });
    }
}

/// Panics if `node`, which has been healthy for a whole deadline, holds a marker whose deadline started in `start_times`.
pub fn check_due_markers(simulation: &Simulation, node: NodeIndex, start_times: RangeInclusive<u64>) {
    {
        let history = simulation.history.borrow();
        let is_due = |erased: &&ErasedMarker| erased.start_time.is_some_and(|time| start_times.contains(&time));
        let markers = Vec::from_iter(history.erased_markers.iter().filter(is_due));
        let node = &simulation.get_world().nodes[node];
        if markers.is_empty() || node.descriptor.role != NodeRole::Store {
            return;
        }
        assert_node_lacks_markers(node, &markers);
    }
    simulation.count_event("ErasureCheckedOnHealthyStore");
}

fn assert_markers_erased(simulation: &Simulation, exempt_nodes: &[NodeIndex]) {
    let (world, history) = (simulation.get_world(), simulation.history.borrow());
    let markers = Vec::from_iter(&history.erased_markers);
    for index in world.find_nodes(|node| !exempt_nodes.contains(&node.machine.index)) {
        assert_node_lacks_markers(&world.nodes[index], &markers);
    }
}

fn assert_node_lacks_markers(node: &Node, markers: &[&ErasedMarker]) {
    let searcher = AhoCorasick::new(markers.iter().map(|erased| erased.marker)).unwrap();
    for (path, contents) in node.disk.read_files() {
        for found in searcher.find_iter(&contents) {
            let ErasedMarker { cause, home_region, start_time, .. } = markers[found.pattern().as_usize()];
            let (name, offset) = (&node.descriptor.name, found.start());
            let is_at_home = home_region.as_ref() == Some(&node.descriptor.region);
            assert!(
                is_at_home,
                "{path} of {name} still holds data at offset {offset} after {cause}: start_time={start_time:?}"
            );
        }
    }
}
