//! Gives each commit its time and its position in the change history, and serves the reads of change streams.

use super::statement::{Executor, build_program, take_finished_statement};
use super::{HandlerResult, ServingCopy};
use crate::execution::{ProgramKind, ReadWriteSet};
use crate::shard::{Shard, Validity};
use crate::state::record::DatabaseRecord;
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, Reservation, read_or_prefetch};
use crate::watchers::{Watcher, build_batch_response};
use bytes::Bytes;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::data::{DataOperation, DataRequest, DataResponse, Statement, TransactionId};
use hearthdb_protocol::service::{Caller, ProposalId};
use hearthdb_query::{ChangeBatch, HISTORY_HEAD_KEY, HistoryHead, Maintenance, UnsealedCommit};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use std::time::Duration;

/// A waiting read does not keep a larger command.
const MAX_RETAINED_COMMAND_BYTES: usize = 8 << 10;
/// A read that has requested the start of recording repeats that request after this time, in case it was lost.
const RECORDING_START_TIMEOUT: Duration = Duration::from_millis(200);

/// Maps the id of a dropped database that had a history to its last position. Like its record, the row is never deleted.
const HISTORY_END_KEYSPACE: KeyspaceId = KeyspaceId(5);

pub(crate) fn write_history_end(batch: &mut WriteBatch, database: DatabaseId, history_end: &[u8]) {
    batch.put(HISTORY_END_KEYSPACE, &DatabaseRecord::build_key(database), history_end);
}

/// Returns the response to a stream's read of a dropped database.
pub(crate) fn build_drop_response(shard: &mut Shard<'_>) -> Result<DataResponse, Blocked> {
    let (snapshot, key) = (shard.context.get_snapshot(HISTORY_END_KEYSPACE), DatabaseRecord::build_key(shard.database));
    let history_end = read_or_prefetch(&snapshot, move |snapshot, mode| snapshot.get(&key, mode))?;
    Ok(DataResponse::Dropped { history_end: history_end.unwrap_or_default() })
}

pub(super) struct ChangeHistory {
    /// That of the latest commit since the database became active, and before it a time that no commit exceeds.
    commit_time: CommitTime,
    /// The latest recorded commit since the activation. No transaction's snapshot precedes that, so either this
    /// or the head in that snapshot is the newest one, and no commit has to read it.
    head: Option<Box<HistoryHead>>,
    /// That of the latest move attempt that has frozen writes.
    seal_time: CommitTime,
}

impl ChangeHistory {
    pub fn new(commit_time: CommitTime) -> Self {
        Self { commit_time, head: None, seal_time: CommitTime::default() }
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
        let (time, unix_time_ms) = shard.allocate_commit_time();
        let previous_time = std::mem::replace(&mut self.commit_time, time);
        let Some(Some(draft)) = writes.get(HISTORY_HEAD_KEY) else {
            return CommitStamp { unix_time_ms, has_events: false, should_trim: false };
        };
        let mut commit = UnsealedCommit::decode_write(draft).expect("a statement writes the head only with a draft");
        commit.set_previous_time(previous_time);
        transaction.inspect(|id| commit.set_transaction(id.session.0, id.number));
        let sealed = commit.seal_commit(self.head.as_deref(), time, shard.resources.limits.get_max_history_bytes());
        sealed.rows.into_iter().for_each(|(key, value)| drop(writes.insert(key, Some(value))));
        (self.commit_time, **self.head.get_or_insert_default()) = (sealed.head.get_time(), sealed.head);
        // Only a quorum override can leave a head ahead of the shard's clock.
        shard.state.commit_clock.advance_past(self.commit_time);
        CommitStamp { unix_time_ms, has_events: true, should_trim: sealed.should_trim }
    }
}

#[must_use]
pub(super) struct CommitStamp {
    pub unix_time_ms: i64,
    has_events: bool,
    should_trim: bool,
}

impl CommitStamp {
    pub fn record_proposal(self, shard: &mut Shard<'_>, proposal: ProposalId, executor: &mut Executor) {
        if self.has_events {
            shard.state.watchers.wake_when_applied(shard.database, proposal);
        }
        if self.should_trim {
            executor.add_maintenance(Maintenance::Continue);
        }
    }
}

impl ServingCopy {
    pub fn set_seal_time(&mut self, time: CommitTime) {
        self.change_history.seal_time = time;
    }

    /// Returns the time above which the target of the move continues, while writes are frozen.
    pub fn get_seal_time(&self) -> Option<CommitTime> {
        self.is_frozen.then_some(self.change_history.seal_time)
    }

    /// Returns whether the statements of `writes` must run again for the feed. A commit whose parts are in the log cannot.
    pub(super) fn must_capture_again(&self, shard: &Shard<'_>, writes: &WriteSet) -> bool {
        shard.state.feed.lacks_events(self.get_name(), &writes.feed_events)
            && self.write_priority.get_appended_part_count() == 0
    }

    /// Returns a time such that every commit that the applied state lacks has this time or a later one.
    pub(super) fn get_read_time(&self, shard: &mut Shard<'_>, unix_time_ms: i64) -> CommitTime {
        let time = shard.state.commit_clock.get_read_time(unix_time_ms);
        // The target of the move continues from the time of the seal, while this shard's clock advances.
        if self.is_frozen { time.min(self.change_history.commit_time.get_successor()) } else { time }
    }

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
                let mut program = build_program(shard, &self.executor, kind, &statement.command, statement.cursor_id);
                program.schema.max_expiry_time_ms = Some(shard.context.get_expiry_time_ms());
                progress.timer.operation_time = self.get_read_time(shard, program.now_ms);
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
