//! A bounded resource that the workers of a front share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub struct Quota {
    used: Arc<AtomicUsize>,
    limit: usize,
}

/// Returns its amount to the quota when dropped.
pub struct Reservation {
    used: Arc<AtomicUsize>,
    amount: usize,
}

impl Quota {
    pub fn new(limit: usize) -> Self {
        Self { used: Arc::default(), limit }
    }

    pub fn get_used_amount(&self) -> usize {
        self.used.load(Ordering::Relaxed)
    }

    pub fn try_reserve(&self, amount: usize) -> Option<Reservation> {
        let add_amount = |used| Some(used + amount).filter(|&total| total <= self.limit);
        self.used.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_amount).ok()?;
        Some(Reservation { used: self.used.clone(), amount })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.used.fetch_sub(self.amount, Ordering::Relaxed);
    }
}
