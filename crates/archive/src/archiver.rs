//! The archive's state machine at the leader of one data shard, for one term.

mod bases;
mod catalog_copy;
mod configuration;
mod expiry;
mod owner_renewal;
mod requests;
mod restores;
mod rounds;
mod spool;

pub use spool::CopyChange;

use crate::object_store::ArchiveSettings;
use crate::state::{NAMED_TAG, ShardRoot, build_stream_key, encode_value};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId, Instant, JobId, JobOutput};
use hearthdb_protocol::archive::{
    ArchiveRequest, ArchiveResponse, RegionArchive, RestorePlan, RestoreSchemas, StreamId,
};
use hearthdb_protocol::message::{CallId, Response};
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId};
use hearthdb_storage::{KeyspaceId, ReadError, Snapshot, WriteBatch};
use rustc_hash::FxBuildHasher;
use spool::Spool;
use std::hash::BuildHasher;
use std::time::Duration;

/// Bounds the age of the gauges, and the delay of every periodic step.
const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// The clock from which the shard's commits take their times.
pub trait ShardClock {
    /// Returns a time above that of every commit so far. Once the open proposal is applied, every later one exceeds it.
    fn allocate_watermark(&mut self, context: &mut dyn LeaderContext) -> CommitTime;

    /// Returns a time such that the applied state has exactly the commits before it.
    fn get_applied_time(&mut self, context: &mut dyn LeaderContext) -> CommitTime;
}

/// A database that the shard serves.
#[derive(Clone, Debug)]
pub struct ListedCopy {
    pub database: DatabaseId,
    /// A staged database does not have it yet.
    pub name: String,
    pub stream: StreamId,
}

/// Up to a given number of copies, and the first database of the next page.
pub type CopyPage = (Vec<ListedCopy>, Option<DatabaseId>);

type NewTtlResult = Result<Option<String>, ReadError>;

/// What the archive must know about the rows of a data shard.
#[derive(Clone, Copy)]
pub struct ShardFormat {
    pub record_keyspace: KeyspaceId,
    /// Reads a page of `record_keyspace`, from a database on. Blocks.
    pub list_copies: fn(&dyn Snapshot, DatabaseId, usize) -> Result<CopyPage, ReadError>,
    /// Returns whether a database's record in `record_keyspace` has not been compared with the catalog since the quorum
    /// override of that term. Blocks.
    pub is_copy_unchecked: fn(&dyn Snapshot, DatabaseId, u64) -> Result<bool, ReadError>,
    /// Adapts an archived row, given as a key and a value, to a new database. Returns the reason if it cannot.
    pub adapt_row: fn(&RestorePlan, &RestoreSchemas, &[u8], &mut Bytes) -> Result<(), String>,
    /// The key of a restored database's `RestoreSource`. It is not archived.
    pub source_key: &'static [u8],
    /// Describes a TTL that the `collections` of a schema would add to the documents of a database, or shorten. Blocks.
    pub find_new_ttl: fn(&dyn Snapshot, &[u8]) -> NewTtlResult,
}

fn send_response(context: &mut dyn LeaderContext, caller: Caller, response: ArchiveResponse) {
    context.send_response(caller, Response::Archive(response));
}

/// Each URL is an owner in the job pools, so the jobs that hang at a former one leave a thread for the current one.
fn compute_job_owner(archive: &RegionArchive) -> DatabaseId {
    DatabaseId(FxBuildHasher.hash_one(&archive.url))
}

fn take_output<T: 'static>(output: JobOutput) -> T {
    *output.downcast().expect("a job's output has the type of its closure")
}

pub struct Archiver {
    spool: Spool,
    configuration: configuration::ConfigurationWatch,
    rounds: rounds::Rounds,
    bases: bases::BaseUploader,
    expiry: expiry::Expiry,
    owner_renewal: owner_renewal::OwnerRenewal,
    catalog_copies: [catalog_copy::CatalogCopy; 2],
    requests: requests::RequestJobs,
    restores: restores::Restores,
    next_tick_at: Instant,
}

impl Archiver {
    /// Must precede the term's first commit. `root` is the applied one.
    pub fn start(
        context: &mut dyn LeaderContext,
        settings: Option<ArchiveSettings>,
        format: ShardFormat,
        root: ShardRoot,
    ) -> Self {
        let archiver = Self {
            spool: Spool::start(context, settings, format, root),
            configuration: Default::default(),
            rounds: Default::default(),
            bases: Default::default(),
            expiry: Default::default(),
            owner_renewal: Default::default(),
            catalog_copies: catalog_copy::CatalogCopy::create_copies(),
            requests: Default::default(),
            restores: Default::default(),
            next_tick_at: Instant::default(),
        };
        if archiver.is_active() {
            context.set_timer(context.get_time());
        }
        archiver
    }

    fn is_active(&self) -> bool {
        self.spool.has_master_key() || self.spool.get_log().is_some() || !self.restores.is_empty()
    }

    /// Returns whether the `record_` methods have an effect.
    pub fn is_recording(&self) -> bool {
        self.spool.is_recording()
    }

    /// Must directly follow the proposal of a commit, and adds to the same `batch`. `appended_part_count` counts the
    /// preceding parts that belong to the commit, and `rows` are its other writes.
    pub fn record_commit<'a>(
        &mut self,
        batch: &mut WriteBatch,
        stream: StreamId,
        time: CommitTime,
        appended_part_count: usize,
        rows: impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)>,
    ) {
        self.spool.append_commit(batch, stream, time, appended_part_count, rows);
    }

    /// Must precede a commit at a disputed time. No restore could tell whether it precedes a date, so a gap starts.
    pub fn prepare_undated_commit(&mut self, context: &mut dyn LeaderContext) {
        if self.is_recording() {
            tracing::error!(shard = %context.get_shard(), "the archive has a gap, because the shard's clocks disagree");
            self.spool.abandon_log(context);
        }
    }

    pub fn record_part(&mut self, batch: &mut WriteBatch, stream: StreamId, part_index: usize, part: &[u8]) {
        self.spool.append_part(batch, stream, part_index, part);
    }

    /// Must precede the proposal that changes the serving copy, whose batch must then get the result's rows.
    pub fn prepare_copy_change(&mut self, context: &mut dyn LeaderContext, change: CopyChange) -> CopyChangeRows {
        let (rows, base) = self.spool.prepare_copy_change(context, change);
        self.bases.add_pinned_base(base);
        self.rounds.request_early_round(context);
        rows
    }

    /// Must directly follow the `proposal` for which `prepare_copy_change` was called.
    pub fn record_copy_change(&mut self, proposal: ProposalId) {
        if self.bases.assign_proposal(proposal) {
            self.spool.await_proposal(proposal);
        }
    }

    /// Returns the rows for the proposal at `time` that gives its name to the staged copy with `stream`.
    pub fn prepare_naming(
        &mut self,
        context: &dyn LeaderContext,
        stream: StreamId,
        time: CommitTime,
    ) -> CopyChangeRows {
        self.rounds.request_early_round(context);
        let rows = self.spool.get_log().map(|log| (log.rows, build_stream_key(NAMED_TAG, stream), encode_value(&time)));
        CopyChangeRows(Vec::from_iter(rows))
    }

    pub fn handle_request(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        caller: Caller,
        request: ArchiveRequest,
    ) {
        match request {
            ArchiveRequest::GetStatus => {
                self.configuration.start_lookup(context, &self.spool);
                let mut status = self.rounds.build_status(context, &self.spool, self.bases.has_first_bases());
                status.has_gap |= self.bases.has_gap();
                status.error = status.error.or_else(|| self.bases.get_error().map(ToString::to_string));
                status.error = status.error.or_else(|| self.expiry.describe_error());
                let describe_error = |copy: &catalog_copy::CatalogCopy| copy.describe_error(context, &self.spool);
                status.error = status.error.or_else(|| self.catalog_copies.iter().find_map(describe_error));
                if status.log.is_none() {
                    status.error = context.get_shard_time().find_error(clock.get_applied_time(context));
                }
                send_response(context, caller, ArchiveResponse::Status(status.into()));
            }
            ArchiveRequest::Flush => self.rounds.add_flush(context, clock, &mut self.spool, caller),
            ArchiveRequest::Restore(database, plan) => {
                self.restores.handle_request(context, caller, database, plan, Default::default())
            }
            ArchiveRequest::RestoreWithTtlCheck { database, plan, schemas } => {
                self.restores.handle_request(context, caller, database, plan, schemas)
            }
            request => self.requests.start_request(context, &self.spool, caller, request),
        }
        self.advance_work(context, clock);
    }

    pub fn handle_applied(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        proposal: ProposalId,
    ) {
        if self.spool.handle_applied(proposal) {
            self.advance_work(context, clock);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        call: CallId,
        response: Option<Response>,
    ) {
        if self.configuration.owns_call(call) {
            self.configuration.handle_response(context, &mut self.spool, response);
        } else if self.rounds.owns_call(call) {
            self.rounds.handle_routes(context, clock, &self.spool, response);
        } else if let Some(copy) = self.catalog_copies.iter_mut().find(|copy| copy.owns_call(call)) {
            copy.handle_page(context, &self.spool, response);
        }
        self.advance_work(context, clock);
    }

    pub fn handle_job(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        job: JobId,
        output: JobOutput,
    ) {
        if self.rounds.owns_job(job) {
            let was_failing = self.rounds.is_failing();
            if self.rounds.handle_job(context, clock, &mut self.spool, output) {
                if was_failing {
                    self.expiry.reset_retry_delays();
                }
                self.bases.request_queue_check(self.rounds.has_scanned_streams());
            }
        } else if self.bases.owns_job(job) {
            self.rounds.database_sizes.extend(self.bases.handle_job(context, clock, &mut self.spool, output));
        } else if self.expiry.owns_job(job) {
            self.expiry.handle_job(job, output);
        } else if self.owner_renewal.owns_job(job) {
            self.owner_renewal.handle_job(output);
        } else if let Some(copy) = self.catalog_copies.iter_mut().find(|copy| copy.owns_job(job)) {
            copy.handle_job(context, output);
        } else if self.requests.owns_job(job) {
            self.requests.handle_job(context, job, output);
        } else {
            self.restores.handle_job(context, &mut self.spool, job, output);
        }
        self.advance_work(context, clock);
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, clock: &mut dyn ShardClock) {
        let now = context.get_time();
        if now >= self.next_tick_at && self.is_active() {
            self.next_tick_at = now + TICK_INTERVAL;
            self.configuration.handle_timer(context, &self.spool);
            self.spool.limit_size(context, self.rounds.is_failing());
            // Uploads may fail for lack of the space that this frees.
            self.expiry.handle_timer(context, &self.spool, &self.configuration.archives);
            self.owner_renewal.handle_timer(context, &self.spool, &self.configuration.former_archives);
            if !self.rounds.is_failing() {
                self.catalog_copies.iter_mut().for_each(|copy| copy.handle_timer(context, &self.spool));
            }
            self.rounds.publish_gauges(context, &self.spool);
            self.advance_work(context, clock);
        } else if self.is_active() {
            self.restores.advance_restores(context, &mut self.spool);
            context.set_timer(self.next_tick_at);
        }
    }

    fn advance_work(&mut self, context: &mut dyn LeaderContext, clock: &mut dyn ShardClock) {
        self.spool.seal_if_full(context, clock);
        self.bases.advance_work(context, &self.spool, self.rounds.is_failing());
        self.rounds.advance_round(context, clock, &mut self.spool);
        self.restores.advance_restores(context, &mut self.spool);
        if self.is_active() {
            context.set_timer(self.next_tick_at);
        }
    }

    /// Returns a staged database and a complete copy for it. The caller must make that copy serve, if the database still
    /// exists, and then call `finish_restore`.
    pub fn take_restored_copy(&mut self) -> Option<(DatabaseId, KeyspaceId)> {
        self.restores.take_restored_copy()
    }

    /// Must directly precede the proposal that makes the restored copy serve, whose batch must get the result's rows.
    /// Also returns the name of the database's schema.
    pub fn prepare_installation(&mut self, database: DatabaseId) -> (CopyChangeRows, Option<String>) {
        self.restores.prepare_installation(&mut self.spool, database)
    }

    pub fn finish_restore(&mut self, context: &mut dyn LeaderContext, database: DatabaseId) {
        self.restores.finish_restore(context, &mut self.spool, database);
    }

    /// Returns the callers that have no response.
    pub fn stop(self) -> Vec<Caller> {
        self.rounds.into_callers().chain(self.requests.into_callers()).chain(self.restores.into_callers()).collect()
    }
}

/// Rows of the archive that must be atomic with a change of the serving copy.
#[derive(Default)]
pub struct CopyChangeRows(Vec<(KeyspaceId, Vec<u8>, Vec<u8>)>);

impl CopyChangeRows {
    pub fn write_rows(self, batch: &mut WriteBatch) {
        self.0.iter().for_each(|(keyspace, key, value)| batch.put(*keyspace, key, value));
    }
}
