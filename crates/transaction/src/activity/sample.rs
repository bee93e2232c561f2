//! Finds the databases that rebalancing could move off a shard: the most used ones, and large ones among a few others.
//!
//! Requests are counted only while a sample is being taken. Jobs read the records and the sizes, a page at a time, and
//! each sample continues with the records after those of the last one. So its cost does not grow with the shard.

use crate::state::record::{ActivatedCopy, DatabaseRecord, RECORD_KEYSPACE, scan_records};
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::activity::{ActivityResponse, DatabaseSample, ShardSample};
use hearthdb_protocol::data::DataRequest;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};
use hearthdb_storage::{ReadError, ReadMode, Snapshot};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A frequently used database is among the first this many.
const MAX_COUNTED_DATABASE_COUNT: usize = 16_384;
const PAGE_RECORD_COUNT: usize = 256;
const MAX_PAGE_COUNT: usize = 16;
/// Applies to the most used databases, and again to the largest of the others.
const MAX_SELECTED_COUNT: usize = 512;

struct Counting {
    deadline: Instant,
    start_counts: FxHashMap<DatabaseId, u64>,
    total_count: u64,
}

/// What one job passes to the next.
struct Scan {
    counting: Counting,
    /// The most used databases whose records are unread. `None` before the first job.
    unread_ids: Option<Vec<DatabaseId>>,
    /// The databases of the latest page. Only the worker's thread can take their snapshots.
    unmeasured: Vec<(DatabaseId, String, ActivatedCopy)>,
    measured: BTreeMap<DatabaseId, DatabaseSample>,
    next_database: DatabaseId,
    remaining_page_count: usize,
}

impl Scan {
    fn advance_page(mut self, records: &dyn Snapshot, snapshots: &[Arc<dyn Snapshot>]) -> Result<Self, ReadError> {
        let start_counts = &self.counting.start_counts;
        for ((database, name, copy), snapshot) in self.unmeasured.drain(..).zip(snapshots) {
            let start_count = start_counts.get(&database).copied().unwrap_or(0);
            let stored_bytes = snapshot.estimate_stored_bytes()?;
            self.measured
                .insert(database, DatabaseSample { database, name, epoch: copy.epoch, stored_bytes, start_count });
        }
        let unread_ids = self.unread_ids.get_or_insert_with(|| {
            let mut ids = Vec::from_iter(start_counts.keys().copied().filter(|id| start_counts[id] > 1));
            ids.sort_unstable_by_key(|id| (Reverse(start_counts[id]), *id));
            ids.truncate(MAX_SELECTED_COUNT);
            ids
        });
        let mut page = Vec::new();
        for id in unread_ids.drain(..unread_ids.len().min(PAGE_RECORD_COUNT)) {
            let value = records.get(&DatabaseRecord::build_key(id), ReadMode::Blocking)?;
            page.extend(DatabaseRecord::decode_record(value.as_deref()).ok().map(|record| (id, record)));
        }
        if page.is_empty() && self.remaining_page_count > 0 {
            let scanned = scan_records(records, self.next_database, PAGE_RECORD_COUNT, ReadMode::Blocking)?;
            self.next_database = scanned.next_database.unwrap_or(DatabaseId(0));
            self.remaining_page_count = if scanned.next_database.is_some() { self.remaining_page_count - 1 } else { 0 };
            page = scanned.records;
        }
        let copies = page.into_iter().filter_map(|(id, record)| Some((id, record.get_serving_copy()?, record.name)));
        self.unmeasured.extend(copies.map(|(id, copy, name)| (id, name, copy)));
        Ok(self)
    }

    fn into_sample(self) -> ShardSample {
        let mut databases = Vec::from_iter(self.measured.into_values());
        databases.sort_by_key(|database| Reverse(database.start_count));
        let used_count = databases.iter().take(MAX_SELECTED_COUNT).filter(|database| database.start_count > 1).count();
        databases[used_count..].sort_by_key(|database| Reverse(database.stored_bytes));
        databases.truncate(used_count + MAX_SELECTED_COUNT);
        let used_database_count = self.counting.start_counts.len() as u64;
        let counted_start_count: u64 = self.counting.start_counts.values().sum();
        ShardSample {
            start_count: self.counting.total_count,
            first_start_count: used_database_count + self.counting.total_count - counted_start_count,
            databases,
        }
    }
}

/// Requests that arrive during a sample share its result.
#[derive(Default)]
pub(crate) struct DatabaseSampler {
    callers: BTreeSet<Caller>,
    counting: Option<Box<Counting>>,
    job: Option<JobId>,
    next_database: Option<DatabaseId>,
}

impl DatabaseSampler {
    pub fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, duration: Duration) {
        self.callers.insert(caller);
        if self.counting.is_none() && self.job.is_none() {
            let deadline = context.get_time() + duration;
            self.counting = Some(Box::new(Counting { deadline, start_counts: FxHashMap::default(), total_count: 0 }));
            context.set_timer(deadline);
        }
    }

    #[inline]
    pub fn record_request(&mut self, request: &DataRequest) {
        if let Some(counting) = &mut self.counting
            && crate::serving::get_schema_hint(&request.operation).is_some()
        {
            counting.total_count += 1;
            let counts = &mut counting.start_counts;
            if counts.len() < MAX_COUNTED_DATABASE_COUNT || counts.contains_key(&request.database) {
                *counts.entry(request.database).or_default() += 1;
            }
        }
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        if let Some(counting) = self.counting.take_if(|counting| counting.deadline <= context.get_time()) {
            let scan = Scan {
                counting: *counting,
                unread_ids: None,
                unmeasured: Vec::new(),
                measured: BTreeMap::new(),
                next_database: self.next_database.unwrap_or(DatabaseId(0)),
                remaining_page_count: MAX_PAGE_COUNT,
            };
            self.spawn_job(context, scan);
        } else if let Some(counting) = &self.counting {
            context.set_timer(counting.deadline);
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, output: JobOutput) {
        self.job = None;
        match *output.downcast::<Result<Scan, ReadError>>().expect("the job returns the state of its scan") {
            Ok(scan) if scan.remaining_page_count > 0 || !scan.unmeasured.is_empty() => self.spawn_job(context, scan),
            Ok(scan) => {
                self.next_database = Some(scan.next_database);
                let response = Response::Activity(ActivityResponse::Sample(scan.into_sample()));
                std::mem::take(&mut self.callers)
                    .into_iter()
                    .for_each(|caller| context.send_response(caller, response.clone()));
            }
            // The next resend starts another sample.
            Err(_) => self.callers.clear(),
        }
    }

    pub fn into_callers(self) -> BTreeSet<Caller> {
        self.callers
    }

    fn spawn_job(&mut self, context: &mut dyn LeaderContext, scan: Scan) {
        let records = context.get_snapshot(RECORD_KEYSPACE);
        let snapshots = Vec::from_iter(scan.unmeasured.iter().map(|(_, _, copy)| context.get_snapshot(copy.keyspace)));
        let job = Job::new(JobClass::Query, move || scan.advance_page(records.as_ref(), &snapshots));
        self.job = Some(context.spawn_job(job));
    }
}
