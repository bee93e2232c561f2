//! Validates and proposes commits, and recovers their outcomes.
//!
//! A commit is validated against every earlier proposal: in the same call as its own, or while it has the write
//! priority. The log order is therefore the serial order, and followers need not validate.

use super::repair::Repair;
use super::statement::take_finished_statement;
use super::transaction::{build_lost_transaction_response, load_outcome};
use super::{Answer, ServingCopy, build_refusal};
use crate::execution::{Interruption, ProgramKind};
use crate::outcome::{LogPosition, SessionOutcome};
use crate::shard::{Shard, Validity};
use crate::task::{Blocked, Progress, read_or_prefetch};
use crate::view::{View, WriteSet, append_write};
use bytes::Bytes;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataResponse, TransactionHandle, TransactionId};
use hearthdb_protocol::service::{ProposalId, WritePressure};
use hearthdb_query::is_data_key;
use std::sync::Arc;

impl ServingCopy {
    pub(super) fn commit_transaction(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        handle: TransactionHandle,
        statement_count: u32,
        progress: &mut Progress,
    ) -> Result<Answer, Blocked> {
        if let Some(finished) = take_finished_statement(progress)? {
            self.finish_commit_job(shard, id.session, progress.id, finished);
        }
        let Some(open) = self.find_transaction(id, handle).filter(|open| open.statement_count == statement_count)
        else {
            return self.recover_outcome(shard, id, handle);
        };
        match open.running_task {
            // Another delivery of the commit has the transaction in a job.
            Some(task) if task != progress.id && open.is_committing => return Err(Blocked::Wait),
            Some(_) => return self.recover_outcome(shard, id, handle),
            None => self.wait_until_writable(shard, progress)?,
        }
        if self.write_priority.get_holder().is_none()
            && self.retry_queues.should_delay_commit(id.session, &open.footprint.writes, shard.now)
        {
            return Err(Blocked::Wait);
        }
        // Without concurrent commits, the transaction's snapshot is still the newest state.
        let is_current = !open.is_repaired && !self.versions.has_commits_after(&open.pin);
        let view = if is_current { open.view.clone() } else { self.get_newest_view(shard) };
        self.refresh_size_headroom(shard, &view)?;
        let (newest_outcome, repair) = match is_current {
            true => (None, Repair::NotNeeded),
            false => {
                (Some(load_outcome(&view, id.session)?), self.validate_or_repair(shard, id.session, &view, progress)?)
            }
        };
        if newest_outcome.as_ref().is_some_and(|outcome| outcome.get_number() >= Some(id.number)) {
            return self.recover_outcome(shard, id, handle);
        }
        let writes = &self.transactions[&id.session].footprint.writes;
        if matches!(repair, Repair::NotNeeded)
            && writes.is_large(&shard.resources.limits)
            && !self.is_rejected_for_full_disk(shard, writes)
        {
            if writes.get_encoded().is_none() {
                let interruption = Interruption::NeedsQueryThread;
                return Err(self.start_commit_job(shard, id.session, progress.id, ProgramKind::Encode, interruption));
            }
            self.write_priority.stage_writes(shard, self.identity.keyspace, progress.id, writes)?;
        }

        let transaction = self.transactions.remove(&id.session).expect("the transaction was found above");
        let writes = match repair {
            Repair::NotNeeded => transaction.footprint.writes,
            Repair::Succeeded(writes) => writes,
            Repair::Failed(conflict) => {
                let response = self.report_conflict(shard, id.session, &view, conflict, &transaction.footprint.writes);
                return Ok(Answer::Now(response, Validity::Permanent));
            }
        };
        if let Err(error) = self.check_capacity(shard, &writes) {
            self.retry_queues.remove_session(id.session);
            return Ok(Answer::Now(build_refusal(error), Validity::Permanent));
        }
        self.propose_outcome(shard, id, newest_outcome.unwrap_or(transaction.outcome), None, writes);
        Ok(Answer::WhenApplied(DataResponse::Committed, Validity::Permanent))
    }

    /// Closes the transaction first, so that "aborted" stays true. An earlier leader's commit is already applied or
    /// can no longer succeed, and the caller's probe rules out a later leader.
    pub(super) fn recover_outcome(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        handle: TransactionHandle,
    ) -> Result<Answer, Blocked> {
        self.close_transaction(id, handle);
        let outcome = load_outcome(&self.get_newest_view(shard), id.session)?;
        let response = if outcome.get_number() == Some(id.number) && outcome.is_transaction() {
            return Ok(Answer::WhenApplied(DataResponse::Committed, Validity::Permanent));
        } else if outcome.get_number() > Some(id.number)
            || outcome.may_have_expired(LogPosition { epoch: handle.epoch, index: handle.read_version })
        {
            DataResponse::OutcomeUnknown
        } else {
            build_lost_transaction_response(&shard.resources.limits)
        };
        Ok(Answer::WhenApplied(response, Validity::CurrentTerm))
    }

    /// Asks storage for the database's size, unless the largest possible transaction is known to fit.
    pub(super) fn refresh_size_headroom(&mut self, shard: &Shard<'_>, view: &View) -> Result<(), Blocked> {
        let limits = &shard.resources.limits;
        if self.size_headroom_bytes < limits.max_transaction_write_bytes as u64 {
            let applied_bytes = read_or_prefetch(&view.snapshot, |snapshot, mode| snapshot.estimate_size_bytes(mode))?;
            let pending_bytes = view.pending_writes.as_ref().map_or(0, |writes| writes.get_size_bytes() as u64);
            self.size_headroom_bytes = limits.max_database_bytes.saturating_sub(applied_bytes + pending_bytes);
        }
        Ok(())
    }

    /// Refuses writes that add data to a full database or disk. Deletions always pass, so that space can be freed.
    pub(super) fn check_capacity(&self, shard: &Shard<'_>, writes: &WriteSet) -> Result<(), CommandError> {
        let is_disk_full = shard.context.get_write_pressure() == WritePressure::DiskFull;
        let adds_data = || writes.iter().any(|(key, value)| value.is_some() && is_data_key(key));
        if (!is_disk_full && writes.get_size_bytes() as u64 <= self.size_headroom_bytes) || !adds_data() {
            return Ok(());
        }
        if is_disk_full {
            return Err(self.build_disk_full_error());
        }
        let (name, limit) = (self.get_name(), shard.resources.limits.max_database_bytes);
        let message = format!("write to database {name:?} refused: it would exceed max_database_bytes={limit}");
        Err(CommandError::new(ErrorCode::OutOfDiskSpace, message))
    }

    pub(super) fn build_disk_full_error(&self) -> CommandError {
        let message = format!("write to database {:?} refused: the disk of its store is full", self.get_name());
        CommandError::new(ErrorCode::OutOfDiskSpace, message)
    }

    /// Proposes validated `writes` together with the record of their outcome.
    pub(super) fn propose_outcome(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        outcome: SessionOutcome,
        reply: Option<&Bytes>,
        mut writes: WriteSet,
    ) {
        let epoch = self.identity.epoch;
        let written_at = LogPosition { epoch, index: shard.context.get_applied_index() };
        // Records from earlier homes count as written when this copy began to serve.
        let expiry = match shard.state.expired_index {
            index if index > self.identity.start_index => LogPosition { epoch, index },
            _ => LogPosition::default(),
        };
        outcome.write_record(id.number, reply, written_at, expiry, &mut writes);
        shard.resources.commits.increment(1);
        self.retry_queues.remove_session(id.session);
        self.propose_writes(shard, writes);
    }

    pub(super) fn propose_writes(&mut self, shard: &mut Shard<'_>, mut writes: WriteSet) -> ProposalId {
        assert!(!self.is_frozen, "write to a frozen copy: database={}", shard.database.0);
        let (keyspace, staged_part_count) = (self.identity.keyspace, self.write_priority.finish_commit());
        self.should_resume |= staged_part_count.is_some();
        let staged_part_count = staged_part_count.unwrap_or(0);
        let proposal = shard.propose(|batch| match writes.get_encoded() {
            Some(encoded) if encoded.parts.len() == staged_part_count => {
                batch.commit_staged(keyspace, staged_part_count);
                encoded.later_writes.iter().for_each(|(key, value)| append_write(batch, keyspace, key, value.as_ref()));
            }
            _ => {
                if staged_part_count > 0 {
                    batch.discard_staged(keyspace);
                }
                writes.iter().for_each(|(key, value)| append_write(batch, keyspace, key, value.as_ref()));
            }
        });
        self.size_headroom_bytes = self.size_headroom_bytes.saturating_sub(writes.get_size_bytes() as u64);
        self.retry_queues.record_commit(&writes, proposal);
        if let Some(encoded) = writes.take_encoded() {
            hearthdb_base::drop_in_background(encoded);
            let writes = Arc::new(writes);
            self.captured_changes.iter_mut().for_each(|changes| changes.add_shared_writes(writes.clone()));
            self.versions.add_large_commit(proposal, writes);
        } else {
            self.captured_changes.iter_mut().for_each(|changes| changes.add_small_commit(&writes));
            self.versions.add_commit(proposal, writes);
        }
        proposal
    }
}
