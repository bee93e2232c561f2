//! A bounded resource that is charged to accounts, so that at its limit the largest consumers wait and no others.
//!
//! An account may grow while its usage is at most `share_factor` times what would remain free. So with a factor of 1
//! one greedy account gets half of the pool, and each of `n` gets `1 / (n + 1)`. The last eighth of the pool is
//! reserved for small accounts. An account that is rejected although it is within its share is *starved*; the owner of
//! the pool then evicts from the largest account.

use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::catalog::UserId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const RESERVE_DIVISOR: usize = 8;
/// An account is small while its usage is at most the limit divided by this.
const SMALL_ACCOUNT_DIVISOR: usize = 1024;
/// The same for one size class of a user's requests.
const SMALL_CLASS_DIVISOR: usize = 64;
/// `get_pressure` reports a rejection for this long. Waiters retry more often.
const REJECTION_HISTORY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    Unauthenticated,
    User(UserId),
    /// One user may serve many tenants, so a database's consumption is kept apart wherever the database is known.
    Database(UserId, DatabaseId),
    /// A request's database is unknown until all of it has arrived. The size class keeps a user's large requests from
    /// delaying its small ones.
    Requests {
        user: UserId,
        size_class: u32,
    },
}

#[derive(Default)]
struct AccountState {
    usage: usize,
    has_overdraft: bool,
}

#[derive(Default)]
struct State {
    usage: usize,
    /// The accounts with a usage or an overdraft.
    accounts: BTreeMap<Account, AccountState>,
    last_rejection_time: Option<Instant>,
    last_starvation_time: Option<Instant>,
}

pub struct FairPool {
    limit: usize,
    share_factor: usize,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pressure {
    pub largest_account: Account,
    pub has_starved_account: bool,
}

/// Returns its amount to the pool when dropped.
pub struct Charge {
    pool: Arc<FairPool>,
    account: Account,
    amount: usize,
    /// Whether this is the one charge of its account that may exceed the account's share.
    has_overdraft: bool,
}

impl FairPool {
    pub fn new(limit: usize, share_factor: usize) -> Arc<Self> {
        Arc::new(Self { limit, share_factor, state: Mutex::default() })
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    pub fn get_usage(&self) -> usize {
        self.state.lock().usage
    }

    pub fn create_empty_charge(self: &Arc<Self>, account: Account) -> Charge {
        Charge { pool: self.clone(), account, amount: 0, has_overdraft: false }
    }

    pub fn try_reserve(self: &Arc<Self>, now: Instant, account: Account, amount: usize) -> Option<Charge> {
        let mut state = self.state.lock();
        let other_usage = state.get_account_usage(account);
        if !self.is_admissible(state.usage + amount, other_usage, amount) {
            self.record_rejection(&mut state, now, other_usage);
            return None;
        }
        state.update_account(account, |account| account.usage += amount);
        Some(Charge { pool: self.clone(), account, amount, has_overdraft: false })
    }

    /// Returns `None` unless the pool has recently rejected something.
    pub fn get_pressure(&self, now: Instant) -> Option<Pressure> {
        let state = self.state.lock();
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now - time <= REJECTION_HISTORY);
        let mut accounts = state.accounts.iter();
        let (account, _) = is_recent(state.last_rejection_time)
            .then(|| accounts.by_ref().max_by_key(|(_, account)| account.usage))??;
        Some(Pressure { largest_account: *account, has_starved_account: is_recent(state.last_starvation_time) })
    }

    fn is_small(&self, account_usage: usize) -> bool {
        account_usage <= (self.limit / SMALL_ACCOUNT_DIVISOR).max(1)
    }

    /// `total_usage` includes `amount`, and `other_usage` is the rest of its account's usage.
    fn is_admissible(&self, total_usage: usize, other_usage: usize, amount: usize) -> bool {
        if self.is_small(other_usage + amount) {
            return total_usage <= self.limit;
        }
        let free_amount = (self.limit - self.limit / RESERVE_DIVISOR).checked_sub(total_usage);
        free_amount.is_some_and(|free_amount| other_usage <= free_amount.saturating_mul(self.share_factor))
    }

    fn record_rejection(&self, state: &mut State, now: Instant, other_usage: usize) {
        state.last_rejection_time = Some(now);
        if self.is_small(other_usage) {
            state.last_starvation_time = Some(now);
        }
    }
}

impl State {
    fn get_account_usage(&self, account: Account) -> usize {
        self.accounts.get(&account).map_or(0, |account| account.usage)
    }

    fn update_account(&mut self, account: Account, update: impl FnOnce(&mut AccountState)) {
        let entry = self.accounts.entry(account).or_default();
        self.usage -= entry.usage;
        update(entry);
        self.usage += entry.usage;
        if entry.usage == 0 && !entry.has_overdraft {
            self.accounts.remove(&account);
        }
    }
}

impl Charge {
    pub fn get_account(&self) -> Account {
        self.account
    }

    pub fn get_amount(&self) -> usize {
        self.amount
    }

    /// Records what is already consumed, whatever the limit. Returns false if the pool is then above its limit and
    /// the account's usage is at least the average, in which case the caller must give the resource up.
    pub fn set_amount(&mut self, amount: usize) -> bool {
        let mut state = self.pool.state.lock();
        state.update_account(self.account, |account| account.usage = account.usage - self.amount + amount);
        self.amount = amount;
        state.usage <= self.pool.limit || state.get_account_usage(self.account) * state.accounts.len() < state.usage
    }

    /// Returns whether the charge may grow toward `final_amount`. It reserves nothing, so it must be called before
    /// each step. One charge per account may exceed the share: otherwise incomplete ones could block each other.
    pub fn can_grow_to(&mut self, now: Instant, final_amount: usize) -> bool {
        let mut state = self.pool.state.lock();
        let total_usage = state.usage - self.amount + final_amount;
        let other_usage = state.get_account_usage(self.account) - self.amount;
        // The share covers all size classes of a user, but one that holds little does not wait for the others.
        let shared_usage = match self.account {
            Account::Requests { user, .. } if other_usage + final_amount > self.pool.limit / SMALL_CLASS_DIVISOR => {
                let [first, last] = [0, u32::MAX].map(|size_class| Account::Requests { user, size_class });
                state.accounts.range(first..=last).map(|(_, account)| account.usage).sum::<usize>() - self.amount
            }
            _ => other_usage,
        };
        if self.pool.is_admissible(total_usage, shared_usage, final_amount) {
            return true;
        }
        if self.pool.is_admissible(total_usage, 0, final_amount) {
            state.update_account(self.account, |account| {
                self.has_overdraft |= !std::mem::replace(&mut account.has_overdraft, true);
            });
            if self.has_overdraft {
                return true;
            }
        }
        self.pool.record_rejection(&mut state, now, other_usage);
        false
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.pool.state.lock().update_account(self.account, |account| {
            account.usage -= self.amount;
            account.has_overdraft &= !self.has_overdraft;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    const LIMIT: usize = 1 << 20;

    fn build_account(size_class: u32) -> Account {
        Account::Requests { user: UserId(1), size_class }
    }

    #[test]
    fn reserve_capacity_for_small_accounts_beside_large_ones() {
        let (pool, now) = (FairPool::new(LIMIT, 1), Instant::default());
        let mut charges = Vec::new();
        for index in 0..30 {
            for amount in [100_000, 10_000, 1000, 100, 1] {
                charges.extend(std::iter::from_fn(|| pool.try_reserve(now, build_account(index), amount)));
            }
            assert!(index > 0 || pool.get_usage() < LIMIT / 2);
        }
        assert!(pool.try_reserve(now, Account::Unauthenticated, 1000).is_some());
        assert!(pool.try_reserve(now, Account::Unauthenticated, 50_000).is_none());
        let expected = Pressure { largest_account: build_account(0), has_starved_account: true };
        assert_eq!(pool.get_pressure(now), Some(expected));
        assert_eq!(pool.get_pressure(now + Duration::from_secs(1)), None);
        drop(charges);
        assert!(pool.get_usage() == 0 && pool.state.lock().accounts.is_empty());
    }

    #[test]
    fn limit_the_sum_of_a_users_size_classes() {
        let (pool, mut charges) = (FairPool::new(LIMIT, 1), Vec::new());
        for size_class in 0..4 {
            let upload_request = || {
                let mut charge = pool.create_empty_charge(build_account(size_class));
                (charge.can_grow_to(Instant::default(), 2000) && charge.set_amount(2000)).then_some(charge)
            };
            let previous_count = charges.len();
            charges.extend(std::iter::from_fn(upload_request));
            assert!(charges.len() > previous_count + 1);
        }
        assert!(pool.get_usage() < LIMIT / 2, "usage={}", pool.get_usage());
    }

    #[test]
    fn complete_all_growing_charges_within_the_limit() {
        const STEP: usize = 500;
        for seed in 0..20 {
            let (pool, mut random) = (FairPool::new(LIMIT, 1), SmallRng::seed_from_u64(seed));
            let create_upload =
                |index: u32| (pool.create_empty_charge(build_account(index % 3)), random.random_range(1..200) * STEP);
            let mut uploads: Vec<_> = (0..200).map(create_upload).collect();
            while !uploads.is_empty() {
                // All are checked before any grows, as when several connections become readable together.
                let admissions: Vec<_> = uploads
                    .iter_mut()
                    .map(|(charge, length)| charge.can_grow_to(Instant::default(), *length))
                    .collect();
                assert!(admissions.contains(&true), "deadlock with seed={seed}");
                for ((charge, _), _) in uploads.iter_mut().zip(admissions).filter(|(_, is_admitted)| *is_admitted) {
                    assert!(charge.set_amount(charge.get_amount() + STEP) && pool.get_usage() <= LIMIT);
                }
                uploads.retain(|(charge, length)| charge.get_amount() < *length);
            }
        }
    }
}
