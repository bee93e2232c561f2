//! Base images: the rows of a database at one time, in ascending parts.
//!
//! ```text
//! part:  sealed and compressed; rows, u64 first sequence, u64 part count
//! ```
//!
//! Part 0 is uploaded last, and only its part count is meaningful. An image has the commits before its time and no others,
//! and the later commits are in the segments from the first sequence number on. An image that is not its stream's first is
//! followed by a receipt, by which a restore detects its loss.

use crate::crypto::{Cipher, Nonces, build_decoding_error};
use crate::error::Result;
use crate::layout::{Descriptor, StreamObject, StreamPath};
use crate::object_store::{Bucket, PutMode, build_missing_error};
use crate::record::{Row, decode_rows, is_archived_key, put_row};
use crate::state::visit_rows;
use bytes::{Buf, BufMut, Bytes};
use hearthdb_base::CommitTime;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::archive::{LogId, StreamId};
use hearthdb_storage::Snapshot;

/// Before compression.
const PART_BYTES: usize = 2 << 20;
/// Parts of this total size are uploaded together.
const UPLOAD_BATCH_BYTES: usize = 16 << 20;
/// Follows every key of a database, whose first byte is a small tag.
const END_KEY: &[u8] = &[u8::MAX; 16];
const TRAILER_BYTES: usize = 16;

/// The point in a log at which a base image is taken.
#[derive(Clone, Copy)]
pub(crate) struct BasePosition {
    pub time: CommitTime,
    pub first_sequence: u64,
}

/// Uploads images in batches, because most of them are small.
pub(crate) struct BaseWriter<'a> {
    bucket: &'a Bucket,
    nonces: &'a mut Nonces,
    log: LogId,
    objects: Vec<(String, Bytes)>,
    size_bytes: usize,
    /// Those of the images whose last part is in `objects`.
    receipt_paths: Vec<String>,
}

impl<'a> BaseWriter<'a> {
    pub fn new(bucket: &'a Bucket, nonces: &'a mut Nonces, log: LogId) -> Self {
        Self { bucket, nonces, log, objects: Vec::new(), size_bytes: 0, receipt_paths: Vec::new() }
    }

    /// `snapshot` is `None` for an empty database.
    pub fn add_image(
        &mut self,
        stream: StreamId,
        descriptor: &Descriptor,
        position: BasePosition,
        snapshot: Option<&dyn Snapshot>,
    ) -> Result {
        let path = StreamPath::new(&self.bucket.master_key, &descriptor.name, self.log, stream);
        let cipher = Cipher::new(&descriptor.key);
        let add_part = |writer: &mut Self, mut rows: Vec<u8>, part_index, part_count| {
            let (path, mut sealed) = (path.build_path(StreamObject::Base(position.time, part_index)), Vec::new());
            rows.put_u64_le(position.first_sequence);
            rows.put_u64_le(part_count);
            cipher.seal_compressed(writer.nonces, &path, &rows, &mut sealed);
            writer.size_bytes += sealed.len();
            writer.objects.push((path, sealed.into()));
            if writer.size_bytes >= UPLOAD_BATCH_BYTES { writer.upload_batch() } else { Ok(()) }
        };
        let (mut first_part, mut part, mut part_count) = (Vec::new(), Vec::new(), 1);
        if let Some(snapshot) = snapshot {
            visit_rows(snapshot, &[], END_KEY, |key, value| {
                if is_archived_key(&key) {
                    put_row(
                        if first_part.len() < PART_BYTES { &mut first_part } else { &mut part },
                        &key,
                        Some(&value),
                    );
                }
                if part.len() >= PART_BYTES {
                    add_part(self, std::mem::take(&mut part), part_count, 0)?;
                    part_count += 1;
                }
                Ok(())
            })?;
        }
        if !part.is_empty() {
            add_part(self, part, part_count, 0)?;
            part_count += 1;
        }
        if part_count > 1 {
            self.upload_batch()?;
        }
        if position.time > descriptor.start && is_version_5_active() {
            self.receipt_paths.push(path.build_path(StreamObject::BaseReceipt(position.time)));
        }
        add_part(self, first_part, 0, part_count)
    }

    /// Records that the database of `stream` comes from an archive.
    pub fn add_restore_marker(&mut self, stream: StreamId, descriptor: &Descriptor) {
        let path = StreamPath::new(&self.bucket.master_key, &descriptor.name, self.log, stream);
        self.objects.push((path.build_path(StreamObject::RestoreMarker), Bytes::new()));
    }

    /// Must follow the last `add_image`.
    pub fn upload_batch(&mut self) -> Result {
        let size_bytes = std::mem::take(&mut self.size_bytes);
        self.bucket.store.put_objects(std::mem::take(&mut self.objects), PutMode::Create)?;
        let receipts = self.receipt_paths.drain(..).map(|path| (path, Bytes::new()));
        self.bucket.store.put_objects(receipts.collect(), PutMode::Create)?;
        metrics::counter!("hearthdb_archive_base_bytes_total").increment(size_bytes as u64);
        Ok(())
    }
}

pub(crate) struct BasePart {
    /// Ascending, and without deletions.
    pub rows: Vec<Row>,
    pub first_sequence: u64,
    pub part_count: u64,
}

impl BasePart {
    pub fn read_part(bucket: &Bucket, cipher: &Cipher, path: &str) -> Result<Self> {
        let sealed = bucket.read_object(path, None)?.ok_or_else(|| build_missing_error(path))?;
        Self::decode_part(cipher.open_compressed(path, &sealed)?.into()).ok_or_else(|| build_decoding_error(path))
    }

    pub fn decode_part(mut input: Bytes) -> Option<Self> {
        let rows = decode_rows(input.split_to(input.len().checked_sub(TRAILER_BYTES)?))?;
        let is_valid = rows.is_sorted_by(|left, right| left.0 < right.0) && rows.iter().all(|row| row.1.is_some());
        is_valid.then(|| Self { rows, first_sequence: input.get_u64_le(), part_count: input.get_u64_le() })
    }
}
