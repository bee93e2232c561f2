//! The retained batches of a feed, from which other directories catch up.
//!
//! A batch is stored under its `previous_sequence`, in the segment that contains that number. Each segment is a
//! keyspace, so trimming needs no read.

use crate::rows::{Layout, Table, decode_value, define_struct_layout, encode_value, scan_rows};
use hearthdb_protocol::catalog::{DirectoryResponse, Feed, FeedBatch};
use hearthdb_storage::{KeyspaceId, ReadError, Snapshot, WriteBatch};

/// Part of the stored format.
const SEGMENT_CHANGES: u64 = 8192;
const MAX_RESPONSE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct FeedLog {
    /// The number of the last change.
    pub sequence: u64,
    first_segment: u64,
    reset_count: u16,
}

define_struct_layout!(FeedLog { sequence, first_segment, reset_count });

impl FeedLog {
    pub fn read_version_1(input: &mut &[u8]) -> Option<Self> {
        Layout::read(input).map(|(sequence, first_segment)| Self { sequence, first_segment, reset_count: 0 })
    }

    /// Returns the keyspace of the batch that follows `sequence`.
    pub fn get_segment_keyspace(&self, feed: Feed, sequence: u64) -> KeyspaceId {
        Table::FeedSegment { feed, reset_count: self.reset_count, segment: sequence / SEGMENT_CHANGES }.get_keyspace()
    }

    /// Deletes every batch, and starts again at sequence number 0.
    pub fn reset(&mut self, writes: &mut WriteBatch, feed: Feed) {
        self.drop_segments(writes, feed, self.sequence / SEGMENT_CHANGES + 1);
        *self = Self { sequence: 0, first_segment: 0, reset_count: self.reset_count.wrapping_add(1) };
    }

    pub fn append_batch(&mut self, writes: &mut WriteBatch, feed: Feed, batch: &FeedBatch) {
        assert_eq!(batch.previous_sequence, self.sequence, "a batch of the {feed:?} feed is out of order");
        writes.put(self.get_segment_keyspace(feed, self.sequence), &self.sequence.to_be_bytes(), &encode_value(batch));
        self.sequence = batch.last_sequence;
    }

    /// Deletes the segments that a directory at `trim_sequence` or later does not need.
    pub fn trim_segments(&mut self, writes: &mut WriteBatch, feed: Feed, trim_sequence: u64) {
        self.drop_segments(writes, feed, trim_sequence.min(self.sequence) / SEGMENT_CHANGES);
    }

    /// Continues the log at `sequence`, after a snapshot has replaced the changes up to it.
    pub fn skip_changes(&mut self, writes: &mut WriteBatch, feed: Feed, sequence: u64) {
        let segment = sequence / SEGMENT_CHANGES;
        self.drop_segments(writes, feed, segment.min(self.sequence / SEGMENT_CHANGES + 1));
        *self = Self { sequence, first_segment: segment, ..*self };
    }

    fn drop_segments(&mut self, writes: &mut WriteBatch, feed: Feed, end_segment: u64) {
        while self.first_segment < end_segment {
            writes.drop_keyspace(self.get_segment_keyspace(feed, self.first_segment * SEGMENT_CHANGES));
            self.first_segment += 1;
        }
    }
}

/// Reads the batches of `segment` that follow `after_sequence`, which is below the log's `sequence`. Blocks.
pub fn read_batches(segment: &dyn Snapshot, after_sequence: u64) -> Result<DirectoryResponse, ReadError> {
    let start_key = after_sequence.to_be_bytes();
    let rows = scan_rows(segment, &[], &start_key, usize::MAX, MAX_RESPONSE_BYTES)?.rows;
    if rows.first().is_none_or(|(key, _)| **key != start_key) {
        return Ok(DirectoryResponse::FeedTrimmed);
    }
    rows.iter().map(|(_, value)| decode_value(value)).collect::<Result<_, _>>().map(DirectoryResponse::Batches)
}
