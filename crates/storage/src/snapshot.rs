//! Reads of one keyspace at one point in its shard's log.

use bytes::Bytes;
use std::cmp::Ordering;

/// The usual `max_bytes` of `Snapshot::scan_batch`.
pub const SCAN_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// For a worker's thread: fails with `Pending` or `WouldBlock` instead of waiting for the disk, decompressing more
    /// than 512 KiB of one run, or skipping thousands of deleted rows. After a `Blocking` read, it may fail again only for
    /// those deleted rows, or if it needs more than 4 MiB.
    NonBlocking,
    /// For jobs: waits for the disk, and fills the caches that `NonBlocking` reads use.
    Blocking,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the read needs disk access")]
    WouldBlock,
    /// Like `WouldBlock`, but the miss of the page cache has probably started the disk read, so a retry may succeed.
    #[error("the disk has yet to finish the read")]
    Pending,
    /// A checksum mismatch or an I/O error. The engine also reports it to the store, which rebuilds the replica.
    #[error("replica is damaged: {0}")]
    Corrupt(String),
    /// The node lacks a resource, such as a file descriptor. The replica is intact, and a later read can succeed.
    #[error("the store cannot read its files now: {0}")]
    Unavailable(String),
}

/// The first `limit` keys in `start..end`, or the last ones, in descending order, if `is_reverse`.
#[derive(Clone, Copy, Debug)]
pub struct ScanRange<'a> {
    pub start: &'a [u8],
    pub end: &'a [u8],
    pub is_reverse: bool,
    pub limit: usize,
}

impl ScanRange<'_> {
    /// Orders two keys by when the scan reaches them.
    pub(crate) fn compare_keys(&self, left: &[u8], right: &[u8]) -> Ordering {
        if self.is_reverse { right.cmp(left) } else { left.cmp(right) }
    }

    /// Returns whether the scan ends before it reaches `key`.
    pub(crate) fn ends_before(&self, key: &[u8]) -> bool {
        if self.is_reverse { key < self.start } else { key >= self.end }
    }

    /// Takes the next item of an ascending sequence in the direction of the scan.
    pub(crate) fn take_next<I: DoubleEndedIterator>(&self, items: &mut I) -> Option<I::Item> {
        if self.is_reverse { items.next_back() } else { items.next() }
    }
}

/// Derives a much shorter *excerpt* from a row's key and value, or returns `None`. It may receive any row of a keyspace.
pub type ExcerptBuilder = fn(key: &[u8], value: &[u8]) -> Option<Vec<u8>>;

/// Lets a read return an excerpt instead of a large value. All reads of a keyspace must have the same `build`.
#[derive(Clone, Copy)]
pub struct ExcerptRequest<'a> {
    pub build: ExcerptBuilder,
    /// Returns whether an excerpt has everything that the reader needs.
    pub is_sufficient: &'a dyn Fn(&[u8]) -> bool,
}

/// Receives a key and its value.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) + 'a;

/// A compressed, checksummed part of a keyspace.
pub struct ExportChunk {
    pub data: Bytes,
    /// Resumes the export. `None` after the last chunk.
    pub next_position: Option<Bytes>,
}

/// An immutable view of one keyspace. It retains the replaced values that it can see, and the segments that hold them.
pub trait Snapshot: Send + Sync {
    fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError>;

    /// Like `get`, but may return a sufficient excerpt of the value, which then stays in memory instead of the value.
    fn get_excerpt(&self, key: &[u8], _: ExcerptRequest<'_>, mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        self.get(key, mode)
    }

    /// Appends to `rows`, and may stop after the row with which they reach `max_bytes`. Returns true only if the range has
    /// no further row, and false only after at least one row, unless `range.limit` is 0.
    fn scan_batch(
        &self,
        range: ScanRange<'_>,
        max_bytes: usize,
        mode: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError>;

    /// For rows that are known to be small. Appends to `rows`. Fewer than `range.limit` means that the range is exhausted.
    fn scan(&self, range: ScanRange<'_>, mode: ReadMode, rows: &mut Vec<(Bytes, Bytes)>) -> Result<(), ReadError> {
        self.scan_batch(range, usize::MAX, mode, rows).map(drop)
    }

    /// Like `scan`, but lends the rows, which is faster for many small ones, and adds none to a working set. It can fail after
    /// it has visited some.
    fn visit_rows(&self, range: ScanRange<'_>, mode: ReadMode, visit: &mut RowVisitor<'_>) -> Result<(), ReadError> {
        let mut rows = Vec::new();
        self.scan(range, mode, &mut rows).map(|()| rows.iter().for_each(|(key, value)| visit(key, value)))
    }

    /// Estimates the uncompressed bytes of the live keys and values.
    fn estimate_size_bytes(&self, mode: ReadMode) -> Result<u64, ReadError>;

    /// Estimates the keyspace's part of `Engine::get_shard_live_bytes` after the next checkpoint. Blocks.
    fn estimate_stored_bytes(&self) -> Result<u64, ReadError> {
        self.estimate_size_bytes(ReadMode::Blocking)
    }

    /// Returns whether the owner should drop the snapshot, because it is among the oldest of those that together retain too
    /// much disk space or memory. In the latter case its reads may fail with `Unavailable` from now on.
    fn is_revoked(&self) -> bool {
        false
    }

    /// Makes the memory limit revoke this snapshot only after all without priority. For owners that would repeat their work.
    fn raise_priority(&self) {}

    /// Blocks. Ingesting all chunks in order into an empty keyspace reproduces this snapshot.
    fn export_chunk(&self, position: Option<Bytes>, target_bytes: usize) -> Result<ExportChunk, ReadError>;
}
