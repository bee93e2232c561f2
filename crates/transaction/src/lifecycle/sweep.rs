//! Checks every database of an overridden shard in the background.
//!
//! A request would start the same check. The sweep also deletes the copies that nobody requests, and ends the shard's
//! dependence on the catalog. It sends `Describe` to its own shard for each unchecked record, a page at a time.

use super::ownership::get_override_term;
use crate::state::record::{DatabaseRecord, RECORD_KEYSPACE, RecordPage, scan_records};
use crate::{DataService, WorkerResources};
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput, ShardId};
use hearthdb_protocol::data::DataRequest;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, PrefetchStep, ProposalId, ShardService};
use hearthdb_storage::{Engine, ReadError, ReadMode};
use rustc_hash::FxHashSet;
use std::time::Duration;

/// No database has this id. Its record's `checked_override_term` says that a sweep has finished.
const SHARD_MARKER: DatabaseId = DatabaseId(0);
/// Also the most checks that the sweep has in flight.
const PAGE_RECORD_COUNT: usize = 256;
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay before another pass, after one in which a check failed.
const PASS_INTERVAL: Duration = Duration::from_secs(2);

/// The `DataService` of a shard whose history has a quorum override.
pub struct OverriddenDataService {
    service: Box<DataService>,
    /// `None` during a pass, and after the last one.
    next_pass_at: Option<Instant>,
    page_job: Option<JobId>,
    calls: FxHashSet<CallId>,
    next_database: Option<DatabaseId>,
    has_pass_failed: bool,
}

impl OverriddenDataService {
    pub fn new(resources: WorkerResources) -> Self {
        Self {
            service: Box::new(DataService::new(resources)),
            next_pass_at: Some(Instant::default()),
            page_job: None,
            calls: FxHashSet::default(),
            next_database: None,
            has_pass_failed: false,
        }
    }

    /// Reads the next page or ends the pass, unless checks are in flight.
    fn advance_pass(&mut self, context: &mut dyn LeaderContext) {
        if !self.calls.is_empty() {
            return;
        }
        if let Some(first_database) = self.next_database.take() {
            let records = context.get_snapshot(RECORD_KEYSPACE);
            let job = Job::new(JobClass::Background, move || {
                scan_records(&*records, first_database, PAGE_RECORD_COUNT, ReadMode::Blocking)
            });
            self.page_job = Some(context.spawn_job(job));
        } else if std::mem::take(&mut self.has_pass_failed) {
            context.set_timer(*self.next_pass_at.insert(context.get_time() + PASS_INTERVAL));
        } else {
            tracing::info!(shard = %context.get_shard(), "checked every database after the quorum override");
            let marker =
                DatabaseRecord { checked_override_term: get_override_term(context), ..DatabaseRecord::default() };
            let key = DatabaseRecord::build_key(SHARD_MARKER);
            context.extend_proposal().1.put(RECORD_KEYSPACE, &key, &marker.encode_record());
        }
    }
}

impl ShardService for OverriddenDataService {
    fn prefetch_request(&self, engine: &dyn Engine, shard: ShardId, request: &DataRequest, step: PrefetchStep) {
        self.service.prefetch_request(engine, shard, request, step);
    }

    fn count_work_before_admission(&self, caller: Caller, request: &DataRequest) -> Option<usize> {
        self.service.count_work_before_admission(caller, request)
    }

    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        self.service.handle_request(context, caller, request);
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId) {
        self.service.handle_applied(context, proposal);
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        if !self.calls.remove(&call) {
            return self.service.handle_response(context, call, result);
        }
        self.has_pass_failed |= result.is_err();
        self.advance_pass(context);
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        if self.page_job.take_if(|own| *own == job).is_none() {
            return self.service.handle_job(context, job, output);
        }
        let override_term = get_override_term(context);
        let is_finished = |(database, record): &(DatabaseId, DatabaseRecord)| {
            *database == SHARD_MARKER && record.checked_override_term >= override_term
        };
        match *output.downcast::<Result<RecordPage, ReadError>>().expect("the job reads a page") {
            Ok(page) if page.records.first().is_some_and(is_finished) => return,
            Ok(page) => {
                self.next_database = page.next_database;
                for (database, _) in page.records.into_iter().filter(|(_, record)| record.is_unchecked(override_term)) {
                    let request = LifecycleRequest { database, operation: LifecycleOperation::Describe { epoch: 0 } };
                    self.calls.insert(context.start_call(
                        context.get_shard(),
                        Request::Lifecycle(request),
                        CHECK_TIMEOUT,
                    ));
                }
            }
            Err(_) => self.has_pass_failed = true,
        }
        self.advance_pass(context);
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        self.service.handle_timer(context);
        if self.next_pass_at.take_if(|time| *time <= context.get_time()).is_some() {
            self.next_database = Some(SHARD_MARKER);
            self.advance_pass(context);
        }
        if let Some(time) = self.next_pass_at {
            context.set_timer(time);
        }
    }

    fn set_draining(&mut self, context: &mut dyn LeaderContext, is_draining: bool) {
        self.service.set_draining(context, is_draining);
    }

    fn has_snapshots(&self) -> bool {
        self.service.has_snapshots()
    }

    fn has_only_old_transactions(&self) -> bool {
        self.service.has_only_old_transactions()
    }

    fn is_drained(&self) -> bool {
        self.service.is_drained()
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        self.service.stop()
    }
}
