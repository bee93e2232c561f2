//! The sessions that a dropped database hands to the next one of its name, so that no retry runs there again.
//!
//! The latest sessions are listed. All earlier ones are in a Bloom filter, which bounds the size of the whole to 1.5 MB.
//!
//! # Invariants
//! - `DroppedSessions::may_contain_write` is true for every added session, at its `txnNumber` and at all lower ones.
//! - The hash and the size of a `FilterBlock` are part of the stored formats.

use crate::data::{SessionKey, TransactionId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Bounds `DroppedSessions::latest` to about 1 MB.
pub const MAX_LISTED_SESSION_COUNT: usize = 30_000;
const BLOCK_BIT_COUNT: u64 = 1 << 14;
/// With 256 blocks, 1 in a million new writes matches a filter of 100,000 sessions with one write each.
const HASH_COUNT: u64 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedSessions {
    /// The latest `txnNumber` of each session, the most recent write first.
    pub latest: Vec<TransactionId>,
    /// The sessions that exceed `MAX_LISTED_SESSION_COUNT`, by the first byte of their keys.
    pub filter: BTreeMap<u8, FilterBlock>,
}

/// A set of writes without false negatives.
///
/// A `txnNumber` is stored as its prefixes that end with a 1 bit. Every lower number first differs from it at the end of
/// one of those, and a higher number matches none, so a session that continues is not rejected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilterBlock {
    pub max_number: u64,
    pub bits: Vec<u8>,
}

/// The finalizer of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// Returns the byte index and the mask of each bit that stands for the prefix `number` of `session`.
fn list_bit_positions(SessionKey(session): SessionKey, number: u64) -> impl Iterator<Item = (usize, u8)> {
    let session = u128::from_le_bytes(session);
    let hash = mix_bits(mix_bits(mix_bits(session as u64) ^ (session >> 64) as u64) ^ number);
    let bit_indexes = (0..HASH_COUNT).map(move |index| mix_bits(hash.wrapping_add(index)) % BLOCK_BIT_COUNT);
    bit_indexes.map(|index| (index as usize / 8, 1 << (index % 8)))
}

/// Returns the prefix of `number` that ends at `bit_index`, with that bit set.
fn build_prefix(number: u64, bit_index: u32) -> u64 {
    (number >> bit_index | 1) << bit_index
}

impl FilterBlock {
    fn add_session(&mut self, TransactionId { session, number }: TransactionId) {
        self.max_number = self.max_number.max(number);
        self.bits.resize(BLOCK_BIT_COUNT as usize / 8, 0);
        let set_indexes = (0..u64::BITS).filter(|index| number >> index & 1 == 1);
        for prefix in set_indexes.map(|index| build_prefix(number, index)).chain((number == 0).then_some(0)) {
            list_bit_positions(session, prefix).for_each(|(index, mask)| self.bits[index] |= mask);
        }
    }

    pub fn merge_block(&mut self, other: &Self) {
        self.max_number = self.max_number.max(other.max_number);
        self.bits.resize(self.bits.len().max(other.bits.len()), 0);
        self.bits.iter_mut().zip(&other.bits).for_each(|(byte, other_byte)| *byte |= other_byte);
    }

    pub fn may_contain_write(&self, TransactionId { session, number }: TransactionId) -> bool {
        let has_bit = |(index, mask): (usize, u8)| self.bits.get(index).is_some_and(|byte| byte & mask != 0);
        let unset_indexes = (0..u64::BITS).filter(|index| number >> index & 1 == 0);
        let prefixes = unset_indexes.map(|index| build_prefix(number, index)).chain([number]);
        prefixes
            .filter(|prefix| *prefix <= self.max_number)
            .any(|prefix| list_bit_positions(session, prefix).all(has_bit))
    }
}

impl DroppedSessions {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty() && self.filter.is_empty()
    }

    pub fn add_to_filter(&mut self, id: TransactionId) {
        self.filter.entry(id.session.0[0]).or_default().add_session(id);
    }

    /// Returns whether `write` may be the retry of one that precedes the drop.
    pub fn may_contain_write(&self, write: TransactionId) -> bool {
        self.latest.iter().any(|id| id.session == write.session && id.number >= write.number)
            || self.filter.get(&write.session.0[0]).is_some_and(|block| block.may_contain_write(write))
    }

    /// Returns the sessions of both, where `older` is from an earlier drop of the name.
    pub fn merge_sessions(&self, older: &Self) -> Self {
        let mut merged = Self { latest: Vec::new(), filter: self.filter.clone() };
        older.filter.iter().for_each(|(prefix, block)| merged.filter.entry(*prefix).or_default().merge_block(block));
        let mut keys = BTreeSet::new();
        for id in self.latest.iter().chain(&older.latest).filter(|id| keys.insert(id.session)) {
            match merged.latest.len() {
                ..MAX_LISTED_SESSION_COUNT => merged.latest.push(*id),
                _ => merged.add_to_filter(*id),
            }
        }
        merged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_id(serial: u64, number: u64) -> TransactionId {
        let key = u128::from(serial) << 64 | u128::from(mix_bits(serial));
        TransactionId { session: SessionKey(key.to_le_bytes()), number }
    }

    #[test]
    fn match_the_numbers_up_to_the_added_one_and_no_higher() {
        let mut sessions = DroppedSessions::default();
        (0..300).for_each(|number| sessions.add_to_filter(build_id(number, number)));
        sessions.add_to_filter(build_id(300, u64::MAX));
        for (serial, number) in (0..=300).flat_map(|serial| (0..600).map(move |number| (serial, number))) {
            let expected = number <= serial || serial == 300;
            assert_eq!(
                sessions.may_contain_write(build_id(serial, number)),
                expected,
                "serial={serial} number={number}"
            );
        }
    }

    #[test]
    fn keep_every_session_of_merged_drops_and_match_few_others() {
        let build_drop = |index: u64| DroppedSessions {
            latest: Vec::from_iter((index * 26_000..(index + 1) * 26_000).map(|serial| build_id(serial, 1))),
            ..DroppedSessions::default()
        };
        let merge_drops = |indexes: std::ops::Range<u64>| {
            indexes.map(build_drop).reduce(|older, newer| newer.merge_sessions(&older)).unwrap()
        };
        let sessions = merge_drops(2..5).merge_sessions(&merge_drops(0..2));
        assert_eq!(sessions.latest.len(), MAX_LISTED_SESSION_COUNT);
        let filtered_sessions = DroppedSessions { latest: Vec::new(), ..sessions };
        let count_matches = |serials: std::ops::Range<u64>| {
            serials.filter(|serial| filtered_sessions.may_contain_write(build_id(*serial, 1))).count()
        };
        assert_eq!(count_matches(0..130_000), 100_000);
        assert!(count_matches(130_000..1_130_000) <= 5);
    }

    #[test]
    fn keep_the_stored_hash() {
        let positions = Vec::from_iter(list_bit_positions(SessionKey([7; 16]), 9).take(3));
        assert_eq!(positions, [(1653, 32), (580, 4), (1126, 64)]);
    }
}
