//! One attempt of the source to bring the target's copy to the prepared state.

use super::extend_checksum;
use super::queue::CopyTicket;
use crate::resources::Charge;
use crate::serving::ServingCopy;
use crate::shard::{JobContinuation, Shard};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::transfer::{
    AttemptId, TransferHeader, TransferPart, TransferRequest, TransferResponse, TransferSeal,
};
use hearthdb_storage::{ExportChunk, ReadError, ReadMode, Snapshot};
use std::sync::Arc;
use std::time::Duration;

/// The longest write pause that a slow or failed target can cause.
const FREEZE_TIMEOUT: Duration = Duration::from_secs(1);
const PART_TIMEOUT: Duration = Duration::from_secs(20);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(50);
/// An estimate that is too low costs nothing but a burst, because the excess is charged with the chunks.
const ESTIMATED_COMPRESSION_RATIO: u64 = 2;
/// The size of a part with changes. Also the most that remains to be sent when writes freeze, unless they outpace the copy.
const PART_BYTES: usize = 256 << 10;
const MAX_PARTS_IN_FLIGHT: usize = 16;
/// After this long on changes alone, writes freeze with up to `MAX_SEAL_BYTES` left to send.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SEAL_BYTES: usize = 16 << 20;
/// An attempt fails if its unsent changes grow beyond this.
const MAX_CHANGE_BYTES: usize = 256 << 20;

pub(super) enum AttemptJob {
    Estimate(Result<u64, ReadError>),
    Export(Result<ExportChunk, ReadError>),
}

enum Phase {
    /// A job estimates the size of the database.
    Estimate,
    SourceQueue {
        estimated_bytes: u64,
    },
    /// The header is unconfirmed.
    TargetQueue,
    Snapshot {
        snapshot: Arc<dyn Snapshot>,
        position: Option<Bytes>,
        is_exporting: bool,
    },
    Changes {
        started_at: Instant,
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
    expires_at: Instant,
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
    phase: Phase,
    /// From the estimate until the target has confirmed all chunks.
    ticket: Option<CopyTicket>,
    unconfirmed_parts: Vec<UnconfirmedPart>,
    next_part_index: u32,
    checksum: u32,
    failure: Option<String>,
    _count: Charge,
}

/// A decision that was lost in a quorum override may have revealed an epoch, and a request for that epoch would
/// activate an undecided copy. So each override adds one to the step.
fn compute_next_epoch(shard: &Shard<'_>, epoch: u64) -> u64 {
    epoch + 1 + shard.context.list_quorum_overrides().len() as u64
}

impl Attempt {
    pub fn start(shard: &mut Shard<'_>, copy: &mut ServingCopy, id: AttemptId, target: ShardId) -> Self {
        let snapshot = shard.context.get_snapshot(copy.get_identity().keyspace);
        let estimate_size = move || AttemptJob::Estimate(snapshot.estimate_size_bytes(ReadMode::Blocking));
        shard.spawn_job(Job::new(JobClass::Background, estimate_size), JobContinuation::Export(id));
        Self {
            id,
            home: Home { shard: target, epoch: compute_next_epoch(shard, copy.get_epoch()) },
            phase: Phase::Estimate,
            ticket: None,
            unconfirmed_parts: Vec::new(),
            next_part_index: 0,
            checksum: 0,
            failure: None,
            _count: shard.resources.move_attempts.add_charge(1),
        }
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self.phase, Phase::Frozen { .. })
    }

    /// Returns whether the attempt has sent no data yet.
    pub fn is_queued(&self) -> bool {
        matches!(self.phase, Phase::Estimate | Phase::SourceQueue { .. } | Phase::TargetQueue)
    }

    pub fn describe_progress(&self) -> &'static str {
        match self.phase {
            Phase::Estimate | Phase::SourceQueue { .. } => "queued behind other moves at the source",
            Phase::TargetQueue => "waiting for the target to admit the copy",
            _ => "copying",
        }
    }

    pub fn handle_job(&mut self, shard: &mut Shard<'_>, job: AttemptJob) {
        match job {
            AttemptJob::Estimate(Ok(raw_bytes)) => {
                let estimated_bytes = raw_bytes / ESTIMATED_COMPRESSION_RATIO;
                let queues = &shard.resources.copy_queues;
                self.ticket = Some(queues.add_copy(Some(self.home.shard), estimated_bytes, shard.now));
                self.phase = Phase::SourceQueue { estimated_bytes };
            }
            AttemptJob::Export(Ok(ExportChunk { data, next_position })) => {
                let (size_bytes, is_last_chunk) = (data.len(), next_position.is_none());
                match &mut self.phase {
                    Phase::Snapshot { position, is_exporting, .. } if !is_last_chunk => {
                        (*position, *is_exporting) = (next_position, false);
                    }
                    _ => self.phase = Phase::Changes { started_at: shard.now },
                }
                if let Some(ticket) = &mut self.ticket {
                    ticket.charge_chunk(shard.context.get_bandwidth_budget(), size_bytes, shard.now);
                }
                self.add_part(
                    shard,
                    size_bytes,
                    TransferPart { chunk: Some(data), is_last_chunk, ..Default::default() },
                );
            }
            AttemptJob::Estimate(Err(error)) | AttemptJob::Export(Err(error)) => self.failure = Some(error.to_string()),
        }
    }

    pub fn handle_response(&mut self, call: CallId, result: Result<Response, CallError>, now: Instant) {
        let is_match = |part: &UnconfirmedPart| matches!(part.delivery, Delivery::Sent(sent) if sent == call);
        let Some(index) = self.unconfirmed_parts.iter().position(is_match) else { return };
        match result {
            Ok(Response::Transfer(TransferResponse::Stored)) => drop(self.unconfirmed_parts.remove(index)),
            Ok(Response::Transfer(TransferResponse::Queued)) => {
                let part = &mut self.unconfirmed_parts[index];
                (part.delivery, part.expires_at) = (Delivery::RetryAt(now), now + PART_TIMEOUT);
            }
            Ok(Response::Transfer(TransferResponse::Busy)) if now < self.unconfirmed_parts[index].expires_at => {
                self.unconfirmed_parts[index].delivery = Delivery::RetryAt(now + BUSY_RETRY_DELAY);
            }
            Ok(Response::Transfer(TransferResponse::Busy)) => {
                self.failure = Some("the target is overloaded or its disk is full".into());
            }
            Ok(_) => {
                self.failure = Some(
                    "the target rejected the copy, for example after a leader change or for lack of disk space".into(),
                )
            }
            Err(_) => self.failure = Some("the target is unreachable".into()),
        }
    }

    /// Sends what is due. An error ends the attempt.
    pub fn advance(&mut self, shard: &mut Shard<'_>, copy: &mut ServingCopy) -> Result<AttemptStatus, String> {
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        if !self.is_queued() && copy.get_captured_changes().get_size_bytes() > MAX_CHANGE_BYTES {
            return Err("the database is written faster than it can be copied".into());
        }
        if matches!(self.phase, Phase::TargetQueue) && self.unconfirmed_parts.is_empty() {
            let snapshot = copy.start_change_capture(shard);
            self.phase = Phase::Snapshot { snapshot, position: None, is_exporting: false };
        }
        // This also keeps the ticket active.
        let budget = shard.context.get_bandwidth_budget();
        let mut deadline = self.ticket.as_ref().and_then(|ticket| ticket.get_wait_deadline(budget, shard.now));
        match &mut self.phase {
            &mut Phase::SourceQueue { estimated_bytes } if deadline.is_none() => {
                // The header also opens the connection that the seal will use, before writes are frozen.
                let header = Some(Box::new(TransferHeader { name: copy.get_name().to_owned(), estimated_bytes }));
                self.add_part(shard, 0, TransferPart { header, ..TransferPart::default() });
                self.phase = Phase::TargetQueue;
            }
            Phase::Snapshot { snapshot, position, is_exporting: is_exporting @ false }
                if deadline.is_none() && self.unconfirmed_parts.len() < MAX_PARTS_IN_FLIGHT =>
            {
                *is_exporting = true;
                let (snapshot, position) = (snapshot.clone(), position.take());
                let chunk_bytes = shard.context.get_move_sizes().chunk_bytes;
                let export_chunk = move || AttemptJob::Export(snapshot.export_chunk(position, chunk_bytes));
                shard.spawn_job(Job::new(JobClass::Background, export_chunk), JobContinuation::Export(self.id));
            }
            Phase::Estimate | Phase::SourceQueue { .. } | Phase::TargetQueue | Phase::Snapshot { .. } => {}
            &mut Phase::Changes { started_at } => self.send_changes(shard, copy, started_at),
            Phase::Frozen { .. } if self.unconfirmed_parts.is_empty() => return Ok(AttemptStatus::Prepared),
            Phase::Frozen { deadline } if shard.now >= *deadline => {
                return Err(format!("the target did not prepare its copy within {FREEZE_TIMEOUT:?}"));
            }
            Phase::Frozen { .. } => {}
        }
        if let Phase::Frozen { deadline: freeze_deadline } = self.phase {
            deadline = Some(freeze_deadline);
        }
        Ok(AttemptStatus::Running { deadline: deadline.into_iter().chain(self.send_parts(shard)).min() })
    }

    /// Sends the captured changes in rounds. Writes freeze only after the target has confirmed every earlier part, so
    /// an unreachable target never pauses them.
    fn send_changes(&mut self, shard: &mut Shard<'_>, copy: &mut ServingCopy, started_at: Instant) {
        if !self.unconfirmed_parts.is_empty() {
            return;
        }
        self.ticket = None;
        let max_seal_bytes = if shard.now - started_at < CATCH_UP_TIMEOUT { PART_BYTES } else { MAX_SEAL_BYTES };
        let changes = copy.get_captured_changes();
        let change_bytes = changes.get_size_bytes();
        if change_bytes > max_seal_bytes {
            while !changes.is_empty() && self.unconfirmed_parts.len() < MAX_PARTS_IN_FLIGHT {
                let part = TransferPart { changes: changes.remove_first(PART_BYTES), ..TransferPart::default() };
                self.add_part(shard, PART_BYTES, part);
            }
            return;
        }
        let mut part = TransferPart { changes: changes.remove_first(change_bytes), ..TransferPart::default() };
        let checksum = extend_checksum(self.checksum, &part);
        part.seal = Some(Box::new(TransferSeal { epoch: self.home.epoch, checksum }));
        copy.freeze_writes();
        self.phase = Phase::Frozen { deadline: shard.now + FREEZE_TIMEOUT };
        self.add_part(shard, change_bytes, part);
    }

    fn add_part(&mut self, shard: &mut Shard<'_>, size_bytes: usize, part: TransferPart) {
        if part.header.is_none() {
            self.checksum = extend_checksum(self.checksum, &part);
        }
        self.unconfirmed_parts.push(UnconfirmedPart {
            request: TransferRequest {
                database: shard.database,
                attempt: self.id,
                part_index: self.next_part_index,
                part,
            },
            delivery: Delivery::RetryAt(shard.now),
            expires_at: shard.now + PART_TIMEOUT,
            _bandwidth: shard.resources.transfer_bytes.add_charge(size_bytes),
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
