//! Lets open transactions finish before a move or a leader transfer, either of which would abort them.
//!
//! An object mapper cannot run a transaction again once a write is acknowledged. So both wait for the transactions that
//! have written, for up to `DRAIN_TIMEOUT`, and start no new ones meanwhile.
//!
//! No client has requested a rebalancing move, so it aborts nothing: it fails if a transaction or cursor stays open.

use super::{ServingCopy, Transaction};
use crate::shard::Shard;
use crate::task::Blocked;
use crate::wait_check::WaitCause;
use hearthdb_base::Instant;
use hearthdb_protocol::data::DataOperation;
use std::time::Duration;

/// A leader transfer also waits for the transactions without writes that are younger than this.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// A rebalancing move waits for the transactions that are younger than this, and this long for cursors.
const REBALANCING_DRAIN_TIMEOUT: Duration = Duration::from_millis(250);

impl ServingCopy {
    /// Returns whether a move may freeze writes. Otherwise it starts a drain, unless one is running. With
    /// `holds_writes`, that also holds the writes outside transactions.
    pub fn try_drain_for_move(&mut self, holds_writes: bool, now: Instant) -> bool {
        self.does_drain_hold_writes = holds_writes;
        if self.is_rebalancing {
            if self.has_snapshots() {
                let started_at = self.transactions.values().map(|open| open.started_at).min().unwrap_or(now);
                self.drain_deadline.get_or_insert(now.max(started_at + REBALANCING_DRAIN_TIMEOUT));
            }
            return !self.has_snapshots();
        }
        let has_writer = self.transactions.values().any(|open| open.has_written);
        if has_writer {
            self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT);
        }
        !has_writer
    }

    /// At this time the attempt must freeze writes, or call `end_drain`.
    pub fn get_drain_deadline(&self) -> Option<Instant> {
        self.drain_deadline
    }

    pub fn end_drain(&mut self) {
        (self.drain_deadline, self.should_resume) = (None, true);
    }

    /// Returns whether the running attempt must fail. A statement that started before the freeze can open a cursor after it.
    pub fn prevents_rebalancing(&self, now: Instant) -> bool {
        self.is_rebalancing
            && self.has_snapshots()
            && (self.is_frozen || self.drain_deadline.is_some_and(|deadline| now >= deadline))
    }

    pub fn delays_leader_transfer(&self, drain_started_at: Instant, now: Instant) -> bool {
        let awaits_writers = now - drain_started_at < DRAIN_TIMEOUT;
        self.transactions
            .values()
            .any(|open| now - open.started_at < DRAIN_TIMEOUT || (awaits_writers && open.has_written))
    }

    pub fn has_young_transactions(&self, now: Instant) -> bool {
        let get_start = |open: &Transaction| if open.has_written { open.timeout_started_at } else { open.started_at };
        self.transactions.values().any(|open| now - get_start(open) < DRAIN_TIMEOUT)
    }

    /// Returns whether a move or a leader transfer that does not wait for `open` may have begun.
    pub(super) fn may_abort_for_transfer(&self, shard: &Shard<'_>, open: &Transaction) -> bool {
        self.is_frozen || (shard.state.is_draining && shard.now - open.started_at >= DRAIN_TIMEOUT)
    }

    /// Blocks new work that the move or the leader transfer would lose, or would have to wait for.
    pub(super) fn wait_for_transfer(&self, shard: &Shard<'_>, operation: &DataOperation) -> Result<(), Blocked> {
        let awaits_drain = self.drain_deadline.is_some()
            && match operation {
                DataOperation::Begin { .. } => true,
                DataOperation::Write { .. } => self.does_drain_hold_writes,
                _ => false,
            };
        shard.wait_while(WaitCause::Transfer, self.is_frozen || shard.state.is_draining || awaits_drain)
    }
}
