//! The write-ahead log that all groups of a worker share, so that one sync covers them all.
//!
//! # Invariants
//! - One write is in flight at a time. The records appended meanwhile form the next frame.
//! - An idle log *probes* its disk: it overwrites the block after its last frame with zeros, in place of a write.
//! - A sync is never repeated alone, because the kernel may have dropped the data: the whole frame is written again.
//! - A frame in a removed file is not durable. The repeated write first restores every removed segment.
//! - A segment is released only when the records that replace its contents are durable.
//! - A segment that holds entry data is closed within a seventh of `max_log_age`, and expires within `max_log_age`.
//! - While no spare is ready, each write leaves allocated headroom behind its frame, or reports a full disk.
//! - The oldest segments may be *detached*: removed from the directory, but open for reads until the process ends.

mod format;
#[cfg(test)]
mod fuzz_tests;
mod markers;
mod pool;
mod replay;
mod segment;

pub use format::{FrameNumber, Record, StateRecord};
pub use replay::{ReplayedLog, replay_log};
pub use segment::LogDirectory;

use crate::ReplicationConfig;
use crate::peer_clocks::LocalTime;
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, is_disk_full_error};
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::worker::Context;
use pool::{SegmentPool, generate_name};
use segment::{SegmentFile, SegmentName, WrittenFrame};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Consecutive failures of one write, other than a full disk, after which the node stops.
const MAX_WRITE_FAILURES: u32 = 5;
/// Each proposal costs a message to every follower.
const MIN_PROPOSAL_INTERVAL: Duration = Duration::from_micros(150);
/// A write that takes longer indicates a stalled disk, behind which proposals should not accumulate.
const MAX_OVERLAPPED_WRITE_AGE: Duration = Duration::from_millis(10);
/// The rate of entry bytes at which writes are spaced by `max_sync_interval`. Lower rates get a proportional interval.
const FULL_PACING_BYTES_PER_SECOND: f64 = 16e6;
/// The time constant of the moving average of that rate.
const RATE_WINDOW_SECONDS: f64 = 0.05;
/// The most that one frame adds to the average, so that a single client's large writes do not count as concurrency.
const MAX_RATE_SAMPLE_BYTES: u64 = 64 << 10;

struct Segment {
    file: SegmentFile,
    first_frame: FrameNumber,
    /// The end offset of each durable frame.
    frame_ends: Vec<u64>,
    /// The file may hold entry data after the last frame.
    has_stale_tail: bool,
    /// The frames may hold entry data.
    has_entry_data: bool,
}

/// A time in the future precedes a clock that has gone back. Its age is unknown, so it counts as expired.
fn compute_age(unix_time_ms: i64, now_ms: i64) -> Duration {
    u64::try_from(now_ms.saturating_sub(unix_time_ms)).map_or(Duration::MAX, Duration::from_millis)
}

/// Returns how long one segment receives entries. A lagging replica can rely on the rest of `max_log_age`.
fn get_rotation_interval(config: &ReplicationConfig) -> Duration {
    config.max_log_age / 7
}

impl Segment {
    /// `file` is a spare, or new.
    fn new(mut file: SegmentFile, first_frame: FrameNumber) -> Self {
        let has_stale_tail = file.expiry_time.take().is_some();
        Self { file, first_frame, frame_ends: Vec::new(), has_stale_tail, has_entry_data: false }
    }

    fn erase_tail(&self, pool: &mut SegmentPool) {
        if self.has_stale_tail && self.get_used_bytes() < self.file.capacity_bytes {
            pool.stale_tails.push_back((self.file.clone(), self.get_used_bytes()));
        }
    }

    fn get_end_frame(&self) -> FrameNumber {
        self.first_frame + self.frame_ends.len() as u64
    }

    fn get_frame_offset(&self, frame: FrameNumber) -> u64 {
        self.frame_ends[..(frame - self.first_frame) as usize].last().copied().unwrap_or(0)
    }

    fn get_used_bytes(&self) -> u64 {
        self.get_frame_offset(self.get_end_frame())
    }
}

enum WriteState {
    Idle,
    Running(JobId),
    Probing {
        job: JobId,
        start_time: Instant,
    },
    /// The write failed, and is repeated with the same records at the same offset.
    Failed(Vec<Record>),
}

struct WriteOutput {
    result: Result<WrittenFrame, (io::Error, Vec<Record>)>,
    /// After a repeated write, the current file of each segment, with its used bytes.
    checked_files: Vec<(SegmentFile, u64)>,
}

pub struct SharedLog {
    directory: LogDirectory,
    /// Never empty. The last segment receives the writes.
    segments: VecDeque<Segment>,
    /// Truncated segments, each with the frame that must be durable before its release.
    retired: VecDeque<(FrameNumber, SegmentFile)>,
    pool: SegmentPool,
    /// When the active segment must be closed, if it holds entry data.
    rotation_time: Option<Instant>,
    /// Since when each segment from before the start may hold entry data, until `confirm_time`.
    inherited_times_ms: BTreeMap<SegmentName, i64>,
    /// How far this node's wall clock is ahead of the confirmed time.
    wall_clock_lead_ms: i64,
    /// The first frame that the receiver of a snapshot will need, with the first and last time that it was held.
    held_frames: BTreeMap<FrameNumber, (Instant, Instant)>,
    pending_records: Vec<Record>,
    pending_bytes: u64,
    /// The entry data since the log was opened.
    appended_bytes: u64,
    pending_frame: FrameNumber,
    durable_frame: FrameNumber,
    /// A read up to this frame has failed, so it should be truncated soon.
    corrupt_frame: FrameNumber,
    write_state: WriteState,
    write_start_time: Instant,
    last_write_duration: Duration,
    /// When the last probe or successful write ended, and how long it took.
    last_sync: (Instant, Duration),
    /// The next frame is written even if it is empty, so that the error is handled like that of any write.
    has_probe_failed: bool,
    next_write_time: Instant,
    bytes_per_second: f64,
    failure_count: u32,
    is_disk_full: bool,
    /// The last write could not allocate its headroom.
    lacks_headroom: bool,
    failure: Option<String>,
    sync_counter: metrics::Counter,
    sync_time_counter: metrics::Counter,
    byte_counter: metrics::Counter,
}

impl SharedLog {
    pub fn open(
        context: &mut dyn Context,
        config: &ReplicationConfig,
        directory: LogDirectory,
        mut replayed: ReplayedLog,
    ) -> io::Result<Self> {
        replayed.remove_tail(&directory)?;
        let mut segments = replayed.segments;
        let (now, rotation_interval, mut rotation_time) = (context.get_time(), get_rotation_interval(config), None);
        let mut inherited_times_ms = BTreeMap::new();
        for (segment, unix_time_ms) in segments.iter_mut().zip(replayed.data_unix_times_ms) {
            // This wall clock may have gone back, so only `confirm_time` can show that the segment is young. Until then,
            // the peers get one interval to fetch the entries that they lack.
            segment.file.expiry_time = unix_time_ms.map(|_| now + rotation_interval);
            inherited_times_ms.extend(unix_time_ms.map(|time_ms| (segment.file.name, time_ms)));
            let age = unix_time_ms.map(|time_ms| compute_age(time_ms, context.get_unix_time_ms()));
            rotation_time = age.map(|age| now + rotation_interval.saturating_sub(age));
        }
        if segments.is_empty() {
            let file = directory.create_segment(generate_name(context, 1), config.min_segment_bytes)?;
            segments.push_back(Segment::new(file, 1));
        }
        let active = &segments[segments.len() - 1];
        let mut pool = SegmentPool::new(directory.clone(), generate_name(context, active.file.name.number + 1));
        segments.range(..segments.len() - 1).for_each(|segment| segment.erase_tail(&mut pool));
        Ok(Self {
            directory,
            retired: VecDeque::new(),
            pool,
            rotation_time,
            inherited_times_ms,
            wall_clock_lead_ms: 0,
            held_frames: BTreeMap::new(),
            pending_records: Vec::new(),
            pending_bytes: 0,
            appended_bytes: 0,
            pending_frame: active.get_end_frame(),
            durable_frame: active.get_end_frame() - 1,
            corrupt_frame: 0,
            write_state: WriteState::Idle,
            write_start_time: Instant::default(),
            last_write_duration: Duration::ZERO,
            last_sync: (now, Duration::ZERO),
            has_probe_failed: false,
            next_write_time: Instant::default(),
            bytes_per_second: 0.0,
            failure_count: 0,
            is_disk_full: false,
            lacks_headroom: false,
            failure: None,
            sync_counter: metrics::counter!("hearthdb_log_syncs_total"),
            sync_time_counter: metrics::counter!("hearthdb_log_sync_microseconds_total"),
            byte_counter: metrics::counter!("hearthdb_log_written_bytes_total"),
            segments,
        })
    }

    pub fn append_record(&mut self, record: Record) -> FrameNumber {
        if let Record::Entry { entry, .. } = &record {
            self.pending_bytes += entry.data.len() as u64;
            self.appended_bytes += entry.data.len() as u64;
        }
        self.pending_records.push(record);
        self.pending_frame
    }

    pub fn get_durable_frame(&self) -> FrameNumber {
        self.durable_frame
    }

    pub fn get_first_frame(&self) -> FrameNumber {
        self.segments[0].first_frame
    }

    /// Returns the size of the segments that no longer receive writes.
    pub fn get_closed_bytes(&self) -> u64 {
        let closed_files = self.segments.iter().rev().skip(1).map(|segment| &segment.file);
        closed_files.chain(self.retired.iter().map(|(_, file)| file)).map(|file| file.capacity_bytes).sum()
    }

    pub fn get_pending_bytes(&self) -> u64 {
        self.pending_bytes
    }

    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    /// Adds data that uses disk space outside the log to `get_appended_bytes`.
    pub fn add_appended_bytes(&mut self, size_bytes: u64) {
        self.appended_bytes += size_bytes;
    }

    /// Returns the recent write rate, from 0 when idle to 1 when busy.
    fn get_load(&self) -> f64 {
        (self.bytes_per_second / FULL_PACING_BYTES_PER_SECOND).min(1.0)
    }

    pub fn get_next_write_time(&self) -> Instant {
        self.next_write_time
    }

    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full || self.lacks_headroom || self.pool.is_disk_full
    }

    pub fn is_write_running(&self) -> bool {
        matches!(self.write_state, WriteState::Running(_) | WriteState::Probing { .. })
    }

    pub fn is_write_due(&self, now: Instant) -> bool {
        !self.is_write_running() && now >= self.next_write_time
    }

    /// Returns the interval between the proposals that do not wait for the next write, so that the followers' syncs
    /// need not follow this node's. Returns `None` while a write fails or stalls.
    pub fn get_proposal_interval(&self, now: Instant) -> Option<Duration> {
        let is_healthy =
            !matches!(self.write_state, WriteState::Failed(_)) && self.get_write_age(now) < MAX_OVERLAPPED_WRITE_AGE;
        is_healthy.then(|| ((self.next_write_time - self.write_start_time) / 4).max(MIN_PROPOSAL_INTERVAL))
    }

    /// Returns how long the oldest frame that is not durable, or the probe, has been in progress.
    pub fn get_write_age(&self, now: Instant) -> Duration {
        match self.write_state {
            WriteState::Idle => Duration::ZERO,
            WriteState::Probing { start_time, .. } => now - start_time,
            WriteState::Running(_) | WriteState::Failed(_) => now - self.write_start_time,
        }
    }

    /// Returns the duration of the last completed write or probe.
    pub fn get_last_sync_duration(&self) -> Duration {
        self.last_sync.1
    }

    pub fn get_last_write_duration(&self) -> Duration {
        self.last_write_duration
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        matches!(self.write_state, WriteState::Running(write_job) | WriteState::Probing { job: write_job, .. } if write_job == job)
            || self.pool.owns_job(job)
    }

    pub fn start_jobs(
        &mut self,
        context: &mut dyn Context,
        config: &ReplicationConfig,
        now: Instant,
        is_space_low: bool,
    ) {
        if self.is_write_due(now) && self.failure.is_none() {
            match std::mem::replace(&mut self.write_state, WriteState::Idle) {
                WriteState::Failed(records) => {
                    let files = self
                        .iterate_attached_segments()
                        .map(|segment| (segment.file.clone(), segment.get_used_bytes()));
                    self.start_write(context, config, records, files.collect());
                }
                _ if self.pending_records.is_empty() && !self.needs_empty_frame(now) => {
                    self.start_probe_if_due(context, config, now)
                }
                _ => {
                    let records = self.close_frame(context, config, now);
                    self.start_write(context, config, records, Vec::new());
                }
            }
        }
        let active = self.get_active_segment();
        let is_half_full = active.get_used_bytes() >= active.file.capacity_bytes / 2;
        let is_spare_required = is_half_full || active.first_frame <= self.corrupt_frame || self.is_rotation_due(now);
        let base_bytes = if is_half_full { active.file.capacity_bytes } else { active.get_used_bytes() };
        let next_bytes = (base_bytes * 4).clamp(config.min_segment_bytes, config.max_segment_bytes);
        self.pool.start_job(context, config, now, is_spare_required.then_some(next_bytes), is_space_low);
    }

    /// An idle log starts its next segment with an empty frame.
    fn needs_empty_frame(&self, now: Instant) -> bool {
        self.has_probe_failed || (self.is_rotation_due(now) && self.pool.has_spare())
    }

    /// A frame would use up the segment, whose rest a full disk needs for drops.
    fn start_probe_if_due(&mut self, context: &mut dyn Context, config: &ReplicationConfig, now: Instant) {
        if now - self.last_sync.0 >= config.disk_probe_interval {
            let active = self.get_active_segment();
            let (file, offset) = (active.file.clone(), active.get_used_bytes());
            let job = context.spawn_job(Job::new(JobClass::Log, move || file.write_probe(offset)));
            self.write_state = WriteState::Probing { job, start_time: now };
        }
    }

    fn is_rotation_due(&self, now: Instant) -> bool {
        self.rotation_time.is_some_and(|time| time <= now)
    }

    fn get_active_segment(&self) -> &Segment {
        self.segments.back().expect("the log has a segment")
    }

    fn iterate_attached_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().skip_while(|segment| Some(segment.file.name) <= self.pool.last_detached_name)
    }

    /// Returns whether the active segment's blocks hold the pending records and `record_count` more with `data_bytes`.
    pub fn has_capacity_for(&self, data_bytes: u64, record_count: u64) -> bool {
        const MAX_RECORD_OVERHEAD_BYTES: u64 = 128;
        let active = self.get_active_segment();
        let overhead_bytes = (self.pending_records.len() as u64 + record_count) * MAX_RECORD_OVERHEAD_BYTES;
        active.get_used_bytes() + self.pending_bytes + data_bytes + overhead_bytes <= active.file.capacity_bytes
    }

    /// Takes the pending records, selects their segment and schedules the following write.
    fn close_frame(&mut self, context: &dyn Context, config: &ReplicationConfig, now: Instant) -> Vec<Record> {
        let (active, is_full) = (self.get_active_segment(), !self.has_capacity_for(0, 0));
        if (is_full || active.first_frame <= self.corrupt_frame || self.is_rotation_due(now))
            && !active.frame_ends.is_empty()
            && let Some(file) = self.pool.take_spare()
        {
            self.segments[self.segments.len() - 1].erase_tail(&mut self.pool);
            self.segments.push_back(Segment::new(file, self.pending_frame));
            self.rotation_time = None;
        }
        let active = self.segments.back_mut().expect("the log has a segment");
        active.has_entry_data |= self.pending_bytes > 0;
        if active.file.expiry_time.is_none() && (active.has_entry_data || active.has_stale_tail) {
            active.file.expiry_time = Some(now + config.max_log_age);
            self.rotation_time = Some(now + get_rotation_interval(config));
            self.pending_records
                .insert(0, Record::Time { unix_time_ms: context.get_unix_time_ms() - self.wall_clock_lead_ms });
        }

        let decay = (-(now - self.write_start_time).as_secs_f64() / RATE_WINDOW_SECONDS).max(-1.0) + 1.0;
        let sample_bytes = self.pending_bytes.min(MAX_RATE_SAMPLE_BYTES);
        self.bytes_per_second = self.bytes_per_second * decay + sample_bytes as f64 / RATE_WINDOW_SECONDS;
        self.next_write_time = now + config.max_sync_interval.mul_f64(self.get_load());
        self.write_start_time = now;

        self.pending_frame += 1;
        self.pending_bytes = 0;
        let next_records = Vec::with_capacity(self.pending_records.len());
        std::mem::replace(&mut self.pending_records, next_records)
    }

    fn start_write(
        &mut self,
        context: &mut dyn Context,
        config: &ReplicationConfig,
        records: Vec<Record>,
        mut checked_files: Vec<(SegmentFile, u64)>,
    ) {
        let active = self.get_active_segment();
        let (file, offset, frame) = (active.file.clone(), active.get_used_bytes(), active.get_end_frame());
        debug_assert!(
            frame == self.durable_frame + 1 && frame + 1 == self.pending_frame,
            "a write must have the only frame that is closed and not durable: frame={frame} durable_frame={} \
             pending_frame={}",
            self.durable_frame,
            self.pending_frame
        );
        // A write notices only the removal of its own file, so a segment's first one checks the predecessor too.
        let previous_file = (self.segments.iter().nth_back(1))
            .filter(|previous| offset == 0 && Some(previous.file.name) > self.pool.last_detached_name)
            .filter(|_| checked_files.is_empty())
            .map(|previous| previous.file.clone());
        let directory = self.directory.clone();
        // The background job that prepares the spare can be late, and a frame that finds the disk full cannot be
        // rejected.
        let needs_headroom = !self.pool.has_spare() && !self.pool.is_disk_full;
        // At most half, so that `lacks_headroom` implies a request for the spare that clears it.
        let max_headroom_bytes = (4 * config.min_segment_bytes).min(file.capacity_bytes / 2);
        let headroom_bytes = if needs_headroom { max_headroom_bytes } else { 0 };
        let headroom_bytes = headroom_bytes - headroom_bytes % DIRECT_IO_ALIGNMENT as u64;
        let write_frame = move || {
            let result = (checked_files.iter_mut())
                .try_for_each(|(file, used_bytes)| directory.restore_removed_segment(file, *used_bytes));
            let file = checked_files.last().map_or(&file, |(file, _)| file);
            let result = result.and_then(|()| previous_file.iter().try_for_each(SegmentFile::check_link));
            let result = result.and_then(|()| directory.append_frame(file, offset, frame, &records, headroom_bytes));
            WriteOutput { result: result.map_err(|error| (error, records)), checked_files }
        };
        self.write_state = WriteState::Running(context.spawn_job(Job::new(JobClass::Log, write_frame)));
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, now: Instant, job: JobId, output: JobOutput) {
        if self.pool.owns_job(job) {
            self.pool.handle_job(context, now, output);
            self.lacks_headroom &= !self.pool.has_spare();
            return;
        }
        if let WriteState::Probing { start_time, .. } = self.write_state {
            let result: io::Result<()> = *output.downcast().expect("the output of a probe");
            self.has_probe_failed = result.is_err_and(|error| !is_disk_full_error(&error));
            (self.write_state, self.last_sync) = (WriteState::Idle, (now, now - start_time));
            return;
        }
        let WriteOutput { result, checked_files } = *output.downcast().expect("the output of a log write");
        // Truncation may have retired or detached the oldest segments meanwhile. None is added during a write.
        for (segment, (file, _)) in self.segments.iter_mut().rev().zip(checked_files.into_iter().rev()) {
            segment.file = file;
        }
        match result {
            Ok(frame) => self.finish_write(now, frame),
            Err((error, records)) => {
                if !self.is_disk_full {
                    tracing::error!(%error, frame = self.durable_frame + 1, "log write failed");
                }
                metrics::counter!("hearthdb_log_write_errors_total").increment(1);
                self.is_disk_full = is_disk_full_error(&error);
                self.failure_count += u32::from(!self.is_disk_full);
                if self.failure_count >= MAX_WRITE_FAILURES {
                    self.failure = Some(format!("a log write failed {MAX_WRITE_FAILURES} times: {error}"));
                }
                self.write_state = WriteState::Failed(records);
                self.next_write_time = now + WRITE_RETRY_INTERVAL;
            }
        }
    }

    fn finish_write(&mut self, now: Instant, WrittenFrame { frame_bytes, has_headroom }: WrittenFrame) {
        let active = self.segments.back_mut().expect("the log has a segment");
        let end_offset = active.get_used_bytes() + frame_bytes;
        active.frame_ends.push(end_offset);
        active.file.capacity_bytes = active.file.capacity_bytes.max(end_offset);
        self.lacks_headroom = !has_headroom && !self.pool.has_spare();
        self.durable_frame += 1;
        self.last_write_duration = now - self.write_start_time;
        (self.last_sync, self.has_probe_failed) = ((now, self.last_write_duration), false);
        self.write_state = WriteState::Idle;
        self.failure_count = 0;
        self.is_disk_full = false;
        while let Some((_, file)) = self.retired.pop_front_if(|(frame, _)| *frame <= self.durable_frame) {
            self.pool.obsolete.push_back(file);
        }
        self.sync_counter.increment(1);
        self.sync_time_counter.increment((now - self.write_start_time).as_micros() as u64);
        self.byte_counter.increment(frame_bytes);
    }

    /// Returns a job that reads durable frames from `first_frame` on, and the last of them. It reads at least one
    /// frame, and otherwise at most `max_bytes`. The job's output is an `io::Result<Vec<Record>>`.
    pub fn create_read_job(&self, first_frame: FrameNumber, max_bytes: u64) -> (Job, FrameNumber) {
        let segment = &self.segments[self.segments.partition_point(|segment| segment.get_end_frame() <= first_frame)];
        let start = segment.get_frame_offset(first_frame);
        let frame_count = segment.frame_ends.partition_point(|&end| end <= start + max_bytes);
        let end_frame = (segment.first_frame + frame_count as u64).max(first_frame + 1);
        let (file, end) = (segment.file.clone(), segment.get_frame_offset(end_frame));
        (Job::new(JobClass::Read, move || file.read_records(start..end)), end_frame - 1)
    }

    pub fn mark_corrupt(&mut self, frame: FrameNumber) {
        self.corrupt_frame = self.corrupt_frame.max(frame);
    }

    /// Returns the last frame of the newest closed segment that is corrupt or followed by at least `bytes`, or 0.
    pub fn find_expired_frame(&self, bytes: u64) -> FrameNumber {
        let mut newer_bytes = self.get_active_segment().get_used_bytes();
        for segment in self.segments.iter().rev().skip(1) {
            if newer_bytes >= bytes || segment.first_frame <= self.corrupt_frame {
                return segment.get_end_frame() - 1;
            }
            newer_bytes += segment.get_used_bytes();
        }
        0
    }

    /// `confirmed_ms` is the present by a majority's clocks. The inherited segments get the rest of their lifetime.
    pub fn confirm_time(&mut self, config: &ReplicationConfig, local: LocalTime, confirmed_ms: i64) {
        let own_ms = local.unix_time_ms;
        self.wall_clock_lead_ms = own_ms.saturating_sub(confirmed_ms).max(0);
        for (name, time_ms) in std::mem::take(&mut self.inherited_times_ms) {
            let lifetime = config.max_log_age.saturating_sub(compute_age(time_ms, confirmed_ms.max(own_ms)));
            if let Some(segment) = self.segments.iter_mut().find(|segment| segment.file.name == name) {
                segment.file.expiry_time = segment.file.expiry_time.max(Some(local.running_time + lifetime));
            }
        }
    }

    /// Returns the last frame of the newest closed segment whose `expiry_time` has passed, or 0.
    pub fn find_aged_frame(&self, now: Instant) -> FrameNumber {
        let is_aged = |segment: &&Segment| segment.file.expiry_time.is_some_and(|time| time <= now);
        self.segments.iter().rev().skip(1).find(is_aged).map_or(0, |segment| segment.get_end_frame() - 1)
    }

    /// Keeps `frame` and the later ones readable after `max_log_age`. Repeat the call while the snapshot is being sent.
    pub fn hold_frame(&mut self, frame: FrameNumber, now: Instant) {
        self.held_frames.entry(frame).or_insert((now, now)).1 = now;
    }

    /// A hold outlasts its transfer by the transfer's duration, because the replica must then fetch the entries since.
    pub fn find_first_held_frame(&mut self, config: &ReplicationConfig, now: Instant) -> Option<FrameNumber> {
        let min_duration = get_rotation_interval(config).max(config.election_timeout);
        self.held_frames
            .retain(|_, (first_time, last_time)| now - *last_time <= min_duration.max(*last_time - *first_time));
        self.held_frames.keys().next().copied()
    }

    /// Returns the size of the log from the first frame that a running transfer holds.
    pub fn count_transfer_bytes(&self, config: &ReplicationConfig, now: Instant) -> u64 {
        let held = self.held_frames.iter().find(|(_, (_, last_time))| now - *last_time < config.election_timeout);
        let Some((&frame, _)) = held else { return 0 };
        let held_segments = self.segments.iter().rev().take_while(|segment| segment.get_end_frame() > frame);
        held_segments.map(|segment| segment.get_used_bytes()).sum()
    }

    /// Returns the last frame of the oldest segment, unless that segment receives the writes.
    pub fn get_truncation_frame(&self) -> Option<FrameNumber> {
        self.segments.get(1).map(|segment| segment.first_frame - 1)
    }

    /// Releases the oldest segment as soon as all records appended so far are durable.
    pub fn retire_oldest_segment(&mut self) {
        let Segment { mut file, has_entry_data, .. } = self.segments.pop_front().expect("the log has a closed segment");
        // The pool recycles a file only after the erasure of its stale tail, so only its frames can hold entry data then.
        file.expiry_time.take_if(|_| !has_entry_data);
        self.release_file(file);
    }

    /// Returns the first frame that a restart may rely on.
    pub fn get_first_attached_frame(&self) -> FrameNumber {
        self.iterate_attached_segments().next().expect("the active segment is attached").first_frame
    }

    /// Returns the last frame of the oldest attached segment, unless that segment receives the writes.
    pub fn get_detachment_frame(&self) -> Option<FrameNumber> {
        self.iterate_attached_segments().nth(1).map(|segment| segment.first_frame - 1)
    }

    /// Detaches the oldest attached segment. Pass the result to `release_file` after the records that replace it.
    pub fn detach_segment(&mut self) -> SegmentFile {
        let file = self.iterate_attached_segments().next().expect("the active segment is attached").file.clone();
        self.pool.last_detached_name = Some(file.name);
        file
    }

    /// Recycles or removes `file` as soon as all records appended so far are durable.
    pub fn release_file(&mut self, file: SegmentFile) {
        let last_frame = self.pending_frame - u64::from(self.pending_records.is_empty());
        if last_frame <= self.durable_frame {
            self.pool.obsolete.push_back(file);
        } else {
            self.retired.push_back((last_frame, file));
        }
    }
}
