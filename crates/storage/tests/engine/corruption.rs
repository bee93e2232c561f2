//! Corrupt files, malformed input and failing disks.

use crate::driver::{Driver, OTHER_SHARD, SHARD, get_options};
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::file_system::FileSystem;
use hearthdb_storage::*;

const BUDGET_BYTES: usize = 1 << 20;
const KEYSPACE_COUNT: u64 = 3;

fn populate_shard(options: EngineOptions) -> Driver {
    let mut driver = Driver::open(options);
    for row_count in [300u64, 20] {
        driver.apply_batch(|batch| {
            for row in 0..row_count {
                batch.put(KeyspaceId(row % KEYSPACE_COUNT), &row.to_be_bytes(), &(row * row_count).to_le_bytes());
            }
        });
        driver.write_checkpoint();
    }
    driver
}

#[test]
fn flipped_bit_in_any_byte_is_reported_and_never_read() {
    let disk = MemoryFileSystem::new(0);
    let mut intact = populate_shard(get_options(&disk, BUDGET_BYTES));
    for (path, length) in disk.list_files() {
        for offset in 0..length {
            let copy = disk.copy_disk();
            copy.flip_bit(&path, offset, (offset % 8) as u8);
            let mut driver = Driver::open(get_options(&copy, BUDGET_BYTES));
            for keyspace in 0..KEYSPACE_COUNT {
                let rows = driver.read_keyspace(keyspace);
                assert!(rows.is_err() || rows == intact.read_keyspace(keyspace), "{path} offset={offset}");
            }
            driver.advance_time(2);
            assert_eq!(driver.count_corruption_events(), 1, "{path} offset={offset}");
        }
    }
}

#[test]
fn import_repairs_one_corrupt_shard() {
    let mut source = populate_shard(get_options(&MemoryFileSystem::new(0), BUDGET_BYTES));
    let disk = MemoryFileSystem::new(1);
    let mut driver = populate_shard(get_options(&disk, BUDGET_BYTES));
    disk.flip_random_bit("").unwrap();
    driver.engine.create_shard(OTHER_SHARD);
    driver.advance_time(65);
    assert!(matches!(driver.read_keyspace(0), Err(ReadError::Corrupt(_))));
    assert!(driver.events.iter().any(|event| matches!(event, EngineEvent::Checkpointed { shard: OTHER_SHARD, .. })));
    driver.apply_batch(|batch| batch.put(KeyspaceId(0), b"discarded", &[0; BUDGET_BYTES]));
    assert_eq!(driver.engine.get_pressure(), Pressure::None);

    driver.import_shard(&*source.engine.export_shard(SHARD));
    assert_eq!(driver.count_corruption_events(), 1);
    disk.crash();
    assert_eq!(Driver::open(get_options(&disk, BUDGET_BYTES)).read_keyspace(1), Ok(source.read_keyspace(1).unwrap()));
}

#[test]
fn missing_segment_is_reported_at_open() {
    let disk = MemoryFileSystem::new(0);
    populate_shard(get_options(&disk, BUDGET_BYTES));
    let (path, _) = disk.list_files().into_iter().find(|(path, _)| path.ends_with(".segment")).unwrap();
    disk.remove_file(&path).unwrap();
    let event = open_engine(get_options(&disk, BUDGET_BYTES)).unwrap().poll_event();
    assert_eq!(event, Some(EngineEvent::Corrupt { shard: SHARD, reason: format!("{path} is missing") }));
}

#[test]
fn failed_sync_is_corruption_and_not_a_checkpoint() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = populate_shard(get_options(&disk, BUDGET_BYTES));
    driver.events.clear();
    driver.apply_batch(|batch| batch.put(KeyspaceId(0), b"key", b"value"));
    disk.fail_next_syncs(1);
    driver.advance_time(60);
    assert_eq!((driver.count_corruption_events(), driver.events.len()), (1, 1));
}

#[test]
fn full_disk_keeps_the_changes_until_space_returns() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = populate_shard(get_options(&disk, BUDGET_BYTES));
    let used_bytes = disk.get_used_bytes();
    disk.set_capacity_bytes(used_bytes + 5000);
    driver.events.clear();
    // The checkpoint needs two segments, of which only the first fits.
    driver.apply_batch(|batch| [0, 9].into_iter().for_each(|id| batch.put(KeyspaceId(id), b"key", b"value")));
    driver.write_checkpoint();
    driver.advance_time(3);
    assert_eq!((driver.engine.get_pressure(), disk.get_used_bytes()), (Pressure::DiskFull, used_bytes));
    assert_eq!((driver.read_keyspace(9).unwrap().len(), driver.events.len()), (1, 0));

    disk.set_capacity_bytes(1 << 30);
    driver.advance_time(1);
    assert_eq!(driver.engine.get_pressure(), Pressure::None);
    disk.crash();
    assert_eq!(Driver::open(get_options(&disk, BUDGET_BYTES)).read_keyspace(9).unwrap().len(), 1);
}

#[test]
fn malformed_batch_changes_nothing() {
    let mut driver = populate_shard(get_options(&MemoryFileSystem::new(0), BUDGET_BYTES));
    let chunk = driver.engine.get_snapshot(SHARD, KeyspaceId(0)).export_chunk(None, 1 << 20).unwrap().data;
    let encode_batch = |chunk: &[u8]| {
        let mut batch = WriteBatch::default();
        batch.put(KeyspaceId(8), b"key", b"value");
        batch.ingest_chunk(KeyspaceId(9), chunk);
        batch.into_bytes()
    };
    let batch = encode_batch(&chunk);
    let unknown_version = Bytes::from([&[200], &batch[1..]].concat());
    for malformed in [encode_batch(&chunk[1..]), batch.slice(..batch.len() - 1), unknown_version] {
        assert!(driver.engine.apply(SHARD, 10, &malformed).is_err());
        assert_eq!(driver.read_keyspace(8), Ok(Vec::new()));
    }
    assert_eq!((validate_chunk(&chunk).is_ok(), validate_chunk(&chunk.slice(1..)).is_ok()), (true, false));
}

#[test]
fn manifest_of_an_unknown_version_is_rejected_and_kept() {
    let disk = MemoryFileSystem::new(0);
    populate_shard(get_options(&disk, BUDGET_BYTES));
    let (path, _) = disk.list_files().into_iter().find(|(path, _)| path.ends_with("manifest")).unwrap();
    let file = disk.open_file(&path, Default::default()).unwrap();
    file.set_length(0).unwrap();
    file.write_all_at(&[&[200], &crc32c::crc32c(&[200]).to_le_bytes()[..]].concat(), 0).unwrap();
    let files = disk.list_files();
    let error = open_engine(get_options(&disk, BUDGET_BYTES)).err().unwrap().to_string();
    assert!(error.ends_with("unknown format version 200"), "{error}");
    assert_eq!(disk.list_files(), files);
}

#[test]
fn lack_of_file_descriptors_fails_reads_without_corruption() {
    let disk = MemoryFileSystem::new(0);
    let expected = populate_shard(get_options(&disk, BUDGET_BYTES)).read_keyspace(1);
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    disk.set_has_free_descriptors(false);
    assert!(matches!(driver.read_keyspace(1), Err(ReadError::Unavailable(_))));
    driver.apply_batch(|batch| batch.put(KeyspaceId(0), b"key", b"value"));
    driver.advance_time(70);

    disk.set_has_free_descriptors(true);
    driver.advance_time(1);
    assert_eq!((driver.read_keyspace(1), driver.count_corruption_events()), (expected, 0));
    assert_eq!(driver.engine.get_pressure(), Pressure::None);
}
