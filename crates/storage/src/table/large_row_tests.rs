//! Earlier releases wrote descriptors of twice the size of a keyspace with long keys, each as one row.

use super::TableSummary;
use super::block::Block;
use crate::codec::{Decoder, append_checksum, put_varint};
use bytes::Bytes;

const VALUE_LENGTHS: [usize; 2] = [(2 << 30) + 5, (4 << 30) + 5];

#[test]
fn decode_summary_of_several_gibibytes() {
    for raw_bytes in VALUE_LENGTHS.map(|length| length as u64) {
        let mut encoded = Vec::new();
        TableSummary { raw_bytes, stored_bytes: raw_bytes, ..Default::default() }.encode(&mut encoded);
        let encoded = Bytes::from(encoded);
        assert_eq!(TableSummary::decode(&mut Decoder::new(&encoded), &encoded).unwrap().raw_bytes, raw_bytes);
    }
}

#[test]
fn decode_row_of_several_gibibytes() {
    for value_length in VALUE_LENGTHS {
        // The pages of the value are never written, so they take no memory. The first byte means "not compressed".
        let mut stored = vec![0; value_length + 64];
        stored.truncate(1 + value_length);
        stored.extend(b"key\x03");
        put_varint(&mut stored, value_length as u64 + 1);
        stored.extend([value_length, value_length + 3].into_iter().flat_map(|offset| (offset as u32).to_le_bytes()));
        append_checksum(&mut stored, 0);
        let block = Block::decode(&stored.into()).unwrap();
        assert_eq!((block.get_row_count(), block.find_row(b"key"), block.get_key(0)), (1, 0, &b"key"[..]));
        assert_eq!(block.get_value(0).map(<[u8]>::len), Some(value_length));
    }
}
