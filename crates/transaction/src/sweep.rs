//! Visits every database of a shard four times per purge period, so that idle databases also lose their expired
//! documents, the rows of dropped collections and their old stored replies.
//!
//! An index of due times would visit fewer databases, but every commit and every move would have to maintain it. A
//! visit costs about two disk reads, and writes nothing unless there is something to delete. A database that becomes
//! idle with a known expiry also gets a visit at that time, for as long as this leader remembers it.
//!
//! A new leader first visits the databases with the unused copy of a move, which no request may ever name.

use crate::state::record::{DatabaseRecord, RECORD_KEYSPACE, decode_value, encode_value, scan_records};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot, WriteBatch};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// No database has this keyspace, because their ids start with a term above 0. Keyspace 1 has the schema reports.
const PROGRESS_KEYSPACE: KeyspaceId = KeyspaceId(2);
const PROGRESS_KEY: &[u8] = b"sweep";
/// Followed by the id of each database whose record has a partial copy or, since cluster version 5, any unused copy. The
/// values are empty.
const PARTIAL_COPY_PREFIX: &[u8] = b"partial";
/// The margin lets a database miss a visit, at a move or a leader change, and still be visited within the period.
const PASSES_PER_PERIOD: u32 = 4;
const STEP_INTERVAL: Duration = Duration::from_secs(1);
const MIN_STEP_RECORD_COUNT: u64 = 16;
/// No row of `RECORD_KEYSPACE` is smaller, so dividing the keyspace's size by this bounds the number of records.
const MIN_RECORD_BYTES: u64 = 14;

/// Bounds the memory of one shard's scheduled visits to a few megabytes.
const MAX_SCHEDULED_VISIT_COUNT: usize = 100_000;
/// Scheduled times are multiples of this, so that a database that is often idle has one entry.
const VISIT_GRANULARITY_MICROS: u64 = 5_000_000;
const VISIT_INTERVAL: Duration = Duration::from_millis(2);
/// Each `VISIT_INTERVAL` visits this fraction of the backlog of steps, which therefore ends within about a step.
const BACKLOG_DIVISOR: usize = 128;

/// Stored, so that the next leader continues the pass.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    pass_start_unix_ms: i64,
    /// The id of the next database. `None` between passes.
    next_database: Option<u64>,
}

struct Step {
    databases: Vec<DatabaseId>,
    /// `None` if it is unchanged.
    progress: Option<Progress>,
    /// The time until the next step.
    delay: Duration,
    includes_partial_copies: bool,
}

impl Step {
    fn from_delay(delay: Duration) -> Self {
        Self { databases: Vec::new(), progress: None, delay, includes_partial_copies: false }
    }
}

#[derive(Default)]
pub(crate) struct Sweep {
    next_step_at: Instant,
    job: Option<JobId>,
    /// The highest value of the wall clock minus the monotonic one, so that a backward step postpones no pass.
    clock_offset_ms: i64,
    scheduled_visits: BTreeSet<(Instant, DatabaseId)>,
    /// The databases of finished steps that have yet to be visited.
    backlog: VecDeque<DatabaseId>,
    next_backlog_visit_at: Instant,
    has_visited_partial_copies: bool,
}

impl Sweep {
    /// Returns whether it has scheduled the visit. The next pass makes up for one that is not scheduled.
    pub fn schedule_visit(
        &mut self,
        context: &mut dyn LeaderContext,
        database: DatabaseId,
        unix_time_ms: i64,
        period: Duration,
    ) -> bool {
        let delay = Duration::from_millis(unix_time_ms.saturating_sub(context.get_expiry_time_ms()).max(0) as u64);
        let is_scheduled = delay < period && self.scheduled_visits.len() < MAX_SCHEDULED_VISIT_COUNT;
        if is_scheduled {
            let time = (context.get_time() + delay).as_micros().next_multiple_of(VISIT_GRANULARITY_MICROS);
            self.scheduled_visits.insert((Instant::from_micros(time), database));
            context.set_timer(Instant::from_micros(time));
        }
        is_scheduled
    }

    /// Returns at most one database, so that visits that are due together do not delay requests.
    pub fn take_due_visit(&mut self, context: &mut dyn LeaderContext) -> Option<DatabaseId> {
        let now = context.get_time();
        let due = self.scheduled_visits.first().copied().filter(|(time, _)| *time <= now);
        due.inspect(|visit| _ = self.scheduled_visits.remove(visit));
        if let Some((time, _)) = self.scheduled_visits.first() {
            context.set_timer((*time).max(now + VISIT_INTERVAL));
        }
        due.map(|(_, database)| database)
    }

    /// Returns a few databases of the latest steps. A visit reads from storage, so a whole step would stall the thread.
    pub fn take_backlog_visits(&mut self, context: &mut dyn LeaderContext) -> Vec<DatabaseId> {
        let (now, mut databases) = (context.get_time(), Vec::new());
        if now >= self.next_backlog_visit_at && !self.backlog.is_empty() {
            self.next_backlog_visit_at = now + VISIT_INTERVAL;
            databases.extend(self.backlog.drain(..self.backlog.len().div_ceil(BACKLOG_DIVISOR)));
        }
        if !self.backlog.is_empty() {
            context.set_timer(self.next_backlog_visit_at);
        }
        databases
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, period: Duration) {
        if self.job.is_some() {
            return;
        }
        if context.get_time() < self.next_step_at {
            return context.set_timer(self.next_step_at);
        }
        let [records, progress] = [RECORD_KEYSPACE, PROGRESS_KEYSPACE].map(|keyspace| context.get_snapshot(keyspace));
        let monotonic_ms = (context.get_time().as_micros() / 1000) as i64;
        self.clock_offset_ms = self.clock_offset_ms.max(context.get_unix_time_ms() - monotonic_ms);
        let (now_ms, pass_interval) = (monotonic_ms + self.clock_offset_ms, period / PASSES_PER_PERIOD);
        let has_visited_partial_copies = self.has_visited_partial_copies;
        let plan = move || {
            let mut step =
                plan_step(&*records, &*progress, now_ms, pass_interval).unwrap_or(Step::from_delay(STEP_INTERVAL));
            if !has_visited_partial_copies {
                match list_partial_copies(&*progress) {
                    Ok(databases) => {
                        step.databases.extend(databases);
                        step.includes_partial_copies = true;
                    }
                    Err(_) => step.delay = STEP_INTERVAL,
                }
            }
            step
        };
        self.job = Some(context.spawn_job(Job::new(JobClass::Read, plan)));
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    /// Returns the databases to visit now.
    pub fn finish_job(&mut self, context: &mut dyn LeaderContext, output: JobOutput) -> Vec<DatabaseId> {
        let Step { databases, progress, delay, includes_partial_copies } =
            *output.downcast().expect("the job of a sweep returns a step");
        self.has_visited_partial_copies |= includes_partial_copies;
        if let Some(progress) = progress {
            context.extend_proposal().1.put(PROGRESS_KEYSPACE, PROGRESS_KEY, &encode_value(&progress));
        }
        (self.next_step_at, self.job) = (context.get_time() + delay, None);
        context.set_timer(self.next_step_at);
        self.backlog.extend(databases);
        self.take_backlog_visits(context)
    }
}

pub(crate) fn update_unused_copy_row(
    batch: &mut WriteBatch,
    database: DatabaseId,
    previous: &DatabaseRecord,
    record: &DatabaseRecord,
) {
    // An earlier release deletes only the row of a partial copy.
    let needs_row =
        |record: &DatabaseRecord| record.has_partial_copy() || (record.has_unused_copy() && is_version_5_active());
    let build_key = || [PARTIAL_COPY_PREFIX, &database.0.to_be_bytes()].concat();
    match (needs_row(previous), needs_row(record)) {
        (false, true) => batch.put(PROGRESS_KEYSPACE, &build_key(), &[]),
        (true, false) => batch.delete(PROGRESS_KEYSPACE, &build_key()),
        _ => {}
    }
}

fn list_partial_copies(snapshot: &dyn Snapshot) -> Result<Vec<DatabaseId>, ReadError> {
    let (end, mut rows) = ([PARTIAL_COPY_PREFIX, &[u8::MAX; 9]].concat(), Vec::new());
    let range = ScanRange { start: PARTIAL_COPY_PREFIX, end: &end, is_reverse: false, limit: usize::MAX };
    snapshot.scan(range, ReadMode::Blocking, &mut rows)?;
    Ok(rows.iter().filter_map(|(key, _)| Some(DatabaseId(u64::from_be_bytes(*key.last_chunk()?)))).collect())
}

fn plan_step(
    records: &dyn Snapshot,
    progress: &dyn Snapshot,
    now_ms: i64,
    pass_interval: Duration,
) -> Result<Step, ReadError> {
    let progress: Progress = decode_value(progress.get(PROGRESS_KEY, ReadMode::Blocking)?).unwrap_or_default();
    // A clock that is behind the previous leader's must not postpone the next pass.
    let compute_age =
        |time_ms| u64::try_from(now_ms.saturating_sub(time_ms)).map_or(Duration::MAX, Duration::from_millis);
    let elapsed = compute_age(progress.pass_start_unix_ms);
    let (pass_start_unix_ms, start) = match progress.next_database {
        Some(id) => (progress.pass_start_unix_ms, id),
        None if elapsed < pass_interval => return Ok(Step::from_delay(pass_interval - elapsed)),
        None => (now_ms, 0),
    };
    let max_record_count = records.estimate_size_bytes(ReadMode::Blocking)? / MIN_RECORD_BYTES;
    let step_count = pass_interval.div_duration_f64(STEP_INTERVAL).max(1.0) as u64;
    let record_count = max_record_count.div_ceil(step_count).max(MIN_STEP_RECORD_COUNT) as usize;
    let page = scan_records(records, DatabaseId(start), record_count, ReadMode::Blocking)?;
    let next_database = page.next_database.map(|id| id.0);
    let databases = page
        .records
        .into_iter()
        .filter(|(_, record)| record.get_serving_copy().is_some() || record.has_unused_copy())
        .map(|(id, _)| id);
    let remaining = pass_interval.saturating_sub(compute_age(pass_start_unix_ms));
    let delay = if next_database.is_some() { STEP_INTERVAL } else { remaining.max(STEP_INTERVAL) };
    let progress = Some(Progress { pass_start_unix_ms, next_database });
    Ok(Step { databases: databases.collect(), progress, ..Step::from_delay(delay) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_sweep_progress() {
        let progress = Progress { pass_start_unix_ms: 1_800_000_000_000, next_database: Some(300) };
        hearthdb_fuzz::run_target([encode_value(&progress)], |encoded| {
            let Ok(progress) = decode_value::<Progress>(Some(encoded.to_vec().into())) else { return false };
            assert_eq!(decode_value(Some(encode_value(&progress))), Ok(progress));
            true
        });
    }
}
