//! Finds the largest databases of a shard, idle ones included, in one job per page of records.

use super::select_largest;
use crate::state::record::{RECORD_KEYSPACE, scan_records};
use hearthdb_base::{DatabaseId, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::activity::{ActivityResponse, DatabaseUsage};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, Snapshot};
use std::collections::BTreeMap;
use std::sync::Arc;

const PAGE_RECORD_COUNT: usize = 256;
const MAX_REPORT_LENGTH: u32 = 1000;

/// What one job passes to the next.
#[derive(Default)]
struct ScanState {
    largest: Vec<DatabaseUsage>,
    /// The databases of the latest page. Only the worker's thread can take their snapshots.
    unmeasured: Vec<(String, KeyspaceId)>,
    /// `None` after the last page.
    next_database: Option<DatabaseId>,
}

impl ScanState {
    fn advance_page(self, records: &dyn Snapshot, snapshots: &[Arc<dyn Snapshot>]) -> Result<Self, ReadError> {
        let mut sizes: Vec<_> = self.largest.iter().map(|usage| (usage.name.as_str(), usage.amount)).collect();
        for ((name, _), snapshot) in self.unmeasured.iter().zip(snapshots) {
            sizes.push((name, snapshot.estimate_size_bytes(ReadMode::Blocking)?));
        }
        let mut next = Self { largest: select_largest(sizes.into_iter(), MAX_REPORT_LENGTH), ..Self::default() };
        if let Some(first_database) = self.next_database {
            let page = scan_records(records, first_database, PAGE_RECORD_COUNT, ReadMode::Blocking)?;
            for (_, record) in page.records {
                next.unmeasured.extend(record.get_serving_copy().map(|copy| (record.name, copy.keyspace)));
            }
            next.next_database = page.next_database;
        }
        Ok(next)
    }
}

/// Requests that arrive during a scan share its result.
#[derive(Default)]
pub(crate) struct DiskUsageScan {
    /// Each with its `max_count`.
    pub callers: BTreeMap<Caller, u32>,
    pub job: Option<JobId>,
}

impl DiskUsageScan {
    pub fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, max_count: u32) {
        self.callers.insert(caller, max_count);
        if self.job.is_none() {
            self.spawn_job(context, ScanState { next_database: Some(DatabaseId(0)), ..ScanState::default() });
        }
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, output: JobOutput) {
        self.job = None;
        match *output.downcast::<Result<ScanState, ReadError>>().expect("the job returns the state of its scan") {
            Ok(state) if state.next_database.is_some() || !state.unmeasured.is_empty() => {
                self.spawn_job(context, state)
            }
            Ok(state) => {
                for (caller, max_count) in std::mem::take(&mut self.callers) {
                    let largest = state.largest.iter().take(max_count as usize).cloned().collect();
                    context.send_response(caller, Response::Activity(ActivityResponse::Usage(largest)));
                }
            }
            // The next resend starts another scan.
            Err(_) => self.callers.clear(),
        }
    }

    fn spawn_job(&mut self, context: &mut dyn LeaderContext, state: ScanState) {
        let records = context.get_snapshot(RECORD_KEYSPACE);
        let snapshots: Vec<_> = state.unmeasured.iter().map(|(_, keyspace)| context.get_snapshot(*keyspace)).collect();
        let job = Job::new(JobClass::Query, move || state.advance_page(records.as_ref(), &snapshots));
        self.job = Some(context.spawn_job(job));
    }
}
