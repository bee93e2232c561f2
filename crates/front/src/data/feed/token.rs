//! Resume tokens of the region feed: `{_data: HEX}` of a version byte, a time as 8 big-endian bytes, and postcard.
//!
//! A token does not grow with the number of shards. It has one time before which every event was delivered, and the
//! positions of the shards with later events only if those are few.

use hearthdb_base::{CommitTime, RegionId};
use hearthdb_protocol::feed::FeedPosition;
use serde::{Deserialize, Serialize};

/// Differs from the first byte of a database's token.
const FORMAT_VERSION: u8 = 0x41;
const HEX_DIGITS: &[u8; 16] = b"0123456789ABCDEF";
const MAX_TOKEN_DIGITS: usize = 16 << 10;

/// The databases that a feed covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedScope {
    /// `None` for all regions.
    pub region: Option<RegionId>,
    /// The index and the count.
    pub partition: (u32, u32),
}

/// Every event before `time` on the counted shards was delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    #[serde(skip)]
    pub time: CommitTime,
    /// By region, a bound on the indexes of its shards. Any other shard is newer, and is read from its first record.
    pub shard_counts: Vec<(RegionId, u32)>,
    /// The sum of `FeedBatch::override_term` over the counted shards, which every quorum override changes.
    pub override_term_sum: u64,
    /// A hash of the patterns that the consumer could read. The shards may have recorded only those.
    pub role_hash: u32,
}

/// The position after the last delivered event of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPosition {
    region: RegionId,
    index: u32,
    /// Relative to `Checkpoint::time`, with wrapping.
    time_offset: u64,
    offset: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LaterEvents {
    /// All shards with a delivered event that the checkpoint does not cover.
    Exact(Vec<ShardPosition>),
    /// Only makes the token unique. Skipping one shard's events could leave a moved database's older events last.
    Repeated(ShardPosition),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedToken {
    pub scope: FeedScope,
    pub checkpoint: Checkpoint,
    pub later_events: LaterEvents,
}

impl Checkpoint {
    pub fn counts_shard(&self, region: RegionId, index: u32) -> bool {
        self.shard_counts.iter().any(|(other, count)| *other == region && index < *count)
    }

    pub fn build_position(&self, region: RegionId, index: u32, position: FeedPosition) -> ShardPosition {
        ShardPosition { region, index, time_offset: position.time.0.wrapping_sub(self.time.0), offset: position.offset }
    }
}

impl FeedToken {
    /// Returns the position after the shard's last delivered event, if the token has it.
    pub fn find_position(&self, region: RegionId, index: u32) -> Option<FeedPosition> {
        let LaterEvents::Exact(positions) = &self.later_events else { return None };
        let found = positions.iter().find(|position| (position.region, position.index) == (region, index))?;
        Some(FeedPosition {
            time: CommitTime(self.checkpoint.time.0.wrapping_add(found.time_offset)),
            offset: found.offset,
        })
    }

    pub fn decode_digits(digits: &[u8]) -> Option<Self> {
        let (pairs, []) = digits.as_chunks::<2>() else { return None };
        let decode_digit = |digit| HEX_DIGITS.iter().position(|other| *other == digit).map(|value| value as u8);
        let pairs = pairs.iter().take(MAX_TOKEN_DIGITS / 2);
        let bytes: Vec<_> =
            pairs.map(|[high, low]| Some(decode_digit(*high)? << 4 | decode_digit(*low)?)).collect::<Option<_>>()?;
        let (time, fields) = bytes.strip_prefix(&[FORMAT_VERSION])?.split_first_chunk()?;
        let (mut token, []) = postcard::take_from_bytes::<Self>(fields).ok()? else { return None };
        token.checkpoint.time = CommitTime(u64::from_be_bytes(*time));
        Some(token)
    }
}

/// Returns the digits of the `FeedToken` with these fields.
pub fn encode_digits(scope: FeedScope, checkpoint: &Checkpoint, later_events: &LaterEvents) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(FORMAT_VERSION);
    bytes.extend(checkpoint.time.0.to_be_bytes());
    let bytes = postcard::to_extend(&(scope, checkpoint, later_events), bytes).expect("a vector has no size limit");
    bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]).map(|digit| HEX_DIGITS[usize::from(digit)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_feed_tokens() {
        let (region, time) = (RegionId(2), CommitTime::from_unix_ms(1_800_000_000_000));
        let checkpoint = Checkpoint { time, shard_counts: vec![(region, 3074)], override_term_sum: 9, role_hash: 5 };
        let position = checkpoint.build_position(region, 300, FeedPosition { time: time.get_successor(), offset: 70 });
        let scope = FeedScope { region: Some(region), partition: (3, 16) };
        let seeds = [LaterEvents::Exact(vec![position]), LaterEvents::Repeated(position)];
        hearthdb_fuzz::run_target(seeds.map(|events| encode_digits(scope, &checkpoint, &events)), |digits| {
            let Some(token) = FeedToken::decode_digits(digits) else { return false };
            let encoded = encode_digits(token.scope, &token.checkpoint, &token.later_events);
            assert_eq!(FeedToken::decode_digits(&encoded), Some(token));
            true
        });
    }
}
