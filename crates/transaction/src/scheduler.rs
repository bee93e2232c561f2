//! Keeps every task of one database that cannot finish at once, and decides when it runs again.
//!
//! # Invariants
//! - A task that is neither running on the worker's thread nor finished is in `tasks`, and in the queue that its state
//!   names. Other modules refer to it only by its `TaskId`.
//! - There is at most one task per `Caller`. A front resends a request for as long as it waits, so a resend starts
//!   nothing, and the absence of resends means that nobody needs the result.
//! - A task that waits for the database is woken by the event that ends its cause. Only causes outside the database are
//!   polled.

mod budget;
mod disk_polls;
mod jobs;
mod part_pacer;

pub(crate) use budget::{MAX_INLINE_DURATION, ThreadSharing};
pub(crate) use disk_polls::DiskPolls;
pub(crate) use part_pacer::{LastSmallCommit, PartPacer};

use crate::activity::MIN_RECORDED_TIME;
use crate::shard::{Shard, Validity};
use crate::task::{Blocked, Cancellation, Task, TaskId};
use budget::CpuBudget;
use disk_polls::DISK_POLL_INTERVAL;
use hearthdb_base::Instant;
use hearthdb_protocol::activity::OperationState;
use hearthdb_protocol::data::{DataOperation, MonotonicTime};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::Caller;
use jobs::{JobQueues, JobStage};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How soon a task checks again on a cause outside the database.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Likewise for memory, which is free again within milliseconds.
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Above this many tasks, new reads, writes and transactions are rejected.
const MAX_TASK_COUNT: usize = 4096;
/// More than twice the router's longest resend interval.
const RESEND_TIMEOUT: Duration = Duration::from_secs(10);
/// A younger statement is not cancelled at the version limit, which a single large deletion can exceed.
const MIN_EVICTED_STATEMENT_AGE: Duration = Duration::from_secs(1);
/// Further reads from the disk for one task are spaced, because they probably fail.
const MAX_IMMEDIATE_PREFETCH_COUNT: u8 = 16;

enum TaskState {
    /// In `woken` or `deferred`.
    Ready,
    /// In `waiting`.
    Waiting(OperationState),
    /// The retry queues have its id.
    WaitingForRetrySlot,
    Job(JobStage),
}

struct Entry {
    task: Task,
    state: TaskState,
    state_changed_at: Instant,
    /// Whether its front has been sent `Response::LongRunning`.
    is_long_running: bool,
}

impl Entry {
    fn get_operation_state(&self) -> OperationState {
        match &self.state {
            TaskState::Ready => OperationState::WaitingForThread,
            TaskState::Waiting(state) => *state,
            TaskState::WaitingForRetrySlot => OperationState::WaitingForRetrySlot,
            TaskState::Job(stage) => stage.get_operation_state(),
        }
    }

    /// Returns the previous state, whose duration it adds to the request's trace.
    fn replace_state(&mut self, state: TaskState, now: Instant) -> TaskState {
        let duration = now - std::mem::replace(&mut self.state_changed_at, now);
        let is_disk_read = match &self.state {
            TaskState::Job(stage) => stage.is_disk_read(),
            state => matches!(state, TaskState::Waiting(OperationState::Running)),
        };
        let operation_state = self.get_operation_state();
        self.task.progress.timer.record_state(operation_state, is_disk_read, duration);
        std::mem::replace(&mut self.state, state)
    }
}

/// A task as an operator sees it.
pub(crate) struct TaskStatus<'a> {
    pub task: &'a Task,
    pub state: OperationState,
    pub memory_bytes: usize,
    pub plan_summary: Option<String>,
}

/// The state of a scheduler without tasks. A database that could drop it would renew its credit with each request.
#[derive(Clone, Copy)]
pub(crate) struct SchedulerSummary {
    full_credit_at: Instant,
    pub used_us: u32,
}

/// Most databases have no task. The methods that each request calls then read only the first three fields, which
/// `repr(C)` keeps adjacent.
#[repr(C)]
pub(crate) struct TaskScheduler {
    tasks: BTreeMap<TaskId, Box<Entry>>,
    budget: CpuBudget,
    /// The time on worker and query threads since the last `take_used_time`.
    used_time: Duration,
    ids_by_caller: FxHashMap<Caller, TaskId>,
    /// Tasks whose wait has ended. They are older than those in `deferred`, and go first.
    woken: VecDeque<TaskId>,
    /// New tasks, and those that have yielded, while the database has no time left.
    deferred: VecDeque<TaskId>,
    waiting: Vec<TaskId>,
    /// When all of `waiting` are woken without an event.
    wake_at: Option<Instant>,
    jobs: JobQueues,
}

impl TaskScheduler {
    pub fn new(now: Instant) -> Self {
        Self {
            tasks: BTreeMap::new(),
            ids_by_caller: FxHashMap::default(),
            woken: VecDeque::new(),
            deferred: VecDeque::new(),
            waiting: Vec::new(),
            wake_at: None,
            jobs: JobQueues::default(),
            budget: CpuBudget::new(now),
            used_time: Duration::ZERO,
        }
    }

    pub fn restore_summary(&mut self, summary: SchedulerSummary, now: Instant) {
        self.budget = CpuBudget::from_full_credit_time(summary.full_credit_at, now);
        self.used_time = Duration::from_micros(summary.used_us.into());
    }

    /// Returns `None` if there are tasks, or if the database has used enough time to appear in reports.
    pub fn build_summary(&self) -> Option<SchedulerSummary> {
        let is_unused = self.is_empty() && self.used_time < MIN_RECORDED_TIME;
        let full_credit_at = is_unused.then(|| self.budget.get_full_credit_time())??;
        Some(SchedulerSummary { full_credit_at, used_us: self.used_time.as_micros() as u32 })
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn get_task_count(&self) -> usize {
        self.tasks.len()
    }

    pub fn is_full(&self) -> bool {
        !self.is_empty() && (self.tasks.len() >= MAX_TASK_COUNT || self.jobs.is_full())
    }

    /// Change streams get only half of the capacity, so that they cannot make the database reject other requests.
    pub fn is_half_full(&self) -> bool {
        self.tasks.len() >= MAX_TASK_COUNT / 2 || self.jobs.is_half_full()
    }

    pub fn has_woken_tasks(&self) -> bool {
        !self.is_empty() && !self.woken.is_empty()
    }

    fn has_ready_tasks(&self) -> bool {
        !self.is_empty() && (!self.woken.is_empty() || !self.deferred.is_empty())
    }

    pub fn find_task(&self, caller: Caller) -> Option<TaskId> {
        if self.is_empty() { None } else { self.ids_by_caller.get(&caller).copied() }
    }

    pub fn list_callers(&self) -> impl Iterator<Item = Caller> {
        self.tasks.values().filter_map(|entry| entry.task.get_caller())
    }

    pub fn list_tasks(&self) -> impl Iterator<Item = TaskStatus<'_>> {
        self.tasks.values().map(|entry| {
            let control = entry.get_statement_control();
            TaskStatus {
                task: &entry.task,
                state: entry.get_operation_state(),
                memory_bytes: control.map_or(0, |control| control.get_memory_bytes()),
                plan_summary: control.and_then(|control| control.get_plan_summary()),
            }
        })
    }

    /// Returns when `handle_timer` must be called.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if self.is_empty() {
            return None;
        }
        if self.has_ready_tasks() {
            // Due in the next pass over the timers, and not in the current one.
            return Some(now + Duration::from_micros(1));
        }
        self.wake_at.into_iter().chain(self.jobs.poll_at).min()
    }

    pub fn handle_timer(&mut self, shard: &mut Shard<'_>) {
        self.budget.start_quantum();
        if self.wake_at.is_some_and(|wake_at| wake_at <= shard.now) {
            self.wake_waiting_tasks(shard.now);
        }
        self.report_long_statements(shard);
    }

    /// Returns whether the request is a resend of one that has a task.
    #[inline]
    pub fn renew_request(&mut self, shard: &mut Shard<'_>, caller: Caller) -> bool {
        let Some(entry) = self.find_task(caller).and_then(|id| self.tasks.get_mut(&id)) else { return false };
        entry.task.progress.timer.last_delivered_at = shard.now;
        if entry.is_long_running {
            shard.send_response(caller, Response::LongRunning, Validity::Permanent);
        }
        entry.task.progress.authorization.iter_mut().for_each(|authorization| authorization.request_extension(shard));
        true
    }

    pub fn extend_authorization(&mut self, shard: &Shard<'_>, caller: Caller, deadline: MonotonicTime) {
        let entry = self.find_task(caller).and_then(|id| self.tasks.get_mut(&id));
        if let Some(authorization) = entry.and_then(|entry| entry.task.progress.authorization.as_mut()) {
            authorization.extend_deadline(shard.context.get_term(), deadline);
        }
    }

    /// Returns the time limit of a new task that may run at once. Otherwise the task must be passed to `defer_task`.
    pub fn admit_task(&mut self, shard: &Shard<'_>) -> Option<Duration> {
        let has_ready_tasks = self.has_ready_tasks();
        self.budget.get_time_limit(&shard.resources.thread_sharing, shard.now).filter(|_| !has_ready_tasks)
    }

    pub fn defer_task(&mut self, task: Task, now: Instant) {
        self.deferred.push_back(task.progress.id);
        self.insert_task(task, TaskState::Ready, now);
    }

    /// Adds a task that other tasks wait for.
    pub fn add_urgent_task(&mut self, task: Task, now: Instant) {
        self.woken.push_back(task.progress.id);
        self.insert_task(task, TaskState::Ready, now);
    }

    /// Removes the next task that can run, and returns it with its time limit.
    pub fn take_ready_task(&mut self, shard: &Shard<'_>) -> Option<(Task, Duration)> {
        if !self.has_ready_tasks() {
            return None;
        }
        let queue = if self.woken.is_empty() { &mut self.deferred } else { &mut self.woken };
        let time_limit = self.budget.get_time_limit(&shard.resources.thread_sharing, shard.now)?;
        let mut entry = self.tasks.remove(&queue.pop_front()?).expect("a queued id has an entry");
        entry.replace_state(TaskState::Ready, shard.now);
        self.jobs.held_output_count -= usize::from(jobs::has_large_output(&entry.task));
        if let Some(caller) = entry.task.get_caller() {
            self.ids_by_caller.remove(&caller);
        }
        Some((entry.task, time_limit))
    }

    /// Returns the arrival of the oldest request that may write, and that waits for neither a job nor a retry slot.
    pub fn find_oldest_held_write(&self) -> Option<Instant> {
        use DataOperation::{Begin, Commit, Continue, Write};
        let is_held_write = |entry: &&Entry| {
            matches!(entry.state, TaskState::Ready | TaskState::Waiting(_))
                && matches!(
                    entry.task.get_data_operation(),
                    Some(Write { .. } | Begin { .. } | Continue { .. } | Commit { .. })
                )
        };
        self.tasks.values().map(Box::as_ref).find(is_held_write).map(|entry| entry.task.progress.timer.received_at)
    }

    /// Accounts for time on the worker's thread.
    pub fn charge_time(&mut self, duration: Duration) {
        self.budget.charge_time(duration, !self.is_empty() && !self.deferred.is_empty());
        self.used_time += duration;
    }

    pub fn block_task(&mut self, shard: &Shard<'_>, mut task: Task, cause: Blocked) {
        let (id, now) = (task.progress.id, shard.now);
        let (operation_state, wake_at) = match cause {
            Blocked::Wait | Blocked::WaitFor(_) => (OperationState::WaitingForDatabase, None),
            Blocked::WaitUntil(time) | Blocked::PacedUntil(time) => (OperationState::WaitingForDatabase, Some(time)),
            Blocked::Poll => (OperationState::WaitingForDatabase, Some(now + POLL_INTERVAL)),
            Blocked::UnsentReplies => (OperationState::WaitingForMemory, Some(now + MEMORY_POLL_INTERVAL)),
            Blocked::DiskRead => (OperationState::Running, Some(now + DISK_POLL_INTERVAL)),
            Blocked::Yield => return self.defer_task(task, now),
            Blocked::RetrySlot => return self.insert_task(task, TaskState::WaitingForRetrySlot, now),
            Blocked::Prefetch { .. } if task.progress.prefetch_count == MAX_IMMEDIATE_PREFETCH_COUNT => {
                task.progress.prefetch_count = 0;
                (OperationState::WaitingForDatabase, Some(now + POLL_INTERVAL))
            }
            Blocked::Prefetch { job, .. } => {
                task.progress.prefetch_count += 1;
                return self.queue_prefetch(task, job, now);
            }
            Blocked::Execute(execution, reservation) => {
                if task.progress.revocation_count > 0 {
                    execution.view.snapshot.raise_priority();
                }
                return self.queue_statement(shard, task, execution, reservation);
            }
        };
        // A time that has passed would be due in the current pass over the timers, again and again.
        let wake_at = wake_at.map(|time| time.max(now + Duration::from_micros(1)));
        self.wake_at = self.wake_at.into_iter().chain(wake_at).min();
        self.waiting.push(id);
        self.insert_task(task, TaskState::Waiting(operation_state), now);
    }

    /// Called when the state of the database has changed.
    pub fn wake_waiting_tasks(&mut self, now: Instant) {
        self.wake_at = None;
        for id in std::mem::take(&mut self.waiting) {
            self.set_ready(id, now);
        }
    }

    /// Returns the tasks that nothing but an event has been able to wake for `duration`.
    pub fn list_stalled_tasks(&self, duration: Duration, now: Instant) -> Vec<TaskId> {
        let is_stalled = |id: &TaskId| self.wake_at.is_none() && now - self.tasks[id].state_changed_at >= duration;
        self.waiting.iter().copied().filter(is_stalled).collect()
    }

    /// Does nothing if the task has been cancelled in the meantime.
    pub fn grant_retry_slot(&mut self, id: TaskId, now: Instant) {
        if self.tasks.get(&id).is_some_and(|entry| matches!(entry.state, TaskState::WaitingForRetrySlot)) {
            self.set_ready(id, now);
        }
    }

    /// The task becomes ready, with `Progress::cancellation` set, as soon as no job runs it.
    pub fn cancel_task(&mut self, id: TaskId, cancellation: Cancellation, now: Instant) {
        if let Some(entry) = self.tasks.get_mut(&id) {
            entry.task.progress.cancellation.get_or_insert(cancellation);
            self.interrupt_task(id, now);
        }
    }

    /// Cancels the requests whose fronts have stopped resending them.
    pub fn cancel_abandoned_tasks(&mut self, now: Instant) {
        let is_abandoned = |entry: &Entry| {
            entry.task.get_data_operation().is_some_and(|operation| {
                !matches!(operation, DataOperation::Release { .. } | DataOperation::KillCursor { .. })
            }) && now - entry.task.progress.timer.last_delivered_at >= RESEND_TIMEOUT
        };
        let ids: Vec<_> = self.tasks.iter().filter(|(_, entry)| is_abandoned(entry)).map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.cancel_task(id, Cancellation::Abandoned, now));
    }

    /// Cancels the reads and the statements of transactions that have the oldest snapshot. Writes and commits continue,
    /// because another delivery of one could succeed after its error.
    pub fn cancel_oldest_statements(&mut self, now: Instant) {
        let is_evicted = |entry: &Entry| {
            let TaskState::Job(stage) = &entry.state else { return false };
            stage.get_reservation().is_some_and(|reservation| reservation.pin.is_oldest())
                && now - entry.task.progress.timer.received_at >= MIN_EVICTED_STATEMENT_AGE
                && entry.task.get_data_operation().is_some_and(|operation| {
                    !matches!(operation, DataOperation::Write { .. } | DataOperation::Commit { .. })
                })
        };
        let ids: Vec<_> = self.tasks.iter().filter(|(_, entry)| is_evicted(entry)).map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.cancel_task(id, Cancellation::VersionLimit, now));
    }

    /// Discards all work on a copy that no longer serves. Requests start again, and the copy's own tasks end.
    pub fn restart_all_tasks(&mut self, now: Instant) {
        self.wake_waiting_tasks(now);
        self.jobs.held_output_count = 0;
        for id in Vec::from_iter(self.tasks.keys().copied()) {
            let task = &mut self.get_entry(id).task;
            (task.progress.finished, task.progress.validation) = (None, Default::default());
            if task.get_caller().is_none() {
                task.progress.cancellation = Some(Cancellation::Abandoned);
            }
            self.interrupt_task(id, now);
        }
    }

    fn interrupt_task(&mut self, id: TaskId, now: Instant) {
        match &self.tasks[&id].state {
            TaskState::Ready => return,
            TaskState::Job(stage) if stage.try_interrupt() => return,
            TaskState::Job(_) => self.jobs.remove_queued(id),
            TaskState::Waiting(_) => self.waiting.retain(|other| *other != id),
            TaskState::WaitingForRetrySlot => {}
        }
        self.set_ready(id, now);
    }

    fn set_ready(&mut self, id: TaskId, now: Instant) {
        self.get_entry(id).replace_state(TaskState::Ready, now);
        self.woken.push_back(id);
    }

    fn get_entry(&mut self, id: TaskId) -> &mut Entry {
        self.tasks.get_mut(&id).expect("a queued id has an entry")
    }

    fn insert_task(&mut self, task: Task, state: TaskState, now: Instant) {
        let id = task.progress.id;
        if let Some(caller) = task.get_caller() {
            let other_id = self.ids_by_caller.insert(caller, id);
            assert!(other_id.is_none(), "two tasks have one caller: {caller:?}");
        }
        self.jobs.held_output_count += usize::from(jobs::has_large_output(&task));
        let entry = Entry { task, state, state_changed_at: now, is_long_running: false };
        let previous = self.tasks.insert(id, Box::new(entry));
        debug_assert!(previous.is_none(), "two tasks have one id: id={id:?}");
    }
}

/// The end of a term interrupts all statements.
impl Drop for TaskScheduler {
    fn drop(&mut self) {
        self.tasks.values().filter_map(|entry| entry.get_statement_control()).for_each(|control| control.cancel());
    }
}
