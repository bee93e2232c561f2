//! The leases that stores have revoked, shared by the workers of a front, because a commit can reach any of them.
//!
//! A store does not know a session's `lsid`, so a revocation names only the `ClaimOwner`. Owners share a fixed number of
//! slots. A collision makes another transaction verify its claim, and never aborts it.

use super::table::HeldClaim;
use hearthdb_base::Instant;
use hearthdb_protocol::session_registry::ClaimOwner;
use std::sync::atomic::{AtomicU64, Ordering};

const SLOT_COUNT: usize = 1024;

pub struct LeaseRevocations {
    /// The time of each slot's latest revocation.
    times_us: [AtomicU64; SLOT_COUNT],
}

impl Default for LeaseRevocations {
    fn default() -> Self {
        Self { times_us: [const { AtomicU64::new(0) }; SLOT_COUNT] }
    }
}

impl LeaseRevocations {
    /// Ends each lease of `owner` that was requested before `now`, even if its grant has not arrived yet.
    pub fn revoke_leases(&self, owner: ClaimOwner, now: Instant) {
        self.get_slot(owner).fetch_max(now.as_micros(), Ordering::Relaxed);
    }

    pub fn is_revoked(&self, claim: &HeldClaim) -> bool {
        claim.start_time.as_micros() < self.get_slot(claim.owner).load(Ordering::Relaxed)
    }

    fn get_slot(&self, owner: ClaimOwner) -> &AtomicU64 {
        &self.times_us[owner.serial as usize % SLOT_COUNT]
    }
}
