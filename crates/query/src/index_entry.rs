//! The value of an index entry: the document's key, after a header with which the entry can replace the document in a query.
//!
//! The header is 0x00, with which no key starts, and one tag for `_id` and for each indexed field, in the document's order.
//!
//! | Bits of a tag | Meaning |
//! | --- | --- |
//! | 7 | Another tag follows |
//! | 4 to 6 | The `KeyType` of the field's value |
//! | 0 to 3 | The field's slot: 0 for `_id`, and otherwise 1 + its position in the index |
//!
//! # Invariants
//! - A header describes the current document: a write that changes it replaces all the document's entries.
//! - Any entry may lack a header, and then its document is fetched. Those that were written under format versions 1 and 2
//!   have none, nor have those of a text index, a geospatial index or an index with more than 15 fields.

use bytes::Bytes;
use hearthdb_document::key_decoding::{KeyType, decode_key, split_first_key};
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::path::{iter_components, split_path, strip_ancestor};
use hearthdb_document::{Document, RequiredFields, Value, Writer};
use smallvec::SmallVec;

use crate::metadata::Index;

const HEADER_MARKER: u8 = 0x00;
const CONTINUATION_FLAG: u8 = 0x80;
const SLOT_MASK: u8 = 0x0F;
const SLOT_COUNT: usize = SLOT_MASK as usize + 1;

pub(crate) type EntryHeader = SmallVec<[u8; 16]>;

/// Returns the tags, which are empty if there is no header, and the document's key.
#[inline]
fn split_value(value: &[u8]) -> (&[u8], &[u8]) {
    let [HEADER_MARKER, remainder @ ..] = value else { return (&[], value) };
    remainder.split_at(remainder.iter().position(|tag| tag & CONTINUATION_FLAG == 0).map_or(0, |index| index + 1))
}

#[inline]
pub(crate) fn get_document_key(value: &[u8]) -> &[u8] {
    split_value(value).1
}

#[inline]
pub(crate) fn encode_value(header: &[u8], document_key: &[u8]) -> Bytes {
    [header, document_key].concat().into()
}

/// Returns the address of the element at `path`, and its value. On a path through an array, that is the array.
#[inline]
fn locate_field<'a>(mut document: Document<'a>, mut path: &[u8]) -> (usize, Value<'a>) {
    loop {
        let (name, remaining_path) = split_path(path);
        let Some(element) = document.iter_elements().find(|element| element.name == name) else { break };
        match (element.get_value(), remaining_path) {
            (Value::Document(child), Some(remaining_path)) => (document, path) = (child, remaining_path),
            (value @ Value::Array(_), _) | (value, None) => return (element.bytes.as_ptr().addr(), value),
            _ => break,
        }
    }
    (usize::MAX, Value::Missing)
}

impl<'a> Index<'a> {
    fn has_entry_headers(&self) -> bool {
        !self.is_primary && self.has_value_keys() && self.pattern.fields.len() < SLOT_COUNT
    }

    #[inline]
    fn get_slot_path(&self, slot: usize) -> &'a [u8] {
        slot.checked_sub(1).map_or(b"_id", |position| self.pattern.fields[position].path)
    }

    pub fn build_entry_header(&self, primary: &Index<'_>, document: Document<'_>) -> EntryHeader {
        if !self.has_entry_headers() {
            return EntryHeader::new();
        }
        let tags = (0..=self.pattern.fields.len()).map(|slot| {
            let path = self.get_slot_path(slot);
            let (address, value) = locate_field(document, path);
            let key_type = match value {
                // A projection of the path depends on which of its ancestors exist.
                Value::Missing if path.contains(&b'.') => KeyType::Opaque,
                _ => KeyType::from_value(value, if slot == 0 { primary } else { self }.collation.is_some()),
            };
            (address, slot as u8, key_type as u8)
        });
        let mut tags: SmallVec<[_; 4]> = tags.collect();
        tags.sort_unstable();
        let mut header = EntryHeader::from_slice(&[HEADER_MARKER]);
        header.extend(tags.iter().map(|(_, slot, key_type)| CONTINUATION_FLAG | (key_type << 4) | slot));
        header[tags.len()] &= !CONTINUATION_FLAG;
        header
    }

    /// Returns `None` unless each of `fields` is `_id` or an indexed field, or is inside one.
    pub fn find_coverage(&'a self, fields: &RequiredFields<'_>) -> Option<Coverage<'a>> {
        let paths = fields.get_paths().filter(|_| self.has_entry_headers())?;
        let slots = paths.iter().try_fold(0u16, |slots, path| {
            let contains_path = |slot: &usize| {
                let slot_path = self.get_slot_path(*slot);
                slot_path == *path || strip_ancestor(path, slot_path).is_some()
            };
            Some(slots | 1 << (0..=self.pattern.fields.len()).find(contains_path)?)
        })?;
        Some(Coverage { index: self, slots })
    }
}

/// The fields that a query needs from the entries of an index.
#[derive(Clone, Copy)]
pub(crate) struct Coverage<'a> {
    index: &'a Index<'a>,
    /// A bit for each slot.
    slots: u16,
}

impl Coverage<'_> {
    /// Returns the document of the entry with only those fields, or `None` if the entry does not determine them.
    pub fn rebuild_document(&self, primary: &Index<'_>, key: &[u8], value: &[u8]) -> Option<Bytes> {
        let (index, (tags, document_key)) = (self.index, split_value(value));
        if tags.is_empty() {
            return None;
        }
        let mut buffer = KeyBuffer::from_slice(&key[index.prefix.len()..]);
        let (mut remainder, mut keys) = (&mut buffer[..], [&document_key[primary.prefix.len()..]; SLOT_COUNT]);
        let field_count = self.slots.checked_ilog2().unwrap_or(0) as usize;
        for (field, key) in index.pattern.fields[..field_count].iter().zip(&mut keys[1..]) {
            *key = split_first_key(&mut remainder, field.is_descending)?;
        }
        let mut writer = Writer::with_capacity(key.len() + document_key.len() + 48);
        // The name and the offset of each nested document that has not ended.
        let mut ancestors = SmallVec::<[(&[u8], usize); 2]>::new();
        for tag in tags.iter().filter(|tag| self.slots & 1 << (*tag & SLOT_MASK) != 0) {
            let slot = usize::from(tag & SLOT_MASK);
            let value = decode_key(keys[slot], KeyType::from_number((tag & !CONTINUATION_FLAG) >> 4))?;
            let mut names = iter_components(index.get_slot_path(slot));
            let name = names.next_back()?;
            let shared_count = names.clone().zip(&ancestors).take_while(|(name, ancestor)| *name == ancestor.0).count();
            ancestors.drain(shared_count..).rev().for_each(|(_, start)| writer.end_container(start));
            ancestors.extend(names.skip(shared_count).map(|name| (name, writer.begin_document(name))));
            writer.append(name, value.as_value());
        }
        ancestors.iter().rev().for_each(|(_, start)| writer.end_container(*start));
        Some(writer.into_bytes().into())
    }
}
