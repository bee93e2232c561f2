//! Validates and proposes commits, and recovers their outcomes.
//!
//! A commit is validated against every earlier proposal: in the same call as its own, or while it has the write
//! priority. The log order is therefore the serial order, and followers need not validate.

use super::repair::Repair;
use super::statement::take_finished_statement;
use super::transaction::build_lost_transaction_response;
use super::{HandlerResult, ServingCopy, build_rejection};
use crate::execution::{Interruption, ProgramKind};
use crate::feed::FeedRecorder;
use crate::shard::{Shard, Validity};
use crate::state::outcome::{DatabasePosition, SessionOutcome, load_horizon};
use crate::state::write_set::{WriteSet, append_write};
use crate::task::{Blocked, Progress, read_or_prefetch};
use bytes::Bytes;
use hearthdb_protocol::data::{DataResponse, TransactionHandle, TransactionId};
use hearthdb_protocol::service::ProposalId;
use std::sync::Arc;

impl ServingCopy {
    pub(super) fn commit_transaction(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        handle: TransactionHandle,
        statement_count: u32,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        if let Some(finished) = take_finished_statement(progress)? {
            self.finish_commit_job(shard, id.session, progress.id, finished);
        }
        let Some(open) =
            self.find_transaction(id, handle).filter(|open| open.statement_count == statement_count && !open.is_split)
        else {
            return self.recover_outcome(shard, id, handle);
        };
        progress.authorization.as_mut().map_or(Ok(()), |authorization| authorization.check_deadline(shard))?;
        match open.running_task {
            // Another delivery of the commit has the transaction in a job.
            Some(task) if task != progress.id && open.is_committing => return Err(Blocked::Wait),
            Some(_) => return self.recover_outcome(shard, id, handle),
            None => self.priorities.start_task(progress.id, id.session),
        }
        self.wait_until_writable(shard, progress)?;
        let open = &self.transactions[&id.session];
        self.write_priority.wait_for_contended_keys(
            &mut self.priorities,
            (progress.id, Some(id.session)),
            &open.read_write_set.writes,
            true,
            shard,
        )?;
        // Without concurrent commits, the transaction's snapshot is still the newest state.
        let is_current = !open.is_repaired
            && !self.versions.has_commits_after(&open.pin)
            && !self.must_capture_again(shard, &open.read_write_set.writes);
        let view = if is_current { open.view.clone() } else { self.get_newest_view(shard) };
        self.refresh_size(shard, &view, progress)?;
        let (newest_outcome, repair) = match is_current {
            true => (None, Repair::NotNeeded),
            false => (
                Some(self.load_transaction_outcome(shard, &view, id, progress)?),
                self.validate_or_repair(shard, id.session, &view, progress)?,
            ),
        };
        if newest_outcome.as_ref().is_some_and(|outcome| outcome.get_number() >= Some(id.number)) {
            return self.recover_outcome(shard, id, handle);
        }
        let writes = &self.transactions[&id.session].read_write_set.writes;
        let admission = match &repair {
            Repair::NotNeeded => self.check_capacity(shard, writes),
            Repair::Succeeded(writes) => self.check_capacity(shard, writes),
            Repair::Failed(_) => Some(Ok(())),
        };
        let Some(admission) = admission else { return Err(self.request_exact_size(shard, progress)) };
        if matches!(repair, Repair::NotNeeded) && writes.is_large(&shard.resources.limits) && admission.is_ok() {
            if writes.get_encoded().is_none() {
                let interruption = Interruption::NeedsQueryThread;
                return Err(self.start_commit_job(shard, id.session, progress.id, ProgramKind::Encode, interruption));
            }
            self.write_priority.append_write_parts(shard, self.identity, progress.id, writes)?;
        }

        let transaction = self.transactions.remove(&id.session).expect("the transaction was found above");
        let writes = match repair {
            Repair::NotNeeded => transaction.read_write_set.writes,
            Repair::Succeeded(writes) => writes,
            Repair::Failed(conflict) => {
                let response = self.report_conflict(shard, id.session, &view, conflict, &transaction.read_write_set);
                return Ok(HandlerResult::Respond(response, Validity::Permanent));
            }
        };
        if let Err(error) = admission {
            self.priorities.remove_session(id.session);
            return Ok(HandlerResult::Respond(build_rejection(error), Validity::Permanent));
        }
        self.propose_outcome(shard, id, newest_outcome.unwrap_or(transaction.outcome), None, writes);
        Ok(HandlerResult::RespondWhenApplied(DataResponse::Committed, Validity::Permanent))
    }

    /// Closes the transaction first, so that "aborted" stays true. An earlier leader's commit is already applied or
    /// can no longer succeed, and the caller's probe rules out a later leader.
    pub(super) fn recover_outcome(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        handle: TransactionHandle,
    ) -> Result<HandlerResult, Blocked> {
        self.close_transaction(id, handle);
        let view = self.get_newest_view(shard);
        let outcome = read_or_prefetch(&view, move |view, mode| SessionOutcome::load(view, id.session, mode))?;
        let response = if outcome.get_number() == Some(id.number) && outcome.is_transaction() {
            return Ok(HandlerResult::RespondWhenApplied(DataResponse::Committed, Validity::Permanent));
        } else if outcome.get_number() > Some(id.number)
            || read_or_prefetch(&view, move |view, mode| load_horizon(view, id.session, mode))?
                >= (DatabasePosition { epoch: handle.epoch, index: handle.read_version })
        {
            DataResponse::OutcomeUnknown
        } else {
            build_lost_transaction_response(&shard.resources.limits)
        };
        Ok(HandlerResult::RespondWhenApplied(response, Validity::CurrentTerm))
    }

    /// Proposes validated `writes` together with the record of their outcome.
    pub(super) fn propose_outcome(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        mut outcome: SessionOutcome,
        reply: Option<&Bytes>,
        mut writes: WriteSet,
    ) {
        if writes.should_purge {
            outcome.erase_replies();
        }
        self.write_outcome(shard, outcome, id.number, reply, &mut writes);
        shard.resources.commits.increment(1);
        self.priorities.remove_session(id.session);
        self.propose_commit(shard, writes, reply.is_none().then_some(id));
    }

    pub(super) fn propose_writes(&mut self, shard: &mut Shard<'_>, writes: WriteSet) -> ProposalId {
        self.propose_commit(shard, writes, None)
    }

    /// `transaction` is set for a multi-statement transaction.
    fn propose_commit(
        &mut self,
        shard: &mut Shard<'_>,
        mut writes: WriteSet,
        transaction: Option<TransactionId>,
    ) -> ProposalId {
        assert!(!self.is_frozen, "write to a frozen copy: database={}", shard.database.0);
        let stamp = self.change_history.stamp_commit(shard, &mut writes, transaction);
        let (events, event_parts) = (std::mem::take(&mut writes.feed_events), self.write_priority.get_event_parts());
        let feed_writes =
            FeedRecorder::record_commit(shard, &self.executor.settings, &events, event_parts, transaction);
        let (keyspace, appended_part_count) = (self.identity.keyspace, self.write_priority.finish_commit());
        self.should_resume |= appended_part_count.is_some();
        let appended_part_count = appended_part_count.unwrap_or(0);
        let proposal = shard.propose_timed(stamp.unix_time_ms, |batch, state| {
            match writes.get_encoded() {
                Some(encoded) if encoded.parts.len() == appended_part_count => {
                    batch.commit_parts(keyspace, appended_part_count);
                    encoded
                        .later_writes
                        .iter()
                        .for_each(|(key, value)| append_write(batch, keyspace, key, value.as_ref()));
                }
                _ => {
                    if appended_part_count > 0 {
                        batch.discard_parts(keyspace);
                    }
                    writes.iter().for_each(|(key, value)| append_write(batch, keyspace, key, value.as_ref()));
                }
            }
            feed_writes.write_rows(batch);
            if writes.should_purge {
                batch.purge_keyspace(keyspace);
            }
            state.archive_commit(batch, self.identity, &writes, appended_part_count);
        });
        self.executor.record_commit(&writes, proposal);
        stamp.record_proposal(shard, proposal, &mut self.executor);
        self.size.record_commit(&writes);
        self.stored_replies.record_commit(&writes);
        self.expiry.record_commit(&writes, proposal);
        self.priorities.retries.record_commit(&writes, proposal);
        if let Some(encoded) = writes.take_encoded() {
            hearthdb_base::drop_in_background(encoded);
            let writes = Arc::new(writes);
            self.captured_changes.iter_mut().for_each(|changes| changes.add_shared_writes(writes.clone()));
            self.versions.add_large_commit(proposal, writes);
        } else {
            shard.resources.last_small_commit.record_commit(shard.database, shard.now);
            self.captured_changes.iter_mut().for_each(|changes| changes.add_small_commit(&writes));
            self.versions.add_commit(proposal, writes);
        }
        proposal
    }
}
