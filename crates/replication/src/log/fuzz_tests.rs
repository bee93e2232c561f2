use super::format::{FrameHeader, Record, StateRecord, encode_frame};
use hearthdb_base::{NodeId, RegionId, ShardId};
use hearthdb_protocol::replication::{Entry, Membership, SnapshotMetadata};

const SALT: u64 = 7;

#[test]
fn fuzz_log_frames() {
    let shard = ShardId { region: RegionId(1), index: 2, worker: 0 };
    let membership = Membership { voters: [NodeId::from_name("store")].into_iter().collect(), ..Membership::default() };
    let entry = Entry { term: 1, data: "batch".into(), membership: Some(membership.clone().into()) };
    let base = SnapshotMetadata { position: membership.position, membership };
    let state = StateRecord { shard, term: 1, has_voted: true, has_data: true, removal: None, base, last_index: 3 };
    let frame = encode_frame(
        SALT,
        1,
        &[Record::Entry { shard, index: 3, commit_index: 2, entry }, Record::State(state.into())],
    );
    let unpadded_length = 36 + u64::from_le_bytes(frame[24..32].try_into().unwrap()) as usize;
    hearthdb_fuzz::run_target([&frame[..unpadded_length]], |input| {
        let mut frame = input.to_vec();
        if let Some((header, payload)) = frame.split_first_chunk_mut::<36>() {
            header[12..16].copy_from_slice(&crc32c::crc32c(payload).to_le_bytes());
            let header_checksum = crc32c::crc32c(&header[..32]);
            header[32..].copy_from_slice(&header_checksum.to_le_bytes());
        }
        FrameHeader::decode_header(SALT, &frame).and_then(|header| header.decode_records(&frame)).is_some()
    });
}

#[test]
fn fuzz_checkpoint_metadata() {
    let version_1 = vec![10, 11, 1, 2, 2, 3, 0xac, 2, 1, 4];
    let version_2 = [&version_1[..], &[2, 1, 3, 5, 6, 7, 1, 8, 9]].concat();
    hearthdb_fuzz::run_target([version_1, version_2], |encoded| {
        let Some(metadata) = crate::decode_snapshot_metadata(encoded) else { return false };
        assert_eq!(crate::decode_snapshot_metadata(&crate::encode_snapshot_metadata(&metadata)), Some(metadata));
        true
    });
}
