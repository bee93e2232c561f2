//! Bounds the memory of the statements that jobs run: intermediate results, writes and replies.
//!
//! Statements are divided into size classes with separate pools, so a statement never waits for much larger ones. One
//! that cannot grow is interrupted, frees its memory, and queues for a larger grant with which it starts again. No
//! statement waits while it holds memory, so none can deadlock. A waiting statement preempts a long one of a database
//! that uses more of the pool, so it is the largest consumer that waits.
//!
//! A pool exceeds its capacity only for a statement that is alone in it, for one that its database's writes wait for,
//! or by the output of a finished statement of a larger class.

use super::{FrontBacklog, lock_mutex};
use hearthdb_base::{DatabaseId, Instant};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A statement needs no grant for this much. The number of job threads bounds the sum.
const UNPOOLED_BYTES: usize = 1 << 20;
/// The largest statement of each class, and the divisor of the memory budget that gives its pool's capacity.
const SIZE_CLASSES: [(usize, usize); 3] = [(4 << 20, 16), (32 << 20, 16), (usize::MAX, 8)];
/// The default `QueryLimits::max_memory_bytes` and a reply. Only writes make a statement larger.
const MAX_READ_BYTES: usize = 120 << 20;

/// A statement runs at least this long before it is preempted. That doubles each time, so that it finishes in the end.
const INITIAL_PROTECTED_DURATION: Duration = Duration::from_millis(500);

/// What other threads can see of a statement.
#[derive(Default)]
pub(crate) struct MemoryUsage {
    used_bytes: AtomicUsize,
    is_preempted: AtomicBool,
}

impl MemoryUsage {
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    fn is_preempted(&self) -> bool {
        self.is_preempted.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
struct Consumer {
    database: DatabaseId,
    usage: Arc<MemoryUsage>,
    /// `None` if the database's writes wait for the statement. It is then never preempted, and does not wait for
    /// finished statements, which may be waiting for it.
    protected_until: Option<Instant>,
    /// The size of its grant, and the pool's `last_serial` when it entered the pool.
    granted_bytes: usize,
    entry_serial: u64,
}

#[derive(Default)]
struct Pool {
    capacity_bytes: usize,
    used_bytes: usize,
    /// The grants whose jobs have not finished.
    running: Vec<Consumer>,
    /// The serial numbers and sizes of the `MemoryRequest`s, oldest first.
    queue: VecDeque<(u64, usize)>,
    last_serial: u64,
}

impl Pool {
    fn has_capacity(&self, size_bytes: usize) -> bool {
        self.used_bytes == 0 || self.used_bytes + size_bytes <= self.capacity_bytes
    }

    /// Returns whether the request `serial`, or with `None` a new statement, may enter the pool ahead of the queue. It
    /// passes only requests that statements older than they are keep waiting anyway, so that no request starves.
    fn can_pass_queue(&self, serial: Option<u64>) -> bool {
        self.queue.iter().take_while(|(other, _)| Some(*other) != serial).all(|&(other, size_bytes)| {
            let older = self.running.iter().filter(|consumer| consumer.entry_serial < other);
            let older_bytes: usize = older.map(|consumer| consumer.granted_bytes).sum();
            older_bytes > 0 && older_bytes + size_bytes > self.capacity_bytes
        })
    }

    fn compute_database_bytes(&self, database: DatabaseId) -> usize {
        self.running.iter().filter(|other| other.database == database).map(|other| other.usage.get_used_bytes()).sum()
    }

    /// Interrupts a statement of the database that uses the most, if that is more than `database` would with
    /// `needed_bytes`. Returns whether it did.
    fn preempt_statement(&self, database: DatabaseId, needed_bytes: usize, now: Instant) -> bool {
        if self.running.iter().any(|other| other.usage.is_preempted()) {
            return false;
        }
        let own_bytes = self.compute_database_bytes(database) + needed_bytes;
        let unprotected = self.running.iter().filter(|other| other.protected_until.is_some_and(|time| time <= now));
        let largest = unprotected
            .map(|other| (self.compute_database_bytes(other.database), other))
            .max_by_key(|(bytes, _)| *bytes);
        let Some((_, other)) = largest.filter(|(other_bytes, _)| *other_bytes > own_bytes) else { return false };
        other.usage.is_preempted.store(true, Ordering::Relaxed);
        true
    }
}

pub(crate) struct StatementPools(Mutex<[Pool; SIZE_CLASSES.len()]>);

impl StatementPools {
    pub fn new(memory_budget_bytes: usize) -> Self {
        let create_pool = |(_, divisor)| Pool { capacity_bytes: memory_budget_bytes / divisor, ..Pool::default() };
        Self(Mutex::new(SIZE_CLASSES.map(create_pool)))
    }

    /// Returns the share of the memory budget for the largest statements.
    pub fn get_largest_capacity_bytes(&self) -> usize {
        lock_mutex(&self.0)[SIZE_CLASSES.len() - 1].capacity_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        lock_mutex(&self.0).iter().map(|pool| pool.used_bytes).sum()
    }
}

fn find_class(size_bytes: usize) -> usize {
    SIZE_CLASSES.partition_point(|(max_bytes, _)| *max_bytes < size_bytes)
}

/// The memory of one statement, until this is dropped.
pub(crate) struct MemoryGrant {
    pools: Arc<StatementPools>,
    /// 0 while the statement is in no pool.
    size_bytes: usize,
    consumer: Consumer,
    protected_duration: Duration,
    front_backlog: Option<FrontBacklog>,
}

impl MemoryGrant {
    /// `front_backlog` is that of the front that receives the reply.
    pub fn new(
        pools: &Arc<StatementPools>,
        database: DatabaseId,
        usage: Arc<MemoryUsage>,
        front_backlog: Option<FrontBacklog>,
        has_write_priority: bool,
    ) -> Self {
        let protected_until = (!has_write_priority).then(Instant::default);
        let consumer = Consumer { database, usage, protected_until, granted_bytes: 0, entry_serial: 0 };
        let protected_duration = INITIAL_PROTECTED_DURATION;
        Self { pools: pools.clone(), size_bytes: 0, consumer, protected_duration, front_backlog }
    }

    /// Called before each job of the statement.
    pub fn start_run(&mut self, now: Instant) {
        self.consumer.protected_until = self.consumer.protected_until.map(|_| now + self.protected_duration);
    }

    /// Returns whether the statement may now use `total_bytes`.
    #[inline]
    pub fn try_grow(&mut self, total_bytes: usize) -> bool {
        let is_granted = total_bytes <= self.size_bytes.max(UNPOOLED_BYTES) || self.try_reserve(total_bytes, None);
        self.consumer.usage.used_bytes.store(total_bytes, Ordering::Relaxed);
        is_granted
    }

    /// If the statement must stop for a smaller one, returns the bytes that it has used.
    #[inline]
    pub fn check_preemption(&self) -> Option<usize> {
        self.consumer.usage.is_preempted().then(|| self.consumer.usage.get_used_bytes())
    }

    /// Keeps at most `output_bytes`, for the writes and the reply of a statement that has finished.
    pub fn finish_statement(&mut self, output_bytes: usize) {
        if self.size_bytes > 0 {
            let mut pools = lock_mutex(&self.pools.0);
            let size_bytes = if output_bytes <= UNPOOLED_BYTES { 0 } else { output_bytes.min(self.size_bytes) };
            self.leave_pool(&mut pools[..]);
            pools[find_class(size_bytes)].used_bytes += size_bytes;
            self.size_bytes = size_bytes;
        }
        self.consumer.usage.used_bytes.store(output_bytes, Ordering::Relaxed);
    }

    /// Frees the memory of a statement that will start again.
    pub fn release_memory(&mut self) {
        self.finish_statement(0);
        if self.consumer.usage.is_preempted.swap(false, Ordering::Relaxed) {
            self.protected_duration *= 2;
        }
    }

    /// Returns the request for the next run of a statement that could not grow to `needed_bytes`.
    pub fn create_request(&self, needed_bytes: usize) -> MemoryRequest {
        // Requesting more than was needed bounds the number of restarts.
        let size_bytes = match SIZE_CLASSES[find_class(needed_bytes)].0 {
            usize::MAX if needed_bytes <= MAX_READ_BYTES => MAX_READ_BYTES,
            max_bytes => max_bytes.min(2 * needed_bytes),
        };
        MemoryRequest { pools: self.pools.clone(), needed_bytes, size_bytes, serial: None }
    }

    /// Returns whether `request` is granted. Otherwise it keeps its position in the queue.
    pub fn try_acquire(&mut self, request: &mut MemoryRequest, now: Instant) -> bool {
        // The request would block the queue for as long as its front does not read.
        if self.is_front_backlogged(request.size_bytes) {
            request.leave_queue();
            return false;
        }
        let serial = request.join_queue();
        self.start_run(now);
        if self.try_reserve(request.size_bytes, Some(serial)) {
            return true;
        }
        let pool = &mut lock_mutex(&self.pools.0)[find_class(request.size_bytes)];
        if !pool.has_capacity(request.size_bytes)
            && pool.preempt_statement(self.consumer.database, request.needed_bytes, now)
        {
            pool.queue.retain(|other| other.0 != serial);
            pool.queue.push_front((serial, request.size_bytes));
        }
        false
    }

    fn has_write_priority(&self) -> bool {
        self.consumer.protected_until.is_none()
    }

    fn is_front_backlogged(&self, size_bytes: usize) -> bool {
        !self.has_write_priority()
            && find_class(size_bytes) > 0
            && self.front_backlog.as_ref().is_some_and(FrontBacklog::is_full)
    }

    fn try_reserve(&mut self, total_bytes: usize, serial: Option<u64>) -> bool {
        // The margin keeps the number of calls logarithmic.
        let class = find_class(total_bytes);
        let size_bytes = if serial.is_some() { total_bytes } else { SIZE_CLASSES[class].0.min(total_bytes / 8 * 9) };
        let is_in_pool = self.size_bytes > 0 && find_class(self.size_bytes) == class;
        if !is_in_pool && self.is_front_backlogged(size_bytes) {
            return false;
        }
        let mut pools = lock_mutex(&self.pools.0);
        self.leave_pool(&mut pools[..]);
        let pool = &pools[class];
        let is_granted = match self.has_write_priority() {
            true => pool.has_capacity(size_bytes) || pool.running.is_empty(),
            false => pool.has_capacity(size_bytes) && (is_in_pool || pool.can_pass_queue(serial)),
        };
        if is_granted {
            (self.size_bytes, self.consumer.granted_bytes) = (size_bytes, size_bytes);
            if !is_in_pool {
                self.consumer.entry_serial = pool.last_serial;
            }
        }
        if self.size_bytes > 0 {
            let pool = &mut pools[find_class(self.size_bytes)];
            pool.used_bytes += self.size_bytes;
            pool.running.push(self.consumer.clone());
        }
        is_granted
    }

    fn leave_pool(&self, pools: &mut [Pool]) {
        if self.size_bytes > 0 {
            let pool = &mut pools[find_class(self.size_bytes)];
            pool.used_bytes -= self.size_bytes;
            pool.running.retain(|other| !Arc::ptr_eq(&other.usage, &self.consumer.usage));
        }
    }
}

impl Drop for MemoryGrant {
    fn drop(&mut self) {
        self.finish_statement(0);
    }
}

/// A position in a pool's queue, until this is dropped.
pub(crate) struct MemoryRequest {
    pools: Arc<StatementPools>,
    needed_bytes: usize,
    size_bytes: usize,
    serial: Option<u64>,
}

impl MemoryRequest {
    fn join_queue(&mut self) -> u64 {
        *self.serial.get_or_insert_with(|| {
            let pool = &mut lock_mutex(&self.pools.0)[find_class(self.size_bytes)];
            pool.last_serial += 1;
            pool.queue.push_back((pool.last_serial, self.size_bytes));
            pool.last_serial
        })
    }

    fn leave_queue(&mut self) {
        if let Some(serial) = self.serial.take() {
            lock_mutex(&self.pools.0)[find_class(self.size_bytes)].queue.retain(|other| other.0 != serial);
        }
    }
}

impl Drop for MemoryRequest {
    fn drop(&mut self) {
        self.leave_queue();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn create_grants<const COUNT: usize>(pools: &Arc<StatementPools>) -> [MemoryGrant; COUNT] {
        std::array::from_fn(|index| MemoryGrant::new(pools, DatabaseId(index as u64), Arc::default(), None, false))
    }

    #[test]
    fn bound_concurrent_statements_and_admit_waiting_ones_in_order() {
        let pools = Arc::new(StatementPools::new(2048 * MIB));
        let [mut first, mut second, mut third, mut fourth, mut small] = create_grants(&pools);
        assert_eq!([&mut first, &mut second, &mut third].map(|grant| grant.try_grow(99 * MIB)), [true, true, false]);
        assert!(small.try_grow(3 * MIB) && small.try_grow(20 * MIB));
        let mut request = third.create_request(99 * MIB);
        assert!(!third.try_acquire(&mut request, Instant::default()));
        drop(first);
        assert!(!fourth.try_grow(40 * MIB));
        assert!(third.try_acquire(&mut request, Instant::default()));
        drop((second, third, small, request));
        assert_eq!(pools.get_used_bytes(), 0);
        assert!(fourth.try_grow(1000 * MIB), "a statement that is alone may exceed the capacity");
    }

    #[test]
    fn preempt_a_long_statement_only_for_a_smaller_one() {
        let (pools, start) = (Arc::new(StatementPools::new(2048 * MIB)), Instant::default());
        let [mut long, mut larger, mut smaller] = create_grants(&pools);
        long.start_run(start);
        assert!(long.try_grow(200 * MIB));
        let (mut larger_request, mut request) = (larger.create_request(210 * MIB), smaller.create_request(40 * MIB));
        let later = start + INITIAL_PROTECTED_DURATION;
        assert!(!larger.try_acquire(&mut larger_request, later) && !smaller.try_acquire(&mut request, start));
        assert_eq!(long.check_preemption(), None);
        assert!(!smaller.try_acquire(&mut request, later));
        assert_eq!(long.check_preemption(), Some(200 * MIB));
        long.release_memory();
        assert!(!larger.try_acquire(&mut larger_request, later) && smaller.try_acquire(&mut request, later));
        assert_eq!((long.check_preemption(), long.protected_duration), (None, 2 * INITIAL_PROTECTED_DURATION));
    }

    #[test]
    fn pass_a_waiting_request_only_while_earlier_statements_block_it() {
        let (pools, now) = (Arc::new(StatementPools::new(2048 * MIB)), Instant::default());
        let [mut long, mut oversized, mut passing, mut late] = create_grants(&pools);
        let mut request = oversized.create_request(200 * MIB);
        long.start_run(now);
        assert!(long.try_grow(40 * MIB) && !oversized.try_acquire(&mut request, now));
        assert!(passing.try_grow(40 * MIB));
        drop(long);
        assert!(!late.try_grow(40 * MIB));
        drop(passing);
        assert!(oversized.try_acquire(&mut request, now));
    }

    #[test]
    fn never_make_the_holder_of_the_write_priority_wait_for_a_finished_statement() {
        let pools = Arc::new(StatementPools::new(2048 * MIB));
        let ([mut earlier, mut other], mut holder) =
            (create_grants(&pools), MemoryGrant::new(&pools, DatabaseId(0), Arc::default(), None, true));
        assert!(earlier.try_grow(200 * MIB) && !holder.try_grow(200 * MIB));
        earlier.finish_statement(200 * MIB);
        assert!(!other.try_grow(200 * MIB) && holder.try_grow(200 * MIB));
    }
}
