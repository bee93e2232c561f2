//! The leader of the catalog shard: schedules requests, commits and replies.
//!
//! # Invariants
//! - A unit of `Work` does all its reads before its first write, so it can be repeated when a read would block.
//! - A reply to a command is sent only after every write that the command could have read is applied.
//! - Memory depends on the operations in progress, not on the number of databases, users or queued moves.

mod archives;
mod blocked_queues;
mod commands;
mod databases;
mod decided_moves;
mod dropped_sessions;
#[cfg(test)]
mod format_tests;
mod grants;
mod last_drops;
mod loader;
mod location;
mod moves;
mod ordering;
mod presence;
mod queries;
mod rebalancing;
mod recovery;
mod region_removal;
mod regions;
mod schema_failures;
mod service;
mod staging;
mod state;
mod tasks;
mod users;
mod waiters;

pub use service::{CatalogService, CatalogSettings};

use crate::reader::Reader;
use crate::rows::Table;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput, RegionId, ShardId};
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse, CatalogStatus, PerFeed, Reply};
use hearthdb_protocol::lifecycle::{LifecycleResponse, UnusedCopy};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};
use hearthdb_protocol::topology::{NodeDescriptor, Topology};
use hearthdb_storage::ReadMode;
use ordering::CommandOrdering;
use recovery::lost_moves::LostMoveScan;
use recovery::lost_shard_moves::LostShardMoves;
use recovery::lost_shards::LostShards;
use region_removal::RegionRemoval;
use regions::Regions;
use rustc_hash::{FxHashMap, FxHashSet};
use state::{Blocked, RegionPair, RowKey, State};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tasks::Tasks;
use waiters::{Condition, Waiter, Waiters};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// Small against a round trip between regions, and bounds the rate of log entries in the catalog and the directories.
const MIN_COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_COMMIT_BYTES: usize = 512 << 10;
/// Outcomes are retained for one to two generations, which is longer than a client sends a command.
const GENERATION_DURATION: Duration = Duration::from_secs(60);
/// A request that has waited this long receives `Pending`.
const MAX_REQUEST_WAIT: Duration = Duration::from_secs(2);
const MAX_ROWS_PER_READ_JOB: usize = 64;
/// Bounds the requests that wait for the disk, and those that wait for the next tick.
const MAX_BLOCKED_REQUESTS: usize = 100_000;

enum Work {
    Request {
        caller: Caller,
        arrival_time: Instant,
        request: CatalogRequest,
    },
    StepResponse {
        call: CallId,
        response: LifecycleResponse,
    },
    StartMoves(RegionPair),
    /// Drops the staged database with this name, whose lease has expired.
    DropStaged(String),
    MergeLostChanges(RegionId),
    EndLostDrops,
    ExpireLastDrops,
    PublishArchiveOwner,
    ResumeMove(ShardId, UnusedCopy),
}

#[derive(Default)]
struct Catalog {
    max_running_moves_per_region_pair: usize,
    state: State,
    tasks: Tasks,
    decided_moves: decided_moves::DecidedMoves,
    drop_period: last_drops::DropPeriod,
    has_checked_archive_owner: bool,
    regions: Regions,
    region_removal: RegionRemoval,
    waiters: Waiters,
    ordering: CommandOrdering,
    lost_move_scan: LostMoveScan,
    lost_shards: LostShards,
    lost_shard_moves: LostShardMoves,
    reader: Reader,
    /// Work whose row the next read job fetches.
    unread_work: Vec<(RowKey, Work)>,
    read_jobs: FxHashMap<JobId, Vec<Work>>,
    reading_work_count: usize,
    /// Work to repeat at the next tick.
    deferred_work: Vec<Work>,
    /// The queues whose `Work::StartMoves` is blocked.
    blocked_move_queues: FxHashSet<RegionPair>,
    blocked_queues: blocked_queues::BlockedQueues,
    directory_waits: FxHashMap<RegionPair, moves::DirectoryWait>,
    /// Schemas are never deleted, so this one needs no read.
    last_used_schema: Option<Arc<str>>,
    /// When each staged database expires, by its name. A new leader starts every lease again.
    staging_leases: BTreeMap<String, Instant>,
    next_tick_time: Instant,
    next_commit_time: Instant,
    next_generation_time: Instant,
}

fn send_pending(context: &mut dyn LeaderContext, caller: Caller, reason: String) {
    context.send_response(caller, Response::Catalog(CatalogResponse::Pending { reason }));
}

impl Catalog {
    fn get_retained_generations(&self) -> RangeInclusive<u64> {
        let generation = self.state.metadata.generation;
        (generation - 1).max(1)..=generation
    }

    fn run_work(&mut self, context: &mut dyn LeaderContext, work: Work) {
        let result = match &work {
            Work::Request { caller, arrival_time, request } => {
                self.run_request(context, *caller, *arrival_time, request)
            }
            Work::StepResponse { call, response } => self.handle_step_response(context, *call, response),
            Work::StartMoves(regions) => self.start_queued_moves(context, *regions).inspect(|()| {
                self.blocked_move_queues.remove(regions);
            }),
            Work::EndLostDrops => self.end_lost_drops(context).map(|()| self.lost_shards.has_pending_work = false),
            Work::ExpireLastDrops => self.expire_last_drops(context),
            Work::PublishArchiveOwner => self.publish_archive_owner(context),
            Work::DropStaged(name) => self.drop_expired_database(context, name),
            Work::ResumeMove(shard, copy) => self.resume_move(context, *shard, copy),
            Work::MergeLostChanges(region) => self.merge_lost_changes(context, *region),
        };
        match (result, work) {
            (Ok(()), _) if self.state.get_open_size_bytes() >= MAX_COMMIT_BYTES => self.propose_commit(context),
            (Ok(()), _) => {}
            (Err(Blocked::OnRow(_)), Work::Request { caller, .. })
                if self.reading_work_count >= MAX_BLOCKED_REQUESTS =>
            {
                send_pending(context, caller, "the catalog is waiting for its disk".to_owned());
            }
            (Err(Blocked::OnRow(key)), work) => {
                self.reading_work_count += 1;
                self.unread_work.push((key, work));
                if self.unread_work.len() >= MAX_ROWS_PER_READ_JOB {
                    self.spawn_read_job(context);
                }
            }
            (Err(Blocked::Temporarily(reason)), Work::Request { caller, arrival_time, .. })
                if context.get_time() - arrival_time >= MAX_REQUEST_WAIT
                    || self.deferred_work.len() >= MAX_BLOCKED_REQUESTS =>
            {
                send_pending(context, caller, reason);
            }
            (Err(Blocked::Temporarily(_)), work) => self.deferred_work.push(work),
        }
    }

    fn run_request(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        arrival_time: Instant,
        request: &CatalogRequest,
    ) -> Result<(), Blocked> {
        let outcome = match request {
            CatalogRequest::Command { history, .. } | CatalogRequest::QueryInHistory { history, .. }
                if self.state.metadata.history.iterate_starts().all(|start| start != *history) =>
            {
                return Err(Blocked::Temporarily("the catalog does not have the front's history".to_owned()));
            }
            CatalogRequest::Command { order, .. } if order.position > self.ordering.get_last_position() => {
                return Err(Blocked::Temporarily("the catalog's leader has been replaced".to_owned()));
            }
            CatalogRequest::Command { id, .. } if !self.get_retained_generations().contains(&id.generation) => {
                let current_generation = self.state.applied_metadata.generation;
                context.send_response(
                    caller,
                    Response::Catalog(CatalogResponse::GenerationExpired { current_generation }),
                );
                return Ok(());
            }
            CatalogRequest::Command { id, order, command, .. } => {
                let age = context.get_time() - arrival_time;
                self.execute_command_once(context, *id, *order, command, age)?
            }
            CatalogRequest::AwaitMove { name, move_id, is_cancelling } => {
                self.await_move(context, name, *move_id, *is_cancelling)?
            }
            CatalogRequest::LocateDatabase { name, database } => self.locate_database(context, name, *database)?,
            CatalogRequest::Rebalance(request) => self.start_rebalancing_move(context, request)?,
            CatalogRequest::ReportSchema(report) => self.record_schema_report(context, report)?,
            CatalogRequest::Query(query) | CatalogRequest::QueryInHistory { query, .. } => {
                match self.confirm_described_home(context, query)? {
                    Some(rejection) => waiters::Outcome::from_rejection(rejection),
                    None => return self.serve_resolved_query(context, caller, query),
                }
            }
        };
        let is_command = matches!(request, CatalogRequest::Command { .. });
        self.reply_when_applied(context, Waiter { caller, arrival_time, is_command, outcome });
        Ok(())
    }

    /// Reads the missing rows into the engine's cache, after which their work is repeated.
    fn spawn_read_job(&mut self, context: &mut dyn LeaderContext) {
        let (reads, work): (Vec<_>, Vec<_>) = self
            .unread_work
            .drain(..)
            .map(|((keyspace, key), work)| ((context.get_snapshot(keyspace), key), work))
            .unzip();
        // The job only fills the cache. It ignores errors, because `work` repeats the read and handles them.
        let read_rows = move || reads.iter().for_each(|(snapshot, key)| drop(snapshot.get(key, ReadMode::Blocking)));
        self.read_jobs.insert(context.spawn_job(Job::new(JobClass::Read, read_rows)), work);
    }

    fn propose_commit(&mut self, context: &mut dyn LeaderContext) {
        self.state.propose_commit(context, self.regions.get_trim_sequences(&self.state.metadata));
        self.next_commit_time = context.get_time() + MIN_COMMIT_INTERVAL;
    }

    fn reply_when_applied(&mut self, context: &mut dyn LeaderContext, mut waiter: Waiter) {
        waiter.outcome.conditions.push(Condition::CommitApplied(self.state.get_last_commit_number()));
        self.advance_waiter(context, waiter);
    }

    fn advance_waiter(&mut self, context: &mut dyn LeaderContext, waiter: Waiter) {
        let is_unmet = |condition: &&Condition| match **condition {
            Condition::TaskFinished(id) => self.tasks.get_task(id).is_some(),
            Condition::InDirectory(region, sequence) => self.regions.get_available_names_sequence(region) < sequence,
            Condition::InMajority(sequence) => self.regions.get_majority_names_sequence() < sequence,
            Condition::ControlAcknowledged(sequence) => self.regions.get_acknowledged_control_sequence() < sequence,
            Condition::CommitApplied(number) => self.state.get_applied_commit_number() < number,
            Condition::RegionRemoved(region) => !self.state.applied_metadata.topology.is_region_removed(region),
            Condition::MoveEnded { .. } => true,
        };
        if let Some(condition) = waiter.outcome.conditions.iter().find(is_unmet) {
            return self.waiters.add_waiter(*condition, waiter);
        }
        let is_read = matches!(waiter.outcome.result, Ok(Reply::Location(_)));
        let (result, position) = (waiter.outcome.result, self.ordering.get_last_position());
        let response = Response::Catalog(match waiter.is_command {
            true => CatalogResponse::CommandCompleted { result, position },
            false => CatalogResponse::Completed(result),
        });
        if is_read {
            context.send_unconfirmed_response(waiter.caller, response);
        } else {
            context.send_response(waiter.caller, response);
        }
    }

    /// Advances the waiters of `build_condition(number)`, for every number up to `last_number`.
    fn release_waiters(
        &mut self,
        context: &mut dyn LeaderContext,
        build_condition: impl Fn(u64) -> Condition,
        last_number: u64,
    ) {
        for waiter in self.waiters.take_waiters(build_condition(0)..=build_condition(last_number)) {
            self.advance_waiter(context, waiter);
        }
    }

    fn acknowledge_control_changes(&mut self, context: &mut dyn LeaderContext) {
        if let Some(deadline) =
            self.regions.acknowledge_control_changes(&self.state.applied_metadata, context.get_time())
        {
            context.set_timer(deadline);
        }
        self.release_waiters(context, Condition::ControlAcknowledged, self.regions.get_acknowledged_control_sequence());
    }

    fn handle_region_response(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
        stores: Vec<NodeDescriptor>,
    ) {
        let topology = &self.state.metadata.topology;
        if !stores.is_empty()
            && let Some(index) = topology.regions.iter().position(|other| other.id == region && other.stores != stores)
        {
            let mut topology = Topology::clone(topology);
            topology.regions[index].stores = stores;
            self.state.publish_topology(topology);
        }
        for home in &self.state.applied_metadata.topology.clone().regions {
            let sequence = self.regions.get_available_names_sequence(home.id);
            self.release_waiters(context, |sequence| Condition::InDirectory(home.id, sequence), sequence);
        }
        self.release_waiters(context, Condition::InMajority, self.regions.get_majority_names_sequence());
        self.acknowledge_control_changes(context);
        // A queued move may have waited for this directory.
        if self.state.metadata.move_queues.values().any(|positions| !positions.is_empty()) {
            context.set_timer(context.get_time());
        }
    }

    /// No catalog node connects to a front, so a front learns their new addresses only from the topology.
    fn publish_changed_addresses(&mut self, context: &dyn LeaderContext) {
        for (index, node) in self.state.metadata.topology.clone().catalog_nodes.iter().enumerate() {
            if let Some(address) = context.get_announced_address(node.get_id())
                && address != node.peer_address
            {
                let mut topology = Topology::clone(&self.state.metadata.topology);
                topology.catalog_nodes[index].peer_address = address;
                self.state.publish_topology(topology);
            }
        }
    }

    fn handle_tick(&mut self, context: &mut dyn LeaderContext, now: Instant) {
        // Comes first, because any other new topology would supersede a lost removal on the nodes.
        self.advance_region_removal(context);
        self.publish_changed_addresses(context);
        self.regions.send_pushes(context, &self.state, self.ordering.get_last_position(), PerFeed::default());
        self.regions.refresh_shards(context);
        self.tasks.resend_steps(context, &self.state, &self.regions);
        self.ordering.expire_reservations(now);
        self.advance_divergence_merges(context);
        self.advance_lost_move_scan(context);
        if !std::mem::replace(&mut self.lost_shards.has_pending_work, true) {
            self.run_work(context, Work::EndLostDrops);
        }
        // A command with a reservation waits for those with earlier ones.
        self.deferred_work.sort_by_key(|work| match work {
            Work::Request { request: CatalogRequest::Command { order, .. }, .. } => order.position,
            _ => 0,
        });
        for work in std::mem::take(&mut self.deferred_work) {
            self.run_work(context, work);
        }
        self.waiters.remove_waiters(|condition, waiter| {
            let reason = match condition {
                _ if now - waiter.arrival_time < MAX_REQUEST_WAIT => return false,
                Condition::TaskFinished(id) => self.tasks.describe_wait(id),
                Condition::InDirectory(..) => "waiting for a regional directory".into(),
                Condition::InMajority(_) | Condition::ControlAcknowledged(_) => {
                    "waiting for a majority of the regions".into()
                }
                Condition::CommitApplied(_) => "waiting for a majority of the catalog's replicas".into(),
                Condition::RegionRemoved(_) => "the removal has started, and waits for the other regions".into(),
                Condition::MoveEnded { .. } => "the move has not ended".into(),
            };
            send_pending(context, waiter.caller, reason);
            true
        });
        self.advance_resolved_queries(context);
        self.expire_staged_databases(context);
        if !std::mem::replace(&mut self.has_checked_archive_owner, true) {
            self.run_work(context, Work::PublishArchiveOwner);
        }
        if now >= self.next_generation_time {
            self.next_generation_time = now + GENERATION_DURATION;
            self.state.drop_table(Table::Outcomes { generation: self.state.metadata.generation - 1 });
            self.state.metadata.generation += 1;
            self.expire_drop_records();
            self.run_work(context, Work::ExpireLastDrops);
        }
        record_metrics(&self.get_status(now));
    }

    /// Ends every handler: sends the steps that are ready, and requests the timer for the rest.
    fn schedule_work(&mut self, context: &mut dyn LeaderContext) {
        self.tasks.send_new_steps(context, &self.state, &self.regions);
        if !self.unread_work.is_empty() {
            context.set_timer(context.get_time());
        } else if self.state.has_open_writes() {
            context.set_timer(self.next_commit_time.max(context.get_time()));
        }
    }
}

fn record_metrics(status: &CatalogStatus) {
    metrics::gauge!("hearthdb_catalog_databases").set(status.database_count as f64);
    metrics::gauge!("hearthdb_catalog_users").set(status.user_count as f64);
    metrics::gauge!("hearthdb_catalog_schema_failures").set(status.schema_failure_count as f64);
    metrics::gauge!("hearthdb_catalog_queued_moves").set(status.queued_move_count as f64);
    metrics::gauge!("hearthdb_catalog_running_moves").set(status.running_move_count as f64);
}

impl ShardService for Catalog {
    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        match request {
            // Until the first commit of a new cluster is applied, the root user would be reported as unknown.
            _ if self.state.applied_metadata.generation == 0 => {}
            Request::Directory(request) => self.serve_directory_request(context, caller, request),
            Request::Catalog(request) => {
                let arrival_time = context.get_time();
                self.run_work(context, Work::Request { caller, arrival_time, request });
            }
            _ => {}
        }
        self.schedule_work(context);
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId) {
        let batches = self.state.finish_commits(proposal);
        if !batches.control.is_empty() {
            context.update_topology(&self.state.applied_metadata.topology);
        }
        if batches != PerFeed::default() {
            self.regions.send_pushes(context, &self.state, self.ordering.get_last_position(), batches);
        }
        self.release_waiters(context, Condition::CommitApplied, self.state.get_applied_commit_number());
        self.advance_resolved_queries(context);
        self.schedule_work(context);
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        self.regions
            .iterate_divergence_merges()
            .for_each(|(_, merge)| merge.handle_response(context.get_time(), call, result.as_ref().ok()));
        match result {
            _ if self.lost_move_scan.owns_call(call) => self.handle_scan_response(context, call, result.ok()),
            _ if self.decided_moves.owns_call(call) => self.handle_probe_response(context, call, result.ok()),
            _ if self.lost_shards.owns_call(call) => self.lost_shards.handle_response(context, call, result.ok()),
            _ if self.lost_shard_moves.owns_call(call) => self.lost_shard_moves.handle_response(call, result.ok()),
            Ok(Response::Lifecycle(response)) => self.run_work(context, Work::StepResponse { call, response }),
            Err(error) if self.tasks.find_caller(call).is_some() => self.tasks.repeat_step(call, error.to_string()),
            result => {
                if let Some((region, stores)) =
                    self.regions.handle_response(&self.state.applied_metadata, call, result.ok())
                {
                    self.handle_region_response(context, region, stores);
                }
            }
        }
        self.schedule_work(context);
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        let Some(output) = self.region_removal.handle_job(job, output, context.get_time()) else { return };
        let Some(work) = self.read_jobs.remove(&job) else { return self.reader.handle_job(context, job, output) };
        self.reading_work_count -= work.len();
        work.into_iter().for_each(|work| self.run_work(context, work));
        self.schedule_work(context);
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        if now >= self.next_tick_time {
            self.next_tick_time = now + TICK_INTERVAL;
            self.handle_tick(context, now);
        }
        for (regions, positions) in self.state.metadata.move_queues.clone() {
            if !positions.is_empty() && self.blocked_move_queues.insert(regions) {
                self.run_work(context, Work::StartMoves(regions));
            }
        }
        if !self.unread_work.is_empty() {
            self.spawn_read_job(context);
        }
        if self.state.has_open_writes() && now >= self.next_commit_time {
            self.propose_commit(context);
        }
        self.acknowledge_control_changes(context);
        self.schedule_work(context);
        context.set_timer(self.next_tick_time);
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        record_metrics(&CatalogStatus::default());
        let unread_work = self.unread_work.into_iter().map(|(_, work)| work);
        let work = unread_work.chain(self.read_jobs.into_values().flatten()).chain(self.deferred_work);
        let callers = work.filter_map(|work| if let Work::Request { caller, .. } = work { Some(caller) } else { None });
        let callers = callers.chain(self.decided_moves.into_callers());
        callers.chain(self.waiters.into_callers()).chain(self.reader.into_callers()).collect()
    }
}
