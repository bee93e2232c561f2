//! `$unwind`.
//!
//! The outputs for one array differ only in the element and its index. If the other fields are large, all outputs share
//! one buffer, in which only those two are replaced. So a later stage that reads a few fields takes linear time in total.
//!
//! # Invariants
//! - The buffer changes only while no other `Bytes` refers to it. If a later stage keeps an output, the next one is a copy.
//! - The buffer is at most twice as long as any output in it, which bounds the memory that such an output retains.

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;

use super::{DocumentSink, finish_document};
use crate::expression::RepeatedBytes;
use crate::filter::try_all;
use crate::path::{get_nested_field, iter_components, set_nested_field, split_path};
use crate::{Document, Element, Result, Scope, Value};

/// Copying fewer bytes for each element takes less time than preparing a shared buffer.
const MIN_SHARED_BYTES: usize = 1024;

pub(super) struct Unwind<'a> {
    pub path: &'a [u8],
    pub index_path: Option<&'a [u8]>,
    pub preserves_empty: bool,
}

impl Unwind<'_> {
    /// Returns the nonempty array at `path`, if its outputs share a buffer.
    pub fn find_array_with_shared_outputs<'d>(&self, document: Document<'d>) -> Option<Document<'d>> {
        let size_bytes = document.as_bytes().len();
        let has_fixed_index = |path: &[u8]| !path.contains(&b'.') && path != split_path(self.path).0;
        if size_bytes < MIN_SHARED_BYTES || !self.index_path.is_none_or(has_fixed_index) {
            return None;
        }
        let array = get_nested_field(document, self.path).as_array()?;
        (!array.is_empty() && size_bytes - array.as_bytes().len() >= MIN_SHARED_BYTES).then_some(array)
    }

    pub fn apply(&self, document: Document<'_>, scope: &Scope<'_>, sink: &mut DocumentSink<'_>) -> Result<bool> {
        let mut memory = scope.environment.create_reservation();
        memory.grow(document.as_bytes().len())?;
        scope.environment.charge_work(document.as_bytes().len() / 32)?;
        if let Some(array) = self.find_array_with_shared_outputs(document) {
            return self.emit_shared_outputs(document, array, &mut |_| true, scope, sink);
        }
        let value = get_nested_field(document, self.path);
        let other_bytes = document.as_bytes().len() - value.get_payload_bytes();
        let mut emit_document =
            |element, index| sink(self.build_output(document, other_bytes, element, index, scope)?);
        match value {
            Value::Array(Document::EMPTY) if self.preserves_empty => emit_document(Some(Value::Missing), Value::Null),
            Value::Array(array) => {
                try_all(array.iter_values().zip(0i64..), |(element, index)| emit_document(Some(element), index.into()))
            }
            value if value.is_nullish() && !self.preserves_empty => Ok(true),
            _ => emit_document(None, Value::Null),
        }
    }

    /// Without an `element`, the field keeps its value. `other_bytes` is the size of `document` without that value.
    #[inline]
    fn build_output(
        &self,
        document: Document<'_>,
        other_bytes: usize,
        element: Option<Value<'_>>,
        index: Value<'_>,
        scope: &Scope<'_>,
    ) -> Result<Bytes> {
        let output_bytes =
            element.map_or(document.as_bytes().len(), |element| other_bytes + element.get_payload_bytes());
        scope.environment.prepare_copy(output_bytes + self.path.len())?;
        let mut bytes = element
            .map_or_else(|| document.as_bytes().to_vec(), |element| set_nested_field(document, self.path, element));
        if let Some(index_path) = self.index_path {
            bytes = set_nested_field(Document::new(&bytes), index_path, index);
        }
        // Only a dotted `index_path` can make the output deeper than the input, and the check visits every value.
        match self.index_path.is_some_and(|path| path.contains(&b'.')) {
            true => finish_document(bytes, scope),
            false => Ok(crate::writer::trim_capacity(bytes).into()),
        }
    }

    /// Emits the output for each index that `is_selected` accepts. `array` is from `find_array_with_shared_outputs`.
    #[inline(never)]
    pub fn emit_shared_outputs(
        &self,
        document: Document<'_>,
        array: Document<'_>,
        is_selected: &mut dyn FnMut(usize) -> bool,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<bool> {
        let (environment, other_bytes) = (scope.environment, document.as_bytes().len() - array.as_bytes().len());
        environment.charge_work(array.as_bytes().len())?;
        let payload_sizes = array.iter_elements().map(|element| get_payload(element).len());
        let spare_bytes = payload_sizes.filter(|&size_bytes| size_bytes <= other_bytes).max().unwrap_or(0);
        let template = self.build_output(document, other_bytes, Some(Value::Null), Value::Int64(0), scope)?;
        let mut memory = environment.create_reservation();
        environment.prepare_copy(2 * template.len() + spare_bytes)?;
        memory.grow(template.len() + spare_bytes)?;
        let mut buffer = OutputBuffer::new(self, Document::new(&template), spare_bytes);
        drop(template);
        let outer_bytes = environment.repeated_bytes.take();
        let result = try_all(array.iter_elements().enumerate(), |(index, element)| {
            environment.charge_work(30 + element.bytes.len() / 8)?;
            if !is_selected(index) {
                return Ok(true);
            }
            if get_payload(element).len() > spare_bytes {
                let index = Value::Int64(index as i64);
                return sink(self.build_output(document, other_bytes, Some(element.get_value()), index, scope)?);
            }
            let output = buffer.replace_element(element, index, scope)?;
            let parts = [&output[..buffer.head_bytes], &output[output.len() - buffer.tail_bytes..]];
            RepeatedBytes::run_with_parts(environment, parts.map(<[u8]>::as_ptr_range), || sink(output.clone()))
        });
        environment.repeated_bytes.replace(outer_bytes);
        result
    }
}

fn get_payload(element: Element<'_>) -> &[u8] {
    &element.bytes[element.name.len() + 2..]
}

/// The output document: a head, the element's payload and a tail. The longer of head and tail never moves.
struct OutputBuffer {
    bytes: Bytes,
    /// Where the current output starts in `bytes`.
    start: usize,
    head_bytes: usize,
    payload_bytes: usize,
    tail_bytes: usize,
    /// The offset in the head of each document around the element, and its size without the payload.
    ancestors: SmallVec<[(usize, usize); 4]>,
    /// The offset in the head of the element's type.
    type_offset: usize,
    /// The offset of the index's payload in an output without the element's payload.
    index_offset: Option<usize>,
}

impl OutputBuffer {
    /// `template` is the output for null, which has no payload, with an index of 64 bits.
    fn new(unwind: &Unwind<'_>, template: Document<'_>, spare_bytes: usize) -> Self {
        let get_offset = |part: &[u8]| part.as_ptr().addr() - template.as_bytes().as_ptr().addr();
        let (mut ancestors, mut parent, mut type_offset, mut head_bytes) = (SmallVec::new(), template, 0, 0);
        for name in iter_components(unwind.path) {
            ancestors.push((get_offset(parent.as_bytes()), parent.as_bytes().len()));
            let element = parent.iter_elements().find(|element| element.name == name).expect("the template has `path`");
            (type_offset, head_bytes) = (get_offset(element.bytes), get_offset(get_payload(element)));
            parent = element.get_value().as_document().unwrap_or_default();
        }
        let index = template.iter_elements().find(|element| Some(element.name) == unwind.index_path);
        let (size_bytes, index_offset) = (template.as_bytes().len(), index.map(|index| get_offset(get_payload(index))));
        let tail_bytes = size_bytes - head_bytes;
        let start = if head_bytes < tail_bytes { spare_bytes } else { 0 };
        let mut bytes = BytesMut::zeroed(size_bytes + spare_bytes);
        bytes[start..start + size_bytes].copy_from_slice(template.as_bytes());
        let bytes = bytes.freeze();
        Self { bytes, start, head_bytes, payload_bytes: 0, tail_bytes, ancestors, type_offset, index_offset }
    }

    /// Returns the output for `element`, whose payload must not exceed `spare_bytes`.
    fn replace_element(&mut self, element: Element<'_>, index: usize, scope: &Scope<'_>) -> Result<Bytes> {
        let mut bytes = match std::mem::take(&mut self.bytes).try_into_mut() {
            Ok(bytes) => bytes,
            Err(retained) => scope.environment.prepare_copy(retained.len()).map(|()| BytesMut::from(&retained[..]))?,
        };
        let (payload, head_end) = (get_payload(element), self.start + self.head_bytes);
        if payload.len() != self.payload_bytes {
            scope.environment.charge_work(self.head_bytes.min(self.tail_bytes) / 16)?;
            let tail_start = head_end + self.payload_bytes;
            if self.head_bytes < self.tail_bytes {
                let start = tail_start - payload.len() - self.head_bytes;
                bytes.copy_within(std::mem::replace(&mut self.start, start)..head_end, start);
            } else {
                bytes.copy_within(tail_start..tail_start + self.tail_bytes, head_end + payload.len());
            }
            self.payload_bytes = payload.len();
        }
        let range = self.start..self.start + self.head_bytes + payload.len() + self.tail_bytes;
        let mut write_at =
            |offset: usize, part: &[u8]| bytes[range.start + offset..][..part.len()].copy_from_slice(part);
        write_at(self.type_offset, &element.bytes[..1]);
        write_at(self.head_bytes, payload);
        for &(offset, size_bytes) in &self.ancestors {
            write_at(offset, &((size_bytes + payload.len()) as u32).to_le_bytes());
        }
        if let Some(offset) = self.index_offset {
            write_at(offset + if offset < self.head_bytes { 0 } else { payload.len() }, &(index as i64).to_le_bytes());
        }
        self.bytes = bytes.freeze();
        Ok(self.bytes.slice(range))
    }
}
