//! Runs one statement on a view, on any thread, recording what it reads and buffering what it writes.

mod access;

pub(crate) use access::Access;

use crate::memory::{MemoryGrant, MemoryUsage};
use crate::state::empty_ranges::EmptyRanges;
use crate::state::outcome::{MAX_INLINE_REPLY_BYTES, build_reply_key};
use crate::state::read_set::ReadSet;
use crate::state::view::View;
use crate::state::write_set::{UndoLog, WriteSet};
use crate::task::MaintenanceStep;
use crate::work_meter::{RunTime, WorkMeter};
use bytes::Bytes;
use hearthdb_base::{JobClass, WorkClock};
use hearthdb_document::{CommandError, Document, ErrorCode, to_text};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::limits::Limits;
use hearthdb_query::{CommandClass, Cursor, KnownDefinitions, QueryCache, SchemaContext, StatementOutput};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// A statement that needs more CPU time after a cache miss continues on the query threads.
const MAX_READ_JOB_DURATION: Duration = Duration::from_millis(2);
/// The database's other commits wait for a repair, so one that needs more CPU time fails.
const MAX_REPAIR_DURATION: Duration = Duration::from_millis(20);

/// What all statements of one database have in common.
#[derive(Clone)]
pub(crate) struct DatabaseSettings {
    pub name: Arc<str>,
    /// See `DatabaseRecord::is_staged`.
    pub is_staged: bool,
    pub limits: Arc<Limits>,
}

#[derive(Clone)]
pub(crate) enum ProgramKind {
    Command,
    GetMore(Box<Cursor>),
    /// Has the encoded `ChangeRequest`.
    ReadChanges(Bytes),
    /// `Program::command` is a schema's `collections` document.
    ApplySchema,
    Maintain(MaintenanceStep),
    /// Runs all statements of a transaction again. The output has `failed` if a reply differs.
    Repair(Vec<ExecutedStatement>),
    /// Only encodes the large writes of a transaction that commits.
    Encode,
}

/// A statement with everything that makes its execution repeatable.
#[derive(Clone)]
pub(crate) struct Program {
    pub kind: ProgramKind,
    pub command: Bytes,
    pub cursor_id: i64,
    pub now_ms: i64,
    pub disputed_time_ms: Option<i64>,
    /// As in `StatementContext`.
    pub first_execution_time_ms: Option<i64>,
    pub index_in_millisecond: u16,
    pub random_seed: u64,
    pub in_transaction: bool,
    pub is_retryable_write: bool,
    pub captures_feed: bool,
    /// The session whose outcome record will store the reply.
    pub reply_session: Option<SessionKey>,
    pub schema: SchemaContext,
}

impl Program {
    fn is_read_only(&self) -> bool {
        match self.kind {
            ProgramKind::Command => {
                let name = to_text(Document::new(&self.command).get_first_name());
                hearthdb_query::classify_command(name, &self.command) == Some(CommandClass::Read)
            }
            ProgramKind::GetMore(_) => true,
            _ => false,
        }
    }
}

/// A statement and the reply that its client has seen.
#[derive(Clone)]
pub(crate) struct ExecutedStatement {
    pub program: Program,
    pub reply: Bytes,
    pub reads_clock: bool,
    /// The length of the read set before the statement.
    pub first_read_index: usize,
    /// `None` if it was too large to keep. A repair then starts at the transaction's first statement.
    pub undo_log: Option<UndoLog>,
}

#[derive(Default)]
pub(crate) struct ReadWriteSet {
    pub reads: ReadSet,
    pub writes: WriteSet,
    /// Reverts the latest statement.
    pub undo_log: UndoLog,
    pub empty_ranges: EmptyRanges,
    /// At least the part of `WriteSet::get_data_bytes` that is not documents.
    pub index_entry_bytes: usize,
}

impl ReadWriteSet {
    pub fn roll_back_statement(&mut self) {
        let undo_log = std::mem::take(&mut self.undo_log);
        self.roll_back_writes(&undo_log);
        self.undo_log = UndoLog::new(&self.writes);
    }

    fn roll_back_writes(&mut self, undo_log: &UndoLog) {
        match undo_log.list_keys() {
            Some(keys) => keys.for_each(|key| self.empty_ranges.remove_key(key)),
            None => self.empty_ranges = EmptyRanges::default(),
        }
        undo_log.roll_back_writes(&mut self.writes);
    }
}

/// Why a statement has no result. Its writes are rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Interruption {
    /// `is_pending` is set for `ReadError::Pending`.
    WouldBlock {
        is_pending: bool,
    },
    /// It needs more time than its thread allows, or a call that cannot be interrupted.
    NeedsQueryThread,
    NeedsMemory {
        total_bytes: usize,
    },
    /// The error is transient, or ends the term.
    ReadFailed,
    Cancelled,
}

/// What the worker's thread and the job that runs a statement tell each other.
#[derive(Default)]
pub(crate) struct StatementControl {
    is_cancelled: AtomicBool,
    pub memory_usage: Arc<MemoryUsage>,
    pub run_time: Arc<RunTime>,
    /// The statement's first plan.
    plan_summary: OnceLock<String>,
}

impl StatementControl {
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_usage.get_used_bytes()
    }

    pub fn get_plan_summary(&self) -> Option<String> {
        self.plan_summary.get().cloned()
    }
}

/// A statement that a job runs.
pub(crate) struct Execution {
    pub settings: DatabaseSettings,
    pub view: View,
    /// Describes `view`.
    pub known_definitions: KnownDefinitions,
    pub program: Program,
    pub read_write_set: ReadWriteSet,
    pub result: Result<StatementOutput, Interruption>,
    pub control: Arc<StatementControl>,
    /// Set by the scheduler before the first job.
    pub memory: Option<MemoryGrant>,
}

impl Execution {
    pub fn get_memory_grant(&mut self) -> &mut MemoryGrant {
        self.memory.as_mut().expect("the scheduler has given the statement a grant")
    }

    pub fn run_in_job(&mut self, class: JobClass, clock: Option<WorkClock>) {
        let limit_ms = self.settings.limits.max_transaction_duration_ms;
        let time_limit = match (class, &self.program.kind) {
            (JobClass::Read, _) => MAX_READ_JOB_DURATION,
            (_, ProgramKind::Repair(_)) => MAX_REPAIR_DURATION,
            _ => Duration::from_millis(limit_ms),
        };
        let meter = WorkMeter::for_job_thread(clock, time_limit, &self.control.run_time);
        let grant = self.memory.as_mut().expect("the scheduler has given the statement a grant");
        let initial_write_bytes = self.read_write_set.writes.get_memory_bytes();
        let mut access = Access::new(&self.settings, &self.view, &mut self.read_write_set, &meter);
        access.known_definitions = Some(&mut self.known_definitions);
        access.move_to_job(class, &self.control, grant);
        self.result = access.run_program(&self.program, &mut QueryCache::default());
        if class == JobClass::Query && !meter.is_starved() && matches!(self.result, Err(Interruption::NeedsQueryThread))
        {
            let message = format!("the statement needs more CPU time than max_transaction_duration_ms={limit_ms}");
            self.result = Ok(build_error_output(&CommandError::new(ErrorCode::MaxTimeMSExpired, message)));
        }
        let writes = &mut self.read_write_set.writes;
        let output_bytes = self.result.as_ref().map_or(0, |output| {
            let limits = &self.settings.limits;
            let is_reply_large = output.reply.len() > limits.max_inline_write_set_bytes.max(MAX_INLINE_REPLY_BYTES);
            if let Some(session) = self.program.reply_session.filter(|_| is_reply_large && !output.is_unfinished) {
                writes.encode_parts_with_reply(build_reply_key(session.0), Bytes::copy_from_slice(&output.reply));
            } else if !self.program.in_transaction && writes.is_large(limits) {
                writes.encode_parts();
            }
            output.reply.len() + writes.get_memory_bytes().saturating_sub(initial_write_bytes)
        });
        match self.result {
            Ok(_) => self.get_memory_grant().finish_statement(output_bytes),
            Err(_) => self.get_memory_grant().release_memory(),
        }
    }
}

pub(crate) fn build_error_output(error: &CommandError) -> StatementOutput {
    StatementOutput::from_error(error)
}
