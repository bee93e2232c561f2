//! Replaces the commits of dropped, moved and compacted databases by records without events.
//!
//! One pass scans the segments for all `Erasure`s that are due, and then deletes those. A new leader starts the pass again.

use super::FeedRecorder;
use super::stored::{ERASURE_PREFIX, Erasure, Record, RecordKind, STATE_KEYSPACE, build_erasure_key, decode_key_time};
use crate::shard::ShardState;
use hearthdb_base::{CommitTime, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, SCAN_BATCH_BYTES, ScanRange, Snapshot};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The erasure of a drop or a move is due after this fraction of the deadline, in which consumers can read the events. Passes are as far apart.
const DELAY_DIVISOR: u32 = 5;
const MAX_ERASURE_COUNT: usize = 16 << 10;
const MAX_STEP_BYTES: usize = 8 << 20;
const MAX_STEP_RECORD_COUNT: usize = 1024;
const SCANNED_RECORD_COUNT: usize = 64;

struct Pass {
    /// The times in the keys of the erasures.
    erasure_times: Vec<CommitTime>,
    /// The time of the latest erasure, by database id.
    databases: Arc<BTreeMap<u64, CommitTime>>,
    next_time: CommitTime,
}

enum Step {
    Started(Pass),
    Scanned { segment: KeyspaceId, records: Vec<(CommitTime, Vec<u8>)>, next_time: CommitTime },
}

#[derive(Default)]
pub(super) struct Eraser {
    pass: Option<Pass>,
    job: Option<JobId>,
    next_pass_at: Instant,
    /// The segment has replaced records, and is purged when the pass leaves it.
    changed_segment: Option<KeyspaceId>,
}

fn list_due_erasures(snapshot: &dyn Snapshot, time_ms: i64, delay: Duration) -> Result<Step, ReadError> {
    let (mut rows, mut erasure_times, mut databases) = (Vec::new(), Vec::new(), BTreeMap::new());
    let range =
        ScanRange { start: &[ERASURE_PREFIX], end: &[ERASURE_PREFIX + 1], is_reverse: false, limit: MAX_ERASURE_COUNT };
    snapshot.scan(range, ReadMode::Blocking, &mut rows)?;
    for (key, value) in rows {
        let erasure = Erasure::decode_erasure(&value)?;
        if erasure
            .request_time_ms
            .is_none_or(|request_ms| u128::from(time_ms.abs_diff(request_ms)) >= delay.as_millis())
        {
            erasure_times.push(decode_key_time(&key));
            databases.insert(erasure.database, decode_key_time(&key));
        }
    }
    Ok(Step::Started(Pass { erasure_times, databases: Arc::new(databases), next_time: CommitTime::default() }))
}

fn scan_segment(
    (segment, snapshot): (KeyspaceId, &dyn Snapshot),
    (mut next_time, end_time): (CommitTime, CommitTime),
    databases: &BTreeMap<u64, CommitTime>,
) -> Result<Step, ReadError> {
    let (mut records, mut examined_bytes) = (Vec::new(), 0);
    while next_time < end_time && examined_bytes < MAX_STEP_BYTES && records.len() < MAX_STEP_RECORD_COUNT {
        let ([start, end], mut rows) = ([next_time, end_time].map(|time| time.0.to_be_bytes()), Vec::new());
        let range = ScanRange { start: &start, end: &end, is_reverse: false, limit: SCANNED_RECORD_COUNT };
        let is_complete = snapshot.scan_batch(range, SCAN_BATCH_BYTES, ReadMode::Blocking, &mut rows)?;
        for (key, value) in &rows {
            let time = decode_key_time(key);
            if let Some((record, _)) = Record::decode_record(value)
                && matches!(record.kind, RecordKind::Commit { .. } | RecordKind::StagedCommit { .. })
                && databases.get(&record.database.0).is_some_and(|erasure_time| time <= *erasure_time)
            {
                records.push((time, Record { kind: RecordKind::LostCommit, ..record }.encode_record(&[])));
            }
            (next_time, examined_bytes) = (time.get_successor(), examined_bytes + value.len());
        }
        if is_complete {
            next_time = end_time;
        }
    }
    Ok(Step::Scanned { segment, records, next_time })
}

impl Eraser {
    pub fn owns_job(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    /// Starts the next step, if one is due.
    pub fn advance_pass(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState, limits: &Limits) {
        // A step reads the applied state, so that of the previous step must be applied.
        if self.job.is_some() || shard.feed.state_proposal > shard.applied_proposal {
            return;
        }
        let (now, delay) = (context.get_time(), limits.erasure_deadline / DELAY_DIVISOR);
        let Some(pass) = &self.pass else {
            if now >= self.next_pass_at || !shard.feed.awaited_erasures.is_empty() {
                let (snapshot, time_ms) = (context.get_snapshot(STATE_KEYSPACE), context.get_expiry_time_ms());
                let job = Job::new(JobClass::Read, move || list_due_erasures(&*snapshot, time_ms, delay));
                (self.job, self.next_pass_at) = (Some(context.spawn_job(job)), now + delay);
            }
            return;
        };
        let (segments, last_time) = (&shard.feed.get_state().segments, pass.erasure_times.last().copied());
        let index = segments.partition_point(|segment| segment.start_time <= pass.next_time).saturating_sub(1);
        let segment = segments.get(index).filter(|_| Some(pass.next_time) <= last_time).map(|segment| segment.keyspace);
        let changed_segment = self.changed_segment.take_if(|changed| Some(*changed) != segment);
        if let Some(changed) = changed_segment.filter(|changed| segments.iter().any(|other| other.keyspace == *changed))
        {
            context.extend_proposal().1.purge_keyspace(changed);
        }
        let (Some(segment), Some(last_time)) = (segment, last_time) else {
            let batch = context.extend_proposal().1;
            pass.erasure_times.iter().for_each(|time| batch.delete(STATE_KEYSPACE, &build_erasure_key(*time)));
            shard.feed.awaited_erasures.retain(|time| pass.erasure_times.binary_search(time).is_err());
            self.pass = None;
            return;
        };
        // The previous leader may have replaced records without purging them.
        self.changed_segment = Some(segment);
        let segment_end_time = segments.get(index + 1).map_or(CommitTime(u64::MAX), |next| next.start_time);
        let times = (pass.next_time, segment_end_time.min(last_time.get_successor()));
        let (snapshot, databases) = (context.get_snapshot(segment), pass.databases.clone());
        let scan = move || scan_segment((segment, &*snapshot), times, &databases);
        self.job = Some(context.spawn_job(Job::new(JobClass::Query, scan)));
    }

    /// Returns whether the next step can follow at once.
    pub fn finish_job(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState, output: JobOutput) -> bool {
        self.job = None;
        match (*output.downcast::<Result<Step, ReadError>>().expect("the eraser's job returns a step"), &mut self.pass)
        {
            (Ok(Step::Started(pass)), _) => self.pass = Some(pass).filter(|pass| !pass.erasure_times.is_empty()),
            (Ok(Step::Scanned { segment, records, next_time }), Some(pass)) => {
                pass.next_time = next_time;
                if !records.is_empty() {
                    replace_records(context, shard, segment, &records);
                }
            }
            _ => return false,
        }
        true
    }

    pub fn is_running(&self) -> bool {
        self.pass.is_some()
    }
}

fn replace_records(
    context: &mut dyn LeaderContext,
    shard: &mut ShardState,
    keyspace: KeyspaceId,
    records: &[(CommitTime, Vec<u8>)],
) {
    FeedRecorder::change_state(context, shard, |state, _, batch| {
        // The segment may have expired during the scan.
        let Some(segment) = state.segments.iter_mut().find(|segment| segment.keyspace == keyspace) else { return };
        records.iter().for_each(|(time, value)| batch.put(keyspace, &time.0.to_be_bytes(), value));
        let is_erased = |time: &CommitTime| records.binary_search_by_key(time, |(time, _)| *time).is_ok();
        for (_, attachment) in segment.attachments.extract_if(.., |(time, _)| is_erased(time)) {
            batch.drop_keyspace(attachment);
        }
    });
}
