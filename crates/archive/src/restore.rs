//! Rebuilds the rows of a database from a base image and the later commits, as a sequence of chunks of writes.
//!
//! The commits are merged in batches of bounded size. The first batch is merged with the base image too, so most restores
//! write each row once. The chunks of a later batch overwrite and delete the rows of earlier ones.

use crate::base_image::BasePart;
use crate::crypto::{Cipher, build_decoding_error};
use crate::error::{ArchiveError, Result};
use crate::history::{Stream, read_streams};
use crate::layout::{LogHead, StreamObject, StreamPath};
use crate::object_store::{Bucket, build_missing_error};
use crate::record::{Record, Row, decode_group, is_archived_key};
use crate::segment::{IndexEntry, find_groups};
use crate::state::{decode_value, encode_value};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::RestorePlan;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

/// The groups that are read together.
const MAX_READ_GROUP_COUNT: usize = 256;
const MAX_READ_BYTES: u64 = 4 << 20;
/// Before compression. A typical database fits, and so becomes one file.
const CHUNK_BYTES: usize = 6 << 20;
/// A batch ends with the commit with which it reaches this size.
const BATCH_BYTES: usize = 8 << 20;
/// The memory of an entry of `Changes`, apart from its key and value.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// The archived state with which a database was created. The database stores it as one of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSource {
    pub database: DatabaseId,
    pub epoch: u64,
    pub cutoff: CommitTime,
}

impl RestoreSource {
    pub fn decode_row(value: &[u8]) -> Option<Self> {
        decode_value(value).ok()
    }
}

/// The newest write to each key, in ascending order.
type Changes = VecDeque<Row>;

/// Reads the commits of one stream in log order.
#[derive(Default)]
struct CommitReader {
    times: Range<CommitTime>,
    unread_entries: VecDeque<IndexEntry>,
    /// Each with the path of its segment.
    sealed_groups: VecDeque<(Bytes, String)>,
    /// The rest of the group from `segment_path`.
    records: VecDeque<Record>,
    segment_path: String,
    /// Those of the next large commit.
    parts: Vec<Bytes>,
}

impl CommitReader {
    fn is_finished(&self) -> bool {
        self.unread_entries.is_empty() && self.sealed_groups.is_empty() && self.records.is_empty()
    }

    fn take_sealed_group(&mut self, bucket: &Bucket, path: &StreamPath) -> Result<Option<(Bytes, String)>> {
        if self.sealed_groups.is_empty() {
            let (mut requests, mut size_bytes) = (Vec::new(), 0);
            while let Some(entry) = self
                .unread_entries
                .pop_front_if(|_| requests.len() < MAX_READ_GROUP_COUNT && size_bytes < MAX_READ_BYTES)
            {
                size_bytes += u64::from(entry.length);
                requests.push(entry.build_request(path.log));
            }
            let groups = bucket.read_required(&requests)?;
            self.sealed_groups.extend(groups.into_iter().zip(requests.into_iter().map(|request| request.path)));
        }
        Ok(self.sealed_groups.pop_front())
    }

    fn take_record(&mut self, bucket: &Bucket, cipher: &Cipher, path: &StreamPath) -> Result<Option<Record>> {
        while self.records.is_empty()
            && let Some((sealed, segment_path)) = self.take_sealed_group(bucket, path)?
        {
            let group = decode_group(cipher.open_compressed(&segment_path, &sealed)?.into());
            self.records = group.ok_or_else(|| build_decoding_error(&segment_path))?.into();
            self.segment_path = segment_path;
        }
        Ok(self.records.pop_front())
    }

    /// Returns `None` if a commit lacks its first parts. Only those of the first commit can precede the base image.
    fn read_batch(&mut self, bucket: &Bucket, cipher: &Cipher, path: &StreamPath) -> Result<Option<Changes>> {
        let (mut changes, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some(record) = self.take_record(bucket, cipher, path)?
        {
            match record {
                Record::Part { part_index, part } => {
                    self.parts.truncate(if part_index == self.parts.len() { part_index } else { 0 });
                    self.parts.extend((part_index == self.parts.len()).then_some(part));
                }
                Record::Commit { time, .. } if time >= self.times.end => {
                    *self = Self { times: self.times.clone(), ..Self::default() };
                }
                Record::Commit { time, .. } if time < self.times.start => {}
                Record::Commit { appended_part_count, rows, .. } => {
                    let part_rows = match appended_part_count {
                        0 => Vec::new(),
                        count if count != self.parts.len() => return Ok(None),
                        _ => hearthdb_storage::decode_commit_parts(std::mem::take(&mut self.parts))
                            .map_err(|_| build_decoding_error(&self.segment_path))?,
                    };
                    for row in part_rows.into_iter().filter(|(key, _)| is_archived_key(key)).chain(rows) {
                        // An overwritten row counts too, because the rows are slices that keep their group in memory.
                        size_bytes += compute_row_bytes(&row) + ENTRY_OVERHEAD_BYTES;
                        changes.push(row);
                    }
                }
            }
        }
        // The sort is stable, and merges the ascending rows of each commit.
        changes.sort_by(|left, right| left.0.cmp(&right.0));
        changes.dedup_by(|newer, older| {
            let is_overwritten = newer.0 == older.0;
            if is_overwritten {
                std::mem::swap(newer, older);
            }
            is_overwritten
        });
        Ok(Some(changes.into()))
    }
}

fn compute_row_bytes((key, value): &Row) -> usize {
    key.len() + value.as_ref().map_or(0, Bytes::len)
}

fn build_missing_parts_error() -> ArchiveError {
    let message = "the archive lacks the first parts of a large commit before that time; a later time can be restored";
    ArchiveError::NotCovered(message.to_owned())
}

/// Returns the time and the first part of the base image at `base_time`. If that part is damaged, an earlier image replaces
/// it, provided that the log still has every segment that follows that image.
fn read_first_part(
    bucket: &Bucket,
    cipher: &Cipher,
    stream: &Stream,
    head: &LogHead,
    base_time: CommitTime,
) -> Result<(CommitTime, BasePart)> {
    let read_part = |time| BasePart::read_part(bucket, cipher, &stream.path.build_path(StreamObject::Base(time, 0)));
    let damage = match read_part(base_time) {
        Err(error @ ArchiveError::Corrupt { .. }) => error,
        result => return result.map(|part| (base_time, part)),
    };
    let earlier_times = BTreeSet::from_iter(stream.objects.iterate_bases().filter(|time| *time < base_time));
    for time in earlier_times.into_iter().rev() {
        match read_part(time) {
            Ok(part) if part.first_sequence >= head.first_sequence => return Ok((time, part)),
            Ok(_) => break,
            Err(ArchiveError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Err(damage)
}

pub(crate) struct RestoreReader {
    bucket: Bucket,
    cipher: Cipher,
    path: StreamPath,
    unread_parts: Range<u64>,
    /// The unreturned rows of the latest part that has been read.
    base_rows: VecDeque<Row>,
    commits: CommitReader,
    /// The unreturned rows of the latest batch.
    changes: Changes,
    is_first_batch: bool,
}

impl RestoreReader {
    /// The rows include the `RestoreSource`, at `source_key`.
    pub fn open(bucket: Bucket, plan: &RestorePlan, source_key: &'static [u8]) -> Result<Self> {
        let (mut reader, database) = Self::open_range(bucket, plan, None, plan.cutoff)?;
        let source = RestoreSource { database, epoch: plan.stream.epoch, cutoff: plan.cutoff };
        let index = reader.base_rows.partition_point(|(key, _)| key[..] < *source_key);
        reader.base_rows.insert(index, (Bytes::from_static(source_key), Some(encode_value(&source).into())));
        Ok(reader)
    }

    /// Returns whether the stream of `plan` has a commit between the plan's cutoff and `other_cutoff`.
    pub fn has_commit_until(bucket: Bucket, plan: &RestorePlan, other_cutoff: CommitTime) -> Result<bool> {
        let (start, cutoff) = (plan.cutoff.min(other_cutoff), plan.cutoff.max(other_cutoff));
        Ok(start < cutoff && !Self::open_range(bucket, plan, Some(start), cutoff)?.0.changes.is_empty())
    }

    /// With `start`, the reader omits the commits before it.
    fn open_range(
        bucket: Bucket,
        plan: &RestorePlan,
        start: Option<CommitTime>,
        cutoff: CommitTime,
    ) -> Result<(Self, DatabaseId)> {
        let base_cutoff = start.unwrap_or(cutoff);
        let streams = read_streams(&bucket, &plan.archive, &plan.name)?;
        let stream =
            streams.into_iter().find(|stream| (stream.path.log, stream.path.stream) == (plan.log, plan.stream));
        let source = stream.and_then(|stream| {
            let head = stream.head.filter(|head| head.horizon <= base_cutoff && cutoff <= head.watermark)?;
            Some((stream.objects.find_base(base_cutoff)?, head, stream))
        });
        let Some((base_time, head, stream)) = source else {
            let message = format!("the archived state of database '{}' has just expired or been erased", plan.name);
            return Err(ArchiveError::NotCovered(message));
        };
        let cipher = Cipher::new(&stream.descriptor.key);
        let (base_time, BasePart { rows, first_sequence, part_count }) =
            read_first_part(&bucket, &cipher, &stream, &head, base_time)?;
        let path = stream.path;
        // The deleted segments have no commit after the base image, unless a later one has replaced it.
        if first_sequence < head.first_sequence
            && let Some(time) = stream.objects.find_base_receipt(head.horizon).filter(|time| *time > base_time)
        {
            return Err(build_missing_error(&path.build_path(StreamObject::Base(time, 0))));
        }
        // A large commit that follows the base image can have parts that precede it.
        for first_sequence in [first_sequence.max(head.first_sequence), head.first_sequence] {
            let entries = find_groups(&bucket, path.log, path.stream, first_sequence..head.next_sequence, cutoff)?;
            let mut commits = CommitReader {
                times: start.unwrap_or(base_time)..cutoff,
                unread_entries: entries.into(),
                ..CommitReader::default()
            };
            if let Some(changes) = commits.read_batch(&bucket, &cipher, &path)? {
                let (unread_parts, base_rows) = (1..part_count, rows.into());
                let reader =
                    Self { bucket, cipher, path, unread_parts, base_rows, commits, changes, is_first_batch: true };
                return Ok((reader, stream.descriptor.database));
            }
        }
        Err(build_missing_parts_error())
    }

    /// Returns the next writes, with ascending keys.
    pub fn read_chunk(&mut self) -> Result<Vec<Row>> {
        if self.has_returned_batch() {
            let changes = self.commits.read_batch(&self.bucket, &self.cipher, &self.path)?;
            (self.changes, self.is_first_batch) = (changes.ok_or_else(build_missing_parts_error)?, false);
        }
        let (mut rows, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < CHUNK_BYTES {
            if self.base_rows.is_empty()
                && let Some(part_index) = self.unread_parts.next()
            {
                let path = self.path.build_path(StreamObject::Base(self.commits.times.start, part_index));
                self.base_rows = BasePart::read_part(&self.bucket, &self.cipher, &path)?.rows.into();
                continue;
            }
            let changed_key = self.changes.front().map(|(key, _)| key);
            let row = match self
                .base_rows
                .pop_front_if(|(key, _)| changed_key.is_none_or(|changed| key[..] <= changed[..]))
            {
                Some(row) if Some(&row.0) != changed_key => Some(row),
                _ => self.changes.pop_front(),
            };
            match row {
                Some((_, None)) if self.is_first_batch => {}
                Some(row) => {
                    size_bytes += compute_row_bytes(&row);
                    rows.push(row);
                }
                None => break,
            }
        }
        Ok(rows)
    }

    /// Returns whether the latest chunk has no deletion, and follows all earlier ones in the order of the keys.
    pub fn is_first_batch(&self) -> bool {
        self.is_first_batch
    }

    fn has_returned_batch(&self) -> bool {
        self.base_rows.is_empty() && self.unread_parts.is_empty() && self.changes.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.has_returned_batch() && self.commits.is_finished()
    }
}
