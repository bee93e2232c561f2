//! Serves the requests of a shard's feed, and runs its timers and jobs.

use super::FeedRecorder;
use super::eraser::Eraser;
use super::reader::{ReadPlan, build_failure, read_batch};
use super::withheld_events::WithheldEvents;
use crate::shard::ShardState;
use crate::task::Blocked;
use hearthdb_base::{CommitTime, DatabaseId, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{NamesPosition, RoleGrant, UserId};
use hearthdb_protocol::feed::{FeedBatch, FeedPosition, FeedRead, FeedRequest, FeedResponse, FeedStart};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId};
use std::collections::BTreeMap;
use std::time::Duration;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const SUBSCRIPTION_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A read makes an idle shard store a new ceiling if the watermark is this old.
const MAX_WATERMARK_LAG_MS: i64 = 1000;
/// Each holds a command. Further reads are rejected, and their fronts repeat them.
const MAX_WAITING_READ_COUNT: usize = 256;
const MAX_USER_WAITING_READ_COUNT: usize = 64;
/// Each holds snapshots and a batch.
const MAX_JOB_COUNT: usize = 8;
/// One user's slow pipelines leave jobs to other users.
const MAX_USER_JOB_COUNT: usize = 2;
/// A batch ends before the next large commit.
const MAX_ATTACHMENT_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct FeedServer {
    /// Oldest first. They wait for the state to be loaded or applied, or for a job.
    waiting_reads: Vec<WaitingRead>,
    running_reads: BTreeMap<JobId, (Caller, UserId)>,
    load_job: Option<JobId>,
    subscription_check: Option<CallId>,
    eraser: Eraser,
    requested_erasures: Vec<RequestedErasure>,
    next_maintenance_at: Instant,
}

struct WaitingRead {
    caller: Caller,
    read: Box<FeedRead>,
    /// It is 0 for the roles that cover every dropped database.
    grant_position: NamesPosition,
    /// It has subscribed and stored a ceiling, if it needs those.
    is_prepared: bool,
}

/// A `FeedRequest::Erase` in progress.
struct RequestedErasure {
    caller: Caller,
    time: Option<CommitTime>,
    /// Set once the erasure is proposed, to a proposal that does not precede it.
    proposal: Option<ProposalId>,
}

fn send_response(context: &mut dyn LeaderContext, caller: Caller, response: FeedResponse) {
    context.send_unconfirmed_response(caller, Response::Feed(response));
}

fn build_lost_history_response(context: &dyn LeaderContext, cause: &str) -> FeedResponse {
    let message = format!(
        "the feed cannot continue without a gap: shard {} {cause}; open a new feed, then read the databases again",
        context.get_shard()
    );
    build_failure(CommandError::new(ErrorCode::ChangeStreamHistoryLost, message))
}

fn prepare_read(context: &mut dyn LeaderContext, shard: &mut ShardState, limits: &Limits, waiting: &WaitingRead) {
    let read = &waiting.read;
    if !shard.feed.is_recording() && matches!(read.start, FeedStart::Continued(_)) {
        return;
    }
    FeedRecorder::record_region_removals(context, shard);
    FeedRecorder::record_read(context, shard, limits, &read.roles);
    FeedRecorder::record_grant_position(context, shard, waiting.grant_position);
    // The first position of a consumer must follow the commits that other shards have acknowledged.
    let max_lag_ms = if read.start == FeedStart::Now { 0 } else { MAX_WATERMARK_LAG_MS };
    if shard.commit_clock.get_proposed_ceiling().to_unix_ms() + max_lag_ms <= context.get_unix_time_ms()
        && !context.is_log_exhausted()
    {
        FeedRecorder::change_state(context, shard, |_, _, _| {});
    }
}

/// Returns the response if it needs no job.
fn plan_read(
    context: &mut dyn LeaderContext,
    (shard, limits): (&mut ShardState, &Limits),
    WaitingRead { read, grant_position, .. }: WaitingRead,
) -> Result<ReadPlan, FeedResponse> {
    let now = context.get_shard_time();
    let (watermark, state) = (shard.commit_clock.get_read_time(now.unix_time_ms), shard.feed.get_state());
    let is_complete = |time: CommitTime| {
        let mut patterns = read.roles.iter().filter_map(RoleGrant::find_readable_pattern);
        patterns.all(|pattern| state.subscriptions.find_complete_time(pattern).is_some_and(|start| start <= time))
    };
    let position = match read.start {
        FeedStart::Now => FeedPosition::from_time(watermark),
        FeedStart::Complete(position) if !is_complete(position.time) => {
            return Err(build_lost_history_response(
                context,
                "did not record its changes then, because no consumer could read the same databases",
            ));
        }
        FeedStart::Complete(position) if read.region.is_none() && position.time < shard.feed.region_removals.time => {
            return Err(build_lost_history_response(context, "has seen the removal of a region since the start time"));
        }
        FeedStart::Complete(position) | FeedStart::Continued(position) => position,
    };
    if state.segments.is_empty() || position.time < state.retained_time {
        let cause = "has deleted the next event, which exceeded feed_retention_seconds or max_shard_feed_bytes";
        return Err(build_lost_history_response(context, cause));
    }
    let override_term = context.list_quorum_overrides().last().map_or(0, |last| last.term);
    let batch = FeedBatch { end: position, watermark, override_term, ..FeedBatch::default() };
    // A read without events only checks the command.
    if position.time > shard.feed.latest_record_time && read.max_event_count > 0 {
        let end = position.max(FeedPosition::from_time(watermark));
        return Err(FeedResponse::Batch(Box::new(FeedBatch { end, ..batch })));
    }
    let index = state.segments.partition_point(|segment| segment.start_time <= position.time).saturating_sub(1);
    let segment = &state.segments[index];
    let attachments = &segment.attachments[segment.attachments.partition_point(|(time, _)| *time < position.time)..];
    let later_times = [
        state.segments.get(index + 1).map(|next| next.start_time),
        attachments.get(MAX_ATTACHMENT_COUNT).map(|(time, _)| *time),
    ];
    let attachments = attachments.iter().take(MAX_ATTACHMENT_COUNT);
    Ok(ReadPlan {
        read,
        withheld_events: WithheldEvents::new(context, limits, grant_position),
        segment: context.get_snapshot(segment.keyspace),
        attachments: attachments.map(|(time, keyspace)| (*time, context.get_snapshot(*keyspace))).collect(),
        end_time: later_times.into_iter().flatten().fold(watermark, CommitTime::min),
        batch,
        region_names: context.get_topology().list_names_by_id(),
        now,
        random_seed: context.generate_random(),
        work_clock: context.get_work_clock(),
    })
}

impl FeedServer {
    pub fn handle_request(
        &mut self,
        context: &mut dyn LeaderContext,
        (shard, limits): (&mut ShardState, &Limits),
        caller: Caller,
        request: FeedRequest,
    ) {
        let is_loaded = self.load_state(context, shard);
        let grant_position = match request {
            FeedRequest::ReadWithGrantPosition(_, position) => position,
            _ => NamesPosition::default(),
        };
        match request {
            _ if self.list_callers().any(|other| other == caller) => {}
            FeedRequest::Erase(database) if is_loaded && self.requested_erasures.len() < MAX_WAITING_READ_COUNT => {
                let time = FeedRecorder::request_erasure(context, shard, database);
                self.requested_erasures.push(RequestedErasure { caller, time, proposal: None });
                self.confirm_erasures(context, shard);
            }
            FeedRequest::CheckSubscription if is_loaded => {
                let patterns = shard.feed.get_state().subscriptions.list_patterns();
                send_response(context, caller, FeedResponse::Subscribed(patterns))
            }
            FeedRequest::Read(read) | FeedRequest::ReadWithGrantPosition(read, _) if self.can_queue_read(read.user) => {
                self.waiting_reads.push(WaitingRead { caller, read, grant_position, is_prepared: false });
                self.advance_reads(context, shard, limits);
            }
            _ => send_response(context, caller, FeedResponse::Unavailable),
        }
    }

    pub fn list_callers(&self) -> impl Iterator<Item = Caller> {
        let callers = self.waiting_reads.iter().map(|read| read.caller);
        let callers = callers.chain(self.running_reads.values().map(|(caller, _)| *caller));
        callers.chain(self.requested_erasures.iter().map(|erasure| erasure.caller))
    }

    /// Responds to the requested erasures that are applied.
    fn confirm_erasures(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState) {
        self.requested_erasures.retain_mut(|RequestedErasure { caller, time, proposal }| {
            if proposal.is_none() && time.is_none_or(|time| !shard.feed.awaited_erasures.contains(&time)) {
                if time.is_some() {
                    FeedRecorder::change_state(context, shard, |_, _, _| {});
                }
                *proposal = Some(shard.feed.state_proposal);
            }
            let is_applied = proposal.is_some_and(|proposal| proposal <= shard.applied_proposal);
            if is_applied {
                send_response(context, *caller, FeedResponse::Erased);
            }
            !is_applied
        });
    }

    fn can_queue_read(&self, user: UserId) -> bool {
        self.waiting_reads.len() < MAX_WAITING_READ_COUNT
            && self.waiting_reads.iter().filter(|waiting| waiting.read.user == user).count()
                < MAX_USER_WAITING_READ_COUNT
    }

    fn can_start_job(&self, user: UserId) -> bool {
        self.running_reads.values().filter(|(_, other)| *other == user).count() < MAX_USER_JOB_COUNT
    }

    /// Returns whether the state is loaded. Otherwise a job or the timer tries again.
    fn load_state(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState) -> bool {
        match FeedRecorder::load_state(context, shard) {
            Ok(()) => return true,
            Err(Blocked::Prefetch { job, .. }) if self.load_job.is_none() => {
                self.load_job = Some(context.spawn_job(job))
            }
            Err(_) => context.set_timer(context.get_time() + MAINTENANCE_INTERVAL),
        }
        false
    }

    fn advance_reads(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState, limits: &Limits) {
        if self.waiting_reads.is_empty() || !self.load_state(context, shard) {
            return;
        }
        for waiting in self.waiting_reads.iter_mut().filter(|waiting| !waiting.is_prepared) {
            prepare_read(context, shard, limits, waiting);
            waiting.is_prepared = true;
        }
        context.set_timer(self.next_maintenance_at);
        // A job starts only once `state_proposal` is applied, so that its snapshots match the feed's state.
        while shard.feed.state_proposal <= shard.applied_proposal
            && self.running_reads.len() < MAX_JOB_COUNT
            && let Some(index) = self.waiting_reads.iter().position(|waiting| self.can_start_job(waiting.read.user))
        {
            let waiting = self.waiting_reads.remove(index);
            let (caller, user) = (waiting.caller, waiting.read.user);
            match plan_read(context, (shard, limits), waiting) {
                Ok(plan) => {
                    // On all shards together, a user's feeds get the share of the query threads that one database has.
                    let job = Job::new(JobClass::Query, move || read_batch(&plan)).with_owner(DatabaseId(!user.0));
                    self.running_reads.insert(context.spawn_job(job), (caller, user));
                }
                Err(response) => send_response(context, caller, response),
            }
        }
    }

    pub fn handle_applied(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState, limits: &Limits) {
        self.advance_reads(context, shard, limits);
        if self.eraser.is_running() || !shard.feed.awaited_erasures.is_empty() {
            self.eraser.advance_pass(context, shard, limits);
        }
        self.confirm_erasures(context, shard);
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.running_reads.contains_key(&job) || self.load_job == Some(job) || self.eraser.owns_job(job)
    }

    pub fn handle_job(
        &mut self,
        context: &mut dyn LeaderContext,
        (shard, limits): (&mut ShardState, &Limits),
        job: JobId,
        output: JobOutput,
    ) {
        if let Some((caller, _)) = self.running_reads.remove(&job) {
            send_response(context, caller, *output.downcast().expect("the job of a read returns its response"));
        } else if self.load_job.take_if(|load_job| *load_job == job).is_some() {
            context.set_timer(context.get_time());
        } else if self.eraser.finish_job(context, shard, output) {
            self.eraser.advance_pass(context, shard, limits);
        }
        self.advance_reads(context, shard, limits);
    }

    pub fn owns_call(&self, shard: &ShardState, call: CallId) -> bool {
        self.subscription_check == Some(call) || shard.feed.remote_erasures.owns_call(call)
    }

    pub fn handle_response(
        &mut self,
        context: &mut dyn LeaderContext,
        shard: &mut ShardState,
        call: CallId,
        response: Option<Response>,
    ) {
        if self.subscription_check.take_if(|check| *check == call).is_none() {
            return shard.feed.remote_erasures.handle_response(context, call, response);
        }
        // A new shard records only what its region's consumers read.
        if let Some(Response::Feed(FeedResponse::Subscribed(patterns))) = response
            && shard.feed.get_state().subscriptions.is_bootstrapping()
        {
            FeedRecorder::change_subscriptions(context, shard, |subscriptions, time| {
                subscriptions.finish_bootstrap(&patterns, time)
            });
        }
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, shard: &mut ShardState, limits: &Limits) {
        if !self.load_state(context, shard) {
            return;
        }
        self.advance_reads(context, shard, limits);
        shard.feed.remote_erasures.send_requests(context);
        if !shard.feed.is_recording() {
            return;
        }
        let now = context.get_time();
        if now >= self.next_maintenance_at {
            self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
            if self.subscription_check.is_none() && shard.feed.get_state().subscriptions.is_bootstrapping() {
                self.subscription_check = context.find_older_shard().map(|older_shard| {
                    let request = Request::Feed(FeedRequest::CheckSubscription);
                    context.start_call(older_shard, request, SUBSCRIPTION_CHECK_TIMEOUT)
                });
            }
            FeedRecorder::record_region_removals(context, shard);
            FeedRecorder::maintain_segments(context, shard, limits);
            self.eraser.advance_pass(context, shard, limits);
        }
        context.set_timer(self.next_maintenance_at);
    }
}
