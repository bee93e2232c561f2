//! Lets a worker reach the sessions that it has recently used without the shared table, whose locks and nodes move
//! between the CPU caches of all workers.
//!
//! # Invariants
//! - A session is marked as removed, under its own lock, before it leaves the table. So no worker uses a stale one.
//! - A partition's lock is taken before a session's.

use super::{Session, SessionMap};
use crate::command::SessionId;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::catalog::UserId;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// A session whose slot another one has taken costs one lookup in the table.
const SLOT_COUNT: usize = 8192;

pub type Key = (UserId, SessionId);
pub type Partition = BTreeMap<Key, Arc<SharedSession>>;

pub struct SharedSession {
    key: Key,
    /// The flag is set once the session has left the table.
    state: Mutex<(bool, Session)>,
}

impl SharedSession {
    pub fn new(key: Key, session: Session) -> Arc<Self> {
        Arc::new(Self { key, state: Mutex::new((false, session)) })
    }

    pub fn lock_session(&self) -> parking_lot::MappedMutexGuard<'_, Session> {
        MutexGuard::map(self.state.lock(), |(_, session)| session)
    }

    /// Returns the result of `keep`. After false, the caller must remove the session from its locked partition.
    pub fn retain_session(&self, keep: impl FnOnce(&mut Session) -> bool) -> bool {
        let (is_removed, session) = &mut *self.state.lock();
        *is_removed = !keep(session);
        !*is_removed
    }
}

pub struct SessionCache {
    slots: Vec<Option<Arc<SharedSession>>>,
}

fn get_slot_index(key: &Key) -> usize {
    rustc_hash::FxBuildHasher.hash_one(key) as usize % SLOT_COUNT
}

impl SessionCache {
    pub fn new() -> Self {
        Self { slots: vec![None; SLOT_COUNT] }
    }

    pub fn prefetch_session(&self, key: &Key) {
        self.slots[get_slot_index(key)].as_deref().map(prefetch_memory);
    }

    /// Runs `update` on the session of `key`. Unless it is cached, `prepare` first gets its partition, and may add it.
    pub fn update_session<R, E>(
        &mut self,
        table: &SessionMap,
        key: &Key,
        prepare: impl FnOnce(&mut Partition) -> Result<(), E>,
        update: impl FnOnce(&mut Session) -> Result<Option<R>, E>,
    ) -> Result<Option<R>, E> {
        let slot = &mut self.slots[get_slot_index(key)];
        if let Some(shared) = slot.as_ref().filter(|shared| shared.key == *key)
            && let (false, session) = &mut *shared.state.lock()
        {
            return update(session);
        }
        table.update_partition(key, |partition| {
            prepare(partition)?;
            let Some(shared) = partition.get(key) else { return Ok(None) };
            update(&mut slot.insert(shared.clone()).lock_session())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::SessionNumber;
    use hearthdb_base::Instant;

    #[test]
    fn never_use_a_session_that_has_left_the_table() {
        let (table, key, mut caches) = (SessionMap::default(), (UserId(1), 2), [(); 2].map(|()| SessionCache::new()));
        for number in 1..3 {
            let session = Session::new(Instant::default(), key.0, SessionNumber { session: key.1, number });
            table.update_partition(&key, |partition| partition.insert(key, SharedSession::new(key, session)));
            let mut read_numbers = || {
                let read_number = |session: &mut Session| Ok::<_, ()>(Some(session.id.number));
                caches.each_mut().map(|cache| cache.update_session(&table, &key, |_| Ok(()), read_number))
            };
            assert_eq!(read_numbers(), [Ok(Some(number)); 2]);
            table.retain_entries(.., |_, shared| shared.retain_session(|_| false));
            assert_eq!(read_numbers(), [Ok(None); 2]);
        }
    }
}
