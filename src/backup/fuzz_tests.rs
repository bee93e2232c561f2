use super::archive::{ArchiveReader, ArchiveWriter, EntryKind, EntryWriter};

/// The magic number, the format version and the payload length of a version 1 file with one entry.
const PAYLOAD_OFFSET: usize = 20;
/// The payload's checksum and the trailer of that file.
const SUFFIX_BYTES: usize = 20;

#[test]
fn fuzz_backup_archives() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup");
    let record = bson::rawdoc! {"name": "user_1", "text": "compressible ".repeat(4)};
    let (mut archive, mut entry) =
        (ArchiveWriter::create(&path).unwrap(), EntryWriter::new(EntryKind::Database, "user_1"));
    entry.write_record(&record).unwrap();
    archive.append_entry(entry).unwrap();
    archive.finish_archive().unwrap();
    let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
    std::io::Write::write_all(&mut encoder, record.as_bytes()).unwrap();
    let payload = encoder.finish().unwrap();
    let (length, entry_count) = ((payload.len() as u64).to_le_bytes(), 1u64.to_le_bytes());
    let version_1_file = [&b"HEARTHBK\x01\0\0\0"[..], &length, &payload, &[0; 12], &entry_count].concat();
    hearthdb_fuzz::run_target([std::fs::read(&path).unwrap(), version_1_file], |input| {
        let mut contents = input.to_vec();
        // With a corrected checksum, mutated payloads reach the decoder, which both versions share.
        let after_header = contents.get_mut(PAYLOAD_OFFSET..).filter(|_| input[8] == 1).unwrap_or_default();
        if let Some((payload, suffix)) = after_header.split_last_chunk_mut::<SUFFIX_BYTES>() {
            suffix[..4].copy_from_slice(&crc32c::crc32c(payload).to_le_bytes());
        }
        hearthdb_fuzz::replace_file(&path, &contents);
        let Ok(archive) = ArchiveReader::open(&path) else { return false };
        let records = archive.entries.map(|entry| entry?.open_reader()?.read_record());
        records.filter(Result::is_err).count() == 0
    });
}
