//! Searches the nodes' files for data that must have been erased.

use crate::executor::Simulation;
use crate::history::ErasedMarker;
use crate::network::SECOND;
use aho_corasick::AhoCorasick;

/// Waits for the erasure deadline, which a fault may restart, and panics if a file then holds an erased marker.
pub async fn check_erasure(simulation: &Simulation, deadline_seconds: u64) {
    let start_time = simulation.get_world().network.last_slow_job_time;
    simulation.sleep_for(start_time.saturating_sub(simulation.get_time()) + deadline_seconds * SECOND).await;
    let (world, history) = (simulation.get_world(), simulation.history.borrow());
    let searcher = AhoCorasick::new(history.erased_markers.iter().map(|erased| erased.marker)).unwrap();
    for node in world.nodes.iter().filter(|node| node.is_in_use()) {
        for (path, contents) in node.disk.read_files() {
            for found in searcher.find_iter(&contents) {
                let ErasedMarker { cause, home_region, .. } = &history.erased_markers[found.pattern()];
                let (name, offset) = (&node.descriptor.name, found.start());
                let is_at_home = home_region.as_ref() == Some(&node.descriptor.region);
                assert!(is_at_home, "{path} of {name} still holds data at offset {offset} after {cause}");
            }
        }
    }
}
