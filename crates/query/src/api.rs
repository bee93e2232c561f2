//! The types that the transaction layer exchanges with this crate.

use bytes::Bytes;
use hearthdb_document::{CommandError, OwnedValue, Writer};

use crate::metadata::Metadata;
use crate::{Cursor, ExpiryForecast, SchemaContext};

/// Refers to an entry of a `QueryCache`, and does not keep it alive. The default refers to none.
#[derive(Clone, Default)]
pub struct KnownDefinitions(pub(crate) std::sync::Weak<Metadata>);

/// The caller stopped the statement, and remembers why. It must discard the statement's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interrupt;

/// One database as an ordered keyspace. Reads see earlier writes. Keys that start with 0x00 belong to the caller,
/// except `00 03` to `00 07`.
pub trait KeyValueAccess {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt>;

    /// Like `get`, but may return the result of `build_excerpt` instead of the value, if that `is_sufficient`.
    fn get_excerpt(&mut self, key: &[u8], _is_sufficient: &dyn Fn(&[u8]) -> bool) -> Result<Option<Bytes>, Interrupt> {
        self.get(key)
    }

    /// Like `get`, but a concurrent commit that writes `key` causes no conflict.
    fn get_without_validation(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.get(key)
    }

    /// Returns where statements remember the parsed value of `METADATA_KEY`, if the caller can tell that the row is
    /// the same for all that use it. `Some` counts as a read of that row.
    fn get_known_definitions(&mut self) -> Option<&mut KnownDefinitions> {
        None
    }

    /// Appends up to `limit` rows of `start..end` to `rows`. Fewer than `limit` means that the range is exhausted.
    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<(), Interrupt>;

    /// Like `scan`, for rows of any size: it may stop after any row, to bound their memory. Returns true only if the
    /// range has no further row, and false only after at least one row.
    fn scan_batch(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, Interrupt> {
        let initial_row_count = rows.len();
        self.scan(start, end, reverse, limit, rows).map(|()| rows.len() - initial_row_count < limit)
    }

    /// Like `scan_batch`, for the index entries as they were when the transaction opened the cursor of this `getMore`.
    fn scan_cursor_snapshot(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, Interrupt> {
        self.scan_batch(start, end, reverse, limit, rows)
    }

    /// Like `scan`, but lends the rows to `visit`, which is faster for many index entries. It can fail after it has visited some.
    fn visit_entries(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        visit: &mut dyn FnMut(&[u8], &[u8]),
    ) -> Result<(), Interrupt> {
        let mut rows = Vec::new();
        self.scan(start, end, reverse, limit, &mut rows)
            .map(|()| rows.iter().for_each(|(key, value)| visit(key, value)))
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<(), Interrupt>;

    /// Like `put`, for a row that a limit on written documents must not count.
    fn put_index_entry(&mut self, key: Bytes, value: Bytes) -> Result<(), Interrupt> {
        self.put(key, value)
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Interrupt>;

    /// Adds an event to the commit's record in the region feed. Savepoints cover it like a write.
    fn append_feed_event(&mut self, _event: &[u8]) -> Result<(), Interrupt> {
        Ok(())
    }

    /// Replaces the statement's previous savepoint.
    fn set_savepoint(&mut self);

    /// Discards the writes since `set_savepoint`. The reads still count.
    fn roll_back_to_savepoint(&mut self);

    /// Accounts for an estimated `duration_ns` of work other than reading and writing rows. A statement calls this
    /// or another method at intervals of well under a millisecond, so a caller can measure time here.
    fn charge_work_ns(&mut self, duration_ns: u64) -> Result<(), Interrupt>;

    /// Precedes work that cannot be interrupted and may take more than a millisecond, such as a library call on a
    /// large input. A caller on an event loop must interrupt the statement and run it again on another thread.
    fn begin_blocking_call(&mut self) -> Result<(), Interrupt> {
        Ok(())
    }

    /// Raises the statement's memory reservation to `total_bytes`, before the statement allocates that much. The
    /// reservation never shrinks, and ends with the statement. The first `UNRESERVED_MEMORY_BYTES` need no call.
    /// It covers the reply, by which it can exceed `max_memory_bytes`, but not the writes, which the caller buffers.
    fn reserve_memory(&mut self, _total_bytes: usize) -> Result<(), Interrupt> {
        Ok(())
    }

    /// Receives the summary of each plan that the statement starts on its own collection, such as `IXSCAN { a: 1 }`.
    /// It has no document value, and costs nothing unless it is formatted.
    fn report_plan(&mut self, _summary: &dyn std::fmt::Display) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueryLimits {
    pub max_document_bytes: usize,
    pub max_document_depth: usize,
    /// Bounds the intermediate results (sorts, groups, materialized cursors) of one statement.
    pub max_memory_bytes: usize,
    /// Roughly bounds the writes, and with them the duration, of one step of an index build or of maintenance.
    pub max_step_bytes: usize,
    /// A database above this size keeps its stored statistics, once it has them.
    pub min_measured_bytes: u64,
    /// Maintenance trims the change history to this size.
    pub max_history_bytes: u64,
}

impl Default for QueryLimits {
    fn default() -> Self {
        Self {
            max_document_bytes: 16 << 20,
            max_document_depth: hearthdb_document::MAX_DOCUMENT_DEPTH,
            max_memory_bytes: 100 << 20,
            max_step_bytes: 2 << 20,
            min_measured_bytes: u64::MAX,
            max_history_bytes: u64::MAX,
        }
    }
}

/// Everything besides the data and the command that determines a statement's reply and writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct StatementContext<'a> {
    pub database_name: &'a str,
    /// The database does not have its name yet, so it records no change history.
    pub is_staged: bool,
    /// Milliseconds since the Unix epoch.
    pub now_ms: i64,
    /// A later time that may be the real one instead. `$currentDate`, `$$NOW` and generated timestamps then fail, and so
    /// do queries of a collection with a document that has expired by that time.
    pub disputed_time_ms: Option<i64>,
    /// The time of generated ObjectIds, if a replay has advanced `now_ms`.
    pub first_execution_time_ms: Option<i64>,
    /// Increases among a database's statements with the same `now_ms`, and orders their generated ObjectIds.
    pub index_in_millisecond: u16,
    /// Seeds generated ObjectIds, `$sample` and `$rand`. It must differ between statements.
    pub random_seed: u64,
    pub in_transaction: bool,
    /// The statement's commit also has the writes of an earlier statement.
    pub has_earlier_writes: bool,
    pub is_retryable_write: bool,
    /// Each change causes a call of `KeyValueAccess::append_feed_event`.
    pub captures_feed: bool,
    /// The id that the reply carries if the statement leaves a cursor open. It must not be 0.
    pub cursor_id: i64,
    pub limits: QueryLimits,
    pub schema: SchemaContext,
}

#[derive(Clone, Debug, Default)]
pub struct StatementOutput {
    /// The complete reply document, including `ok`.
    pub reply: Vec<u8>,
    /// If it is false, the reply has `ok: 0` and the caller must discard the statement's writes.
    pub keeps_writes: bool,
    /// The reply has `ok: 0` or `writeErrors`, either of which aborts a transaction.
    pub failed: bool,
    /// The state for the next `getMore`, unless the results are exhausted.
    pub cursor: Option<Cursor>,
    /// The caller must commit the writes and run the command again, instead of replying. Never set in a transaction.
    pub is_unfinished: bool,
    /// The command uses `$currentDate` or `$$NOW`, so a re-execution should get the current time.
    pub reads_clock: bool,
    /// The command ran in a transaction, and its reply may show which indexes exist.
    pub may_report_indexes: bool,
    /// The caller should pass this to `run_maintenance`, in a transaction of its own.
    pub maintenance: Option<Maintenance>,
    /// Set by `run_maintenance`.
    pub maintenance_report: Option<Box<MaintenanceReport>>,
    /// The caller must erase the database's deleted and overwritten rows, and its own copies of them.
    pub requests_erasure: bool,
}

/// Describes the database after the writes of a maintenance step.
#[derive(Clone, Debug)]
pub struct MaintenanceReport {
    /// The time as of which the step deleted expired documents.
    pub time_ms: i64,
    pub expiry_forecast: ExpiryForecast,
    /// The result of `read_stored_size`, after `Maintenance::StartStatistics` only.
    pub size_bytes: Option<u64>,
    /// Names an index that lacks an entry because of an earlier release, and the remedy. It quotes no document.
    pub index_corruption: Option<String>,
}

/// A request for work that no client waits for. Of several requests, only the greatest needs to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Maintenance {
    Continue,
    /// Starts the change history, or keeps it from ending for lack of streams.
    RecordWatch,
    CompactStatistics,
    StartStatistics,
    /// Follows a build step that the size limit has rejected, because the entries of earlier steps count toward that
    /// limit. A build whose command is still running starts again.
    DropIndexBuilds,
}

/// The least role that may run a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandClass {
    /// Needs `read`, and never writes.
    Read,
    /// Needs `readWrite`, and may add data, so it creates a missing database for a user with `autoCreateRegion`.
    Write,
    /// Needs `readWrite`, and never writes to an empty database, so it does not create a missing one.
    WriteExisting,
    /// Needs `dbOwner`, and does not create a missing database.
    Admin,
}

impl StatementOutput {
    #[inline]
    pub(crate) fn from_reply(mut reply: Writer) -> Self {
        reply.append("ok", 1.0);
        Self { reply: reply.into_bytes(), keeps_writes: true, ..Self::default() }
    }

    pub(crate) fn from_fields(fields: &OwnedValue) -> Self {
        let mut reply = Writer::default();
        reply.append_fields(fields.as_document());
        Self::from_reply(reply)
    }

    pub fn from_error(error: &CommandError) -> Self {
        Self { reply: error.build_reply(&[]), failed: true, ..Self::default() }
    }
}
