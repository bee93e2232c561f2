//! A lack of file descriptors, and manifests that are missing or cannot be removed.

use crate::driver::{Driver, OTHER_SHARD, SHARD, get_options};
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::file_system::FileSystem;
use hearthdb_storage::{KeyspaceId, Pressure};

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
    assert_eq!((driver.engine.list_shards()[0].1.applied_index, driver.count_damage_events()), (1, 0));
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
