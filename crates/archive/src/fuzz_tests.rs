//! The decoders of the archive's plaintext, which authentication would otherwise shield from mutations.

use crate::base_image::BasePart;
use crate::crypto::{Cipher, Nonces, decompress_block, derive_master_key};
use crate::layout::{StreamObject, StreamPath, build_expired_path, parse_expired_path};
use crate::record::{decode_group, put_commit_header, put_field, put_part, put_row};
use crate::restore::RestoreSource;
use crate::segment::Header;
use crate::state::{ShardRoot, decode_value, encode_value};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_fuzz::run_target;
use hearthdb_protocol::archive::{LogId, StreamId};
use hearthdb_storage::{KeyspaceId, decode_commit_parts, encode_commit_parts};

#[test]
fn fuzz_archive_groups() {
    let (mut commit, mut part, mut group) = (Vec::new(), Vec::new(), Vec::new());
    put_commit_header(&mut commit, CommitTime(7), 1);
    put_row(&mut commit, b"key", Some(b"value"));
    put_row(&mut commit, b"deleted", None);
    put_part(&mut part, 0, b"part");
    [part, commit].iter().for_each(|record| put_field(&mut group, record));
    run_target([group], |input| decode_group(Bytes::copy_from_slice(input)).is_some());
}

#[test]
fn fuzz_archive_commit_parts() {
    let rows = [(&b"deleted"[..], None), (b"key", Some(&b"value"[..]))];
    let parts = encode_commit_parts(rows);
    let expected_rows = rows.map(|(key, value)| (Bytes::from(key), value.map(Bytes::from)));
    assert_eq!(decode_commit_parts(parts.clone()).unwrap(), expected_rows);
    run_target([parts.concat()], |input| decode_commit_parts(vec![Bytes::copy_from_slice(input)]).is_ok());
}

#[test]
fn fuzz_archive_base_parts() {
    let mut part = Vec::new();
    [b"a", b"b"].iter().for_each(|key| put_row(&mut part, *key, Some(&[0; 100])));
    part.extend([1; 16]);
    run_target([lz4_flex::block::compress_prepend_size(&part)], |input| {
        decompress_block(input).and_then(|part| BasePart::decode_part(part.into())).is_some()
    });
}

#[test]
fn fuzz_archive_segment_headers() {
    run_target([[0; 76]], |input| Header::decode_header(0, input).is_some());
}

#[test]
fn fuzz_archive_sealed_values() {
    let cipher = Cipher::new(&derive_master_key("secret"));
    let sealed = cipher.seal_value(&mut Nonces(1), "path", &"value");
    assert!(cipher.open_value::<String>("other path", &sealed).is_err());
    assert!(Cipher::new(&derive_master_key("other secret")).open_value::<String>("path", &sealed).is_err());
    run_target([sealed.clone()], |input| {
        let is_accepted = cipher.open_value::<String>("path", input).is_ok();
        assert_eq!(is_accepted, input == sealed);
        is_accepted
    });
}

#[test]
fn fuzz_archive_paths() {
    let path =
        StreamPath::new(&derive_master_key("secret"), "user_1", LogId(3), StreamId { keyspace: 1 << 40, epoch: 2 });
    let objects = [
        StreamObject::Key,
        StreamObject::KeyReceipt,
        StreamObject::End(CommitTime(5)),
        StreamObject::EndCopy(CommitTime(5)),
        StreamObject::BaseReceipt(CommitTime(9)),
        StreamObject::Base(CommitTime(9), 17),
    ];
    run_target(objects.map(|object| path.build_path(object)), |input| {
        str::from_utf8(input).ok().and_then(StreamPath::parse_path).is_some()
    });
}

#[test]
fn fuzz_archive_shard_roots() {
    let root = ShardRoot {
        former_logs: Vec::new(),
        configuration_position: (1, 2),
        log: None,
        closed_logs: vec![LogId(4)],
        partial_copies: vec![KeyspaceId(3)],
    };
    run_target([encode_value(&root)], |input| decode_value::<ShardRoot>(input).is_ok());
}

#[test]
fn fuzz_archive_expiry_paths() {
    let path = build_expired_path(CommitTime(1 << 60));
    assert_eq!(parse_expired_path(&path), Some(CommitTime(1 << 60)));
    run_target([path], |input| str::from_utf8(input).ok().and_then(parse_expired_path).is_some());
}

#[test]
fn fuzz_archive_restore_sources() {
    let source = RestoreSource { database: DatabaseId(300), epoch: 2, cutoff: CommitTime(4) };
    assert_eq!(encode_value(&source), [1, 0xac, 2, 2, 4]);
    run_target([encode_value(&source)], |input| RestoreSource::decode_row(input).is_some());
}
