//! Counts a set of requests, in all and by database.

use crate::Load;
use hearthdb_base::DatabaseId;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// Clearing a table takes time in proportion to its capacity, so a burst must not leave a large one.
const MAX_RETAINED_CAPACITY: usize = 1024;

#[derive(Default)]
pub struct RequestCounts {
    by_database: FxHashMap<DatabaseId, usize>,
    total_count: usize,
}

impl RequestCounts {
    pub fn get_count(&self, database: DatabaseId) -> usize {
        self.by_database.get(&database).copied().unwrap_or(0)
    }

    pub fn build_load(&self, queue_delay: Option<Duration>) -> Load {
        Load { queue_delay, request_count: self.total_count, database_count: self.by_database.len() }
    }

    pub fn add_request(&mut self, database: DatabaseId) {
        self.total_count += 1;
        *self.by_database.entry(database).or_default() += 1;
    }

    /// Reverses one `add_request`.
    pub fn remove_request(&mut self, database: DatabaseId) {
        self.total_count -= 1;
        if let Entry::Occupied(mut entry) = self.by_database.entry(database) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    pub fn remove_all(&mut self) {
        self.total_count = 0;
        self.by_database.clear();
        self.by_database.shrink_to(MAX_RETAINED_CAPACITY);
    }
}
