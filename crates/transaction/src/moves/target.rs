//! Stores the parts of a moving database at the target shard.
//!
//! Chunks collect in memory until they fill a segment or the last one arrives. A segment reaches the replicas outside
//! the log, while later parts wait. A remainder that is too small for a file, and all changes, go through the log.
//!
//! # Invariants
//! - The chunks of an attempt are proposed in order, and all of them before its first change and its seal.

use super::extend_checksum;
use super::full_replication::{FullReplication, ReplicationStatus};
use crate::resources::Charge;
use crate::shard::{JobContinuation, Shard, Validity};
use crate::state::database::Database;
use crate::state::record::{DatabaseRecord, IncomingCopy, OwnershipState};
use crate::task::{Blocked, Progress};
use bytes::Bytes;
use hearthdb_base::{Instant, JobOutput};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{BulkBudget, Caller, SegmentResult, WritePressure};
use hearthdb_protocol::transfer::{AttemptId, TransferPart, TransferRequest, TransferResponse};
use hearthdb_storage::{KeyspaceId, validate_chunk};
use std::time::Duration;

/// While a worker has buffered more than this, each further chunk ends its segment.
const MAX_WORKER_BUFFERED_BYTES: usize = 32 << 20;
/// After this long without a request of its attempt, a partial copy is deleted, and the source starts another attempt.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(20);

/// The progress of the record's `last_attempt`. It ends with the term.
pub(crate) struct IncomingMove {
    next_part_index: u32,
    checksum: u32,
    last_part_at: Instant,
    buffered_chunks: Vec<Bytes>,
    buffered_bytes: Charge,
    has_last_chunk: bool,
    /// The part that has completed the segment which is being replicated. It and the later ones wait.
    segment_part_index: Option<u32>,
}

impl IncomingMove {
    fn new(shard: &Shard<'_>) -> Self {
        Self {
            next_part_index: 0,
            checksum: 0,
            last_part_at: shard.now,
            buffered_chunks: Vec::new(),
            buffered_bytes: shard.resources.buffered_chunk_bytes.add_charge(0),
            has_last_chunk: false,
            segment_part_index: None,
        }
    }

    /// Returns false if a chunk is malformed.
    fn add_chunk(
        &mut self,
        shard: &mut Shard<'_>,
        request: &TransferRequest,
        keyspace: KeyspaceId,
        chunk: &Bytes,
    ) -> bool {
        let size_bytes = self.buffered_bytes.get_amount() + chunk.len();
        self.buffered_chunks.push(chunk.clone());
        self.buffered_bytes.set_amount(size_bytes);
        self.has_last_chunk = request.part.is_last_chunk;
        let may_buffer =
            !self.has_last_chunk && shard.resources.buffered_chunk_bytes.get_total() < MAX_WORKER_BUFFERED_BYTES;
        match shard.context.get_segment_context().map(|context| (context.get_move_sizes(), context)) {
            Some((sizes, _)) if may_buffer && size_bytes < sizes.full_segment_bytes => return true,
            Some((sizes, context)) if size_bytes >= sizes.min_segment_bytes => {
                let job = context.replicate_segment(keyspace, std::mem::take(&mut self.buffered_chunks));
                shard.state.jobs.insert(job, (shard.database, JobContinuation::Segment(request.attempt)));
                self.segment_part_index = Some(request.part_index);
            }
            _ if self.buffered_chunks.iter().any(|chunk| validate_chunk(chunk).is_err()) => return false,
            _ => {
                shard.propose(|batch| {
                    self.buffered_chunks.drain(..).for_each(|chunk| batch.ingest_chunk(keyspace, &chunk))
                });
            }
        }
        self.buffered_bytes.set_amount(0);
        true
    }
}

impl Database {
    /// Deletes a partial copy whose attempt is unresponsive or began in an earlier term. It may hold values that the
    /// source has since deleted and compacted. A prepared copy stays, because the source may have decided its move.
    pub fn delete_abandoned_copy(&mut self, shard: &mut Shard<'_>) {
        if self.record.has_partial_copy()
            && self.incoming.as_ref().is_none_or(|progress| shard.now - progress.last_part_at >= ABANDON_TIMEOUT)
            && self.record_proposal.is_none()
            // An ownership check proposes a record that it has derived earlier.
            && !self.is_unchecked(shard)
        {
            self.incoming = None;
            self.propose_record(shard, DatabaseRecord { incoming: None, ..self.record.clone() });
        }
    }

    pub fn handle_transfer(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        request: &TransferRequest,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        let mut response = self.store_part(shard, request)?;
        let own_region = shard.context.get_shard().region;
        if response == TransferResponse::Stored
            && request.part.seal.as_ref().is_some_and(|seal| seal.source.region == own_region)
        {
            if self.record_proposal.is_some() {
                return Err(Blocked::Wait);
            }
            match progress
                .seal_replication
                .get_or_insert_with(|| Box::new(FullReplication::new(shard)))
                .get_status(shard)
            {
                ReplicationStatus::Complete => {}
                ReplicationStatus::Pending { poll_time } => return Err(Blocked::WaitUntil(poll_time)),
                ReplicationStatus::TimedOut => response = TransferResponse::Rejected,
            }
        }
        if self.record_proposal.is_some() && self.is_unchecked(shard) {
            // The check with the catalog runs before the first part is confirmed, and so before writes are frozen.
            return Err(Blocked::Wait);
        }
        shard.send_response_when_applied(caller, Response::Transfer(response), Validity::Permanent);
        Ok(())
    }

    /// Ingests a segment that the replicas have stored, unless its attempt has ended. The file is then an orphan.
    pub fn handle_segment(&mut self, shard: &mut Shard<'_>, attempt: AttemptId, output: JobOutput) {
        let result = *output.downcast::<SegmentResult>().expect("the job replicates a segment");
        self.should_resume = true;
        let Some(progress) = self.incoming.as_mut().filter(|_| self.record.last_attempt == Some(attempt)) else {
            return;
        };
        match result.filter(|_| self.record.has_partial_copy()).zip(shard.context.get_segment_context()) {
            Some((entry, context)) => {
                let proposal = context.propose_segment(entry);
                shard.notify_when_applied(proposal);
                progress.segment_part_index = None;
            }
            None => self.incoming = None,
        }
    }

    /// Runs again after each wait, so it must recognize a part that it has stored.
    fn store_part(&mut self, shard: &mut Shard<'_>, request: &TransferRequest) -> Result<TransferResponse, Blocked> {
        let TransferRequest { attempt, part_index, ref part, .. } = *request;
        if !matches!(self.record.ownership_state, OwnershipState::Absent | OwnershipState::Moved(_))
            || attempt.move_id <= self.record.last_cancelled_move
            || Some(attempt) < self.record.last_attempt
        {
            return Ok(TransferResponse::Rejected);
        }
        if let Some(progress) = self.incoming.as_mut().filter(|_| Some(attempt) == self.record.last_attempt) {
            if progress.segment_part_index.is_some_and(|index| part_index >= index) {
                return Err(Blocked::Wait);
            }
            progress.last_part_at = shard.now;
        }
        if part.seal.is_none() && shard.context.get_bulk_budget() == BulkBudget::NoDiskSpace {
            // A move retries indefinitely, so its unfinished copy must not keep the disk full.
            // The copy of a failed attempt may also hold values that the source has since deleted and compacted.
            let is_disk_full = shard.context.get_write_pressure() == WritePressure::DiskFull;
            if (is_disk_full || Some(attempt) > self.record.last_attempt) && self.record.has_partial_copy() {
                self.incoming = None;
                self.propose_record(shard, DatabaseRecord { incoming: None, ..self.record.clone() });
            }
            return Ok(TransferResponse::Busy);
        }
        if Some(attempt) > self.record.last_attempt {
            let Some(name) = part.name.clone().filter(|_| part_index == 0) else { return Ok(TransferResponse::Busy) };
            let incoming = Some(IncomingCopy { keyspace: shard.allocate_keyspace(), prepared_epoch: None });
            self.propose_record(
                shard,
                DatabaseRecord { name, incoming, last_attempt: Some(attempt), ..self.record.clone() },
            );
            self.incoming = Some(IncomingMove::new(shard));
        }
        let (keyspace, progress) = match (self.record.incoming, &mut self.incoming) {
            (Some(IncomingCopy { prepared_epoch: Some(_), .. }), _) => return Ok(TransferResponse::Stored),
            (Some(_), Some(progress)) if part_index < progress.next_part_index => return Ok(TransferResponse::Stored),
            (Some(_), Some(progress)) if part_index > progress.next_part_index => return Ok(TransferResponse::Busy),
            (Some(copy), Some(progress)) => (copy.keyspace, progress),
            _ => return Ok(TransferResponse::Rejected),
        };
        (progress.next_part_index, progress.checksum) = (part_index + 1, extend_checksum(progress.checksum, part));
        let is_valid = match &part.chunk {
            Some(chunk) => {
                !progress.has_last_chunk
                    && part.changes.is_empty()
                    && part.seal.is_none()
                    && progress.add_chunk(shard, request, keyspace, chunk)
            }
            None => progress.has_last_chunk,
        };
        if !is_valid {
            tracing::error!(database = shard.database.0, part_index, "a part of a move is malformed or out of order");
            self.incoming = None;
            return Ok(TransferResponse::Rejected);
        }
        if progress.segment_part_index.is_some() {
            return Err(Blocked::Wait);
        }
        debug_assert!(
            part.chunk.is_some() || progress.buffered_chunks.is_empty(),
            "changes or a seal precede a buffered chunk: database={} part_index={part_index}",
            shard.database.0
        );
        let checksum = progress.checksum;
        Ok(self.store_changes(shard, keyspace, part, checksum))
    }

    /// `checksum` covers all parts up to and including `part`.
    fn store_changes(
        &mut self,
        shard: &mut Shard<'_>,
        keyspace: KeyspaceId,
        part: &TransferPart,
        checksum: u32,
    ) -> TransferResponse {
        if !part.changes.is_empty() {
            shard.propose(|batch| {
                for (key, value) in &part.changes {
                    crate::state::write_set::append_write(batch, keyspace, key, value.as_ref());
                }
            });
        }
        if let Some(seal) = &part.seal {
            self.incoming = None;
            if seal.checksum != checksum {
                tracing::error!(database = shard.database.0, checksum, seal.checksum, "transfer checksum mismatch");
                return TransferResponse::Rejected;
            }
            shard.state.commit_clock.advance_past(seal.time);
            let incoming = Some(IncomingCopy { keyspace, prepared_epoch: Some(seal.epoch) });
            let record = DatabaseRecord { incoming, ..self.record.clone() };
            self.propose_record_with_rows(shard, record, Default::default(), |batch| {
                crate::feed::write_former_shard(batch, keyspace, seal.source, seal.time)
            });
            shard.state.feed.record_seal(shard.database, seal.source);
        }
        TransferResponse::Stored
    }
}
