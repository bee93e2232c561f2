//! Lets open transactions finish before a move or a leader transfer, either of which would abort them.
//!
//! An object mapper cannot run a transaction again once a write is acknowledged. So both wait for the transactions that
//! have written, for up to `DRAIN_TIMEOUT`, and start no new ones meanwhile.

use super::{ServingCopy, Transaction};
use crate::shard::Shard;
use crate::task::Blocked;
use hearthdb_base::Instant;
use hearthdb_protocol::data::DataOperation;
use std::time::Duration;

/// A leader transfer also waits for the transactions without writes that are younger than this.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

impl ServingCopy {
    /// Returns whether a move may freeze writes. Otherwise it starts the attempt's only drain.
    pub fn try_drain_for_move(&mut self, now: Instant) -> bool {
        !self.transactions.values().any(|open| open.has_written)
            || now >= *self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT)
    }

    pub fn delays_leader_transfer(&self, drain_started_at: Instant, now: Instant) -> bool {
        let awaits_writers = now - drain_started_at < DRAIN_TIMEOUT;
        self.transactions
            .values()
            .any(|open| now - open.started_at < DRAIN_TIMEOUT || (awaits_writers && open.has_written))
    }

    /// Returns whether a move or a leader transfer that does not wait for `open` may have begun.
    pub(super) fn may_abort_for_transfer(&self, shard: &Shard<'_>, open: &Transaction) -> bool {
        self.is_frozen || (shard.state.is_draining && shard.now - open.started_at >= DRAIN_TIMEOUT)
    }

    /// Blocks new work that the move or the leader transfer would lose, or would have to wait for.
    pub(super) fn wait_for_transfer(&self, shard: &Shard<'_>, operation: &DataOperation) -> Result<(), Blocked> {
        match self.drain_deadline {
            _ if self.is_frozen || shard.state.is_draining => Err(Blocked::Wait),
            Some(deadline) if shard.now < deadline && matches!(operation, DataOperation::Begin { .. }) => {
                Err(Blocked::WaitUntil(deadline))
            }
            _ => Ok(()),
        }
    }
}
