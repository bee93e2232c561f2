//! Units of work for one database, and the reasons for which one cannot finish at once.
//!
//! A handler runs a task from its start each time. When it returns `Blocked`, the scheduler keeps the task and runs it
//! again later, so every check (the home, the freeze, the outcome record) is repeated after each wait.

use crate::activity::RequestTimer;
use crate::authorization::Authorization;
use crate::execution::Execution;
use crate::memory::CommandCharge;
use crate::state::outcome::DatabasePosition;
use crate::state::read_set::ReadSet;
use crate::state::versions::{Pin, ValidationPosition};
use crate::wait_check::WaitCause;
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, JobOutput};
use hearthdb_protocol::data::{DataOperation, DataRequest};
use hearthdb_protocol::lifecycle::LifecycleOperation;
use hearthdb_protocol::service::{Caller, ProposalId};
use hearthdb_protocol::transfer::TransferRequest;
use hearthdb_query::Maintenance;
use hearthdb_storage::{ReadError, ReadMode};
use std::time::Duration;

/// Unique within a term of a shard, and ascending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TaskId(pub u64);

pub(crate) enum TaskKind {
    Data(Caller, DataRequest),
    Lifecycle(Caller, LifecycleOperation),
    Transfer(Caller, TransferRequest),
    AdoptSchema {
        version: u64,
        collections: Bytes,
    },
    Maintain(MaintenanceStep),
    /// Runs the copy's pass over its outcome records.
    ExpireOutcomes,
    /// A visit of the shard's `Sweep`.
    Sweep,
    InstallRestoredCopy(hearthdb_storage::KeyspaceId),
}

#[derive(Clone, Copy)]
pub(crate) struct MaintenanceStep {
    pub maintenance: Maintenance,
    /// If set, the step erases the replies that were stored before this position, and purges what it deletes.
    pub reply_cutoff: Option<DatabasePosition>,
}

pub(crate) struct Task {
    pub kind: TaskKind,
    pub progress: Progress,
}

impl Task {
    pub fn new(kind: TaskKind) -> Self {
        Self { kind, progress: Progress::default() }
    }

    pub fn get_caller(&self) -> Option<Caller> {
        match self.kind {
            TaskKind::Data(caller, _) | TaskKind::Lifecycle(caller, _) | TaskKind::Transfer(caller, _) => Some(caller),
            TaskKind::AdoptSchema { .. }
            | TaskKind::Maintain(_)
            | TaskKind::ExpireOutcomes
            | TaskKind::Sweep
            | TaskKind::InstallRestoredCopy(_) => None,
        }
    }

    pub fn get_data_operation(&self) -> Option<&DataOperation> {
        match &self.kind {
            TaskKind::Data(_, request) => Some(&request.operation),
            _ => None,
        }
    }
}

/// Why a task ends without a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cancellation {
    /// No caller waits for it. It gets no response, like a lost message, which is always safe.
    Abandoned,
    Killed,
    /// A later request of its session has taken its position in a retry queue.
    Superseded,
    /// Its snapshot is the oldest, and the old versions exceed `max_database_version_bytes`.
    VersionLimit,
}

/// The state at a task's first check for expired documents.
pub(crate) struct ExpiryWait {
    /// The expiry time then, or its lowest reading since.
    pub arrival_time_ms: i64,
    pub applied_step_count: u64,
    pub deadline: Instant,
    /// Once this is applied, no extended or deleted document is still stored with a date that was due then.
    pub awaited_change: Option<hearthdb_protocol::service::ProposalId>,
}

/// What a task remembers from its earlier runs.
#[derive(Default)]
pub(crate) struct Progress {
    pub id: TaskId,
    pub timer: RequestTimer,
    pub cancellation: Option<Cancellation>,
    /// Set for a write or a commit from cluster version 5 on.
    pub authorization: Option<Authorization>,
    /// Counts a large command until the task ends.
    pub _command_charge: Option<CommandCharge>,
    /// A statement that a job has finished.
    pub finished: Option<(Box<Execution>, Reservation)>,
    /// Whether the task has ever handed a statement to a job.
    pub has_executed: bool,
    /// Set if the task's last run ended with a wait that only an event ends.
    pub wait_cause: Option<WaitCause>,
    /// How often a statement's result was lost to a concurrent commit.
    pub retry_count: u8,
    /// How often a statement has failed because its snapshot was revoked.
    pub revocation_count: u8,
    /// The task has run a statement of an open transaction, and has reverted it to run it again.
    pub has_rolled_back: bool,
    /// That statement has read a key that a commit up to this one overwrites.
    pub awaited_proposal: ProposalId,
    /// What a slow write's first run has read, from its conflict until its second run reserves it.
    pub reads_to_reserve: Option<Box<ReadSet>>,
    pub validation: ValidationPosition,
    pub prefetch_output: Option<JobOutput>,
    pub prefetch_count: u8,
    /// What the runs that ended with `Blocked::DiskRead` have cost.
    pub disk_poll_time: Duration,
    pub expiry_wait: Option<ExpiryWait>,
    /// An estimate of the database's size could not decide whether the task's writes fit.
    pub needs_exact_size: bool,
    /// The time of the erasure that a `compact` has requested of the feed.
    pub feed_erasure_time: Option<hearthdb_base::CommitTime>,
    pub seal_replication: Option<Box<crate::moves::FullReplication>>,
    /// How many sessions of `InheritSessions` are proposed.
    pub inherited_session_count: usize,
}

impl Progress {
    /// Returns the value that the latest job of `read_or_prefetch` read, if its type is `T`.
    pub fn get_prefetched_value<T: 'static>(&self) -> Option<&T> {
        self.prefetch_output.as_ref()?.downcast_ref::<Option<T>>()?.as_ref()
    }
}

/// What a statement holds while a job runs it.
pub(crate) struct Reservation {
    pub pin: Pin,
    /// The database's other commits wait for this statement, so it must not queue behind them.
    pub has_write_priority: bool,
}

pub(crate) enum Blocked {
    /// Until the state of the database changes. Whatever ends the cause must set `should_resume`.
    Wait,
    /// Like `Wait`, for a cause that `Shard::wait_while` checks.
    WaitFor(WaitCause),
    /// Like `Wait`, but at most until this time.
    WaitUntil(Instant),
    /// For a cause outside the database that ends without an event, such as the shard's write pressure.
    Poll,
    /// Until the front has received more of the database's earlier replies.
    UnsentReplies,
    /// Until the time that the task has reserved for the next part of its large commit.
    PacedUntil(Instant),
    /// The task has done one step of its work, and lets the others run.
    Yield,
    /// Until the disk has probably finished the read that a miss of the page cache has started.
    DiskRead,
    /// Until a job has brought data into the cache. With `is_pending`, `DiskRead` may serve instead.
    Prefetch { job: Job, is_pending: bool },
    /// Until a job has run the statement.
    Execute(Box<Execution>, Reservation),
    /// Until the retry queues give the transaction its priority slots.
    RetrySlot,
}

impl Blocked {
    /// Returns whether the task may be waiting for a commit of another task, which it must then not delay.
    pub fn depends_on_other_tasks(&self) -> bool {
        matches!(self, Self::WaitUntil(_) | Self::RetrySlot)
            || self.get_wait_cause().is_some_and(|cause| cause != WaitCause::UnappliedPart)
    }

    pub fn get_wait_cause(&self) -> Option<WaitCause> {
        match *self {
            Self::Wait => Some(WaitCause::Unspecified),
            Self::WaitFor(cause) => Some(cause),
            _ => None,
        }
    }
}

/// Runs `read` without blocking. If it needs the disk, a job repeats it, which fills the cache for the task's next run.
pub(crate) fn read_or_prefetch<S: Clone + Send + 'static, T: Send + 'static>(
    source: &S,
    read: impl Fn(&S, ReadMode) -> Result<T, ReadError> + Send + 'static,
) -> Result<T, Blocked> {
    read(source, ReadMode::NonBlocking).map_err(|error| match error {
        ReadError::WouldBlock | ReadError::Pending => {
            let source = source.clone();
            let job = Job::new(JobClass::Read, move || read(&source, ReadMode::Blocking).ok());
            Blocked::Prefetch { job, is_pending: error == ReadError::Pending }
        }
        // The error is transient, or the store ends this term and the caller resends to the next leader.
        _ => Blocked::Poll,
    })
}
