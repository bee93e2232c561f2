//! Removes the bytes of dropped keyspaces, and the dead rows of others, from a shard's files.
//!
//! A row leaves the files in three steps, each recorded in a manifest so that a restart continues it:
//!
//! 1. A *purge* merges the runs of its keyspace, after which no live table holds it. A drop needs no merge.
//! 2. The keyspace *releases* its dead ranges: those of every table that it ever replaced.
//! 3. A later job punches holes there, once no snapshot can read them. If one still can after a fifth of the deadline,
//!    if copying the rest is cheaper, or if the file has a hard link, the segment joins `segments_to_rewrite`: it is
//!    collected, whatever its dead bytes.
//!
//! Descriptors hold the first and last key of each table, so the keyspace table then goes through the same steps.
//!
//! # Invariants
//! - Every byte of a replaced table, in a segment that the shard still has, is erased, in its image's dead ranges, in
//!   `released_ranges`, or in one of `segments_to_rewrite`.
//! - A range is erased only after a durable manifest has stopped referring to it.

use super::ImageShard;
use super::dead_range::{SegmentRange, coalesce_ranges};
use super::segment::SegmentMap;
use crate::error::{Result, StorageError};
use crate::{KeyspaceId, StorageSettings};
use hearthdb_base::Instant;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Erasing a range rewrites the file system blocks at both of its ends.
const RANGE_COST_BYTES: u64 = 8 << 10;

/// The time at which a job starts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clock {
    pub now: Instant,
    pub unix_time_ms: i64,
    /// The highest value of `unix_time_ms` minus `now` so far.
    offset_ms: Option<i64>,
}

impl Clock {
    /// Advances `unix_time_ms` at least as far as `now`, so that a backward step of the wall clock postpones nothing.
    pub fn advance_time(&mut self, now: Instant) {
        let now_ms = (now.as_micros() / 1000) as i64;
        let offset_ms = self.offset_ms.unwrap_or(i64::MIN).max(self.unix_time_ms - now_ms);
        *self = Self { now, unix_time_ms: now_ms + offset_ms, offset_ms: Some(offset_ms) };
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct ReleasedRange {
    /// `None` for the keyspace table.
    keyspace: Option<KeyspaceId>,
    range: SegmentRange,
    /// Only older versions of the shard refer to the range. After a restart there are none.
    #[serde(skip)]
    version: u64,
    #[serde(skip)]
    release_time: Instant,
}

/// A visit of all keyspaces that purges those with dead rows or dead ranges.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PurgePass {
    /// The pass is responsible for the changes from this time until its start.
    first_change_unix_ms: i64,
    pub next_keyspace: KeyspaceId,
}

/// When the oldest request was made that a keyspace's running purge serves, and the oldest that needs another purge.
#[derive(Clone, Copy)]
struct PurgeRequests {
    running_since: Instant,
    queued_since: Option<Instant>,
}

/// Stored in the manifest.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ErasureState {
    /// The keyspaces whose purge has steps left.
    pub purging_keyspaces: BTreeSet<KeyspaceId>,
    released_ranges: Vec<ReleasedRange>,
    pub segments_to_rewrite: BTreeSet<u64>,
    /// The segments that have or will get holes, so that the checksums of their extents no longer apply.
    pub punched_segments: BTreeSet<u64>,
    /// Replaced descriptors may hold keys that must be erased.
    is_keyspace_table_stale: bool,
    /// The time of the first change that no pass is responsible for yet.
    first_change_unix_ms: Option<i64>,
    pub pass: Option<PurgePass>,
    /// Both are `None` after a restart, so that frequent restarts cannot postpone the work for ever.
    #[serde(skip)]
    stale_time: Option<Instant>,
    #[serde(skip)]
    pub last_job_time: Option<Instant>,
    /// After a restart, each of `purging_keyspaces` counts as having a queued request.
    #[serde(skip)]
    purge_requests: BTreeMap<KeyspaceId, PurgeRequests>,
}

/// A time in the future precedes a restart with a clock that has gone back. Its age is unknown, so it is due.
fn get_age(unix_time_ms: i64, clock: Clock) -> Duration {
    u64::try_from(clock.unix_time_ms.saturating_sub(unix_time_ms)).map_or(Duration::MAX, Duration::from_millis)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PassUrgency {
    NotDue,
    /// One step per tick is enough.
    Paced,
    Late,
}

impl ErasureState {
    /// Version 1 recorded no dead ranges, so any segment may hold erasable bytes, and any keyspace dead rows.
    pub fn for_version_1(segments: &SegmentMap) -> Self {
        let segments_to_rewrite = segments.keys().copied().collect();
        Self { segments_to_rewrite, is_keyspace_table_stale: true, first_change_unix_ms: Some(0), ..Self::default() }
    }

    /// Returns whether a job must run even without changes. Ranges wait a little, so that one job erases many.
    pub fn is_job_due(&self, clock: Clock, settings: &StorageSettings) -> bool {
        let is_waiting = self.is_keyspace_table_stale || !self.released_ranges.is_empty();
        !self.purging_keyspaces.is_empty()
            || !self.segments_to_rewrite.is_empty()
            || (is_waiting
                && self.last_job_time.is_none_or(|time| clock.now - time >= settings.get_erasure_step_interval()))
    }

    /// If the keyspace `is_purging`, the request is queued for a further purge.
    pub fn request_purge(&mut self, keyspace: KeyspaceId, is_purging: bool, clock: Clock) {
        let requests = self
            .purge_requests
            .entry(keyspace)
            .or_insert(PurgeRequests { running_since: clock.now, queued_since: None });
        requests.queued_since = requests.queued_since.or(Some(clock.now)).filter(|_| is_purging);
    }

    /// Returns whether a request is queued, whose purge the caller must start.
    pub fn finish_purge(&mut self, keyspace: KeyspaceId) -> bool {
        let queued_since = self.purge_requests.remove(&keyspace).and_then(|requests| requests.queued_since);
        let next_requests = queued_since.map(|running_since| PurgeRequests { running_since, queued_since: None });
        self.purge_requests.extend(next_requests.map(|requests| (keyspace, requests)));
        queued_since.is_some()
    }

    pub fn find_oldest_purge_request(&self) -> Option<Instant> {
        self.purge_requests.values().map(|requests| requests.running_since).min()
    }

    /// Returns whether a requested purge has used a fifth of the deadline.
    pub fn is_purge_late(&self, clock: Clock, settings: &StorageSettings) -> bool {
        self.find_oldest_purge_request()
            .is_some_and(|time| clock.now - time >= 2 * settings.get_erasure_step_interval())
    }

    pub fn start_job(&mut self, clock: Clock) {
        if self.last_job_time.replace(clock.now).is_none() {
            self.purging_keyspaces.clone().into_iter().for_each(|keyspace| self.request_purge(keyspace, true, clock));
        }
    }

    /// A pass starts at half of the period, and stops pacing itself at five eighths.
    pub fn get_pass_urgency(&self, clock: Clock, settings: &StorageSettings) -> PassUrgency {
        let period = Duration::from_secs(settings.purge_period_seconds);
        let first_change_unix_ms = self.pass.map(|pass| pass.first_change_unix_ms).or(self.first_change_unix_ms);
        match first_change_unix_ms.map(|unix_time_ms| get_age(unix_time_ms, clock)) {
            Some(age) if age >= period / 8 * 5 => PassUrgency::Late,
            Some(age) if age >= period / 2 || self.pass.is_some() => PassUrgency::Paced,
            _ => PassUrgency::NotDue,
        }
    }

    /// Starts a pass unless one is in progress, and returns the keyspace at which its next step starts.
    pub fn resume_pass(&mut self) -> Option<KeyspaceId> {
        if self.pass.is_none() {
            let first_change_unix_ms = self.first_change_unix_ms.take()?;
            self.pass = Some(PurgePass { first_change_unix_ms, next_keyspace: KeyspaceId(0) });
        }
        self.pass.map(|pass| pass.next_keyspace)
    }

    pub fn advance_pass(&mut self, next_keyspace: Option<KeyspaceId>, clock: Clock) {
        self.pass = self.pass.zip(next_keyspace).map(|(pass, next_keyspace)| PurgePass { next_keyspace, ..pass });
        if self.pass.is_none() {
            self.mark_keyspace_table_stale(clock);
        }
    }

    pub fn record_change(&mut self, clock: Clock) {
        self.first_change_unix_ms.get_or_insert(clock.unix_time_ms);
    }

    pub fn mark_keyspace_table_stale(&mut self, clock: Clock) {
        if !std::mem::replace(&mut self.is_keyspace_table_stale, true) {
            self.stale_time = Some(clock.now);
        }
    }

    /// Returns whether to purge the keyspace table now. The delay lets one purge serve all drops of a minute.
    pub fn take_keyspace_table_purge(&mut self, clock: Clock, settings: &StorageSettings) -> bool {
        let is_due = self.stale_time.is_none_or(|time| clock.now - time >= 2 * settings.get_erasure_step_interval());
        is_due && std::mem::take(&mut self.is_keyspace_table_stale)
    }

    /// `version` is the first in which no table lies in `ranges`.
    pub fn release_ranges(
        &mut self,
        keyspace: Option<KeyspaceId>,
        ranges: &[SegmentRange],
        version: u64,
        clock: Clock,
    ) {
        self.punched_segments.extend(ranges.iter().map(|range| range.segment_number));
        let create_entry =
            |range: &SegmentRange| ReleasedRange { keyspace, range: *range, version, release_time: clock.now };
        self.released_ranges.extend(ranges.iter().map(create_entry));
    }

    /// Erases the released ranges of `shard`, which is durable, or adds their segments to `segments_to_rewrite`.
    /// Blocks.
    pub fn erase_ranges(&mut self, shard: &ImageShard, clock: Clock) -> Result<()> {
        if self.released_ranges.is_empty() {
            return Ok(());
        }
        let max_wait = 2 * shard.directory.resources.options.settings.get_erasure_step_interval();
        let oldest_versions = shard.directory.readers.find_oldest_versions();
        let mut segment_entries = BTreeMap::<_, Vec<_>>::new();
        for entry in std::mem::take(&mut self.released_ranges) {
            debug_assert!(
                entry.version <= shard.version,
                "the durable manifest still refers to a released range: release_version={} durable_version={}",
                entry.version,
                shard.version
            );
            if !oldest_versions.has_reader_before(entry.keyspace, entry.version) {
                segment_entries.entry(entry.range.segment_number).or_default().push(entry);
            } else if clock.now - entry.release_time < max_wait {
                self.released_ranges.push(entry);
            } else {
                self.segments_to_rewrite.insert(entry.range.segment_number);
            }
        }
        for (number, entries) in segment_entries {
            let mut ranges = entries.iter().map(|entry| entry.range).collect();
            coalesce_ranges(&mut ranges);
            let Some((segment, usage)) = shard.segments.get(&number) else { continue };
            if self.segments_to_rewrite.contains(&number)
                || ranges.len() as u64 * RANGE_COST_BYTES > usage.live_bytes
                || segment.has_hard_link()
            {
                self.segments_to_rewrite.insert(number);
                continue;
            }
            match segment.erase_ranges(usage, &ranges) {
                // A hole can need space for metadata. The checkpoint must go on, because it may free some.
                Err(StorageError::Exhausted(_)) => self.released_ranges.extend(entries),
                result => result?,
            }
        }
        Ok(())
    }

    /// Discards the segments that the shard no longer has.
    pub fn retain_segments(&mut self, segments: &SegmentMap) {
        self.released_ranges.retain(|entry| segments.contains_key(&entry.range.segment_number));
        self.segments_to_rewrite.retain(|number| segments.contains_key(number));
        self.punched_segments.retain(|number| segments.contains_key(number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::append_record;

    #[test]
    fn stored_state_has_stable_bytes() {
        let mut state = ErasureState::default();
        let clock = Clock { now: Instant::from_micros(99), unix_time_ms: 10, offset_ms: None };
        state.purging_keyspaces.insert(KeyspaceId(1));
        state.release_ranges(
            Some(KeyspaceId(2)),
            &[SegmentRange { segment_number: 3, offset: 4, length: 5 }],
            98,
            clock,
        );
        state.segments_to_rewrite.insert(6);
        state.mark_keyspace_table_stale(clock);
        state.record_change(clock);
        state.resume_pass();
        state.advance_pass(Some(KeyspaceId(7)), clock);
        state.record_change(Clock { unix_time_ms: 11, ..clock });
        assert_eq!(append_record(Vec::new(), &state), [1, 1, 1, 1, 2, 3, 4, 5, 1, 6, 1, 3, 1, 1, 22, 1, 20, 7]);
    }
}
