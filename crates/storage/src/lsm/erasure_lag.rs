//! Measures how long erasure has made no progress, for `hearthdb_storage_erasure_lag_seconds`.

use hearthdb_base::Instant;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(super) struct ErasureLag {
    /// When each generation was first seen with due work.
    due_times: BTreeMap<u64, Instant>,
}

impl ErasureLag {
    /// `due_replicas` has the generation of each replica with due work, and the start of its last successful job.
    pub fn measure_lag(
        &mut self,
        due_replicas: impl Iterator<Item = (u64, Option<Instant>)>,
        now: Instant,
    ) -> Duration {
        let get_due_time = |(generation, job_time): (u64, Option<Instant>)| {
            (generation, self.due_times.get(&generation).map_or(now, |time| job_time.unwrap_or(*time).max(*time)))
        };
        self.due_times = due_replicas.map(get_due_time).collect();
        self.due_times.values().min().map_or(Duration::ZERO, |time| now - *time)
    }
}

#[test]
fn grow_only_while_a_due_replica_finishes_no_job() {
    let (mut lag, get_time) = (ErasureLag::default(), |seconds| Instant::default() + Duration::from_secs(seconds));
    let mut measure = |seconds, job_seconds: &[Option<u64>]| {
        lag.measure_lag((0..).zip(job_seconds.iter().map(|seconds| seconds.map(get_time))), get_time(seconds)).as_secs()
    };
    let lags =
        [measure(10, &[Some(1)]), measure(15, &[Some(1), None]), measure(20, &[Some(19), None]), measure(21, &[])];
    assert_eq!(lags, [0, 5, 5, 0]);
}
