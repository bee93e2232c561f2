//! Reads raw BSON documents without copying. Malformed bytes end an iteration early and never cause a panic.

use std::fmt;

use crate::Value;

/// Converts a field name or a string of a validated document.
#[inline]
pub fn to_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap_or("\u{FFFD}")
}

/// The bytes of a BSON document or array. Equality is bytewise.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Document<'a>(&'a [u8]);

/// A field whose value has not been decoded.
#[derive(Clone, Copy)]
pub struct Element<'a> {
    pub name: &'a [u8],
    /// The element type, the name and the value.
    pub bytes: &'a [u8],
}

impl<'a> Element<'a> {
    #[inline]
    pub fn get_value(self) -> Value<'a> {
        Value::decode(self.bytes[0], &self.bytes[self.name.len() + 2..])
    }
}

impl Default for Document<'_> {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl<'a> Document<'a> {
    pub const EMPTY: Self = Self(&[5, 0, 0, 0, 0]);

    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.len() <= 5
    }

    #[inline]
    pub fn iter_elements(self) -> impl Iterator<Item = Element<'a>> + Clone {
        Elements(self.get_element_bytes())
    }

    #[inline]
    pub(crate) fn get_element_bytes(self) -> &'a [u8] {
        self.0.get(4..self.0.len().saturating_sub(1)).unwrap_or_default()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], Value<'a>)> + Clone {
        self.iter_elements().map(|element| (element.name, element.get_value()))
    }

    /// Like `iter`, with names as text. Meant for specifications, not for stored documents.
    pub fn iter_named(self) -> impl Iterator<Item = (&'a str, Value<'a>)> + Clone {
        self.iter().map(|(name, value)| (to_text(name), value))
    }

    #[inline]
    pub fn iter_values(self) -> impl Iterator<Item = Value<'a>> + Clone {
        self.iter_elements().map(Element::get_value)
    }

    /// Returns the first field called `name`, or `Value::Missing`.
    #[inline]
    pub fn get(self, name: impl AsRef<[u8]>) -> Value<'a> {
        self.find_field(name.as_ref())
    }

    fn find_field(self, name: &[u8]) -> Value<'a> {
        self.iter_elements().find(|element| element.name == name).map_or(Value::Missing, Element::get_value)
    }

    /// Returns the name of the first field, or an empty one.
    #[inline]
    pub fn get_first_name(self) -> &'a [u8] {
        let rest = self.0.get(5..).unwrap_or_default();
        &rest[..find_terminator(rest).unwrap_or(0)]
    }

    /// Returns the document's field if it has exactly one.
    pub fn get_only_field(self) -> Option<(&'a str, Value<'a>)> {
        let mut fields = self.iter_named();
        fields.next().filter(|_| fields.next().is_none())
    }

    /// Returns whether the first field's name starts with `$`.
    #[inline]
    pub fn starts_with_operator(self) -> bool {
        self.0.get(5) == Some(&b'$')
    }

    /// Returns whether the document, which is one level itself, is nested more than `max_depth` levels deep.
    pub fn exceeds_depth(self, max_depth: usize) -> bool {
        // Each further level takes at least 7 bytes and a type byte, so most documents need no traversal. The count is
        // vectorized, but visits values too, which a traversal skips.
        self.0.len() >= 5 + 7 * max_depth
            && (self.0.len() > MAX_COUNTED_BYTES || count_container_types(self.0) >= max_depth)
            && (max_depth == 0
                || self
                    .iter_elements()
                    .filter(|element| matches!(element.bytes[0], 0x03 | 0x04))
                    .filter_map(|element| element.get_value().as_container())
                    .any(|child| child.exceeds_depth(max_depth - 1)))
    }
}

/// Bounds the cost of counting in a document that has few, large values.
const MAX_COUNTED_BYTES: usize = 4 << 10;

/// Returns an upper bound on the nested documents and arrays in `bytes`.
fn count_container_types(bytes: &[u8]) -> usize {
    let count_in_chunk = |chunk: &[u8]| chunk.iter().map(|byte| u8::from(matches!(byte, 0x03 | 0x04))).sum::<u8>();
    bytes.chunks(128).map(|chunk| usize::from(count_in_chunk(chunk))).sum()
}

impl fmt::Debug for Document<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", Value::Document(*self))
    }
}

/// Iterates over the elements of a document that has neither its length nor its terminator.
pub(crate) fn iter_elements(bytes: &[u8]) -> impl Iterator<Item = Element<'_>> {
    Elements(bytes)
}

/// Marks a size to which the length at the start of the value is added.
const HAS_LENGTH: u8 = 0x80;
/// Stands for two null-terminated strings.
const REGEX_SIZE: u8 = 0xFF;
/// The size of a value by element type. A lookup is cheaper than the indirect jump of a `match`.
static VALUE_SIZES: [u8; 256] = {
    let (mut sizes, mut element_type) = ([0; 256], 0);
    while element_type < sizes.len() {
        sizes[element_type] = match element_type {
            0x01 | 0x09 | 0x11 | 0x12 => 8,
            0x02 | 0x0D | 0x0E => HAS_LENGTH + 4,
            0x03 | 0x04 | 0x0F => HAS_LENGTH,
            0x05 => HAS_LENGTH + 5,
            0x07 => 12,
            0x08 => 1,
            0x0B => REGEX_SIZE,
            0x0C => HAS_LENGTH + 16,
            0x10 => 4,
            0x13 => 16,
            _ => 0,
        };
        element_type += 1;
    }
    sizes
};

#[derive(Clone)]
struct Elements<'a>(&'a [u8]);

impl<'a> Iterator for Elements<'a> {
    type Item = Element<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Element<'a>> {
        let (&element_type, rest) = self.0.split_first()?;
        let name_length = find_terminator(rest)?;
        let value = &rest[name_length + 1..];
        let read_length = || value.first_chunk().map(|bytes| u32::from_le_bytes(*bytes) as usize);
        let value_size = match VALUE_SIZES[usize::from(element_type)] {
            size @ ..HAS_LENGTH => usize::from(size),
            REGEX_SIZE => value.split_inclusive(|&byte| byte == 0).take(2).map(<[u8]>::len).sum(),
            size => usize::from(size - HAS_LENGTH) + read_length()?,
        };
        let (bytes, remaining) = self.0.split_at_checked(name_length + 2 + value_size)?;
        self.0 = remaining;
        Some(Element { name: &rest[..name_length], bytes })
    }
}

/// Tests eight bytes at a time. Field names are too short for a call to `memchr` to pay off.
#[inline(always)]
pub(crate) fn find_terminator(bytes: &[u8]) -> Option<usize> {
    let (words, remainder) = bytes.as_chunks();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        // The lowest set bit is in the first null byte.
        let null_bytes = word.wrapping_sub(0x0101_0101_0101_0101) & !word & 0x8080_8080_8080_8080;
        if null_bytes != 0 {
            return Some(8 * index + null_bytes.trailing_zeros() as usize / 8);
        }
    }
    Some(8 * words.len() + remainder.iter().position(|&byte| byte == 0)?)
}
