//! Searches the nodes' files for data that must have been erased.

use crate::executor::Simulation;
use crate::history::ErasedMarker;
use crate::network::SECOND;
use aho_corasick::AhoCorasick;
use hearthdb_base::file_system::{FileSystem, OpenOptions};

/// Waits for the erasure deadline, which a fault may restart, and panics if a file then holds an erased marker.
pub async fn check_erasure(simulation: &Simulation, deadline_seconds: u64) {
    simulation.sleep_for(deadline_seconds * SECOND).await;
    let (world, history) = (simulation.get_world(), simulation.history.borrow());
    let searcher = AhoCorasick::new(history.erased_markers.iter().map(|erased| erased.marker)).unwrap();
    for node in world.nodes.iter().filter(|node| node.is_in_use()) {
        for (path, length) in node.disk.list_files() {
            let mut contents = vec![0; length as usize];
            node.disk.open_file(&path, OpenOptions::default()).unwrap().read_exact_at(&mut contents, 0).unwrap();
            for found in searcher.find_iter(&contents) {
                let ErasedMarker { cause, home_region, .. } = &history.erased_markers[found.pattern()];
                let (name, offset) = (&node.descriptor.name, found.start());
                let is_at_home = home_region.as_ref() == Some(&node.descriptor.region);
                assert!(is_at_home, "{path} of {name} still holds data at offset {offset} after {cause}");
            }
        }
    }
}
