//! Reclaims abandoned transactions and cursors, and aborts the oldest snapshots at the memory and disk limits.

use super::read::OpenCursor;
use super::transaction::{Transaction, build_lost_transaction_response};
use super::{ServingCopy, build_rejection};
use crate::shard::Shard;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

/// Freeing this many snapshots takes about half a millisecond.
const MAX_INLINE_SNAPSHOT_COUNT: usize = 256;

fn free_snapshots(allocations: impl Iterator<Item = impl Send + 'static>) {
    let allocations = Vec::from_iter(allocations);
    if allocations.len() > MAX_INLINE_SNAPSHOT_COUNT {
        hearthdb_base::drop_in_background(allocations);
    }
}

/// Returns the error of an `operation` that ends with `Cancellation::VersionLimit`.
pub(crate) fn build_version_limit_response(operation: &DataOperation, limits: &Limits) -> DataResponse {
    match operation {
        DataOperation::Begin { .. } | DataOperation::Continue { .. } => build_lost_transaction_response(limits),
        _ => {
            let limit_bytes = limits.max_database_version_bytes;
            let message = format!("the read's snapshot retained more than max_database_version_bytes={limit_bytes}");
            build_rejection(CommandError::new(ErrorCode::CursorNotFound, message))
        }
    }
}

impl Drop for ServingCopy {
    fn drop(&mut self) {
        self.remove_cursors(|_| true);
        self.remove_transactions(|_| true);
    }
}

impl ServingCopy {
    pub fn has_snapshots(&self) -> bool {
        !self.transactions.is_empty() || !self.cursors.is_empty()
    }

    /// Returns this database's part of the memory that `max_worker_transaction_bytes` limits.
    pub fn compute_memory_bytes(&self) -> usize {
        let transactions = self.transactions.values().map(|open| open.memory.get_amount());
        let cursors = self.cursors.values().map(|open| open.memory.get_amount());
        transactions.chain(cursors).sum::<usize>() + self.versions.get_counted_bytes()
    }

    pub fn remove_expired(&mut self, shard: &Shard<'_>) {
        let (limits, now) = (&shard.resources.limits, shard.now);
        let cursor_idle_timeout = Duration::from_millis(limits.cursor_idle_timeout_ms);
        self.remove_cursors(|open| now - open.last_used_at >= cursor_idle_timeout || open.has_revoked_snapshot());
        self.priorities.retries.remove_expired(now);
        let timeout = Duration::from_millis(limits.max_transaction_duration_ms);
        self.abort_transactions(shard, |open| {
            now - open.timeout_started_at >= timeout || open.view.snapshot.is_revoked()
        });
        self.update_exemption(shard);
    }

    /// Returns whether a transaction or a cursor has the oldest state.
    fn has_evictable_oldest_snapshot(&self) -> bool {
        self.transactions.values().any(|open| open.pin.is_oldest())
            || self.cursors.values().any(OpenCursor::has_oldest_snapshot)
    }

    /// Keeps a slow statement from making later snapshots end at the totals of the worker and the store.
    fn update_exemption(&mut self, shard: &Shard<'_>) {
        if self.has_evictable_oldest_snapshot() {
            self.versions.end_exemption();
        } else if self.versions.get_version_bytes() > 0 {
            self.versions.exempt_stored_values(&shard.resources.exempt_version_bytes);
        }
    }

    /// Called for a large consumer while the worker or the store is above its limit. Spares its transactions if
    /// its cursors are the cause.
    pub fn release_memory(&mut self, shard: &Shard<'_>, max_age: Duration) {
        self.update_exemption(shard);
        let largest_bytes = self.transactions.values().map(|open| open.memory.get_amount()).max();
        if !shard.resources.exceeds_memory_limit(100, largest_bytes.unwrap_or(0)) {
            return;
        }
        let cursor_bytes: usize = self.cursors.values().map(|open| open.memory.get_amount()).sum();
        if cursor_bytes > self.compute_memory_bytes() / 2 {
            self.remove_cursors(|open| shard.now - open.opened_at >= max_age);
        } else {
            self.evict_snapshots(shard, max_age);
        }
    }

    pub fn continue_pruning(&mut self, shard: &Shard<'_>) {
        if self.versions.is_pruning() {
            self.versions.prune_history();
            if self.versions.get_version_bytes() > shard.resources.limits.max_database_version_bytes {
                self.evict_old_versions(shard);
            }
        }
    }

    /// Ends the transactions and cursors that are at least `max_age` old.
    fn evict_snapshots(&mut self, shard: &Shard<'_>, max_age: Duration) {
        self.remove_cursors(|open| shard.now - open.opened_at >= max_age);
        self.abort_transactions(shard, |open| shard.now - open.started_at >= max_age);
    }

    /// Returns false until a pass of pruning has shown what the snapshots really retain.
    pub fn exceeds_version_limit(&self, shard: &Shard<'_>) -> bool {
        !self.versions.is_pruning()
            && self.versions.get_version_bytes() > shard.resources.limits.max_database_version_bytes
    }

    pub(super) fn enforce_version_limit(&mut self, shard: &Shard<'_>) {
        if self.versions.get_version_bytes() > shard.resources.limits.max_database_version_bytes {
            self.versions.prune_history();
            self.evict_old_versions(shard);
        }
    }

    /// Does nothing until a pass of pruning has shown what the snapshots really retain.
    fn evict_old_versions(&mut self, shard: &Shard<'_>) {
        let limit_bytes = shard.resources.limits.max_database_version_bytes;
        // Going well below the limit, and in steps of several snapshots, amortizes the cost of pruning.
        while !self.versions.is_pruning() && self.versions.get_version_bytes() > limit_bytes / 8 * 7 {
            // If only statements have the oldest snapshot, the history stays whichever later snapshots end. Those
            // then end only if the versions that are charged to snapshots exceed the limit by themselves.
            if self.versions.get_pinned_bytes() <= limit_bytes / 8 * 7 && !self.has_evictable_oldest_snapshot() {
                return;
            }
            let transaction_starts = self.transactions.values().map(|open| open.started_at);
            let Some(oldest) = transaction_starts.chain(self.cursors.values().map(|open| open.opened_at)).min() else {
                return;
            };
            self.evict_snapshots(shard, (shard.now - oldest) / 8 * 7);
        }
    }

    fn remove_cursors(&mut self, is_removed: impl Fn(&OpenCursor) -> bool) {
        free_snapshots(self.cursors.extract_if(|_, open| is_removed(open)).map(|(_, open)| open.into_allocations()));
    }

    /// Returns the number of removed transactions.
    fn remove_transactions(&mut self, is_removed: impl Fn(&Transaction) -> bool) -> usize {
        let initial_count = self.transactions.len();
        let removed = self.transactions.extract_if(|_, open| is_removed(open));
        free_snapshots(removed.map(|(_, open)| (open.view, open.read_write_set, open.statement_log)));
        initial_count - self.transactions.len()
    }

    fn abort_transactions(&mut self, shard: &Shard<'_>, is_expired: impl Fn(&Transaction) -> bool) {
        let aborted_count = self.remove_transactions(is_expired);
        self.should_resume |= aborted_count > 0;
        shard.resources.expired_snapshots.increment(aborted_count as u64);
        self.versions.prune_history();
    }
}
