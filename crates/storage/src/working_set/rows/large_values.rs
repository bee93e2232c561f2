//! The values of one working set that have allocations of their own.
//!
//! In the set's buffer they would make every growth copy all of them. Here a read shares one instead of copying it.

use super::round_to_size_class;
use bytes::Bytes;

/// The reference count, which the first read allocates.
const VALUE_OVERHEAD_BYTES: usize = 32;

const IS_LARGE: u16 = 1 << 15;

/// The index of a value.
#[derive(Clone, Copy)]
pub(super) struct ValueId(usize);

/// The length of a small value, or `IS_LARGE` and the index of a large one.
#[derive(Clone, Copy)]
pub(super) struct ValueLocation(u16);

impl ValueLocation {
    pub fn from_small_length(length: usize) -> Self {
        Self(length as u16)
    }

    /// Returns 0 if the value is large.
    pub fn get_small_length(self) -> usize {
        if self.0 & IS_LARGE == 0 { self.0.into() } else { 0 }
    }

    pub fn get_large_id(self) -> Option<ValueId> {
        (self.0 & IS_LARGE != 0).then_some(ValueId(usize::from(self.0 & !IS_LARGE)))
    }
}

#[derive(Default)]
pub(super) struct LargeValues {
    /// An empty element is free.
    values: Vec<Bytes>,
    value_bytes: usize,
}

fn compute_allocated_bytes(value: &[u8]) -> usize {
    round_to_size_class(value.len()) + VALUE_OVERHEAD_BYTES
}

impl LargeValues {
    pub fn get_memory_bytes(&self) -> usize {
        self.value_bytes + self.values.capacity() * size_of::<Bytes>()
    }

    pub fn get_value(&self, id: ValueId) -> &Bytes {
        &self.values[id.0]
    }

    /// `value` must not be empty.
    pub fn add_value(&mut self, value: &[u8]) -> ValueLocation {
        let index = self.values.iter().position(Bytes::is_empty).unwrap_or_else(|| {
            self.values.push(Bytes::new());
            self.values.len() - 1
        });
        self.values[index] = Bytes::copy_from_slice(value);
        self.value_bytes += compute_allocated_bytes(value);
        assert!(index < IS_LARGE.into(), "each value belongs to an entry: index={index}");
        ValueLocation(index as u16 | IS_LARGE)
    }

    pub fn release_free_slots(&mut self) {
        self.values.truncate(self.values.iter().rposition(|value| !value.is_empty()).map_or(0, |index| index + 1));
        self.values.shrink_to(2 * self.values.len());
    }

    pub fn remove_value(&mut self, id: ValueId) {
        self.value_bytes -= compute_allocated_bytes(&std::mem::take(&mut self.values[id.0]));
    }
}
