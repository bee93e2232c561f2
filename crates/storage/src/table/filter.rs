//! Bloom filters. Each data block has one, which stays valid when a merge copies the block. A table of few rows has a second.

const BITS_PER_KEY: usize = 10;
const MIN_FILTER_BYTES: usize = 8;
const PROBE_COUNT: u32 = 5;

/// The function is part of the stored format.
pub(crate) fn hash_key(key: &[u8]) -> u64 {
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

/// A Bloom filter of one word, which a table's summary has room for. A read then skips most deltas without loading them.
///
/// It holds the bits that *no* key sets, so 0 excludes nothing. That is what a table without such a filter has.
#[derive(Clone, Copy, Default)]
pub(crate) struct SummaryFilter {
    unused_bits: u64,
}

impl SummaryFilter {
    /// The other two bits of the stored word are flags.
    const BIT_COUNT: u32 = 62;
    /// With fewer, over half of the absent keys pass, which does not repay the 9 bytes in the descriptor.
    const MIN_UNUSED_BIT_COUNT: u32 = 18;

    fn get_key_bits(key_hash: u64) -> u64 {
        let get_bit = |half: u32| 1 << ((u64::from(half) * u64::from(Self::BIT_COUNT)) >> 32);
        get_bit(key_hash as u32) | get_bit((key_hash >> 32) as u32)
    }

    pub(super) fn without_keys() -> Self {
        Self { unused_bits: (1 << Self::BIT_COUNT) - 1 }
    }

    pub(super) fn add_keys(&mut self, key_hashes: &[u64]) {
        key_hashes.iter().for_each(|key_hash| self.unused_bits &= !Self::get_key_bits(*key_hash));
        if self.unused_bits.count_ones() < Self::MIN_UNUSED_BIT_COUNT {
            self.unused_bits = 0;
        }
    }

    pub(super) fn may_contain(self, key_hash: u64) -> bool {
        Self::get_key_bits(key_hash) & self.unused_bits == 0
    }

    pub(super) fn from_bits(unused_bits: u64) -> Self {
        Self { unused_bits }
    }

    pub(super) fn to_bits(self) -> u64 {
        self.unused_bits
    }
}
