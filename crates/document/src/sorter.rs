//! Stable in-memory sorts by encoded key, for documents and for the elements of arrays.

use std::cmp::Ordering;

use bytes::Bytes;

use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::path::get_nested_element;
use crate::{Environment, KeyPattern, MemoryReservation, Result, Scope, Value, measure_key_comparison};

/// No storage buffer that several rows share is larger.
const MAX_SHARED_BUFFER_BYTES: usize = 1 << 20;

/// Returns `document` in a form that retains about its length, instead of the storage block that it may be a slice of.
pub fn detach_document(document: Bytes) -> Bytes {
    if document.len() < MAX_SHARED_BUFFER_BYTES { Bytes::copy_from_slice(&document) } else { document }
}

/// Keeps the `limit` items with the lowest keys, in memory proportional to `limit`.
pub struct Sorter<'a, T> {
    environment: &'a Environment<'a>,
    limit: usize,
    /// The key, the item, and the memory reserved for both.
    entries: Vec<(KeyBuffer, T, usize)>,
    /// The first `limit` entries are sorted, so the last of them bounds the keys that can still qualify.
    has_threshold: bool,
    memory: MemoryReservation<'a>,
}

impl<'a, T> Sorter<'a, T> {
    pub fn new(environment: &'a Environment<'a>, limit: usize) -> Self {
        Self { environment, limit, entries: Vec::new(), has_threshold: false, memory: environment.create_reservation() }
    }

    pub(crate) fn get_limit(&self) -> usize {
        self.limit
    }

    pub(crate) fn get_item_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns false if `push` would discard an item with `key`.
    pub fn accepts_key(&self, key: &KeyBuffer) -> bool {
        self.limit > 0 && !(self.has_threshold && *key >= self.entries[self.limit - 1].0)
    }

    pub fn push(&mut self, key: KeyBuffer, item: T, item_bytes: usize) -> Result<()> {
        if !self.accepts_key(&key) {
            return Ok(());
        }
        let size_bytes = size_of::<(KeyBuffer, T, usize)>() + measure_heap_bytes(&key) + item_bytes;
        self.memory.grow(size_bytes)?;
        self.entries.push((key, item, size_bytes));
        if self.entries.len() >= self.limit.saturating_mul(2) {
            self.sort_and_truncate()?;
            self.has_threshold = true;
        }
        Ok(())
    }

    fn sort_and_truncate(&mut self) -> Result<()> {
        let (environment, mut memory) = (self.environment, self.environment.create_reservation());
        memory.grow((size_of::<AbbreviatedKey>() + size_of::<u32>()) * self.entries.len())?;
        environment.charge_work(5 * self.entries.len())?;
        let mut keys: Vec<_> =
            self.entries.iter().zip(0..).map(|(entry, index)| AbbreviatedKey::new(&entry.0, index)).collect();
        let get_full_key = |key: &AbbreviatedKey| &self.entries[key.get_index() as usize].0;
        environment.sort_items(
            &mut keys,
            |key| {
                if key.is_truncated() {
                    measure_key_comparison(get_full_key(key))
                } else {
                    AbbreviatedKey::COMPARISON_NS
                }
            },
            |left, right| match left.get_prefix().cmp(&right.get_prefix()) {
                Ordering::Equal if left.is_truncated() => get_full_key(left).cmp(get_full_key(right)),
                ordering => ordering,
            },
        )?;
        environment.apply_permutation(&mut self.entries, keys.iter().map(AbbreviatedKey::get_index).collect())?;
        let kept_count = self.limit.min(self.entries.len());
        self.memory.shrink(self.entries.drain(kept_count..).map(|entry| entry.2).sum());
        Ok(())
    }

    /// Returns the items in order. Each releases the reservation of its heap memory when it is yielded.
    pub fn into_sorted(mut self) -> Result<impl ExactSizeIterator<Item = T>> {
        self.sort_and_truncate()?;
        let mut memory = self.memory;
        Ok(self.entries.into_iter().map(move |(_, item, size_bytes)| {
            memory.shrink(size_bytes - size_of::<(KeyBuffer, T, usize)>());
            item
        }))
    }
}

/// A key's first bytes, its length and its entry's index. A sort moves and compares these much faster than entries.
struct AbbreviatedKey(u128);

impl AbbreviatedKey {
    const PREFIX_BYTES: usize = 11;
    const COMPARISON_NS: usize = 3;

    #[inline]
    fn new(key: &[u8], index: u32) -> Self {
        let (mut bytes, length) = ([0; 16], key.len().min(Self::PREFIX_BYTES));
        bytes[..length].copy_from_slice(&key[..length]);
        // The length orders keys that differ only in trailing zeros.
        bytes[Self::PREFIX_BYTES] = key.len().min(Self::PREFIX_BYTES + 1) as u8;
        Self(u128::from_be_bytes(bytes) | u128::from(index))
    }

    /// Prefixes that differ have the order of their keys.
    #[inline]
    fn get_prefix(&self) -> u128 {
        self.0 >> u32::BITS
    }

    #[inline]
    fn is_truncated(&self) -> bool {
        usize::from(self.get_prefix() as u8) > Self::PREFIX_BYTES
    }

    #[inline]
    fn get_index(&self) -> u32 {
        self.0 as u32
    }
}

/// The order of `$push`'s `$sort` and of `$sortArray`. Unlike a sort of documents, it does not expand arrays.
#[derive(Clone)]
pub(crate) enum ElementOrder<'a> {
    Values { is_descending: bool },
    Fields(KeyPattern<'a>),
}

impl<'a> ElementOrder<'a> {
    pub fn parse(specification: Value<'a>) -> Result<Self> {
        match (specification, specification.to_exact_integer()) {
            (_, Some(direction @ (1 | -1))) => Ok(Self::Values { is_descending: direction < 0 }),
            (Value::Document(fields), _) if !fields.is_empty() => KeyPattern::parse_sort(fields)
                .map(Self::Fields)
                .map_err(|error| build_error!(BadValue, "{}", error.message)),
            _ => fail!(BadValue, "an array's sort order must be 1, -1 or a key pattern, but is {specification}"),
        }
    }

    pub fn sort_values<'v, 's, I: Iterator<Item = Value<'v>>>(
        &self,
        values: I,
        scope: &Scope<'s>,
    ) -> Result<impl ExactSizeIterator<Item = Value<'v>> + use<'v, 's, I>> {
        let mut sorter = Sorter::new(scope.environment, usize::MAX);
        for value in values {
            let mut key = KeyBuffer::new();
            match self {
                Self::Values { is_descending } => scope.append_key(&mut key, value, *is_descending)?,
                Self::Fields(pattern) => {
                    for field in &pattern.fields {
                        scope.environment.charge_work((value.get_payload_bytes() + field.path.len()) / 16)?;
                        let child = get_nested_element(value.as_document().unwrap_or_default(), field.path);
                        scope.append_key(&mut key, child.replace_missing(Value::Null), field.is_descending)?;
                    }
                }
            }
            sorter.push(key, value, 0)?;
        }
        sorter.into_sorted()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn sort_stably_by_keys_of_any_length() {
        let (cache, random) = (Default::default(), &mut SmallRng::seed_from_u64(1));
        let environment = Environment::new(0, 0, usize::MAX, &cache, &|_| Ok(()));
        for (item_count, limit) in [(0, 1), (100, usize::MAX), (3000, 40), (20_000, usize::MAX)] {
            let mut generate_key =
                || (0..random.random_range(0..15)).map(|_| random.random_ratio(1, 8).into()).collect();
            let keys: Vec<KeyBuffer> = (0..item_count).map(|_| generate_key()).collect();
            let mut sorter = Sorter::new(&environment, limit);
            keys.iter().enumerate().for_each(|(index, key)| sorter.push(key.clone(), index, 0).unwrap());
            let mut expected_indexes = Vec::from_iter(0..item_count);
            expected_indexes.sort_by_key(|&index| &keys[index]);
            expected_indexes.truncate(limit);
            assert_eq!(Vec::from_iter(sorter.into_sorted().unwrap()), expected_indexes);
        }
    }
}
