//! Dispatches a data shard's events to its active databases, and summarizes or evicts the idle ones.

use crate::activity::{DatabaseSampler, DiskUsageScan, KillRequest, list_operations, select_largest};
use crate::authorization::Authorization;
use crate::feed::FeedServer;
use crate::moves::IncomingQueue;
use crate::resources::WorkerResources;
use crate::serving::{SchemaReporter, ServingCopy, get_schema_hint};
use crate::shard::{AppliedAction, Shard, ShardState, send_response};
use crate::state::database::Database;
use crate::summary::Summaries;
use crate::sweep::Sweep;
use crate::task::{Progress, Task, TaskKind};
use hearthdb_archive::{Archiver, ShardClock};
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_base::{DatabaseId, Instant, JobId, JobOutput, ShardId};
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse, Resource};
use hearthdb_protocol::data::{DataRequest, DatabaseContention};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{
    CallError, Caller, LeaderContext, MAX_PREFETCHED_REQUEST_COUNT, PrefetchStep, ProposalId, ShardService,
};
use hearthdb_storage::Engine;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// How often a shard with active databases checks the worker's memory and publishes its gauges.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
/// Well below the interval of a database's cleanups.
const CLEANUP_SCHEDULING_INTERVAL: Duration = Duration::from_millis(250);
/// Further due timers wait for the next iteration of the event loop.
const MAX_FIRED_TIMER_COUNT: usize = 256;
/// The table of active databases keeps this capacity after a burst.
const MIN_ACTIVE_CAPACITY: usize = 1024;
/// A commit has two actions.
const MAX_PREFETCHED_ACTION_COUNT: usize = 2 * MAX_PREFETCHED_REQUEST_COUNT;
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const MAX_CONTENTION_REPORT_LENGTH: usize = 100;
/// After a pass for `killOp`, the next one waits 1 ms for each this many operations and databases that it has examined.
const KILL_PASS_ITEMS_PER_MS: usize = 1000;

/// An entry is stale unless it equals its database's `scheduled_at`.
type Timers = BinaryHeap<Reverse<(Instant, DatabaseId)>>;

/// Makes the database's timer fire no later than `deadline` and its next cleanup.
fn schedule_timer(timers: &mut Timers, id: DatabaseId, database: &mut Database, deadline: Instant) {
    let deadline = deadline.min(database.get_cleanup_time());
    if database.scheduled_at.is_none_or(|scheduled_at| deadline < scheduled_at) {
        database.scheduled_at = Some(deadline);
        timers.push(Reverse((deadline, id)));
    }
}

/// The leader of one data shard, for one term.
pub struct DataService {
    resources: WorkerResources,
    state: ShardState,
    databases: FxHashMap<DatabaseId, Box<Database>>,
    timers: Timers,
    /// The databases activated lately. Most are summarized by `next_scheduling_at`, and never need a timer.
    activated_ids: Vec<DatabaseId>,
    next_scheduling_at: Instant,
    summaries: Summaries,
    incoming_queue: IncomingQueue,
    disk_usage_scan: DiskUsageScan,
    sampler: DatabaseSampler,
    kill_requests: Vec<KillRequest>,
    next_kill_pass_at: Instant,
    schema_reporter: SchemaReporter,
    sweep: Sweep,
    feed: FeedServer,
    next_maintenance_at: Instant,
    has_awaited_transactions: bool,
    /// Updated only while the shard drains.
    has_snapshots: bool,
    has_young_transactions: bool,
    drain_started_at: Instant,
}

impl DataService {
    pub fn new(resources: WorkerResources) -> Self {
        Self {
            summaries: Summaries::new(&resources.0),
            activated_ids: Vec::new(),
            next_scheduling_at: Instant::default(),
            resources,
            state: ShardState::default(),
            databases: FxHashMap::default(),
            timers: BinaryHeap::new(),
            incoming_queue: IncomingQueue::default(),
            disk_usage_scan: DiskUsageScan::default(),
            sampler: DatabaseSampler::default(),
            kill_requests: Vec::new(),
            next_kill_pass_at: Instant::default(),
            schema_reporter: SchemaReporter::default(),
            sweep: Sweep::default(),
            feed: FeedServer::default(),
            next_maintenance_at: Instant::default(),
            has_awaited_transactions: false,
            has_snapshots: false,
            has_young_transactions: false,
            drain_started_at: Instant::default(),
        }
    }

    /// Runs `handle` on the database, activating it if necessary, and then summarizes it or schedules its timer.
    fn dispatch_event(
        &mut self,
        context: &mut dyn LeaderContext,
        id: DatabaseId,
        handle: impl FnOnce(&mut Database, &mut Shard<'_>),
    ) {
        let mut shard = Shard::new(context, &self.resources.0, &mut self.state, id);
        let database = self.databases.entry(id).or_insert_with(|| {
            if self.activated_ids.is_empty() {
                shard.context.set_timer(self.next_maintenance_at);
            }
            self.activated_ids.push(id);
            let mut database = Box::new(Database::new(&shard));
            if let Some(summary) = self.summaries.take_summary(id) {
                database.restore_summary(&shard, summary);
            }
            database
        });
        handle(database, &mut shard);
        database.run_ready_tasks(&mut shard);
        if let Some(summary) = database.take_summary(&mut shard, &mut self.sweep) {
            self.databases.remove(&id);
            self.summaries.insert_summary(id, summary);
        } else if let Some(deadline) = database.get_deadline(shard.now) {
            schedule_timer(&mut self.timers, id, database, deadline);
            shard.context.set_timer(deadline.min(shard.now + MAINTENANCE_INTERVAL));
        }
    }

    /// Does nothing if the database is not active.
    fn schedule_cleanup(&mut self, id: DatabaseId) {
        if let Some(database) = self.databases.get_mut(&id) {
            schedule_timer(&mut self.timers, id, database, database.get_cleanup_time());
        }
    }

    fn dispatch_to_matching(
        &mut self,
        context: &mut dyn LeaderContext,
        is_match: impl Fn(&Database) -> bool,
        handle: impl Fn(&mut Database, &mut Shard<'_>),
    ) {
        let ids: Vec<_> = self.databases.iter().filter(|(_, database)| is_match(database)).map(|(id, _)| *id).collect();
        for id in ids {
            self.dispatch_event(context, id, &handle);
        }
    }

    fn prefetch_applied_actions(&self) {
        let actions = self.state.applied_actions.iter().take(MAX_PREFETCHED_ACTION_COUNT);
        let actions = actions.take_while(|(required, _)| *required <= self.state.applied_proposal);
        for step in [PrefetchStep::First, PrefetchStep::Second, PrefetchStep::Third] {
            for (_, action) in actions.clone() {
                let AppliedAction::Notify(id) = action else { continue };
                match (self.databases.get(id), step) {
                    (Some(database), PrefetchStep::First) => {
                        prefetch_memory::<Database>(database);
                        self.summaries.prefetch_summary(*id, step);
                    }
                    (Some(database), _) => database.copy.iter().for_each(|copy| copy.prefetch_applied_commit(step)),
                    (None, _) => {}
                }
            }
        }
    }

    fn store_queued_parts(&mut self, context: &mut dyn LeaderContext) {
        while let Some((caller, request)) = self.incoming_queue.take_part(context, self.state.applied_proposal) {
            let (id, task) = (request.database, Task::new(TaskKind::Transfer(caller, request)));
            self.dispatch_event(context, id, |database, shard| database.handle_task(shard, task));
            self.incoming_queue.record_proposal(self.state.last_proposal);
        }
    }

    fn resume_watchers(&mut self, context: &mut dyn LeaderContext) {
        for (caller, request) in self.state.watchers.take_ready_reads(context, self.state.applied_proposal) {
            let (id, task) = (request.database, Task::new(TaskKind::Data(caller, request)));
            self.dispatch_event(context, id, |database, shard| database.handle_task(shard, task));
        }
    }

    fn call_archiver(
        &mut self,
        context: &mut dyn LeaderContext,
        call: impl FnOnce(&mut Archiver, &mut dyn LeaderContext, &mut dyn ShardClock),
    ) {
        self.state.call_archiver(|archiver, clock| call(archiver, context, clock));
        while let Some((id, keyspace)) = self.state.archiver.as_mut().and_then(|archiver| archiver.take_restored_copy())
        {
            let task = Task::new(TaskKind::InstallRestoredCopy(keyspace));
            self.dispatch_event(context, id, |database, shard| database.handle_task(shard, task));
        }
    }

    fn fire_database_timers(&mut self, context: &mut dyn LeaderContext, now: Instant) {
        for _ in 0..MAX_FIRED_TIMER_COUNT {
            let Some(&Reverse((deadline, id))) = self.timers.peek().filter(|Reverse((deadline, _))| *deadline <= now)
            else {
                return;
            };
            self.timers.pop();
            match self.databases.get_mut(&id).filter(|database| database.scheduled_at == Some(deadline)) {
                Some(database) if database.is_idle(now) => {
                    let mut shard = Shard::new(context, &self.resources.0, &mut self.state, id);
                    database.copy.iter_mut().for_each(|copy| copy.schedule_expiry_visit(&mut shard, &mut self.sweep));
                    self.databases.remove(&id);
                }
                Some(database) => {
                    database.scheduled_at = None;
                    self.dispatch_event(context, id, Database::handle_timer);
                    self.schedule_cleanup(id);
                }
                None => {}
            }
        }
    }

    fn visit_databases(&mut self, context: &mut dyn LeaderContext, ids: impl IntoIterator<Item = DatabaseId>) {
        for id in ids {
            self.dispatch_event(context, id, |database, shard| database.handle_task(shard, Task::new(TaskKind::Sweep)));
        }
    }

    fn run_maintenance(&mut self, context: &mut dyn LeaderContext, now: Instant) {
        self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
        if now >= self.next_scheduling_at {
            self.next_scheduling_at = now + CLEANUP_SCHEDULING_INTERVAL;
            while let Some(id) = self.activated_ids.pop() {
                self.schedule_cleanup(id);
            }
            if self.databases.len() <= MIN_ACTIVE_CAPACITY / 4 {
                self.databases.shrink_to(MIN_ACTIVE_CAPACITY);
            }
        }
        let retention = Duration::from_millis(self.resources.0.limits.outcome_retention_ms);
        self.state.sample_applied_index(now, context.get_applied_index(), retention);
        if let Some(max_age) = self.resources.0.update_eviction_age(now) {
            self.release_memory(context, max_age, now);
        }
        self.resources.0.publish_gauges();
    }

    /// Makes the large consumers among this shard's databases end their snapshots that are at least `max_age` old.
    fn release_memory(&mut self, context: &mut dyn LeaderContext, max_age: Duration, now: Instant) {
        let compute_bytes = |database: &Database| database.get_copy().map_or(0, ServingCopy::compute_memory_bytes);
        let largest_bytes = self.databases.values().map(|database| compute_bytes(database)).max().unwrap_or(0);
        let threshold_bytes = self.resources.0.compute_large_consumer_bytes(largest_bytes, now);
        self.dispatch_to_matching(
            context,
            |database| compute_bytes(database) > threshold_bytes,
            |database, shard| database.copy.iter_mut().for_each(|copy| copy.release_memory(shard, max_age)),
        );
    }

    fn check_drain(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        let mut copies = self.databases.values().filter_map(|database| database.get_copy());
        self.has_snapshots = copies.clone().any(|copy| copy.has_snapshots());
        self.has_young_transactions = copies.clone().any(|copy| copy.has_young_transactions(now));
        self.has_awaited_transactions = copies.any(|copy| copy.delays_leader_transfer(self.drain_started_at, now));
        context.set_timer(now + DRAIN_CHECK_INTERVAL);
    }

    fn handle_activity(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: ActivityRequest) {
        let (now, term) = (context.get_time(), context.get_term());
        let databases = self.databases.values().map(Box::as_ref);
        let response = match request {
            ActivityRequest::ListOperations { user, includes_idle, max_count } => {
                ActivityResponse::Operations(list_operations(databases, user, includes_idle, max_count, term, now))
            }
            ActivityRequest::KillOperation { id, user } => {
                self.kill_requests.push(KillRequest { caller, id, user, killed_in: None });
                return self.run_kill_pass(context);
            }
            ActivityRequest::ListUsage { resource: Resource::Cpu, max_count } => {
                for (id, database) in &mut self.databases {
                    database.record_cpu_usage(&mut self.state, *id, now);
                }
                ActivityResponse::Usage(select_largest(self.state.cpu_usage.list_rates(now), max_count))
            }
            ActivityRequest::ListUsage { resource: Resource::Memory, max_count } => {
                ActivityResponse::Usage(select_largest(databases.filter_map(Database::compute_memory_usage), max_count))
            }
            ActivityRequest::SampleDatabases { duration } => {
                return self.sampler.handle_request(context, caller, duration);
            }
            ActivityRequest::ListUsage { resource: Resource::Disk, max_count } => {
                return self.disk_usage_scan.handle_request(context, caller, max_count);
            }
        };
        context.send_response(caller, Response::Activity(response));
    }

    /// Serves all waiting `killOp` requests in one pass over the shard's operations, if the next pass is due.
    fn run_kill_pass(&mut self, context: &mut dyn LeaderContext) {
        if self.kill_requests.is_empty() {
            return;
        }
        let (now, term) = (context.get_time(), context.get_term());
        if now < self.next_kill_pass_at {
            return context.set_timer(self.next_kill_pass_at);
        }
        let mut requests = std::mem::take(&mut self.kill_requests);
        requests.sort_by_key(|request| request.id);
        let item_count: usize = self
            .databases
            .iter_mut()
            .map(|(id, database)| 1 + database.kill_operations(&mut requests, *id, term, now))
            .sum();
        self.next_kill_pass_at =
            context.get_time() + Duration::from_millis((item_count / KILL_PASS_ITEMS_PER_MS) as u64);
        for KillRequest { caller, killed_in, .. } in requests {
            killed_in.into_iter().for_each(|id| self.dispatch_event(context, id, |_, _| ()));
            context.send_response(caller, Response::Activity(ActivityResponse::Killed(killed_in.is_some())));
        }
    }

    fn list_contention(&self) -> Vec<DatabaseContention> {
        let mut report: Vec<_> =
            self.databases.values().filter_map(|database| database.get_copy()?.get_contention()).collect();
        report.sort_by_key(|contention| Reverse((contention.conflict_count, contention.repair_count)));
        report.truncate(MAX_CONTENTION_REPORT_LENGTH);
        report
    }
}

impl ShardService for DataService {
    fn prefetch_request(&self, engine: &dyn Engine, shard: ShardId, request: &DataRequest, step: PrefetchStep) {
        let DataRequest { database: id, operation, .. } = request;
        let identity = match self.databases.get(id) {
            Some(database) if step == PrefetchStep::First => return prefetch_memory::<Database>(database),
            Some(database) => database
                .get_copy()
                .inspect(|copy| copy.prefetch_operation(operation, step))
                .map(ServingCopy::get_identity),
            None => self.summaries.prefetch_summary(*id, step).map(|summary| summary.copy.identity),
        };
        match (identity.filter(|_| operation.get_statement().is_some()), step) {
            (Some(identity), PrefetchStep::Second) => engine.prefetch_keyspace(shard, identity.keyspace, 0),
            (Some(identity), PrefetchStep::Third) => engine.prefetch_keyspace(shard, identity.keyspace, 1),
            _ => {}
        }
    }

    fn count_work_before_admission(&self, caller: Caller, request: &DataRequest) -> Option<usize> {
        get_schema_hint(&request.operation)?;
        let Some(database) = self.databases.get(&request.database) else { return Some(0) };
        let copy_count =
            database.get_copy().map_or(Some(0), |copy| copy.count_work_before_admission(&request.operation))?;
        database.scheduler.find_task(caller).is_none().then(|| copy_count.max(database.scheduler.get_task_count()))
    }

    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        let authorization = match request {
            Request::AuthorizedData { deadline_ms, .. } => Some(Authorization::new(context, caller, deadline_ms)),
            _ => None,
        };
        let (id, kind) = match request {
            Request::Data(request) | Request::AuthorizedData { request, .. } => {
                self.sampler.record_request(&request);
                (request.database, TaskKind::Data(caller, request))
            }
            Request::Lifecycle(request) => (request.database, TaskKind::Lifecycle(caller, request.operation)),
            Request::Transfer(request) if request.is_bulk() && !request.part.is_heartbeat() => {
                self.incoming_queue.add_part(context, caller, request);
                return self.store_queued_parts(context);
            }
            Request::Transfer(request) => (request.database, TaskKind::Transfer(caller, request)),
            Request::Activity(request) => return self.handle_activity(context, caller, request),
            Request::Feed(request) => {
                return self.feed.handle_request(context, (&mut self.state, &self.resources.0.limits), caller, request);
            }
            Request::Archive(request) => {
                // Until the archiver exists, the request is ignored, and its caller resends it.
                self.state.start_archiver(context, &self.resources.0);
                return self.call_archiver(context, |archiver, context, clock| {
                    archiver.handle_request(context, clock, caller, *request)
                });
            }
            Request::ListContention => {
                return context.send_response(caller, Response::Contention(self.list_contention()));
            }
            _ => return tracing::warn!(shard = %context.get_shard(), "a data shard received another service's request"),
        };
        self.dispatch_event(context, id, |database, shard| {
            database.handle_task(shard, Task { kind, progress: Progress { authorization, ..Progress::default() } })
        });
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId) {
        self.state.applied_proposal = proposal;
        let mut now = None;
        for index in 0.. {
            if index % MAX_PREFETCHED_ACTION_COUNT == 0 {
                self.prefetch_applied_actions();
            }
            let Some((_, action)) = self.state.applied_actions.pop_front_if(|(required, _)| *required <= proposal)
            else {
                break;
            };
            match action {
                AppliedAction::Respond(caller, response, validity, None) => {
                    send_response(context, caller, response, validity)
                }
                AppliedAction::Respond(caller, response, validity, Some(timer)) => {
                    let response = timer.attach_trace(response, *now.get_or_insert_with(|| context.get_time()));
                    send_response(context, caller, response, validity)
                }
                AppliedAction::Notify(id) => self.dispatch_event(context, id, Database::handle_applied),
            }
        }
        self.store_queued_parts(context);
        self.state.commit_clock.handle_applied(proposal);
        self.feed.handle_applied(context, &mut self.state, &self.resources.0.limits);
        self.call_archiver(context, |archiver, context, clock| archiver.handle_applied(context, clock, proposal));
        self.resume_watchers(context);
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        if let Some(id) = self.state.calls.remove(&call) {
            self.dispatch_event(context, id, |database, shard| match &mut database.copy {
                Some(copy) if copy.owns_schema_call(call) => copy.handle_schema_response(shard, result.ok()),
                _ => database.handle_transfer_response(shard, call, result),
            });
        } else if self.feed.owns_call(&self.state, call) {
            self.feed.handle_response(context, &mut self.state, call, result.ok());
        } else if self.schema_reporter.owns_call(call) {
            self.schema_reporter.handle_response(context, call, result.ok());
        } else {
            self.call_archiver(context, |archiver, context, clock| {
                archiver.handle_response(context, clock, call, result.ok())
            });
        }
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        if let Some((id, continuation)) = self.state.jobs.remove(&job) {
            self.dispatch_event(context, id, |database, shard| database.handle_job(shard, continuation, output));
            self.store_queued_parts(context);
        } else if self.disk_usage_scan.job == Some(job) {
            self.disk_usage_scan.handle_job(context, output);
        } else if self.sampler.owns_job(job) {
            self.sampler.handle_job(context, output);
        } else if self.schema_reporter.owns_job(job) {
            self.schema_reporter.handle_job(context, output);
        } else if self.feed.owns_job(job) {
            self.feed.handle_job(context, (&mut self.state, &self.resources.0.limits), job, output);
        } else if self.sweep.owns_job(job) {
            let ids = self.sweep.finish_job(context, output);
            self.visit_databases(context, ids);
        } else {
            self.call_archiver(context, |archiver, context, clock| archiver.handle_job(context, clock, job, output));
        }
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        self.fire_database_timers(context, now);
        if let Some(time) = self.summaries.remove_expired(now) {
            context.set_timer(time);
        }
        if now >= self.next_maintenance_at || self.databases.is_empty() {
            self.run_maintenance(context, now);
        }
        self.sweep.handle_timer(context, self.resources.0.limits.purge_period);
        let due_visit = self.sweep.take_due_visit(context);
        let backlog_visits = self.sweep.take_backlog_visits(context);
        self.visit_databases(context, due_visit.into_iter().chain(backlog_visits));
        if self.state.is_draining {
            self.check_drain(context);
        }
        if let Some(Reverse((deadline, _))) = self.timers.peek() {
            context.set_timer(self.next_maintenance_at.min(*deadline));
        } else if !self.activated_ids.is_empty() {
            context.set_timer(self.next_maintenance_at);
        }
        self.schema_reporter.handle_timer(context);
        self.sampler.handle_timer(context);
        self.feed.handle_timer(context, &mut self.state, &self.resources.0.limits);
        if self.resources.0.archive.get().is_some() {
            self.state.start_archiver(context, &self.resources.0);
        }
        self.call_archiver(context, Archiver::handle_timer);
        self.run_kill_pass(context);
        self.store_queued_parts(context);
        self.resume_watchers(context);
    }

    fn set_draining(&mut self, context: &mut dyn LeaderContext, is_draining: bool) {
        self.state.is_draining = is_draining;
        let has_tasks = |database: &Database| !database.scheduler.is_empty();
        self.dispatch_to_matching(context, has_tasks, |database, _| database.should_resume = true);
        if is_draining {
            self.drain_started_at = context.get_time();
            self.check_drain(context);
        }
    }

    fn has_snapshots(&self) -> bool {
        self.has_snapshots
    }

    fn has_only_old_transactions(&self) -> bool {
        !self.has_young_transactions && self.state.applied_actions.is_empty()
    }

    fn is_drained(&self) -> bool {
        !self.has_awaited_transactions && self.state.applied_actions.is_empty()
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        let Self {
            resources, state, databases, summaries, incoming_queue, disk_usage_scan, kill_requests, feed, ..
        } = *self;
        drop(summaries);
        let mut callers: Vec<_> = databases.into_values().flat_map(|database| database.list_callers()).collect();
        callers.extend(state.applied_actions.into_iter().filter_map(|(_, action)| match action {
            AppliedAction::Respond(caller, ..) => Some(caller),
            AppliedAction::Notify(_) => None,
        }));
        callers.extend(state.archiver.into_iter().flat_map(|archiver| archiver.stop()));
        callers.extend(state.watchers.into_callers());
        callers.extend(disk_usage_scan.callers.into_keys());
        callers.extend(self.sampler.into_callers());
        callers.extend(kill_requests.iter().map(|request| request.caller));
        callers.extend(feed.list_callers());
        callers.extend(incoming_queue.into_callers());
        resources.0.report_memory();
        resources.0.publish_gauges();
        callers
    }
}
