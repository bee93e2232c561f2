//! The framing of the MongoDB wire protocol: `OP_MSG`, and `OP_QUERY` with `OP_REPLY` for the handshake.
//!
//! Every message starts with four little-endian 32-bit integers: length, request id, id of the corresponding request,
//! opcode.

use bson::raw::RawDocument;
use bytes::Bytes;
use hearthdb_document::{CommandError, ErrorCode, MAX_COMMAND_DEPTH, validate_bson};
use smallvec::SmallVec;
use std::ffi::CStr;

pub const HEADER_BYTES: usize = 16;
pub const MAX_MESSAGE_BYTES: usize = 48_000_000;
/// The limit before authentication. A handshake with client metadata and a SCRAM message is about 1 KiB.
pub const MAX_UNAUTHENTICATED_MESSAGE_BYTES: usize = 16 << 10;
pub const MAX_SEQUENCE_COUNT: usize = 2;

const OP_REPLY: i32 = 1;
const OP_QUERY: i32 = 2004;
const OP_MSG: i32 = 2013;

const CHECKSUM_PRESENT: u32 = 1;
const MORE_TO_COME: u32 = 2;
const EXHAUST_ALLOWED: u32 = 1 << 16;
/// A receiver must reject a message that sets one of these flags unless it understands the flag.
const REQUIRED_FLAGS: u32 = 0xffff;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyFormat {
    OpMsg,
    OpReply,
    /// The request set `moreToCome`.
    Suppressed,
}

/// What the reply to a request must repeat.
#[derive(Clone, Copy, Debug)]
pub struct ReplyHeader {
    request_id: u32,
    pub format: ReplyFormat,
    is_exhaust_allowed: bool,
    has_more_to_come: bool,
}

impl ReplyHeader {
    /// Reads the start of a request, of at least `HEADER_BYTES`. Returns `None` for an unsupported opcode.
    pub fn from_request(message: &[u8]) -> Option<Self> {
        let flags = read_u32(&message[HEADER_BYTES..]).unwrap_or(0);
        let format = match read_u32(&message[12..])? as i32 {
            OP_MSG if flags & MORE_TO_COME != 0 => ReplyFormat::Suppressed,
            OP_MSG => ReplyFormat::OpMsg,
            OP_QUERY => ReplyFormat::OpReply,
            _ => return None,
        };
        let is_exhaust_allowed = format == ReplyFormat::OpMsg && flags & EXHAUST_ALLOWED != 0;
        Some(Self { request_id: read_u32(&message[4..])?, format, is_exhaust_allowed, has_more_to_come: false })
    }

    /// Returns the header of a reply that announces another one, and the header of that one. Returns `None` unless the
    /// request has set `exhaustAllowed`.
    pub fn announce_next_reply(self) -> Option<(Self, Self)> {
        // The next reply responds to this one, whose own request id is 0.
        self.is_exhaust_allowed.then_some((Self { has_more_to_come: true, ..self }, Self { request_id: 0, ..self }))
    }

    /// Replaces `output` with a message that holds `document`, extended by the elements that `append_elements` writes.
    pub fn encode_reply(self, output: &mut Vec<u8>, document: &[u8], append_elements: impl FnOnce(&mut Vec<u8>)) {
        output.clear();
        self.encode_header(output);
        let document_offset = output.len();
        output.extend_from_slice(&document[..document.len() - 1]);
        append_elements(output);
        finish_document(output, document_offset);
        write_length(output, 0);
    }

    /// Like `encode_reply`, but returns the message in three parts, of which the second is a slice of `document`.
    pub fn encode_reply_parts(self, document: &Bytes, append_elements: impl FnOnce(&mut Vec<u8>)) -> [Bytes; 3] {
        let (mut prefix, mut suffix) = (Vec::new(), Vec::new());
        let elements = document.slice_ref(get_elements(document));
        append_elements(&mut suffix);
        suffix.push(0);
        self.encode_header(&mut prefix);
        let document_length = 4 + elements.len() + suffix.len();
        let message_length = prefix.len() + document_length;
        prefix[..4].copy_from_slice(&(message_length as u32).to_le_bytes());
        prefix.extend_from_slice(&(document_length as u32).to_le_bytes());
        [prefix.into(), elements, suffix.into()]
    }

    /// Appends everything that precedes the document, with a length of 0.
    fn encode_header(self, output: &mut Vec<u8>) {
        output.extend_from_slice(&[0; 8]);
        output.extend_from_slice(&self.request_id.to_le_bytes());
        if self.format == ReplyFormat::OpReply {
            output.extend_from_slice(&OP_REPLY.to_le_bytes());
            // No flags, no cursor, offset 0, one document.
            output.extend_from_slice(&[0; 16]);
            output.extend_from_slice(&1_i32.to_le_bytes());
        } else {
            output.extend_from_slice(&OP_MSG.to_le_bytes());
            // The flags, and a section of kind 0.
            output.extend_from_slice(&[if self.has_more_to_come { MORE_TO_COME as u8 } else { 0 }, 0, 0, 0, 0]);
        }
    }
}

/// Terminates the BSON document that starts at `offset`, and sets its length.
pub fn finish_document(output: &mut Vec<u8>, offset: usize) {
    output.push(0);
    write_length(output, offset);
}

fn write_length(output: &mut [u8], offset: usize) {
    let length = (output.len() - offset) as u32;
    output[offset..offset + 4].copy_from_slice(&length.to_le_bytes());
}

/// Returns the encoded elements of a BSON document, without its length and terminator.
pub fn get_elements(document: &[u8]) -> &[u8] {
    &document[4..document.len() - 1]
}

pub fn read_u32(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().copied().map(u32::from_le_bytes)
}

/// Splits off the prefix of `bytes` whose length, of at least 5, is in its first four bytes.
pub fn split_length_prefixed(bytes: &[u8]) -> Result<(&[u8], &[u8]), CommandError> {
    read_u32(bytes)
        .filter(|&length| length >= 5)
        .and_then(|length| bytes.split_at_checked(length as usize))
        .ok_or_else(|| build_protocol_error("the length of a section or document does not fit the message"))
}

/// A section of kind 1: the documents of one array field of the command, not yet validated.
pub struct DocumentSequence<'a> {
    pub field_name: &'a str,
    pub documents: &'a [u8],
}

pub struct Sections<'a> {
    /// Has passed `validate_bson`.
    pub body: &'a RawDocument,
    pub sequences: SmallVec<[DocumentSequence<'a>; MAX_SEQUENCE_COUNT]>,
    pub is_op_query: bool,
}

/// Decodes a complete message that `ReplyHeader::from_request` has accepted.
pub fn decode_sections(message: &[u8]) -> Result<Sections<'_>, CommandError> {
    let flags = read_u32(&message[HEADER_BYTES..]).ok_or_else(|| build_protocol_error("the flags are missing"))?;
    let mut rest = &message[HEADER_BYTES + 4..];
    if read_u32(&message[12..]) == Some(OP_QUERY as u32) {
        return decode_query(rest);
    }
    if flags & REQUIRED_FLAGS & !(CHECKSUM_PRESENT | MORE_TO_COME) != 0 {
        return Err(build_protocol_error(&format!("unsupported OP_MSG flags {flags:#x}")));
    }
    if flags & CHECKSUM_PRESENT != 0 {
        let expected_checksum = crc32c::crc32c(&message[..message.len() - 4]).to_le_bytes();
        rest = rest.strip_suffix(&expected_checksum).ok_or_else(|| build_protocol_error("the checksum is wrong"))?;
    }
    let mut body = None;
    let mut sequences = SmallVec::new();
    while let Some((&kind, after_kind)) = rest.split_first() {
        let section;
        (section, rest) = split_length_prefixed(after_kind)?;
        match kind {
            0 if body.is_none() => body = Some(validate_document(section)?),
            1 if sequences.len() < MAX_SEQUENCE_COUNT => {
                let (field_name, documents) = split_cstring(&section[4..])?;
                sequences.push(DocumentSequence { field_name, documents });
            }
            _ => return Err(build_protocol_error(&format!("unexpected section of kind {kind}"))),
        }
    }
    let body = body.ok_or_else(|| build_protocol_error("the section of kind 0 is missing"))?;
    Ok(Sections { body, sequences, is_op_query: false })
}

fn decode_query(after_flags: &[u8]) -> Result<Sections<'_>, CommandError> {
    let (_namespace, rest) = split_cstring(after_flags)?;
    // `numberToSkip` and `numberToReturn` precede the query.
    let query = validate_document(split_length_prefixed(rest.get(8..).unwrap_or_default())?.0)?;
    let body = query.get_document("$query").unwrap_or(query);
    Ok(Sections { body, sequences: SmallVec::new(), is_op_query: true })
}

fn validate_document(bytes: &[u8]) -> Result<&RawDocument, CommandError> {
    validate_bson(bytes, MAX_COMMAND_DEPTH)?;
    RawDocument::from_bytes(bytes).map_err(convert_bson_error)
}

fn split_cstring(bytes: &[u8]) -> Result<(&str, &[u8]), CommandError> {
    let text = CStr::from_bytes_until_nul(bytes).ok().and_then(|text| text.to_str().ok());
    let text = text.ok_or_else(|| build_protocol_error("a name is not a null-terminated UTF-8 string"))?;
    Ok((text, &bytes[text.len() + 1..]))
}

pub fn convert_bson_error(error: bson::error::Error) -> CommandError {
    CommandError::new(ErrorCode::InvalidBSON, error.to_string())
}

fn build_protocol_error(cause: &str) -> CommandError {
    CommandError::new(ErrorCode::ProtocolError, format!("malformed message: {cause}"))
}
