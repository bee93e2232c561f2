//! Uploads base images, independently of the rounds, so that a large database does not delay the log.
//!
//! A copy that arrives with data is uploaded from a snapshot of that moment. The other images come from the stored queue:
//! those that a failover or the scan has left, those whose changes exceed their size, and those of past periods.

use super::spool::Spool;
use super::{ShardClock, take_output};
use crate::base_image::{BasePosition, BaseWriter};
use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::{Descriptor, Origin};
use crate::object_store::Bucket;
use crate::state::{
    Checkpoint, END_TAG, FIRST_BASE_PERIOD, LARGE_CHANGE_PERIOD, STREAM_TAG, build_queue_prefix, build_stream_key,
    decode_value, get_key_stream, read_value, scan_page,
};
use bytes::Bytes;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::archive::{LogId, StreamId};
use hearthdb_protocol::service::{LeaderContext, ProposalId};
use hearthdb_storage::{KeyspaceId, ReadMode, Snapshot};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const BATCH_IMAGE_COUNT: usize = 32;
/// Further arrivals get their first image from the queue, so their streams start a little later.
const MAX_PINNED_COUNT: usize = 1024;
/// The images of past periods are not urgent, so each batch is followed by a pause of this multiple of its duration.
const PERIOD_PAUSE_FACTOR: u32 = 3;
const GAP_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct PendingBase {
    pub log: LogId,
    pub stream: StreamId,
    pub queue_key: Vec<u8>,
    /// `None` if the job must read it, and check that the stream has not ended.
    pub descriptor: Option<Descriptor>,
    /// Unless it is 0, a larger database needs no image yet.
    pub changed_bytes: u64,
    pub position: BasePosition,
    pub snapshot: Arc<dyn Snapshot>,
}

pub(super) struct DatabaseSize {
    pub stream: StreamId,
    pub size_bytes: u64,
    pub has_new_base: bool,
}

/// `rows` is as old as the snapshots of the `bases` that have no descriptor.
fn upload_bases(
    bucket: &Bucket,
    nonces: &mut Nonces,
    rows: &dyn Snapshot,
    bases: &[PendingBase],
    source_key: &[u8],
) -> Result<Vec<DatabaseSize>> {
    let (mut writer, mut sizes) = (BaseWriter::new(bucket, nonces, bases[0].log), Vec::new());
    for PendingBase { stream, descriptor, changed_bytes, position, snapshot, .. } in bases {
        let descriptor = match descriptor {
            Some(descriptor) => Some(descriptor.clone()),
            None if rows.get(&build_stream_key(END_TAG, *stream), ReadMode::Blocking)?.is_some() => None,
            None => read_value(rows, &build_stream_key(STREAM_TAG, *stream))?,
        };
        let Some(descriptor) = descriptor else { continue };
        let size_bytes = snapshot.estimate_size_bytes(ReadMode::Blocking)?;
        let has_new_base = *changed_bytes == 0 || *changed_bytes >= size_bytes;
        if has_new_base {
            if matches!(descriptor.origin, Origin::Existing | Origin::Moved)
                && is_version_5_active()
                && snapshot.get(source_key, ReadMode::Blocking)?.is_some()
            {
                writer.add_restore_marker(*stream, &descriptor);
            }
            writer.add_image(*stream, &descriptor, *position, Some(&**snapshot))?;
        }
        sizes.push(DatabaseSize { stream: *stream, size_bytes, has_new_base });
    }
    writer.upload_batch().map(|()| sizes)
}

/// Returns the keys of the first rows of the queue that belong to copies which have arrived with data.
fn list_queued_arrivals(rows: &dyn Snapshot) -> Result<Vec<Bytes>> {
    let (start, end) = (build_queue_prefix(FIRST_BASE_PERIOD), build_queue_prefix(LARGE_CHANGE_PERIOD));
    let mut keys = Vec::new();
    for (key, _) in scan_page(rows, &start, &end, MAX_PINNED_COUNT + BATCH_IMAGE_COUNT + 1)? {
        let descriptor = read_value::<Descriptor>(rows, &build_stream_key(STREAM_TAG, get_key_stream(&key)))?;
        let has_arrived =
            descriptor.is_some_and(|descriptor| matches!(descriptor.origin, Origin::Moved | Origin::Switched));
        keys.extend(has_arrived.then_some(key));
    }
    Ok(keys)
}

enum Step {
    /// Runs `list_queued_arrivals` during an outage.
    ListingArrivals,
    /// Reads the first rows of the queue before the period that starts at `period_sequence`.
    Reading { period_sequence: u64 },
    Uploading {
        /// One per image, if the images are pinned.
        proposals: Vec<ProposalId>,
        started_at: Instant,
    },
}

#[derive(Default)]
pub(super) struct BaseUploader {
    /// Each with the proposal that starts its stream, which is `None` until the caller has made it. If that proposal
    /// were lost, the next leader would start the stream with another key, which could not open the uploaded image.
    pinned_bases: VecDeque<(Option<ProposalId>, PendingBase)>,
    job: Option<(JobId, LogId, Step)>,
    /// The upload of pinned images has failed, and no round has succeeded since.
    is_retry_delayed: bool,
    should_check_queue: bool,
    has_first_bases: bool,
    paused_until: Instant,
    /// The latest check has omitted the past periods.
    is_resume_pending: bool,
    has_failed: bool,
    /// An arrived copy has no pinned snapshot, so no time until the end of the current outage will be restorable.
    has_gap: bool,
    next_gap_check_at: Instant,
    /// That of the latest upload, until one succeeds or the queue is empty.
    error: Option<ArchiveError>,
}

impl BaseUploader {
    pub fn add_pinned_base(&mut self, base: Option<PendingBase>) {
        if let Some(base) = base.filter(|_| self.pinned_bases.len() < MAX_PINNED_COUNT) {
            // No later snapshot can replace it, so its revocation would leave a gap.
            base.snapshot.raise_priority();
            self.pinned_bases.push_back((None, base));
        }
    }

    /// Returns whether a base has lacked its proposal.
    pub fn assign_proposal(&mut self, proposal: ProposalId) -> bool {
        let unassigned = self.pinned_bases.back_mut().filter(|(proposal, _)| proposal.is_none());
        unassigned.map(|entry| entry.0 = Some(proposal)).is_some()
    }

    pub fn request_queue_check(&mut self, has_new_streams: bool) {
        (self.should_check_queue, self.is_retry_delayed, self.has_gap) = (true, false, false);
        self.has_first_bases |= has_new_streams;
    }

    /// Returns whether streams wait for their first image.
    pub fn has_first_bases(&self) -> bool {
        self.has_first_bases
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    pub fn get_error(&self) -> Option<&ArchiveError> {
        self.error.as_ref()
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job.as_ref().is_some_and(|(own, ..)| *own == job)
    }

    pub fn advance_work(&mut self, context: &mut dyn LeaderContext, spool: &Spool, is_upload_failing: bool) {
        let log = spool.get_log();
        // The job of a replaced log may never end, as in a hanging directory.
        self.job.take_if(|(_, id, _)| log.is_none_or(|log| log.id != *id));
        self.pinned_bases.retain(|(_, base)| log.is_some_and(|log| log.id == base.log) && !base.snapshot.is_revoked());
        self.has_gap &= log.is_some();
        if let Some(log) = log.filter(|_| is_upload_failing && self.job.is_none() && !self.has_gap)
            && context.get_time() >= self.next_gap_check_at
            && spool.is_root_applied()
        {
            self.next_gap_check_at = context.get_time() + GAP_CHECK_INTERVAL;
            let rows = context.get_snapshot(log.rows);
            let job = Job::new(JobClass::Read, move || list_queued_arrivals(&*rows));
            self.job = Some((context.spawn_job(job), log.id, Step::ListingArrivals));
        }
        let Some(log) = log.filter(|_| self.job.is_none() && !is_upload_failing && !self.is_retry_delayed) else {
            return;
        };
        if !self.pinned_bases.is_empty() {
            let is_applied =
                |(proposal, _): &mut (Option<_>, _)| spool.is_applied(proposal.expect("record_copy_change has run"));
            let applied_bases = std::iter::from_fn(|| self.pinned_bases.pop_front_if(is_applied));
            let (proposals, bases): (Vec<_>, Vec<_>) = applied_bases.take(BATCH_IMAGE_COUNT).unzip();
            if !bases.is_empty() {
                self.start_upload(context, spool, bases, proposals.into_iter().flatten().collect());
            }
        } else if (self.should_check_queue || (self.is_resume_pending && context.get_time() >= self.paused_until))
            && spool.is_root_applied()
        {
            let is_paused = context.get_time() < self.paused_until;
            self.should_check_queue = false;
            self.is_resume_pending = is_paused;
            let end_period = if is_paused { LARGE_CHANGE_PERIOD + 1 } else { log.get_period_number() };
            let rows = context.get_snapshot(log.rows);
            let (start, end) = (build_queue_prefix(FIRST_BASE_PERIOD), build_queue_prefix(end_period));
            let job = Job::new(JobClass::Read, move || scan_page(&*rows, &start, &end, BATCH_IMAGE_COUNT));
            let period_sequence = if is_paused { 0 } else { log.period.sequence };
            self.job = Some((context.spawn_job(job), log.id, Step::Reading { period_sequence }));
        }
    }

    fn start_upload(
        &mut self,
        context: &mut dyn LeaderContext,
        spool: &Spool,
        bases: Vec<PendingBase>,
        proposals: Vec<ProposalId>,
    ) {
        let log = spool.get_log().expect("the bases belong to the log");
        let (rows, mut nonces) = (context.get_snapshot(log.rows), Nonces::generate(context));
        let source_key = spool.format.source_key;
        let job = spool.spawn_job(context, log, move |bucket| {
            let result = bucket.and_then(|bucket| {
                bucket.prepare_manifest(&mut nonces)?;
                upload_bases(&bucket, &mut nonces, &*rows, &bases, source_key)
            });
            (bases, result)
        });
        self.job = Some((job, log.id, Step::Uploading { proposals, started_at: context.get_time() }));
    }

    pub fn handle_job(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        spool: &mut Spool,
        output: JobOutput,
    ) -> Vec<DatabaseSize> {
        let (_, log, step) = self.job.take().expect("the uploader owns the job");
        let Some(rows) = spool.find_log(log).map(|log| log.rows) else { return Vec::new() };
        let result = match step {
            Step::ListingArrivals => take_output::<Result<Vec<Bytes>>>(output).map(|keys| {
                self.detect_gap(context, &keys);
                Vec::new()
            }),
            Step::Reading { period_sequence } => take_output::<Result<_>>(output)
                .and_then(|page| self.handle_page(context, clock, spool, page, period_sequence))
                .map(|()| Vec::new()),
            Step::Uploading { proposals, started_at } => {
                let (bases, result) = take_output::<(Vec<PendingBase>, Result<Vec<DatabaseSize>>)>(output);
                if result.is_ok() {
                    spool.propose(context, |batch| bases.iter().for_each(|base| batch.delete(rows, &base.queue_key)));
                    (self.should_check_queue, self.has_failed, self.error) = (true, false, None);
                    if bases[0].queue_key >= build_queue_prefix(LARGE_CHANGE_PERIOD + 1) {
                        let now = context.get_time();
                        self.paused_until = now + (now - started_at) * PERIOD_PAUSE_FACTOR;
                    }
                } else {
                    // An image from the queue would start later, so the pinned ones stay until they are revoked.
                    self.is_retry_delayed = !proposals.is_empty();
                    for (proposal, base) in proposals.into_iter().zip(bases).rev() {
                        self.pinned_bases.push_front((Some(proposal), base));
                    }
                }
                result
            }
        };
        // The queue keeps its rows, and the next round requests another check.
        result.unwrap_or_else(|error| {
            metrics::counter!("hearthdb_archive_upload_failures_total").increment(1);
            tracing::warn!(shard = %context.get_shard(), %error, "cannot upload base images");
            // The drop or move of a database also fails its upload, so only a repeated failure is reported.
            self.error = std::mem::replace(&mut self.has_failed, true).then_some(error);
            Vec::new()
        })
    }

    fn detect_gap(&mut self, context: &dyn LeaderContext, arrival_keys: &[Bytes]) {
        let pinned_keys = BTreeSet::from_iter(self.pinned_bases.iter().map(|(_, base)| &base.queue_key[..]));
        self.has_gap = arrival_keys.iter().any(|key| !pinned_keys.contains(&key[..]));
        if self.has_gap {
            metrics::counter!("hearthdb_archive_gaps_total").increment(1);
            tracing::error!(shard = %context.get_shard(), "the archive has a gap, because the first copy of an arrived database was not uploaded");
        }
    }

    fn handle_page(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        spool: &mut Spool,
        page: Vec<(Bytes, Bytes)>,
        period_sequence: u64,
    ) -> Result {
        // A round may have added streams since the page was read.
        self.has_first_bases = (self.has_first_bases && self.should_check_queue)
            || page.first().is_some_and(|(key, _)| key.starts_with(&build_queue_prefix(FIRST_BASE_PERIOD)));
        let (time, log) =
            (clock.get_applied_time(context), spool.root.log.as_mut().expect("the caller has found the log"));
        if page.is_empty() {
            (self.has_failed, self.error) = (false, None);
            if period_sequence > log.checkpoints.back().unwrap_or(&log.horizon).sequence {
                log.checkpoints.push_back(Checkpoint { time, sequence: period_sequence });
                spool.propose_root(context, |_| {});
            }
            return Ok(());
        }
        // Every uploaded segment is applied, so a commit that the snapshots lack is in a later one.
        let position = BasePosition { time, first_sequence: log.next_sequence };
        let bases = page.into_iter().map(|(key, value)| {
            let (stream, changed_bytes) = (get_key_stream(&key), decode_value(&value)?);
            let snapshot = context.get_snapshot(KeyspaceId(stream.keyspace));
            snapshot.raise_priority();
            Ok(PendingBase {
                log: log.id,
                stream,
                queue_key: key.to_vec(),
                descriptor: None,
                changed_bytes,
                position,
                snapshot,
            })
        });
        let bases = bases.collect::<Result<_>>()?;
        self.start_upload(context, spool, bases, Vec::new());
        Ok(())
    }
}
