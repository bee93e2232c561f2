//! Generates the BSON timestamps of `$currentDate`, and those that replace a top-level `Timestamp(0, 0)`.
//!
//! The latest one is a row that each generating statement reads and writes. Such statements therefore conflict with
//! each other, so the timestamps of a database are unique and increase in commit order, whatever the clocks do.

use bytes::Bytes;
use hearthdb_document::{Document, Result, Value, Writer};

use crate::keyspace::{Keyspace, TIMESTAMP_KEY};
use crate::statement::Statement;

/// Each millisecond starts this much higher in the counter. A recreated database has no latest timestamp,
/// so only the clock keeps its timestamps above those of the same second in its predecessor.
const INCREMENTS_PER_MS: u64 = 1_000_000;

/// Returns 0 if the database has generated none.
pub(crate) fn read_latest_timestamp(keyspace: &Keyspace<'_>) -> Result<u64> {
    Ok(keyspace.get(TIMESTAMP_KEY)?.and_then(|value| value.first_chunk().copied()).map_or(0, u64::from_be_bytes))
}

pub(crate) fn write_latest_timestamp(keyspace: &Keyspace<'_>, timestamp: u64) -> Result<()> {
    keyspace.put(Bytes::from_static(TIMESTAMP_KEY), Bytes::copy_from_slice(&timestamp.to_be_bytes()))
}

/// Returns seconds in the upper 32 bits, and a counter below 2^31 in the lower ones.
pub(crate) fn generate_timestamp(keyspace: &Keyspace<'_>, now_ms: i64) -> Result<u64> {
    let lower_bound = (u64::from((now_ms / 1000) as u32) << 32) + now_ms.rem_euclid(1000) as u64 * INCREMENTS_PER_MS;
    let timestamp = read_latest_timestamp(keyspace)?.max(lower_bound).saturating_add(1);
    write_latest_timestamp(keyspace, timestamp)?;
    Ok(timestamp)
}

impl Statement<'_> {
    /// Returns `document` with a new timestamp in each top-level field, except `_id`, that holds an empty one.
    #[inline]
    pub fn replace_empty_timestamps(&self, document: Bytes) -> Result<Bytes> {
        let is_replaced = |(name, value): (&[u8], Value<'_>)| matches!(value, Value::Timestamp(0)) && name != b"_id";
        if !Document::new(&document).iter().any(is_replaced) {
            return Ok(document);
        }
        let mut writer = Writer::with_capacity(document.len());
        for (name, value) in Document::new(&document).iter() {
            match is_replaced((name, value)) {
                true => writer.append(name, self.environment.generate_timestamp()?),
                false => writer.append(name, value),
            }
        }
        Ok(writer.into_bytes().into())
    }
}
