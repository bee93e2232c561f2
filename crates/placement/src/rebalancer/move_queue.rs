//! Requests the moves of one round from the catalog, at a limited rate for each store.

use super::distribution::PlannedMove;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A move costs log entries and route changes however small its database is.
pub(super) const MIN_MOVE_BYTES: u64 = 256 << 10;
const MAX_RUNNING_MOVES_PER_STORE: usize = 8;
/// Bounds the catalog's work for one region.
const MAX_RUNNING_MOVE_COUNT: usize = 128;
/// The queued moves that one call examines. Those of different stores alternate.
const MAX_EXAMINED_MOVE_COUNT: usize = 256;
/// A move may start this long before its scheduled time, because that is checked only at ticks and responses.
const MAX_BURST: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MoveResult {
    Moved,
    Rejected,
    Unknown,
}

#[derive(Default)]
struct StorePace {
    running_count: usize,
    next_start_time: Instant,
}

pub(super) struct MoveQueue {
    queued_moves: VecDeque<PlannedMove>,
    running_moves: BTreeMap<CallId, PlannedMove>,
    paces: BTreeMap<NodeId, StorePace>,
    bytes_per_second: u64,
    /// No move starts after this time, because the measurements are then too old.
    deadline: Instant,
}

impl MoveQueue {
    pub fn new(moves: Vec<PlannedMove>, bytes_per_second: u64, deadline: Instant) -> Self {
        Self {
            queued_moves: moves.into(),
            running_moves: BTreeMap::new(),
            paces: BTreeMap::new(),
            bytes_per_second,
            deadline,
        }
    }

    /// Returns whether all moves have ended, and the last one's time at the limited rate has passed.
    pub fn is_finished(&self, now: Instant) -> bool {
        self.queued_moves.is_empty()
            && self.running_moves.is_empty()
            && self.paces.values().all(|pace| pace.next_start_time <= now + MAX_BURST)
    }

    pub fn start_due_moves(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        if now >= self.deadline {
            self.queued_moves.clear();
        }
        let mut index = 0;
        while index < self.queued_moves.len().min(MAX_EXAMINED_MOVE_COUNT)
            && self.running_moves.len() < MAX_RUNNING_MOVE_COUNT
        {
            let is_due = |pace: &StorePace| {
                pace.running_count < MAX_RUNNING_MOVES_PER_STORE && pace.next_start_time <= now + MAX_BURST
            };
            if !self.queued_moves[index].stores.iter().all(|store| self.paces.get(store).is_none_or(is_due)) {
                index += 1;
                continue;
            }
            let planned = self.queued_moves.remove(index).expect("the index is within the queue");
            let seconds = planned.stored_bytes.max(MIN_MOVE_BYTES) as f64 / self.bytes_per_second as f64;
            for store in planned.stores {
                let pace = self.paces.entry(store).or_default();
                pace.running_count += 1;
                pace.next_start_time = pace.next_start_time.max(now) + Duration::from_secs_f64(seconds);
            }
            self.send_request(context, planned);
        }
    }

    fn send_request(&mut self, context: &mut dyn LeaderContext, planned: PlannedMove) {
        let request = Request::Catalog(CatalogRequest::Rebalance(Box::new(planned.request.clone())));
        self.running_moves.insert(context.start_call(ShardId::CATALOG, request, CALL_TIMEOUT), planned);
    }

    /// Returns the move that has ended, if any.
    pub fn handle_response(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        response: Option<Response>,
    ) -> Option<(PlannedMove, MoveResult)> {
        let planned = self.running_moves.remove(&call)?;
        let result = match response {
            Some(Response::Catalog(CatalogResponse::Pending { .. })) => {
                self.send_request(context, planned);
                return None;
            }
            Some(Response::Catalog(CatalogResponse::Completed(Ok(_)))) => MoveResult::Moved,
            Some(Response::Catalog(CatalogResponse::Completed(Err(rejection)))) => {
                tracing::debug!(reason = rejection.message, "a rebalancing move has failed");
                MoveResult::Rejected
            }
            _ => MoveResult::Unknown,
        };
        for store in planned.stores {
            self.paces.get_mut(&store).expect("a running move's stores have a pace").running_count -= 1;
        }
        Some((planned, result))
    }
}
