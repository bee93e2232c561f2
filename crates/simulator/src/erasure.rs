//! Searches the nodes' files for data that must have been erased.

use crate::driver::Driver;
use crate::executor::Simulation;
use crate::history::ErasedMarker;
use crate::layout::SHORT_OUTCOME_RETENTION_MS;
use crate::network::{NodeIndex, SECOND};
use crate::replicas::{compare_replicas, list_replicas, read_live_values};
use aho_corasick::AhoCorasick;
use bson::spec::BinarySubtype;
use bson::{Binary, doc};
use hearthdb_protocol::topology::NodeRole;
use std::collections::BTreeSet;

/// Waits for the erasure deadline, which a fault may restart, and panics if a file then holds an erased marker.
///
/// In half of the runs the stores spend the deadline without a quorum, and with entries that cannot commit. A marker that
/// a node still has in a live row at the start, because its move or drop is still queued, gets a second deadline.
pub async fn check_erasure(driver: &Driver, database_names: &[String], deadline_seconds: u64) {
    let simulation = &driver.simulation;
    let start_time = simulation.get_world().network.last_slow_job_time;
    simulation.sleep_for(start_time.saturating_sub(simulation.get_time())).await;
    let loses_quorum = simulation.draw_bool(0.5);
    if loses_quorum {
        erase_new_marker(driver, &database_names[0]).await;
    }
    let searcher =
        AhoCorasick::new(simulation.history.borrow().erased_markers.iter().map(|erased| erased.marker)).unwrap();
    let live_values = loses_quorum.then(|| read_live_values(&mut simulation.get_world())).flatten();
    if let Some(live_values) = live_values {
        let live_markers = (live_values.iter())
            .flat_map(|(node, value)| searcher.find_iter(value).map(|found| (*node, found.pattern().as_usize())))
            .collect();
        isolate_stores_during_writes(driver, database_names);
        simulation.sleep_for(deadline_seconds * SECOND).await;
        assert_markers_erased(simulation, &searcher, &live_markers);
        let replicas = list_replicas(&mut simulation.get_world());
        if replicas.values().flatten().any(|(_, status)| status.last_index > status.commit_index) {
            simulation.count_event("ErasureCheckedWithoutQuorum");
        }
        simulation.get_world().network.blocked_links.clear();
        crate::verification::wait_for_recovery(&mut driver.clone_settings()).await;
    }
    simulation.sleep_for(deadline_seconds * SECOND).await;
    assert_markers_erased(simulation, &searcher, &BTreeSet::new());
}

/// Leaves an erased marker in the log segments that are about to receive the entries that cannot commit.
async fn erase_new_marker(driver: &Driver, database_name: &str) {
    let (simulation, mut driver) = (&driver.simulation, driver.clone_settings());
    // After a short retention of outcomes, a network duplicate may insert a deleted document again.
    if simulation.get_world().layout.limits.outcome_retention_ms == SHORT_OUTCOME_RETENTION_MS {
        return;
    }
    let marker = simulation.draw_bytes();
    let data = Binary { subtype: BinarySubtype::Generic, bytes: marker.into() };
    for command in [
        doc! {"insert": "erased", "documents": [{"data": data}]},
        doc! {"delete": "erased", "deletes": [{"q": {}, "limit": 0}]},
        doc! {"compact": "erased"},
    ] {
        if driver.run_command(database_name, &command).await.is_err() {
            return;
        }
    }
    let cause = format!("the last compaction of {database_name}");
    simulation.history.borrow_mut().erased_markers.push(ErasedMarker { marker, cause, home_region: None });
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

/// `exemptions` has pairs of a node and the index of a marker.
fn assert_markers_erased(simulation: &Simulation, searcher: &AhoCorasick, exemptions: &BTreeSet<(NodeIndex, usize)>) {
    let (world, history) = (simulation.get_world(), simulation.history.borrow());
    for (index, node) in world.nodes.iter().enumerate().filter(|(_, node)| node.is_in_use()) {
        for (path, contents) in node.disk.read_files() {
            for found in searcher.find_iter(&contents) {
                let ErasedMarker { cause, home_region, .. } = &history.erased_markers[found.pattern()];
                let (name, offset) = (&node.descriptor.name, found.start());
                let is_at_home = home_region.as_ref() == Some(&node.descriptor.region);
                let is_exempt = is_at_home || exemptions.contains(&(index, found.pattern().as_usize()));
                assert!(is_exempt, "{path} of {name} still holds data at offset {offset} after {cause}");
            }
        }
    }
}
