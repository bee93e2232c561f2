//! Collects the pieces of segments, which may arrive in any order, repeatedly, and from several peers.

use bytes::Bytes;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::store::SegmentPiece;
use hearthdb_storage::SegmentId;
use std::collections::BTreeMap;
use std::time::Duration;

/// An incomplete segment is forgotten after this long without a piece. Longer than the senders' retry intervals, so
/// that a retry only has to fill the gaps.
const ASSEMBLY_TIMEOUT: Duration = Duration::from_secs(5);

struct PartialSegment {
    pieces: BTreeMap<u32, Bytes>,
    last_piece_time: Instant,
}

/// The leaders' windows and the limit on fetches bound its memory.
#[derive(Default)]
pub(super) struct Assembler(BTreeMap<(ShardId, SegmentId, bool), PartialSegment>);

impl Assembler {
    /// Returns the pieces of the segment if `piece` completes it.
    pub fn add_piece(&mut self, shard: ShardId, piece: SegmentPiece, now: Instant) -> Option<Vec<Bytes>> {
        let key = (shard, piece.id, piece.is_fetched);
        let segment = self.0.entry(key).or_insert(PartialSegment { pieces: BTreeMap::new(), last_piece_time: now });
        segment.pieces.insert(piece.index, piece.data);
        segment.last_piece_time = now;
        if segment.pieces.len() < piece.count as usize {
            return None;
        }
        Some(self.0.remove(&key)?.pieces.into_values().collect())
    }

    pub fn get_last_piece_time(&self, shard: ShardId, id: SegmentId) -> Option<Instant> {
        self.0.range((shard, id, false)..=(shard, id, true)).map(|(_, segment)| segment.last_piece_time).max()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|_, segment| now - segment.last_piece_time < ASSEMBLY_TIMEOUT);
    }
}
