//! A sorted, copy-on-write map of changed rows.
//!
//! It is a B+ tree without removal, because a delete is a row too. With thousands of maps, nearly every node that a
//! search visits misses the CPU cache. Nodes therefore hold the start of each key inline and are searched linearly,
//! which loads their cache lines in parallel. `journal/storage/storage-engine.md` compares it with `imbl::OrdMap`.
//!
//! A key can have several rows, with different versions. A *view* at one version sees the newest row up to that.

use crate::ScanRange;
use crate::key_prefix::{KeyPrefix, PREFIX_BYTES};
use arrayvec::ArrayVec;
use bytes::Bytes;
use hearthdb_base::cpu_cache::prefetch_memory;
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

const NODE_CAPACITY: usize = 16;
pub(crate) const NODE_BYTES: usize = size_of::<Node>();
/// Nodes are about two thirds full.
pub(crate) const ROW_OVERHEAD_BYTES: usize = NODE_BYTES * 3 / (2 * NODE_CAPACITY);

const TOMBSTONE_FLAG: u32 = 1 << 31;

pub(crate) type Version = u32;

/// Returns whether one of the ascending `views` is in `versions`.
pub(crate) fn has_view_in(views: &[Version], versions: Range<Version>) -> bool {
    views.get(views.partition_point(|view| *view < versions.start)).is_some_and(|view| *view < versions.end)
}

/// A key with a value or a tombstone.
#[derive(Clone)]
pub(crate) struct Row {
    /// The key, followed by the value.
    data: Bytes,
    /// With `TOMBSTONE_FLAG`.
    key_length: u32,
    version: Version,
    /// The replaced rows that a view may see, oldest first.
    older_rows: Option<Arc<Vec<Row>>>,
}

impl Row {
    pub fn new(data: Bytes, key_length: usize, is_tombstone: bool) -> Self {
        let key_length = key_length as u32 | if is_tombstone { TOMBSTONE_FLAG } else { 0 };
        Self { data, key_length, version: 0, older_rows: None }
    }

    pub fn copy_from(key: &[u8], value: Option<&[u8]>) -> Self {
        Self::new([key, value.unwrap_or_default()].concat().into(), key.len(), value.is_none())
    }

    fn get_key_length(&self) -> usize {
        (self.key_length & !TOMBSTONE_FLAG) as usize
    }

    fn has_value(&self) -> bool {
        self.key_length & TOMBSTONE_FLAG == 0
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_key(&self) -> &[u8] {
        &self.data[..self.get_key_length()]
    }

    pub fn get_value(&self) -> Option<&[u8]> {
        self.has_value().then(|| &self.data[self.get_key_length()..])
    }

    pub fn share_key(&self) -> Bytes {
        self.data.slice(..self.get_key_length())
    }

    pub fn share_value(&self) -> Option<Bytes> {
        // The data loads while the reference count does.
        prefetch_memory(&*self.data);
        self.has_value().then(|| self.data.slice(self.get_key_length()..))
    }

    fn get_older_rows(&self) -> &[Row] {
        self.older_rows.as_deref().map_or(&[], Vec::as_slice)
    }

    #[inline]
    fn find_visible_row(&self, view: Version) -> Option<&Row> {
        if self.version <= view {
            return Some(self);
        }
        let older_rows = self.get_older_rows();
        older_rows[..older_rows.partition_point(|row| row.version <= view)].last()
    }

    /// Keeps the older rows that one of `views` sees. Discards others whenever they have doubled.
    fn replace_row(&mut self, newer: Row, views: &[Version]) {
        let mut replaced = std::mem::replace(self, newer);
        if !has_view_in(views, 0..self.version) {
            return;
        }
        self.older_rows = replaced.older_rows.take();
        if has_view_in(views, replaced.version..self.version) {
            let rows = Arc::make_mut(self.older_rows.get_or_insert_default());
            if rows.len() == rows.capacity() {
                let ends = Vec::from_iter(rows.iter().skip(1).chain([&replaced]).map(Row::get_version));
                let mut ends = ends.into_iter();
                rows.retain(|row| ends.next().is_some_and(|end| has_view_in(views, row.version..end)));
                rows.reserve_exact(rows.len() + 1);
            }
            rows.push(replaced);
        }
    }
}

#[derive(Clone, Default)]
struct Node {
    prefixes: ArrayVec<KeyPrefix, NODE_CAPACITY>,
    /// In a branch, row `i` has only the first key of child `i + 1`, and only if its prefix does not hold all of it.
    rows: ArrayVec<Row, NODE_CAPACITY>,
    /// Empty in a leaf.
    children: ArrayVec<Arc<Node>, { NODE_CAPACITY + 1 }>,
    /// No row below this node has a lower version, so a scan for an earlier view skips it.
    min_version: Version,
}

/// The upper part of a node that became full, and the key that separates it.
type Split = (KeyPrefix, Row, Arc<Node>);

impl Node {
    /// Returns the index of the first row that is not less than `key`, and whether it is equal.
    fn find_row(&self, prefix: &KeyPrefix, key: &[u8]) -> (usize, bool) {
        prefetch_memory(self);
        let mut index = self.prefixes.iter().filter(|other| other.is_less(prefix)).count();
        while self.prefixes.get(index) == Some(prefix) {
            match if key.len() < PREFIX_BYTES { Ordering::Equal } else { self.rows[index].get_key().cmp(key) } {
                Ordering::Less => index += 1,
                order => return (index, order.is_eq()),
            }
        }
        (index, false)
    }

    fn find_child(&self, prefix: &KeyPrefix, key: &[u8]) -> usize {
        let (index, is_equal) = self.find_row(prefix, key);
        index + usize::from(is_equal)
    }

    /// `height` is 0 for a leaf. Subtracts a replaced row from `size_bytes`.
    fn insert(
        &mut self,
        height: u32,
        prefix: KeyPrefix,
        row: Row,
        views: &[Version],
        size_bytes: &mut usize,
    ) -> Option<Split> {
        self.min_version = self.min_version.min(row.version);
        let (index, prefix, row) = if height == 0 {
            let (index, is_equal) = self.find_row(&prefix, row.get_key());
            if is_equal {
                *size_bytes -= self.rows[index].data.len();
                self.rows[index].replace_row(row, views);
                return None;
            }
            (index, prefix, row)
        } else {
            let index = self.find_child(&prefix, row.get_key());
            let (prefix, row, child) =
                Arc::make_mut(&mut self.children[index]).insert(height - 1, prefix, row, views, size_bytes)?;
            self.children.insert(index + 1, child);
            (index, prefix, row)
        };
        self.prefixes.insert(index, prefix);
        self.rows.insert(index, row);
        // Splitting at the new row leaves nodes full under ascending inserts.
        self.rows.is_full().then(|| self.split_at(index.max(NODE_CAPACITY / 2)))
    }

    fn split_at(&mut self, index: usize) -> Split {
        let (prefix, is_leaf) = (self.prefixes[index], self.children.is_empty());
        let key = self.rows[index].get_key();
        let separator = Row::copy_from(if key.len() < PREFIX_BYTES { &[] } else { key }, None);
        let skip_count = usize::from(!is_leaf);
        let mut upper = Self {
            prefixes: self.prefixes.drain(index..).skip(skip_count).collect(),
            rows: self.rows.drain(index..).skip(skip_count).collect(),
            children: if is_leaf { ArrayVec::new() } else { self.children.drain(index + 1..).collect() },
            min_version: 0,
        };
        (self.min_version, upper.min_version) = (self.compute_min_version(), upper.compute_min_version());
        (prefix, separator, Arc::new(upper))
    }

    fn compute_min_version(&self) -> Version {
        let min_version = match self.children.is_empty() {
            true => self.rows.iter().map(|row| row.get_older_rows().first().unwrap_or(row).version).min(),
            false => self.children.iter().map(|child| child.min_version).min(),
        };
        min_version.expect("a split leaves no empty node")
    }
}

#[derive(Clone, Default)]
pub(crate) struct RowMap {
    root: Option<Arc<Node>>,
    /// The number of branches on the path to a leaf.
    height: u32,
    /// That of the view for which the map is read.
    visible_version: Version,
    size_bytes: usize,
}

impl RowMap {
    pub fn with_visible_version(self, visible_version: Version) -> Self {
        Self { visible_version, ..self }
    }

    /// Returns the bytes of the keys and their newest values.
    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes as u64
    }

    /// For a map without versions.
    pub fn insert(&mut self, row: Row) {
        self.insert_version(row, 0, &[]);
    }

    /// `version` must be the newest of its key. `views` is ascending, and must have each earlier version that will be read.
    pub fn insert_version(&mut self, mut row: Row, version: Version, views: &[Version]) {
        row.version = version;
        self.size_bytes += row.data.len();
        let root = Arc::make_mut(self.root.get_or_insert_default());
        let split = root.insert(self.height, KeyPrefix::new(row.get_key()), row, views, &mut self.size_bytes);
        if let Some((prefix, separator, upper)) = split {
            let (prefixes, rows) = (ArrayVec::from_iter([prefix]), ArrayVec::from_iter([separator]));
            let children = self.root.take().into_iter().chain([upper]).collect();
            self.root = Some(Arc::new(Node { prefixes, rows, children, min_version: 0 }));
            self.height += 1;
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<&Row> {
        let (mut node, prefix) = (self.root.as_ref()?, KeyPrefix::new(key));
        for _ in 0..self.height {
            node = &node.children[node.find_child(&prefix, key)];
        }
        let (index, is_equal) = node.find_row(&prefix, key);
        if is_equal { node.rows[index].find_visible_row(self.visible_version) } else { None }
    }

    /// Yields the rows of all views, ascending by key and then by version.
    pub fn iterate_versions(&self) -> impl Iterator<Item = &Row> {
        let newest_rows = RowCursor { visible_version: Version::MAX, ..self.iterate_from(&[]) };
        newest_rows.flat_map(|row| row.get_older_rows().iter().chain([row]))
    }

    pub fn iterate_from<'a>(&'a self, start: &[u8]) -> RowCursor<'a> {
        self.seek(start, false)
    }

    pub fn iterate_range<'a>(&'a self, range: ScanRange<'a>) -> RowCursor<'a> {
        let (origin, bound) = if range.is_reverse { (range.end, range.start) } else { (range.start, range.end) };
        let mut cursor = self.seek(origin, range.is_reverse);
        cursor.bound = Some((KeyPrefix::new(bound), bound));
        cursor.apply_bound();
        cursor
    }

    /// Returns the rows from `key` on, or those before it in descending order.
    fn seek<'a>(&'a self, key: &[u8], is_reverse: bool) -> RowCursor<'a> {
        let (leaf_depth, visible_version) = (self.height as usize + 1, self.visible_version);
        let mut cursor = RowCursor { path: SmallVec::new(), leaf_depth, visible_version, is_reverse, bound: None };
        let (Some(mut node), prefix) = (self.root.as_deref(), KeyPrefix::new(key)) else { return cursor };
        for _ in 0..self.height {
            let index = node.find_child(&prefix, key);
            cursor.path.push((node, if is_reverse { 0..index } else { index + 1..node.children.len() }));
            node = &node.children[index];
        }
        let (index, _) = node.find_row(&prefix, key);
        cursor.path.push((node, if is_reverse { 0..index } else { index..node.prefixes.len() }));
        cursor
    }
}

pub(crate) struct RowCursor<'a> {
    /// From the root down, each node and its children or rows that remain.
    path: SmallVec<[(&'a Node, Range<usize>); 5]>,
    leaf_depth: usize,
    visible_version: Version,
    is_reverse: bool,
    /// The key at which the range ends: exclusive going forward, inclusive in reverse.
    bound: Option<(KeyPrefix, &'a [u8])>,
}

impl RowCursor<'_> {
    /// Called on entering a leaf. If the range ends there, drops everything beyond its end.
    fn apply_bound(&mut self) {
        let (Some((prefix, key)), Some((leaf, rows))) = (&self.bound, self.path.last().cloned()) else { return };
        let (index, _) = leaf.find_row(prefix, key);
        let is_last_leaf = if self.is_reverse { index > 0 } else { index < leaf.prefixes.len() };
        if is_last_leaf {
            self.path.clear();
            self.leaf_depth = 1;
            self.path.push((leaf, if self.is_reverse { index..rows.end } else { rows.start..index }));
        }
        let remaining_rows = self.path.last().and_then(|(_, rows)| leaf.rows.get(rows.clone()));
        remaining_rows.into_iter().flatten().for_each(|row| prefetch_memory(row.get_key()));
    }
}

impl<'a> Iterator for RowCursor<'a> {
    type Item = &'a Row;

    fn next(&mut self) -> Option<&'a Row> {
        loop {
            let depth = self.path.len();
            let (node, remaining) = self.path.last_mut()?;
            match (*node, if self.is_reverse { remaining.next_back() } else { remaining.next() }) {
                (_, None) => self.path.truncate(depth - 1),
                (leaf, Some(index)) if depth == self.leaf_depth => {
                    if let Some(row) = leaf.rows[index].find_visible_row(self.visible_version) {
                        return Some(row);
                    }
                }
                (branch, Some(index)) if branch.children[index].min_version > self.visible_version => {}
                (branch, Some(index)) => {
                    let (child, is_leaf) = (&*branch.children[index], depth + 1 == self.leaf_depth);
                    self.path.push((child, 0..child.prefixes.len() + usize::from(!is_leaf)));
                    if is_leaf {
                        self.apply_bound();
                    }
                }
            }
        }
    }
}
