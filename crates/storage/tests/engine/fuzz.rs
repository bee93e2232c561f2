//! Fuzz targets for what an engine receives and stores. They recompute the outer checksum, and a build for libFuzzer
//! also ignores the inner ones.

use crate::driver::{ALL_ROWS, Driver, SHARD, get_options, read_rows};
use crate::multipart::commit_parts;
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_base::file_system::{FileSystem, OpenOptions};
use hearthdb_fuzz::run_target;
use hearthdb_storage::*;

const KEYSPACE: KeyspaceId = KeyspaceId(1);

fn open_driver(disk: &MemoryFileSystem) -> Driver {
    Driver::open(get_options(disk, 1 << 20))
}

fn fill_batch(batch: &mut WriteBatch, row_count: u8) {
    (0..row_count).for_each(|row| batch.put(KEYSPACE, &[1, row], &[row; 24]));
    batch.delete(KEYSPACE, &[1, 2]);
    batch.drop_keyspace(KeyspaceId(2));
}

fn populate_disk(disk: &MemoryFileSystem) -> Driver {
    let mut driver = open_driver(disk);
    for row_count in [60, 3] {
        driver.apply_batch(|batch| fill_batch(batch, row_count));
        driver.write_checkpoint();
    }
    driver
}

fn remove_checksum(contents: &[u8]) -> Vec<u8> {
    contents[..contents.len() - size_of::<u32>()].to_vec()
}

fn add_checksum(payload: &[u8]) -> Bytes {
    [payload, &crc32c::crc32c(payload).to_le_bytes()].concat().into()
}

/// Reads, exports and rewrites the keyspace, and returns whether the engine found no corruption.
fn use_keyspace(mut driver: Driver) -> bool {
    let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
    let can_scan = |is_reverse| read_rows(&*snapshot, ScanRange { is_reverse, ..ALL_ROWS }, ReadMode::Blocking).is_ok();
    let is_readable = snapshot.get(&[1, 30], ReadMode::Blocking).is_ok()
        && can_scan(false)
        && can_scan(true)
        && snapshot.export_chunk(None, 1 << 20).is_ok();
    driver.apply_batch(|batch| fill_batch(batch, 40));
    driver.write_checkpoint();
    is_readable && driver.count_corruption_events() == 0
}

/// Returns the contents of the first file whose path contains `name`, and a function that tries other contents.
fn prepare_file_target(name: &str) -> (Vec<u8>, impl Fn(&[u8]) -> bool) {
    let disk = MemoryFileSystem::new(0);
    populate_disk(&disk);
    let (path, length) = disk.list_files().into_iter().find(|(path, _)| path.contains(name)).unwrap();
    let (options, mut contents) = (OpenOptions { should_create: false, is_direct: false }, vec![0; length as usize]);
    disk.open_file(&path, options).unwrap().read_exact_at(&mut contents, 0).unwrap();
    (contents, move |contents| {
        let copy = disk.copy_disk();
        let file = copy.open_file(&path, options).unwrap();
        file.set_length(0).and_then(|()| file.write_all_at(contents, 0)).and_then(|()| file.sync_data()).unwrap();
        open_engine(get_options(&copy.copy_disk(), 1 << 20)).is_ok() && use_keyspace(open_driver(&copy))
    })
}

#[test]
fn fuzz_write_batches() {
    let mut batch = WriteBatch::default();
    fill_batch(&mut batch, 3);
    run_target([batch.into_bytes()], |batch| {
        let mut driver = open_driver(&MemoryFileSystem::new(0));
        driver.engine.apply(SHARD, 1, &Bytes::copy_from_slice(batch)).is_ok() && use_keyspace(driver)
    });
}

#[test]
fn fuzz_commit_parts() {
    run_target(encode_commit_parts([(&[1, 2][..], None), (&[1, 30][..], Some(&[7; 40][..]))]), |part| {
        let (mut driver, mut batch) = (populate_disk(&MemoryFileSystem::new(0)), WriteBatch::default());
        commit_parts(&mut batch, KEYSPACE, &[Bytes::copy_from_slice(part)]);
        driver.engine.apply(SHARD, 2, &batch.into_bytes()).is_ok() && use_keyspace(driver)
    });
}

#[test]
fn fuzz_database_chunks() {
    let snapshot = populate_disk(&MemoryFileSystem::new(0)).engine.get_snapshot(SHARD, KEYSPACE);
    run_target([remove_checksum(&snapshot.export_chunk(None, 1 << 20).unwrap().data)], |payload| {
        let (mut driver, chunk) = (open_driver(&MemoryFileSystem::new(0)), add_checksum(payload));
        let result = validate_chunk(&chunk).map(|()| driver.apply_batch(|batch| batch.ingest_chunk(KEYSPACE, &chunk)));
        result.is_ok() && use_keyspace(driver)
    });
}

#[test]
fn fuzz_shard_chunks() {
    let export = populate_disk(&MemoryFileSystem::new(0)).engine.export_shard(SHARD);
    run_target([remove_checksum(&export.export_chunk(None, 1 << 20).unwrap().data)], |payload| {
        let mut driver = open_driver(&MemoryFileSystem::new(0));
        driver.engine.start_import(SHARD);
        let result = driver.engine.import_chunk(SHARD, &add_checksum(payload));
        driver.engine.finish_import(SHARD, Checkpoint::default());
        driver.run_jobs();
        result.is_ok() && use_keyspace(driver)
    });
}

#[test]
fn fuzz_manifests() {
    let (contents, try_contents) = prepare_file_target("manifest");
    run_target([remove_checksum(&contents)], |payload| try_contents(&add_checksum(payload)));
}

#[test]
fn fuzz_segments() {
    let (contents, try_contents) = prepare_file_target(".segment");
    run_target([contents], try_contents);
}

#[test]
fn fuzz_working_set_hints() {
    let read_all_rows = |driver: &mut Driver| {
        let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
        let values = Vec::from_iter((0..64).map(|row| snapshot.get(&[1, row], ReadMode::Blocking)));
        (values, read_rows(&*snapshot, ALL_ROWS, ReadMode::Blocking))
    };
    let mut leader = populate_disk(&MemoryFileSystem::new(0));
    let expected = read_all_rows(&mut leader);
    run_target([leader.engine.describe_working_sets(SHARD, &[KEYSPACE]).to_vec()], |hints| {
        let mut follower = populate_disk(&MemoryFileSystem::new(0));
        let result = follower.engine.prepare_working_sets(SHARD, &Bytes::copy_from_slice(hints), |_, _| None)();
        assert_eq!(read_all_rows(&mut follower), expected);
        result.is_ok()
    });
}
