//! Paces the bulk data of incoming moves, so that it cannot delay the shard's commits.
//!
//! A commit is replicated behind every earlier log entry. So only a little bulk data is in the log unapplied at any
//! time, and the rest waits here. The sources send more only when parts are confirmed, so moves beyond the shard's
//! capacity queue instead of filling its links and disks.

use hearthdb_protocol::service::{Caller, ProposalId};
use hearthdb_protocol::transfer::TransferRequest;
use std::collections::VecDeque;

/// No further part enters the log while this much is unapplied.
const MAX_UNAPPLIED_BYTES: usize = 768 << 10;
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct TransferIntake {
    queue: VecDeque<(Caller, TransferRequest)>,
    queued_bytes: usize,
    unapplied: VecDeque<(ProposalId, usize)>,
    unapplied_bytes: usize,
}

pub(super) fn compute_part_bytes(request: &TransferRequest) -> usize {
    super::list_fields(&request.part).flatten().map(|field| field.len()).sum()
}

impl TransferIntake {
    /// Returns `false`, and drops the part, if the queue is full.
    pub fn add_part(&mut self, caller: Caller, request: TransferRequest) -> bool {
        // A part that waits here for seconds is resent.
        if self.queue.iter().any(|(queued_caller, _)| *queued_caller == caller) {
            return true;
        }
        let has_room = self.queued_bytes < MAX_QUEUED_BYTES;
        if has_room {
            self.queued_bytes += compute_part_bytes(&request);
            self.queue.push_back((caller, request));
        }
        has_room
    }

    /// Returns the next part if the log has room for it. Call `record_proposal` after storing it.
    pub fn take_part(&mut self, applied_proposal: ProposalId) -> Option<(Caller, TransferRequest)> {
        while let Some((_, part_bytes)) = self.unapplied.pop_front_if(|(proposal, _)| *proposal <= applied_proposal) {
            self.unapplied_bytes -= part_bytes;
        }
        let (caller, request) = self.queue.pop_front_if(|_| self.unapplied_bytes < MAX_UNAPPLIED_BYTES)?;
        let part_bytes = compute_part_bytes(&request);
        self.queued_bytes -= part_bytes;
        self.unapplied_bytes += part_bytes;
        self.unapplied.push_back((applied_proposal, part_bytes));
        Some((caller, request))
    }

    /// Counts the part taken last as unapplied until `proposal` is applied.
    pub fn record_proposal(&mut self, proposal: ProposalId) {
        self.unapplied.back_mut().expect("take_part has returned a part").0 = proposal;
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.queue.into_iter().map(|(caller, _)| caller)
    }
}
