//! OP_MSG framing on the client side. Performs no I/O.
//!
//! A message is five little-endian 32-bit integers (length, request id, the request id that it responds to, opcode and
//! flag bits), the section kind 0, and one BSON document.

use crate::{Error, Result};
use bson::RawDocument;

const OP_MSG: i32 = 2013;
const BODY_OFFSET: usize = 21;
const EMPTY_DOCUMENT_BYTES: usize = 5;
const MAX_MESSAGE_BYTES: usize = 48_000_000;

/// Appends a request to `buffer`. Its command consists of the fields of all `parts` in order, `$db` among them.
pub fn encode_request(buffer: &mut Vec<u8>, request_id: i32, parts: &[&RawDocument]) {
    let element_lists = parts.iter().map(|part| &part.as_bytes()[4..part.as_bytes().len() - 1]);
    let body_length = EMPTY_DOCUMENT_BYTES + element_lists.clone().map(<[u8]>::len).sum::<usize>();
    for field in [(BODY_OFFSET + body_length) as i32, request_id, 0, OP_MSG, 0] {
        buffer.extend_from_slice(&field.to_le_bytes());
    }
    buffer.push(0);
    buffer.extend_from_slice(&(body_length as i32).to_le_bytes());
    element_lists.for_each(|elements| buffer.extend_from_slice(elements));
    buffer.push(0);
}

#[derive(Debug)]
pub struct Reply<'a> {
    pub response_to: i32,
    pub body: &'a RawDocument,
    /// The number of input bytes that the message occupies.
    pub message_length: usize,
}

/// Decodes the reply at the start of `bytes`, or returns `None` if it is incomplete.
pub fn decode_reply(bytes: &[u8]) -> Result<Option<Reply<'_>>> {
    let Some(header) = bytes.get(..BODY_OFFSET) else { return Ok(None) };
    let (integers, section_kind) = header.as_chunks::<4>();
    let [length, _, response_to, opcode, flags] = std::array::from_fn(|index| i32::from_le_bytes(integers[index]));
    let message_length = length as usize;
    if !(BODY_OFFSET..=MAX_MESSAGE_BYTES).contains(&message_length)
        || (opcode, flags, section_kind[0]) != (OP_MSG, 0, 0)
    {
        return Err(Error::Protocol(format!("unexpected reply header: length={length} opcode={opcode} flags={flags}")));
    }
    let Some(body) = bytes.get(BODY_OFFSET..message_length) else { return Ok(None) };
    Ok(Some(Reply { response_to, body: RawDocument::from_bytes(body)?, message_length }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bson::rawdoc;

    #[test]
    fn decode_only_complete_messages() {
        let mut buffer = Vec::new();
        encode_request(&mut buffer, 7, &[&rawdoc! {"ping": 1}, &rawdoc! {}, &rawdoc! {"$db": "admin"}]);
        assert!((0..buffer.len()).all(|length| decode_reply(&buffer[..length]).unwrap().is_none()));
        let message = decode_reply(&buffer).unwrap().unwrap();
        assert_eq!(message.body.as_bytes(), rawdoc! {"ping": 1, "$db": "admin"}.as_bytes());
        assert_eq!(message.message_length, buffer.len());
    }

    #[test]
    fn reject_other_protocols() {
        assert!(decode_reply(b"HTTP/1.1 400 Bad Request\r\n\r\n").is_err());
    }
}
