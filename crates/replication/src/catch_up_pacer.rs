//! Makes a follower that receives entries from the disk gain on its leader.
//!
//! Each acknowledged byte of such entries earns the groups in which that follower lags `COMMIT_SHARE_PERCENT` of a byte of
//! new entries, and their commits wait while that credit is used up. The same bytes set the window of the catch-up.
//! The segments of moves that the follower fetches earn credit too.
//!
//! # Invariants
//! - Nothing is delayed in the first `MIN_PACED_DURATION` of a catch-up, or for a follower that has acknowledged nothing
//!   for `STALL_TIMEOUT`.
//! - Commits are admitted at least every `MAX_COMMIT_DELAY`, even without credit. If those alone outrun the follower
//!   for `MAX_FUTILE_DURATION`, it counts as failed, and nothing is delayed for `RETRY_DELAY`.

use crate::ReplicationConfig;
use crate::outage_pacer::{ADMISSION_DURATION, MAX_COMMIT_DELAY};
use hearthdb_base::{Instant, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

const COMMIT_SHARE_PERCENT: u64 = 75;
/// Outlasts the catch-up after a short pause or a burst of writes.
const MIN_PACED_DURATION: Duration = Duration::from_millis(1500);
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FUTILE_DURATION: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// A catch-up has ended if no group has reported it for this long. Groups report it at each heartbeat.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

struct CatchUp {
    pacing_start_time: Instant,
    report_time: Instant,
    acknowledgement_time: Option<Instant>,
    /// The acknowledged bytes of the previous heartbeat interval and of the current one.
    recent_bytes: [u64; 2],
    credit_bytes: i64,
    /// Without credit, commits wait until then.
    admission_time: Instant,
    /// The time of the last proposal that had credit, or that left less lag than the previous such proposal.
    gain_time: Instant,
    /// The proposed minus the acknowledged bytes since `gain_time`.
    lag_growth_bytes: i64,
}

#[derive(Default)]
pub struct CatchUpPacer {
    catch_ups: BTreeMap<NodeId, CatchUp>,
}

/// Bounds the credit and the debt, so that an earlier rate does not hide the current one.
fn get_max_credit_bytes(config: &ReplicationConfig) -> i64 {
    4 * config.max_in_flight_bytes as i64
}

impl CatchUpPacer {
    /// Records that `node` receives the entries of some group from the disk.
    pub fn report_catch_up(&mut self, node: NodeId, now: Instant) {
        let catch_up = self.catch_ups.entry(node).or_insert(CatchUp {
            pacing_start_time: now + MIN_PACED_DURATION,
            report_time: now,
            acknowledgement_time: None,
            recent_bytes: [0; 2],
            credit_bytes: 0,
            admission_time: now,
            gain_time: now,
            lag_growth_bytes: 0,
        });
        catch_up.report_time = now;
    }

    pub fn handle_heartbeat_timer(&mut self, now: Instant) {
        self.catch_ups.retain(|_, catch_up| now - catch_up.report_time < REPORT_TIMEOUT);
        self.catch_ups.values_mut().for_each(|catch_up| catch_up.recent_bytes = [catch_up.recent_bytes[1], 0]);
    }

    pub fn record_acknowledgement(&mut self, config: &ReplicationConfig, node: NodeId, size_bytes: u64, now: Instant) {
        let Some(catch_up) = self.catch_ups.get_mut(&node).filter(|_| size_bytes > 0) else { return };
        catch_up.acknowledgement_time = Some(now);
        catch_up.recent_bytes[1] += size_bytes;
        self.add_credit(config, node, size_bytes);
    }

    /// Records that `node` has received `size_bytes` of what it had missed.
    pub fn add_credit(&mut self, config: &ReplicationConfig, node: NodeId, size_bytes: u64) {
        let Some(catch_up) = self.catch_ups.get_mut(&node) else { return };
        catch_up.lag_growth_bytes -= size_bytes as i64;
        let earned_bytes = (size_bytes * COMMIT_SHARE_PERCENT / 100) as i64;
        catch_up.credit_bytes = (catch_up.credit_bytes + earned_bytes).min(get_max_credit_bytes(config));
    }

    /// Records new data of a group in which `node` lags.
    pub fn record_proposal(&mut self, config: &ReplicationConfig, node: NodeId, size_bytes: u64, now: Instant) {
        let Some(catch_up) = self.catch_ups.get_mut(&node) else { return };
        let had_credit = catch_up.credit_bytes >= 0;
        let min_credit_bytes = if catch_up.is_paced(now) { -get_max_credit_bytes(config) } else { 0 };
        catch_up.credit_bytes = (catch_up.credit_bytes - size_bytes as i64).max(min_credit_bytes);
        if had_credit || now >= catch_up.admission_time + ADMISSION_DURATION {
            catch_up.admission_time = now + MAX_COMMIT_DELAY;
        }
        catch_up.lag_growth_bytes += size_bytes as i64;
        if had_credit || catch_up.lag_growth_bytes < 0 {
            (catch_up.gain_time, catch_up.lag_growth_bytes) = (now, 0);
        } else if now - catch_up.gain_time >= MAX_FUTILE_DURATION {
            tracing::warn!(?node, "a store is too slow to catch up, even with commits delayed");
            (catch_up.pacing_start_time, catch_up.credit_bytes) = (now + RETRY_DELAY, 0);
        }
    }

    /// Returns whether the commits of the groups in which `node` lags must wait.
    pub fn should_delay_commits(&self, node: NodeId, now: Instant) -> bool {
        (self.catch_ups.get(&node)).is_some_and(|catch_up| {
            catch_up.credit_bytes < 0 && now < catch_up.admission_time && catch_up.is_paced(now)
        })
    }

    pub fn is_advancing(&self, node: NodeId, now: Instant) -> bool {
        self.catch_ups.get(&node).is_some_and(|catch_up| catch_up.is_advancing(now))
    }

    /// Returns the entry bytes that `node` has acknowledged in up to two heartbeat intervals, which its link may hold.
    pub fn get_recent_bytes(&self, node: NodeId) -> u64 {
        self.catch_ups.get(&node).map_or(0, |catch_up| catch_up.recent_bytes.iter().sum())
    }
}

impl CatchUp {
    fn is_advancing(&self, now: Instant) -> bool {
        self.acknowledgement_time.is_some_and(|time| now - time < STALL_TIMEOUT)
    }

    fn is_paced(&self, now: Instant) -> bool {
        now >= self.pacing_start_time && self.is_advancing(now)
    }
}
