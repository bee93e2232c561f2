//! The `recoveryToken`, with which any front can learn the outcome of a transaction.
//!
//! A token is untrusted input and grants nothing. Its database is authorized and routed by name, and the transaction's
//! id is derived from the authenticated user, so a forged token reaches only the sender's own transactions.

use crate::command::append_element_header;
use crate::wire::finish_document;
use bson::raw::RawDocument;
use bson::spec::{BinarySubtype, ElementType};
use hearthdb_base::DatabaseId;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::TransactionHandle;
use serde::{Deserialize, Serialize};

/// The token is `{v1: BinData}`: the field's name is the version of the format.
const FIELD_NAME: &str = "v1";
/// A database name of 63 bytes with its length, and five integers of at most 10 bytes.
const MAX_ENCODED_BYTES: usize = 114;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryToken<'a> {
    pub database_name: &'a str,
    pub database: DatabaseId,
    pub handle: TransactionHandle,
}

impl<'a> RecoveryToken<'a> {
    pub fn append_element(&self, output: &mut Vec<u8>) {
        let mut buffer = [0; MAX_ENCODED_BYTES];
        let encoded = postcard::to_slice(self, &mut buffer).expect("database_name has passed validation");
        append_element_header(output, ElementType::EmbeddedDocument, "recoveryToken");
        let document_offset = output.len();
        output.extend_from_slice(&[0; 4]);
        append_element_header(output, ElementType::Binary, FIELD_NAME);
        output.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
        output.push(BinarySubtype::Generic.into());
        output.extend_from_slice(encoded);
        finish_document(output, document_offset);
    }

    pub fn decode(document: &'a RawDocument) -> Result<Self, CommandError> {
        let token = document.get_binary(FIELD_NAME).ok().and_then(|binary| postcard::from_bytes(binary.bytes).ok());
        token.ok_or_else(|| CommandError::new(ErrorCode::BadValue, "the recoveryToken is malformed"))
    }
}
