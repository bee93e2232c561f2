//! Random access to an array that the body of `$map`, `$filter` or `$reduce` reads once per element, or a stage
//! after `$unwind`.
//!
//! BSON elements can only be read forward, so `$arrayElemAt`, `$slice` or `$size` in such a loop would take quadratic time.
//!
//! # Invariant
//! An array is identified by its address, so a loop's `ArrayOffsets` describes only arrays that outlive the loop: those
//! of the document, and those of variables that are defined outside it. `RepeatedBytes` identifies an array by its offset.

use std::cell::RefCell;
use std::ops::Range;

use super::Node;
use super::operator::Call;
use crate::reader::iter_elements;
use crate::{CowValue, Document, Element, Environment, Result};

/// The offset of every `STRIDE`th element is recorded.
const STRIDE: usize = 4;
const MIN_INDEXED_BYTES: usize = 512;
const MAX_ARRAY_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct ArrayOffsets(RefCell<Vec<IndexedArray>>);

/// The two parts of a `$unwind`'s current output whose arrays are the same in all its outputs for one input document.
#[derive(Default)]
pub(crate) struct RepeatedBytes {
    /// Empty unless later stages are processing an output.
    addresses: [Range<usize>; 2],
    offsets: ArrayOffsets,
}

impl RepeatedBytes {
    /// The caller keeps `parts` allocated and unchanged while `function` runs.
    pub fn run_with_parts<T>(
        environment: &Environment<'_>,
        parts: [Range<*const u8>; 2],
        function: impl FnOnce() -> T,
    ) -> T {
        environment.repeated_bytes.borrow_mut().addresses = parts.map(|part| part.start.addr()..part.end.addr());
        let result = function();
        environment.repeated_bytes.borrow_mut().addresses = Default::default();
        result
    }

    /// Returns the offset of `array` in the concatenation of the parts, if it is in one.
    fn find_offset(&self, array: Document<'_>) -> Option<usize> {
        let (address, [head, tail]) = (array.as_bytes().as_ptr().addr(), &self.addresses);
        let offset = head.contains(&address).then(|| address - head.start);
        offset.or_else(|| tail.contains(&address).then(|| head.len() + address - tail.start))
    }
}

struct IndexedArray {
    /// An address, or an offset in `RepeatedBytes`.
    position: usize,
    element_count: usize,
    offsets: Vec<u32>,
}

impl IndexedArray {
    fn new(array: Document<'_>, position: usize) -> Self {
        let (mut offsets, mut offset, mut element_count) = (Vec::new(), 0, 0);
        for element in array.iter_elements() {
            offsets.extend((element_count % STRIDE == 0).then_some(offset));
            offset += element.bytes.len() as u32;
            element_count += 1;
        }
        Self { position, element_count, offsets }
    }
}

impl<'a> Call<'a> {
    /// Applies `read` to the offsets of `array`, which is the first operand, if a `$unwind` or an enclosing loop can keep them.
    #[inline]
    fn read_offsets<T>(&self, array: Document<'_>, read: impl FnOnce(&IndexedArray) -> T) -> Result<Option<T>> {
        let size_bytes = array.as_bytes().len();
        if size_bytes < MIN_INDEXED_BYTES {
            return Ok(None);
        }
        let repeated_bytes = self.scope.environment.repeated_bytes.borrow();
        let repeated_offset = repeated_bytes.find_offset(array);
        let position = repeated_offset.unwrap_or(array.as_bytes().as_ptr().addr());
        let offsets = match (&self.operands[0], &self.values[0]) {
            _ if repeated_offset.is_some() => Some(&repeated_bytes.offsets),
            (Node::Field(_), CowValue::Borrowed(_)) => self.scope.find_array_offsets(None),
            (Node::Variable { name, .. }, CowValue::Borrowed(_)) => self.scope.find_array_offsets(Some(name)),
            _ => None,
        };
        let Some(mut arrays) = offsets.map(|offsets| offsets.0.borrow_mut()) else { return Ok(None) };
        if let Some(indexed) = arrays.iter().find(|indexed| indexed.position == position) {
            return Ok(Some(read(indexed)));
        }
        if arrays.len() == MAX_ARRAY_COUNT {
            return Ok(None);
        }
        self.scope.environment.check_memory(size_bytes / 2)?;
        self.scope.environment.charge_work(size_bytes / 2)?;
        arrays.push(IndexedArray::new(array, position));
        Ok(arrays.last().map(read))
    }

    /// `array` must be the first operand.
    pub(super) fn count_elements(&self, array: Document<'_>) -> Result<usize> {
        let count = self.read_offsets(array, |indexed| indexed.element_count)?;
        let count_all =
            || self.scope.environment.charge_work(array.as_bytes().len() / 2).map(|()| array.iter_elements().count());
        count.map_or_else(count_all, Ok)
    }

    /// Returns the elements from `index` on. `array` must be the first operand.
    #[inline(always)]
    pub(super) fn iter_elements_from(
        &self,
        array: Document<'a>,
        index: usize,
    ) -> Result<impl Iterator<Item = Element<'a>> + use<'a>> {
        let bytes = array.get_element_bytes();
        let find_position = |indexed: &IndexedArray| {
            (indexed.offsets.get(index / STRIDE).map_or(bytes.len(), |&offset| offset as usize), index % STRIDE)
        };
        let position = if index < STRIDE { None } else { self.read_offsets(array, find_position)? };
        let (offset, skipped_count) = position.unwrap_or((0, index));
        self.scope.environment.charge_work((bytes.len() / 2).min(skipped_count.saturating_mul(5)))?;
        let mut elements = iter_elements(&bytes[offset..]);
        for _ in (0..skipped_count).map_while(|_| elements.next()) {}
        Ok(elements)
    }
}
