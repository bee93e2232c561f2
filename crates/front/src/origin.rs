//! Who sent a statement. It travels with the statement, so that `currentOp` on any front can show it.

use crate::commands::parser::SessionId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Enough for an origin without a comment, so that encoding allocates once.
const TYPICAL_ENCODED_BYTES: usize = 96;

#[derive(Default, Serialize, Deserialize)]
pub struct Origin<'a> {
    pub user_name: &'a str,
    pub front_name: &'a str,
    pub application_name: Option<&'a str>,
    pub session: Option<SessionId>,
    pub comment: Option<&'a str>,
}

impl<'a> Origin<'a> {
    pub fn encode(&self) -> Bytes {
        let buffer = Vec::with_capacity(TYPICAL_ENCODED_BYTES);
        postcard::to_io(self, buffer).expect("every origin is serializable").into()
    }

    /// An operation that no client sent, such as maintenance, has an empty origin.
    pub fn decode(encoded: &'a [u8]) -> Self {
        postcard::from_bytes(encoded).unwrap_or_default()
    }
}
