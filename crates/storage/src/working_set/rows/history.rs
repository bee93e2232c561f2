//! The values that recent commits have replaced, for the snapshots that precede those commits.
//!
//! Without them, each transaction of a contended database would index all of its unwritten changes to read one row.

use super::Version;
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Range;

/// A read searches all rows.
const MAX_ROW_COUNT: usize = 64;
const MAX_SIZE_BYTES: usize = 128 << 10;

struct ReplacedRow {
    /// Those that have this value.
    versions: Range<Version>,
    key: Box<[u8]>,
    value: Option<Bytes>,
}

impl ReplacedRow {
    fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }
}

#[derive(Default)]
pub(super) struct History {
    /// Oldest first.
    rows: VecDeque<ReplacedRow>,
    pub size_bytes: usize,
}

impl History {
    pub fn add_row(&mut self, key: &[u8], value: Option<Bytes>, versions: Range<Version>) {
        let row = ReplacedRow { versions, key: key.into(), value };
        self.size_bytes += row.get_size_bytes();
        while self.rows.len() >= MAX_ROW_COUNT || self.size_bytes > MAX_SIZE_BYTES {
            self.size_bytes -= self.rows.pop_front().expect("one row is below the bounds").get_size_bytes();
        }
        self.rows.push_back(row);
    }

    pub fn find_row(&self, key: &[u8], version: Version) -> Option<Option<Bytes>> {
        let row = self.rows.iter().rfind(|row| row.versions.contains(&version) && *row.key == *key)?;
        Some(row.value.clone())
    }
}
