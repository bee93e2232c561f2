//! Holds the parts of incoming moves until the shard's `BulkBudget` and its log have capacity for them.
//!
//! A commit is replicated behind every earlier log entry. So only a little bulk data is in the log unapplied at any
//! time, and the rest waits here. The sources send more only when parts are confirmed, so moves beyond the shard's
//! capacity queue instead of filling its links and disks, and no part crosses the link between the regions twice.

use hearthdb_base::Instant;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{BulkBudget, Caller, LeaderContext, ProposalId};
use hearthdb_protocol::transfer::{TransferRequest, TransferResponse};
use std::collections::VecDeque;
use std::time::Duration;

/// No further part enters the log while this much is unapplied.
const MAX_UNAPPLIED_BYTES: usize = 768 << 10;
/// A chunk that is large enough for a segment normally bypasses the log. At its full size, a busy shard would accept
/// only one per commit latency. It still counts, because it can wait in memory for its database's record to be applied.
const SEGMENT_CHUNK_DIVISOR: usize = 16;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A part gets `Busy` after this long, so that its source reports the cause before its own timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(crate) struct IncomingQueue {
    /// Each with the time of its arrival.
    queue: VecDeque<(Caller, TransferRequest, Instant)>,
    queued_bytes: usize,
    unapplied: VecDeque<(ProposalId, usize)>,
    unapplied_bytes: usize,
}

fn compute_part_bytes(request: &TransferRequest) -> usize {
    super::list_fields(&request.part).flatten().map(|field| field.len()).sum()
}

/// Returns what a part counts toward `MAX_UNAPPLIED_BYTES`.
fn compute_unapplied_bytes(context: &mut dyn LeaderContext, request: &TransferRequest) -> usize {
    let sizes = context.get_segment_context().map(|context| context.get_move_sizes());
    let is_segment_chunk =
        request.part.chunk.as_ref().zip(sizes).is_some_and(|(chunk, sizes)| chunk.len() >= sizes.min_segment_bytes);
    compute_part_bytes(request) / if is_segment_chunk { SEGMENT_CHUNK_DIVISOR } else { 1 }
}

impl IncomingQueue {
    /// Responds with `Busy` if the queue is full.
    pub fn add_part(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: TransferRequest) {
        // A part that waits here for seconds is resent.
        if self.queue.iter().any(|(queued_caller, ..)| *queued_caller == caller) {
            return;
        }
        if self.queued_bytes >= MAX_QUEUED_BYTES {
            return context.send_response(caller, Response::Transfer(TransferResponse::Busy));
        }
        self.queued_bytes += compute_part_bytes(&request);
        self.queue.push_back((caller, request, context.get_time()));
    }

    /// Returns the next part if there is capacity for it. Call `record_proposal` after storing it. Otherwise sets the
    /// timer at which to call again.
    pub fn take_part(
        &mut self,
        context: &mut dyn LeaderContext,
        applied_proposal: ProposalId,
    ) -> Option<(Caller, TransferRequest)> {
        while let Some((_, part_bytes)) = self.unapplied.pop_front_if(|(proposal, _)| *proposal <= applied_proposal) {
            self.unapplied_bytes -= part_bytes;
        }
        if self.queue.is_empty() || self.unapplied_bytes >= MAX_UNAPPLIED_BYTES {
            return None;
        }
        // Without disk space the part's database responds, and may delete its partial copy.
        if context.get_bulk_budget() == BulkBudget::Exhausted {
            let now = context.get_time();
            while let Some((caller, request, _)) = self.queue.pop_front_if(|(.., time)| now - *time >= MAX_QUEUE_DELAY)
            {
                self.queued_bytes -= compute_part_bytes(&request);
                context.send_response(caller, Response::Transfer(TransferResponse::Busy));
            }
            context.set_timer(now + BUDGET_POLL_INTERVAL);
            return None;
        }
        let (caller, request, _) = self.queue.pop_front()?;
        let unapplied_bytes = compute_unapplied_bytes(context, &request);
        self.queued_bytes -= compute_part_bytes(&request);
        self.unapplied_bytes += unapplied_bytes;
        self.unapplied.push_back((applied_proposal, unapplied_bytes));
        Some((caller, request))
    }

    /// Counts the part taken last as unapplied until `proposal` is applied.
    pub fn record_proposal(&mut self, proposal: ProposalId) {
        self.unapplied.back_mut().expect("take_part has returned a part").0 = proposal;
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.queue.into_iter().map(|(caller, ..)| caller)
    }
}
