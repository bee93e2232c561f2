//! Tracks the live bytes of a keyspace between the merges that measure them exactly.

use crate::error::Result;
use crate::row_map::{Row, RowMap};
use bytes::Bytes;

/// Estimates the size of a keyspace of `size_bytes` after `rows` are written to it.
///
/// Writes do not read, so the sizes of the replaced rows are unknown, and `get_value` looks up a sample of them. Below
/// `min_sampled_bytes` overwrites count as inserts, which spares the many small databases that read.
pub(super) fn estimate_new_size_bytes(
    size_bytes: u64,
    rows: &RowMap,
    min_sampled_bytes: u64,
    get_value: impl Fn(&[u8]) -> Result<Option<Bytes>>,
) -> Result<u64> {
    const ROWS_PER_SAMPLE: usize = 64;
    let is_large = size_bytes >= min_sampled_bytes;
    let min_sample_count = if is_large { 64 } else { 2 };
    let (mut added_bytes, mut puts, mut deletes) = (0, Vec::new(), Vec::new());
    for row in rows.iterate_from(&[]) {
        match row.get_value() {
            Some(value) => {
                added_bytes += (row.get_key().len() + value.len()) as u64;
                puts.extend(is_large.then_some(row));
            }
            None => deletes.push(row),
        }
    }
    let estimate_replaced_bytes = |rows: &[&Row]| -> Result<u64> {
        let sample_count = (rows.len() / ROWS_PER_SAMPLE).max(min_sample_count).min(rows.len());
        let mut sampled_bytes = 0;
        for sample_index in 0..sample_count {
            let key = rows[(2 * sample_index + 1) * rows.len() / (2 * sample_count)].get_key();
            sampled_bytes += get_value(key)?.map_or(0, |value| key.len() + value.len());
        }
        Ok((sampled_bytes * rows.len() / sample_count.max(1)) as u64)
    };
    Ok(size_bytes.saturating_sub(estimate_replaced_bytes(&puts)? + estimate_replaced_bytes(&deletes)?) + added_bytes)
}
