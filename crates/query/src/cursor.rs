//! Cursors, and the replies that carry their batches.
//!
//! A cursor holds results that did not fit in the last batch, the position of its scan, or both. A query that streams
//! keeps only the position, and is parsed again for each batch. One that sorts or groups in memory keeps its results.

use std::sync::Arc;

use bytes::Bytes;
use hearthdb_document::{Document, IndexName, MAX_COPIED_BYTES, MemoryReservation, Result, Writer};

use crate::scan::Scan;
use crate::statement::Statement;
use crate::{StatementContext, StatementOutput};

pub(crate) const DEFAULT_FIRST_BATCH_SIZE: usize = 101;
/// The limit on a reply's documents, and on a single result, unless stored documents may be larger.
pub(crate) const MAX_RESULT_BYTES: usize = 16 << 20;

/// A larger cursor can have too many results or visited keys to free them on an event loop.
const MAX_INLINE_DROP_BYTES: usize = 128 << 10;

/// The state of an open cursor. Cloning it copies no results.
#[derive(Clone, Debug)]
pub struct Cursor {
    state: Arc<CursorState>,
    /// The number of `state.pending_results` that earlier batches have returned.
    returned_count: usize,
}

#[derive(Debug)]
struct CursorState {
    command: Bytes,
    collection_name: String,
    now_ms: i64,
    disputed_time_ms: Option<i64>,
    variable_seed: u64,
    /// They precede the results of `scan`.
    pending_results: Vec<Bytes>,
    scan: Option<Scan>,
    memory_bytes: usize,
}

impl Drop for CursorState {
    fn drop(&mut self) {
        if self.memory_bytes > MAX_INLINE_DROP_BYTES {
            hearthdb_base::drop_in_background((std::mem::take(&mut self.pending_results), self.scan.take()));
        }
    }
}

impl Cursor {
    pub fn get_memory_bytes(&self) -> usize {
        self.state.memory_bytes
    }

    /// Returns `context` with the times of the statement that opened the cursor.
    pub(crate) fn restore_times<'a>(&self, context: &StatementContext<'a>) -> StatementContext<'a> {
        StatementContext { now_ms: self.state.now_ms, disputed_time_ms: self.state.disputed_time_ms, ..*context }
    }

    pub(crate) fn get_collection_name(&self) -> &str {
        &self.state.collection_name
    }

    /// Builds the next batch. `resume_scan` runs the original command from a position, and returns the next one.
    pub(crate) fn read_batch(
        &self,
        statement: &Statement<'_>,
        batch_size: usize,
        resume_scan: impl FnOnce(Document<'_>, Scan, &mut Batch<'_, '_>) -> Result<Option<Box<Scan>>>,
    ) -> Result<StatementOutput> {
        let mut batch = Batch::new(statement, "nextBatch", batch_size);
        let pending_results = &self.state.pending_results[self.returned_count..];
        let mut appended_count = 0;
        while appended_count < pending_results.len()
            && batch.try_append(Document::new(&pending_results[appended_count]))?
        {
            appended_count += 1;
        }
        if appended_count < pending_results.len() || (batch.is_full() && self.state.scan.is_some()) {
            let cursor = Self { state: self.state.clone(), returned_count: self.returned_count + appended_count };
            return Ok(batch.build_output(&self.state.collection_name, Some(cursor)));
        }
        let command = Document::new(&self.state.command);
        statement.keyspace.check_input_size(&self.state.command)?;
        statement.environment.prepare_copy(self.state.scan.as_ref().map_or(0, |scan| scan.plan.get_range_bytes()))?;
        statement.variable_seed.set(self.state.variable_seed);
        let scan = self.state.scan.clone().map_or(Ok(None), |scan| resume_scan(command, scan, &mut batch))?;
        Ok(batch.finish(&self.state.collection_name, command, scan))
    }
}

/// A cursor reply under construction, and the results that do not fit in it.
pub(crate) struct Batch<'s, 'a> {
    statement: &'s Statement<'a>,
    reply: Writer,
    cursor_start: usize,
    array_start: usize,
    count: usize,
    /// It becomes `count` when the reply has reached its size limit.
    max_count: usize,
    /// The results that do not fit are discarded, and no cursor remains.
    pub is_final: bool,
    pending_results: Vec<Bytes>,
    pending_bytes: usize,
    /// For the pending results.
    memory: MemoryReservation<'a>,
}

impl<'s, 'a> Batch<'s, 'a> {
    #[inline]
    pub fn new(statement: &'s Statement<'a>, array_name: &str, max_count: usize) -> Self {
        // A reply that fits is copied if it must be kept, so the same buffer serves the next statement.
        let mut reply = Writer::with_capacity(MAX_COPIED_BYTES);
        let (cursor_start, array_start) = (reply.begin_document("cursor"), reply.begin_array(array_name));
        Self {
            statement,
            reply,
            cursor_start,
            array_start,
            count: 0,
            max_count,
            is_final: false,
            pending_results: Vec::new(),
            pending_bytes: 0,
            memory: statement.environment.create_reservation(),
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.count == self.max_count
    }

    pub fn get_remaining_count(&self) -> usize {
        self.max_count - self.count
    }

    #[inline]
    fn try_append(&mut self, result: Document<'_>) -> Result<bool> {
        if self.count > 0 && self.reply.get_size_bytes() + result.as_bytes().len() > MAX_RESULT_BYTES {
            self.max_count = self.count;
        }
        if self.is_full() {
            return Ok(false);
        }
        self.statement.environment.reserve_reply_memory(result.as_bytes().len() + 8)?;
        self.statement.environment.charge_work(15 + result.as_bytes().len() / 16)?;
        // The margin is for the end of the reply, which would otherwise double the buffer after a large document.
        self.reply.reserve(result.as_bytes().len() + 256);
        self.reply.append(IndexName::new(self.count), result);
        self.count += 1;
        Ok(true)
    }

    /// Adds a result, and returns whether more are accepted. `retain` converts a result that the cursor must keep.
    #[inline]
    pub fn push(&mut self, result: Document<'_>, retain: impl FnOnce(&[u8]) -> Bytes) -> Result<bool> {
        let size_bytes = result.as_bytes().len();
        self.statement.check_result_size(size_bytes)?;
        if !self.try_append(result)? && !self.is_final {
            self.pending_bytes += size_of::<Bytes>() + size_bytes;
            self.memory.grow(size_of::<Bytes>() + size_bytes)?;
            self.statement.environment.charge_work(15 + size_bytes / 16)?;
            self.pending_results.push(retain(result.as_bytes()));
        }
        Ok(!(self.is_final && self.is_full()))
    }

    /// Completes the reply, with a cursor if results are pending or `command` has a `scan` to resume.
    #[inline]
    pub fn finish(mut self, collection_name: &str, command: Document<'_>, scan: Option<Box<Scan>>) -> StatementOutput {
        let cursor = (!self.is_final && (scan.is_some() || !self.pending_results.is_empty())).then(|| {
            let scan_bytes = scan.as_ref().map_or(0, |scan| scan.get_memory_bytes());
            let state = CursorState {
                command: Bytes::copy_from_slice(command.as_bytes()),
                collection_name: collection_name.to_owned(),
                now_ms: self.statement.context.now_ms,
                disputed_time_ms: self.statement.context.disputed_time_ms,
                variable_seed: self.statement.variable_seed.get(),
                pending_results: std::mem::take(&mut self.pending_results),
                scan: scan.map(|scan| *scan),
                memory_bytes: size_of::<CursorState>() + command.as_bytes().len() + self.pending_bytes + scan_bytes,
            };
            Cursor { state: Arc::new(state), returned_count: 0 }
        });
        self.build_output(collection_name, cursor)
    }

    #[inline]
    fn build_output(self, collection_name: &str, cursor: Option<Cursor>) -> StatementOutput {
        let (mut reply, context) = (self.reply, self.statement.context);
        reply.end_container(self.array_start);
        reply.append("id", if cursor.is_some() { context.cursor_id } else { 0 });
        reply.append_concatenation("ns", &[context.database_name, ".", collection_name]);
        reply.end_container(self.cursor_start);
        StatementOutput { cursor, ..StatementOutput::from_reply(reply) }
    }
}

impl Statement<'_> {
    #[inline]
    pub fn check_result_size(&self, size_bytes: usize) -> Result<()> {
        let max_bytes = MAX_RESULT_BYTES.max(self.context.limits.max_document_bytes);
        if size_bytes > max_bytes {
            fail!(BSONObjectTooLarge, "a result has {size_bytes} bytes; the limit is {max_bytes}");
        }
        Ok(())
    }
}
