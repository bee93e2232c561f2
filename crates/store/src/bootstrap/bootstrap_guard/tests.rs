use crate::test_store::{REGION, TestStore, get_store_address};
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{MemoryFileSystem, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::{RegionMap, RegionMapDelta, ShardRecord, Versioned};
use std::sync::Arc;
use std::time::Duration;

impl TestStore {
    /// Returns once the store has written its files.
    fn deliver_map(&mut self, changes: RegionMap) {
        let delta = Box::new(RegionMapDelta { base_version: 0, changes });
        self.deliver_message("founder", Message::MapReply { region: REGION, delta });
        self.advance_time(50, Duration::from_millis(100));
    }

    fn query_map(&mut self) -> RegionMap {
        self.deliver_message("founder", Message::MapQuery { region: REGION, known_version: 0 });
        let Some((_, Message::MapReply { delta, .. })) = self.take_sent_messages().pop() else {
            panic!("the store has sent no map")
        };
        delta.changes
    }
}

fn build_map(bootstrap_id: Option<u64>, version: u64) -> RegionMap {
    let record = ShardRecord { target: [get_store_address("founder").node][..].into(), ..ShardRecord::default() };
    let shards = [(ShardId::for_placement(REGION), Versioned { version, record })].into();
    RegionMap { bootstrap_id, version, shards, ..RegionMap::default() }
}

#[test]
fn send_a_cached_map_with_its_bootstrap_id_after_a_restart() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    TestStore::open_store(&disk).deliver_map(build_map(Some(7), 9));
    assert_eq!(TestStore::open_store(&disk).query_map(), build_map(Some(7), 9));
}

#[test]
fn accept_a_newer_map_only_with_the_own_bootstrap_id() {
    for (bootstrap_id, expected_version) in [(Some(7), 9), (Some(8), 1), (None, 1)] {
        let mut store = TestStore::open_store(&Arc::new(MemoryFileSystem::new(1)));
        store.deliver_map(build_map(Some(7), 1));
        store.deliver_map(build_map(bootstrap_id, 9));
        assert_eq!(store.query_map(), build_map(Some(7), expected_version), "bootstrap_id={bootstrap_id:?}");
    }
}

#[test]
fn take_no_lost_bootstrap_id_for_an_upgrade() {
    for file_names in [&["founding-id"][..], &["founding-id", "founding-id.marker"]] {
        let disk = Arc::new(MemoryFileSystem::new(1));
        TestStore::open_store(&disk).deliver_map(build_map(Some(7), 1));
        for file_name in file_names {
            disk.remove_file(&format!("worker-0/{file_name}")).unwrap();
        }
        let mut store = TestStore::open_store(&disk);
        store.deliver_map(build_map(Some(7), 9));
        assert_eq!(store.query_map(), build_map(Some(7), 9), "file_names={file_names:?}");
    }
}
