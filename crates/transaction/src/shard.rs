//! The state that the databases of one shard share, and their access to the log, jobs, calls and timers.

use crate::activity::{CpuUsage, RequestTimer};
use crate::commit_clock::CommitClock;
use crate::resources::Resources;
use crate::scheduler::MAX_INLINE_DURATION;
use crate::serving::SchemaCache;
use crate::task::TaskId;
use crate::wait_check::WaitCause;
use crate::watchers::Watchers;
use crate::work_meter::WorkMeter;
use hearthdb_base::{CommitTime, DatabaseId, Instant, Job, JobId, WorkClock};
use hearthdb_protocol::message::{CallId, Response};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId};
use hearthdb_protocol::transfer::AttemptId;
use hearthdb_storage::{KeyspaceId, WriteBatch};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// The samples of the applied index per retention period of the outcome records.
const INDEX_SAMPLE_COUNT: u32 = 128;
/// A keyspace id is the term followed by a counter of this many bits, so no leader reuses another's ids.
/// The archiver allocates the upper half of the counter's range.
const KEYSPACE_SERIAL_BITS: u32 = 36;

/// Whether a response needs a term probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Validity {
    /// True whoever leads now.
    Permanent,
    /// Describes the newest state, so it is true only if this leader has not been replaced.
    CurrentTerm,
}

pub(crate) enum AppliedAction {
    Respond(Caller, Response, Validity, Option<RequestTimer>),
    Notify(DatabaseId),
}

pub(crate) enum JobContinuation {
    Task(TaskId),
    Export(AttemptId),
    Segment(AttemptId),
}

#[derive(Default)]
pub(crate) struct ShardState {
    pub last_proposal: ProposalId,
    pub applied_proposal: ProposalId,
    pub applied_actions: VecDeque<(ProposalId, AppliedAction)>,
    pub jobs: FxHashMap<JobId, (DatabaseId, JobContinuation)>,
    pub calls: FxHashMap<CallId, DatabaseId>,
    pub unused_copy_lag: crate::moves::UnusedCopyLag,
    pub is_draining: bool,
    /// The proposals with parts of large commits, of which a prefix may be applied.
    pub unapplied_parts: VecDeque<ProposalId>,
    pub cpu_usage: CpuUsage,
    pub schema_cache: SchemaCache,
    pub commit_clock: CommitClock,
    pub watchers: Watchers,
    pub feed: crate::feed::FeedRecorder,
    /// Exists before the term's first commit.
    pub archiver: Option<Box<hearthdb_archive::Archiver>>,
    last_serial: u64,
    last_keyspace_serial: u64,
    index_samples: VecDeque<(Instant, u64)>,
    /// An index that was already applied `outcome_retention_ms` ago.
    pub expired_index: u64,
}

impl ShardState {
    pub fn allocate_keyspace(&mut self, term: u64) -> KeyspaceId {
        self.last_keyspace_serial += 1;
        let serial = self.last_keyspace_serial;
        assert!(
            term >> (64 - KEYSPACE_SERIAL_BITS) == 0 && serial >> (KEYSPACE_SERIAL_BITS - 1) == 0,
            "keyspace id overflow: term={term} serial={serial}"
        );
        KeyspaceId(term << KEYSPACE_SERIAL_BITS | serial)
    }

    pub fn sample_applied_index(&mut self, now: Instant, applied_index: u64, retention: Duration) {
        if self.index_samples.back().is_none_or(|(time, _)| now - *time >= retention / INDEX_SAMPLE_COUNT) {
            self.index_samples.push_back((now, applied_index));
        }
        while let Some((_, index)) = self.index_samples.pop_front_if(|(time, _)| now - *time >= retention) {
            self.expired_index = index;
        }
    }
}

/// The shard as one database sees it while it handles one event.
pub(crate) struct Shard<'a> {
    pub context: &'a mut dyn LeaderContext,
    pub resources: &'a Resources,
    pub state: &'a mut ShardState,
    pub database: DatabaseId,
    /// The start of the current task, or of the event.
    pub now: Instant,
    pub clock: Option<WorkClock>,
    /// How long the current task may occupy the thread.
    pub time_limit: Duration,
    /// Whether the current task may end with `Blocked::DiskRead`.
    pub should_poll_disk: bool,
    /// The estimated work of the current task, if there is no `clock`.
    pub simulated_time: Duration,
    /// What the current task has waited for, if it runs without an event.
    pub stall_cause: Option<WaitCause>,
}

impl<'a> Shard<'a> {
    pub fn new(
        context: &'a mut dyn LeaderContext,
        resources: &'a Resources,
        state: &'a mut ShardState,
        database: DatabaseId,
    ) -> Self {
        let (now, clock) = (context.get_time(), context.get_work_clock());
        let (time_limit, simulated_time) = (MAX_INLINE_DURATION, Duration::ZERO);
        Self {
            context,
            resources,
            state,
            database,
            now,
            clock,
            time_limit,
            should_poll_disk: false,
            simulated_time,
            stall_cause: None,
        }
    }

    /// Returns a meter that ends with the current task's time. Pass it to `record_work` afterwards.
    pub fn create_meter(&self) -> WorkMeter {
        WorkMeter::for_worker_thread(self.clock, self.now, self.time_limit)
    }

    pub fn record_work(&mut self, meter: &WorkMeter) {
        self.simulated_time += meter.get_simulated_duration();
    }

    /// Returns a number that is unique within this term.
    pub fn allocate_serial(&mut self) -> u64 {
        self.state.last_serial += 1;
        self.state.last_serial
    }

    pub fn allocate_keyspace(&mut self) -> KeyspaceId {
        self.state.allocate_keyspace(self.context.get_term())
    }

    /// Proposes what `write` adds, atomically. The database's `handle_applied` follows once it is applied.
    pub fn propose(&mut self, write: impl FnOnce(&mut WriteBatch)) -> ProposalId {
        let (proposal, batch) = self.context.extend_proposal();
        write(batch);
        self.notify_when_applied(proposal)
    }

    /// Returns the time of a commit or of a changed record, and the `unix_time_ms` for its `propose_timed`.
    pub fn allocate_commit_time(&mut self) -> (CommitTime, i64) {
        let ShardTime { unix_time_ms, disputed_time_ms, .. } = self.context.get_shard_time();
        if disputed_time_ms.is_none() {
            return (self.state.commit_clock.allocate_commit_time(unix_time_ms), unix_time_ms);
        }
        self.state.call_archiver(|archiver, _| archiver.prepare_undated_commit(self.context));
        (self.state.commit_clock.allocate_undated_time(unix_time_ms), unix_time_ms)
    }

    /// Like `propose`, for the commit that has the latest time of `ShardState::commit_clock`.
    pub fn propose_timed(
        &mut self,
        unix_time_ms: i64,
        write: impl FnOnce(&mut WriteBatch, &mut ShardState),
    ) -> ProposalId {
        let (proposal, batch) = self.context.extend_proposal();
        write(batch, self.state);
        self.state.commit_clock.record_proposal(proposal, batch, unix_time_ms);
        self.notify_when_applied(proposal)
    }

    pub fn notify_when_applied(&mut self, proposal: ProposalId) -> ProposalId {
        self.state.last_proposal = proposal;
        self.state.applied_actions.push_back((proposal, AppliedAction::Notify(self.database)));
        proposal
    }

    pub fn send_response(&mut self, caller: Caller, response: Response, validity: Validity) {
        send_response(self.context, caller, response, validity);
    }

    /// Responds once everything proposed so far is applied.
    pub fn send_response_when_applied(&mut self, caller: Caller, response: Response, validity: Validity) {
        if self.state.applied_proposal >= self.state.last_proposal {
            return self.send_response(caller, response, validity);
        }
        let action = AppliedAction::Respond(caller, response, validity, None);
        self.state.applied_actions.push_back((self.state.last_proposal, action));
    }

    pub fn spawn_job(&mut self, job: Job, continuation: JobContinuation) {
        let job = self.context.spawn_job(job.with_owner(self.database));
        self.state.jobs.insert(job, (self.database, continuation));
    }
}

pub(crate) fn send_response(context: &mut dyn LeaderContext, caller: Caller, response: Response, validity: Validity) {
    match validity {
        Validity::Permanent => context.send_response(caller, response),
        Validity::CurrentTerm => context.send_unconfirmed_response(caller, response),
    }
}
