//! The events that a transaction has captured for the feed, each after its length as 4 little-endian bytes.

use bytes::Bytes;

/// A row of a large commit ends with the first event that makes it this long.
const ROW_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct FeedEvents {
    encoded: Vec<u8>,
    /// A statement has written while the shard did not record.
    pub is_incomplete: bool,
    /// The result of `encode_parts`.
    pub parts: Vec<Bytes>,
}

impl FeedEvents {
    pub fn append_event(&mut self, event: &[u8]) {
        // The margin holds the small events that usually follow.
        let margin_bytes = if self.encoded.is_empty() { 1024 } else { 0 };
        self.encoded.reserve(size_of::<u32>() + event.len() + margin_bytes);
        self.encoded.extend((event.len() as u32).to_le_bytes());
        self.encoded.extend_from_slice(event);
    }

    /// `size_bytes` is an earlier result of `get_size_bytes`.
    pub fn truncate_events(&mut self, size_bytes: usize) {
        self.encoded.truncate(size_bytes);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    /// Encodes the events as the rows of a keyspace, keyed by the offsets of their ends. Only for a job's thread.
    pub fn encode_parts(&mut self) {
        let (mut rows, mut start) = (Vec::new(), 0);
        for (end, _) in iterate_events(&self.encoded) {
            if end - start >= ROW_BYTES || end == self.encoded.len() {
                rows.push(((end as u32).to_be_bytes(), &self.encoded[start..end]));
                start = end;
            }
        }
        self.parts = match rows.is_empty() {
            true => Vec::new(),
            false => hearthdb_storage::encode_commit_parts(rows.iter().map(|(key, value)| (&key[..], Some(*value)))),
        };
    }
}

/// Returns each event of `encoded` with the offset of its end.
pub(super) fn iterate_events(encoded: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut remainder = encoded;
    std::iter::from_fn(move || {
        let (length, bytes) = remainder.split_first_chunk()?;
        let event;
        (event, remainder) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some((encoded.len() - remainder.len(), event))
    })
}
