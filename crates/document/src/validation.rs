//! Validates untrusted BSON in one pass, without recursion.
//!
//! A document that passes has consistent lengths, known element types, UTF-8 names and strings, and bounded depth.

use smallvec::SmallVec;

use crate::reader::find_terminator;
use crate::{CommandError, Document, ErrorCode, OwnedValue, Value, build_document};

/// The default limit on the nesting depth of a stored document. The top-level document has depth 1.
pub const MAX_DOCUMENT_DEPTH: usize = 100;
/// The limit on the nesting depth of a command, which wraps documents. It bounds all recursion in this crate.
pub const MAX_COMMAND_DEPTH: usize = 200;
const MISENCODING_FIELD: &str = "$utf8";
/// The text of an `ObjectId` is longer than the smallest misencoded document that has one.
const MAX_ID_GROWTH_BYTES: usize = 16;

/// Checks that `bytes` is exactly one well-formed document, nested at most `max_depth` levels deep.
pub fn validate_bson(bytes: &[u8], max_depth: usize) -> Result<(), CommandError> {
    validate_elements::<true>(bytes, max_depth).map_err(|error| match validate_elements::<false>(bytes, max_depth) {
        Ok(()) => CommandError::new(error.code, format!("{}, because a string is not UTF-8", error.message)),
        Err(error) => error,
    })
}

/// If only the encoding of a string or a name makes `bytes` invalid, returns a valid document whose insertion fails with
/// a write error instead. Its `_id` is one that every release rejects.
///
/// A front charges a request for its received bytes, so the result must not be much larger than `bytes`.
pub fn replace_misencoded_document(bytes: &[u8], max_depth: usize) -> Option<OwnedValue> {
    validate_elements::<false>(bytes, max_depth).ok()?;
    let id = Document::new(bytes).get("_id");
    let id_text = (!id.is_missing()).then(|| id.to_string());
    let id_text = id_text.as_deref().map(|text| &text[..text.floor_char_boundary(bytes.len() + MAX_ID_GROWTH_BYTES)]);
    let id = build_document! { MISENCODING_FIELD => id_text.map_or(Value::Null, Value::from) };
    Some(build_document! { "_id" => id.as_value() })
}

/// Fails if `id` is that of a result of `replace_misencoded_document`.
pub fn reject_misencoded_document(id: Value<'_>) -> Result<(), CommandError> {
    match id.as_document().and_then(|fields| Some(fields.get(MISENCODING_FIELD)).filter(|value| !value.is_missing())) {
        // `mongorestore` and `mongoimport` continue only after this code and that of a duplicate key.
        Some(id_text) => {
            let id = id_text.as_str().unwrap_or("missing");
            let message = format!("the document with _id {id:.200} has a string or a field name that is not UTF-8");
            Err(CommandError::new(ErrorCode::DocumentValidationFailure, message))
        }
        None => Ok(()),
    }
}

#[inline]
fn validate_elements<const CHECKS_UTF8: bool>(bytes: &[u8], max_depth: usize) -> Result<(), CommandError> {
    let build_error = |offset: usize, cause: &str| {
        CommandError::new(ErrorCode::InvalidBSON, format!("invalid BSON at offset {offset}: {cause}"))
    };
    if bytes.len() < 5 || read_length(bytes) != Some(bytes.len()) {
        return Err(build_error(0, "the length prefix differs from the document's size"));
    }
    // The offsets of the terminators of the enclosing documents.
    let mut outer_terminators: SmallVec<[u32; 32]> = SmallVec::new();
    let mut terminator = bytes.len() - 1;
    let mut offset = 4;
    loop {
        if offset == terminator {
            if bytes[offset] != 0 {
                return Err(build_error(offset, "the document does not end with a null byte"));
            }
            let Some(outer_terminator) = outer_terminators.pop() else { return Ok(()) };
            terminator = outer_terminator as usize;
            offset += 1;
            continue;
        }
        let element_type = bytes[offset];
        let name_size = measure_cstring::<CHECKS_UTF8>(&bytes[offset + 1..terminator])
            .ok_or_else(|| build_error(offset, "malformed field name"))?;
        offset += 1 + name_size;
        let rest = &bytes[offset..terminator];
        match measure_value::<CHECKS_UTF8>(element_type, rest).filter(|&(size, _)| size <= rest.len()) {
            Some((size, None)) => offset += size,
            Some((size, Some(document_offset))) => {
                if outer_terminators.len() + 2 > max_depth {
                    let message = format!("the document exceeds the nesting depth limit of {max_depth} levels");
                    return Err(CommandError::new(ErrorCode::Overflow, message));
                }
                outer_terminators.push(terminator as u32);
                terminator = offset + size - 1;
                offset += document_offset + 4;
            }
            None => return Err(build_error(offset, &format!("malformed value of element type {element_type:#04x}"))),
        }
    }
}

/// Returns the size of the value at the start of `bytes`, and the offset of the document that it contains, if any.
#[inline]
fn measure_value<const CHECKS_UTF8: bool>(element_type: u8, bytes: &[u8]) -> Option<(usize, Option<usize>)> {
    let size = match element_type {
        0x01 | 0x09 | 0x11 | 0x12 => 8,
        0x02 | 0x0D | 0x0E => measure_string::<CHECKS_UTF8>(bytes)?,
        0x03 | 0x04 => return Some((read_length(bytes).filter(|&size| size >= 5)?, Some(0))),
        0x05 => {
            let length = read_length(bytes)?;
            // The deprecated subtype 2 repeats the length inside the payload.
            if *bytes.get(4)? == 2 && read_length(&bytes[5..])? + 4 != length {
                return None;
            }
            length + 5
        }
        0x06 | 0x0A | 0x7F | 0xFF => 0,
        0x07 => 12,
        0x08 => bytes.first().filter(|&&byte| byte <= 1).map(|_| 1)?,
        0x0B => {
            let pattern_size = measure_cstring::<CHECKS_UTF8>(bytes)?;
            pattern_size + measure_cstring::<CHECKS_UTF8>(&bytes[pattern_size..])?
        }
        0x0C => measure_string::<CHECKS_UTF8>(bytes)? + 12,
        0x0F => {
            let size = read_length(bytes)?;
            let scope_offset = 4 + measure_string::<CHECKS_UTF8>(&bytes[4..])?;
            let scope_size = read_length(&bytes[scope_offset..])?;
            return (scope_size >= 5 && scope_offset + scope_size == size).then_some((size, Some(scope_offset)));
        }
        0x10 => 4,
        0x13 => 16,
        _ => return None,
    };
    Some((size, None))
}

#[inline]
fn read_length(bytes: &[u8]) -> Option<usize> {
    usize::try_from(i32::from_le_bytes(*bytes.first_chunk()?)).ok()
}

#[inline]
fn measure_cstring<const CHECKS_UTF8: bool>(bytes: &[u8]) -> Option<usize> {
    let name = &bytes[..find_terminator(bytes)?];
    // The 8 bytes at the start cover most names, and need no loop. A high bit after the name only costs the full check.
    let is_short_ascii = name.len() <= 8
        && bytes.first_chunk().is_some_and(|word| u64::from_le_bytes(*word) & 0x8080_8080_8080_8080 == 0);
    (!CHECKS_UTF8 || is_short_ascii || name.is_ascii() || str::from_utf8(name).is_ok()).then_some(name.len() + 1)
}

#[inline]
fn measure_string<const CHECKS_UTF8: bool>(bytes: &[u8]) -> Option<usize> {
    let size = 4 + read_length(bytes)?;
    let (&last_byte, text) = bytes.get(4..size)?.split_last()?;
    (last_byte == 0 && (!CHECKS_UTF8 || text.is_ascii() || str::from_utf8(text).is_ok())).then_some(size)
}
