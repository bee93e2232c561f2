//! A fact that a front has recorded about a user and a name, such as that of a collection.

use hearthdb_protocol::catalog::UserId;
use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

const SLOT_COUNT: usize = 1 << 16;

/// A direct-mapped cache of pairs of a user and the hash of a name. A pair can evict another one.
#[derive(Default)]
pub struct UserHashes {
    slots: OnceLock<Box<[AtomicU64]>>,
}

fn compute_key(user: UserId, name_hash: u64) -> u64 {
    name_hash ^ rustc_hash::FxBuildHasher.hash_one(user)
}

impl UserHashes {
    pub fn is_empty(&self) -> bool {
        self.slots.get().is_none()
    }

    pub fn contains_hash(&self, user: UserId, name_hash: u64) -> bool {
        let key = compute_key(user, name_hash);
        self.slots.get().is_some_and(|slots| slots[key as usize % SLOT_COUNT].load(Ordering::Relaxed) == key)
    }

    pub fn insert_hash(&self, user: UserId, name_hash: u64) {
        // All workers read the slot, so it is written only if it changes.
        if !self.contains_hash(user, name_hash) {
            let key = compute_key(user, name_hash);
            let slots = self.slots.get_or_init(|| (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect());
            slots[key as usize % SLOT_COUNT].store(key, Ordering::Relaxed);
        }
    }
}
