use super::*;
use bson::{Binary, RawDocumentBuf, rawdoc, spec::BinarySubtype};
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::io::Write;

const NAMES: [&str; 4] = ["first", "second", "third", "fourth"];

fn build_record(name: &str, bytes: &[u8]) -> RawDocumentBuf {
    rawdoc! {"name": name, "body": Binary { subtype: BinarySubtype::Generic, bytes: bytes.to_vec() }}
}

fn encode_archive(names: &[&str], body: &[u8]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup");
    let mut archive = ArchiveWriter::create(&path).unwrap();
    for name in names {
        let mut entry = EntryWriter::new(EntryKind::Database, name);
        entry.write_record(&build_record(name, body)).unwrap();
        archive.append_entry(entry).unwrap();
    }
    assert!(!path.exists());
    archive.finish_archive().unwrap();
    std::fs::read(&path).unwrap()
}

fn encode_version_1_archive() -> Vec<u8> {
    let mut bytes = b"HEARTHBK\x01\0\0\0".to_vec();
    for name in NAMES {
        let mut encoder = FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max64KB), Vec::new());
        encoder.write_all(build_record(name, b"body").as_bytes()).unwrap();
        let payload = encoder.finish().unwrap();
        bytes.extend((payload.len() as u64).to_le_bytes());
        bytes.extend(append_checksum(payload));
    }
    bytes.extend([0, NAMES.len() as u64].map(u64::to_le_bytes).as_flattened());
    bytes
}

#[derive(Debug, Default, PartialEq)]
struct Contents {
    intact_names: Vec<String>,
    /// `None` for a failure that names no entry.
    failed_names: Vec<Option<String>>,
}

fn read_archive(bytes: &[u8], expected_body: &[u8]) -> Contents {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    let Ok(archive) = ArchiveReader::open(file.path()) else {
        return Contents { intact_names: Vec::new(), failed_names: vec![None] };
    };
    let mut contents = Contents::default();
    for entry in archive.entries {
        match entry.map(|entry| (entry.open_reader(), entry.label.name)) {
            Ok((Ok(mut reader), name)) => {
                assert_eq!(reader.read_record().unwrap(), build_record(&name, expected_body));
                assert!(!reader.has_record().unwrap());
                contents.intact_names.push(name);
            }
            Ok((Err(_), name)) => contents.failed_names.push(Some(name)),
            Err(corruption) => contents.failed_names.push(corruption.label.map(|label| label.name)),
        }
    }
    contents
}

fn assert_each_entry_is_intact_or_reported(contents: &Contents) {
    let failed_names = contents.failed_names.iter().flatten();
    let mut names = Vec::from_iter(contents.intact_names.iter().chain(failed_names).map(String::as_str));
    names.sort_by_key(|name| NAMES.iter().position(|other| other == name));
    assert_eq!(names, NAMES, "{contents:?}");
}

#[test]
fn lose_and_name_at_most_one_entry_per_flipped_or_missing_byte() {
    let bytes = encode_archive(&NAMES, b"body");
    assert_eq!(
        read_archive(&bytes, b"body"),
        Contents { intact_names: NAMES.map(String::from).into(), failed_names: vec![] }
    );
    for offset in 0..bytes.len() {
        let (mut flipped, mut shortened) = (bytes.clone(), bytes.clone());
        flipped[offset] ^= 1 << (offset % 8);
        shortened.remove(offset);
        for contents in [flipped, shortened].map(|variant| read_archive(&variant, b"body")) {
            assert_eq!(contents.failed_names.len(), 1, "offset={offset} {contents:?}");
            assert_each_entry_is_intact_or_reported(&contents);
        }
    }
}

#[test]
fn read_the_entries_before_a_truncation() {
    for bytes in [encode_archive(&NAMES, b"body"), encode_version_1_archive()] {
        let mut previous_count = 0;
        for length in 0..bytes.len() {
            let Contents { intact_names, failed_names } = read_archive(&bytes[..length], b"body");
            assert!(!failed_names.is_empty() && intact_names.len() >= previous_count, "length={length}");
            previous_count = intact_names.len();
        }
        assert_eq!(previous_count, NAMES.len());
    }
}

#[test]
fn skip_overwritten_sectors_without_accepting_an_archive_inside_a_document() {
    // Within random bytes, LZ4 stores the inner archive unchanged.
    let mut body = vec![0; 100_000];
    StdRng::seed_from_u64(1).fill(&mut body[..]);
    body.splice(50_000..50_000, encode_archive(&["forged"], b""));
    let bytes = encode_archive(&NAMES, &body);
    assert_eq!(memchr::memmem::find_iter(&bytes, &MAGIC).count(), 2 + 2 * NAMES.len());
    for (range, intact_names) in [(0..4096, &NAMES[1..]), (90_000..210_000, &NAMES[3..])] {
        let mut overwritten = bytes.clone();
        overwritten[range].fill(0);
        let contents = read_archive(&overwritten, &body);
        assert_eq!(contents.intact_names, intact_names);
        assert_each_entry_is_intact_or_reported(&contents);
    }
}

#[test]
fn lose_at_most_one_version_1_entry_per_flipped_bit() {
    let bytes = encode_version_1_archive();
    assert_eq!(
        read_archive(&bytes, b"body"),
        Contents { intact_names: NAMES.map(String::from).into(), failed_names: vec![] }
    );
    for offset in 12..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 1 << (offset % 8);
        let Contents { intact_names, failed_names } = read_archive(&flipped, b"body");
        assert!(failed_names.len() <= 1 && intact_names.len() + failed_names.len() >= NAMES.len(), "offset={offset}");
    }
}

#[test]
fn keep_the_stored_form_of_a_header() {
    let label = Label { kind: EntryKind::Schema, name: "ab".into() };
    let header = Header { marker: [7; 16], index: 1, payload_length: 2, payload_checksum: 3, label };
    let fields = [&[7; 16][..], b"\x01\0\0\0\0\0\0\0", b"\x02\0\0\0\0\0\0\0", b"\x03\0\0\0", b"\x01\x02\0ab"].concat();
    let checksum = crc32c::crc32c(&[b"\x04\0\0\0", &fields[..]].concat()).to_le_bytes();
    assert_eq!(header.encode_bytes(), [&fields[..], &checksum].concat());
    let (version_3_header, _) = Header::decode_bytes(&append_checksum(fields)).unwrap();
    assert_eq!(version_3_header.encode_bytes(), header.encode_bytes());
}

/// Earlier releases restore every entry whose header has such a checksum, whatever the version of the file.
#[test]
fn write_no_header_whose_checksum_omits_the_format_version() {
    let bytes = encode_archive(&NAMES, b"body");
    let headers =
        Vec::from_iter((0..bytes.len()).filter_map(|offset| Some((offset, Header::decode_bytes(&bytes[offset..])?.1))));
    assert_eq!(headers.len(), NAMES.len() + 1);
    for (offset, length) in headers {
        let header = &bytes[offset..offset + length];
        assert_ne!(append_checksum(header[..length - size_of::<u32>()].to_vec()), header);
    }
}
