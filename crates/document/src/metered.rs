//! Loops over data of a user's choice, which report their work as they go and reserve their memory first.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::{ArrayWriter, CowValue, Document, Environment, MemoryReservation, OwnedValue, Result, Scope, Value};

/// A sort that is estimated to take no longer is one call of the standard library.
const MAX_UNINTERRUPTED_SORT_NS: usize = 250_000;
/// A longer sort merges runs of at most `2^MAX_RUN_LENGTH_LOG` items.
const MAX_RUN_LENGTH_LOG: usize = 13;
/// An element's type, index and fixed-size part.
const MAX_ELEMENT_OVERHEAD_BYTES: usize = 32;

impl Environment<'_> {
    /// Sorts stably. `measure_item` bounds the nanoseconds of a comparison with an item.
    pub fn sort_items<T>(
        &self,
        items: &mut [T],
        measure_item: impl Fn(&T) -> usize,
        compare: impl Fn(&T, &T) -> Ordering,
    ) -> Result<()> {
        if items.len() < 2 {
            return Ok(());
        }
        let estimate_sort_ns =
            |items: &[T]| items.iter().map(&measure_item).sum::<usize>() * items.len().ilog2() as usize;
        if items.len() <= 1 << MAX_RUN_LENGTH_LOG
            && let duration_ns @ ..=MAX_UNINTERRUPTED_SORT_NS = estimate_sort_ns(items)
        {
            self.charge_work(duration_ns)?;
            items.sort_by(compare);
            return Ok(());
        }
        let run_length = (MAX_UNINTERRUPTED_SORT_NS / (MAX_RUN_LENGTH_LOG * measure_item(&items[0])))
            .clamp(2, 1 << MAX_RUN_LENGTH_LOG);
        for run in items.chunks_mut(run_length) {
            self.charge_work(estimate_sort_ns(run))?;
            run.sort_by(&compare);
        }
        self.merge_runs(items, run_length, |left, right| {
            self.charge_work(measure_item(left)).map(|()| compare(left, right))
        })
    }

    /// Sorts stably, if each chunk of `run_length` items is sorted. `compare` must report its own work.
    pub(crate) fn merge_runs<T>(
        &self,
        items: &mut [T],
        mut run_length: usize,
        compare: impl Fn(&T, &T) -> Result<Ordering>,
    ) -> Result<()> {
        let mut memory = self.create_reservation();
        memory.grow(2 * size_of::<u32>() * items.len())?;
        // Only indexes are merged, so that an error loses no item.
        let mut order: Vec<u32> = (0..items.len() as u32).collect();
        let mut merged = Vec::with_capacity(items.len());
        while run_length < items.len() {
            for pair in order.chunks(2 * run_length) {
                let (mut left, mut right) = pair.split_at(run_length.min(pair.len()));
                let is_less = |first: u32, second: u32| {
                    Ok(compare(&items[first as usize], &items[second as usize])?.is_lt()) as Result<bool>
                };
                if !right.is_empty() && is_less(right[0], left[left.len() - 1])? {
                    while let (&[left_index, ..], &[right_index, ..]) = (left, right) {
                        let source = if is_less(right_index, left_index)? { &mut right } else { &mut left };
                        merged.extend(source.split_off_first());
                    }
                }
                merged.extend_from_slice(left);
                merged.extend_from_slice(right);
            }
            std::mem::swap(&mut order, &mut merged);
            merged.clear();
            run_length *= 2;
        }
        self.apply_permutation(items, order)
    }

    /// Moves the item at `order[index]` to `index`, by following each cycle of the permutation.
    pub(crate) fn apply_permutation<T>(&self, items: &mut [T], mut order: Vec<u32>) -> Result<()> {
        for start in 0..items.len() {
            let mut index = start;
            loop {
                self.charge_work(10)?;
                let source = std::mem::replace(&mut order[index], index as u32) as usize;
                if source == start || source == index {
                    break;
                }
                items.swap(index, source);
                index = source;
            }
        }
        Ok(())
    }

    /// Sorts `keys`, moves the distinct ones to the front, and returns their number.
    pub fn sort_distinct_keys(&self, keys: &mut [KeyBuffer]) -> Result<usize> {
        self.sort_items(keys, |key| measure_key_comparison(key), KeyBuffer::cmp)?;
        let mut distinct_count = 0;
        for index in 0..keys.len() {
            self.charge_work(measure_key_comparison(&keys[index]))?;
            if distinct_count == 0 || keys[index] != keys[distinct_count - 1] {
                keys.swap(index, distinct_count);
                distinct_count += 1;
            }
        }
        Ok(distinct_count)
    }

    /// Precedes a copy of `size_bytes`, which the caller drops or accounts for before it allocates more.
    #[inline]
    pub fn prepare_copy(&self, size_bytes: usize) -> Result<()> {
        self.check_memory(size_bytes)?;
        self.charge_work(10 + size_bytes / 8)
    }

    /// Collects `values`, which count toward the memory limit until the enclosing `run_scoped` returns.
    pub(crate) fn collect_values<'v>(&self, values: impl Iterator<Item = Value<'v>>) -> Result<Vec<Value<'v>>> {
        values.map(|value| self.charge_retained_value().map(|()| value)).collect()
    }

    #[inline]
    pub(crate) fn charge_retained_value(&self) -> Result<()> {
        self.retain_memory(size_of::<Value<'_>>())?;
        self.charge_work(15)
    }

    pub(crate) fn build_array<'v>(&self, values: impl IntoIterator<Item = Value<'v>>) -> Result<OwnedValue> {
        let mut array = ArrayBuilder::new(self);
        values.into_iter().try_for_each(|value| array.push(value))?;
        Ok(array.into_value())
    }

    pub(crate) fn convert_to_owned(&self, value: CowValue<'_>) -> Result<OwnedValue> {
        if let CowValue::Borrowed(value) = value {
            self.prepare_copy(value.get_payload_bytes())?;
        }
        Ok(value.into_owned())
    }
}

/// Returns the nanoseconds of a bytewise comparison with `key`.
#[inline]
pub fn measure_key_comparison(key: &[u8]) -> usize {
    15 + key.len() / 16
}

/// An array under construction, which counts toward the statement's memory limit.
pub(crate) struct ArrayBuilder<'a> {
    array: ArrayWriter,
    memory: MemoryReservation<'a>,
    environment: &'a Environment<'a>,
}

impl<'a> ArrayBuilder<'a> {
    pub fn new(environment: &'a Environment<'a>) -> Self {
        Self { array: ArrayWriter::default(), memory: environment.create_reservation(), environment }
    }

    /// Starts with the elements of `array`.
    pub fn from_array(array: Document<'_>, environment: &'a Environment<'a>) -> Result<Self> {
        let mut memory = environment.create_reservation();
        memory.grow(array.as_bytes().len())?;
        environment.charge_work(array.as_bytes().len() / 2)?;
        Ok(Self { array: ArrayWriter::from_array(array), memory, environment })
    }

    #[inline(always)]
    pub fn push(&mut self, value: Value<'_>) -> Result<()> {
        let payload_bytes = value.get_payload_bytes();
        self.memory.resize(self.array.get_size_bytes() + MAX_ELEMENT_OVERHEAD_BYTES + payload_bytes)?;
        self.environment.charge_work(15 + payload_bytes / 8)?;
        self.array.push(value);
        Ok(())
    }

    /// Also accounts for the memory of `value` itself.
    #[inline(always)]
    pub fn push_computed(&mut self, value: &CowValue<'_>) -> Result<()> {
        let mut memory = self.environment.create_reservation();
        memory.grow(value.get_heap_bytes())?;
        self.push(value.as_value())
    }

    pub fn into_value(self) -> OwnedValue {
        self.array.into_value()
    }
}

/// A set of values under the scope's equality, which counts toward the statement's memory limit.
pub(crate) struct ValueSet<'a> {
    scope: &'a Scope<'a>,
    keys: BTreeSet<KeyBuffer>,
    memory: MemoryReservation<'a>,
}

impl<'a> ValueSet<'a> {
    pub fn new(scope: &'a Scope<'a>) -> Self {
        Self { scope, keys: BTreeSet::new(), memory: scope.environment.create_reservation() }
    }

    pub fn from_array(array: Document<'_>, scope: &'a Scope<'a>) -> Result<Self> {
        let mut set = Self::new(scope);
        for value in array.iter_values() {
            set.insert(value)?;
        }
        Ok(set)
    }

    fn charge_lookup(&self, key: &[u8]) -> Result<()> {
        self.scope.environment.charge_work(8 * measure_key_comparison(key))
    }

    /// Returns whether `value` is new.
    pub fn insert(&mut self, value: Value<'_>) -> Result<bool> {
        let key = self.scope.encode_key(value)?;
        self.charge_lookup(&key)?;
        // The nodes of a B-tree are about two thirds full.
        let size_bytes = size_of::<KeyBuffer>() * 3 / 2 + measure_heap_bytes(&key);
        let is_new = self.keys.insert(key);
        if is_new {
            self.memory.grow(size_bytes)?;
        }
        Ok(is_new)
    }

    pub fn contains(&self, value: Value<'_>) -> Result<bool> {
        self.contains_key(&self.scope.encode_key(value)?)
    }

    fn contains_key(&self, key: &KeyBuffer) -> Result<bool> {
        self.charge_lookup(key).map(|()| self.keys.contains(key))
    }

    pub fn is_subset(&self, other: &Self) -> Result<bool> {
        crate::filter::try_all(&self.keys, |key| other.contains_key(key))
    }
}
