//! Tells whether every shard that may have created databases before a time has uploaded up to that time.
//!
//! An archive also has the open logs of lost shards and clusters, which rightly end early. So each cluster is judged by the
//! number of its own logs that reach the time, and counts as lost only if another one had started between its last upload and then.

use crate::history::format_time;
use crate::layout::LogHead;
use crate::ownership::LogOwners;
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::LogId;
use std::collections::{BTreeMap, BTreeSet};

/// Covers the difference between the clocks of two shards, and a first head that does not exceed its log's start.
const START_MARGIN_MS: i64 = 2000;

/// The logs of one cluster, or all those whose writer is unknown.
#[derive(Debug)]
pub(crate) struct UploadProgress {
    /// The last archived time of each open log, the latest first. Never empty.
    last_times_ms: Vec<i64>,
    /// Release 0.4.0 does not record it, so there every open log may be that of a running shard.
    shard_count: Option<usize>,
    /// 0 if that is unknown.
    start_time_ms: i64,
    /// The start of its newest log, or 0.
    last_start_ms: i64,
    /// Identifies the writer.
    pub first_log: LogId,
    /// The open logs that the cluster has outlived, as after the loss of their shards.
    pub lost_logs: BTreeSet<LogId>,
}

impl UploadProgress {
    /// `shard_counts` has each count with the time of its upload.
    pub fn list_clusters(
        owners: &LogOwners,
        heads: &BTreeMap<LogId, LogHead>,
        closed_logs: &BTreeSet<LogId>,
        start_times: &BTreeMap<LogId, CommitTime>,
        shard_counts: &BTreeMap<LogId, (i64, usize)>,
    ) -> Vec<Self> {
        let has_no_writer = |log| owners.is_written_by(log, &[]).is_none();
        let is_same_cluster =
            |log, other| owners.has_same_writer(log, other) || (has_no_writer(log) && has_no_writer(other));
        let mut open_logs = Vec::from_iter(heads.keys().copied().filter(|log| !closed_logs.contains(log)));
        let mut clusters = Vec::new();
        while let Some(&first_log) = open_logs.first() {
            let is_own = |log: &LogId| is_same_cluster(*log, first_log);
            let own_logs = Vec::from_iter(open_logs.extract_if(.., |log| is_own(log)));
            let get_last_ms = |log: &LogId| heads[log].watermark.to_unix_ms() - 1;
            let mut last_times_ms = Vec::from_iter(own_logs.iter().map(get_last_ms));
            last_times_ms.sort_unstable_by_key(|time_ms| std::cmp::Reverse(*time_ms));
            let newest_count = shard_counts.iter().filter(|(log, _)| is_own(log)).map(|(_, count)| *count).max();
            let get_start_ms = |log| start_times.get(log).map_or(0, |time| time.to_unix_ms());
            let last_start_ms = heads.keys().filter(|log| is_own(log)).map(get_start_ms).max().unwrap_or(0);
            let is_lost = |log: &LogId| is_lost_log(get_last_ms(log), &last_times_ms, newest_count, last_start_ms);
            clusters.push(Self {
                lost_logs: own_logs.into_iter().filter(is_lost).collect(),
                last_times_ms,
                last_start_ms,
                first_log,
                shard_count: newest_count.map(|(_, count)| count),
                start_time_ms: heads.keys().filter(|log| is_own(log)).map(get_start_ms).min().unwrap_or(0),
            });
        }
        clusters
    }

    /// Returns whether `other` may have replaced this cluster. One that has started before this one's last upload has not.
    /// The logs of an unknown writer may be earlier ones of `other`.
    fn may_precede(&self, other: &Self) -> bool {
        other.last_times_ms[0] > self.last_times_ms[0]
            && (self.shard_count.is_none() || other.start_time_ms == 0 || other.start_time_ms > self.last_times_ms[0])
    }

    /// Surplus logs are those of lost shards, so then only those count that have reached the start of the newest one.
    fn explain_missing_logs(&self) -> Option<String> {
        let shard_count = self.shard_count?;
        let has_lost_shard = self.last_times_ms.len() > shard_count;
        let is_current = |time_ms: &&i64| !has_lost_shard || **time_ms + START_MARGIN_MS >= self.last_start_ms;
        let log_count = self.last_times_ms.iter().filter(is_current).count();
        (log_count < shard_count).then(|| describe_missing_logs(log_count, shard_count))
    }

    fn explain_lag(&self, time_ms: i64) -> Option<String> {
        let (log_count, shard_count) = (self.last_times_ms.len(), self.shard_count.unwrap_or(self.last_times_ms.len()));
        let Some(&last_time_ms) = self.last_times_ms.get(shard_count.saturating_sub(1)) else {
            return Some(describe_missing_logs(log_count, shard_count));
        };
        (time_ms > last_time_ms)
            .then(|| format!("the archive has no commits after {} of at least one shard", format_time(last_time_ms)))
    }
}

/// Returns whether each current shard has a log that ends after `last_time_ms`. `shard_count` can lag behind a new shard, so
/// its upload or the start of a log must follow `last_time_ms` too.
fn is_lost_log(last_time_ms: i64, all_times_ms: &[i64], shard_count: Option<(i64, usize)>, last_start_ms: i64) -> bool {
    shard_count.is_some_and(|(upload_time_ms, count)| {
        all_times_ms.iter().filter(|time_ms| **time_ms > last_time_ms).count() >= count
            && upload_time_ms.max(last_start_ms) > last_time_ms
    })
}

pub(crate) fn describe_missing_logs(log_count: usize, shard_count: usize) -> String {
    format!("only {log_count} of the region's {shard_count} shards have uploaded")
}

/// Returns why the archive may lack databases that `clusters` have created before `time_ms`.
pub(crate) fn explain_late_uploads(clusters: &[UploadProgress], time_ms: i64) -> Option<String> {
    let started_clusters = clusters.iter().filter(|cluster| cluster.start_time_ms <= time_ms);
    let is_running = |cluster: &&UploadProgress| cluster.last_times_ms[0] >= time_ms;
    let may_be_running = |cluster: &&UploadProgress| {
        is_running(cluster) || !started_clusters.clone().any(|other| cluster.may_precede(other))
    };
    match started_clusters.clone().any(|cluster| is_running(&cluster)) {
        true => started_clusters.clone().filter(may_be_running).find_map(|cluster| cluster.explain_lag(time_ms)),
        false => started_clusters.max_by_key(|cluster| cluster.last_times_ms[0])?.explain_lag(time_ms),
    }
}

/// Returns why the archive may lack databases of a shard that has never uploaded, in those of `clusters` without a successor.
pub(crate) fn explain_absent_shards(clusters: &[&UploadProgress]) -> Option<String> {
    let last_clusters = clusters.iter().filter(|cluster| !clusters.iter().any(|other| cluster.may_precede(other)));
    last_clusters.filter_map(|cluster| cluster.explain_missing_logs()).next()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_cluster(start_time_ms: i64, last_times_ms: &[i64], shard_count: Option<usize>) -> UploadProgress {
        UploadProgress {
            last_times_ms: last_times_ms.to_vec(),
            shard_count,
            start_time_ms,
            last_start_ms: start_time_ms,
            first_log: LogId(1),
            lost_logs: BTreeSet::new(),
        }
    }

    fn list_complete_times(clusters: &[UploadProgress]) -> Vec<i64> {
        (15..70).step_by(10).filter(|time_ms| explain_late_uploads(clusters, *time_ms).is_none()).collect()
    }

    #[test]
    fn distinguish_a_lost_log_from_a_lagging_one() {
        assert!(is_lost_log(20, &[40, 40, 20], Some((0, 2)), 30), "a new shard has replaced it");
        assert!(is_lost_log(20, &[40, 20], Some((30, 1)), 0), "the region has one shard less");
        assert!(!is_lost_log(20, &[40, 40, 20], Some((30, 3)), 30), "a shard was added during its outage");
        assert!(!is_lost_log(20, &[21, 21, 20], Some((0, 2)), 10), "the count lags behind a new shard");
        assert!(!is_lost_log(20, &[40, 40, 20], None, 30), "release 0.4.0 records no count");
    }

    #[test]
    fn require_the_uploads_of_a_concurrent_cluster() {
        let other = || build_cluster(10, &[60, 60], Some(2));
        assert_eq!(list_complete_times(&[build_cluster(0, &[30, 30], Some(2)), other()]), [15, 25]);
        assert_eq!(list_complete_times(&[build_cluster(0, &[30, 30], None), other()]), [15, 25, 35, 45, 55]);
    }

    #[test]
    fn find_an_absent_shard_beside_other_logs() {
        let (partial, complete) = (build_cluster(40, &[60], Some(2)), build_cluster(0, &[30, 30], Some(2)));
        assert!(explain_absent_shards(&[&complete, &partial]).is_some());
        assert!(explain_absent_shards(&[&partial, &build_cluster(70, &[80, 80], Some(2))]).is_none());
        let build_recreated =
            |times_ms| UploadProgress { last_start_ms: 40_000, ..build_cluster(0, times_ms, Some(2)) };
        assert!(explain_absent_shards(&[&build_recreated(&[60_000, 30_000, 30_000])]).is_some());
        assert!(explain_absent_shards(&[&build_recreated(&[60_000, 39_999, 30_000, 30_000])]).is_none());
    }

    #[test]
    fn count_a_successor_only_from_its_start() {
        let clusters = [build_cluster(0, &[30, 20], Some(2)), build_cluster(40, &[60, 60], Some(2))];
        assert_eq!(list_complete_times(&clusters), [15, 45, 55]);
    }

    #[test]
    fn ignore_the_log_of_a_lost_shard_only_with_a_shard_count() {
        assert_eq!(list_complete_times(&[build_cluster(0, &[40, 40, 20], Some(2))]), [15, 25, 35]);
        assert_eq!(list_complete_times(&[build_cluster(0, &[40, 40, 20], None)]), [15]);
    }
}
