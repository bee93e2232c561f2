use super::archive::{ArchiveReader, ArchiveWriter, EntryWriter};

const PAYLOAD_OFFSET: usize = 20;
/// The payload's checksum and the archive's trailer.
const SUFFIX_BYTES: usize = 20;

#[test]
fn fuzz_backup_archives() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup");
    let (mut archive, mut entry) = (ArchiveWriter::create(&path).unwrap(), EntryWriter::new());
    entry.write_record(&bson::rawdoc! {"_id": 1, "text": "compressible ".repeat(4)}).unwrap();
    archive.append_entry(entry).unwrap();
    archive.finish_archive().unwrap();
    hearthdb_fuzz::run_target([std::fs::read(&path).unwrap()], |input| {
        let mut contents = input.to_vec();
        let after_header = contents.get_mut(PAYLOAD_OFFSET..).unwrap_or_default();
        if let Some((payload, suffix)) = after_header.split_last_chunk_mut::<SUFFIX_BYTES>() {
            suffix[..4].copy_from_slice(&crc32c::crc32c(payload).to_le_bytes());
        }
        hearthdb_fuzz::replace_file(&path, &contents);
        let Ok(mut archive) = ArchiveReader::open(&path) else { return false };
        std::iter::from_fn(|| archive.read_entry().transpose())
            .try_for_each(|entry| entry?.read_record().map(drop))
            .is_ok()
    });
}
