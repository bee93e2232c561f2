//! Runs one statement on a view, on any thread, recording what it reads and buffering what it writes.

use crate::cancellation::CancellationToken;
use crate::read_set::ReadSet;
use crate::view::{Rows, UndoLog, View, WriteSet};
use bytes::Bytes;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::limits::Limits;
use hearthdb_query::{
    Cursor, Interrupt, KeyValueAccess, Maintenance, QueryCache, QueryLimits, StatementContext, StatementOutput,
};
use hearthdb_storage::{ReadError, ReadMode, ScanRange};
use std::sync::Arc;

/// Work is counted in bytes: one unit of the query layer, about a microsecond, equals copying this many.
const BYTES_PER_WORK_UNIT: u64 = 1024;
const ROW_WORK_BYTES: usize = 256;

/// What all statements of one database have in common.
pub(crate) struct DatabaseSettings {
    pub name: String,
    pub limits: Limits,
}

#[derive(Clone)]
pub(crate) enum ProgramKind {
    Command,
    GetMore(Box<Cursor>),
    /// `Program::command` is a schema's `collections` document.
    ApplySchema,
    Maintain(Maintenance),
}

/// A statement with everything that makes its execution repeatable.
#[derive(Clone)]
pub(crate) struct Program {
    pub kind: ProgramKind,
    pub command: Bytes,
    pub cursor_id: i64,
    pub now_ms: i64,
    pub random_seed: u64,
    pub in_transaction: bool,
    pub is_retryable_write: bool,
}

#[derive(Default)]
pub(crate) struct Footprint {
    pub reads: ReadSet,
    pub writes: WriteSet,
    /// Reverts the latest statement.
    pub undo_log: UndoLog,
}

/// How a statement may use its thread.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub mode: ReadMode,
    pub work_units: u64,
}

/// Why a statement has no result. Its writes are rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Interruption {
    WouldBlock,
    BudgetExceeded,
    Damaged,
    Cancelled,
}

/// A statement that a job runs.
pub(crate) struct Execution {
    pub settings: Arc<DatabaseSettings>,
    pub view: View,
    pub program: Program,
    pub footprint: Footprint,
    pub result: Result<StatementOutput, Interruption>,
    pub cancellation: CancellationToken,
}

impl Execution {
    pub fn run(&mut self, budget: Budget) {
        let mut access = Access::new(&self.settings, &self.view, &mut self.footprint, budget);
        access.cancellation = Some(&self.cancellation);
        self.result = access.run_program(&self.program, &mut QueryCache::default());
    }
}

pub(crate) fn build_error_output(error: &CommandError) -> StatementOutput {
    StatementOutput::from_error(error)
}

pub(crate) fn build_too_large_error(limits: &Limits) -> CommandError {
    let limit = limits.max_transaction_write_bytes;
    let message = format!("the writes of one transaction or command exceed max_transaction_write_bytes={limit}");
    CommandError::new(ErrorCode::TransactionTooLarge, message)
}

pub(crate) struct Access<'a> {
    settings: &'a DatabaseSettings,
    view: &'a View,
    footprint: &'a mut Footprint,
    mode: ReadMode,
    remaining_work_bytes: u64,
    /// `None` after an interrupt means that the writes became too large.
    interruption: Option<Interruption>,
    cancellation: Option<&'a CancellationToken>,
}

impl<'a> Access<'a> {
    pub fn new(settings: &'a DatabaseSettings, view: &'a View, footprint: &'a mut Footprint, budget: Budget) -> Self {
        let remaining_work_bytes = budget.work_units.saturating_mul(BYTES_PER_WORK_UNIT);
        Self {
            settings,
            view,
            footprint,
            mode: budget.mode,
            remaining_work_bytes,
            interruption: None,
            cancellation: None,
        }
    }

    pub fn get_remaining_work_units(&self) -> u64 {
        self.remaining_work_bytes / BYTES_PER_WORK_UNIT
    }

    /// Keeps the statement's writes only if its output has `keeps_writes`.
    pub fn run_program(&mut self, program: &Program, cache: &mut QueryCache) -> Result<StatementOutput, Interruption> {
        let DatabaseSettings { name, limits } = self.settings;
        let context = StatementContext {
            database_name: name,
            now_ms: program.now_ms,
            random_seed: program.random_seed,
            in_transaction: program.in_transaction,
            is_retryable_write: program.is_retryable_write,
            cursor_id: program.cursor_id,
            limits: QueryLimits {
                max_document_bytes: limits.max_document_bytes,
                max_document_depth: limits.max_document_depth,
                max_step_bytes: QueryLimits::default().max_step_bytes.min(limits.max_transaction_write_bytes / 2),
                ..QueryLimits::default()
            },
        };
        self.footprint.undo_log = UndoLog::new(&self.footprint.writes);
        let command = &program.command;
        let result = match &program.kind {
            ProgramKind::Command => hearthdb_query::execute_statement(self, cache, &context, command),
            ProgramKind::GetMore(cursor) => hearthdb_query::continue_cursor(self, cache, &context, cursor, command),
            ProgramKind::ApplySchema => hearthdb_query::apply_schema(self, cache, &context, command),
            ProgramKind::Maintain(maintenance) => hearthdb_query::run_maintenance(self, cache, &context, *maintenance),
        };
        if !result.as_ref().is_ok_and(|output| output.keeps_writes) {
            let Footprint { writes, undo_log, .. } = self.footprint;
            undo_log.roll_back_writes(writes);
            *undo_log = UndoLog::new(writes);
        }
        result.or_else(|Interrupt| match self.interruption.take() {
            Some(interruption) => Err(interruption),
            None => Ok(build_error_output(&build_too_large_error(limits))),
        })
    }

    fn record_read_error(&mut self, error: &ReadError) -> Interrupt {
        self.interruption = Some(match error {
            ReadError::WouldBlock => Interruption::WouldBlock,
            _ => Interruption::Damaged,
        });
        Interrupt
    }

    fn charge_bytes(&mut self, work_bytes: u64) -> Result<(), Interrupt> {
        self.remaining_work_bytes = self.remaining_work_bytes.saturating_sub(work_bytes);
        if self.remaining_work_bytes == 0 {
            self.interruption = Some(Interruption::BudgetExceeded);
            return Err(Interrupt);
        }
        if self.cancellation.is_some_and(CancellationToken::is_cancelled) {
            self.interruption = Some(Interruption::Cancelled);
            return Err(Interrupt);
        }
        Ok(())
    }

    fn buffer_write(&mut self, key: Bytes, value: Option<Bytes>) -> Result<(), Interrupt> {
        self.charge_bytes((2 * ROW_WORK_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len)) as u64)?;
        self.footprint.undo_log.insert_write(&mut self.footprint.writes, key, value);
        if self.footprint.writes.get_size_bytes() > self.settings.limits.max_transaction_write_bytes {
            return Err(Interrupt);
        }
        Ok(())
    }
}

impl KeyValueAccess for Access<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        let result = self.view.get_after(&self.footprint.writes, key, self.mode);
        let value = result.map_err(|error| self.record_read_error(&error))?;
        self.footprint.reads.add_key(key);
        self.charge_bytes((2 * ROW_WORK_BYTES + value.as_ref().map_or(0, Bytes::len) / 4) as u64)?;
        Ok(value)
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        is_reverse: bool,
        limit: usize,
        rows: &mut Rows,
    ) -> Result<(), Interrupt> {
        // A scan cannot be interrupted, so it reads no more rows than would exhaust the budget.
        let affordable_row_count = (self.remaining_work_bytes / ROW_WORK_BYTES as u64 + 1) as usize;
        let range = ScanRange { start, end, is_reverse, limit: limit.min(affordable_row_count) };
        let first_index = rows.len();
        let result = self.view.scan_after(&self.footprint.writes, range, self.mode, rows);
        result.map_err(|error| self.record_read_error(&error))?;
        let (rows, reads) = (&rows[first_index..], &mut self.footprint.reads);
        match rows.last().filter(|_| rows.len() == range.limit) {
            _ if is_planted(PlantedBug::NoRangeCheck) => rows.iter().for_each(|(key, _)| reads.add_key(key)),
            Some((last_key, _)) if is_reverse => reads.add_range(last_key, end, false),
            Some((last_key, _)) => reads.add_range(start, last_key, true),
            None => reads.add_range(start, end, false),
        }
        let work_bytes: usize = rows.iter().map(|(_, value)| ROW_WORK_BYTES + value.len() / 4).sum();
        self.charge_bytes((2 * ROW_WORK_BYTES + work_bytes) as u64)
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<(), Interrupt> {
        self.buffer_write(key, Some(value))
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Interrupt> {
        self.buffer_write(key, None)
    }

    fn charge_work(&mut self, units: u64) -> Result<(), Interrupt> {
        self.charge_bytes(units.saturating_mul(BYTES_PER_WORK_UNIT))
    }
}
