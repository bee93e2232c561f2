use hearthdb_base::MemoryFileSystem;
use hearthdb_base::file_system::{File, FileSystem, OpenOptions};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

fn create_durable_file(disk: &MemoryFileSystem, path: &str, contents: &[u8]) -> Arc<dyn File> {
    let file = disk.open_file(path, OpenOptions { should_create: true, ..OpenOptions::default() }).unwrap();
    file.write_all_at(contents, 0).unwrap();
    file.sync_data().unwrap();
    disk.sync_directory("").unwrap();
    file
}

fn read_file(disk: &MemoryFileSystem, path: &str) -> Option<Vec<u8>> {
    let file = disk.open_file(path, OpenOptions::default()).ok()?;
    let mut contents = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut contents, 0).unwrap();
    Some(contents)
}

#[test]
fn crash_tears_unsynced_writes_at_sector_boundaries() {
    let outcomes: BTreeSet<_> = (0..100)
        .map(|seed| {
            let disk = MemoryFileSystem::new(seed);
            let file = create_durable_file(&disk, "file", &[1; 1024]);
            file.write_all_at(&[2; 1024], 0).unwrap();
            disk.crash();
            assert!(file.sync_data().is_err());
            read_file(&disk, "file").unwrap()
        })
        .collect();
    let expected = [(1, 1), (1, 2), (2, 1), (2, 2)].map(|(first, second)| [[first; 512], [second; 512]].concat());
    assert_eq!(outcomes, BTreeSet::from(expected));
}

#[test]
fn unsynced_rename_is_atomic() {
    let outcomes: BTreeSet<_> = (0..30)
        .map(|seed| {
            let disk = MemoryFileSystem::new(seed);
            create_durable_file(&disk, "source", &[1]);
            create_durable_file(&disk, "target", &[2]);
            disk.rename_file("source", "target").unwrap();
            disk.crash();
            (read_file(&disk, "source"), read_file(&disk, "target"))
        })
        .collect();
    assert_eq!(outcomes, BTreeSet::from([(None, Some(vec![1])), (Some(vec![1]), Some(vec![2]))]));
}

#[test]
fn repeating_a_failed_sync_does_not_save_the_data() {
    let disk = MemoryFileSystem::new(0);
    let file = create_durable_file(&disk, "file", &[1]);
    file.write_all_at(&[2], 0).unwrap();
    disk.fail_next_syncs(1);
    assert!(file.sync_data().is_err());
    file.sync_data().unwrap();
    assert_eq!(read_file(&disk, "file"), Some(vec![2]));
    disk.crash();
    assert_eq!(read_file(&disk, "file"), Some(vec![1]));
}

#[test]
fn capacity_and_operation_limits_fail_writes_and_leave_copies_intact() {
    let disk = MemoryFileSystem::new(0);
    let file = create_durable_file(&disk, "file", &[1]);
    let copy = disk.copy_disk();
    disk.set_capacity_bytes(2);
    assert_eq!(file.write_all_at(&[2; 3], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    disk.fail_after_operations(1);
    file.write_all_at(&[2; 2], 0).unwrap();
    assert!(file.sync_data().is_err() && disk.has_failed());
    assert_eq!(read_file(&copy, "file"), Some(vec![1]));
}
