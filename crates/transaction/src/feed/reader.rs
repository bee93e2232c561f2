//! Reads one batch of a shard's feed from snapshots, on a job thread.

use super::events::iterate_events;
use super::stored::{Record, RecordKind, decode_key_time};
use super::withheld_events::WithheldEvents;
use crate::work_meter::WorkMeter;
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId, RegionId, ShardId, WorkClock};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Role, find_role};
use hearthdb_protocol::feed::{FeedBatch, FeedItem, FeedItemKind, FeedPosition, FeedRead, FeedResponse};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::worker::catch_panic;
use hearthdb_query::{EmptyKeyspace, FeedFormatter, FeedNotice, FeedOrigin, Interrupt, StatementContext, format_feed};
use hearthdb_storage::{ReadError, ReadMode, SCAN_BATCH_BYTES, ScanRange, Snapshot};
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

/// A batch ends after this many bytes of rows, even if its filters have removed all of them.
const MAX_EXAMINED_BYTES: usize = 2 << 20;
/// Charged for each record, in addition to its size.
const RECORD_OVERHEAD_BYTES: usize = 64;
/// A record has up to 1 MiB.
const SCANNED_RECORD_COUNT: usize = 64;
/// Bounds the estimated work of the pipeline on the events of one batch.
const MAX_WORK_NS: u64 = 2_000_000_000;
/// A job keeps its CPU for this much estimated work, which covers a batch of an ordinary pipeline.
const UNMETERED_WORK_NS: u64 = 30_000_000;
/// Ends a batch only if the estimates are far too low.
const MAX_CPU_TIME: Duration = Duration::from_secs(60);
/// The offsets up to this one belong to a record's barrier, and the next one to its notice.
const BARRIER_OFFSET: u32 = 1;

/// Everything that a job needs for one read.
pub(super) struct ReadPlan {
    pub read: Box<FeedRead>,
    pub withheld_events: WithheldEvents,
    pub segment: Arc<dyn Snapshot>,
    /// Those of the segment's large commits before `end_time`.
    pub attachments: Vec<(CommitTime, Arc<dyn Snapshot>)>,
    /// The snapshots have all records from the position up to this time.
    pub end_time: CommitTime,
    /// Has the start position as its `end`.
    pub batch: FeedBatch,
    /// By region id, from 1.
    pub region_names: Vec<String>,
    pub now: ShardTime,
    pub random_seed: u64,
    pub work_clock: Option<WorkClock>,
}

enum ReadFailure {
    /// The storage has failed, or the job is starved.
    Temporary,
    Command(CommandError),
}

impl From<ReadError> for ReadFailure {
    fn from(_: ReadError) -> Self {
        Self::Temporary
    }
}

impl From<CommandError> for ReadFailure {
    fn from(error: CommandError) -> Self {
        Self::Command(error)
    }
}

pub(super) fn build_failure(error: CommandError) -> FeedResponse {
    FeedResponse::Failed { code: error.code.get_number(), message: error.message }
}

fn build_corruption_error(time: CommitTime) -> ReadFailure {
    CommandError::new(ErrorCode::InternalError, format!("cannot decode a record of the feed: time={}", time.0)).into()
}

pub(super) fn read_batch(plan: &ReadPlan) -> FeedResponse {
    let context = StatementContext {
        now_ms: plan.now.unix_time_ms,
        disputed_time_ms: plan.now.disputed_time_ms,
        random_seed: plan.random_seed,
        ..Default::default()
    };
    let documents = Vec::with_capacity((plan.read.max_bytes as usize).min(MAX_EXAMINED_BYTES));
    let Ok(withheld_databases) = plan.withheld_events.list_databases(plan.batch.end.time) else {
        return FeedResponse::Unavailable;
    };
    let mut reader = BatchReader { plan, withheld_databases, batch: plan.batch.clone(), documents, examined_bytes: 0 };
    // Statements yield their CPU and enter the idle scheduling class, so a long job that does neither starves them.
    let meter = WorkMeter::for_job_thread(plan.work_clock, MAX_CPU_TIME, &Arc::default());
    let result = catch_panic(|| {
        let work_ns = Cell::new(0);
        let report_work_ns = &|duration_ns| {
            work_ns.update(|work_ns| work_ns + duration_ns);
            if work_ns.get() > UNMETERED_WORK_NS {
                meter.charge_work_ns(duration_ns).map_err(|_| Interrupt)
            } else {
                Ok(())
            }
        };
        let access = &mut EmptyKeyspace { remaining_work_ns: MAX_WORK_NS, report_work_ns };
        format_feed(access, &context, &plan.read.command, |formatter| Ok(reader.read_records(formatter)))
    });
    let failure = match result {
        _ if meter.is_starved() => Some(ReadFailure::Temporary),
        Ok(Ok(Ok(result))) => result.err(),
        Ok(Ok(Err(error))) => Some(error.into()),
        Ok(Err(_interrupt)) => Some(
            CommandError::new(ErrorCode::MaxTimeMSExpired, "the feed's pipeline needs over 2 s for one event").into(),
        ),
        Err(panic) => Some(CommandError::new(ErrorCode::InternalError, panic.to_string()).into()),
    };
    // The consumer first gets the events before the failed one.
    match failure.filter(|_| reader.batch.end == plan.batch.end) {
        None => FeedResponse::Batch(Box::new(FeedBatch { documents: reader.documents.into(), ..reader.batch })),
        Some(ReadFailure::Temporary) => FeedResponse::Unavailable,
        Some(ReadFailure::Command(error)) => build_failure(error),
    }
}

struct BatchReader<'p> {
    plan: &'p ReadPlan,
    withheld_databases: FxHashMap<DatabaseId, CommitTime>,
    batch: FeedBatch,
    documents: Vec<u8>,
    examined_bytes: usize,
}

impl BatchReader<'_> {
    fn is_full(&self) -> bool {
        self.batch.items.len() >= self.plan.read.max_event_count as usize
            || self.documents.len() >= self.plan.read.max_bytes as usize
            || self.examined_bytes >= MAX_EXAMINED_BYTES
    }

    fn read_records(&mut self, formatter: &FeedFormatter<'_, '_>) -> Result<(), ReadFailure> {
        let (end_time, mut rows) = (self.plan.end_time, Vec::new());
        while self.batch.end.time < end_time && !self.is_full() {
            let [start, end] = [self.batch.end.time, end_time].map(|time| time.0.to_be_bytes());
            let range = ScanRange { start: &start, end: &end, is_reverse: false, limit: SCANNED_RECORD_COUNT };
            rows.clear();
            let is_complete = self.plan.segment.scan_batch(range, SCAN_BATCH_BYTES, ReadMode::Blocking, &mut rows)?;
            for (key, value) in &rows {
                let time = decode_key_time(key);
                if self.is_full() || !self.read_record(formatter, time, value)? {
                    return Ok(());
                }
                self.examined_bytes += RECORD_OVERHEAD_BYTES + value.len();
                self.batch.end = FeedPosition::from_time(time.get_successor());
            }
            if is_complete {
                self.batch.end = self.batch.end.max(FeedPosition::from_time(end_time));
            }
        }
        Ok(())
    }

    /// Returns whether the batch had space for the whole record.
    fn read_record(
        &mut self,
        formatter: &FeedFormatter<'_, '_>,
        time: CommitTime,
        value: &[u8],
    ) -> Result<bool, ReadFailure> {
        let (Record { database, database_name, kind }, events) =
            Record::decode_record(value).ok_or_else(|| build_corruption_error(time))?;
        let plan = self.plan;
        if !formatter.get_partition().contains_database(database_name)
            || find_role(&plan.read.roles, database_name) < Some(Role::Read)
        {
            return Ok(true);
        }
        let origin = FeedOrigin { database, database_name, time, transaction: None };
        let is_outside = |shard: Option<ShardId>| {
            plan.read.region.is_some_and(|region| shard.is_none_or(|shard| shard.region != region))
        };
        let find_region_name =
            |region: RegionId| Some(plan.region_names.get(usize::from(region.0).checked_sub(1)?)?.as_str());
        let notice = match kind {
            // A drop of the name does not reach the copy's shard, so the copy may hold an earlier owner's documents.
            RecordKind::StagedCommit { .. } if plan.withheld_events.precedes_grants(database) => {
                Some(FeedNotice::HistoryLost)
            }
            RecordKind::Commit { .. } | RecordKind::StagedCommit { .. }
                if self.withheld_databases.get(&database) >= Some(&time) =>
            {
                Some(FeedNotice::HistoryLost)
            }
            RecordKind::Commit { transaction, has_attachment }
            | RecordKind::StagedCommit { transaction, has_attachment } => {
                let origin = FeedOrigin { transaction, ..origin };
                return match has_attachment {
                    true => self.read_attachment(formatter, origin),
                    false => self.read_events(formatter, origin, 0, events),
                };
            }
            // A position inside the commit must not skip the notice.
            RecordKind::LostCommit => Some(FeedNotice::HistoryLost),
            RecordKind::Dropped => Some(FeedNotice::DropDatabase),
            RecordKind::Created => {
                self.add_item(time, BARRIER_OFFSET, FeedItemKind::Barrier { source: None });
                None
            }
            RecordKind::MovedIn { epoch, source } => {
                self.add_item(time, BARRIER_OFFSET, FeedItemKind::Barrier { source });
                let region_name = source.and_then(|source| find_region_name(source.region));
                is_outside(source).then_some(FeedNotice::MoveIn { epoch, region_name })
            }
            RecordKind::MovedOut { epoch, target } => is_outside(Some(target))
                .then(|| FeedNotice::MoveOut { epoch, region_name: find_region_name(target.region) }),
        };
        let mut documents = Vec::new();
        notice.map(|notice| formatter.format_notice(origin, notice, &mut documents)).transpose()?;
        documents.iter().for_each(|document| self.add_document(time, u32::MAX, document));
        Ok(true)
    }

    fn read_attachment(
        &mut self,
        formatter: &FeedFormatter<'_, '_>,
        origin: FeedOrigin<'_>,
    ) -> Result<bool, ReadFailure> {
        let attachment = self.plan.attachments.iter().find(|(time, _)| *time == origin.time);
        let (_, snapshot) = attachment.ok_or_else(|| build_corruption_error(origin.time))?;
        let mut offset = if self.batch.end.time == origin.time { self.batch.end.offset } else { 0 };
        loop {
            let (start, mut rows) = (offset.saturating_add(1).to_be_bytes(), Vec::new());
            let range = ScanRange { start: &start, end: &[u8::MAX; 5], is_reverse: false, limit: 1 };
            snapshot.scan(range, ReadMode::Blocking, &mut rows)?;
            let Some((key, events)) = rows.first() else { return Ok(true) };
            offset = key
                .first_chunk()
                .copied()
                .map(u32::from_be_bytes)
                .ok_or_else(|| build_corruption_error(origin.time))?;
            if !self.read_events(formatter, origin, offset.saturating_sub(events.len() as u32), events)? {
                return Ok(false);
            }
            self.examined_bytes += events.len();
        }
    }

    /// `events` starts at `base_offset` of its commit. Returns whether the batch had space for all of them.
    fn read_events(
        &mut self,
        formatter: &FeedFormatter<'_, '_>,
        origin: FeedOrigin<'_>,
        base_offset: u32,
        events: &[u8],
    ) -> Result<bool, ReadFailure> {
        let mut fragments = Vec::<Bytes>::new();
        for (end, event) in iterate_events(events) {
            let end = FeedPosition { time: origin.time, offset: base_offset + end as u32 };
            if end <= self.batch.end {
                continue;
            }
            if self.is_full() {
                return Ok(false);
            }
            formatter.format_change(origin, event, &mut fragments)?;
            // The fragments of a split event have the last offsets of that event.
            let first_offset = end.offset + 1 - fragments.len() as u32;
            for (fragment, offset) in fragments.drain(..).zip(first_offset..) {
                if self.is_full() {
                    return Ok(false);
                }
                self.add_document(origin.time, offset, &fragment);
            }
            self.batch.end = end;
        }
        Ok(true)
    }

    fn add_document(&mut self, time: CommitTime, offset: u32, document: &[u8]) {
        if self.add_item(time, offset, FeedItemKind::Event { size_bytes: document.len() as u32 }) {
            self.documents.extend_from_slice(document);
        }
    }

    /// Returns false if the consumer has the item already.
    fn add_item(&mut self, time: CommitTime, offset: u32, kind: FeedItemKind) -> bool {
        let position = FeedPosition { time, offset };
        let is_new = position > self.batch.end;
        if is_new {
            self.batch.items.push(FeedItem { position, kind });
            self.batch.end = position;
        }
        is_new
    }
}
