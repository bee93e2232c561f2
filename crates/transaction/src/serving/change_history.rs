//! Gives each commit its time and its position in the change history, and serves the reads of change streams.

use super::statement::{Executor, build_program, take_finished_statement};
use super::{HandlerResult, ServingCopy};
use crate::execution::{ProgramKind, ReadWriteSet};
use crate::shard::{Shard, Validity};
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, Reservation};
use crate::watchers::{Watcher, build_batch_response};
use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_protocol::data::{DataOperation, DataRequest, Statement, TransactionId};
use hearthdb_protocol::service::{Caller, ProposalId};
use hearthdb_query::{ChangeBatch, HISTORY_HEAD_KEY, HistoryHead, Maintenance, UnsealedCommit};
use std::time::Duration;

/// A waiting read does not keep a larger command.
const MAX_RETAINED_COMMAND_BYTES: usize = 8 << 10;
/// A read that has requested the start of recording repeats that request after this time, in case it was lost.
const RECORDING_START_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct ChangeHistory {
    /// That of the latest commit since the database became active, and before it a time that no commit exceeds.
    commit_time: CommitTime,
    /// The latest recorded commit since the activation. No transaction's snapshot precedes that, so either this
    /// or the head in that snapshot is the newest one, and no commit has to read it.
    head: Option<Box<HistoryHead>>,
}

impl ChangeHistory {
    pub fn new(commit_time: CommitTime) -> Self {
        Self { commit_time, head: None }
    }

    pub fn get_commit_time(&self) -> CommitTime {
        self.commit_time
    }

    /// Must directly precede the proposal of `writes`.
    pub fn stamp_commit(
        &mut self,
        shard: &mut Shard<'_>,
        writes: &mut WriteSet,
        transaction: Option<TransactionId>,
    ) -> CommitStamp {
        let clock_time = shard.state.commit_clock.allocate_commit_time(shard.context.get_unix_time_ms());
        let time = clock_time.max(self.commit_time.get_successor());
        let previous_time = std::mem::replace(&mut self.commit_time, time);
        let Some(Some(draft)) = writes.get(HISTORY_HEAD_KEY) else {
            return CommitStamp { clock_time, has_events: false, should_trim: false };
        };
        let mut commit = UnsealedCommit::decode_write(draft).expect("a statement writes the head only with a draft");
        commit.set_previous_time(previous_time);
        transaction.inspect(|id| commit.set_transaction(id.session.0, id.number));
        let sealed = commit.seal_commit(self.head.as_deref(), time, shard.resources.limits.get_max_history_bytes());
        sealed.rows.into_iter().for_each(|(key, value)| drop(writes.insert(key, Some(value))));
        (self.commit_time, **self.head.get_or_insert_default()) = (sealed.head.get_time(), sealed.head);
        CommitStamp { clock_time, has_events: true, should_trim: sealed.should_trim }
    }
}

#[must_use]
pub(super) struct CommitStamp {
    /// The commit's time, or less if its database is ahead of the shard's clock.
    clock_time: CommitTime,
    has_events: bool,
    should_trim: bool,
}

impl CommitStamp {
    pub fn record_proposal(self, shard: &mut Shard<'_>, proposal: ProposalId, executor: &mut Executor) {
        shard.state.commit_clock.record_proposal(proposal, self.clock_time);
        if self.has_events {
            shard.state.watchers.wake_when_applied(shard.database, proposal);
        }
        if self.should_trim {
            executor.add_maintenance(Maintenance::Continue);
        }
    }
}

impl ServingCopy {
    /// Reads the applied state, so no client sees an event of a commit that can still be lost.
    pub(super) fn read_changes(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        (statement, request): (&Statement, &Bytes),
        wait_ms: u32,
        progress: &mut Progress,
    ) -> Result<HandlerResult, Blocked> {
        let (output, may_have_missed_commit) = match take_finished_statement(progress)? {
            Some(finished) => (finished.output, self.versions.has_commits_after(&finished.reservation.pin)),
            None => {
                let view = match is_planted(PlantedBug::StreamOfPendingCommits) {
                    true => self.get_newest_view(shard),
                    false => self.get_applied_view(shard),
                };
                let kind = ProgramKind::ReadChanges(request.clone());
                let mut program = build_program(shard, kind, &statement.command, statement.cursor_id);
                program.schema.max_expiry_time_ms = Some(shard.context.get_expiry_time_ms());
                progress.timer.operation_time = shard.state.commit_clock.get_read_time(program.now_ms);
                let reserve = || Reservation { pin: self.versions.pin_applied_state(), has_write_priority: false };
                (self.executor.run_program(shard, &view, &program, &mut ReadWriteSet::default(), reserve)?, false)
            }
        };
        let reply = Bytes::from(output.reply);
        let wait = match ChangeBatch::decode_output(&reply) {
            Ok((batch, _)) if may_have_missed_commit || !batch.awaits_commit() => Duration::ZERO,
            Ok((batch, _)) if batch.position.is_none() => RECORDING_START_TIMEOUT,
            Ok(_) => Duration::from_millis(wait_ms.into()),
            Err(_) => Duration::ZERO,
        };
        if wait.is_zero() {
            return Ok(HandlerResult::Respond(build_batch_response(reply), Validity::CurrentTerm));
        }
        let is_retained = statement.command.len() <= MAX_RETAINED_COMMAND_BYTES;
        let request = is_retained.then(|| {
            // A slice would keep the whole buffer of its connection.
            let [command, origin, request] =
                [&statement.command, &statement.origin, request].map(|bytes| Bytes::copy_from_slice(bytes));
            let statement = Statement { command, origin, ..statement.clone() };
            let operation = DataOperation::ReadChanges { statement, request, wait_ms: 0 };
            DataRequest { database: shard.database, epoch: self.identity.epoch, operation }
        });
        let memory_bytes = size_of::<Watcher>() + reply.len() + if is_retained { statement.command.len() } else { 0 };
        let _memory = shard.resources.transaction_bytes.add_charge(memory_bytes);
        let watcher = Watcher { deadline: shard.now + wait, empty_batch: reply, request, _memory };
        shard.state.watchers.add_watcher(shard.context, shard.database, caller, watcher);
        Ok(HandlerResult::NoResponse)
    }
}
