//! Finds the transaction of a message that is invalid, or too large to be parsed on the worker's thread.

use super::{GenericFields, MAX_FIELD_COUNT, TransactionRole};
use crate::wire::{HEADER_BYTES, MAX_SEQUENCE_COUNT, finish_document, read_u32};
use bson::spec::ElementType;
use hearthdb_document::{Document, MAX_COMMAND_DEPTH, validate_bson};

const SESSION_FIELD_NAMES: [&[u8]; 4] = [b"lsid", b"txnNumber", b"autocommit", b"startTransaction"];
/// Covers a session field, and the name and the length of any other.
const ELEMENT_PREFIX_BYTES: usize = 256;

/// Returns the bytes of the message from `offset` on, up to `ELEMENT_PREFIX_BYTES`.
fn copy_prefix(blocks: &[impl AsRef<[u8]>], mut offset: usize) -> Vec<u8> {
    let remainders = blocks.iter().flat_map(|block| {
        let (skipped, remainder) = block.as_ref().split_at(offset.min(block.as_ref().len()));
        offset -= skipped.len();
        remainder
    });
    remainders.take(ELEMENT_PREFIX_BYTES).copied().collect()
}

/// Returns the name and the length of the element that starts with `prefix`.
fn measure_element(prefix: &[u8]) -> Option<(&[u8], usize)> {
    use ElementType::*;
    let element_type = ElementType::from(*prefix.first()?)?;
    let mut strings = prefix[1..].split(|byte| *byte == 0);
    let name = strings.next()?;
    let value = prefix.get(name.len() + 2..)?;
    let read_length = || Some(read_u32(value)? as usize);
    let value_length = match element_type {
        Null | Undefined | MinKey | MaxKey => 0,
        Boolean => 1,
        Int32 => 4,
        Int64 | Double | DateTime | Timestamp => 8,
        ObjectId => 12,
        Decimal128 => 16,
        EmbeddedDocument | Array | JavaScriptCodeWithScope => read_length()?,
        String | Symbol | JavaScriptCode => 4 + read_length()?,
        Binary => 5 + read_length()?,
        DbPointer => 16 + read_length()?,
        RegularExpression => strings.next()?.len() + strings.next()?.len() + 2,
    };
    Some((name, name.len() + 2 + value_length))
}

/// Reads only the top-level fields of the message that consists of `blocks`.
pub fn find_transaction_role(blocks: &[impl AsRef<[u8]>]) -> Option<TransactionRole> {
    let mut offset = HEADER_BYTES + size_of::<u32>();
    for _ in 0..MAX_SEQUENCE_COUNT {
        let [1, length @ ..] = &copy_prefix(blocks, offset)[..] else { break };
        offset += 1 + read_u32(length)? as usize;
    }
    offset += 1 + size_of::<u32>();
    let mut fields = vec![0; 4];
    for _ in 0..2 * MAX_FIELD_COUNT {
        let prefix = copy_prefix(blocks, offset);
        let Some((name, length)) = measure_element(&prefix) else { break };
        if SESSION_FIELD_NAMES.contains(&name) {
            fields.extend_from_slice(prefix.get(..length)?);
        }
        offset += length;
    }
    finish_document(&mut fields, 0);
    validate_bson(&fields, MAX_COMMAND_DEPTH).ok()?;
    let mut generic = GenericFields::default();
    Document::new(&fields).iter_elements().try_for_each(|element| generic.consume_field(element).map(drop)).ok()?;
    generic.get_role().ok()
}
