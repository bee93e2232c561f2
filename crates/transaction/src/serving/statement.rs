//! Runs a statement on the worker's thread if it is cheap and its data is cached, and otherwise hands it to a job.

use super::{MAX_REVOCATION_COUNT, REVOCATION_REASON};
use crate::execution::{
    Access, DatabaseSettings, Execution, Interruption, Program, ProgramKind, ReadWriteSet, build_error_output,
};
use crate::scheduler::MAX_INLINE_DURATION;
use crate::shard::Shard;
use crate::state::view::View;
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, Reservation};
use crate::work_meter::WorkMeter;
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode, copy_or_share};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::service::ProposalId;
use hearthdb_query::{
    Interrupt, KeyValueAccess, KnownDefinitions, Maintenance, QueryCache, StatementOutput, get_command_properties,
};
use std::sync::Arc;

/// Parsing is charged before it starts, so a large command is not even started on the worker's thread.
const PARSING_NS_PER_BYTE: u64 = 4;

pub(super) struct Executor {
    pub settings: DatabaseSettings,
    pub requested_maintenance: Option<Maintenance>,
    /// While a disk is within its margin, the next step of maintenance waits until then.
    pub next_maintenance_time: Instant,
    /// Fails every statement that may store a document, while the database lacks the validators of its schema.
    pub validator_error: Option<CommandError>,
    /// The last proposal that has changed the definitions since the copy became active, or else the default.
    definitions_version: ProposalId,
    /// Describes the newest state.
    pub known_definitions: KnownDefinitions,
}

/// A statement that a job has run.
pub(super) struct FinishedStatement {
    pub view: View,
    pub program: Program,
    pub read_write_set: ReadWriteSet,
    pub output: StatementOutput,
    pub reservation: Reservation,
}

pub(super) fn build_program(
    shard: &mut Shard<'_>,
    executor: &Executor,
    kind: ProgramKind,
    command: &Bytes,
    cursor_id: i64,
) -> Program {
    let ShardTime { unix_time_ms: now_ms, disputed_time_ms, .. } = shard.context.get_shard_time();
    Program {
        kind,
        command: copy_or_share(command),
        cursor_id,
        now_ms,
        disputed_time_ms,
        first_execution_time_ms: None,
        index_in_millisecond: shard.resources.allocate_statement_index(now_ms),
        random_seed: shard.context.generate_random(),
        in_transaction: false,
        is_retryable_write: false,
        captures_feed: shard.state.feed.records_database(&executor.settings.name),
        reply_session: None,
        schema: Default::default(),
    }
}

/// After a failed read the statement's read/write set is lost, and its task starts again, unless it has lost
/// `MAX_REVOCATION_COUNT` snapshots.
pub(super) fn take_finished_statement(progress: &mut Progress) -> Result<Option<FinishedStatement>, Blocked> {
    let Some((execution, reservation)) = progress.finished.take() else { return Ok(None) };
    let Execution { view, program, read_write_set, result, .. } = *execution;
    let (read_write_set, output) = match result {
        Ok(output) => (read_write_set, output),
        Err(Interruption::ReadFailed) if view.snapshot.is_revoked() => {
            progress.revocation_count = progress.revocation_count.saturating_add(1);
            if progress.revocation_count < MAX_REVOCATION_COUNT {
                return Err(Blocked::Poll);
            }
            let message = format!("the statement has failed {MAX_REVOCATION_COUNT} times: {REVOCATION_REASON}");
            (ReadWriteSet::default(), build_error_output(&CommandError::new(ErrorCode::ExceededMemoryLimit, message)))
        }
        Err(_) => return Err(Blocked::Poll),
    };
    Ok(Some(FinishedStatement { view, program, read_write_set, output, reservation }))
}

impl Executor {
    pub fn new(settings: DatabaseSettings) -> Self {
        Self {
            settings,
            requested_maintenance: None,
            next_maintenance_time: Instant::default(),
            validator_error: None,
            definitions_version: ProposalId::default(),
            known_definitions: KnownDefinitions::default(),
        }
    }

    pub fn get_definitions_version(&self) -> ProposalId {
        self.definitions_version
    }

    pub fn record_commit(&mut self, writes: &WriteSet, proposal: ProposalId) {
        if writes.changes_definitions() {
            (self.definitions_version, self.known_definitions) = (proposal, KnownDefinitions::default());
        }
    }

    fn has_newest_definitions(&self, view: &View) -> bool {
        view.definitions_version == Some(self.definitions_version)
    }

    pub fn request_maintenance(&mut self, output: &StatementOutput) {
        self.requested_maintenance = self.requested_maintenance.max(output.maintenance);
    }

    pub fn add_maintenance(&mut self, maintenance: Maintenance) {
        self.requested_maintenance = self.requested_maintenance.max(Some(maintenance));
    }

    /// Runs a short `read` on the worker's thread. Returns `None` if it needs the disk or more time.
    pub fn read_inline<T>(
        &self,
        shard: &Shard<'_>,
        view: &View,
        read: impl FnOnce(&mut dyn KeyValueAccess, &mut QueryCache) -> Result<T, Interrupt>,
    ) -> Option<T> {
        self.poll_inline(shard, view, read).ok()?
    }

    /// Like `read_inline`, but fails if the task should run again when the disk has finished a read.
    pub fn poll_inline<T>(
        &self,
        shard: &Shard<'_>,
        view: &View,
        read: impl FnOnce(&mut dyn KeyValueAccess, &mut QueryCache) -> Result<T, Interrupt>,
    ) -> Result<Option<T>, Blocked> {
        let meter = WorkMeter::for_worker_thread(shard.clock, shard.context.get_time(), MAX_INLINE_DURATION);
        let mut read_write_set = ReadWriteSet::default();
        let mut access = Access::new(&self.settings, view, &mut read_write_set, &meter);
        let value = read(&mut access, &mut shard.resources.query_cache.borrow_mut()).ok();
        if access.is_disk_read_pending() && shard.should_poll_disk { Err(Blocked::DiskRead) } else { Ok(value) }
    }

    /// If a job must run the statement, it takes `read/write set` along.
    pub fn run_program(
        &mut self,
        shard: &mut Shard<'_>,
        view: &View,
        program: &Program,
        read_write_set: &mut ReadWriteSet,
        reserve: impl FnOnce() -> Reservation,
    ) -> Result<StatementOutput, Blocked> {
        if let (Some(error), ProgramKind::Command) = (&self.validator_error, &program.kind)
            && get_command_properties(&program.command).stores_documents
        {
            return Ok(build_error_output(error));
        }
        let meter = shard.create_meter();
        let mut result = match meter.charge_work_ns(program.command.len() as u64 * PARSING_NS_PER_BYTE) {
            Ok(()) => {
                let known_definitions = self.has_newest_definitions(view).then_some(&mut self.known_definitions);
                let mut access = Access::new(&self.settings, view, read_write_set, &meter);
                access.known_definitions = known_definitions;
                access.run_program(program, &mut shard.resources.query_cache.borrow_mut())
            }
            Err(_) => Err(Interruption::NeedsQueryThread),
        };
        shard.record_work(&meter);
        // Only a job encodes large writes.
        if !program.in_transaction && read_write_set.writes.is_large(&self.settings.limits) {
            (*read_write_set, result) = (ReadWriteSet::default(), Err(Interruption::NeedsQueryThread));
        }
        result.inspect(|output| self.request_maintenance(output)).map_err(|interruption| {
            if interruption == (Interruption::WouldBlock { is_pending: true }) && shard.should_poll_disk {
                return Blocked::DiskRead;
            }
            let execution = self.create_execution(view, program.clone(), std::mem::take(read_write_set), interruption);
            Blocked::Execute(execution, reserve())
        })
    }

    /// `interruption` selects the kind of job.
    pub fn create_execution(
        &self,
        view: &View,
        program: Program,
        read_write_set: ReadWriteSet,
        interruption: Interruption,
    ) -> Box<Execution> {
        let known_definitions = self.has_newest_definitions(view).then(|| self.known_definitions.clone());
        let (settings, view, control) = (self.settings.clone(), view.clone(), Arc::default());
        Box::new(Execution {
            settings,
            view,
            known_definitions: known_definitions.unwrap_or_default(),
            program,
            read_write_set,
            result: Err(interruption),
            control,
            memory: None,
        })
    }
}
