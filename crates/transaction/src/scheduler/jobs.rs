//! Gives the tasks of one database their share of the job threads, and waits for the memory of their statements.
//!
//! A statement starts again from its beginning in each stage: on the worker's thread, on a read thread if it needs the
//! disk, on a query thread if it needs time, and once more after each wait for memory.

use super::{Entry, MEMORY_POLL_INTERVAL, TaskScheduler, TaskState};
use crate::execution::{Execution, Interruption, ProgramKind, StatementControl};
use crate::memory::{MemoryGrant, MemoryRequest};
use crate::shard::{JobContinuation, Shard, Validity};
use crate::task::{Reservation, Task, TaskId, TaskKind};
use hearthdb_base::{Instant, Job, JobClass, JobOutput, NodeId};
use hearthdb_protocol::activity::OperationState;
use hearthdb_protocol::message::Response;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const MAX_RUNNING_READ_COUNT: usize = 8;
/// Statements that wait for memory count as running, and so do finished ones that still hold large writes.
const MAX_RUNNING_QUERY_COUNT: usize = 2;
const MAX_QUEUED_QUERY_COUNT: usize = 256;
/// A statement above either of these could be what makes its leader fail, so its front must not send it to another.
const LONG_STATEMENT_DURATION: Duration = Duration::from_millis(250);
const LARGE_STATEMENT_BYTES: usize = 64 << 20;
const LONG_STATEMENT_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(super) enum JobStage {
    /// In `read_queue`.
    QueuedPrefetch(Job),
    /// In `read_queue` or `query_queue`.
    QueuedStatement(Box<Execution>, Reservation),
    /// In `memory_queue`.
    WaitingForMemory(Box<Execution>, Reservation, MemoryRequest),
    RunningPrefetch,
    RunningStatement(JobClass, Arc<StatementControl>, Reservation),
}

impl JobStage {
    pub fn get_operation_state(&self) -> OperationState {
        match self {
            Self::QueuedPrefetch(_) | Self::QueuedStatement(..) => OperationState::WaitingForThread,
            Self::WaitingForMemory(..) => OperationState::WaitingForMemory,
            Self::RunningPrefetch | Self::RunningStatement(..) => OperationState::Running,
        }
    }

    pub fn get_reservation(&self) -> Option<&Reservation> {
        match self {
            Self::QueuedStatement(_, reservation)
            | Self::WaitingForMemory(_, reservation, _)
            | Self::RunningStatement(.., reservation) => Some(reservation),
            Self::QueuedPrefetch(_) | Self::RunningPrefetch => None,
        }
    }

    pub fn is_disk_read(&self) -> bool {
        matches!(self, Self::RunningPrefetch | Self::RunningStatement(JobClass::Read, ..))
    }

    /// Returns whether a job is running, whose completion then makes the task ready.
    pub fn try_interrupt(&self) -> bool {
        if let Self::RunningStatement(_, control, _) = self {
            control.cancel();
        }
        self.get_operation_state() == OperationState::Running
    }
}

impl Entry {
    pub(super) fn get_statement_control(&self) -> Option<&StatementControl> {
        match &self.state {
            TaskState::Job(JobStage::QueuedStatement(execution, _) | JobStage::WaitingForMemory(execution, ..)) => {
                Some(&execution.control)
            }
            TaskState::Job(JobStage::RunningStatement(_, control, _)) => Some(control),
            _ => self.task.progress.finished.as_ref().map(|(execution, _)| execution.control.as_ref()),
        }
    }

    fn has_write_priority(&self) -> bool {
        let TaskState::Job(JobStage::QueuedStatement(_, reservation)) = &self.state else { return false };
        reservation.has_write_priority
    }

    /// New requests wait for a schema adoption and for expiry.
    fn may_block_requests(&self) -> bool {
        matches!(self.task.kind, TaskKind::AdoptSchema { .. } | TaskKind::Maintain(_))
    }

    fn can_use_extra_thread(&self) -> bool {
        let TaskState::Job(JobStage::QueuedStatement(execution, _)) = &self.state else { return false };
        matches!(execution.program.kind, ProgramKind::Encode | ProgramKind::Maintain(_) | ProgramKind::ApplySchema)
    }
}

pub(super) fn has_large_output(task: &Task) -> bool {
    task.progress
        .finished
        .as_ref()
        .is_some_and(|(execution, _)| execution.read_write_set.writes.get_encoded().is_some())
}

#[derive(Default)]
pub(super) struct JobQueues {
    read_queue: VecDeque<TaskId>,
    query_queue: VecDeque<TaskId>,
    memory_queue: Vec<TaskId>,
    running_read_count: usize,
    /// Each with the time up to which `used_time` includes it.
    running_queries: Vec<(TaskId, Instant)>,
    /// The task that does not count toward `MAX_RUNNING_QUERY_COUNT`. See `start_extra_job`.
    extra_task: Option<TaskId>,
    /// The number of tasks for which `has_large_output` is true.
    pub held_output_count: usize,
    pub poll_at: Option<Instant>,
}

impl JobQueues {
    pub fn is_full(&self) -> bool {
        self.query_queue.len() >= MAX_QUEUED_QUERY_COUNT
    }

    pub fn is_half_full(&self) -> bool {
        self.query_queue.len() >= MAX_QUEUED_QUERY_COUNT / 2
    }

    pub fn remove_queued(&mut self, id: TaskId) {
        self.read_queue.retain(|other| *other != id);
        self.query_queue.retain(|other| *other != id);
        self.memory_queue.retain(|other| *other != id);
    }

    fn get_queue(&mut self, class: JobClass) -> &mut VecDeque<TaskId> {
        if class == JobClass::Read { &mut self.read_queue } else { &mut self.query_queue }
    }

    fn has_free_thread(&self, class: JobClass) -> bool {
        match class {
            JobClass::Read => self.running_read_count < MAX_RUNNING_READ_COUNT,
            _ => {
                self.running_queries.len() + self.memory_queue.len() + self.held_output_count
                    < MAX_RUNNING_QUERY_COUNT + usize::from(self.extra_task.is_some())
            }
        }
    }
}

impl TaskScheduler {
    pub(super) fn queue_prefetch(&mut self, task: Task, job: Job, now: Instant) {
        self.jobs.read_queue.push_back(task.progress.id);
        self.insert_task(task, TaskState::Job(JobStage::QueuedPrefetch(job)), now);
    }

    pub(super) fn queue_statement(
        &mut self,
        shard: &Shard<'_>,
        mut task: Task,
        mut execution: Box<Execution>,
        reservation: Reservation,
    ) {
        shard.resources.background_statements.increment(1);
        let (id, memory) = (task.progress.id, &shard.resources.store_memory);
        let backlog = task.get_caller().map(|caller| memory.replies.get_backlog(caller.address.node));
        let (usage, has_priority) = (execution.control.memory_usage.clone(), reservation.has_write_priority);
        execution.memory = Some(MemoryGrant::new(&memory.statements, shard.database, usage, backlog, has_priority));
        (task.progress.has_executed, task.progress.validation) = (true, Default::default());
        self.insert_task(task, TaskState::Ready, shard.now);
        self.continue_statement(id, execution, reservation, shard.now);
    }

    /// Starts the jobs for which the database has threads and memory. `is_backlogged` tells whether a front has yet to
    /// receive too many of the database's replies.
    pub fn start_jobs(&mut self, shard: &mut Shard<'_>, is_backlogged: impl Fn(NodeId) -> bool) {
        if self.is_empty() {
            return;
        }
        self.jobs.poll_at = None;
        self.jobs.extra_task = self.jobs.extra_task.filter(|id| self.counts_as_running_query(*id));
        for id in std::mem::take(&mut self.jobs.memory_queue) {
            let TaskState::Job(JobStage::WaitingForMemory(execution, _, request)) = &mut self.get_entry(id).state
            else {
                unreachable!("every task in memory_queue waits for memory");
            };
            match execution.get_memory_grant().try_acquire(request, shard.now) {
                true => self.start_job(shard, id, JobClass::Query),
                false => self.jobs.memory_queue.push(id),
            }
        }
        // A full thread pool admits no second ordinary job of a database.
        if !self.jobs.running_queries.is_empty() {
            self.start_extra_job(shard);
        }
        let mut has_skipped_task = false;
        for class in [JobClass::Read, JobClass::Query] {
            let mut index = 0;
            while let Some(&id) = self.jobs.get_queue(class).get(index) {
                let entry = &self.tasks[&id];
                let is_urgent = entry.has_write_priority();
                if !is_urgent && !self.jobs.has_free_thread(class) {
                    break;
                }
                if !is_urgent && entry.task.get_caller().is_some_and(|caller| is_backlogged(caller.address.node)) {
                    (index, has_skipped_task) = (index + 1, true);
                } else {
                    self.jobs.get_queue(class).remove(index);
                    self.start_job(shard, id, class);
                }
            }
        }
        self.start_extra_job(shard);
        if has_skipped_task || !self.jobs.memory_queue.is_empty() {
            self.jobs.poll_at = Some(shard.now + MEMORY_POLL_INTERVAL);
        } else if !self.jobs.running_queries.is_empty() {
            self.jobs.poll_at = Some(shard.now + LONG_STATEMENT_POLL_INTERVAL);
        }
    }

    fn counts_as_running_query(&self, id: TaskId) -> bool {
        self.jobs.running_queries.iter().any(|(other, _)| *other == id)
            || self.jobs.memory_queue.contains(&id)
            || self.tasks.get(&id).is_some_and(|entry| has_large_output(&entry.task))
    }

    /// Commits, maintenance and schema adoption share one more query thread, so that they do not wait for the end of
    /// clients' statements.
    fn start_extra_job(&mut self, shard: &mut Shard<'_>) {
        if self.jobs.extra_task.is_none()
            && let Some(index) = self.jobs.query_queue.iter().position(|id| self.tasks[id].can_use_extra_thread())
            && let Some(id) = self.jobs.query_queue.remove(index)
        {
            self.jobs.extra_task = Some(id);
            self.start_job(shard, id, JobClass::Query);
        }
    }

    pub fn handle_job(&mut self, id: TaskId, output: JobOutput, now: Instant) {
        match self.jobs.running_queries.iter().position(|(other, _)| *other == id) {
            Some(index) => self.used_time += now - self.jobs.running_queries.swap_remove(index).1,
            None => self.jobs.running_read_count -= 1,
        }
        let entry = self.get_entry(id);
        match entry.replace_state(TaskState::Ready, now) {
            TaskState::Job(JobStage::RunningPrefetch) => entry.task.progress.prefetch_output = Some(output),
            TaskState::Job(JobStage::RunningStatement(_, control, reservation)) => {
                entry.task.progress.timer.record_plan(control.get_plan_summary());
                if !control.is_cancelled() {
                    let execution = output.downcast().expect("a statement job returns its execution");
                    return self.continue_statement(id, execution, reservation, now);
                }
            }
            _ => unreachable!("a job completed for a task that runs none"),
        }
        self.woken.push_back(id);
    }

    /// Returns the time on worker and query threads since the previous call.
    pub fn take_used_time(&mut self, now: Instant) -> Duration {
        for (_, counted_until) in &mut self.jobs.running_queries {
            self.used_time += now - std::mem::replace(counted_until, now);
        }
        std::mem::take(&mut self.used_time)
    }

    pub(super) fn report_long_statements(&mut self, shard: &mut Shard<'_>) {
        for (id, _) in &self.jobs.running_queries {
            let entry = self.tasks.get_mut(id).expect("a running job has an entry");
            let Some(control) = entry.get_statement_control() else { continue };
            let run_time = match shard.clock {
                Some(_) => control.run_time.compute_duration(shard.now),
                None => shard.now - entry.state_changed_at,
            };
            // Memory within the budget does not count against the statement, because the store is sized for it.
            let memory_bytes = control.get_memory_bytes();
            let is_over_budget = memory_bytes >= LARGE_STATEMENT_BYTES
                && memory_bytes > shard.resources.store_memory.statements.get_largest_capacity_bytes();
            if (run_time >= LONG_STATEMENT_DURATION || is_over_budget)
                && let Some(caller) = entry.task.get_caller()
                && !std::mem::replace(&mut entry.is_long_running, true)
            {
                shard.send_response(caller, Response::LongRunning, Validity::Permanent);
            }
        }
    }

    /// Queues an interrupted statement for its next stage, or hands a finished one back to its task.
    fn continue_statement(
        &mut self,
        id: TaskId,
        mut execution: Box<Execution>,
        reservation: Reservation,
        now: Instant,
    ) {
        let stage = match execution.result {
            Err(interruption @ (Interruption::WouldBlock { .. } | Interruption::NeedsQueryThread)) => {
                let class =
                    if interruption == Interruption::NeedsQueryThread { JobClass::Query } else { JobClass::Read };
                let queue = self.jobs.get_queue(class);
                queue.insert(if reservation.has_write_priority { 0 } else { queue.len() }, id);
                JobStage::QueuedStatement(execution, reservation)
            }
            Err(Interruption::NeedsMemory { total_bytes }) => {
                let request = execution.get_memory_grant().create_request(total_bytes);
                self.jobs.memory_queue.push(id);
                JobStage::WaitingForMemory(execution, reservation, request)
            }
            Ok(_) | Err(Interruption::ReadFailed | Interruption::Cancelled) => {
                let task = &mut self.get_entry(id).task;
                task.progress.finished = Some((execution, reservation));
                self.jobs.held_output_count += usize::from(has_large_output(task));
                return self.woken.push_back(id);
            }
        };
        self.get_entry(id).replace_state(TaskState::Job(stage), now);
    }

    fn start_job(&mut self, shard: &mut Shard<'_>, id: TaskId, class: JobClass) {
        let is_extra_job = self.jobs.extra_task == Some(id);
        let entry = self.get_entry(id);
        let (mut job, stage) = match entry.replace_state(TaskState::Ready, shard.now) {
            TaskState::Job(JobStage::QueuedPrefetch(job)) => (job, JobStage::RunningPrefetch),
            TaskState::Job(
                JobStage::QueuedStatement(mut execution, reservation)
                | JobStage::WaitingForMemory(mut execution, reservation, _),
            ) => {
                execution.get_memory_grant().start_run(shard.now);
                let (stage, clock) =
                    (JobStage::RunningStatement(class, execution.control.clone(), reservation), shard.clock);
                let job = Job::new(class, move || {
                    execution.run_in_job(class, clock);
                    *execution
                });
                (job, stage)
            }
            _ => unreachable!("only a queued task starts a job"),
        };
        job.blocks_commits = is_extra_job
            || (class == JobClass::Query && entry.may_block_requests())
            || matches!(&stage, JobStage::RunningStatement(.., reservation) if reservation.has_write_priority);
        entry.state = TaskState::Job(stage);
        match class {
            JobClass::Read => self.jobs.running_read_count += 1,
            _ => self.jobs.running_queries.push((id, shard.now)),
        }
        shard.spawn_job(job, JobContinuation::Task(id));
    }
}
