//! Tracks one worker's requests to stores: which databases are concurrent, and which shards have stalled.
//!
//! A stalled shard holds each request until `request_timeout_ms`, and with it a connection of the client's pool. New work
//! for it is therefore rejected, so that the pools remain free for the other shards.

use hearthdb_base::{DatabaseId, Instant, ShardId};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// A database becomes concurrent when a new transaction finds this many of its requests waiting or in flight.
const CONCURRENT_REQUEST_COUNT: usize = 3;
/// How long a database stays concurrent. Longer than the drivers' backoff.
const CONCURRENT_DURATION: Duration = Duration::from_secs(2);
/// The election after a silent failure ends within this time, so an ordinary failover rejects nothing.
const STALL_DURATION: Duration = Duration::from_millis(1500);
/// Fewer databases fill no pool, and may be one tenant's with long statements.
const MIN_STALLED_DATABASE_COUNT: usize = 8;
/// A stalled shard still gets one new request per interval, whose response ends the stall.
const TRIAL_INTERVAL: Duration = Duration::from_millis(250);

/// How a request to a store has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Completion {
    Unanswered,
    Answered,
    /// A write or a commit has been applied.
    WriteAnswered,
}

struct DatabaseActivity {
    shard: ShardId,
    in_flight_count: usize,
    /// The time of the latest completion, or of the request that found none in flight.
    progress_time: Instant,
    /// A write or commit was sent since `progress_time`.
    is_writing: bool,
    concurrent_until: Instant,
}

/// The state of a shard's requests, or of its writes alone.
#[derive(Default)]
struct Progress {
    response_time: Instant,
    /// The databases without progress for `STALL_DURATION`, at the latest `find_stalls`.
    stalled_database_count: usize,
}

impl Progress {
    fn is_stalled(&self, now: Instant) -> bool {
        self.stalled_database_count >= MIN_STALLED_DATABASE_COUNT && now - self.response_time >= STALL_DURATION
    }
}

#[derive(Default)]
struct ShardActivity {
    requests: Progress,
    /// A leader whose followers lag still answers reads.
    writes: Progress,
    next_trial_time: Instant,
}

#[derive(Default)]
pub struct Activity {
    /// The databases that are concurrent or have requests in flight.
    databases: FxHashMap<DatabaseId, DatabaseActivity>,
    shards: FxHashMap<ShardId, ShardActivity>,
    in_flight_count: usize,
    /// The databases with a request in flight.
    active_database_count: usize,
}

impl Activity {
    pub fn is_idle(&self) -> bool {
        self.databases.is_empty()
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub fn get_active_database_count(&self) -> usize {
        self.active_database_count
    }

    /// Returns whether a database is concurrent, given a new transaction and `waiting_count` that are not yet admitted.
    pub fn classify_arrival(
        &mut self,
        now: Instant,
        shard: ShardId,
        database: DatabaseId,
        waiting_count: usize,
    ) -> bool {
        let activity = self.databases.get(&database);
        if activity.map_or(0, |activity| activity.in_flight_count) + waiting_count < CONCURRENT_REQUEST_COUNT {
            return activity.is_some_and(|activity| now < activity.concurrent_until);
        }
        self.get_or_create_database(now, shard, database).concurrent_until = now + CONCURRENT_DURATION;
        true
    }

    /// Returns whether new work must be rejected because `shard` has stalled.
    pub fn should_reject_arrival(&mut self, now: Instant, shard: ShardId, may_write: bool) -> bool {
        let Some(activity) = self.shards.get_mut(&shard) else { return false };
        let is_stalled = activity.requests.is_stalled(now) || (may_write && activity.writes.is_stalled(now));
        if is_stalled && now >= activity.next_trial_time {
            activity.next_trial_time = now + TRIAL_INTERVAL;
            return false;
        }
        is_stalled
    }

    pub fn record_request(&mut self, now: Instant, shard: ShardId, database: DatabaseId, is_write: bool) {
        let activity = self.get_or_create_database(now, shard, database);
        let was_idle = activity.in_flight_count == 0;
        if was_idle {
            (activity.shard, activity.progress_time) = (shard, now);
        }
        activity.in_flight_count += 1;
        activity.is_writing |= is_write;
        self.in_flight_count += 1;
        self.active_database_count += usize::from(was_idle);
    }

    /// Called once for each `record_request`.
    pub fn record_completion(&mut self, now: Instant, shard: ShardId, database: DatabaseId, completion: Completion) {
        let Entry::Occupied(mut entry) = self.databases.entry(database) else {
            panic!("{database:?} has a completion without a request");
        };
        let activity = entry.get_mut();
        activity.in_flight_count -= 1;
        (activity.progress_time, activity.is_writing) = (now, false);
        self.in_flight_count -= 1;
        self.active_database_count -= usize::from(activity.in_flight_count == 0);
        if activity.in_flight_count == 0 && activity.concurrent_until <= now {
            entry.remove();
        }
        if completion != Completion::Unanswered {
            let activity = self.shards.entry(shard).or_default();
            activity.requests.response_time = now;
            if completion == Completion::WriteAnswered {
                activity.writes.response_time = now;
            }
        }
    }

    /// Also forgets the databases that are no longer concurrent.
    pub fn find_stalls(&mut self, now: Instant) {
        for activity in self.shards.values_mut() {
            (activity.requests.stalled_database_count, activity.writes.stalled_database_count) = (0, 0);
        }
        self.databases.retain(|_, database| {
            if database.in_flight_count > 0 && now - database.progress_time >= STALL_DURATION {
                let activity = self.shards.entry(database.shard).or_default();
                activity.requests.stalled_database_count += 1;
                activity.writes.stalled_database_count += usize::from(database.is_writing);
            }
            database.in_flight_count > 0 || now < database.concurrent_until
        });
    }

    fn get_or_create_database(&mut self, now: Instant, shard: ShardId, database: DatabaseId) -> &mut DatabaseActivity {
        self.databases.entry(database).or_insert(DatabaseActivity {
            shard,
            in_flight_count: 0,
            progress_time: now,
            is_writing: false,
            concurrent_until: Instant::default(),
        })
    }
}
