//! The Bloom filter of one data block. Filters are per block so that they stay valid when a merge copies the block.

const BITS_PER_KEY: usize = 10;
const MIN_FILTER_BYTES: usize = 8;
const PROBE_COUNT: u32 = 5;

/// The function is part of the stored format.
pub(super) fn hash_key(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// Yields the byte index and the bit mask of each probe.
fn get_probes(mut key_hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBE_COUNT).map(move |_| {
        key_hash = key_hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bit_index = (((key_hash >> 32) * (filter_bytes as u64 * 8)) >> 32) as usize;
        (bit_index / 8, 1 << (bit_index % 8))
    })
}

/// Replaces the contents of `filter`.
pub(super) fn build_filter(key_hashes: &[u64], filter: &mut Vec<u8>) {
    filter.clear();
    filter.resize((key_hashes.len() * BITS_PER_KEY).div_ceil(8).max(MIN_FILTER_BYTES), 0);
    for key_hash in key_hashes {
        for (byte_index, mask) in get_probes(*key_hash, filter.len()) {
            filter[byte_index] |= mask;
        }
    }
}

pub(super) fn may_contain(filter: &[u8], key_hash: u64) -> bool {
    get_probes(key_hash, filter.len()).all(|(index, mask)| filter.get(index).is_none_or(|byte| byte & mask != 0))
}
