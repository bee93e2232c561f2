//! The state of one active database, and the dispatch of its tasks to their handlers.
//!
//! # Invariants
//! - No task runs while a change to the record is being replicated, so handlers see only an applied record.
//! - `copy` exists exactly while that record says that the shard serves the database.
//! - Before the record is loaded, `copy` can only come from a summary. The record then needs no ownership check and
//!   has no incoming copy, so requests for the copy's epoch do without it.

use super::record::{DatabaseRecord, OwnershipState};
use crate::activity::{KilledRequests, RequestTimer};
use crate::lifecycle::{OwnershipCheck, build_absence_response};
use crate::memory::HeldCommands;
use crate::moves::{IncomingMove, OutgoingMove, UnusedCopyWait};
use crate::resources::Charge;
use crate::scheduler::TaskScheduler;
use crate::serving::{self, ServingCopy};
use crate::shard::{JobContinuation, Shard, Validity};
use crate::summary::Summary;
use crate::sweep::Sweep;
use crate::task::{Blocked, Cancellation, Progress, Task, TaskId, TaskKind};
use crate::wait_check::WaitCause;
use hearthdb_base::{Instant, JobOutput};
use hearthdb_protocol::data::{DataOperation, DataRequest, DataResponse};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, ProposalId};
use std::time::Duration;

/// Expired snapshots are found, and idle databases evicted, once per this interval.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// Cleanup times are multiples of this, so that one wake-up serves many databases.
const CLEANUP_GRANULARITY_MICROS: u64 = 10_000;
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The cost of decoding a request and sending its response, which its measured duration excludes.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(5);

pub(crate) struct Database {
    /// The newest record, valid once `is_loaded`.
    pub record: DatabaseRecord,
    pub is_loaded: bool,
    /// The unapplied proposal that changes the record.
    pub record_proposal: Option<ProposalId>,
    pub ownership_check: OwnershipCheck,
    pub copy: Option<ServingCopy>,
    pub outgoing: Option<Box<OutgoingMove>>,
    pub incoming: Option<IncomingMove>,
    pub unused_copy: UnusedCopyWait,
    pub scheduler: TaskScheduler,
    pub killed_requests: KilledRequests,
    held_commands: HeldCommands,
    /// Set by a change of state that a waiting task may have waited for.
    pub should_resume: bool,
    pub scheduled_at: Option<Instant>,
    /// The tasks that `check_stalled_tasks` has woken. None may find the cause of its wait absent.
    stalled_tasks: Vec<TaskId>,
    last_used_at: Instant,
    next_cleanup_at: Instant,
    _count: Charge,
}

fn compute_cleanup_time(now: Instant) -> Instant {
    Instant::from_micros((now + CLEANUP_INTERVAL).as_micros().next_multiple_of(CLEANUP_GRANULARITY_MICROS))
}

fn start_task(shard: &mut Shard<'_>, task: &mut Task) {
    (task.progress.id, task.progress.timer) = (TaskId(shard.allocate_serial()), RequestTimer::new(shard.now));
}

impl Database {
    pub fn new(shard: &Shard<'_>) -> Self {
        Self {
            record: DatabaseRecord::default(),
            is_loaded: false,
            record_proposal: None,
            ownership_check: OwnershipCheck::default(),
            copy: None,
            outgoing: None,
            incoming: None,
            unused_copy: UnusedCopyWait::default(),
            scheduler: TaskScheduler::new(shard.now),
            killed_requests: KilledRequests::default(),
            held_commands: HeldCommands::default(),
            should_resume: false,
            scheduled_at: None,
            stalled_tasks: Vec::new(),
            last_used_at: shard.now,
            next_cleanup_at: compute_cleanup_time(shard.now),
            _count: shard.resources.active_databases.add_charge(1),
        }
    }

    pub fn restore_summary(&mut self, shard: &Shard<'_>, summary: Summary) {
        let Summary { copy, mut scheduler, next_cleanup_at } = summary;
        if shard.now < next_cleanup_at {
            self.next_cleanup_at = next_cleanup_at;
        } else {
            scheduler.used_us = 0;
        }
        self.scheduler.restore_summary(scheduler, shard.now);
        let restored = self.copy.insert(ServingCopy::new(shard, copy.identity, copy.name.clone(), false));
        restored.restore_summary(copy, shard.now < next_cleanup_at + IDLE_TIMEOUT);
    }

    /// Returns `None`, and changes nothing, if a summary would lose any state. Otherwise the caller must drop `self`.
    pub fn take_summary(&mut self, shard: &mut Shard<'_>, sweep: &mut Sweep) -> Option<Summary> {
        let is_summarizable = self.copy.as_ref()?.can_summarize(shard)
            && self.record_proposal.is_none()
            && self.outgoing.is_none()
            && self.incoming.is_none()
            && self.record.incoming.is_none()
            && self.unused_copy.is_idle()
            && self.killed_requests.is_empty()
            && !self.is_unchecked(shard)
            && shard.resources.has_capacity_for_summary();
        let scheduler = is_summarizable.then(|| self.scheduler.build_summary())??;
        let copy = self.copy.as_mut()?.take_summary(shard, sweep);
        Some(Summary { copy, scheduler, next_cleanup_at: self.next_cleanup_at })
    }

    pub fn get_copy(&self) -> Option<&ServingCopy> {
        self.copy.as_ref()
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.last_used_at >= IDLE_TIMEOUT
            && self.record_proposal.is_none()
            && self.outgoing.is_none()
            && !self.record.has_unused_copy()
            && self.unused_copy.is_idle()
            && self.scheduler.is_empty()
            && self.killed_requests.is_empty()
            && self.copy.as_ref().is_none_or(ServingCopy::is_idle)
    }

    pub fn get_cleanup_time(&self) -> Instant {
        self.next_cleanup_at
    }

    /// Returns when `handle_timer` must be called for any other reason than a cleanup.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let deadlines = [
            self.scheduler.get_deadline(now),
            self.copy.as_ref().and_then(|copy| copy.get_deadline(now)),
            self.outgoing.as_ref().map(|outgoing| outgoing.get_deadline()),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn list_callers(&self) -> Vec<Caller> {
        self.scheduler.list_callers().chain(self.outgoing.as_ref().and_then(|outgoing| outgoing.get_caller())).collect()
    }

    pub fn handle_task(&mut self, shard: &mut Shard<'_>, mut task: Task) {
        self.last_used_at = shard.now;
        // A front sends `Cancel` with the caller of the request that it cancels, so it must not count as a resend.
        if let TaskKind::Data(caller, request) = &task.kind
            && let DataOperation::Cancel { call } = request.operation
        {
            let id = self.scheduler.find_task(Caller { call, ..*caller });
            return id.into_iter().for_each(|id| self.scheduler.cancel_task(id, Cancellation::Abandoned, shard.now));
        }
        if let TaskKind::Data(caller, request) = &task.kind
            && let DataOperation::ExtendAuthorization { deadline } = request.operation
        {
            self.should_resume = true;
            return self.scheduler.extend_authorization(shard, *caller, deadline);
        }
        if task.get_caller().is_some_and(|caller| self.scheduler.renew_request(shard, caller)) {
            return;
        }
        if let TaskKind::Data(caller, request) = &task.kind {
            if self.killed_requests.contains_request(*caller) {
                task.progress.cancellation = Some(Cancellation::Killed);
            } else if match request.operation {
                DataOperation::ReadChanges { .. } => self.scheduler.is_half_full(),
                _ => self.scheduler.is_full() && serving::get_schema_hint(&request.operation).is_some(),
            } {
                return shard.send_response(*caller, Response::Data(DataResponse::Overloaded), Validity::Permanent);
            } else if let Some(statement) = request.operation.get_statement() {
                match self.held_commands.charge_command(&shard.resources.store_memory.commands, statement.command.len())
                {
                    Ok(charge) => task.progress._command_charge = charge,
                    Err(_) => return self.reject_large_command(shard, *caller, &request.operation),
                }
            }
        }
        shard.resources.thread_sharing.record_request(shard.database, shard.now);
        start_task(shard, &mut task);
        match self.scheduler.admit_task(shard) {
            Some(time_limit) => self.run_task(shard, task, time_limit),
            None => self.scheduler.defer_task(task, shard.now),
        }
    }

    fn reject_large_command(&mut self, shard: &mut Shard<'_>, caller: Caller, operation: &DataOperation) {
        let response = match *operation {
            // `Overloaded` would tell the front that the transaction has not started.
            DataOperation::Continue { id, handle, .. } => {
                self.copy.iter_mut().for_each(|copy| copy.close_transaction(id, handle));
                serving::build_no_such_transaction(
                    "its database's waiting commands exceeded their share of memory_budget_bytes",
                )
            }
            _ => DataResponse::Overloaded,
        };
        shard.send_response(caller, Response::Data(response), Validity::Permanent);
    }

    pub fn handle_applied(&mut self, shard: &mut Shard<'_>) {
        if let Some(copy) = &mut self.copy {
            copy.handle_applied(shard);
        }
        if self.record_proposal.take_if(|proposal| *proposal <= shard.state.applied_proposal).is_some() {
            self.should_resume = true;
            self.advance_move(shard);
        }
    }

    pub fn handle_job(&mut self, shard: &mut Shard<'_>, continuation: JobContinuation, output: JobOutput) {
        match continuation {
            JobContinuation::Task(id) => self.scheduler.handle_job(id, output, shard.now),
            JobContinuation::Export(attempt) => self.handle_export(shard, attempt, output),
            JobContinuation::Segment(attempt) => self.handle_segment(shard, attempt, output),
        }
    }

    pub fn handle_timer(&mut self, shard: &mut Shard<'_>) {
        self.scheduler.handle_timer(shard);
        if shard.now >= self.next_cleanup_at {
            self.next_cleanup_at = compute_cleanup_time(shard.now);
            self.scheduler.cancel_abandoned_tasks(shard.now);
            self.killed_requests.remove_expired(shard.now);
            self.record_cpu_usage(shard.state, shard.database, shard.now);
            if let Some(copy) = &mut self.copy {
                copy.remove_expired(shard);
                if copy.exceeds_version_limit(shard) {
                    self.scheduler.cancel_oldest_statements(shard.now);
                }
                copy.request_due_expiry(shard);
            }
            self.delete_abandoned_copy(shard);
            self.advance_unused_copy(shard);
            self.check_stalled_tasks(shard);
        } else if let Some(copy) = &mut self.copy {
            copy.continue_pruning(shard);
        }
        self.advance_move(shard);
    }

    /// Interrupts the tasks that used `previous`, so that they run again and find the new state.
    pub fn handle_copy_replaced(&mut self, shard: &Shard<'_>, _previous: ServingCopy) {
        self.scheduler.restart_all_tasks(shard.now);
    }

    /// Runs tasks for as long as the database has time, and then starts jobs. Called after every event.
    pub fn run_ready_tasks(&mut self, shard: &mut Shard<'_>) {
        loop {
            self.wake_tasks(shard);
            if self.scheduler.is_empty() {
                return;
            }
            let Some((task, time_limit)) = self.scheduler.take_ready_task(shard) else { break };
            self.run_task(shard, task, time_limit);
        }
        self.stalled_tasks.clear();
        let copy = self.copy.as_ref();
        self.scheduler.start_jobs(shard, |front| copy.is_some_and(|copy| copy.unsent_replies.is_backlogged(front)));
    }

    fn wake_tasks(&mut self, shard: &mut Shard<'_>) {
        let has_copy_changed = self.copy.as_mut().is_some_and(|copy| copy.take_resume_signal(shard.now));
        if std::mem::take(&mut self.should_resume) || has_copy_changed {
            self.stalled_tasks.clear();
            self.scheduler.wake_waiting_tasks(shard.now);
        }
        let Some(copy) = &mut self.copy else { return };
        while !self.scheduler.is_empty()
            && let Some(id) = copy.priorities.retries.superseded_tasks.pop()
        {
            self.scheduler.cancel_task(id, Cancellation::Superseded, shard.now);
        }
        // The woken tasks go first, so that a commit waits for one holder of a priority slot at most.
        while !self.scheduler.has_woken_tasks() {
            if let Some(mut task) = copy.take_ready_task() {
                start_task(shard, &mut task);
                self.scheduler.add_urgent_task(task, shard.now);
            } else if !self.scheduler.is_empty()
                && let Some(id) = copy.priorities.take_ready_retry(shard.state.applied_proposal, shard.now)
            {
                self.scheduler.grant_retry_slot(id, shard.now);
            } else {
                break;
            }
        }
    }

    /// Detects a missed wake-up, by running the tasks that have waited for long.
    fn check_stalled_tasks(&mut self, shard: &Shard<'_>) {
        self.stalled_tasks = self.scheduler.list_stalled_tasks(CLEANUP_INTERVAL, shard.now);
        if !self.stalled_tasks.is_empty() {
            self.scheduler.wake_waiting_tasks(shard.now);
        }
    }

    fn run_task(&mut self, shard: &mut Shard<'_>, mut task: Task, time_limit: Duration) {
        (shard.time_limit, shard.simulated_time) = (time_limit, Duration::ZERO);
        let (id, is_first_run) = (task.progress.id, task.progress.timer.start_run());
        let is_stalled = !is_first_run && self.stalled_tasks.contains(&id) && task.progress.cancellation.is_none();
        shard.stall_cause = task.progress.wait_cause.filter(|_| is_stalled);
        let disk_polls = &shard.resources.disk_polls;
        shard.should_poll_disk = disk_polls.should_poll(&task.progress);
        let result = match self.dispatch_task(shard, &mut task) {
            Err(Blocked::Prefetch { is_pending: true, .. } | Blocked::DiskRead) if shard.should_poll_disk => {
                disk_polls.record_poll(&mut task.progress, shard.context.get_time() - shard.now + shard.simulated_time);
                Err(Blocked::DiskRead)
            }
            result => result.inspect(|()| disk_polls.record_finished_task(&task.progress)),
        };
        shard.should_poll_disk = false;
        if result.is_ok() {
            shard.check_absent_cause(WaitCause::Unspecified);
        }
        (shard.stall_cause, task.progress.wait_cause) = (None, result.as_ref().err().and_then(Blocked::get_wait_cause));
        if let Some(copy) = &mut self.copy {
            // Another delivery of the same statement may wait for this one.
            self.should_resume |= result.is_ok() && task.progress.has_executed;
            if result.as_ref().err().is_none_or(Blocked::depends_on_other_tasks) {
                copy.release_write_priority(shard, id);
            }
            if result.is_ok() {
                copy.priorities.finish_task(id, shard.now);
            }
        }
        match result {
            Ok(()) => drop(task),
            Err(cause) => self.scheduler.block_task(shard, task, cause),
        }
        let start = std::mem::replace(&mut shard.now, shard.context.get_time());
        let overhead = if is_first_run { REQUEST_OVERHEAD } else { Duration::ZERO };
        self.scheduler.charge_time(shard.now - start + shard.simulated_time + overhead);
    }

    fn dispatch_task(&mut self, shard: &mut Shard<'_>, task: &mut Task) -> Result<(), Blocked> {
        if let Some(cancellation) = task.progress.cancellation.take()
            && self.end_cancelled_task(shard, task, cancellation)
        {
            return Ok(());
        }
        let is_for_copy =
            |copy: &ServingCopy| matches!(&task.kind, TaskKind::Data(_, request) if request.epoch <= copy.get_epoch());
        if !self.is_loaded && !self.copy.as_ref().is_some_and(is_for_copy) {
            self.load_record(shard)?;
        }
        if self.record_proposal.is_some() {
            return Err(Blocked::Wait);
        }
        debug_assert!(
            !self.is_loaded || self.copy.is_some() == self.record.get_serving_copy().is_some(),
            "the serving copy and the record disagree: database={} has_copy={} ownership_state={:?}",
            shard.database.0,
            self.copy.is_some(),
            self.record.ownership_state
        );
        if !self.check_ownership(shard, &task.kind)? {
            return Ok(());
        }
        if let (Some(copy), Some((execution, _))) = (&mut self.copy, &task.progress.finished) {
            execution.result.iter().for_each(|output| copy.request_maintenance(output));
        }
        match &task.kind {
            TaskKind::Data(caller, request) => self.handle_data(shard, *caller, request, &mut task.progress),
            TaskKind::Lifecycle(caller, operation) => {
                self.handle_lifecycle(shard, *caller, operation, &mut task.progress)
            }
            TaskKind::Transfer(caller, request) => self.handle_transfer(shard, *caller, request, &mut task.progress),
            TaskKind::Maintain(step) => match &mut self.copy {
                Some(copy) => copy.run_maintenance(shard, *step, &mut task.progress),
                None => Ok(()),
            },
            TaskKind::ExpireOutcomes => match &mut self.copy {
                Some(copy) => copy.expire_outcomes(shard, &mut task.progress),
                None => Ok(()),
            },
            TaskKind::InstallRestoredCopy(keyspace) => self.install_restored_copy(shard, *keyspace, &task.progress),
            TaskKind::Sweep => {
                self.copy.iter_mut().for_each(|copy| copy.request_sweep(shard));
                Ok(())
            }
            TaskKind::AdoptSchema { version, collections } => match &mut self.copy {
                Some(copy) => copy.adopt_schema(shard, *version, collections, &mut task.progress),
                None => Ok(()),
            },
        }
    }

    /// Returns false if the task must run all the same, to report an outcome that is already decided.
    fn end_cancelled_task(&mut self, shard: &mut Shard<'_>, task: &mut Task, cancellation: Cancellation) -> bool {
        let TaskKind::Data(caller, request) = &task.kind else { return true };
        let has_aborted = self.copy.as_mut().is_some_and(|copy| {
            copy.cancel_operation(&request.operation, task.progress.id, cancellation == Cancellation::Killed)
        });
        let response = match cancellation {
            Cancellation::Abandoned => return true,
            Cancellation::Superseded => {
                serving::build_no_such_transaction("its session has started another transaction")
            }
            Cancellation::VersionLimit => {
                serving::build_version_limit_response(&request.operation, &shard.resources.limits)
            }
            Cancellation::Killed if !has_aborted && matches!(request.operation, DataOperation::Commit { .. }) => {
                return false;
            }
            Cancellation::Killed => self.killed_requests.add_request(*caller, shard.now),
        };
        let response = std::mem::take(&mut task.progress.timer).attach_trace(Response::Data(response), shard.now);
        shard.send_response(*caller, response, Validity::Permanent);
        true
    }

    fn handle_data(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        request: &DataRequest,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        self.activate_if_prepared(shard, request.epoch)?;
        if self.record.is_staged
            && request.operation.get_statement().is_some_and(|statement| !statement.uses_staged_name)
        {
            self.take_name(shard)?;
        }
        let (response, validity) = match (&mut self.copy, self.record.ownership_state) {
            (Some(copy), _) if request.epoch <= copy.get_epoch() => {
                return copy.handle_operation(shard, caller, &request.operation, progress);
            }
            (_, OwnershipState::Moved(home)) if request.epoch < home.epoch => {
                (DataResponse::Moved(home), Validity::Permanent)
            }
            (_, OwnershipState::Dropped) if matches!(request.operation, DataOperation::ReadChanges { .. }) => {
                (crate::serving::build_drop_response(shard)?, Validity::Permanent)
            }
            (_, OwnershipState::Dropped) => (DataResponse::NotHere, Validity::Permanent),
            // The target of the last move has returned the database, and the copy here was released before.
            (_, OwnershipState::Moved(home)) if request.epoch == home.epoch + 1 => {
                (DataResponse::Lost, Validity::CurrentTerm)
            }
            _ => (build_absence_response(shard), Validity::CurrentTerm),
        };
        if !matches!(request.operation, DataOperation::Release { .. } | DataOperation::KillCursor { .. }) {
            shard.send_response(caller, Response::Data(response), validity);
        }
        Ok(())
    }
}
