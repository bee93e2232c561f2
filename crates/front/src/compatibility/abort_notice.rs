//! Lets the driver deliver an abort that a cut-off front cannot register.
//!
//! A session object sends the highest `$clusterTime` that it has received with each request. The statement's error has one
//! that names the transaction and exceeds those of all other replies, so the commit carries it to the other front.

use super::session_mark::{build_inexact_time, convert_unix_time};
use crate::commands::parser::SessionNumber;
use bson::Timestamp;
use bson::raw::RawDocument;

/// Far above the duration of a transaction and the difference between the clocks of two fronts.
const LEAD_MS: i64 = 3_600_000;

#[derive(Clone, Copy)]
pub struct AbortNotice {
    /// No change stream can start at it.
    pub time: Timestamp,
    /// The `hash` of the signature.
    pub hash: [u8; 20],
}

fn encode_transaction(transaction: SessionNumber) -> [u8; 20] {
    let mut hash = [0; 20];
    hash[..16].copy_from_slice(&transaction.session.to_le_bytes());
    hash[16..].copy_from_slice(&(transaction.number as u32).to_le_bytes());
    hash
}

impl AbortNotice {
    pub fn new(transaction: SessionNumber, unix_time_ms: i64) -> Self {
        let time = build_inexact_time(convert_unix_time(unix_time_ms + LEAD_MS));
        Self { time, hash: encode_transaction(transaction) }
    }
}

/// Returns whether `cluster_time` is an `AbortNotice` of `transaction`.
pub fn is_abort_notice(cluster_time: &RawDocument, transaction: SessionNumber) -> bool {
    let hash = cluster_time.get_document("signature").and_then(|signature| signature.get_binary("hash"));
    hash.is_ok_and(|hash| hash.bytes == encode_transaction(transaction))
}
