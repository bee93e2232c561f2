//! The databases whose commits a shard records: those that a recent consumer may read. So a user's feed adds no cost to
//! the commits of other databases, and keeps none of their data.
//!
//! # Invariants
//! - The patterns are sorted and distinct, and there are at most `MAX_SUBSCRIPTION_COUNT`.
//! - Only `remove_unread` and `finish_bootstrap` make a database uncovered.
//! - A read prolongs no broader subscription than its own patterns, unless those have been merged.

use hearthdb_base::CommitTime;
use hearthdb_protocol::catalog::covers_pattern;
use serde::{Deserialize, Serialize};

/// Every statement of a recording shard scans them.
const MAX_SUBSCRIPTION_COUNT: usize = 64;

/// The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum SubscriptionKind {
    /// The pattern of a consumer's role.
    Granted,
    /// Stands for all narrower patterns, which were too many.
    Merged,
    /// A new shard records everything until it knows the subscriptions of its region.
    Bootstrapping,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Subscription {
    /// A database name, or a prefix followed by `*`.
    pattern: String,
    kind: SubscriptionKind,
    /// Every commit of its databases with this time or a later one was recorded.
    complete_time: CommitTime,
    read_time_ms: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Subscriptions(Vec<Subscription>);

/// When a change of the subscriptions happens.
#[derive(Clone, Copy)]
pub(super) struct SubscriptionTime {
    /// No commit so far has this time or a later one.
    pub complete_time: CommitTime,
    /// A reading of `FeedState::clock_ms`.
    pub clock_ms: i64,
}

fn find_common_prefix<'a>(first: &'a str, second: &str) -> &'a str {
    let characters = first.chars().zip(second.chars()).take_while(|(first, second)| first == second && *first != '*');
    &first[..characters.map(|(character, _)| character.len_utf8()).sum()]
}

impl Subscriptions {
    pub fn build_bootstrapping(clock_ms: i64) -> Self {
        let (kind, complete_time) = (SubscriptionKind::Bootstrapping, CommitTime::default());
        Self(vec![Subscription { pattern: "*".into(), kind, complete_time, read_time_ms: clock_ms }])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_bootstrapping(&self) -> bool {
        self.0.iter().any(|subscription| subscription.kind == SubscriptionKind::Bootstrapping)
    }

    pub fn covers_database(&self, database_name: &str) -> bool {
        self.0.iter().any(|subscription| covers_pattern(&subscription.pattern, database_name))
    }

    pub fn list_patterns(&self) -> Vec<String> {
        self.0.iter().map(|subscription| subscription.pattern.clone()).collect()
    }

    /// Returns the time from which every commit of the databases of `pattern` was recorded.
    pub fn find_complete_time(&self, pattern: &str) -> Option<CommitTime> {
        let covering = self.0.iter().filter(|subscription| covers_pattern(&subscription.pattern, pattern));
        covering.map(|subscription| subscription.complete_time).min()
    }

    /// Returns the index of the subscription that a read of `pattern` prolongs.
    fn find_index(&self, pattern: &str) -> Option<usize> {
        self.0.iter().rposition(|subscription| match subscription.kind {
            SubscriptionKind::Granted => subscription.pattern == pattern,
            SubscriptionKind::Merged => covers_pattern(&subscription.pattern, pattern),
            SubscriptionKind::Bootstrapping => false,
        })
    }

    pub fn find_read_time_ms(&self, pattern: &str) -> Option<i64> {
        self.find_index(pattern).map(|index| self.0[index].read_time_ms)
    }

    /// Adds a subscription for `pattern`, or prolongs the one that it has.
    pub fn record_read(&mut self, pattern: &str, time: SubscriptionTime) {
        match self.find_index(pattern) {
            Some(index) => self.0[index].read_time_ms = time.clock_ms,
            None => self.insert_subscription(pattern.to_owned(), SubscriptionKind::Granted, time),
        }
        if self.0.len() > MAX_SUBSCRIPTION_COUNT {
            let prefixes = self.0.windows(2).map(|pair| find_common_prefix(&pair[0].pattern, &pair[1].pattern));
            let prefix = prefixes.max_by_key(|prefix| prefix.len()).expect("there are two subscriptions");
            self.insert_subscription(format!("{prefix}*"), SubscriptionKind::Merged, time);
        }
        debug_assert!(
            self.0.len() <= MAX_SUBSCRIPTION_COUNT
                && self.0.is_sorted_by(|first, second| first.pattern < second.pattern),
            "the patterns are too many, unsorted or repeated: patterns={:?}",
            self.list_patterns()
        );
    }

    fn insert_subscription(&mut self, pattern: String, kind: SubscriptionKind, time: SubscriptionTime) {
        let complete_time = self.find_complete_time(&pattern).unwrap_or(time.complete_time);
        self.0.retain(|other| match kind {
            SubscriptionKind::Merged => !covers_pattern(&pattern, &other.pattern),
            _ => other.pattern != pattern,
        });
        let index = self.0.partition_point(|other| other.pattern < pattern);
        self.0.insert(index, Subscription { pattern, kind, complete_time, read_time_ms: time.clock_ms });
    }

    /// `patterns` are those of an older shard of the region.
    pub fn finish_bootstrap(&mut self, patterns: &[String], time: SubscriptionTime) {
        patterns.iter().for_each(|pattern| self.record_read(pattern, time));
        self.0.retain(|subscription| subscription.kind != SubscriptionKind::Bootstrapping);
    }

    pub fn has_unread(&self, min_read_time_ms: i64) -> bool {
        self.0.iter().any(|subscription| subscription.read_time_ms < min_read_time_ms)
    }

    pub fn remove_unread(&mut self, min_read_time_ms: i64) {
        self.0.retain(|subscription| subscription.read_time_ms >= min_read_time_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(number: u64) -> SubscriptionTime {
        SubscriptionTime { complete_time: CommitTime(number), clock_ms: number as i64 }
    }

    #[test]
    fn keep_a_narrow_subscription_without_prolonging_a_broad_one() {
        let mut subscriptions = Subscriptions::default();
        subscriptions.record_read("user_*", build_time(1));
        subscriptions.record_read("user_7", build_time(2));
        subscriptions.record_read("user_7", build_time(9));
        subscriptions.remove_unread(5);
        assert_eq!(subscriptions.list_patterns(), ["user_7"]);
        assert_eq!(subscriptions.find_complete_time("user_7"), Some(CommitTime(1)));
        assert!(!subscriptions.covers_database("user_70") && subscriptions.find_complete_time("user_*").is_none());
    }

    #[test]
    fn merge_the_most_similar_patterns_above_the_limit() {
        let mut subscriptions = Subscriptions::default();
        let names = Vec::from_iter((0..1000).map(|index| format!("tenant_é{index}")));
        subscriptions.record_read("other", build_time(1));
        for (name, number) in names.iter().zip(2..) {
            subscriptions.record_read(name, build_time(number));
            assert!(subscriptions.0.len() <= MAX_SUBSCRIPTION_COUNT);
        }
        assert!(names.iter().all(|name| subscriptions.find_read_time_ms(name).is_some()));
        assert!(names.iter().zip(2..).all(|(name, number)| {
            subscriptions.find_complete_time(name).is_some_and(|time| time > CommitTime(1))
                && subscriptions.find_read_time_ms(name) >= Some(number)
        }));
        assert!(!subscriptions.covers_database("tenant_f") && !subscriptions.covers_database("others"));
    }

    #[test]
    fn inherit_the_complete_time_of_the_bootstrap() {
        let mut subscriptions = Subscriptions::build_bootstrapping(0);
        subscriptions.record_read("first", build_time(4));
        subscriptions.finish_bootstrap(&["second_*".into()], build_time(5));
        let times = ["first", "second_1", "third"].map(|name| subscriptions.find_complete_time(name));
        assert_eq!(times, [Some(CommitTime::default()), Some(CommitTime::default()), None]);
    }
}
