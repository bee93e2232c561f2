//! The job that uploads one round of a log: descriptors, segments, the ends of streams, and then the head.
//!
//! A former leader may still run such a job. It writes the same plaintext under the same paths, except for the head,
//! which it can only set back. That makes recent times unavailable until the next round, and no restore wrong.

use crate::base_image::{BasePosition, BaseWriter};
use crate::crypto::Nonces;
use crate::error::Result;
use crate::gaps::extend_gap;
use crate::layout::{Descriptor, EndReason, Origin, STARTED_OBJECT, StreamObject, StreamPath, build_log_path};
use crate::object_store::{Bucket, PutMode};
use crate::ownership::store_writer;
use crate::record::put_field;
use crate::segment::{SegmentWriter, list_paths_at, merge_indexes};
use crate::state::{
    EMPTY_TAG, END_TAG, LARGE_CHANGE_PERIOD, Log, NAMED_TAG, SCHEMA_TAG, STREAM_ID_BYTES, STREAM_TAG, UNPUBLISHED_TAG,
    build_queue_key, build_stream_key, decode_stream_id, decode_value, encode_value, get_key_stream, read_value,
    visit_rows,
};
use crate::undated::{ObservedLead, store_undated_period};
use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::archive::{SecretKey, StreamId};
use hearthdb_storage::{ReadMode, Snapshot};
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// A database gets no base image for fewer changes.
const MIN_BASE_CHANGE_BYTES: u64 = 4 << 20;
/// A restore reads each group with a request of its own, which counts as this many bytes.
const GROUP_COST_BYTES: u64 = 4096;
const MAX_TRACKED_STREAM_COUNT: usize = 200_000;
const MAX_DELETED_SEGMENT_COUNT: u64 = 256;

/// A write to the log's rows. A value of `None` deletes.
pub(crate) type RowWrite = (Vec<u8>, Option<Vec<u8>>);

struct TrackedStream {
    key: SecretKey,
    /// The latest period in which it has been queued for a base image.
    queued_period: u64,
    changed_bytes: u64,
    /// The value of `changed_bytes` at which it is queued early.
    threshold_bytes: u64,
}

/// Caches the keys of the streams that have changed, and decides when they need base images. Losing it is harmless.
#[derive(Default)]
pub(crate) struct ChangeTracker(FxHashMap<StreamId, TrackedStream>);

impl ChangeTracker {
    /// Keeps at most half of the streams, those with the most changes.
    fn evict_streams(&mut self) {
        let mut sizes = Vec::from_iter(self.0.values().map(|tracked| tracked.changed_bytes));
        let median_bytes = *sizes.select_nth_unstable(self.0.len() / 2).1;
        self.0.retain(|_, tracked| tracked.changed_bytes > median_bytes);
    }

    /// Records that the database has `size_bytes`, and whether it has got a base image.
    pub fn record_size(&mut self, stream: StreamId, size_bytes: u64, has_new_base: bool) {
        if let Some(tracked) = self.0.get_mut(&stream) {
            tracked.threshold_bytes = size_bytes.max(MIN_BASE_CHANGE_BYTES);
            tracked.changed_bytes *= u64::from(!has_new_base);
        }
    }
}

/// Returns since when the copy with `stream` has had its name, unless only the directory can tell.
fn read_name_time(rows: &dyn Snapshot, stream: StreamId) -> Result<Option<CommitTime>> {
    let Some(Descriptor { origin, start, .. }) = read_value(rows, &build_stream_key(STREAM_TAG, stream))? else {
        return Ok(None);
    };
    Ok(match origin {
        Origin::Created | Origin::Moved => Some(start),
        Origin::Switched | Origin::Existing => {
            read_value(rows, &build_stream_key(NAMED_TAG, stream))?.map(|time| start.max(time))
        }
    })
}

pub(crate) struct Upload {
    pub log: Log,
    pub rows: Arc<dyn Snapshot>,
    /// The first of `log.sealed_spools`.
    pub spools: Vec<Arc<dyn Snapshot>>,
    /// The later spools have no commit before this time.
    pub watermark: CommitTime,
    /// The shard's undisputed time at the start of the upload, if a lead lasts or has been refuted.
    pub lead: Option<(i64, ObservedLead)>,
    /// The streams whose names the directory has confirmed.
    pub descriptors: Vec<(StreamId, Descriptor)>,
    pub has_all_databases: bool,
    pub should_prepare_manifest: bool,
    /// The new nonces in the objects `owner` of the log and of those that it closes.
    pub owner_nonces: Option<Vec<u64>>,
    pub nonces: Nonces,
    pub tracker: ChangeTracker,
    pub writes: Vec<RowWrite>,
}

impl Upload {
    /// Returns the sequence number before which all segments are deleted. `writes` is valid only after a success.
    pub fn run_upload(&mut self, bucket: &Bucket) -> Result<u64> {
        if self.should_prepare_manifest {
            bucket.prepare_manifest(&mut self.nonces)?;
        }
        let id = self.log.id;
        if let Some(history_nonces) = &self.owner_nonces {
            store_writer(bucket, &mut self.nonces, &[&[id], &self.log.closed_logs[..]].concat(), history_nonces)?;
            // The first period starts with the log.
            if self.log.period.sequence == 0 {
                let path = build_log_path(id, STARTED_OBJECT);
                let object = bucket.seal_value(&mut self.nonces, path, &self.log.period.time);
                bucket.store.put_objects(vec![object], PutMode::Overwrite)?;
            }
        }
        if self.log.scan_position.is_some() {
            extend_gap(bucket, &mut self.nonces, &self.log, self.watermark)?;
        }
        let closed_logs = self.log.closed_logs.iter();
        let markers = closed_logs.map(|log| bucket.seal_value(&mut self.nonces, build_log_path(*log, "closed"), &()));
        bucket.store.put_objects(markers.collect(), PutMode::Create)?;

        for (stream, descriptor) in &mut self.descriptors {
            descriptor.start = read_name_time(&*self.rows, *stream)?.unwrap_or(descriptor.start);
        }
        let ends = self.collect_ends()?;
        self.upload_descriptors(bucket)?;
        let mut next_sequence = self.log.next_sequence;
        for index in 0..self.spools.len() {
            self.upload_segment(bucket, index, next_sequence)?;
            next_sequence += 1;
            merge_indexes(bucket, &mut self.nonces, id, self.log.horizon.sequence..next_sequence)?;
        }
        let mut end_objects = Vec::new();
        for (stream, name, time, reason) in ends {
            self.tracker.0.remove(&stream);
            let path = StreamPath::new(&bucket.master_key, &name, id, stream);
            // A stream that has lost its only end would appear to be open.
            let copy = is_version_5_active().then_some(StreamObject::EndCopy(time));
            let objects = copy.into_iter().chain([StreamObject::End(time)]);
            end_objects
                .extend(objects.map(|object| bucket.seal_value(&mut self.nonces, path.build_path(object), &reason)));
        }
        bucket.store.put_objects(end_objects, PutMode::Create)?;
        let head = self.log.build_head(self.watermark, next_sequence, self.has_all_databases);
        if let Some(lead) = self.lead {
            store_undated_period(bucket, &mut self.nonces, (id, &head), lead)?;
        }
        let head = bucket.seal_value(&mut self.nonces, build_log_path(id, "head"), &head);
        bucket.store.put_objects(vec![head], PutMode::Overwrite)?;

        // A bucket that forbids deletions must not stop the uploads.
        let start = self.log.deleted_sequence;
        let end = self.log.horizon.sequence.min(start + MAX_DELETED_SEGMENT_COUNT);
        let result =
            bucket.store.delete_objects((start..end).flat_map(|sequence| list_paths_at(id, sequence)).collect());
        Ok(result.inspect_err(|error| tracing::warn!(%error, "cannot delete expired segments")).map_or(start, |()| end))
    }

    /// Returns the published streams that have ended before the watermark, and deletes the rows of all that have.
    fn collect_ends(&mut self) -> Result<Vec<(StreamId, String, CommitTime, EndReason)>> {
        let (rows, mut ends) = (self.rows.clone(), Vec::new());
        visit_rows(&*rows, &[END_TAG], &[END_TAG + 1], |key, value| {
            let (stream, (time, reason)) = (get_key_stream(&key), decode_value::<(CommitTime, EndReason)>(&value)?);
            let descriptor = read_value::<Descriptor>(&*rows, &build_stream_key(STREAM_TAG, stream))?;
            // A move's end precedes its record, so this round's scan may have read the copy, and start its stream.
            if time >= self.watermark || (descriptor.is_none() && self.log.scan_position.is_some()) {
                return Ok(());
            }
            self.writes.extend(
                [END_TAG, STREAM_TAG, UNPUBLISHED_TAG, EMPTY_TAG, NAMED_TAG, SCHEMA_TAG]
                    .map(|tag| (build_stream_key(tag, stream), None)),
            );
            let Some(descriptor) = descriptor else { return Ok(()) };
            let is_published = rows.get(&build_stream_key(UNPUBLISHED_TAG, stream), ReadMode::Blocking)?.is_none()
                || self.descriptors.iter().any(|(confirmed, _)| *confirmed == stream);
            // A former leader may have published the others, so they get an end too.
            if !is_published && let Some(start) = read_name_time(&*rows, stream)? {
                let schema = read_value(&*rows, &build_stream_key(SCHEMA_TAG, stream))?.or(descriptor.schema.clone());
                self.descriptors.push((stream, Descriptor { start, schema, ..descriptor.clone() }));
            }
            ends.push((stream, descriptor.name, time, reason));
            Ok(())
        })?;
        Ok(ends)
    }

    fn upload_descriptors(&mut self, bucket: &Bucket) -> Result {
        let mut writer = BaseWriter::new(bucket, &mut self.nonces, self.log.id);
        for (stream, _) in &self.descriptors {
            // It has the time of the creation, which precedes the start of a staged copy's stream.
            let Some(descriptor) = read_value::<Descriptor>(&*self.rows, &build_stream_key(STREAM_TAG, *stream))?
            else {
                continue;
            };
            if descriptor.origin == Origin::Created
                || self.rows.get(&build_stream_key(EMPTY_TAG, *stream), ReadMode::Blocking)?.is_some()
            {
                // Its commits can be in segments that were uploaded while the directory was unreachable.
                let first_sequence = read_value(&*self.rows, &build_stream_key(UNPUBLISHED_TAG, *stream))?.unwrap_or(0);
                writer.add_image(
                    *stream,
                    &descriptor,
                    BasePosition { time: descriptor.start, first_sequence },
                    None,
                )?;
            }
        }
        writer.upload_batch()?;
        let mut receipts = Vec::new();
        let objects = self.descriptors.iter().map(|(stream, descriptor)| {
            self.writes.push((build_stream_key(UNPUBLISHED_TAG, *stream), None));
            let path = StreamPath::new(&bucket.master_key, &descriptor.name, self.log.id, *stream);
            receipts.extend(is_version_5_active().then(|| (path.build_path(StreamObject::KeyReceipt), Bytes::new())));
            bucket.seal_value(&mut self.nonces, path.build_path(StreamObject::Key), &Some(descriptor))
        });
        bucket.store.put_objects(objects.collect(), PutMode::Create)?;
        // Without them, a stream that has lost its key would appear to be that of a staged database.
        bucket.store.put_objects(receipts, PutMode::Create)
    }

    fn upload_segment(&mut self, bucket: &Bucket, spool_index: usize, sequence: u64) -> Result {
        let mut records = Vec::new();
        visit_rows(&*self.spools[spool_index], &[], &[u8::MAX], |_, value| {
            records.push((decode_stream_id(&value), value));
            Ok(())
        })?;
        records.sort_by_key(|(stream, _)| *stream);
        let (mut writer, mut group) = (SegmentWriter::new(self.log.id, 0, sequence), Vec::new());
        for records in records.chunk_by(|left, right| left.0 == right.0) {
            let stream = records[0].0;
            group.clear();
            records.iter().for_each(|(_, value)| put_field(&mut group, &value[STREAM_ID_BYTES..]));
            // A stream that starts later gets a base image that has these commits.
            if let Some(key) = self.track_change(stream, group.len() as u64)? {
                writer.add_group(&mut self.nonces, stream, &key, &group);
            }
        }
        writer.upload_object(bucket, &mut self.nonces, self.log.sealed_spools[spool_index].watermark)
    }

    /// Returns the stream's key, or `None` if it has not started.
    fn track_change(&mut self, stream: StreamId, size_bytes: u64) -> Result<Option<SecretKey>> {
        if !self.tracker.0.contains_key(&stream) {
            let Some(Descriptor { key, .. }) = read_value(&*self.rows, &build_stream_key(STREAM_TAG, stream))? else {
                return Ok(None);
            };
            if self.tracker.0.len() >= MAX_TRACKED_STREAM_COUNT {
                self.tracker.evict_streams();
            }
            let tracked =
                TrackedStream { key, queued_period: 0, changed_bytes: 0, threshold_bytes: MIN_BASE_CHANGE_BYTES };
            self.tracker.0.insert(stream, tracked);
        }
        let (tracked, period) =
            (self.tracker.0.get_mut(&stream).expect("inserted above"), self.log.get_period_number());
        if std::mem::replace(&mut tracked.queued_period, period) != period {
            self.writes.push((build_queue_key(period, stream), Some(encode_value(&0_u64))));
        }
        tracked.changed_bytes += size_bytes + GROUP_COST_BYTES;
        if tracked.changed_bytes >= tracked.threshold_bytes {
            tracked.threshold_bytes = u64::MAX;
            self.writes
                .push((build_queue_key(LARGE_CHANGE_PERIOD, stream), Some(encode_value(&tracked.changed_bytes))));
        }
        Ok(Some(tracked.key))
    }
}
