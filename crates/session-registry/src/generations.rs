//! A map whose entries expire by age or count, without a timer or a list per entry.

use hearthdb_base::Instant;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::time::Duration;

/// An entry that is used moves to `current`. A rotation discards `previous`.
pub struct Generations<K, V> {
    current: FxHashMap<K, V>,
    previous: FxHashMap<K, V>,
    current_start_time: Instant,
    /// No entry that was used or imported after this time has been discarded.
    eviction_horizon: Option<Instant>,
}

impl<K: Copy + Eq + Hash, V> Generations<K, V> {
    pub fn new(now: Instant) -> Self {
        Self {
            current: FxHashMap::default(),
            previous: FxHashMap::default(),
            current_start_time: now,
            eviction_horizon: None,
        }
    }

    pub fn get_eviction_horizon(&self) -> Option<Instant> {
        self.eviction_horizon
    }

    /// Does not delay the entry's expiry.
    pub fn peek_entry(&mut self, key: K) -> Option<&mut V> {
        self.current.get_mut(&key).or_else(|| self.previous.get_mut(&key))
    }

    pub fn use_entry(&mut self, key: K) -> Option<&mut V> {
        match self.current.entry(key) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(entry) => Some(entry.insert(self.previous.remove(&key)?)),
        }
    }

    pub fn use_or_insert_entry(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        self.current.entry(key).or_insert_with(|| self.previous.remove(&key).unwrap_or_else(create_value))
    }

    /// A new entry expires at the next rotation, and does not bring that closer.
    pub fn peek_or_import_entry(&mut self, key: K, value: V) -> &mut V {
        self.current.get_mut(&key).unwrap_or_else(|| self.previous.entry(key).or_insert(value))
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = (&K, &V)> {
        self.current.iter().chain(&self.previous)
    }

    /// Keeps each entry for at least `retention` after its use, unless the map would exceed `max_length`.
    pub fn expire_entries(&mut self, now: Instant, retention: Duration, max_length: usize) {
        if now - self.current_start_time < retention && self.current.len() < max_length / 2 {
            return;
        }
        if !self.previous.is_empty() {
            self.eviction_horizon = Some(self.current_start_time);
        }
        // A table that grows rehashes all its entries at once.
        let next = FxHashMap::with_capacity_and_hasher(self.current.len(), Default::default());
        (self.previous, self.current_start_time) = (std::mem::replace(&mut self.current, next), now);
    }
}
