//! Tells the catalog which databases cannot adopt a schema version, and which have adopted one after a failure. A
//! database with a corrupt index is listed in the same way.
//!
//! A report is queued in the shard's log before the state that it describes, and deleted once the catalog has stored it.
//! So it survives leader changes and outages of the catalog, also if its database is never used again.

use crate::shard::Shard;
use crate::state::record::{decode_value, encode_value};
use bytes::Bytes;
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput, ShardId};
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse, SchemaFailure, SchemaReport};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Below every id that `Shard::allocate_keyspace` returns, because terms start at 1.
const REPORT_KEYSPACE: KeyspaceId = KeyspaceId(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REPORTS_IN_FLIGHT: usize = 256;

type Rows = Result<Vec<(Bytes, Bytes)>, ReadError>;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct StoredReport {
    name: String,
    database: u64,
    adopted_version: u64,
    failure: Option<(u64, String)>,
}

pub(super) fn queue_report(shard: &mut Shard<'_>, name: &str, adopted_version: u64, failure: Option<(u64, String)>) {
    let report = StoredReport { name: name.to_owned(), database: shard.database.0, adopted_version, failure };
    let key = [shard.context.get_term().to_be_bytes(), shard.allocate_serial().to_be_bytes()].concat();
    shard.propose(|batch| batch.put(REPORT_KEYSPACE, &key, &encode_value(&report)));
}

/// Every maintenance step of the database repeats the report, because the catalog can lose it.
pub(in crate::serving) fn report_index_corruption(shard: &mut Shard<'_>, name: &str, reason: String) {
    queue_report(shard, name, 0, Some((SchemaFailure::CORRUPT_INDEX_VERSION, reason)));
}

fn read_reports(snapshot: &dyn Snapshot, mode: ReadMode) -> Rows {
    let (range, mut rows) =
        (ScanRange { start: &[], end: &[0xff], is_reverse: false, limit: MAX_REPORTS_IN_FLIGHT }, Vec::new());
    snapshot.scan(range, mode, &mut rows).map(|()| rows)
}

#[derive(Default)]
pub(crate) struct SchemaReporter {
    next_poll_time: Instant,
    job: Option<JobId>,
    /// The key of the report that each call carries.
    calls: FxHashMap<CallId, Bytes>,
}

impl SchemaReporter {
    /// Needs to be called at the start of the term, and regularly while a database is active.
    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        if now < self.next_poll_time {
            return context.set_timer(self.next_poll_time);
        }
        if self.job.is_some() || !self.calls.is_empty() {
            return;
        }
        let snapshot = context.get_snapshot(REPORT_KEYSPACE);
        match read_reports(&*snapshot, ReadMode::NonBlocking) {
            Err(ReadError::WouldBlock | ReadError::Pending) => {
                let job = Job::new(JobClass::Read, move || read_reports(&*snapshot, ReadMode::Blocking));
                self.job = Some(context.spawn_job(job));
            }
            rows => self.send_reports(context, rows),
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, output: JobOutput) {
        self.job = None;
        self.send_reports(context, *output.downcast().expect("the job reads the reports"));
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, response: Option<Response>) {
        let Some(key) = self.calls.remove(&call) else { return };
        let is_stored = matches!(response, Some(Response::Catalog(CatalogResponse::Completed(_))));
        if is_stored {
            context.extend_proposal().1.delete(REPORT_KEYSPACE, &key);
        }
        self.schedule_poll(context, if is_stored { POLL_INTERVAL } else { RETRY_INTERVAL });
    }

    fn send_reports(&mut self, context: &mut dyn LeaderContext, rows: Rows) {
        self.next_poll_time = context.get_time() + POLL_INTERVAL;
        let Ok(rows) = rows else { return self.schedule_poll(context, RETRY_INTERVAL) };
        for (key, value) in rows {
            let Ok(StoredReport { name, database, adopted_version, failure }) = decode_value(Some(value)) else {
                continue;
            };
            let report = SchemaReport { name, database: DatabaseId(database), adopted_version, failure };
            let request = Request::Catalog(CatalogRequest::ReportSchema(Box::new(report)));
            self.calls.insert(context.start_call(ShardId::CATALOG, request, CALL_TIMEOUT), key);
        }
    }

    fn schedule_poll(&mut self, context: &mut dyn LeaderContext, delay: Duration) {
        self.next_poll_time = self.next_poll_time.max(context.get_time() + delay);
        context.set_timer(self.next_poll_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_has_the_bytes_of_format_version_1() {
        let report =
            StoredReport { name: "a".into(), database: 300, adopted_version: 2, failure: Some((3, "b".into())) };
        let encoded = Bytes::from_static(b"\x01\x01a\xac\x02\x02\x01\x03\x01b");
        assert_eq!(encode_value(&report), encoded);
        assert_eq!(decode_value::<StoredReport>(Some(encoded)), Ok(report));
    }

    #[test]
    fn fuzz_schema_reports() {
        let report =
            StoredReport { name: "a".into(), database: 300, adopted_version: 2, failure: Some((3, "b".into())) };
        hearthdb_fuzz::run_target([encode_value(&report)], |encoded| {
            let Ok(report) = decode_value::<StoredReport>(Some(Bytes::copy_from_slice(encoded))) else { return false };
            assert_eq!(decode_value(Some(encode_value(&report))), Ok(report));
            true
        });
    }
}
