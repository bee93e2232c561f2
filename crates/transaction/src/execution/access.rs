//! The keyspace that a statement sees, and the accounts of its time and memory.

use super::{
    DatabaseSettings, ExecutedStatement, Interruption, Program, ProgramKind, ReadWriteSet, StatementControl,
    build_error_output,
};
use crate::memory::MemoryGrant;
use crate::state::outcome::{DatabasePosition, erase_replies};
use crate::state::read_set::ReadSet;
use crate::state::view::{LOOKUP_NS, Rows, ScanError, View};
use crate::state::write_set::{CursorSerial, UndoLog, compute_write_bytes};
use crate::work_meter::WorkMeter;
use bytes::Bytes;
use hearthdb_base::JobClass;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::worker::catch_panic;
use hearthdb_query::{
    Interrupt, KeyValueAccess, KnownDefinitions, METADATA_KEY, QueryCache, QueryLimits, StatementContext,
    StatementOutput,
};
use hearthdb_storage::{ExcerptRequest, ReadError, ReadMode, SCAN_BATCH_BYTES, ScanRange};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;

/// The estimated cost of a scanned row without its bytes. A written byte costs 1 ns, and a read one a quarter of that.
const ROW_NS: usize = 250;
/// That of a row of `visit_entries`.
const BORROWED_ROW_NS: usize = 50;
/// A statement that needs more memory runs in a job, where it counts toward the store's total.
const MAX_INLINE_MEMORY_BYTES: usize = 2 << 20;

/// A smaller value is accounted for, as an old version, by the size of the value that replaces it.
const MIN_TRACKED_VALUE_BYTES: usize = 512;
const MAX_TRACKED_VALUE_COUNT: usize = 16 << 10;

/// What stopped a statement.
enum Stop {
    Interrupted(Interruption),
    Failed(CommandError),
}

struct JobResources<'a> {
    class: JobClass,
    control: &'a StatementControl,
    grant: &'a mut MemoryGrant,
}

pub(crate) struct Access<'a> {
    settings: &'a DatabaseSettings,
    view: &'a View,
    read_write_set: &'a mut ReadWriteSet,
    meter: &'a WorkMeter,
    /// Describes `view`.
    pub known_definitions: Option<&'a mut KnownDefinitions>,
    /// `None` on the worker's thread.
    job: Option<JobResources<'a>>,
    /// The memory of the writes of earlier statements, which is charged to their transaction.
    initial_write_bytes: usize,
    reserved_bytes: usize,
    /// What reverts the writes since the savepoint, and `index_entry_bytes` at that point.
    savepoint: (UndoLog, usize),
    /// The sizes of the large values that were read, by the hashes of their keys. A row is read before it is replaced.
    read_value_bytes: FxHashMap<u64, usize>,
    /// False for maintenance, whose scans delete dropped rows. No later snapshot can read those.
    tracks_scanned_values: bool,
    /// The running program replaces no row, so it needs no `read_value_bytes`.
    is_read_only: bool,
    /// That of the running program.
    cursor_id: i64,
    stop: Option<Stop>,
}

impl<'a> Access<'a> {
    pub fn new(
        settings: &'a DatabaseSettings,
        view: &'a View,
        read_write_set: &'a mut ReadWriteSet,
        meter: &'a WorkMeter,
    ) -> Self {
        let initial_write_bytes = read_write_set.writes.get_memory_bytes();
        Self {
            settings,
            view,
            read_write_set,
            meter,
            known_definitions: None,
            job: None,
            initial_write_bytes,
            reserved_bytes: 0,
            savepoint: Default::default(),
            read_value_bytes: FxHashMap::default(),
            tracks_scanned_values: false,
            is_read_only: false,
            cursor_id: 0,
            stop: None,
        }
    }

    pub(super) fn move_to_job(&mut self, class: JobClass, control: &'a StatementControl, grant: &'a mut MemoryGrant) {
        self.job = Some(JobResources { class, control, grant });
    }

    /// Keeps the statement's writes only if its output has `keeps_writes`.
    pub fn run_program(&mut self, program: &Program, cache: &mut QueryCache) -> Result<StatementOutput, Interruption> {
        let DatabaseSettings { name, is_staged, limits } = self.settings;
        let context = StatementContext {
            database_name: name,
            is_staged: *is_staged,
            now_ms: program.now_ms,
            disputed_time_ms: program.disputed_time_ms,
            first_execution_time_ms: program.first_execution_time_ms,
            has_earlier_writes: !self.read_write_set.writes.is_empty(),
            index_in_millisecond: program.index_in_millisecond,
            random_seed: program.random_seed,
            in_transaction: program.in_transaction,
            is_retryable_write: program.is_retryable_write,
            captures_feed: program.captures_feed,
            cursor_id: program.cursor_id,
            schema: program.schema,
            limits: QueryLimits {
                max_document_bytes: limits.max_document_bytes,
                max_document_depth: limits.max_document_depth,
                max_step_bytes: QueryLimits::default().max_step_bytes.min(limits.max_transaction_write_bytes / 2),
                min_measured_bytes: limits.max_database_bytes / 4,
                max_history_bytes: limits.get_max_history_bytes(),
                ..QueryLimits::default()
            },
        };
        (self.read_write_set.undo_log, self.reserved_bytes) = (UndoLog::new(&self.read_write_set.writes), 0);
        let (command, initial_index_entry_bytes) = (&program.command, self.read_write_set.index_entry_bytes);
        self.cursor_id = program.cursor_id;
        self.tracks_scanned_values = !matches!(program.kind, ProgramKind::Maintain(_));
        self.is_read_only = program.is_read_only();
        let result = catch_panic(|| match &program.kind {
            ProgramKind::Command => {
                let output = hearthdb_query::execute_statement(self, cache, &context, command)?;
                self.request_erasure(output.requests_erasure.then_some(DatabasePosition::MAX)).map(|()| output)
            }
            ProgramKind::GetMore(cursor) => hearthdb_query::continue_cursor(self, cache, &context, cursor, command),
            ProgramKind::ReadChanges(request) => hearthdb_query::read_changes(self, cache, &context, command, request),
            ProgramKind::ApplySchema => hearthdb_query::apply_schema(self, cache, &context, command),
            ProgramKind::Maintain(step) => {
                let output = hearthdb_query::run_maintenance(self, cache, &context, step.maintenance)?;
                self.request_erasure(step.reply_cutoff).map(|()| output)
            }
            ProgramKind::Repair(statements) => self.repair_transaction(
                statements,
                (program.now_ms, program.disputed_time_ms, program.captures_feed),
                cache,
            ),
            ProgramKind::Encode => Ok(StatementOutput { keeps_writes: true, ..StatementOutput::default() }),
        });
        let result = result.unwrap_or_else(|panic| {
            (*cache, self.stop) = (QueryCache::default(), None);
            Ok(build_error_output(&CommandError::new(ErrorCode::InternalError, panic.to_string())))
        });
        if !result.as_ref().is_ok_and(|output| output.keeps_writes) {
            self.read_write_set.roll_back_statement();
            self.read_write_set.index_entry_bytes = initial_index_entry_bytes;
        }
        let writes = &mut self.read_write_set.writes;
        writes.feed_events.is_incomplete |= !program.captures_feed && !writes.is_empty();
        if let (Ok(output), true) = (&result, program.in_transaction) {
            match (&output.cursor, &program.kind) {
                (Some(_), _) => self.read_write_set.writes.open_cursor(program.cursor_id),
                (None, ProgramKind::GetMore(_)) => self.read_write_set.writes.close_cursor(program.cursor_id),
                _ => {}
            }
        }
        result.or_else(|Interrupt| match self.stop.take().expect("every interrupt records its cause") {
            Stop::Interrupted(interruption) => Err(interruption),
            Stop::Failed(error) => Ok(build_error_output(&error)),
        })
    }

    /// Runs `statements` again, and returns the first whose reply differs.
    pub fn replay_statements<'s>(
        &mut self,
        statements: &'s [ExecutedStatement],
        (now_ms, disputed_time_ms, captures_feed): (i64, Option<i64>, bool),
        cache: &mut QueryCache,
    ) -> Result<Option<&'s ExecutedStatement>, Interruption> {
        for statement in statements {
            // `$currentDate` must not replace a concurrent commit's date by an earlier one. A generated `_id` keeps its time,
            // because the client has received it.
            let mut program = Program { captures_feed, ..statement.program.clone() };
            if statement.reads_clock {
                program.first_execution_time_ms = Some(program.now_ms);
                (program.now_ms, program.disputed_time_ms) = (now_ms, disputed_time_ms);
            }
            if self.run_program(&program, cache)?.reply != statement.reply {
                return Ok(Some(statement));
            }
        }
        Ok(None)
    }

    /// The read/write set must be empty.
    fn repair_transaction(
        &mut self,
        statements: &[ExecutedStatement],
        environment: (i64, Option<i64>, bool),
        cache: &mut QueryCache,
    ) -> Result<StatementOutput, Interrupt> {
        let result = self.replay_statements(statements, environment, cache);
        // A rollback must now revert all statements.
        self.read_write_set.undo_log = UndoLog::default();
        let failed = result.map_err(|interruption| self.interrupt(interruption))?.is_some();
        Ok(StatementOutput { keeps_writes: !failed, failed, ..StatementOutput::default() })
    }

    /// With a `reply_cutoff`, erases the earlier stored replies, and makes the commit purge the database.
    fn request_erasure(&mut self, reply_cutoff: Option<DatabasePosition>) -> Result<(), Interrupt> {
        let Some(reply_cutoff) = reply_cutoff else { return Ok(()) };
        erase_replies(self, reply_cutoff)?;
        self.read_write_set.writes.should_purge = true;
        Ok(())
    }

    pub fn is_disk_read_pending(&self) -> bool {
        matches!(self.stop, Some(Stop::Interrupted(Interruption::WouldBlock { is_pending: true })))
    }

    fn get_read_mode(&self) -> ReadMode {
        if self.job.is_some() { ReadMode::Blocking } else { ReadMode::NonBlocking }
    }

    fn interrupt(&mut self, interruption: Interruption) -> Interrupt {
        self.stop = Some(Stop::Interrupted(interruption));
        Interrupt
    }

    fn fail_statement(&mut self, error: CommandError) -> Interrupt {
        self.stop = Some(Stop::Failed(error));
        Interrupt
    }

    fn record_read_error(&mut self, error: &ReadError) -> Interrupt {
        self.interrupt(match error {
            ReadError::WouldBlock => Interruption::WouldBlock { is_pending: false },
            ReadError::Pending => Interruption::WouldBlock { is_pending: true },
            _ => Interruption::ReadFailed,
        })
    }

    fn check_memory(&mut self) -> Result<(), Interrupt> {
        let ReadWriteSet { writes, undo_log, .. } = &self.read_write_set;
        let write_bytes = writes.get_memory_bytes().saturating_sub(self.initial_write_bytes);
        let total_bytes =
            self.reserved_bytes + write_bytes + undo_log.get_memory_bytes() + self.savepoint.0.get_memory_bytes();
        let Some(job) = &mut self.job else {
            let fits = total_bytes <= MAX_INLINE_MEMORY_BYTES;
            return if fits { Ok(()) } else { Err(self.interrupt(Interruption::NeedsQueryThread)) };
        };
        if !job.grant.try_grow(total_bytes) {
            return Err(self.interrupt(Interruption::NeedsMemory { total_bytes }));
        }
        Ok(())
    }

    /// With a `serial`, reads the transaction's writes as they were when that cursor was opened. See
    /// `Snapshot::scan_batch` for `max_bytes` and the result.
    fn scan_rows(
        &mut self,
        range: ScanRange<'_>,
        max_bytes: usize,
        serial: Option<CursorSerial>,
        rows: &mut Rows,
    ) -> Result<bool, Interrupt> {
        let (mode, first_index) = (self.get_read_mode(), rows.len());
        let ReadWriteSet { writes, empty_ranges, .. } = self.read_write_set;
        let result = match serial {
            Some(serial) => self.view.scan_cursor_snapshot(writes, serial, (range, max_bytes), mode, self.meter, rows),
            None => self.view.scan_after(writes, empty_ranges, (range, max_bytes), mode, self.meter, rows),
        };
        let is_complete = result.map_err(|error| match error {
            ScanError::Read(error) => self.record_read_error(&error),
            ScanError::TimeLimitExceeded => self.interrupt(Interruption::NeedsQueryThread),
        })?;
        let (rows, reads) = (&rows[first_index..], &mut self.read_write_set.reads);
        match is_planted(PlantedBug::NoRangeCheck) {
            true => rows.iter().for_each(|(key, _)| reads.add_key(key)),
            false => record_scan(reads, range, rows.last().filter(|_| !is_complete).map(|row| &row.0[..])),
        }
        if self.tracks_scanned_values {
            rows.iter().for_each(|(key, value)| self.record_value_size(key, value));
        }
        let row_ns: usize = rows.iter().map(|(_, value)| ROW_NS + value.len() / 4).sum();
        self.charge_work_ns(LOOKUP_NS + row_ns as u64).map(|()| is_complete)
    }

    #[inline]
    fn record_point_read(
        &mut self,
        key: &[u8],
        result: Result<Option<Bytes>, ReadError>,
    ) -> Result<Option<Bytes>, Interrupt> {
        let value = result.map_err(|error| self.record_read_error(&error))?;
        self.read_write_set.reads.add_key(key);
        value.iter().for_each(|value| self.record_value_size(key, value));
        self.charge_work_ns(LOOKUP_NS + (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64 / 4)?;
        Ok(value)
    }

    #[inline]
    fn record_value_size(&mut self, key: &[u8], value: &Bytes) {
        if value.len() >= MIN_TRACKED_VALUE_BYTES && !self.is_read_only {
            // A write follows its read within one batch of a scan, so this loses the sizes of at most 1 in 16 rows.
            if self.read_value_bytes.len() == MAX_TRACKED_VALUE_COUNT {
                self.read_value_bytes.clear();
            }
            self.read_value_bytes.insert(FxBuildHasher.hash_one(key), value.len());
        }
    }

    fn buffer_write(&mut self, key: Bytes, value: Option<Bytes>) -> Result<(), Interrupt> {
        self.charge_work_ns(LOOKUP_NS + (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64)?;
        let ReadWriteSet { writes, undo_log, empty_ranges, .. } = self.read_write_set;
        if value.is_some() {
            empty_ranges.remove_key(&key);
        }
        if !self.read_value_bytes.is_empty()
            && let Some(value_bytes) = self.read_value_bytes.remove(&FxBuildHasher.hash_one(&key[..]))
        {
            writes.record_replaced_value(&key, value_bytes);
        }
        self.savepoint.0.record_key(writes, &key);
        undo_log.insert_write(writes, key, value);
        self.check_write_limits()?;
        self.check_memory()
    }

    /// Only memory bounds deletions and index entries. Otherwise a document could grow until it cannot be deleted, and
    /// a batch within the limits that `hello` advertises could fail because of the collection's indexes.
    fn check_write_limits(&mut self) -> Result<(), Interrupt> {
        let (ReadWriteSet { writes, index_entry_bytes, .. }, limits) = (&*self.read_write_set, &self.settings.limits);
        let (max_write_bytes, max_worker_bytes) =
            (limits.max_transaction_write_bytes, limits.max_worker_transaction_bytes);
        let excess = if writes.get_data_bytes().saturating_sub(*index_entry_bytes) > max_write_bytes {
            format!("exceed max_transaction_write_bytes={max_write_bytes}")
        } else if writes.get_memory_bytes() > max_worker_bytes.max(2 * max_write_bytes) {
            format!("need more memory than max_worker_transaction_bytes={max_worker_bytes}")
        } else {
            return Ok(());
        };
        let message = format!("the writes of one transaction or command {excess}");
        Err(self.fail_statement(CommandError::new(ErrorCode::TransactionTooLarge, message)))
    }
}

/// `last_key` is that of the last row, if the scan has stopped before the end of its range.
#[inline]
fn record_scan(reads: &mut ReadSet, ScanRange { start, end, is_reverse, .. }: ScanRange<'_>, last_key: Option<&[u8]>) {
    match last_key {
        Some(last_key) if is_reverse => reads.add_range(last_key, end, false),
        Some(last_key) => reads.add_range(start, last_key, true),
        None => reads.add_range(start, end, false),
    }
}

impl KeyValueAccess for Access<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        let result = self.view.get_after(&self.read_write_set.writes, key, self.get_read_mode());
        self.record_point_read(key, result)
    }

    fn get_excerpt(&mut self, key: &[u8], is_sufficient: &dyn Fn(&[u8]) -> bool) -> Result<Option<Bytes>, Interrupt> {
        let request = ExcerptRequest { build: hearthdb_query::build_excerpt, is_sufficient };
        let result = self.view.get_excerpt_after(&self.read_write_set.writes, key, request, self.get_read_mode());
        self.record_point_read(key, result)
    }

    fn get_without_validation(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.charge_work_ns(LOOKUP_NS)?;
        let result = self.view.get_after(&self.read_write_set.writes, key, self.get_read_mode());
        result.map_err(|error| self.record_read_error(&error))
    }

    fn get_known_definitions(&mut self) -> Option<&mut KnownDefinitions> {
        let ReadWriteSet { reads, writes, .. } = self.read_write_set;
        let known = self.known_definitions.as_deref_mut().filter(|_| !writes.changes_definitions())?;
        reads.add_key(METADATA_KEY);
        Some(known)
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        is_reverse: bool,
        limit: usize,
        rows: &mut Rows,
    ) -> Result<(), Interrupt> {
        self.scan_rows(ScanRange { start, end, is_reverse, limit }, usize::MAX, None, rows).map(drop)
    }

    fn scan_batch(
        &mut self,
        start: &[u8],
        end: &[u8],
        is_reverse: bool,
        limit: usize,
        rows: &mut Rows,
    ) -> Result<bool, Interrupt> {
        self.scan_rows(ScanRange { start, end, is_reverse, limit }, SCAN_BATCH_BYTES, None, rows)
    }

    fn visit_entries(
        &mut self,
        start: &[u8],
        end: &[u8],
        is_reverse: bool,
        limit: usize,
        visit: &mut dyn FnMut(&[u8], &[u8]),
    ) -> Result<(), Interrupt> {
        let range = ScanRange { start, end, is_reverse, limit };
        if self.view.has_unapplied_writes(&self.read_write_set.writes, range) {
            let mut rows = Rows::new();
            return self
                .scan_rows(range, usize::MAX, None, &mut rows)
                .map(|_| rows.iter().for_each(|(key, value)| visit(key, value)));
        }
        let (mut row_count, mut last_key) = (0, None);
        let result = self.view.snapshot.visit_rows(range, self.get_read_mode(), &mut |key, value| {
            row_count += 1;
            if row_count == limit {
                last_key = Some(key.to_vec());
            }
            visit(key, value)
        });
        result.map_err(|error| self.record_read_error(&error))?;
        record_scan(&mut self.read_write_set.reads, range, last_key.as_deref());
        self.charge_work_ns(LOOKUP_NS + (row_count * BORROWED_ROW_NS) as u64)
    }

    fn scan_cursor_snapshot(
        &mut self,
        start: &[u8],
        end: &[u8],
        is_reverse: bool,
        limit: usize,
        rows: &mut Rows,
    ) -> Result<bool, Interrupt> {
        let serial = self.read_write_set.writes.find_cursor_serial(self.cursor_id);
        self.scan_rows(ScanRange { start, end, is_reverse, limit }, SCAN_BATCH_BYTES, serial, rows)
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<(), Interrupt> {
        self.buffer_write(key, Some(value))
    }

    fn put_index_entry(&mut self, key: Bytes, document_key: Bytes) -> Result<(), Interrupt> {
        self.read_write_set.index_entry_bytes += compute_write_bytes(&key, Some(&document_key));
        self.read_write_set.writes.preserve_for_cursors(&key);
        self.buffer_write(key, Some(document_key))
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Interrupt> {
        self.read_write_set.writes.preserve_for_cursors(&key);
        self.buffer_write(key, None)
    }

    fn append_feed_event(&mut self, event: &[u8]) -> Result<(), Interrupt> {
        self.charge_work_ns(event.len() as u64)?;
        self.read_write_set.writes.feed_events.append_event(event);
        self.check_write_limits()?;
        self.check_memory()
    }

    fn set_savepoint(&mut self) {
        self.savepoint = (UndoLog::new(&self.read_write_set.writes), self.read_write_set.index_entry_bytes);
    }

    fn roll_back_to_savepoint(&mut self) {
        let (undo_log, index_entry_bytes) = std::mem::take(&mut self.savepoint);
        self.read_write_set.roll_back_writes(&undo_log);
        self.read_write_set.index_entry_bytes = index_entry_bytes;
    }

    #[inline]
    fn charge_work_ns(&mut self, duration_ns: u64) -> Result<(), Interrupt> {
        if let Some(job) = &self.job {
            if job.control.is_cancelled() {
                return Err(self.interrupt(Interruption::Cancelled));
            }
            if let Some(total_bytes) = job.grant.check_preemption() {
                return Err(self.interrupt(Interruption::NeedsMemory { total_bytes }));
            }
        }
        self.meter.charge_work_ns(duration_ns).map_err(|_| self.interrupt(Interruption::NeedsQueryThread))
    }

    fn begin_blocking_call(&mut self) -> Result<(), Interrupt> {
        match self.job.as_ref().map(|job| job.class) {
            Some(JobClass::Query) => self.charge_work_ns(WorkMeter::CHECK_INTERVAL_NS),
            _ => Err(self.interrupt(Interruption::NeedsQueryThread)),
        }
    }

    fn reserve_memory(&mut self, total_bytes: usize) -> Result<(), Interrupt> {
        self.reserved_bytes = total_bytes;
        self.check_memory()
    }

    fn report_plan(&mut self, summary: &dyn std::fmt::Display) {
        if let Some(job) = &self.job {
            job.control.plan_summary.get_or_init(|| summary.to_string());
        }
    }
}
