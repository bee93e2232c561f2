//! Snapshots that have not loaded their keyspace's descriptor.

use crate::driver::{Driver, SHARD, generate_bytes, get_options};
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use rand::prelude::*;

/// Until its first read, a snapshot retains every segment that its shard had.
#[test]
fn revoke_an_unread_snapshot_only_if_its_shard_had_a_revoked_segment() {
    let (disk, mut random) = (MemoryFileSystem::new(0), SmallRng::seed_from_u64(0));
    let mut options = get_options(&disk, 128 << 20);
    options.settings.max_snapshot_disk_bytes = 150_000;
    let mut driver = Driver::open(options);
    let snapshots = [(); 3].map(|()| {
        driver.apply_batch(|batch| {
            batch.put(KeyspaceId(1), b"key", &generate_bytes(&mut random, 100_000));
        });
        driver.write_checkpoint();
        driver.engine.get_snapshot(SHARD, KeyspaceId(2))
    });
    driver.advance_time(2);
    assert_eq!(snapshots.each_ref().map(|snapshot| snapshot.is_revoked()), [true, false, false]);
}
