//! Writes outside transactions. They run on the newest state, so their clients never see a conflict.

use super::capacity::adds_data_to_full_disk;
use super::statement::{build_program, take_finished_statement};
use super::{HandlerResult, ServingCopy, build_rejection, reject_old_number};
use crate::execution::{Program, ProgramKind, ReadWriteSet, build_error_output};
use crate::feed::FeedRecorder;
use crate::shard::{Shard, Validity};
use crate::state::outcome::SessionOutcome;
use crate::state::view::View;
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, Reservation, read_or_prefetch};
use crate::wait_check::WaitCause;
use bytes::Bytes;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataResponse, Statement, TransactionId, TransactionState};
use hearthdb_protocol::service::{BulkBudget, WritePressure};
use hearthdb_query::{Maintenance, StatementOutput, get_command_properties};
use std::time::Duration;

/// The second run of a faster write may delay all commits of its database.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(100);

fn build_response(reply: Bytes) -> DataResponse {
    DataResponse::Executed { reply, cursor: None, transaction: TransactionState::Closed }
}

fn build_replay(outcome: &SessionOutcome, id: TransactionId, reply: Bytes) -> DataResponse {
    match outcome.find_equal_attempt() {
        Some(first_attempt) => {
            DataResponse::Replayed { reply, first_attempt, numbering: outcome.derive_numbering(id.number) }
        }
        None => build_response(reply),
    }
}

impl ServingCopy {
    pub(super) fn run_write(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        has_driver_id: bool,
        statement: &Statement,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        // A recorded reply can be too large for the cache, and it never changes.
        if let Some((outcome, Some(reply))) = progress.get_prefetched_value::<(SessionOutcome, Option<Bytes>)>() {
            return Ok(HandlerResult::RespondWhenApplied(
                build_replay(outcome, id, reply.clone()),
                Validity::Permanent,
            ));
        }
        progress.authorization.as_mut().map_or(Ok(()), |authorization| authorization.check_deadline(shard))?;
        FeedRecorder::await_erasure(shard, progress.feed_erasure_time)?;
        self.wait_until_writable(shard, progress)?;
        let properties = get_command_properties(&statement.command);
        let starts_step = properties.runs_in_steps && progress.finished.is_none();
        shard.wait_while(WaitCause::UnappliedStep, starts_step && self.unapplied_step.is_some())?;
        let view = self.get_newest_view(shard);
        let identity = statement.retry_identity;
        let (outcome, recorded_reply) = match self.needs_outcome_read(shard, id, identity, progress)? {
            false => (SessionOutcome::without_record(id.session, identity), None),
            true => read_or_prefetch(&view, move |view, mode| {
                let outcome = SessionOutcome::load_for_write(view, id, identity, mode)?;
                let is_recorded = outcome.get_number() == Some(id.number) && !outcome.has_other_command();
                let reply = if is_recorded { outcome.load_reply(view, mode)? } else { None };
                Ok((outcome, reply))
            })?,
        };
        if let Some(reply) = recorded_reply {
            return Ok(HandlerResult::RespondWhenApplied(build_replay(&outcome, id, reply), Validity::Permanent));
        }
        if outcome.get_number() == Some(id.number) && outcome.has_other_command() {
            let message = format!(
                "txnNumber {} belongs to another write of this session; a session takes one write at a time",
                id.number
            );
            let error = CommandError::new(ErrorCode::ConflictingOperationInProgress, message);
            return Ok(HandlerResult::RespondWhenApplied(build_rejection(error), Validity::Permanent));
        }
        // The write has run and its reply has been erased, or it may have run in an earlier database of this name.
        if (outcome.get_number() == Some(id.number) && !outcome.is_transaction())
            || outcome.may_precede_drop(self.get_outcome_expiry(shard))
        {
            return Ok(HandlerResult::RespondWhenApplied(DataResponse::OutcomeUnknown, Validity::Permanent));
        }
        if outcome.get_number() < Some(id.number)
            && let Some(previous_attempt) = outcome.find_repeated_attempt()
        {
            let response =
                DataResponse::RepeatedWrite { previous_attempt, numbering: outcome.derive_numbering(id.number) };
            return Ok(HandlerResult::RespondWhenApplied(response, Validity::Permanent));
        }
        if let Some(latest_number) = self.claim_number(id, &outcome) {
            return Ok(reject_old_number(id.number, latest_number));
        }
        // A restore stops where a move does. A large insert continues even if its own parts have used the space.
        if statement.uses_staged_name
            && properties.stores_documents
            && progress.finished.is_none()
            && shard.context.get_bulk_budget() == BulkBudget::NoDiskSpace
        {
            shard.resources.rejected_writes.borrow_mut().add_write(id);
        }
        if shard.resources.rejected_writes.borrow().contains_write(id) {
            return Ok(HandlerResult::RespondWhenApplied(
                build_rejection(self.build_disk_full_error()),
                Validity::CurrentTerm,
            ));
        }
        shard.attribute_wait(WaitCause::ExactSize, self.refresh_size(shard, &view, progress))?;
        self.refresh_reply_size(shard, &view)?;

        let program = Program {
            is_retryable_write: has_driver_id,
            reply_session: Some(id.session),
            schema: self.build_expiry_context(shard),
            ..build_program(shard, &self.executor, ProgramKind::Command, &statement.command, statement.cursor_id)
        };
        let (mut output, mut writes) = self.run_on_newest_state(shard, view, &program, progress)?;
        // A command gets a record even if it wrote nothing, so that a delayed duplicate cannot write later. A full disk
        // takes none, but must not fail the commands that applications repeat at every start.
        if writes.is_empty()
            && properties.is_idempotent
            && shard.context.get_write_pressure() == WritePressure::DiskFull
        {
            shard.resources.rejected_writes.borrow_mut().add_write(id);
            return Ok(HandlerResult::RespondWhenApplied(build_response(output.reply.into()), Validity::CurrentTerm));
        }
        // The target of a running move would keep the rows that its copy already has.
        shard.wait_while(WaitCause::RunningMove, output.requests_erasure && self.captured_changes.is_some())?;
        if output.requests_erasure {
            self.load_schema_state(shard)?;
            FeedRecorder::erase_events(shard, self.identity.keyspace, &mut progress.feed_erasure_time)?;
        }
        let is_exempt = properties.ignores_size_limit && !self.is_rejected_for_full_disk(shard, &writes);
        let Some(admission) = is_exempt.then_some(Ok(())).or_else(|| self.check_capacity(shard, &writes)) else {
            return Err(self.request_exact_size(shard, progress));
        };
        let admission = admission.and_then(|()| self.check_outcome_space(shard, &writes, output.reply.len()));
        if let Err(error) = admission.and_then(|()| self.check_reply_capacity(shard, output.reply.len())) {
            if shard.context.get_write_pressure() == WritePressure::DiskFull {
                shard.resources.rejected_writes.borrow_mut().add_write(id);
                return Ok(HandlerResult::RespondWhenApplied(build_rejection(error), Validity::CurrentTerm));
            }
            // The entries of an index build's earlier steps count toward the limit, and no command can drop them.
            if properties.runs_in_steps {
                self.executor.add_maintenance(Maintenance::DropIndexBuilds);
            }
            (output, writes) = (build_error_output(&error), WriteSet::default());
        }
        if output.is_unfinished {
            self.unapplied_step = Some(self.propose_writes(shard, writes));
            return Err(Blocked::WaitFor(WaitCause::UnappliedStep));
        }
        self.schema.redact_failure(&mut writes);
        let reply = Bytes::from(output.reply);
        self.propose_outcome(shard, id, outcome, Some(&reply), writes);
        Ok(HandlerResult::RespondWhenApplied(build_response(reply), Validity::Permanent))
    }

    /// Returns a result that is valid on the newest state, which `view` must be. Large writes are appended in parts, so
    /// the caller must propose them or release the write priority.
    ///
    /// While a job runs the program, other commits continue. If one of them conflicts, the program runs again, this
    /// time ahead of other commits, so that it finishes however busy the database is. A slow one first runs ahead of
    /// only the commits that change what it has read.
    pub(super) fn run_on_newest_state(
        &mut self,
        shard: &mut Shard<'_>,
        view: View,
        program: &Program,
        progress: &mut Progress,
    ) -> Result<(StatementOutput, WriteSet), Blocked> {
        let is_from_client = matches!(program.kind, ProgramKind::Command);
        if let Some((execution, reservation)) = &progress.finished {
            let ReadWriteSet { reads, writes, .. } = &execution.read_write_set;
            self.write_priority.wait_for_contended_keys(
                &mut self.priorities,
                (progress.id, None),
                writes,
                is_from_client,
                shard,
            )?;
            let is_rejected = match program.kind {
                // Validators and longer TTLs are adopted on a full disk too.
                ProgramKind::ApplySchema => adds_data_to_full_disk(shard, writes),
                _ => self.is_rejected_for_full_disk(shard, writes),
            };
            let (reads, task) = ((reads, &reservation.pin), (progress.id, &mut progress.validation));
            if self.write_priority.validate_reads(shard, &mut self.versions, reads, task)?.is_some()
                || self.must_capture_again(shard, writes)
            {
                if progress.retry_count == 0 && shard.now - progress.timer.received_at >= SLOW_WRITE_DURATION {
                    progress.reads_to_reserve = Some(Box::new(reads.0.merge_ranges()));
                }
                (progress.finished, progress.retry_count) = (None, progress.retry_count.saturating_add(1));
            } else if !is_rejected {
                self.write_priority.append_write_parts(shard, self.identity, progress.id, writes)?;
            }
        }
        if let Some(finished) = take_finished_statement(progress)? {
            return Ok((finished.output, finished.read_write_set.writes));
        }
        // A second run does not queue for a thread, so only one may run at a time.
        let is_second_run = progress.reads_to_reserve.is_some();
        shard.wait_while(WaitCause::ReservedReads, is_second_run && self.write_priority.has_reserved_reads())?;
        let reserved_reads = progress.reads_to_reserve.take();
        if reserved_reads.is_some() {
            self.release_write_priority(shard, progress.id);
            // `Blocked::DiskRead` would discard `reserved_reads`, and the next run would then delay all commits.
            shard.should_poll_disk = false;
        }
        let reserve = || {
            let has_write_priority = progress.retry_count > 0 || self.write_priority.get_holder() == Some(progress.id);
            if let Some(reads) = reserved_reads {
                self.write_priority.reserve_reads(progress.id, reads);
            } else if has_write_priority {
                self.write_priority.acquire(progress.id);
            }
            Reservation { pin: self.versions.pin_newest_state(), has_write_priority }
        };
        let mut read_write_set = ReadWriteSet::default();
        let output = self.executor.run_program(shard, &view, program, &mut read_write_set, reserve)?;
        let writes = read_write_set.writes;
        self.write_priority.wait_for_contended_keys(
            &mut self.priorities,
            (progress.id, None),
            &writes,
            is_from_client,
            shard,
        )?;
        Ok((output, writes))
    }
}
