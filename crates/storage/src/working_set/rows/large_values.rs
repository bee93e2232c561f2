//! The values of one working set that have allocations of their own.
//!
//! In the set's buffer they would make every growth copy all of them. Here a read shares one instead of copying it.

use super::round_to_size_class;
use bytes::Bytes;
use std::num::NonZeroU16;

/// The reference count, which the first read allocates.
const VALUE_OVERHEAD_BYTES: usize = 32;

/// The index of a value, plus one.
#[derive(Clone, Copy)]
pub(super) struct ValueId(NonZeroU16);

impl ValueId {
    fn get_index(self) -> usize {
        usize::from(self.0.get()) - 1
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
        &self.values[id.get_index()]
    }

    /// `value` must not be empty.
    pub fn add_value(&mut self, value: &[u8]) -> ValueId {
        let index = self.values.iter().position(Bytes::is_empty).unwrap_or_else(|| {
            self.values.push(Bytes::new());
            self.values.len() - 1
        });
        self.values[index] = Bytes::copy_from_slice(value);
        self.value_bytes += compute_allocated_bytes(value);
        ValueId(u16::try_from(index + 1).ok().and_then(NonZeroU16::new).expect("each value belongs to an entry"))
    }

    pub fn remove_value(&mut self, id: ValueId) {
        self.value_bytes -= compute_allocated_bytes(&std::mem::take(&mut self.values[id.get_index()]));
    }
}
