//! Bounds the commands that a store's tasks hold while they wait or run in jobs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The limit on the number of tasks bounds smaller commands.
const MIN_COUNTED_COMMAND_BYTES: usize = 4 << 10;
/// A database may hold this much whatever the others hold.
const MAX_SMALL_DATABASE_BYTES: usize = 1 << 20;
const DATABASE_BUDGET_DIVISOR: usize = 16;
/// Suffices for concurrent bulk writes, however small the memory budget is.
const MIN_DATABASE_LIMIT_BYTES: usize = 64 << 20;

pub(crate) struct CommandTotal {
    database_limit_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl CommandTotal {
    pub fn new(memory_budget_bytes: usize) -> Self {
        let database_limit_bytes = MIN_DATABASE_LIMIT_BYTES.max(memory_budget_bytes / DATABASE_BUDGET_DIVISOR);
        Self { database_limit_bytes, total_bytes: Arc::default() }
    }
}

/// The commands of one database. The counter is allocated for the first large one.
#[derive(Default)]
pub(crate) struct HeldCommands(Option<Arc<AtomicUsize>>);

pub(crate) struct CommandLimitExceeded;

impl HeldCommands {
    /// Above twice a database's limit in the store, each database may hold one command. Above four times, none is added.
    pub fn charge_command(
        &mut self,
        store: &CommandTotal,
        size_bytes: usize,
    ) -> Result<Option<CommandCharge>, CommandLimitExceeded> {
        if size_bytes < MIN_COUNTED_COMMAND_BYTES {
            return Ok(None);
        }
        let limit_bytes = match store.total_bytes.load(Ordering::Relaxed) / store.database_limit_bytes {
            0..2 => store.database_limit_bytes,
            2..4 => 1,
            _ => 0,
        };
        let database_counter = self.0.get_or_insert_default();
        let database_bytes = database_counter.load(Ordering::Relaxed);
        if database_bytes >= limit_bytes && database_bytes + size_bytes > MAX_SMALL_DATABASE_BYTES {
            return Err(CommandLimitExceeded);
        }
        let counters = [database_counter.clone(), store.total_bytes.clone()];
        counters.iter().for_each(|counter| _ = counter.fetch_add(size_bytes, Ordering::Relaxed));
        Ok(Some(CommandCharge { counters, size_bytes }))
    }
}

pub(crate) struct CommandCharge {
    counters: [Arc<AtomicUsize>; 2],
    size_bytes: usize,
}

impl Drop for CommandCharge {
    fn drop(&mut self) {
        self.counters.iter().for_each(|counter| _ = counter.fetch_sub(self.size_bytes, Ordering::Relaxed));
    }
}
