//! Stores the parts of a moving database at the target shard.

use super::extend_checksum;
use super::intake::compute_part_bytes;
use crate::shard::{Shard, Validity};
use crate::state::database::Database;
use crate::state::record::{DatabaseRecord, IncomingCopy, Residence};
use crate::task::Blocked;
use hearthdb_base::Instant;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, WritePressure};
use hearthdb_protocol::transfer::{TransferRequest, TransferResponse};
use std::time::Duration;

/// After this long without a request of its attempt, a partial copy is deleted, and the source starts another attempt.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(20);

/// The progress of the record's `last_attempt`. It ends with the term.
pub(crate) struct IncomingMove {
    next_part_index: u32,
    checksum: u32,
    last_part_at: Instant,
}

impl Database {
    /// Deletes a partial copy whose attempt is silent or began in an earlier term. It may hold values that the source
    /// has since deleted and compacted. A prepared copy stays, because the source may have decided its move.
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
    ) -> Result<(), Blocked> {
        let response = self.store_part(shard, request);
        if self.record_proposal.is_some() && self.is_unchecked(shard) {
            // The check with the catalog runs before the first part is confirmed, and so before writes are frozen.
            return Err(Blocked::Wait);
        }
        shard.send_response_when_applied(caller, Response::Transfer(response), Validity::Permanent);
        Ok(())
    }

    fn store_part(&mut self, shard: &mut Shard<'_>, request: &TransferRequest) -> TransferResponse {
        let TransferRequest { attempt, part_index, ref part, .. } = *request;
        if !matches!(self.record.residence, Residence::Absent | Residence::Moved(_))
            || attempt.move_id <= self.record.last_cancelled_move
            || Some(attempt) < self.record.last_attempt
            || part.chunk.as_ref().is_some_and(|chunk| hearthdb_storage::validate_chunk(chunk).is_err())
        {
            return TransferResponse::Rejected;
        }
        if let Some(progress) = self.incoming.as_mut().filter(|_| Some(attempt) == self.record.last_attempt) {
            progress.last_part_at = shard.now;
        }
        let pressure = shard.context.get_write_pressure();
        if part.seal.is_none()
            && (pressure != WritePressure::None
                || !shard.context.has_room_for_moves()
                || shard.context.is_move_window_full())
        {
            // A move retries indefinitely, so its unfinished copy must not keep the disk full.
            // The copy of a failed attempt may also hold values that the source has since deleted and compacted.
            if (pressure == WritePressure::DiskFull || Some(attempt) > self.record.last_attempt)
                && self.record.incoming.is_some_and(|copy| copy.prepared_epoch.is_none())
            {
                self.propose_record(shard, DatabaseRecord { incoming: None, ..self.record.clone() });
            }
            return TransferResponse::Busy;
        }
        if Some(attempt) > self.record.last_attempt {
            let Some(name) = part.name.clone().filter(|_| part_index == 0) else { return TransferResponse::Busy };
            let incoming = Some(IncomingCopy { keyspace: shard.allocate_keyspace(), prepared_epoch: None });
            self.propose_record(
                shard,
                DatabaseRecord { name, incoming, last_attempt: Some(attempt), ..self.record.clone() },
            );
            self.incoming = Some(IncomingMove { next_part_index: 0, checksum: 0, last_part_at: shard.now });
        }
        let (keyspace, progress) = match (self.record.incoming, &mut self.incoming) {
            (Some(IncomingCopy { prepared_epoch: Some(_), .. }), _) => return TransferResponse::Stored,
            (Some(_), Some(progress)) if part_index < progress.next_part_index => return TransferResponse::Stored,
            (Some(_), Some(progress)) if part_index > progress.next_part_index => return TransferResponse::Busy,
            (Some(copy), Some(progress)) => (copy.keyspace, progress),
            _ => return TransferResponse::Rejected,
        };
        let checksum = extend_checksum(progress.checksum, part);
        *progress = IncomingMove { next_part_index: part_index + 1, checksum, last_part_at: shard.now };
        if part.chunk.is_some() || !part.changes.is_empty() {
            shard.propose(|batch| {
                if let Some(chunk) = &part.chunk {
                    batch.ingest_chunk(keyspace, chunk);
                }
                for (key, value) in &part.changes {
                    crate::state::write_set::append_write(batch, keyspace, key, value.as_ref());
                }
            });
            shard.context.record_move_part(compute_part_bytes(request) as u64);
        }
        if let Some(seal) = &part.seal {
            self.incoming = None;
            if seal.checksum != checksum {
                tracing::error!(database = shard.database.0, checksum, seal.checksum, "transfer checksum mismatch");
                return TransferResponse::Rejected;
            }
            shard.state.commit_clock.advance_past(seal.time);
            let incoming = Some(IncomingCopy { keyspace, prepared_epoch: Some(seal.epoch) });
            self.propose_record(shard, DatabaseRecord { incoming, ..self.record.clone() });
            shard.state.feed.record_seal(shard.database, seal.source);
        }
        TransferResponse::Stored
    }
}
