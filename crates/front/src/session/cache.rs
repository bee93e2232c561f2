//! Lets a worker reach the sessions that it has recently used without the shared map, whose locks and nodes move
//! between the CPU caches of all workers.
//!
//! # Invariants
//! - A session is emptied, under its own lock, before it leaves the map. So no worker uses a removed one.
//! - A partition's lock is taken before a session's.

use crate::commands::parser::SessionId;
use crate::sharded_map::ShardedMap;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::catalog::UserId;
use parking_lot::Mutex;
use std::hash::BuildHasher;
use std::sync::Arc;

/// A session whose slot another one has taken costs one lookup in the map.
const SLOT_COUNT: usize = 16_384;

pub type Key = (UserId, SessionId);
/// Partitioned by `SessionId`, so that a session can be found without the id of its user.
pub type SharedMap<T> = ShardedMap<Key, Arc<SharedSession<T>>>;

pub struct SharedSession<T> {
    key: Key,
    /// `None` once the session has left the map.
    state: Mutex<Option<T>>,
}

impl<T> SharedSession<T> {
    pub fn new(key: Key, state: T) -> Arc<Self> {
        Arc::new(Self { key, state: Mutex::new(Some(state)) })
    }

    /// Returns `None` if the session has left the map.
    pub fn update_state<R>(&self, update: impl FnOnce(&mut T) -> R) -> Option<R> {
        self.state.lock().as_mut().map(update)
    }

    /// Returns the result of `keep`. After false, the caller must remove the session from its locked partition.
    pub fn retain_state(&self, keep: impl FnOnce(&mut T) -> bool) -> bool {
        let mut state = self.state.lock();
        state.take_if(|state| !keep(state));
        state.is_some()
    }
}

pub struct SessionCache<T> {
    map: Arc<SharedMap<T>>,
    slots: Vec<Option<Arc<SharedSession<T>>>>,
}

fn compute_slot_index(session: SessionId) -> usize {
    rustc_hash::FxBuildHasher.hash_one(session) as usize % SLOT_COUNT
}

impl<T> SessionCache<T> {
    pub fn new(map: Arc<SharedMap<T>>) -> Self {
        Self { map, slots: vec![None; SLOT_COUNT] }
    }

    pub fn get_map(&self) -> &SharedMap<T> {
        &self.map
    }

    pub fn prefetch_session(&self, session: SessionId) {
        self.slots[compute_slot_index(session)].as_deref().map(prefetch_memory);
    }

    /// Returns `None` if the map lacks `key`.
    pub fn update_session<R>(&mut self, key: Key, update: impl FnOnce(&mut T) -> R) -> Option<R> {
        let slot = &mut self.slots[compute_slot_index(key.1)];
        if let Some(shared) = slot.as_ref().filter(|shared| shared.key == key)
            && let Some(state) = &mut *shared.state.lock()
        {
            return Some(update(state));
        }
        let shared = self.map.update_partition(&key.1, |partition| partition.get(&key).cloned())?;
        slot.insert(shared).update_state(update)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_use_a_session_that_has_left_the_map() {
        let (map, key) = (Arc::new(SharedMap::default()), (UserId(1), 2));
        let mut caches = [(); 2].map(|()| SessionCache::new(map.clone()));
        let mut read_states = || caches.each_mut().map(|cache| cache.update_session(key, |state| *state));
        for state in 1..3 {
            map.update_partition(&key.1, |partition| partition.insert(key, SharedSession::new(key, state)));
            assert_eq!(read_states(), [Some(state); 2]);
            map.retain_entries(.., |_, shared| shared.retain_state(|_| false));
            assert_eq!(read_states(), [None; 2]);
        }
    }

    #[test]
    fn separate_the_users_of_one_session_id() {
        let (map, keys) = (Arc::new(SharedMap::default()), [(UserId(1), 7), (UserId(2), 7)]);
        let mut cache = SessionCache::new(map.clone());
        for key in keys {
            map.update_partition(&key.1, |partition| partition.insert(key, SharedSession::new(key, key.0)));
        }
        for key in keys.repeat(2) {
            assert_eq!(cache.update_session(key, |user| *user), Some(key.0));
        }
    }
}
