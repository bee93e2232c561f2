//! One attempt of the source to bring the target's copy to the prepared state.

use super::extend_checksum;
use super::link_check::{LinkCheck, MAX_STEADY_ROUND_TRIP, start_probe};
use super::queue::QueuePosition;
use super::write_pause::PauseSchedule;
use crate::resources::{Charge, MoveAccounts};
use crate::scheduler::TaskScheduler;
use crate::serving::{REVOCATION_REASON, ServingCopy};
use crate::shard::{JobContinuation, Shard};
use bytes::Bytes;
use hearthdb_base::adaptive_window::AdaptiveWindow;
use hearthdb_base::{Instant, Job, JobClass, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::transfer::{AttemptId, TransferPart, TransferRequest, TransferResponse, TransferSeal};
use hearthdb_storage::{ExportChunk, ReadError, Snapshot};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// The longest write pause that a slow or failed target can cause.
const FREEZE_TIMEOUT: Duration = Duration::from_secs(1);
const PART_TIMEOUT: Duration = Duration::from_secs(20);
/// A quarter of the target's `ABANDON_TIMEOUT`.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// The delay after `Busy` is the part's age within these bounds, so it doubles.
const MIN_BUSY_DELAY: Duration = Duration::from_millis(50);
const MAX_BUSY_DELAY: Duration = Duration::from_secs(1);
/// How often an attempt checks whether the transactions that have written have ended.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How often an attempt checks whether the worker has bandwidth for it.
const BANDWIDTH_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Also the most that remains to be sent when writes freeze, unless they outpace the copy.
const PART_BYTES: usize = 256 << 10;
/// A chunk grows to this many times `PART_BYTES`, which saves jobs, messages and repeated reads of its tables.
const MAX_CHUNK_SCALE: usize = 4;
/// It grows only as far as the window holds this many chunks.
const MIN_LARGE_CHUNK_COUNT: usize = 4;
/// Per attempt. The target stores one segment while the next one arrives.
const MAX_PARTS_IN_FLIGHT: usize = 32;
/// One round of changes has at most this many parts.
const MAX_CHANGE_PART_COUNT: usize = 24;
/// A window below `PART_BYTES` also limits the size of a chunk, so that a slow link's queue stays short.
const MIN_WINDOW_BYTES: usize = 32 << 10;
/// Limits the rate of all moves from one worker to one region to this much per round trip.
const MAX_WORKER_BYTES_IN_FLIGHT: usize = 32 << 20;
/// Fewer bytes are in flight if parts wait for longer than this, so that a slow link does not cause `PART_TIMEOUT`.
const MAX_PART_QUEUE_DELAY: Duration = Duration::from_millis(1500);
/// After this long on changes alone, writes freeze with up to `MAX_SEAL_BYTES` left to send, unless that shrinks.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SEAL_BYTES: usize = 16 << 20;
/// An attempt fails if its unsent changes exceed `MAX_SEAL_BYTES` and have not shrunk for this long.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The changes have shrunk if they are smaller by this much, or by a tenth.
const MIN_PROGRESS_BYTES: usize = 1 << 20;
/// An attempt fails if its unsent changes grow beyond this.
const MAX_CHANGE_BYTES: usize = 256 << 20;

pub(crate) fn create_transfer_window() -> AdaptiveWindow {
    AdaptiveWindow::new(PART_BYTES, MIN_WINDOW_BYTES..=MAX_WORKER_BYTES_IN_FLIGHT, MAX_PART_QUEUE_DELAY)
}

pub(super) type ExportResult = Result<ExportChunk, ReadError>;

pub(super) enum AttemptFailure {
    Export(ReadError),
    SnapshotRevoked,
    TargetBusy,
    Rejected,
    TargetUnreachable,
    NoConvergence,
    FreezeTimeout,
    InUse,
    LaggingReplica,
    /// The target would have to continue above times that a wrong clock has given.
    ClockLead {
        lead_ms: i64,
    },
}

impl fmt::Display for AttemptFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Export(error) => error.fmt(formatter),
            Self::SnapshotRevoked => formatter.write_str(REVOCATION_REASON),
            Self::TargetBusy => formatter.write_str("the target is overloaded or its disk is full"),
            Self::Rejected => formatter.write_str("the target rejected the copy, for example after a leader change"),
            Self::TargetUnreachable => formatter.write_str("the target is unreachable"),
            Self::ClockLead { lead_ms } => write!(
                formatter,
                "a wrong clock has advanced the source's commit times, which lead by {} s and would spread to the target",
                lead_ms / 1000
            ),
            Self::InUse => formatter.write_str("a transaction or a cursor is open"),
            Self::LaggingReplica => formatter.write_str("a replica of the source lags or is down"),
            Self::NoConvergence => formatter.write_str("the database is written faster than it can be copied"),
            Self::FreezeTimeout => write!(formatter, "the target did not prepare its copy within {FREEZE_TIMEOUT:?}"),
        }
    }
}

enum Phase {
    /// `reservation` is present while a job exports the chunk at `position`.
    Snapshot {
        snapshot: Arc<dyn Snapshot>,
        position: Option<Bytes>,
        reservation: Option<Charge>,
        /// Present while the next chunk waits for the window.
        window_position: Option<QueuePosition>,
        _queue_position: QueuePosition,
    },
    Changes {
        started_at: Instant,
        /// The size of the unsent changes when they last shrank, and when that was.
        last_progress: (usize, Instant),
    },
    Frozen {
        deadline: Instant,
    },
}

enum Delivery {
    Sent(CallId),
    RetryAt(Instant),
}

struct UnconfirmedPart {
    request: TransferRequest,
    delivery: Delivery,
    created_at: Instant,
    size_bytes: usize,
    _bandwidth: Charge,
}

pub(super) enum AttemptStatus {
    /// `deadline` is when the attempt must advance even without a response.
    Running {
        deadline: Option<Instant>,
    },
    Prepared,
}

pub(super) struct Attempt {
    pub id: AttemptId,
    /// The home that the attempt prepares.
    pub home: Home,
    /// Until the first part is built.
    name: Option<String>,
    phase: Phase,
    unconfirmed_parts: Vec<UnconfirmedPart>,
    next_part_index: u32,
    next_heartbeat_at: Instant,
    checksum: u32,
    failure: Option<AttemptFailure>,
    link_check: LinkCheck,
    pause_schedule: PauseSchedule,
    accounts: MoveAccounts,
    _count: Charge,
}

/// A decision that was lost in a quorum override may have revealed an epoch, and a request for that epoch would
/// activate an undecided copy. So each override adds one to the step.
pub(crate) fn compute_next_epoch(epoch: u64, override_count: usize) -> u64 {
    epoch + 1 + override_count as u64
}

impl Attempt {
    pub fn start(
        shard: &mut Shard<'_>,
        copy: &mut ServingCopy,
        id: AttemptId,
        target: ShardId,
        queue_position: QueuePosition,
        has_snapshot_priority: bool,
        failed_drain_count: u32,
    ) -> Self {
        // The response is ignored. The call opens the connection that the seal will use, before writes are frozen.
        start_probe(shard, target);
        let accounts = shard.resources.get_move_accounts(target.region);
        let snapshot = copy.start_change_capture(shard);
        if has_snapshot_priority {
            snapshot.raise_priority();
        }
        Self {
            id,
            home: Home {
                shard: target,
                epoch: compute_next_epoch(copy.get_epoch(), shard.context.list_quorum_overrides().len()),
            },
            name: Some(copy.get_name().to_owned()),
            phase: Phase::Snapshot {
                snapshot,
                position: None,
                reservation: None,
                window_position: None,
                _queue_position: queue_position,
            },
            unconfirmed_parts: Vec::new(),
            next_part_index: 0,
            next_heartbeat_at: shard.now + HEARTBEAT_INTERVAL,
            checksum: 0,
            failure: None,
            link_check: LinkCheck::default(),
            pause_schedule: PauseSchedule::new(failed_drain_count),
            _count: accounts.attempts.add_charge(1),
            accounts,
        }
    }

    pub fn get_failed_drain_count(&self) -> u32 {
        self.pause_schedule.get_failed_drain_count()
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self.phase, Phase::Frozen { .. })
    }

    pub fn handle_export(&mut self, shard: &mut Shard<'_>, result: ExportResult) {
        let chunk = match result {
            Ok(chunk) => chunk,
            Err(_) if matches!(&self.phase, Phase::Snapshot { snapshot, .. } if snapshot.is_revoked()) => {
                return self.failure = Some(AttemptFailure::SnapshotRevoked);
            }
            Err(error) => return self.failure = Some(AttemptFailure::Export(error)),
        };
        let is_last_chunk = chunk.next_position.is_none();
        match (&mut self.phase, chunk.next_position) {
            (Phase::Snapshot { position, reservation, .. }, next_position @ Some(_)) => {
                (*position, *reservation) = (next_position, None);
            }
            _ => self.phase = Phase::Changes { started_at: shard.now, last_progress: (usize::MAX, shard.now) },
        }
        let (size_bytes, name) = (chunk.data.len(), self.name.take());
        self.add_part(
            shard,
            size_bytes,
            TransferPart { name, chunk: Some(chunk.data), is_last_chunk, ..TransferPart::default() },
        );
    }

    pub fn handle_response(&mut self, call: CallId, result: Result<Response, CallError>, now: Instant) {
        if self.link_check.handle_response(call, &self.accounts, now) {
            return self.failure = result.err().map(|_| AttemptFailure::TargetUnreachable);
        }
        let is_match = |part: &UnconfirmedPart| matches!(part.delivery, Delivery::Sent(sent) if sent == call);
        let Some(index) = self.unconfirmed_parts.iter().position(is_match) else { return };
        let UnconfirmedPart { created_at, size_bytes, .. } = self.unconfirmed_parts[index];
        let age = now - created_at;
        self.link_check.record_part(age);
        if age >= PART_TIMEOUT || matches!(result, Ok(Response::Transfer(TransferResponse::Stored))) {
            let in_flight_bytes = self.accounts.transfer_bytes.get_total();
            self.accounts.window.borrow_mut().record_acknowledgement(size_bytes, in_flight_bytes, age);
        }
        match result {
            Ok(Response::Transfer(TransferResponse::Stored)) => drop(self.unconfirmed_parts.remove(index)),
            Ok(Response::Transfer(TransferResponse::Busy)) if age < PART_TIMEOUT => {
                self.unconfirmed_parts[index].delivery =
                    Delivery::RetryAt(now + age.clamp(MIN_BUSY_DELAY, MAX_BUSY_DELAY));
            }
            Ok(Response::Transfer(TransferResponse::Busy)) => {
                self.failure = Some(AttemptFailure::TargetBusy);
            }
            Ok(_) => self.failure = Some(AttemptFailure::Rejected),
            Err(_) => self.failure = Some(AttemptFailure::TargetUnreachable),
        }
    }

    /// Sends what is due. An error ends the attempt.
    pub fn advance(
        &mut self,
        shard: &mut Shard<'_>,
        copy: &mut ServingCopy,
        scheduler: &TaskScheduler,
    ) -> Result<AttemptStatus, AttemptFailure> {
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        if copy.get_captured_changes().get_size_bytes() > MAX_CHANGE_BYTES {
            return Err(AttemptFailure::NoConvergence);
        }
        let mut deadline = None;
        match &mut self.phase {
            Phase::Snapshot { snapshot, position, reservation: reservation @ None, window_position, .. }
                if self.unconfirmed_parts.len() < MAX_PARTS_IN_FLIGHT =>
            {
                let window_bytes = self.accounts.window.borrow().get_size_bytes();
                // Otherwise the copy that receives a response would always take the capacity that it frees.
                let waiter = window_position.get_or_insert_with(|| self.accounts.window_queue.add_move());
                if self.accounts.transfer_bytes.get_total() + waiter.count_earlier_moves() * PART_BYTES < window_bytes {
                    *window_position = None;
                    let scale = (window_bytes / (MIN_LARGE_CHUNK_COUNT * PART_BYTES)).clamp(1, MAX_CHUNK_SCALE);
                    *reservation = Some(self.accounts.transfer_bytes.add_charge(PART_BYTES * scale));
                    let (snapshot, position) = (snapshot.clone(), position.take());
                    let sizes = shard.context.get_segment_context().map(|context| context.get_move_sizes());
                    let chunk_bytes =
                        sizes.map_or(PART_BYTES, |sizes| sizes.chunk_bytes).min(PART_BYTES).min(window_bytes) * scale;
                    let export = move || -> ExportResult { snapshot.export_chunk(position, chunk_bytes) };
                    shard.spawn_job(Job::new(JobClass::Background, export), JobContinuation::Export(self.id));
                } else {
                    deadline = Some(shard.now + BANDWIDTH_POLL_INTERVAL);
                }
            }
            Phase::Snapshot { .. } => {}
            Phase::Changes { .. } if copy.get_drain_deadline().is_some_and(|deadline| shard.now >= deadline) => {
                if self.can_seal_behind_parts(copy, shard.now) {
                    self.send_seal(shard, copy);
                } else {
                    self.pause_schedule.record_failed_drain(shard.now);
                    copy.end_drain();
                    deadline = Some(shard.now + DRAIN_POLL_INTERVAL);
                }
            }
            Phase::Changes { .. } if !self.unconfirmed_parts.is_empty() => {}
            &mut Phase::Changes { started_at, ref mut last_progress } => {
                let change_bytes = copy.get_captured_changes().get_size_bytes();
                let has_shrunk = change_bytes + MIN_PROGRESS_BYTES.min(last_progress.0 / 10) <= last_progress.0;
                if has_shrunk {
                    *last_progress = (change_bytes, shard.now);
                } else if change_bytes > MAX_SEAL_BYTES && shard.now - last_progress.1 >= CONVERGENCE_TIMEOUT {
                    return Err(AttemptFailure::NoConvergence);
                }
                let is_catching_up = has_shrunk || shard.now - started_at < CATCH_UP_TIMEOUT;
                let max_seal_bytes = if is_catching_up { PART_BYTES } else { MAX_SEAL_BYTES };
                let is_draining = copy.get_drain_deadline().is_some();
                if change_bytes > max_seal_bytes {
                    self.send_changes(shard, copy);
                } else if !is_draining && !self.link_check.check_link(shard, self.home.shard) {
                    // The response to its probe advances the attempt.
                } else if (is_draining
                    || self.pause_schedule.try_start_pause(scheduler.find_oldest_held_write(), shard.now))
                    && ((self.pause_schedule.must_skip_drain() && !copy.is_rebalancing)
                        || copy.try_drain_for_move(self.pause_schedule.must_hold_writes(), shard.now))
                {
                    self.send_seal(shard, copy);
                } else if change_bytes > PART_BYTES {
                    self.send_changes(shard, copy);
                } else {
                    deadline = Some(shard.now + DRAIN_POLL_INTERVAL);
                }
            }
            Phase::Frozen { .. } if self.unconfirmed_parts.is_empty() => return Ok(AttemptStatus::Prepared),
            Phase::Frozen { deadline } if shard.now >= *deadline => {
                if copy.get_drain_deadline().is_some() {
                    self.pause_schedule.record_failed_drain(shard.now);
                }
                return Err(AttemptFailure::FreezeTimeout);
            }
            Phase::Frozen { .. } => {}
        }
        let pause_deadline = match self.phase {
            Phase::Frozen { deadline } => Some(deadline),
            _ => copy.get_drain_deadline(),
        };
        self.send_heartbeat(shard);
        let deadline = [deadline, pause_deadline, self.send_parts(shard)].into_iter().flatten().min();
        Ok(AttemptStatus::Running { deadline })
    }

    /// Returns whether the target can be expected to store the unconfirmed parts and the seal within `FREEZE_TIMEOUT`.
    fn can_seal_behind_parts(&self, copy: &mut ServingCopy, now: Instant) -> bool {
        let parts = &self.unconfirmed_parts;
        let unconfirmed_bytes: usize = parts.iter().map(|part| part.size_bytes).sum();
        unconfirmed_bytes + copy.get_captured_changes().get_size_bytes() <= MAX_SEAL_BYTES
            && parts.iter().all(|part| now - part.created_at < MAX_STEADY_ROUND_TRIP)
    }

    /// Keeps the target from deleting the copy while the attempt waits for bandwidth. The request repeats part 0
    /// without its contents. No target stores it, because a copy begins only with a part that has a name.
    fn send_heartbeat(&mut self, shard: &mut Shard<'_>) {
        if self.next_part_index > 0 && shard.now >= self.next_heartbeat_at {
            self.next_heartbeat_at = shard.now + HEARTBEAT_INTERVAL;
            let (database, part) = (shard.database, TransferPart::default());
            let request = TransferRequest { database, attempt: self.id, part_index: 0, part };
            shard.context.start_call(self.home.shard, Request::Transfer(request), HEARTBEAT_INTERVAL);
        }
    }

    /// Sends one round of the captured changes.
    fn send_changes(&mut self, shard: &mut Shard<'_>, copy: &mut ServingCopy) {
        let changes = copy.get_captured_changes();
        while !changes.is_empty() && self.unconfirmed_parts.len() < MAX_CHANGE_PART_COUNT {
            let part = TransferPart { changes: changes.remove_first(PART_BYTES), ..TransferPart::default() };
            self.add_part(shard, PART_BYTES, part);
        }
    }

    /// A pause starts only after the target has confirmed every earlier part, so an unreachable target never causes one.
    fn send_seal(&mut self, shard: &mut Shard<'_>, copy: &mut ServingCopy) {
        let changes = copy.get_captured_changes();
        let change_bytes = changes.get_size_bytes();
        let mut part = TransferPart { changes: changes.remove_first(change_bytes), ..TransferPart::default() };
        let checksum = extend_checksum(self.checksum, &part);
        // The archive's stream ends at the seal, and the next time of a quiet shard lags the wall clock.
        shard.state.commit_clock.get_read_time(shard.context.get_unix_time_ms());
        let time = shard.state.commit_clock.get_next_time();
        part.seal =
            Some(Box::new(TransferSeal { epoch: self.home.epoch, checksum, time, source: shard.context.get_shard() }));
        copy.freeze_writes();
        copy.set_seal_time(time);
        let latest_start = copy.get_drain_deadline().map_or(shard.now, |deadline| deadline.min(shard.now));
        self.phase = Phase::Frozen { deadline: latest_start + FREEZE_TIMEOUT };
        self.add_part(shard, change_bytes, part);
    }

    fn add_part(&mut self, shard: &mut Shard<'_>, size_bytes: usize, part: TransferPart) {
        self.checksum = extend_checksum(self.checksum, &part);
        self.unconfirmed_parts.push(UnconfirmedPart {
            request: TransferRequest {
                database: shard.database,
                attempt: self.id,
                part_index: self.next_part_index,
                part,
            },
            delivery: Delivery::RetryAt(shard.now),
            created_at: shard.now,
            size_bytes,
            _bandwidth: self.accounts.transfer_bytes.add_charge(size_bytes),
        });
        self.next_part_index += 1;
    }

    /// Sends parts in order, up to the first one that is not due, and returns when that one is.
    fn send_parts(&mut self, shard: &mut Shard<'_>) -> Option<Instant> {
        for part in &mut self.unconfirmed_parts {
            match part.delivery {
                Delivery::Sent(_) => {}
                Delivery::RetryAt(time) if shard.now < time => return Some(time),
                Delivery::RetryAt(_) => {
                    let call = shard.context.start_call(
                        self.home.shard,
                        Request::Transfer(part.request.clone()),
                        PART_TIMEOUT,
                    );
                    shard.state.calls.insert(call, shard.database);
                    part.delivery = Delivery::Sent(call);
                }
            }
        }
        None
    }
}
