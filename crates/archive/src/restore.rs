//! Rebuilds the rows of a database from a base image and the later commits, in ascending chunks.

use crate::base_image::{BasePart, PART_BYTES};
use crate::crypto::{Cipher, build_decoding_error};
use crate::error::{ArchiveError, Result};
use crate::history::read_streams;
use crate::layout::{StreamObject, StreamPath};
use crate::object_store::Bucket;
use crate::record::{Record, Row, decode_group, is_archived_key};
use crate::segment::find_groups;
use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::RestorePlan;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// The groups that are read together.
const MAX_BATCH_GROUP_COUNT: usize = 256;
const MAX_BATCH_BYTES: u64 = 32 << 20;

/// The newest write to each key.
type Changes = BTreeMap<Bytes, Option<Bytes>>;

pub(crate) struct RestoreReader {
    bucket: Bucket,
    cipher: Cipher,
    path: StreamPath,
    base_time: CommitTime,
    unread_parts: Range<u64>,
    /// The unreturned rows of the latest part that has been read.
    base_rows: VecDeque<Row>,
    changes: Changes,
}

impl RestoreReader {
    pub fn open(bucket: Bucket, plan: &RestorePlan) -> Result<Self> {
        let streams = read_streams(&bucket, &plan.archive, &plan.name)?;
        let stream =
            streams.into_iter().find(|stream| (stream.path.log, stream.path.stream) == (plan.log, plan.stream));
        let source = stream.and_then(|stream| {
            let head = stream.head.filter(|head| (head.horizon..=head.watermark).contains(&plan.cutoff))?;
            Some((stream.objects.find_base(plan.cutoff)?, head, stream))
        });
        let Some((base_time, head, stream)) = source else {
            let message = format!("the archived state of database '{}' has just expired or been erased", plan.name);
            return Err(ArchiveError::NotCovered(message));
        };
        let (cipher, path) = (Cipher::new(&stream.descriptor.key), stream.path);
        let base_path = path.build_path(StreamObject::Base(base_time, 0));
        let BasePart { rows, first_sequence, part_count } = BasePart::read_part(&bucket, &cipher, &base_path)?;
        let (unread_parts, base_rows, changes) = (1..part_count, rows.into(), Changes::new());
        let mut reader = Self { bucket, cipher, path, base_time, unread_parts, base_rows, changes };
        // A large commit that follows the base image can have parts that precede it.
        for first_sequence in [first_sequence.max(head.first_sequence), head.first_sequence] {
            if let Some(changes) = reader.read_changes(first_sequence..head.next_sequence, plan.cutoff)? {
                reader.changes = changes;
                return Ok(reader);
            }
        }
        Err(ArchiveError::NotCovered(format!(
            "the first parts of a large commit of database '{}' have expired",
            plan.name
        )))
    }

    /// Returns `None` if a commit has parts that precede `sequences`.
    fn read_changes(&self, sequences: Range<u64>, cutoff: CommitTime) -> Result<Option<Changes>> {
        let entries = find_groups(&self.bucket, self.path.log, self.path.stream, sequences, cutoff)?;
        let (mut entries, mut changes, mut parts) = (entries.iter().peekable(), Changes::new(), Vec::new());
        while entries.peek().is_some() {
            let (mut requests, mut size_bytes) = (Vec::new(), 0);
            while let Some(entry) =
                entries.next_if(|_| requests.len() < MAX_BATCH_GROUP_COUNT && size_bytes < MAX_BATCH_BYTES)
            {
                size_bytes += u64::from(entry.length);
                requests.push(entry.build_request(self.path.log));
            }
            for (sealed, request) in self.bucket.read_required(&requests)?.into_iter().zip(&requests) {
                let group = decode_group(self.cipher.open_compressed(&request.path, &sealed)?.into());
                for record in group.ok_or_else(|| build_decoding_error(&request.path))? {
                    match record {
                        Record::Part { part_index, part } => {
                            parts.truncate(if part_index == parts.len() { part_index } else { 0 });
                            parts.extend((part_index == parts.len()).then_some(part));
                        }
                        Record::Commit { time, .. } if time >= cutoff => return Ok(Some(changes)),
                        Record::Commit { time, .. } if time < self.base_time => {}
                        Record::Commit { staged_part_count, rows, .. } => {
                            if staged_part_count > 0 {
                                if staged_part_count != parts.len() {
                                    return Ok(None);
                                }
                                let staged_rows = hearthdb_storage::decode_staged_parts(std::mem::take(&mut parts));
                                let staged_rows = staged_rows.map_err(|_| build_decoding_error(&request.path))?;
                                changes.extend(staged_rows.into_iter().filter(|(key, _)| is_archived_key(key)));
                            }
                            // A slice would keep its whole group in memory.
                            let copy_bytes = |bytes: Bytes| Bytes::copy_from_slice(&bytes);
                            changes
                                .extend(rows.into_iter().map(|(key, value)| (copy_bytes(key), value.map(copy_bytes))));
                        }
                    }
                }
            }
        }
        Ok(Some(changes))
    }

    /// Returns the next live rows, and none after the last.
    pub fn read_chunk(&mut self) -> Result<Vec<(Bytes, Bytes)>> {
        let (mut rows, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < PART_BYTES {
            if self.base_rows.is_empty()
                && let Some(part_index) = self.unread_parts.next()
            {
                let path = self.path.build_path(StreamObject::Base(self.base_time, part_index));
                self.base_rows = BasePart::read_part(&self.bucket, &self.cipher, &path)?.rows.into();
                continue;
            }
            let changed_key = self.changes.first_key_value().map(|(key, _)| key);
            let row = match self
                .base_rows
                .pop_front_if(|(key, _)| changed_key.is_none_or(|changed| key[..] <= changed[..]))
            {
                Some(row) if Some(&row.0) != changed_key => Some(row),
                _ => self.changes.pop_first(),
            };
            match row {
                Some((key, Some(value))) => {
                    size_bytes += key.len() + value.len();
                    rows.push((key, value));
                }
                Some((_, None)) => {}
                None => break,
            }
        }
        Ok(rows)
    }

    pub fn is_finished(&self) -> bool {
        self.base_rows.is_empty() && self.unread_parts.is_empty() && self.changes.is_empty()
    }
}
