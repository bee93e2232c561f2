//! Waiting requests, served round-robin by database.
//!
//! A database that had nothing waiting at its previous turn is served first. So one that requests less than an equal
//! share hardly waits, and the others divide the rest equally: max-min fairness.

use hearthdb_base::{DatabaseId, Instant};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

pub struct FairQueue<T> {
    /// The requests with their arrival times. A queue stays, possibly empty, until its next turn.
    queues: FxHashMap<DatabaseId, VecDeque<(Instant, T)>>,
    /// The keys of `queues`, in round-robin order.
    service_order: VecDeque<DatabaseId>,
    /// The length of the prefix of `service_order` whose databases have not had a turn yet.
    new_database_count: usize,
    /// While both kinds wait, new databases get only every second turn.
    was_last_served_new: bool,
    request_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (queues, service_order) = Default::default();
        Self { queues, service_order, new_database_count: 0, was_last_served_new: false, request_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn get_request_count(&self) -> usize {
        self.request_count
    }

    pub fn get_database_count(&self) -> usize {
        self.service_order.len()
    }

    pub fn count_requests(&self, database: DatabaseId) -> usize {
        self.queues.get(&database).map_or(0, VecDeque::len)
    }

    /// Returns how long the database's next request has waited.
    pub fn get_wait_duration(&self, database: DatabaseId, now: Instant) -> Duration {
        self.queues.get(&database).and_then(VecDeque::front).map_or(Duration::ZERO, |(time, _)| now - *time)
    }

    /// An urgent request precedes the others of its database.
    pub fn push_request(&mut self, now: Instant, database: DatabaseId, request: T, is_urgent: bool) {
        let queue = self.queues.entry(database).or_insert_with(|| {
            self.service_order.insert(self.new_database_count, database);
            self.new_database_count += 1;
            VecDeque::new()
        });
        queue.insert(if is_urgent { 0 } else { queue.len() }, (now, request));
        self.request_count += 1;
    }

    pub fn pop_request(&mut self) -> Option<T> {
        loop {
            let has_old_database = self.service_order.len() > self.new_database_count;
            let is_new = self.new_database_count > 0 && !(self.was_last_served_new && has_old_database);
            let database = self.service_order.remove(if is_new { 0 } else { self.new_database_count })?;
            self.new_database_count -= usize::from(is_new);
            let Some((_, request)) = self.queues.get_mut(&database).and_then(VecDeque::pop_front) else {
                self.queues.remove(&database);
                continue;
            };
            self.service_order.push_back(database);
            self.was_last_served_new = is_new;
            self.request_count -= 1;
            return Some(request);
        }
    }

    pub fn remove_expired(&mut self, now: Instant, timeout: Duration, expired_requests: &mut Vec<T>) {
        for queue in self.queues.values_mut() {
            while let Some((_, request)) = queue.pop_front_if(|(time, _)| now - *time >= timeout) {
                self.request_count -= 1;
                expired_requests.push(request);
            }
        }
    }

    pub fn remove_matching(&mut self, predicate: impl Fn(&T) -> bool, removed_requests: &mut Vec<T>) {
        for queue in self.queues.values_mut() {
            for index in (0..queue.len()).rev() {
                if predicate(&queue[index].1) {
                    self.request_count -= 1;
                    removed_requests.extend(queue.remove(index).map(|(_, request)| request));
                }
            }
        }
    }
}
