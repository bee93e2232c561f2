//! The totals that the worker threads of one store share. Those of memory are fractions of its memory budget.

mod commands;
mod replies;
mod snapshots;
mod statements;
mod summaries;

use crate::scheduler::PartPacer;
pub(crate) use commands::{CommandCharge, HeldCommands};
pub(crate) use replies::{FrontBacklog, UnsentReplies};
pub(crate) use statements::{MemoryGrant, MemoryRequest, MemoryUsage};
use std::sync::{Arc, Mutex, MutexGuard};

/// A shared handle. Create one per store.
#[derive(Clone)]
pub struct StoreMemory {
    pub(crate) statements: Arc<statements::StatementPools>,
    pub(crate) snapshots: Arc<snapshots::SnapshotTotal>,
    pub(crate) replies: Arc<replies::ReplyTotals>,
    pub(crate) commands: Arc<commands::CommandTotal>,
    pub(crate) summaries: Arc<summaries::SummaryTotal>,
    pub(crate) part_pacer: Arc<PartPacer>,
}

impl StoreMemory {
    pub fn new(memory_budget_bytes: usize) -> Self {
        Self {
            statements: Arc::new(statements::StatementPools::new(memory_budget_bytes)),
            snapshots: Arc::new(snapshots::SnapshotTotal::new(memory_budget_bytes)),
            replies: Arc::new(replies::ReplyTotals::new(memory_budget_bytes)),
            commands: Arc::new(commands::CommandTotal::new(memory_budget_bytes)),
            summaries: Arc::new(summaries::SummaryTotal::new(memory_budget_bytes)),
            part_pacer: Arc::default(),
        }
    }
}

impl Default for StoreMemory {
    fn default() -> Self {
        Self::new(hearthdb_storage::StorageSettings::default().memory_budget_bytes)
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds this lock")
}
