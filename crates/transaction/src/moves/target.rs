//! Stores the parts of a moving database at the target shard.
//!
//! Chunks collect in memory until they fill a segment or the last one arrives. A segment goes to the replicas outside
//! the log, while later parts wait. A remainder that is too small for a file, and all changes, go through the log.

use super::extend_checksum;
use super::queue::CopyTicket;
use crate::database::Database;
use crate::record::{DatabaseRecord, IncomingCopy, Residence};
use crate::shard::{JobContinuation, Shard, Validity};
use crate::task::Blocked;
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, SegmentResult, WritePressure};
use hearthdb_protocol::transfer::{AttemptId, TransferPart, TransferRequest, TransferResponse};
use hearthdb_storage::{KeyspaceId, validate_chunk};
use std::time::Duration;

/// After this long without a part, the progress may be forgotten, and the source starts another attempt.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(60);
/// A queued header is answered after this long, which shows that its source still waits.
const QUEUED_RESPONSE_DELAY: Duration = Duration::from_millis(800);

/// The progress of the record's `last_attempt`. It ends with the term.
pub(crate) struct IncomingMove {
    next_part_index: u32,
    checksum: u32,
    last_part_at: Instant,
    /// Until all chunks are proposed.
    ticket: Option<CopyTicket>,
    buffered_chunks: Vec<Bytes>,
    has_last_chunk: bool,
    /// The part that completed the segment which is being replicated. It and the later ones wait.
    segment_part_index: Option<u32>,
}

impl IncomingMove {
    pub fn is_abandoned(&self, now: Instant) -> bool {
        now - self.last_part_at >= ABANDON_TIMEOUT
    }

    /// Returns the response to a header, and blocks for as long as it should be held back.
    fn wait_for_admission(&mut self, shard: &Shard<'_>) -> Result<TransferResponse, Blocked> {
        let budget = shard.context.get_bandwidth_budget();
        let response = match self.ticket.as_ref().and_then(|ticket| ticket.get_wait_deadline(budget, shard.now)) {
            None => TransferResponse::Stored,
            Some(_) if shard.now - self.last_part_at >= QUEUED_RESPONSE_DELAY => TransferResponse::Queued,
            Some(deadline) => return Err(Blocked::PacedUntil(deadline)),
        };
        self.last_part_at = shard.now;
        Ok(response)
    }

    /// Returns false if a chunk is malformed.
    fn add_chunk(
        &mut self,
        shard: &mut Shard<'_>,
        request: &TransferRequest,
        keyspace: KeyspaceId,
        chunk: &Bytes,
    ) -> bool {
        if let Some(ticket) = &mut self.ticket {
            ticket.charge_chunk(shard.context.get_bandwidth_budget(), chunk.len(), shard.now);
        }
        self.buffered_chunks.push(chunk.clone());
        self.has_last_chunk = request.part.is_last_chunk;
        let sizes = shard.context.get_move_sizes();
        let buffered_bytes: usize = self.buffered_chunks.iter().map(Bytes::len).sum();
        if !self.has_last_chunk && buffered_bytes < sizes.full_segment_bytes {
            return true;
        }
        let chunks = std::mem::take(&mut self.buffered_chunks);
        if buffered_bytes >= sizes.min_segment_bytes {
            let job = shard.context.replicate_segment(keyspace, chunks);
            shard.state.jobs.insert(job, (shard.database, JobContinuation::Export(request.attempt)));
            self.segment_part_index = Some(request.part_index);
        } else if chunks.iter().all(|chunk| validate_chunk(chunk).is_ok()) {
            shard.propose(|batch| chunks.iter().for_each(|chunk| batch.ingest_chunk(keyspace, chunk)));
            self.ticket = None;
        } else {
            return false;
        }
        true
    }
}

impl Database {
    pub fn handle_transfer(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        request: &TransferRequest,
    ) -> Result<(), Blocked> {
        let response = self.store_part(shard, request)?;
        if self.record_proposal.is_some() && self.is_unchecked(shard) {
            // The check with the catalog runs before the first part is confirmed, and so before writes are frozen.
            return Err(Blocked::Wait);
        }
        shard.send_response_when_applied(caller, Response::Transfer(response), Validity::Permanent);
        Ok(())
    }

    /// Ingests a segment that the replicas have stored, unless its attempt has ended. The file is then an orphan.
    pub(super) fn handle_segment(&mut self, shard: &mut Shard<'_>, attempt: AttemptId, result: SegmentResult) {
        self.should_resume = true;
        let Some(progress) = self.incoming.as_mut().filter(|_| self.record.last_attempt == Some(attempt)) else {
            return;
        };
        match result.filter(|_| self.record.incoming.is_some()) {
            Some(entry) => {
                shard.propose_segment(entry);
                progress.segment_part_index = None;
                progress.ticket.take_if(|_| progress.has_last_chunk);
            }
            None => self.incoming = None,
        }
    }

    /// Runs again after each wait, so it must recognize a part that it has stored.
    fn store_part(&mut self, shard: &mut Shard<'_>, request: &TransferRequest) -> Result<TransferResponse, Blocked> {
        let TransferRequest { attempt, part_index, ref part, .. } = *request;
        if !matches!(self.record.residence, Residence::Absent | Residence::Moved(_))
            || attempt.move_id <= self.record.last_cancelled_move
            || Some(attempt) < self.record.last_attempt
        {
            return Ok(TransferResponse::Rejected);
        }
        let is_busy = part.seal.is_none() && shard.context.get_write_pressure() != WritePressure::None;
        if Some(attempt) > self.record.last_attempt {
            let Some(header) = part.header.as_ref().filter(|_| !is_busy) else { return Ok(TransferResponse::Busy) };
            let incoming = Some(IncomingCopy { keyspace: shard.allocate_keyspace(), prepared_epoch: None });
            let name = header.name.clone();
            self.propose_record(
                shard,
                DatabaseRecord { name, incoming, last_attempt: Some(attempt), ..self.record.clone() },
            );
            self.incoming = Some(IncomingMove {
                next_part_index: 1,
                checksum: 0,
                last_part_at: shard.now,
                ticket: Some(shard.resources.copy_queues.add_copy(None, header.estimated_bytes, shard.now)),
                buffered_chunks: Vec::new(),
                has_last_chunk: false,
                segment_part_index: None,
            });
        }
        let (keyspace, progress) = match (self.record.incoming, &mut self.incoming) {
            (Some(IncomingCopy { prepared_epoch: Some(_), .. }), _) => return Ok(TransferResponse::Stored),
            (Some(copy), Some(progress)) => (copy.keyspace, progress),
            _ => return Ok(TransferResponse::Rejected),
        };
        if part.header.is_some() {
            return progress.wait_for_admission(shard);
        }
        // This also keeps the ticket active, because waiting tasks run again every second.
        let budget = shard.context.get_bandwidth_budget();
        let wait_deadline = progress.ticket.as_ref().and_then(|ticket| ticket.get_wait_deadline(budget, shard.now));
        if progress.segment_part_index.is_some_and(|index| part_index >= index) {
            return Err(Blocked::Wait);
        }
        if part_index < progress.next_part_index {
            return Ok(TransferResponse::Stored);
        }
        if let Some(deadline) = wait_deadline {
            return Err(Blocked::PacedUntil(deadline));
        }
        if is_busy || part_index > progress.next_part_index {
            return Ok(TransferResponse::Busy);
        }
        (progress.next_part_index, progress.last_part_at) = (part_index + 1, shard.now);
        progress.checksum = extend_checksum(progress.checksum, part);
        match &part.chunk {
            None => Ok(self.store_changes(shard, keyspace, part)),
            Some(chunk) if !progress.add_chunk(shard, request, keyspace, chunk) => {
                self.incoming = None;
                Ok(TransferResponse::Rejected)
            }
            Some(_) if progress.segment_part_index.is_some() => Err(Blocked::Wait),
            Some(_) => Ok(TransferResponse::Stored),
        }
    }

    fn store_changes(&mut self, shard: &mut Shard<'_>, keyspace: KeyspaceId, part: &TransferPart) -> TransferResponse {
        if !part.changes.is_empty() {
            shard.propose(|batch| {
                for (key, value) in &part.changes {
                    crate::write_set::append_write(batch, keyspace, key, value.as_ref());
                }
            });
        }
        if let Some(seal) = &part.seal
            && let Some(IncomingMove { checksum, has_last_chunk, .. }) = self.incoming.take()
        {
            if seal.checksum != checksum || !has_last_chunk {
                tracing::error!(database = shard.database.0, checksum, seal.checksum, "transfer checksum mismatch");
                return TransferResponse::Rejected;
            }
            let incoming = Some(IncomingCopy { keyspace, prepared_epoch: Some(seal.epoch) });
            self.propose_record(shard, DatabaseRecord { incoming, ..self.record.clone() });
        }
        TransferResponse::Stored
    }
}
