//! Serves read-only requests from snapshots, in a job when they need the disk.

use crate::feed_log::{FeedLog, read_batches};
use crate::rows::{RowPage, scan_rows};
use bytes::Bytes;
use hearthdb_base::{Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::catalog::{DirectoryResponse, Feed, SnapshotPage, SnapshotPosition};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};
use hearthdb_storage::{ReadError, ReadMode, Snapshot};
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// Further requests are dropped, and their callers resend them.
const MAX_READ_JOBS: usize = 512;
const MAX_SNAPSHOT_PAGE_BYTES: usize = 2 << 20;

type ReadResult = Result<Response, ReadError>;

#[derive(Default)]
pub struct Reader {
    jobs: FxHashMap<JobId, Caller>,
}

impl Reader {
    /// Runs `read` at once, and again in a job if it would block.
    pub fn serve_point_reads(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        read: impl Fn(ReadMode) -> ReadResult + Send + 'static,
    ) {
        match read(ReadMode::NonBlocking) {
            Err(ReadError::WouldBlock | ReadError::Pending) => {
                self.spawn_job(context, caller, Job::new(JobClass::Read, move || read(ReadMode::Blocking)));
            }
            result => send_result(context, caller, result),
        }
    }

    pub fn serve_scan(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        scan: impl FnOnce() -> ReadResult + Send + 'static,
    ) {
        self.spawn_job(context, caller, Job::new(JobClass::Query, scan));
    }

    pub fn serve_feed_read(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        feed: Feed,
        after_sequence: u64,
        applied_log: &FeedLog,
    ) {
        if after_sequence >= applied_log.sequence {
            return context.send_response(caller, Response::Directory(DirectoryResponse::Batches(Vec::new())));
        }
        let segment = context.get_snapshot(applied_log.get_segment_keyspace(feed, after_sequence));
        let read = move || read_batches(&*segment, after_sequence).map(Response::Directory);
        self.spawn_job(context, caller, Job::new(JobClass::Read, read));
    }

    pub fn serve_snapshot_read(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        entries: Arc<dyn Snapshot>,
        start_key: Bytes,
        position: SnapshotPosition,
    ) {
        self.serve_scan(context, caller, move || {
            let RowPage { rows, next_key } =
                scan_rows(&*entries, &[], &start_key, usize::MAX, MAX_SNAPSHOT_PAGE_BYTES)?;
            Ok(Response::Directory(DirectoryResponse::SnapshotPage(SnapshotPage { rows, next_key, position })))
        });
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        if let (Some(caller), Ok(result)) = (self.jobs.remove(&job), output.downcast::<ReadResult>()) {
            send_result(context, caller, *result);
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.jobs.into_values()
    }

    fn spawn_job(&mut self, context: &mut dyn LeaderContext, caller: Caller, job: Job) {
        if self.jobs.len() < MAX_READ_JOBS && self.jobs.values().all(|other| *other != caller) {
            self.jobs.insert(context.spawn_job(job), caller);
        }
    }
}

fn send_result(context: &mut dyn LeaderContext, caller: Caller, result: ReadResult) {
    use DirectoryResponse::{Batches, FeedTrimmed, SnapshotPage};
    match result {
        // These name their position in the feed, so they are true even if this leader has been replaced.
        Ok(response @ Response::Directory(Batches(_) | FeedTrimmed | SnapshotPage(_))) => {
            context.send_response(caller, response);
        }
        Ok(response) => context.send_unconfirmed_response(caller, response),
        Err(error) => tracing::error!(shard = %context.get_shard(), %error, "cannot answer a read"),
    }
}
