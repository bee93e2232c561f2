//! Large commits that arrive in parts.

use crate::driver::{ALL_ROWS, Driver, SHARD, generate_bytes, get_options, read_rows};
use bytes::Bytes;
use hearthdb_base::MemoryFileSystem;
use hearthdb_storage::*;
use rand::prelude::*;

const KEYSPACE: KeyspaceId = KeyspaceId(1);
const BUDGET_BYTES: usize = 64 << 20;
const TERM: u64 = 5;

/// One value spans many parts.
fn generate_rows() -> (Vec<(Bytes, Bytes)>, Vec<Bytes>) {
    let mut random = SmallRng::seed_from_u64(0);
    let mut generate_row = |row: u32| {
        let value = generate_bytes(&mut random, if row == 9000 { 2 << 20 } else { 20 });
        (Bytes::copy_from_slice(&row.to_be_bytes()), Bytes::from(value))
    };
    let rows: Vec<_> = (0..20_000).map(&mut generate_row).collect();
    let parts = encode_commit_parts(rows.iter().map(|(key, value)| (&key[..], Some(&value[..]))));
    assert!(parts.len() > 16 && parts.iter().all(|part| part.len() <= 128 << 10));
    (rows, parts)
}

#[test]
fn parts_stay_invisible_and_survive_restarts_and_replica_copies() {
    let (rows, parts) = generate_rows();
    let disk = MemoryFileSystem::new(0);
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    for (part_index, part) in parts.iter().enumerate() {
        driver.apply_batch(|batch| batch.append_part(KEYSPACE, TERM, part_index, part));
        driver.engine.discard_uncommitted_parts(SHARD, TERM);
        if part_index == 5 {
            driver.write_checkpoint();
            disk.crash();
            driver.restart_engine(get_options(&disk, BUDGET_BYTES));
        } else if part_index == 10 {
            let export = driver.engine.export_shard(SHARD);
            driver.import_shard(&*export);
        }
        assert_eq!(driver.read_keyspace(KEYSPACE.0), Ok(Vec::new()));
    }
    let earlier = driver.engine.get_snapshot(SHARD, KEYSPACE);
    driver.apply_batch(|batch| batch.commit_parts(KEYSPACE, parts.len()));
    assert_eq!(read_rows(&*earlier, ALL_ROWS, ReadMode::Blocking), Ok(Vec::new()));
    for _ in ["in memory", "on disk"] {
        assert!(driver.read_keyspace(KEYSPACE.0).unwrap() == rows);
        driver.write_checkpoint();
    }
}

#[test]
fn later_term_discards_the_parts() {
    let (_, parts) = generate_rows();
    let disk = MemoryFileSystem::new(0);
    let mut driver = Driver::open(get_options(&disk, BUDGET_BYTES));
    driver.apply_batch(|batch| {
        (0..parts.len()).for_each(|index| batch.append_part(KEYSPACE, TERM, index, &parts[index]))
    });
    driver.write_checkpoint();
    driver.engine.discard_uncommitted_parts(SHARD, TERM + 1);
    driver.advance_time(300);
    assert!(disk.get_used_bytes() < 64 << 10, "used_bytes={}", disk.get_used_bytes());

    let mut batch = WriteBatch::default();
    batch.put(KEYSPACE, b"key", b"value");
    batch.commit_parts(KEYSPACE, parts.len());
    assert!(driver.engine.apply(SHARD, 100, &batch.into_bytes()).unwrap_err().0.contains("incomplete"));
    assert_eq!(driver.read_keyspace(KEYSPACE.0), Ok(Vec::new()));
}

#[test]
fn non_blocking_reads_reject_large_values_and_many_multipart_tombstones() {
    let (rows, parts) = generate_rows();
    let mut driver = Driver::open(get_options(&MemoryFileSystem::new(0), BUDGET_BYTES));
    driver.apply_batch(|batch| commit_parts(batch, KEYSPACE, &parts));
    let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
    assert_eq!(snapshot.get(&rows[8999].0, ReadMode::NonBlocking), Ok(Some(rows[8999].1.clone())));
    assert_eq!(snapshot.get(&rows[9000].0, ReadMode::NonBlocking), Err(ReadError::WouldBlock));

    let parts = encode_commit_parts(rows[..8000].iter().map(|(key, _)| (&key[..], None)));
    driver.apply_batch(|batch| commit_parts(batch, KEYSPACE, &parts));
    let snapshot = driver.engine.get_snapshot(SHARD, KEYSPACE);
    let read_first_row = |mode| read_rows(&*snapshot, ScanRange { limit: 1, ..ALL_ROWS }, mode);
    assert_eq!(read_first_row(ReadMode::NonBlocking), Err(ReadError::WouldBlock));
    assert_eq!(read_first_row(ReadMode::Blocking), Ok(vec![rows[8000].clone()]));
}

pub fn commit_parts(batch: &mut WriteBatch, keyspace: KeyspaceId, parts: &[Bytes]) {
    parts.iter().enumerate().for_each(|(part_index, part)| batch.append_part(keyspace, TERM, part_index, part));
    batch.commit_parts(keyspace, parts.len());
}
