//! The encoding of rows and commits, in the spool, in groups and in base images. Integers are little-endian.
//!
//! ```text
//! field:   u32 length, bytes
//! row:     the key as a field, then the value as a field, or u32::MAX for a deletion
//! record:  0, u64 time, u32 part count, rows   a commit; its uncommitted parts apply before its rows
//!          1, u32 part index, bytes                   a part of a large commit, from `encode_commit_parts`
//! group:   records, each as a field
//! ```

use bytes::{Buf, BufMut, Bytes};
use hearthdb_base::CommitTime;

const COMMIT_TAG: u8 = 0;
const PART_TAG: u8 = 1;
const DELETION_LENGTH: u32 = u32::MAX;
const LATEST_TIMESTAMP_KEY: &[u8] = &[0, 3];

/// A value of `None` deletes.
pub(crate) type Row = (Bytes, Option<Bytes>);

/// Returns false for the schema state, the outcome records and the change history, which a restored database starts anew.
pub(crate) fn is_archived_key(key: &[u8]) -> bool {
    key.first() != Some(&0) || key == LATEST_TIMESTAMP_KEY
}

pub(crate) fn put_field(output: &mut Vec<u8>, field: &[u8]) {
    output.put_u32_le(field.len() as u32);
    output.extend_from_slice(field);
}

pub(crate) fn put_row(output: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    put_field(output, key);
    match value {
        Some(value) => put_field(output, value),
        None => output.put_u32_le(DELETION_LENGTH),
    }
}

/// The commit's rows follow.
pub(crate) fn put_commit_header(output: &mut Vec<u8>, time: CommitTime, appended_part_count: usize) {
    output.push(COMMIT_TAG);
    output.put_u64_le(time.0);
    output.put_u32_le(appended_part_count as u32);
}

pub(crate) fn put_part(output: &mut Vec<u8>, part_index: usize, part: &[u8]) {
    output.push(PART_TAG);
    output.put_u32_le(part_index as u32);
    output.extend_from_slice(part);
}

fn take_field(input: &mut Bytes) -> Option<Bytes> {
    let length = input.try_get_u32_le().ok()? as usize;
    (length <= input.len()).then(|| input.split_to(length))
}

pub(crate) fn decode_rows(mut input: Bytes) -> Option<Vec<Row>> {
    let mut rows = Vec::new();
    while !input.is_empty() {
        let key = take_field(&mut input)?;
        if input.starts_with(&DELETION_LENGTH.to_le_bytes()) {
            input.advance(size_of::<u32>());
            rows.push((key, None));
        } else {
            rows.push((key, Some(take_field(&mut input)?)));
        }
    }
    Some(rows)
}

#[derive(Debug, PartialEq)]
pub(crate) enum Record {
    Commit { time: CommitTime, appended_part_count: usize, rows: Vec<Row> },
    Part { part_index: usize, part: Bytes },
}

pub(crate) fn decode_group(mut group: Bytes) -> Option<Vec<Record>> {
    let mut records = Vec::new();
    while !group.is_empty() {
        let mut input = take_field(&mut group)?;
        records.push(match input.try_get_u8().ok()? {
            COMMIT_TAG => Record::Commit {
                time: CommitTime(input.try_get_u64_le().ok()?),
                appended_part_count: input.try_get_u32_le().ok()? as usize,
                rows: decode_rows(input)?,
            },
            PART_TAG => Record::Part { part_index: input.try_get_u32_le().ok()? as usize, part: input },
            _ => return None,
        });
    }
    Some(records)
}
