//! Finds the transaction of a message that is invalid, or too large to be parsed on the worker's thread.

use super::{GenericFields, MAX_FIELD_COUNT, TransactionRole};
use crate::connection::wire::{HEADER_BYTES, MAX_SEQUENCE_COUNT, finish_document, read_u32};
use bson::spec::ElementType;
use hearthdb_document::{Document, MAX_COMMAND_DEPTH, validate_bson};

const SESSION_FIELD_NAMES: [&[u8]; 4] = [b"lsid", b"txnNumber", b"autocommit", b"startTransaction"];
/// Covers a session field, and normally the name and the length of any other.
const ELEMENT_PREFIX_BYTES: usize = 256;
/// Bounds the work for one message. It covers twice the fields that a command may have.
const MAX_COPIED_BYTES: usize = 2 * MAX_FIELD_COUNT * ELEMENT_PREFIX_BYTES;

/// Returns the bytes of the message from `offset` on, up to `max_length`.
fn copy_prefix(blocks: &[impl AsRef<[u8]>], mut offset: usize, max_length: usize) -> Vec<u8> {
    let remainders = blocks.iter().flat_map(|block| {
        let (skipped, remainder) = block.as_ref().split_at(offset.min(block.as_ref().len()));
        offset -= skipped.len();
        remainder
    });
    remainders.take(max_length).copied().collect()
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
        RegularExpression => {
            let length = strings.next()?.len() + strings.next()?.len() + 2;
            strings.next().map(|_| length)?
        }
    };
    Some((name, name.len() + 2 + value_length))
}

/// Reads only the top-level fields of the message that consists of `blocks`.
pub fn find_transaction_role(blocks: &[impl AsRef<[u8]>]) -> Option<TransactionRole> {
    let mut offset = HEADER_BYTES + size_of::<u32>();
    for _ in 0..MAX_SEQUENCE_COUNT {
        let [1, length @ ..] = &copy_prefix(blocks, offset, ELEMENT_PREFIX_BYTES)[..] else { break };
        offset += 1 + read_u32(length)? as usize;
    }
    offset += 1 + size_of::<u32>();
    let mut fields = vec![0; 4];
    let (mut copied_bytes, mut prefix_bytes) = (0, ELEMENT_PREFIX_BYTES);
    while copied_bytes < MAX_COPIED_BYTES {
        let prefix = copy_prefix(blocks, offset, prefix_bytes);
        copied_bytes += prefix_bytes;
        let Some((name, length)) = measure_element(&prefix) else {
            if prefix.len() < prefix_bytes || prefix[0] == 0 {
                break;
            }
            prefix_bytes *= 2;
            continue;
        };
        prefix_bytes = ELEMENT_PREFIX_BYTES;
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

#[cfg(test)]
mod tests {
    use super::*;
    use bson::{Regex, Uuid, cstr, doc};

    #[test]
    fn fuzz_session_fields() {
        let command = doc! {
            "insert": "entries", "comment": Regex { pattern: cstr!("^a").into(), options: cstr!("i").into() },
            "lsid": { "id": Uuid::from_bytes([7; 16]) }, "txnNumber": 3_i64, "autocommit": false, "documents": [{}],
        };
        let seeds = [&b""[..], b"\x01\x06\0\0\0a\0"]
            .map(|sequence| [&[0; HEADER_BYTES + 4], sequence, &[0], &command.to_vec().unwrap()].concat());
        hearthdb_fuzz::run_target(seeds, |message| {
            let is_accepted = find_transaction_role(&[message]).is_some();
            assert_eq!(find_transaction_role(&Vec::from_iter(message.chunks(7))).is_some(), is_accepted);
            is_accepted
        });
    }
}
