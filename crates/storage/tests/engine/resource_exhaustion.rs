//! A lack of file descriptors or disk space, and manifests that are missing or cannot be removed.

use crate::driver::{Driver, OTHER_SHARD, SHARD, generate_bytes, get_options};
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::file_system::FileSystem;
use hearthdb_storage::{EngineOptions, KeyspaceId, Pressure};
use rand::SeedableRng;
use rand::rngs::SmallRng;

const BUDGET_BYTES: usize = 1 << 20;

#[test]
fn checkpoint_without_descriptors_is_no_full_disk() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    driver.apply_batch(|batch| batch.put(KeyspaceId(1), b"key", b"value"));
    disk.set_has_free_descriptors(false);
    driver.write_checkpoint();
    assert_eq!((driver.engine.list_shards()[0].1.applied_index, driver.engine.get_pressure()), (0, Pressure::None));
    disk.set_has_free_descriptors(true);
    driver.advance_time(2);
    assert_eq!((driver.engine.list_shards()[0].1.applied_index, driver.count_corruption_events()), (1, 0));
}

const CAPACITY_BYTES: u64 = 3 << 20;

/// Returns an engine whose unwritten changes need two thirds of its disk.
fn open_with_unwritten_changes(disk: &MemoryFileSystem) -> Driver {
    disk.set_capacity_bytes(CAPACITY_BYTES);
    let mut driver = Driver::open(get_options(disk, 64 * BUDGET_BYTES));
    let value = generate_bytes(&mut SmallRng::seed_from_u64(0), 2 << 20);
    driver.apply_batch(|batch| batch.put(KeyspaceId(1), b"key", &value));
    driver
}

#[test]
fn running_checkpoint_needs_its_disk_space_only_once() {
    let mut driver = open_with_unwritten_changes(&MemoryFileSystem::new(0));
    let initial_bytes = driver.engine.get_spare_disk_bytes();
    driver.engine.request_checkpoint(SHARD);
    let output = driver.engine.poll_job(driver.now).unwrap().run();
    assert_eq!(driver.engine.get_spare_disk_bytes(), initial_bytes, "no measurement has seen the new file");
    driver.advance_time(1);
    assert_eq!(driver.engine.get_pressure(), Pressure::None);
    assert!(driver.engine.get_spare_disk_bytes().abs_diff(initial_bytes) < 64 << 10);

    driver.engine.handle_job(output);
    driver.apply_batch(|batch| batch.put(KeyspaceId(2), b"key", &vec![0; 2 << 20]));
    assert_eq!(driver.engine.get_pressure(), Pressure::DiskFull, "later changes need space of their own");
}

#[test]
fn running_checkpoint_of_another_engine_needs_its_disk_space_only_once() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = open_with_unwritten_changes(&disk);
    let mut other = Driver::open(EngineOptions { directory: "other".into(), ..get_options(&disk, BUDGET_BYTES) });
    driver.engine.request_checkpoint(SHARD);
    let _output = driver.engine.poll_job(driver.now).unwrap().run();
    let unwritten_bytes = driver.engine.get_unwritten_bytes();
    other.engine.set_other_unwritten_bytes(unwritten_bytes, driver.engine.get_checkpoint_progress_bytes());
    other.advance_time(1);
    assert_eq!(other.engine.get_pressure(), Pressure::None);
    other.engine.set_other_unwritten_bytes(unwritten_bytes, 0);
    assert_eq!(other.engine.get_pressure(), Pressure::DiskFull, "later changes need space of their own");
}

#[test]
fn drop_discards_the_rows_of_a_checkpoint_that_does_not_fit() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = open_with_unwritten_changes(&disk);
    driver.apply_batch(|batch| [b"a", b"b", b"c"].into_iter().for_each(|key| batch.put(KeyspaceId(2), key, b"old")));
    disk.set_capacity_bytes(CAPACITY_BYTES / 3);
    driver.write_checkpoint();
    assert!(driver.engine.has_exhausted_disk());
    driver.apply_batch(|batch| batch.put(KeyspaceId(2), b"b", b"new"));
    let export = driver.engine.export_shard(SHARD);
    driver.apply_batch(|batch| batch.delete(KeyspaceId(2), b"c"));
    driver.apply_batch(|batch| batch.drop_keyspace(KeyspaceId(1)));
    driver.advance_time(2);
    assert_eq!((driver.engine.list_shards()[0].1.applied_index, driver.engine.get_pressure()), (5, Pressure::None));
    assert_eq!((driver.engine.get_unwritten_bytes(), export.list_keyspaces().unwrap().len()), (0, 2));

    drop(export);
    disk.crash_with_survival(0.0);
    driver.restart_engine(get_options(&disk, BUDGET_BYTES));
    assert_eq!(driver.read_keyspace(1).unwrap(), []);
    assert_eq!(driver.read_keyspace(2).unwrap(), [("a".into(), "old".into()), ("b".into(), "new".into())]);
}

#[test]
fn later_rows_do_not_enlarge_a_checkpoint_on_a_full_disk() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = open_with_unwritten_changes(&disk);
    disk.set_capacity_bytes(CAPACITY_BYTES / 3);
    driver.write_checkpoint();
    let value = generate_bytes(&mut SmallRng::seed_from_u64(1), 2 << 20);
    driver.apply_batch(|batch| batch.put(KeyspaceId(2), b"key", &value));
    driver.apply_batch(|batch| batch.drop_keyspace(KeyspaceId(3)));
    disk.set_capacity_bytes(CAPACITY_BYTES);
    driver.advance_time(2);
    assert_eq!(driver.engine.list_shards()[0].1.applied_index, 1);
}

#[test]
fn scrub_restores_a_missing_manifest() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    driver.apply_batch(|batch| batch.put(KeyspaceId(1), b"key", b"value"));
    driver.write_checkpoint();
    let (path, _) = disk.list_files().into_iter().find(|(path, _)| path.ends_with("manifest")).unwrap();
    disk.remove_file(&path).unwrap();
    driver.advance_time(65);
    disk.crash_with_survival(1.0);
    driver.restart_engine(get_options(&disk, BUDGET_BYTES));
    assert_eq!(driver.read_keyspace(1).unwrap().len(), 1);
}

#[test]
fn unremovable_manifest_delays_no_removal_of_another_shard() {
    let disk = MemoryFileSystem::new(0);
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    driver.write_checkpoint();
    let initial_files = disk.list_files();
    disk.set_unremovable_path(Some(initial_files[0].0.clone()));
    driver.engine.create_shard(OTHER_SHARD);
    driver.advance_time(31);
    assert!(disk.list_files().len() > initial_files.len());
    [SHARD, OTHER_SHARD].into_iter().for_each(|shard| driver.engine.remove_shard(shard));
    driver.advance_time(3);
    assert_eq!(disk.list_files(), initial_files);
    disk.set_unremovable_path(None);
    driver.advance_time(3);
    assert_eq!(disk.list_files(), []);
}
