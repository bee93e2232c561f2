//! Runs attempts at the source shard for as long as the catalog requests a move, and decides the move.

use super::attempt::{Attempt, AttemptFailure, AttemptStatus, ExportResult};
use super::full_replication::{FullReplication, ReplicationStatus};
use super::queue::QueuePosition;
use crate::commit_clock::CEILING_LEAD_MS;
use crate::serving::MAX_REVOCATION_COUNT;
use crate::shard::{Shard, Validity};
use crate::state::database::Database;
use crate::state::record::DatabaseRecord;
use hearthdb_base::{Instant, JobOutput, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Rejection;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::service::{CallError, Caller};
use hearthdb_protocol::transfer::AttemptId;
use std::time::Duration;

/// An undecided `Move` request receives `Moving` after this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// No new attempt starts if the catalog has sent no request for this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Arrivals from a leader whose clock is ahead renew a lead of up to this, so a move waits for it only once.
const MAX_RENEWED_LEAD_MS: i64 = 1200;
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Writes run at least this long between two attempts. The delay doubles up to `MAX_BACKOFF`.
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// From this age on, a move whose target accepts nothing is reported as blocked.
const TARGET_TIMEOUT: Duration = Duration::from_secs(3);
/// So is a move of which this many attempts could not catch up with the database's writes.
const MAX_LAGGING_ATTEMPT_COUNT: u32 = 3;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A queued move checks its position after this long for each move that it waits for.
const QUEUE_POLL_STEP: Duration = Duration::from_millis(1);

pub(crate) struct OutgoingMove {
    move_id: MoveId,
    source_epoch: u64,
    target: ShardId,
    /// The target is in the same region.
    is_rebalancing: bool,
    /// Of the record that names the target of a rebalancing move.
    record_replication: Option<FullReplication>,
    /// The catalog's outstanding request.
    caller: Option<Caller>,
    requested_at: Instant,
    /// Since when the move has waited for a lead of at most `MAX_RENEWED_LEAD_MS`.
    lead_wait_start_time: Option<Instant>,
    /// Present while the next attempt waits for other moves.
    queue_position: Option<QueuePosition>,
    attempt: Option<Attempt>,
    /// Above every attempt that has failed or belongs to an earlier leader, and below every other.
    attempt_bound: AttemptId,
    /// When the attempt must advance, or the next one may start.
    deadline: Instant,
    backoff: Duration,
    started_at: Instant,
    lagging_attempt_count: u32,
    /// Of the attempts that have ended. See `PauseSchedule`.
    failed_drain_count: u32,
    /// The attempts that have lost their snapshot.
    revocation_count: u8,
    last_failure: Option<String>,
    /// The error for a client that waits for the move, until it has been reported.
    blocking_error: Option<Rejection>,
}

fn allocate_attempt_id(shard: &mut Shard<'_>, move_id: MoveId) -> AttemptId {
    AttemptId { move_id, source_term: shard.context.get_term(), serial: shard.allocate_serial() }
}

impl OutgoingMove {
    pub fn get_caller(&self) -> Option<Caller> {
        self.caller
    }

    pub fn get_deadline(&self) -> Instant {
        if self.caller.is_some() { self.deadline.min(self.requested_at + POLL_TIMEOUT) } else { self.deadline }
    }

    fn send_response(&mut self, shard: &mut Shard<'_>, response: LifecycleResponse) {
        if let Some(caller) = self.caller.take() {
            shard.send_response(caller, Response::Lifecycle(response), Validity::Permanent);
        }
    }

    fn record_failure(&mut self, failure: &AttemptFailure, now: Instant) {
        let code = match failure {
            AttemptFailure::InUse | AttemptFailure::LaggingReplica => Some(ErrorCode::ConflictingOperationInProgress),
            AttemptFailure::ClockLead { .. } => Some(ErrorCode::OperationFailed),
            AttemptFailure::SnapshotRevoked => {
                self.revocation_count = self.revocation_count.saturating_add(1);
                (self.revocation_count >= MAX_REVOCATION_COUNT).then_some(ErrorCode::ConflictingOperationInProgress)
            }
            // No client needs the move, and each further attempt may pause writes.
            _ if self.is_rebalancing => Some(ErrorCode::ConflictingOperationInProgress),
            AttemptFailure::Rejected => None,
            AttemptFailure::NoConvergence | AttemptFailure::FreezeTimeout => {
                self.lagging_attempt_count += 1;
                (self.lagging_attempt_count >= MAX_LAGGING_ATTEMPT_COUNT)
                    .then_some(ErrorCode::ConflictingOperationInProgress)
            }
            _ if now - self.started_at < TARGET_TIMEOUT => None,
            AttemptFailure::TargetBusy | AttemptFailure::TargetUnreachable => {
                Some(ErrorCode::FailedToSatisfyReadPreference)
            }
            AttemptFailure::Export(_) => Some(ErrorCode::OperationFailed),
        };
        self.blocking_error = code.map(|code| Rejection { code: code.get_number(), message: failure.to_string() });
        self.last_failure = Some(failure.to_string());
        self.deadline = now + self.backoff;
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
    }

    fn report_progress(&mut self, shard: &mut Shard<'_>) {
        if let Some(error) = self.blocking_error.take_if(|_| self.caller.is_some()) {
            return self.send_response(shard, LifecycleResponse::MoveBlocked(error));
        }
        let reason = match (&self.last_failure, &self.attempt) {
            (Some(failure), _) => format!("retrying, because {failure}"),
            (None, Some(_)) => "copying".into(),
            (None, None) => "queued behind other moves at the source".into(),
        };
        self.send_response(shard, LifecycleResponse::Moving { reason, attempt_bound: self.attempt_bound });
    }
}

impl Database {
    /// Starts or renews a move of the epoch that the shard serves.
    pub fn request_move(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        move_id: MoveId,
        source_epoch: u64,
        target: ShardId,
    ) {
        let running_move = self.outgoing.as_ref().map(|outgoing| outgoing.move_id);
        if move_id <= self.record.last_cancelled_move || Some(move_id) < running_move {
            // A catalog that has lost its cancellation still runs the move, and ends it on this response.
            return shard.send_response(caller, Response::Lifecycle(LifecycleResponse::NotHere), Validity::Permanent);
        }
        if Some(move_id) != running_move {
            self.end_move(shard);
        }
        let outgoing = self.outgoing.get_or_insert_with(|| {
            Box::new(OutgoingMove {
                move_id,
                source_epoch,
                target,
                is_rebalancing: target.region == shard.context.get_shard().region,
                record_replication: None,
                caller: None,
                requested_at: shard.now,
                lead_wait_start_time: None,
                queue_position: None,
                attempt: None,
                attempt_bound: allocate_attempt_id(shard, move_id),
                deadline: shard.now,
                backoff: MIN_BACKOFF,
                started_at: shard.now,
                lagging_attempt_count: 0,
                failed_drain_count: 0,
                revocation_count: 0,
                last_failure: None,
                blocking_error: None,
            })
        });
        if outgoing.caller != Some(caller) {
            outgoing.report_progress(shard);
            (outgoing.caller, outgoing.requested_at) = (Some(caller), shard.now);
        }
        self.advance_move(shard);
    }

    pub fn handle_export(&mut self, shard: &mut Shard<'_>, id: AttemptId, output: JobOutput) {
        if let Some(attempt) = self.get_attempt().filter(|attempt| attempt.id == id) {
            attempt.handle_export(shard, *output.downcast::<ExportResult>().expect("an export job returns a chunk"));
            self.advance_move(shard);
        }
    }

    pub fn handle_transfer_response(
        &mut self,
        shard: &mut Shard<'_>,
        call: CallId,
        result: Result<Response, CallError>,
    ) {
        if self.ownership_check.owns_call(call) {
            self.continue_ownership_check(shard, result);
        } else if self.unused_copy.owns_call(call) {
            self.handle_move_completion(shard, result);
        } else if let Some(attempt) = self.get_attempt() {
            attempt.handle_response(call, result, shard.now);
            self.advance_move(shard);
        }
    }

    pub fn advance_move(&mut self, shard: &mut Shard<'_>) {
        let outcome = self.outgoing.as_ref().and_then(|outgoing| self.get_move_outcome(shard, outgoing.source_epoch));
        let Some(outgoing) = &mut self.outgoing else { return };
        if shard.now - outgoing.requested_at >= POLL_TIMEOUT {
            outgoing.report_progress(shard);
        }
        if self.record_proposal.is_some() {
            // `handle_applied` continues the move.
            outgoing.deadline = outgoing.deadline.max(shard.now + QUEUE_POLL_INTERVAL);
        } else if let Some(outcome) = outcome {
            if let LifecycleResponse::Moved(home) = outcome {
                shard.resources.moves.increment(1);
                let operation = LifecycleOperation::Activate { epoch: home.epoch };
                let request = Request::Lifecycle(LifecycleRequest { database: shard.database, operation });
                shard.context.start_call(home.shard, request, ACTIVATION_TIMEOUT);
            }
            outgoing.send_response(shard, outcome);
            self.outgoing = None;
        } else if outgoing.move_id <= self.record.last_cancelled_move
            || (outgoing.attempt.is_none() && shard.now - outgoing.requested_at >= REQUEST_TIMEOUT)
        {
            self.end_move(shard);
        } else {
            self.advance_attempt(shard);
        }
    }

    fn advance_attempt(&mut self, shard: &mut Shard<'_>) {
        let (Some(outgoing), Some(copy)) = (&mut self.outgoing, &mut self.copy) else { return };
        let attempt = match &mut outgoing.attempt {
            Some(attempt) => attempt,
            None if shard.now < outgoing.deadline => return,
            None if shard.state.is_draining => {
                (outgoing.queue_position, outgoing.deadline) = (None, shard.now + QUEUE_POLL_INTERVAL);
                return;
            }
            attempt @ None => {
                // The target would inherit any lead. At a disputed time, the earlier clock may be the right one.
                let lead_ms = shard.state.commit_clock.get_next_time().to_unix_ms() - shard.context.get_unix_time_ms();
                let wait_start_time = outgoing.lead_wait_start_time.unwrap_or(shard.now);
                let is_renewed = lead_ms <= MAX_RENEWED_LEAD_MS
                    && (shard.now - wait_start_time).as_millis() as i64 > MAX_RENEWED_LEAD_MS;
                if lead_ms > CEILING_LEAD_MS && !is_renewed {
                    outgoing.lead_wait_start_time = (lead_ms <= MAX_RENEWED_LEAD_MS).then_some(wait_start_time);
                    outgoing.queue_position = None;
                    return match lead_ms > ShardTime::MAX_COMMIT_LEAD_MS {
                        true => outgoing.record_failure(&AttemptFailure::ClockLead { lead_ms }, shard.now),
                        false => outgoing.deadline = shard.now + QUEUE_POLL_INTERVAL,
                    };
                }
                if outgoing.is_rebalancing {
                    let rebalancing_move = Some((outgoing.move_id, outgoing.target));
                    if self.record.rebalancing_move != rebalancing_move {
                        return self.propose_record(shard, DatabaseRecord { rebalancing_move, ..self.record.clone() });
                    }
                    match outgoing
                        .record_replication
                        .get_or_insert_with(|| FullReplication::new(shard))
                        .get_status(shard)
                    {
                        ReplicationStatus::Complete => {}
                        ReplicationStatus::Pending { poll_time } => return outgoing.deadline = poll_time,
                        ReplicationStatus::TimedOut => {
                            outgoing.queue_position = None;
                            return outgoing.record_failure(&AttemptFailure::LaggingReplica, shard.now);
                        }
                    }
                }
                let accounts = shard.resources.get_move_accounts(outgoing.target.region);
                let position = outgoing.queue_position.take().unwrap_or_else(|| accounts.copy_queue.add_move());
                let earlier_count = position.count_blocking_copies(accounts.window.borrow().get_size_bytes());
                if earlier_count > 0 {
                    outgoing.deadline = shard.now + QUEUE_POLL_STEP * earlier_count as u32;
                    outgoing.queue_position = Some(position);
                    return;
                }
                let id = allocate_attempt_id(shard, outgoing.move_id);
                copy.is_rebalancing = outgoing.is_rebalancing;
                attempt.insert(Attempt::start(
                    shard,
                    copy,
                    id,
                    outgoing.target,
                    position,
                    outgoing.revocation_count > 0,
                    outgoing.failed_drain_count,
                ))
            }
        };
        let is_in_use = copy.prevents_rebalancing(shard.now);
        match if is_in_use { Err(AttemptFailure::InUse) } else { attempt.advance(shard, copy, &self.scheduler) } {
            Ok(AttemptStatus::Running { deadline }) => outgoing.deadline = deadline.unwrap_or(shard.now + POLL_TIMEOUT),
            Ok(AttemptStatus::Prepared) => {
                let mut record = self.record.clone();
                record.retire_copy(attempt.home);
                outgoing.attempt = None;
                self.propose_record(shard, record);
            }
            Err(failure) => {
                tracing::debug!(database = shard.database.0, %failure, "move attempt failed");
                shard.resources.failed_move_attempts.increment(1);
                outgoing.failed_drain_count = attempt.get_failed_drain_count();
                outgoing.record_failure(&failure, shard.now);
                outgoing.attempt_bound = allocate_attempt_id(shard, outgoing.move_id);
                self.abandon_attempt(shard);
            }
        }
    }

    fn get_attempt(&mut self) -> Option<&mut Attempt> {
        self.outgoing.as_mut()?.attempt.as_mut()
    }

    /// Resumes writes. If they were frozen, the log first records that the target's copy of the attempt is outdated.
    fn abandon_attempt(&mut self, shard: &mut Shard<'_>) {
        let attempt = self.outgoing.as_mut().and_then(|outgoing| outgoing.attempt.take());
        if let Some(attempt) = attempt.filter(Attempt::is_frozen) {
            self.propose_record(
                shard,
                DatabaseRecord { last_abandoned_attempt: Some(attempt.id), ..self.record.clone() },
            );
        }
        if let Some(copy) = &mut self.copy {
            copy.stop_change_capture();
        }
    }

    /// Abandons an undecided move.
    fn end_move(&mut self, shard: &mut Shard<'_>) {
        if let Some(outgoing) = &mut self.outgoing {
            outgoing.report_progress(shard);
            self.abandon_attempt(shard);
            self.outgoing = None;
        }
    }
}
