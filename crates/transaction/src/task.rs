//! Units of work for one database, and the reasons for which one cannot finish at once.
//!
//! A handler runs a task from its start each time. When it returns `Blocked`, the database keeps the task and runs it
//! again later, so every check (the home, the freeze, the outcome record) is repeated after each wait.

use crate::execution::Execution;
use crate::versions::Pin;
use bytes::Bytes;
use hearthdb_base::{Job, JobClass, JobOutput};
use hearthdb_protocol::data::{DataRequest, SessionKey};
use hearthdb_protocol::lifecycle::LifecycleOperation;
use hearthdb_protocol::service::Caller;
use hearthdb_protocol::transfer::TransferRequest;
use hearthdb_query::Maintenance;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode};
use std::rc::Rc;

pub(crate) enum TaskKind {
    Data(Caller, DataRequest),
    Lifecycle(Caller, LifecycleOperation),
    Transfer(Caller, TransferRequest),
    AdoptSchema {
        version: u64,
        collections: Bytes,
    },
    /// While this reference is alive, the copy starts no other maintenance.
    Maintain(Rc<Maintenance>),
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
            TaskKind::AdoptSchema { .. } | TaskKind::Maintain(_) => None,
        }
    }
}

/// What a task remembers from its earlier runs.
#[derive(Default)]
pub(crate) struct Progress {
    /// A statement that a job has finished.
    pub finished: Option<(Box<Execution>, Reservation)>,
    /// How often a job's result was lost to a concurrent commit or to the cache.
    pub retry_count: u8,
    pub prefetch_output: Option<JobOutput>,
}

impl Progress {
    /// Returns the value that the latest job of `read_or_prefetch` read, if its type is `T`.
    pub fn get_prefetched_value<T: 'static>(&self) -> Option<&T> {
        self.prefetch_output.as_ref()?.downcast_ref::<Option<T>>()?.as_ref()
    }
}

/// What a statement holds while a job runs it.
pub(crate) struct Reservation {
    pub keyspace: KeyspaceId,
    pub pin: Pin,
    /// While this is alive, the database's other commits wait.
    pub write_priority: Option<Rc<()>>,
}

pub(crate) enum Blocked {
    /// Until the state of the database changes.
    Wait,
    /// Like `Wait`, but at most until this time.
    #[allow(dead_code)]
    WaitUntil(hearthdb_base::Instant),
    /// Until a job has brought data into the cache.
    Prefetch(Job),
    /// Until a job has run the statement.
    Execute(Box<Execution>, Reservation),
    /// Until a retry queue gives the transaction its turn.
    Turn { queue_id: u64, session: SessionKey },
}

/// Runs `read` without blocking. If it needs the disk, a job repeats it, which fills the cache for the task's next run.
pub(crate) fn read_or_prefetch<S: Clone + Send + 'static, T: Send + 'static>(
    source: &S,
    read: impl Fn(&S, ReadMode) -> Result<T, ReadError> + Send + 'static,
) -> Result<T, Blocked> {
    read(source, ReadMode::NonBlocking).map_err(|error| match error {
        ReadError::WouldBlock => {
            let source = source.clone();
            Blocked::Prefetch(Job::new(JobClass::Read, move || read(&source, ReadMode::Blocking).ok()))
        }
        // The store ends this term and rebuilds the replica; the caller then resends to the next leader.
        _ => Blocked::Wait,
    })
}
