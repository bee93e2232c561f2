//! Validates and proposes commits, and recovers their outcomes.
//!
//! Validation and the proposal happen in one call, against every earlier proposal. The log order is therefore the
//! serial order, and followers need not validate.

use super::repair::Repair;
use super::transaction::{build_lost_transaction_response, load_outcome};
use super::{Answer, ServingCopy, build_refusal};
use crate::outcome::{LogPosition, SessionOutcome};
use crate::shard::{Shard, Validity};
use crate::task::{Blocked, Progress, read_or_prefetch};
use crate::view::{View, WriteSet, append_write};
use bytes::Bytes;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataResponse, TransactionHandle, TransactionId};
use hearthdb_protocol::service::{ProposalId, WritePressure};
use hearthdb_query::is_data_key;

impl ServingCopy {
    pub(super) fn commit_transaction(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        handle: TransactionHandle,
        statement_count: u32,
        progress: &mut Progress,
    ) -> Result<Answer, Blocked> {
        let open = self.find_transaction(id, handle);
        let Some(open) = open.filter(|open| open.statement_count == statement_count && !open.is_running) else {
            return self.recover_outcome(shard, id, handle);
        };
        self.wait_until_writable(shard, progress)?;
        if self.retry_queues.should_delay_commit(id.session, &open.footprint.writes, shard.now) {
            return Err(Blocked::Wait);
        }
        // Without concurrent commits, the transaction's snapshot is still the newest state.
        let is_current = !self.versions.has_commits_after(&open.pin);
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

        let transaction = self.transactions.remove(&id.session).expect("the transaction was found above");
        let writes = match repair {
            Repair::NotNeeded => transaction.footprint.writes,
            Repair::Succeeded(writes) => writes,
            Repair::Failed(conflict) => {
                return Ok(Answer::Now(self.report_conflict(shard, id.session, &view, conflict), Validity::Permanent));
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

    /// Every path to `propose_writes` passes through here, in the same call.
    pub(super) fn wait_until_writable(&self, shard: &Shard<'_>, progress: &Progress) -> Result<(), Blocked> {
        let has_priority =
            progress.finished.as_ref().is_some_and(|(_, reservation)| reservation.write_priority.is_some());
        if self.is_frozen
            || (self.write_priority.strong_count() > 0 && !has_priority)
            || shard.context.get_write_pressure() == WritePressure::Overloaded
        {
            return Err(Blocked::Wait);
        }
        Ok(())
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

    pub(super) fn propose_writes(&mut self, shard: &mut Shard<'_>, writes: WriteSet) -> ProposalId {
        assert!(!self.is_frozen, "write to a frozen copy: database={}", shard.database.0);
        let proposal = shard.propose(|batch| {
            for (key, value) in writes.iter() {
                append_write(batch, self.identity.keyspace, key, value.as_ref());
            }
        });
        if let Some(changes) = &mut self.captured_changes {
            changes.insert_all(&writes);
        }
        self.size_headroom_bytes = self.size_headroom_bytes.saturating_sub(writes.get_size_bytes() as u64);
        self.retry_queues.record_commit(&writes, proposal);
        self.versions.add_commit(proposal, writes);
        proposal
    }
}
