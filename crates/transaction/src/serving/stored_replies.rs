//! Bounds the replies that a database stores for retries, by rejecting the writes that would store more.
//!
//! No row has their total. The leader keeps an upper bound, and has a job measure them once that reaches the limit.
//! Only a measurement rejects a write, so the total can exceed the limit by a sixteenth and one reply.

use super::ServingCopy;
use crate::shard::Shard;
use crate::state::outcome::REPLY_KEYS;
use crate::state::view::View;
use crate::state::write_set::{WriteSet, to_bounds};
use crate::task::{Blocked, read_or_prefetch};
use hearthdb_base::{Instant, Job, JobClass};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_storage::{ReadError, ReadMode, ScanRange, Snapshot};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const MIN_LIMIT_BYTES: u64 = 128 << 20;
/// Such a reply is never rejected, because the stored rejection would be about as large.
pub(super) const MAX_EXEMPT_REPLY_BYTES: usize = 512;
/// Replies up to this size may use another quarter of the limit, so that the largest ones are rejected first.
const MAX_SMALL_REPLY_BYTES: usize = 16 << 10;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StoredReplies {
    /// The result of the latest measurement, or before the first one an estimate of the whole database.
    base_bytes: Option<u64>,
    /// The replies that were not applied at the start of that measurement. Replaced ones are not subtracted.
    added_bytes: u64,
    next_measurement_at: Instant,
    /// Receives the result of a running measurement, which is `None` if a read fails.
    measurement: Option<Arc<OnceLock<Option<u64>>>>,
}

fn sum_reply_bytes(writes: &WriteSet) -> u64 {
    let rows = writes.iter_range(to_bounds(REPLY_KEYS.start, REPLY_KEYS.end));
    rows.filter_map(|(_, reply)| reply.as_ref()).map(|reply| reply.len() as u64).sum()
}

fn measure_replies(snapshot: &dyn Snapshot) -> Result<u64, ReadError> {
    let range = ScanRange { start: REPLY_KEYS.start, end: REPLY_KEYS.end, is_reverse: false, limit: usize::MAX };
    let mut size_bytes = 0;
    snapshot.visit_rows(range, ReadMode::Blocking, &mut |_, reply| size_bytes += reply.len() as u64)?;
    Ok(size_bytes)
}

fn get_limit_bytes(shard: &Shard<'_>) -> u64 {
    shard.resources.limits.max_database_bytes.max(MIN_LIMIT_BYTES)
}

impl StoredReplies {
    pub fn record_commit(&mut self, writes: &WriteSet) {
        self.added_bytes += sum_reply_bytes(writes);
        if writes.should_purge {
            self.next_measurement_at = Instant::default();
        }
    }

    /// Returns whether the upper bound alone describes the state: taken as `base_bytes`, it triggers nothing.
    pub fn is_far_below_limit(&self, shard: &Shard<'_>) -> bool {
        self.measurement.is_none() && self.get_known_upper_bound() < get_limit_bytes(shard) / 2
    }

    /// Returns 0 before the first estimate.
    pub fn get_known_upper_bound(&self) -> u64 {
        self.base_bytes.map_or(0, |_| self.get_upper_bound())
    }

    /// `bound_bytes` is a result of `get_known_upper_bound`.
    pub fn restore_upper_bound(&mut self, bound_bytes: u64) {
        self.base_bytes = (bound_bytes > 0).then_some(bound_bytes);
    }

    fn get_upper_bound(&self) -> u64 {
        self.base_bytes.unwrap_or(0) + self.added_bytes
    }
}

impl ServingCopy {
    /// Prepares `check_reply_capacity`. `view` must be the newest state.
    pub(super) fn refresh_reply_size(&mut self, shard: &mut Shard<'_>, view: &View) -> Result<(), Blocked> {
        let (replies, limit_bytes) = (&mut self.stored_replies, get_limit_bytes(shard));
        let sum_pending_bytes =
            || view.pending_writes.iter().chain(&view.large_writes).map(|writes| sum_reply_bytes(writes)).sum();
        if let Some(&measured_bytes) = replies.measurement.as_ref().and_then(|result| result.get()) {
            (replies.base_bytes, replies.measurement) = (measured_bytes, None);
        }
        if replies.base_bytes.is_none() {
            let estimate = read_or_prefetch(&view.snapshot, |snapshot, mode| snapshot.estimate_size_bytes(mode))?;
            *replies = StoredReplies {
                base_bytes: Some(estimate),
                added_bytes: sum_pending_bytes(),
                ..StoredReplies::default()
            };
        }
        let is_outdated = shard.now >= replies.next_measurement_at || replies.added_bytes >= limit_bytes / 16;
        if replies.get_upper_bound() >= limit_bytes && is_outdated && replies.measurement.is_none() {
            (replies.added_bytes, replies.next_measurement_at) =
                (sum_pending_bytes(), shard.now + MEASUREMENT_INTERVAL);
            let (result, snapshot) = (replies.measurement.insert(Arc::default()).clone(), view.snapshot.clone());
            shard.context.spawn_job(Job::new(JobClass::Read, move || _ = result.set(measure_replies(&*snapshot).ok())));
            // An expired reply otherwise stays until the sweep or the next pass over the outcome records.
            if replies.base_bytes >= Some(limit_bytes / 2) {
                self.request_sweep(shard);
            }
        }
        if self.stored_replies.measurement.is_some() { Err(Blocked::Poll) } else { Ok(()) }
    }

    pub(super) fn check_reply_capacity(&self, shard: &Shard<'_>, reply_bytes: usize) -> Result<(), CommandError> {
        let (stored_bytes, limit_bytes) = (self.stored_replies.base_bytes.unwrap_or(0), get_limit_bytes(shard));
        let margin_bytes = if reply_bytes <= MAX_SMALL_REPLY_BYTES { limit_bytes / 4 } else { 0 };
        if reply_bytes <= MAX_EXEMPT_REPLY_BYTES || stored_bytes.saturating_sub(margin_bytes) < limit_bytes {
            return Ok(());
        }
        let message = format!(
            "write to database {:?} refused: its reply has {reply_bytes} bytes, and the replies stored for retries have \
             reached their limit of {limit_bytes} bytes; reuse sessions, or return fewer fields",
            self.get_name()
        );
        Err(CommandError::new(ErrorCode::OutOfDiskSpace, message))
    }
}
