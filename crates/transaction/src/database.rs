//! Runs the tasks of one active database, and keeps those that are blocked.
//!
//! # Invariants
//! - No task runs while a change to the record is being replicated, so handlers see only an applied record.
//! - `copy` exists exactly while that record says that the shard serves the database.

use crate::cancellation::RunningRequests;
use crate::execution::{Budget, Execution, Interruption, build_error_output};
use crate::moves::{IncomingMove, OutgoingMove};
use crate::record::{DatabaseRecord, Residence};
use crate::resources::Charge;
use crate::serving::{self, ServingCopy};
use crate::shard::{JobContinuation, Shard, Validity};
use crate::task::{Blocked, Progress, Reservation, Task, TaskKind};
use crate::time_slice::TimeSlice;
use hearthdb_base::{Instant, Job, JobClass, JobOutput};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataOperation, DataRequest, DataResponse};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, ProposalId};
use hearthdb_storage::ReadMode;
use std::collections::VecDeque;
use std::time::Duration;

/// Expired snapshots are found, and idle databases evicted, once per this interval.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// Cleanup times are multiples of this, so that one wake-up serves many databases.
const CLEANUP_GRANULARITY_MICROS: u64 = 10_000;
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Waiting tasks also run this often, because the shard's write pressure changes without an event.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Above this many waiting tasks, new reads, writes and transactions are refused.
const MAX_WAITING_TASK_COUNT: usize = 4096;
/// The share of the query threads that one database can occupy.
const MAX_RUNNING_EXPENSIVE_COUNT: usize = 2;
const MAX_QUEUED_EXPENSIVE_COUNT: usize = 256;
/// A statement that needs more than this after a cache miss continues on the query threads.
const COLD_WORK_UNITS: u64 = 2000;

pub(crate) struct Database {
    /// The newest record, valid once `is_loaded`.
    pub record: DatabaseRecord,
    pub is_loaded: bool,
    /// The unapplied proposal that changes the record.
    pub record_proposal: Option<ProposalId>,
    pub copy: Option<ServingCopy>,
    pub outgoing: Option<Box<OutgoingMove>>,
    pub incoming: Option<IncomingMove>,
    pub waiting: Vec<Task>,
    /// Set by a change of state that a waiting task may have waited for.
    pub should_resume: bool,
    pub scheduled_at: Option<Instant>,
    pub running_requests: RunningRequests,
    queued_expensive: VecDeque<(Task, Box<Execution>, Reservation)>,
    time_slice: TimeSlice,
    running_expensive_count: usize,
    running_statement_count: usize,
    last_used_at: Instant,
    next_cleanup_at: Instant,
    next_retry_at: Instant,
    _count: Charge,
}

fn compute_cleanup_time(now: Instant) -> Instant {
    Instant::from_micros((now + CLEANUP_INTERVAL).as_micros().next_multiple_of(CLEANUP_GRANULARITY_MICROS))
}

impl Database {
    pub fn new(shard: &Shard<'_>) -> Self {
        Self {
            record: DatabaseRecord::default(),
            is_loaded: false,
            record_proposal: None,
            copy: None,
            outgoing: None,
            incoming: None,
            waiting: Vec::new(),
            should_resume: false,
            scheduled_at: None,
            running_requests: RunningRequests::default(),
            queued_expensive: VecDeque::new(),
            time_slice: TimeSlice::default(),
            running_expensive_count: 0,
            running_statement_count: 0,
            last_used_at: shard.now,
            next_cleanup_at: compute_cleanup_time(shard.now),
            next_retry_at: shard.now,
            _count: shard.resources.active_databases.add_charge(1),
        }
    }

    pub fn get_copy(&self) -> Option<&ServingCopy> {
        self.copy.as_ref()
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.last_used_at >= IDLE_TIMEOUT
            && self.record_proposal.is_none()
            && self.outgoing.is_none()
            && self.incoming.as_ref().is_none_or(|incoming| incoming.is_abandoned(now))
            && self.waiting.is_empty()
            && self.time_slice.deferred.is_empty()
            && self.running_statement_count == 0
            && self.copy.as_ref().is_none_or(ServingCopy::is_idle)
    }

    pub fn get_deadline(&self) -> Instant {
        let deadlines = [
            (!self.waiting.is_empty()).then_some(self.next_retry_at),
            self.time_slice.get_deadline(),
            self.copy.as_ref().and_then(|copy| copy.retry_queues.get_deadline()),
            self.outgoing.as_ref().map(|outgoing| outgoing.get_deadline()),
        ];
        deadlines.into_iter().flatten().fold(self.next_cleanup_at, Instant::min)
    }

    pub fn list_callers(&self) -> Vec<Caller> {
        let queued_retries = self.copy.iter().flat_map(|copy| copy.retry_queues.list_tasks());
        let tasks =
            self.waiting.iter().chain(self.queued_expensive.iter().map(|(task, ..)| task)).chain(queued_retries);
        tasks
            .chain(&self.time_slice.deferred)
            .filter_map(Task::get_caller)
            .chain(self.outgoing.as_ref().and_then(|outgoing| outgoing.get_caller()))
            .collect()
    }

    pub fn handle_task(&mut self, shard: &mut Shard<'_>, task: Task) {
        self.last_used_at = shard.now;
        if let TaskKind::Data(caller, request) = &task.kind {
            if let DataOperation::Cancel { call } = request.operation {
                return self.running_requests.cancel_request(Caller { call, ..*caller });
            }
            if self.running_requests.renew_request(*caller, shard.now) {
                return;
            }
        }
        let waiting_count = self.waiting.len() + self.time_slice.deferred.len();
        if (waiting_count >= MAX_WAITING_TASK_COUNT || self.queued_expensive.len() >= MAX_QUEUED_EXPENSIVE_COUNT)
            && let TaskKind::Data(caller, request) = &task.kind
            && serving::get_schema_hint(&request.operation).is_some()
        {
            return shard.send_response(*caller, Response::Data(DataResponse::Overloaded), Validity::Permanent);
        }
        let is_thread_shared = shard.resources.thread_sharing.record_request(shard.database, shard.now);
        if !self.time_slice.deferred.is_empty() || (is_thread_shared && self.time_slice.is_exhausted(shard.now)) {
            return self.time_slice.deferred.push_back(task);
        }
        self.run_request(shard, task);
    }

    fn run_request(&mut self, shard: &mut Shard<'_>, task: Task) {
        self.run_task(shard, task);
        let start = std::mem::replace(&mut shard.now, shard.context.get_time());
        self.time_slice.record_request(start, shard.now);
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
            JobContinuation::Prefetch(mut task) => {
                task.progress.prefetch_output = Some(output);
                self.run_task(shard, task);
            }
            JobContinuation::Export(attempt) => self.handle_export(shard, attempt, output),
            JobContinuation::Execute { task, reservation, is_expensive } => {
                let execution = output.downcast().expect("a statement job returns its execution");
                self.running_statement_count -= 1;
                self.running_expensive_count -= usize::from(is_expensive);
                self.continue_execution(shard, task, execution, reservation);
            }
        }
    }

    pub fn handle_timer(&mut self, shard: &mut Shard<'_>) {
        self.should_resume = true;
        if shard.now >= self.next_cleanup_at {
            self.next_cleanup_at = compute_cleanup_time(shard.now);
            self.running_requests.cancel_abandoned_requests(shard.now);
            if let Some(copy) = &mut self.copy {
                copy.remove_expired(shard);
            }
        }
        self.advance_move(shard);
        self.time_slice.start_slice();
        while let Some(task) = self.time_slice.take_deferred_task() {
            self.run_request(shard, task);
            self.resume_tasks(shard);
        }
    }

    pub fn evict_snapshots(&mut self, shard: &mut Shard<'_>, max_age: Duration) {
        if let Some(copy) = &mut self.copy {
            copy.evict_snapshots(shard, max_age);
        }
    }

    /// Runs the waiting tasks if their cause may have ended, and only then starts new turns, so that a commit waits
    /// for one turn at most.
    pub fn resume_tasks(&mut self, shard: &mut Shard<'_>) {
        loop {
            let has_copy_changed = self.copy.as_mut().is_some_and(|copy| copy.take_resume_signal(shard.now));
            if (std::mem::take(&mut self.should_resume) || has_copy_changed) && !self.waiting.is_empty() {
                for task in std::mem::take(&mut self.waiting) {
                    self.run_task(shard, task);
                }
            }
            match self.copy.as_mut().and_then(|copy| copy.take_ready_task(shard)) {
                Some(task) => self.run_task(shard, task),
                None => return,
            }
        }
    }

    fn run_task(&mut self, shard: &mut Shard<'_>, mut task: Task) {
        // Several deliveries of one request may have waited together.
        if task.get_caller().is_some_and(|caller| self.running_requests.renew_request(caller, shard.now)) {
            return;
        }
        match self.dispatch_task(shard, &mut task) {
            Ok(()) => {}
            Err(Blocked::Wait | Blocked::WaitUntil(_)) => self.add_waiting_task(task, shard.now),
            Err(Blocked::Prefetch(job)) => shard.spawn_job(job, JobContinuation::Prefetch(task)),
            Err(Blocked::Execute(execution, reservation)) => {
                shard.resources.background_statements.increment(1);
                if let Some(caller) = task.get_caller() {
                    self.running_requests.insert_request(caller, execution.cancellation.clone(), shard.now);
                }
                self.continue_execution(shard, task, execution, reservation);
            }
            Err(Blocked::Turn { queue_id, session }) => {
                let copy = self.copy.as_mut().expect("only a serving copy has retry queues");
                let caller = task.get_caller();
                let replaced = copy.retry_queues.add_task(queue_id, session, task).and_then(|task| task.get_caller());
                if let Some(replaced) = replaced.filter(|replaced| Some(*replaced) != caller) {
                    let response = serving::build_no_such_transaction("its session has started another transaction");
                    shard.send_response(replaced, Response::Data(response), Validity::Permanent);
                }
            }
        }
    }

    /// Interrupts the tasks that used `previous`, so that they run again and find the new state.
    #[allow(dead_code)]
    pub fn handle_copy_replaced(&mut self, shard: &Shard<'_>, previous: ServingCopy) {
        self.running_requests.cancel_all_requests();
        for task in previous.retry_queues.into_tasks() {
            self.add_waiting_task(task, shard.now);
        }
    }

    pub fn add_waiting_task(&mut self, task: Task, now: Instant) {
        if self.waiting.is_empty() {
            self.next_retry_at = now + RETRY_INTERVAL;
        }
        self.waiting.push(task);
    }

    fn dispatch_task(&mut self, shard: &mut Shard<'_>, task: &mut Task) -> Result<(), Blocked> {
        if !self.is_loaded {
            self.load_record(shard)?;
        }
        if self.record_proposal.is_some() {
            return Err(Blocked::Wait);
        }
        let keyspace = self.copy.as_ref().map(ServingCopy::get_keyspace);
        task.progress.finished.take_if(|(_, reservation)| Some(reservation.keyspace) != keyspace);
        match &task.kind {
            TaskKind::Data(caller, request) => self.handle_data(shard, *caller, request, &mut task.progress),
            TaskKind::Lifecycle(caller, operation) => self.handle_lifecycle(shard, *caller, operation),
            TaskKind::Transfer(caller, request) => self.handle_transfer(shard, *caller, request),
            TaskKind::Maintain(maintenance) => match &mut self.copy {
                Some(copy) => copy.run_maintenance(shard, **maintenance, &mut task.progress),
                None => Ok(()),
            },
            TaskKind::AdoptSchema { version, collections } => match &mut self.copy {
                Some(copy) => copy.adopt_schema(shard, *version, collections, &mut task.progress),
                None => Ok(()),
            },
        }
    }

    fn handle_data(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        request: &DataRequest,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        self.activate_if_prepared(shard, request.epoch)?;
        let (response, validity) = match (&mut self.copy, self.record.residence) {
            (Some(copy), _) if request.epoch <= copy.get_epoch() => {
                return copy.handle_operation(shard, caller, &request.operation, progress);
            }
            (_, Residence::Moved(home)) if request.epoch < home.epoch => {
                (DataResponse::Moved(home), Validity::Permanent)
            }
            (_, Residence::Dropped) => (DataResponse::NotHere, Validity::Permanent),
            _ => (DataResponse::NotHere, Validity::CurrentTerm),
        };
        if !matches!(request.operation, DataOperation::Release { .. } | DataOperation::KillCursor { .. }) {
            shard.send_response(caller, Response::Data(response), validity);
        }
        Ok(())
    }

    /// Hands an interrupted statement to the next kind of job, or a finished one back to its task.
    fn continue_execution(
        &mut self,
        shard: &mut Shard<'_>,
        task: Task,
        execution: Box<Execution>,
        reservation: Reservation,
    ) {
        match execution.result {
            Err(Interruption::WouldBlock) => self.spawn_execution(shard, task, execution, reservation, false),
            Err(Interruption::BudgetExceeded) => self.queued_expensive.push_back((task, execution, reservation)),
            Ok(_) | Err(Interruption::Damaged | Interruption::Cancelled) => {
                self.finish_execution(shard, task, execution, reservation);
            }
        }
        while self.running_expensive_count < MAX_RUNNING_EXPENSIVE_COUNT
            && let Some((task, execution, reservation)) = self.queued_expensive.pop_front()
        {
            if execution.cancellation.is_cancelled() {
                self.finish_execution(shard, task, execution, reservation);
            } else {
                self.running_expensive_count += 1;
                self.spawn_execution(shard, task, execution, reservation, true);
            }
        }
    }

    fn finish_execution(
        &mut self,
        shard: &mut Shard<'_>,
        mut task: Task,
        execution: Box<Execution>,
        reservation: Reservation,
    ) {
        if let Some(caller) = task.get_caller() {
            self.running_requests.remove_request(caller);
        }
        // After a move or a drop the task runs even if it is cancelled, because its caller needs the redirect.
        match self.copy.as_mut().filter(|copy| copy.get_keyspace() == reservation.keyspace) {
            Some(copy) if execution.cancellation.is_cancelled() => {
                if let TaskKind::Data(_, request) = task.kind
                    && let DataOperation::Begin { id, .. } | DataOperation::Continue { id, .. } = request.operation
                {
                    copy.close_interrupted_transaction(id, &reservation);
                }
                self.should_resume = true;
            }
            _ => {
                if let (Some(copy), Ok(output)) = (&mut self.copy, &execution.result) {
                    copy.request_maintenance(output);
                }
                task.progress.finished = Some((execution, reservation));
                self.run_task(shard, task);
            }
        }
    }

    fn spawn_execution(
        &mut self,
        shard: &mut Shard<'_>,
        task: Task,
        mut execution: Box<Execution>,
        reservation: Reservation,
        is_expensive: bool,
    ) {
        let limit_ms = shard.resources.limits.max_transaction_duration_ms;
        let (class, work_units) = if is_expensive {
            (JobClass::Query, limit_ms.saturating_mul(1000))
        } else {
            (JobClass::Read, COLD_WORK_UNITS)
        };
        let job = Job::new(class, move || {
            execution.run(Budget { mode: ReadMode::Blocking, work_units });
            if is_expensive && matches!(execution.result, Err(Interruption::BudgetExceeded)) {
                let message =
                    format!("the statement needs more work than max_transaction_duration_ms={limit_ms} allows");
                execution.result = Ok(build_error_output(&CommandError::new(ErrorCode::MaxTimeMSExpired, message)));
            }
            *execution
        });
        self.running_statement_count += 1;
        shard.spawn_job(job, JobContinuation::Execute { task, reservation, is_expensive });
    }
}
