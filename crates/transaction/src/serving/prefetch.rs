//! Loads into the CPU cache what an operation is about to use, one level of pointers per step.
//!
//! Hundreds of other requests run between two statements of a transaction, so its state has usually left the cache.

use super::ServingCopy;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::service::PrefetchStep;

impl ServingCopy {
    pub fn prefetch_operation(&self, operation: &DataOperation, step: PrefetchStep) {
        if step == PrefetchStep::Second {
            prefetch_memory(self.get_name());
            self.versions.prefetch_pins();
        }
        let (DataOperation::Continue { id, .. } | DataOperation::Commit { id, .. } | DataOperation::Release { id, .. }) =
            operation
        else {
            return;
        };
        if let Some(open) = self.transactions.get(&id.session) {
            open.prefetch_state(step, !matches!(operation, DataOperation::Continue { .. }));
        }
    }

    /// Precedes `handle_applied`.
    pub fn prefetch_applied_commit(&self, step: PrefetchStep) {
        self.versions.prefetch_oldest_commit(step);
    }
}
