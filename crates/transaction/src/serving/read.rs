//! Reads outside transactions, and their cursors. All batches of a cursor come from one snapshot.

use super::statement::{build_program, take_finished_statement};
use super::{HandlerResult, ServingCopy, build_rejection};
use crate::execution::{ProgramKind, ReadWriteSet};
use crate::resources::Charge;
use crate::shard::{Shard, Validity};
use crate::state::versions::Pin;
use crate::state::view::View;
use crate::task::{Blocked, Progress, Reservation};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode, copy_or_share};
use hearthdb_protocol::data::{CursorPosition, DataResponse, Statement, TransactionState};
use hearthdb_query::Cursor;

struct NextBatch {
    view: View,
    pin: Pin,
    cursor: Cursor,
    position: CursorPosition,
}

pub(super) struct OpenCursor {
    /// `None` after the last batch, which a front may request again until it sends `KillCursor`.
    next_batch: Option<NextBatch>,
    /// The position that `last_reply` is the batch for. `None` if that is the first batch.
    previous_position: Option<CursorPosition>,
    last_reply: Bytes,
    /// The arrival of the first statement, whose snapshot the cursor keeps.
    pub opened_at: Instant,
    pub last_used_at: Instant,
    pub memory: Charge,
    _count: Charge,
}

impl OpenCursor {
    pub fn has_oldest_snapshot(&self) -> bool {
        self.next_batch.as_ref().is_some_and(|next_batch| next_batch.pin.is_oldest())
    }

    pub fn has_revoked_snapshot(&self) -> bool {
        self.next_batch.as_ref().is_some_and(|next_batch| next_batch.view.snapshot.is_revoked())
    }

    /// Releases the pin and the charges, and returns the parts that any thread can free.
    pub fn into_allocations(self) -> impl Send + 'static {
        (self.next_batch.map(|next_batch| (next_batch.view, next_batch.cursor)), self.last_reply)
    }

    /// A later leader may have dropped or moved the database, so every batch needs a probe.
    fn repeat_last_batch(&self) -> HandlerResult {
        let position = self.next_batch.as_ref().map(|next_batch| next_batch.position);
        HandlerResult::Respond(build_response(self.last_reply.clone(), position), Validity::CurrentTerm)
    }
}

fn build_response(reply: Bytes, cursor: Option<CursorPosition>) -> DataResponse {
    DataResponse::Executed { reply, cursor, transaction: TransactionState::Closed }
}

pub(super) fn build_cursor_not_found_error(cursor_id: i64) -> CommandError {
    let message = format!(
        "cursor id {cursor_id} not found: it has expired or was closed at a memory limit, its snapshot retained old \
         versions beyond storage.max_snapshot_disk_bytes or the free disk space, or its database has moved or failed over"
    );
    CommandError::new(ErrorCode::CursorNotFound, message)
}

impl ServingCopy {
    pub(super) fn run_read(
        &mut self,
        shard: &mut Shard<'_>,
        statement: &Statement,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        match self.cursors.get(&statement.cursor_id) {
            Some(open) if open.previous_position.is_some() => return Ok(HandlerResult::NoResponse),
            Some(open) => return Ok(open.repeat_last_batch()),
            None => {}
        }
        let (view, pin, output) = match take_finished_statement(progress)? {
            Some(finished) => (finished.view, Some(finished.reservation.pin), finished.output),
            None => {
                let view = self.get_applied_view(shard);
                let program =
                    build_program(shard, &self.executor, ProgramKind::Command, &statement.command, statement.cursor_id);
                progress.timer.operation_time = self.get_read_time(shard, program.now_ms);
                let reserve = || Reservation { pin: self.versions.pin_applied_state(), has_write_priority: false };
                let output =
                    self.executor.run_program(shard, &view, &program, &mut ReadWriteSet::default(), reserve)?;
                (view, None, output)
            }
        };
        let reply = Bytes::from(output.reply);
        let position = output.cursor.map(|cursor| {
            let position = CursorPosition(shard.context.generate_random());
            let pin = pin.unwrap_or_else(|| self.versions.pin_applied_state());
            let open = OpenCursor {
                previous_position: None,
                last_reply: copy_or_share(&reply),
                opened_at: progress.timer.received_at,
                last_used_at: shard.now,
                memory: shard.resources.transaction_bytes.add_charge(cursor.get_memory_bytes() + reply.len()),
                _count: shard.resources.open_cursors.add_charge(1),
                next_batch: Some(NextBatch { view, pin, cursor, position }),
            };
            self.cursors.insert(statement.cursor_id, open);
            position
        });
        Ok(HandlerResult::Respond(build_response(reply, position), Validity::CurrentTerm))
    }

    pub(super) fn run_get_more(
        &mut self,
        shard: &mut Shard<'_>,
        statement: &Statement,
        position: CursorPosition,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        let reject_cursor = || {
            let response = build_rejection(build_cursor_not_found_error(statement.cursor_id));
            Ok(HandlerResult::Respond(response, Validity::CurrentTerm))
        };
        let Some(open) = self.cursors.get_mut(&statement.cursor_id) else { return reject_cursor() };
        if open.previous_position == Some(position) {
            return Ok(open.repeat_last_batch());
        }
        let Some(next_batch) = open.next_batch.as_mut().filter(|next_batch| next_batch.position == position) else {
            return reject_cursor();
        };
        open.last_used_at = shard.now;
        let output = match take_finished_statement(progress)? {
            Some(finished) => finished.output,
            None if progress.revocation_count > 0 => return reject_cursor(),
            None => {
                let kind = ProgramKind::GetMore(Box::new(next_batch.cursor.clone()));
                let program = build_program(shard, &self.executor, kind, &statement.command, statement.cursor_id);
                let reserve = || Reservation { pin: next_batch.pin.clone(), has_write_priority: false };
                self.executor.run_program(shard, &next_batch.view, &program, &mut ReadWriteSet::default(), reserve)?
            }
        };
        open.memory.set_amount(output.cursor.as_ref().map_or(0, Cursor::get_memory_bytes) + output.reply.len());
        match output.cursor {
            Some(cursor) => {
                (next_batch.cursor, next_batch.position) = (cursor, CursorPosition(shard.context.generate_random()));
            }
            None => open.next_batch = None,
        }
        (open.previous_position, open.last_reply) = (Some(position), copy_or_share(&output.reply.into()));
        Ok(open.repeat_last_batch())
    }
}
