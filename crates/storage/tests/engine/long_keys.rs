//! Keys near the largest length, of which a keyspace's descriptor holds two per table.

use crate::driver::{Driver, generate_bytes, get_options};
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::KeyspaceId;
use rand::prelude::*;

#[test]
fn descriptor_is_a_small_fraction_of_long_keys() {
    const TOTAL_KEY_BYTES: usize = 8 << 20;
    for (budget_bytes, key_bytes) in [(1 << 30, 8300), (1 << 30, 16 << 10), (1 << 30, 4000), (8 << 20, 16 << 10)] {
        let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
        let mut driver = Driver::open(get_options(&disk, budget_bytes));
        let mut keys = Vec::from_iter((0..TOTAL_KEY_BYTES / key_bytes).map(|_| generate_bytes(&mut random, key_bytes)));
        driver.apply_batch(|batch| keys.iter().for_each(|key| batch.put(KeyspaceId(1), key, b"")));
        driver.write_checkpoint();

        // This checkpoint writes little but the descriptor.
        let initial_bytes = disk.get_written_bytes();
        keys.push(b"short".to_vec());
        driver.apply_batch(|batch| batch.put(KeyspaceId(1), b"short", b""));
        driver.write_checkpoint();
        let written_bytes = disk.get_written_bytes() - initial_bytes;
        assert!(written_bytes < TOTAL_KEY_BYTES as u64 / 10, "key_bytes={key_bytes} written_bytes={written_bytes}");

        disk.crash();
        driver.restart_engine(get_options(&disk, budget_bytes));
        keys.sort();
        assert!(driver.read_keyspace(1).unwrap().into_iter().map(|(key, _)| key).eq(keys));
    }
}
