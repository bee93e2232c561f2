//! The `recoveryToken`, with which any front can learn the outcome of a transaction.
//!
//! A token is untrusted input and grants nothing. Its database is authorized and routed by name, and the transaction's
//! id is derived from the authenticated user, so a forged token reaches only the sender's own transactions.

use crate::commands::parser::append_element_header;
use crate::connection::wire::finish_document;
use bson::raw::RawDocument;
use bson::spec::{BinarySubtype, ElementType};
use hearthdb_base::{DatabaseId, RegionId};
use hearthdb_document::{CommandError, Document, ErrorCode, Value};
use hearthdb_protocol::data::{SessionKey, TransactionHandle};
use serde::{Deserialize, Serialize};

/// The token is `{v2: BinData}`: the field's name is the version of the format.
const FIELD_NAME: &str = "v2";
/// Version 1 lacks `session`.
const VERSION_1_FIELD_NAME: &str = "v1";
/// An optional field beside `FIELD_NAME`, which earlier releases ignore.
const REGION_FIELD_NAME: &str = "readOnlyRegion";

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryToken<'a> {
    pub database_name: &'a str,
    pub database: DatabaseId,
    pub handle: TransactionHandle,
    /// Shows whether the token is the sender's own. Without it, the transaction has a key of version 1.
    pub session: Option<SessionKey>,
    /// The region of the transaction's front, while the transaction has no writes. Only that region's session registry
    /// records the commit of such a transaction.
    #[serde(skip)]
    pub read_only_region: Option<RegionId>,
}

impl<'a> RecoveryToken<'a> {
    pub fn append_element(&self, output: &mut Vec<u8>) {
        append_element_header(output, ElementType::EmbeddedDocument, "recoveryToken");
        let document_offset = output.len();
        output.extend_from_slice(&[0; 4]);
        append_element_header(output, ElementType::Binary, FIELD_NAME);
        let length_offset = output.len();
        output.extend_from_slice(&[0, 0, 0, 0, BinarySubtype::Generic.into()]);
        let payload_offset = output.len();
        postcard::to_io(self, &mut *output).expect("every token is serializable");
        let payload_length = (output.len() - payload_offset) as u32;
        output[length_offset..length_offset + 4].copy_from_slice(&payload_length.to_le_bytes());
        if let Some(region) = self.read_only_region {
            append_element_header(output, ElementType::Int32, REGION_FIELD_NAME);
            output.extend_from_slice(&i32::from(region.0).to_le_bytes());
        }
        finish_document(output, document_offset);
    }

    pub fn decode(document: &'a RawDocument) -> Result<Self, CommandError> {
        let document = Document::new(document.as_bytes());
        let find_payload = |name| if let Value::Binary(_, bytes) = document.get(name) { Some(bytes) } else { None };
        let token = find_payload(FIELD_NAME).and_then(|payload| postcard::from_bytes(payload).ok()).or_else(|| {
            let (database_name, database, handle) = postcard::from_bytes(find_payload(VERSION_1_FIELD_NAME)?).ok()?;
            Some(Self { database_name, database, handle, session: None, read_only_region: None })
        });
        let region = if let Value::Int32(id) = document.get(REGION_FIELD_NAME) { id.try_into().ok() } else { None };
        let token = token.map(|token| Self { read_only_region: region.map(RegionId), ..token });
        token.ok_or_else(|| CommandError::new(ErrorCode::BadValue, "the recoveryToken is malformed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bson::{Binary, rawdoc};

    #[test]
    fn encode_the_longest_staged_name() {
        let handle = TransactionHandle { epoch: u64::MAX, term: u64::MAX, read_version: u64::MAX, serial: u64::MAX };
        let database_name = &format!("*{0:x}*{0:x}*ffff*{1}*", u64::MAX, "a".repeat(63));
        let (session, read_only_region) = (Some(SessionKey([7; 16])), Some(RegionId(3)));
        let token = RecoveryToken { database_name, database: DatabaseId(u64::MAX), handle, session, read_only_region };
        let mut reply = vec![0; 4];
        token.append_element(&mut reply);
        finish_document(&mut reply, 0);
        let document = RawDocument::from_bytes(&reply).unwrap().get_document("recoveryToken").unwrap();
        assert_eq!(RecoveryToken::decode(document).unwrap(), token);
    }

    #[test]
    fn decode_version_1() {
        let document =
            rawdoc! { "v1": Binary { subtype: BinarySubtype::Generic, bytes: vec![1, b'a', 2, 3, 4, 5, 6] } };
        let handle = TransactionHandle { epoch: 3, term: 4, read_version: 5, serial: 6 };
        let expected = RecoveryToken {
            database_name: "a",
            database: DatabaseId(2),
            handle,
            session: None,
            read_only_region: None,
        };
        assert_eq!(RecoveryToken::decode(&document).unwrap(), expected);
    }
}
