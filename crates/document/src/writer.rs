//! Writes BSON documents, with nested documents built in place in one buffer.

use crate::{CowValue, Document, Element, OwnedValue, Result, Value};

/// Builds a document from `name => value` pairs and returns it as an `OwnedValue`.
#[macro_export]
macro_rules! build_document {
    ($($name:expr => $value:expr),* $(,)?) => {{
        let mut writer = $crate::Writer::default();
        $(writer.append($name, $value);)*
        writer.into_value()
    }};
}

/// A document under construction. Field names must not contain null bytes.
#[derive(Clone)]
pub struct Writer {
    bytes: Vec<u8>,
}

impl Default for Writer {
    fn default() -> Self {
        Self::with_capacity(64)
    }
}

impl Writer {
    #[inline]
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(capacity_bytes);
        bytes.extend_from_slice(&[0; 4]);
        Self { bytes }
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn reserve(&mut self, additional_bytes: usize) {
        self.bytes.reserve(additional_bytes);
    }

    #[inline]
    fn write_header(&mut self, element_type: u8, name: &[u8]) {
        self.bytes.push(element_type);
        match *name {
            [byte] => self.bytes.push(byte),
            _ => self.bytes.extend_from_slice(name),
        }
        self.bytes.push(0);
    }

    /// Appends a field, unless `value` is `Missing`.
    #[inline]
    pub fn append<'a>(&mut self, name: impl AsRef<[u8]>, value: impl Into<Value<'a>>) {
        let value = value.into();
        if !value.is_missing() {
            self.write_header(value.get_element_type(), name.as_ref());
            write_value(&mut self.bytes, value);
        }
    }

    /// Appends a string field that consists of `parts`.
    #[inline]
    pub fn append_concatenation(&mut self, name: &str, parts: &[&str]) {
        self.write_header(0x02, name.as_bytes());
        let size = parts.iter().map(|part| part.len() as u32).sum::<u32>() + 1;
        self.bytes.extend_from_slice(&size.to_le_bytes());
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part.as_bytes()));
        self.bytes.push(0);
    }

    #[inline]
    pub fn append_element(&mut self, element: Element<'_>) {
        self.bytes.extend_from_slice(element.bytes);
    }

    pub fn append_fields(&mut self, document: Document<'_>) {
        self.bytes.extend_from_slice(document.get_element_bytes());
    }

    pub fn append_array<'a>(&mut self, name: impl AsRef<[u8]>, values: impl IntoIterator<Item = Value<'a>>) {
        let start = self.begin_array(name);
        for (index, value) in values.into_iter().enumerate() {
            self.append(IndexName::new(index), value.replace_missing(Value::Null));
        }
        self.end_container(start);
    }

    /// Opens a nested document, and returns the offset to pass to `end_container`.
    #[inline]
    pub fn begin_document(&mut self, name: impl AsRef<[u8]>) -> usize {
        self.begin_container(0x03, name.as_ref())
    }

    /// Opens a nested array, and returns the offset to pass to `end_container`.
    #[inline]
    pub fn begin_array(&mut self, name: impl AsRef<[u8]>) -> usize {
        self.begin_container(0x04, name.as_ref())
    }

    #[inline]
    fn begin_container(&mut self, element_type: u8, name: &[u8]) -> usize {
        self.write_header(element_type, name);
        self.bytes.extend_from_slice(&[0; 4]);
        self.bytes.len() - 4
    }

    #[inline]
    pub fn end_container(&mut self, start: usize) {
        self.bytes.push(0);
        let size = (self.bytes.len() - start) as u32;
        self.bytes[start..start + 4].copy_from_slice(&size.to_le_bytes());
    }

    /// Replaces the contents with the fields that `write_fields` appends, reusing the buffer.
    #[inline]
    pub fn rebuild_document(&mut self, write_fields: impl FnOnce(&mut Self) -> Result<()>) -> Result<Document<'_>> {
        self.bytes.truncate(4);
        write_fields(self)?;
        self.end_container(0);
        Ok(Document::new(&self.bytes))
    }

    #[inline]
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.end_container(0);
        self.bytes
    }

    pub fn into_value(self) -> OwnedValue {
        CowValue::Encoded(0x03, self.into_bytes())
    }
}

/// An array under construction.
#[derive(Clone, Default)]
pub struct ArrayWriter {
    writer: Writer,
    element_count: usize,
}

impl ArrayWriter {
    /// Starts with the elements of `array`.
    pub fn from_array(array: Document<'_>) -> Self {
        let mut writer = Writer::with_capacity(array.as_bytes().len() + 64);
        writer.append_fields(array);
        Self { writer, element_count: array.iter_elements().count() }
    }

    /// Appends an element. `Missing` becomes null.
    #[inline]
    pub fn push(&mut self, value: Value<'_>) {
        self.writer.append(IndexName::new(self.element_count), value.replace_missing(Value::Null));
        self.element_count += 1;
    }

    /// Appends the value of `element` without decoding it.
    #[inline]
    pub(crate) fn push_element(&mut self, element: Element<'_>) {
        self.writer.write_header(element.bytes[0], IndexName::new(self.element_count).as_ref());
        self.writer.bytes.extend_from_slice(&element.bytes[element.name.len() + 2..]);
        self.element_count += 1;
    }

    pub fn get_size_bytes(&self) -> usize {
        self.writer.get_size_bytes()
    }

    pub(crate) fn iter_values(&self) -> impl Iterator<Item = Value<'_>> {
        crate::reader::iter_elements(&self.writer.bytes[4..]).map(Element::get_value)
    }

    pub fn into_value(self) -> OwnedValue {
        CowValue::Encoded(0x04, self.writer.into_bytes())
    }
}

/// Collects values into an array.
impl<'a> FromIterator<Value<'a>> for OwnedValue {
    fn from_iter<I: IntoIterator<Item = Value<'a>>>(values: I) -> Self {
        let mut array = ArrayWriter::default();
        values.into_iter().for_each(|value| array.push(value));
        array.into_value()
    }
}

/// The decimal field name of an array element.
pub struct IndexName {
    digits: [u8; 20],
    start: usize,
}

impl IndexName {
    #[inline]
    pub fn new(mut index: usize) -> Self {
        let mut name = Self { digits: [0; 20], start: 20 };
        loop {
            name.start -= 1;
            name.digits[name.start] = b'0' + (index % 10) as u8;
            index /= 10;
            if index == 0 {
                return name;
            }
        }
    }
}

impl AsRef<[u8]> for IndexName {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        &self.digits[self.start..]
    }
}

#[inline]
pub(crate) fn write_value(output: &mut Vec<u8>, value: Value<'_>) {
    match value {
        Value::Missing | Value::Undefined | Value::Null | Value::MaxKey | Value::MinKey => {}
        Value::Double(number) => output.extend_from_slice(&number.to_le_bytes()),
        Value::String(text) | Value::Code(text) | Value::Symbol(text) => {
            output.reserve(text.len() + 6);
            output.extend_from_slice(&(text.len() as u32 + 1).to_le_bytes());
            output.extend_from_slice(text);
            output.push(0);
        }
        Value::Document(document) | Value::Array(document) => output.extend_from_slice(document.as_bytes()),
        Value::Binary(subtype, bytes) => {
            output.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
            output.push(subtype);
            output.extend_from_slice(bytes);
        }
        Value::ObjectId(bytes) => output.extend_from_slice(&bytes),
        Value::Boolean(flag) => output.push(flag.into()),
        Value::Date(number) | Value::Int64(number) => output.extend_from_slice(&number.to_le_bytes()),
        Value::Regex(bytes) | Value::DbPointer(bytes) | Value::CodeWithScope(bytes) => output.extend_from_slice(bytes),
        Value::Int32(number) => output.extend_from_slice(&number.to_le_bytes()),
        Value::Timestamp(time) => output.extend_from_slice(&time.to_le_bytes()),
        Value::Decimal(bytes) => output.extend_from_slice(&bytes),
    }
}

impl Document<'_> {
    /// Copies the document with `id` as its first field, in place of any other `_id`.
    pub fn copy_with_id(self, id: Value<'_>) -> Vec<u8> {
        let mut writer = Writer::with_capacity(self.as_bytes().len() + 17);
        writer.append("_id", id);
        self.iter_elements()
            .filter(|element| element.name != b"_id")
            .for_each(|element| writer.append_element(element));
        writer.into_bytes()
    }
}

/// A finished document is accounted for by its length, so it must not keep much more capacity.
#[inline]
pub(crate) fn trim_capacity(bytes: Vec<u8>) -> Vec<u8> {
    let max_spare_bytes = bytes.len().min(256).max(bytes.len() / 8);
    if bytes.capacity() - bytes.len() > max_spare_bytes { bytes.as_slice().to_vec() } else { bytes }
}

/// Above this size, `copy_or_share` shares.
pub const MAX_COPIED_BYTES: usize = 4096;

/// Like `clone`, for a value that is in the CPU cache now and will not be when the result is dropped. Sharing would
/// allocate a reference count, and dropping it would then wait for memory.
#[inline]
pub fn copy_or_share(bytes: &bytes::Bytes) -> bytes::Bytes {
    if bytes.len() <= MAX_COPIED_BYTES { bytes::Bytes::copy_from_slice(bytes) } else { bytes.clone() }
}
