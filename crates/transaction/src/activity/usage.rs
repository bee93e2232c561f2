//! Finds the databases of a shard that use the most CPU time and memory.

use crate::shard::ShardState;
use crate::state::database::Database;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::activity::DatabaseUsage;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

const TIME_CONSTANT: Duration = Duration::from_secs(10);
/// Less time than this between two samples is not recorded, so that most databases have no entry.
pub(crate) const MIN_RECORDED_TIME: Duration = Duration::from_micros(500);
const RETENTION: Duration = Duration::from_secs(60);

struct CpuRate {
    name: String,
    micros_per_second: f64,
    updated_at: Instant,
}

impl CpuRate {
    fn compute_rate(&self, now: Instant) -> f64 {
        self.micros_per_second * (-(now - self.updated_at).div_duration_f64(TIME_CONSTANT)).exp()
    }
}

/// Exponential moving averages, which outlast the eviction of an idle database.
#[derive(Default)]
pub(crate) struct CpuUsage {
    rates: BTreeMap<DatabaseId, CpuRate>,
    next_cleanup_at: Instant,
}

impl CpuUsage {
    fn record_time(&mut self, database: DatabaseId, name: &str, used_time: Duration, now: Instant) {
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now + TIME_CONSTANT;
            self.rates.retain(|_, rate| now - rate.updated_at < RETENTION);
        }
        let create_rate = || CpuRate { name: name.to_owned(), micros_per_second: 0.0, updated_at: now };
        let rate = self.rates.entry(database).or_insert_with(create_rate);
        rate.micros_per_second = rate.compute_rate(now) + used_time.as_micros() as f64 / TIME_CONSTANT.as_secs_f64();
        rate.updated_at = now;
    }

    pub fn list_rates(&self, now: Instant) -> impl Iterator<Item = (&str, u64)> {
        self.rates.values().map(move |rate| (rate.name.as_str(), rate.compute_rate(now) as u64))
    }
}

/// Returns the `max_count` largest amounts above 0, the largest first.
pub(crate) fn select_largest<'a>(amounts: impl Iterator<Item = (&'a str, u64)>, max_count: u32) -> Vec<DatabaseUsage> {
    let mut amounts: Vec<_> = amounts.filter(|(_, amount)| *amount > 0).collect();
    amounts.sort_unstable_by_key(|(name, amount)| (Reverse(*amount), *name));
    amounts.truncate(max_count as usize);
    amounts.into_iter().map(|(name, amount)| DatabaseUsage { name: name.to_owned(), amount }).collect()
}

impl Database {
    pub fn record_cpu_usage(&mut self, state: &mut ShardState, id: DatabaseId, now: Instant) {
        let used_time = self.scheduler.take_used_time(now);
        if let Some(copy) = self.copy.as_ref().filter(|_| used_time >= MIN_RECORDED_TIME) {
            state.cpu_usage.record_time(id, copy.get_name(), used_time, now);
        }
    }

    /// Returns the database's name, and the bytes of everything that is charged to it.
    pub fn compute_memory_usage(&self) -> Option<(&str, u64)> {
        let copy = self.get_copy()?;
        let statement_bytes: usize = self.scheduler.list_tasks().map(|status| status.memory_bytes).sum();
        let total_bytes = statement_bytes + copy.compute_memory_bytes() + copy.unsent_replies.get_unsent_bytes();
        Some((copy.get_name(), total_bytes as u64))
    }
}
