//! The visible and the durable contents of one simulated file.

use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// The unit that a crash keeps or loses as a whole.
const SECTOR_BYTES: u64 = 512;
/// The unit of copy-on-write.
const PAGE_BYTES: usize = 4096;

/// A sparse byte array. Missing pages, and bytes beyond `length`, are zero.
#[derive(Clone, Default)]
pub(super) struct Contents {
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES]>>,
    pub length: u64,
}

/// Yields the page index, the range within that page and the range within the buffer for each page of an access.
fn split_into_pages(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut buffer_start = 0;
    std::iter::from_fn(move || {
        let position = offset + buffer_start as u64;
        let page_start = position as usize % PAGE_BYTES;
        let byte_count = (PAGE_BYTES - page_start).min(length - buffer_start);
        let buffer_range = buffer_start..buffer_start + byte_count;
        buffer_start += byte_count;
        (byte_count > 0).then_some((position / PAGE_BYTES as u64, page_start..page_start + byte_count, buffer_range))
    })
}

impl Contents {
    pub fn read(&self, buffer: &mut [u8], offset: u64) {
        for (page_index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            match self.pages.get(&page_index) {
                Some(page) => buffer[buffer_range].copy_from_slice(&page[page_range]),
                None => buffer[buffer_range].fill(0),
            }
        }
    }

    fn write(&mut self, buffer: &[u8], offset: u64) {
        for (page_index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            let source = &buffer[buffer_range];
            if source == [0; PAGE_BYTES] {
                self.pages.remove(&page_index);
            } else {
                let page = self.pages.entry(page_index).or_insert_with(|| Arc::new([0; PAGE_BYTES]));
                Arc::make_mut(page)[page_range].copy_from_slice(source);
            }
            self.length = self.length.max(offset + buffer.len() as u64);
        }
    }

    fn set_length(&mut self, length: u64) {
        self.pages.split_off(&length.div_ceil(PAGE_BYTES as u64));
        if let Some(page) = self.pages.get_mut(&(length / PAGE_BYTES as u64)) {
            Arc::make_mut(page)[length as usize % PAGE_BYTES..].fill(0);
        }
        self.length = length;
    }
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub visible: Contents,
    durable: Contents,
    unsynced_sectors: BTreeSet<u64>,
    /// The smallest length that the file was truncated to since the last sync.
    unsynced_truncation: Option<u64>,
    /// Whether a failed sync has made `durable` differ from `visible` outside `unsynced_sectors`.
    has_lost_sectors: bool,
    pub handle_count: u32,
}

impl Inode {
    pub fn write(&mut self, buffer: &[u8], offset: u64) {
        self.visible.write(buffer, offset);
        self.unsynced_sectors.extend(offset / SECTOR_BYTES..(offset + buffer.len() as u64).div_ceil(SECTOR_BYTES));
    }

    pub fn set_length(&mut self, length: u64) {
        if length < self.visible.length {
            self.unsynced_truncation = Some(self.unsynced_truncation.map_or(length, |previous| previous.min(length)));
        }
        self.visible.set_length(length);
    }

    pub fn sync(&mut self) {
        if self.has_lost_sectors {
            self.persist(|| true);
        } else {
            self.durable = self.visible.clone();
            self.unsynced_sectors.clear();
            self.unsynced_truncation = None;
        }
    }

    pub fn discard_unsynced_sectors(&mut self) {
        self.unsynced_sectors.clear();
        self.has_lost_sectors = true;
    }

    pub fn crash(&mut self, random: &mut impl Rng, survival_probability: f64) {
        self.persist(|| random.random_bool(survival_probability));
        *self = Self { visible: self.durable.clone(), durable: std::mem::take(&mut self.durable), ..Self::default() };
    }

    pub fn flip_bit(&mut self, offset: u64, bit_index: u8) {
        assert!(offset < self.visible.length, "offset={offset} is beyond length={}", self.visible.length);
        for contents in [&mut self.visible, &mut self.durable] {
            if offset < contents.length {
                let mut byte = [0];
                contents.read(&mut byte, offset);
                contents.write(&[byte[0] ^ (1 << bit_index)], offset);
            }
        }
    }

    /// Makes the new length and each unsynced sector durable if `should_persist` returns `true` for it.
    fn persist(&mut self, mut should_persist: impl FnMut() -> bool) {
        let truncation = self.unsynced_truncation.take();
        if should_persist() {
            self.durable.set_length(truncation.unwrap_or(self.visible.length));
            self.durable.length = self.visible.length;
        }
        let common_length = self.durable.length.min(self.visible.length);
        for sector_index in std::mem::take(&mut self.unsynced_sectors) {
            let offset = sector_index * SECTOR_BYTES;
            if offset < common_length && should_persist() {
                let sector = &mut [0; SECTOR_BYTES as usize][..SECTOR_BYTES.min(common_length - offset) as usize];
                self.visible.read(sector, offset);
                self.durable.write(sector, offset);
            }
        }
    }
}
