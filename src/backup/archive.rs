//! The backup file. All integers are little-endian.
//!
//! ```text
//! file:     boundary | entry... | manifest | boundary
//! boundary: "HEARTHBK" | format version: u32 | marker | entry count: u64 | CRC-32C of the above: u32
//! entry:    header | payload
//! header:   marker | entry index: u64 | payload length: u64 | CRC-32C of the payload: u32 | kind: u8
//!           | name length: u16 | name | CRC-32C of the format version and the above: u32
//! payload:  an LZ4 frame of BSON documents: one database, one schema, or several users
//! manifest: an entry whose documents are the label of each other entry
//! ```
//! In a file that was written to a pipe, the first boundary has `UNKNOWN_ENTRY_COUNT`.
//!
//! After a corrupt header, the reader searches for the next marker, and the manifest names the entries that it skipped.
//! The marker is 16 random bytes per file, so no stored document can pass as an entry. Before version 4, the
//! checksum of a header did not cover the format version, and readers restored any entry that they found. Version 2
//! also differs in its records, as `DatabaseHeader` states, and `version_1` reads older files.
//!
//! # Invariants
//! - No record is returned before the checksum of its whole payload has been verified.
//! - Every byte of the file is covered by a checksum.

mod reader;
#[cfg(test)]
mod tests;
mod version_1;
mod writer;

pub use reader::{ArchiveReader, Corruption, Entry, EntryReader};
pub use writer::{ArchiveWriter, EntryWriter};

use serde::{Deserialize, Serialize};
use std::fmt;

const MAGIC: [u8; 8] = *b"HEARTHBK";
const FORMAT_VERSION: u32 = 4;
const UNKNOWN_ENTRY_COUNT: u64 = u64::MAX;
const BOUNDARY_BYTES: usize = 40;
const MAX_NAME_BYTES: usize = 1024;
const MAX_HEADER_BYTES: usize = 43 + MAX_NAME_BYTES;

type Marker = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EntryKind {
    Database = 0,
    Schema = 1,
    Users = 2,
    Manifest = 3,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub kind: EntryKind,
    /// For `Users`, the name of the first user.
    pub name: String,
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.kind {
            EntryKind::Database => write!(formatter, "database {:?}", self.name),
            EntryKind::Schema => write!(formatter, "schema {:?}", self.name),
            EntryKind::Users => write!(formatter, "the group of users that starts with {:?}", self.name),
            EntryKind::Manifest => write!(formatter, "the manifest"),
        }
    }
}

fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}

struct Boundary {
    marker: Marker,
    /// Without the manifest.
    entry_count: u64,
}

impl Boundary {
    fn encode_bytes(&self) -> Vec<u8> {
        self.encode_with_version(FORMAT_VERSION)
    }

    fn encode_with_version(&self, version: u32) -> Vec<u8> {
        append_checksum([&MAGIC[..], &version.to_le_bytes(), &self.marker, &self.entry_count.to_le_bytes()].concat())
    }

    fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let fields = &mut bytes.get(MAGIC.len() + size_of::<u32>()..)?;
        let boundary = Self { marker: take_array(fields)?, entry_count: u64::from_le_bytes(take_array(fields)?) };
        (2..=FORMAT_VERSION).any(|version| boundary.encode_with_version(version) == bytes).then_some(boundary)
    }
}

struct Header {
    marker: Marker,
    index: u64,
    payload_length: u64,
    payload_checksum: u32,
    label: Label,
}

impl Header {
    fn encode_bytes(&self) -> Vec<u8> {
        self.encode_with_salt(&FORMAT_VERSION.to_le_bytes())
    }

    /// The checksum also covers `salt`.
    fn encode_with_salt(&self, salt: &[u8]) -> Vec<u8> {
        let Label { kind, name } = &self.label;
        let fields: [&[u8]; _] = [
            salt,
            &self.marker,
            &self.index.to_le_bytes(),
            &self.payload_length.to_le_bytes(),
            &self.payload_checksum.to_le_bytes(),
            &[*kind as u8],
            &(name.len() as u16).to_le_bytes(),
            name.as_bytes(),
        ];
        append_checksum(fields.concat()).split_off(salt.len())
    }

    /// Returns the header at the start of `bytes`, and its length.
    fn decode_bytes(bytes: &[u8]) -> Option<(Self, usize)> {
        let fields = &mut &bytes[..];
        let (marker, index) = (take_array(fields)?, u64::from_le_bytes(take_array(fields)?));
        let payload_length = u64::from_le_bytes(take_array(fields)?);
        let payload_checksum = u32::from_le_bytes(take_array(fields)?);
        let [kind_number] = take_array(fields)?;
        let kinds = [EntryKind::Database, EntryKind::Schema, EntryKind::Users, EntryKind::Manifest];
        let kind = kinds.into_iter().find(|kind| *kind as u8 == kind_number)?;
        let name_length = usize::from(u16::from_le_bytes(take_array(fields)?));
        let name = str::from_utf8(fields.get(..name_length)?).ok()?.to_owned();
        let header = Self { marker, index, payload_length, payload_checksum, label: Label { kind, name } };
        let encoded = header.encode_bytes();
        (bytes.starts_with(&encoded) || bytes.starts_with(&header.encode_with_salt(&[])))
            .then_some((header, encoded.len()))
    }
}
