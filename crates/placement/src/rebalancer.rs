//! Decides when databases move between the region's shards. It stores nothing, and only requests moves from the
//! catalog.
//!
//! It measures the shards' requests in windows. An imbalance that lasts for several of them starts a *cycle* of rounds:
//! the source shards sample their databases, a job selects moves, these run, and the next window shows their effect.
//!
//! # Invariants
//! - No move is requested until every shard has had the same leader and only healthy replicas for `rebalance_delay_ms`.
//! - A database that was selected is not selected again for as long.
//! - Cycles whose moves do not have the predicted effect become exponentially rarer.

pub(crate) mod distribution;
mod move_queue;
#[cfg(test)]
mod tests;

use crate::planner::Planner;
use crate::settings::PlacementSettings;
use distribution::{Distribution, Outlier, PlannedMove, START_DEVIATION, STOP_DEVIATION, list_shard_usage};
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput, ShardId};
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse, ShardSample};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use move_queue::{MIN_MOVE_BYTES, MoveQueue, MoveResult};
use std::collections::BTreeMap;
use std::time::Duration;

/// The durations of a window, a sample and a round's moves are `rebalance_delay_ms` divided by these.
const WINDOW_DIVISOR: u32 = 6;
const SAMPLE_DIVISOR: u32 = 20;
const MOVES_DIVISOR: u32 = 3;
/// One shard or thread must be an outlier in this many consecutive windows.
const START_WINDOW_COUNT: u32 = 3;
const MAX_BACKOFF_DELAY_COUNT: u32 = 64;
/// A round that achieves less than this part of its predicted gain is ineffective.
const MIN_ACHIEVED_GAIN: f64 = 0.25;
/// A cycle ends once its ineffective rounds outnumber the effective ones after them by this much.
const MAX_INEFFECTIVE_ROUND_COUNT: u32 = 3;
/// A shard's reported size includes a move only after a checkpoint, which follows within half of this.
const SIZE_REPORT_DELAY: Duration = Duration::from_secs(60);
/// Estimated sizes miss the databases' growth, so moves pause after this long until the reports are valid again.
const MAX_SIZE_ESTIMATE_AGE: Duration = Duration::from_secs(600);
/// Added to the duration of a sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(20);

enum Phase {
    Measuring { start_time: Instant, tick_count: u32, rate_sums: BTreeMap<ShardId, u64> },
    Sampling { distribution: Distribution, calls: BTreeMap<CallId, ShardId>, samples: BTreeMap<ShardId, ShardSample> },
    Selecting(JobId),
    Moving(MoveQueue),
}

impl Phase {
    fn start_window(now: Instant) -> Self {
        Self::Measuring { start_time: now, tick_count: 0, rate_sums: BTreeMap::new() }
    }
}

#[derive(Default)]
struct Cycle {
    /// The cost before the latest round, and the predicted gain of that round's finished moves.
    round_cost: f64,
    round_gain: f64,
    move_count: u64,
    ineffective_round_count: u32,
}

/// The shards' sizes before the recent moves, adjusted by those moves.
struct SizeEstimates {
    live_bytes: BTreeMap<ShardId, f64>,
    start_time: Instant,
    last_move_time: Instant,
}

pub(crate) struct Rebalancer {
    delay: Duration,
    bytes_per_second: u64,
    phase: Phase,
    cycle: Option<Cycle>,
    /// Changes with every election and every added shard.
    term_sum: u64,
    earliest_start_time: Instant,
    /// The end of the backoff after an ineffective cycle, and its cost. Twice that cost is a new imbalance.
    backoff: Option<(Instant, f64)>,
    backoff_delay_count: u32,
    outlier_window_counts: BTreeMap<Outlier, u32>,
    size_estimates: Option<SizeEstimates>,
    selection_times: BTreeMap<DatabaseId, Instant>,
}

impl Rebalancer {
    pub fn new(settings: &PlacementSettings, now: Instant) -> Self {
        let delay = Duration::from_millis(settings.rebalance_delay_ms);
        Self {
            delay,
            bytes_per_second: settings.max_rebalance_bytes_per_second,
            phase: Phase::start_window(now),
            cycle: None,
            term_sum: 0,
            earliest_start_time: now + delay,
            backoff: None,
            backoff_delay_count: 1,
            outlier_window_counts: BTreeMap::new(),
            size_estimates: None,
            selection_times: BTreeMap::new(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.cycle.is_some()
    }

    pub fn handle_tick(&mut self, context: &mut dyn LeaderContext, planner: &Planner<'_>) {
        if self.bytes_per_second == 0 {
            return;
        }
        let now = context.get_time();
        let term_sum = planner.sum_settled_terms();
        if term_sum != Some(std::mem::replace(&mut self.term_sum, term_sum.unwrap_or(0))) {
            return self.end_cycle(now, "a shard has changed its leader or its replicas");
        }
        match &mut self.phase {
            Phase::Measuring { start_time, tick_count, rate_sums } => {
                *tick_count += 1;
                for known in planner.liveness.iterate_leader_reports().filter(|known| known.report.shard.is_data()) {
                    *rate_sums.entry(known.report.shard).or_default() += known.report.requests_per_second;
                }
                if now - *start_time >= self.delay / WINDOW_DIVISOR {
                    let rates = rate_sums.iter().map(|(shard, sum)| (*shard, *sum as f64 / f64::from(*tick_count)));
                    let rates = rates.collect();
                    self.phase = Phase::start_window(now);
                    self.finish_window(context, planner, &rates);
                }
            }
            Phase::Moving(queue) => {
                queue.start_due_moves(context);
                if queue.is_finished(now) {
                    self.phase = Phase::start_window(now);
                }
            }
            Phase::Sampling { .. } | Phase::Selecting(_) => {}
        }
    }

    fn build_distribution(
        &mut self,
        planner: &Planner<'_>,
        rates: &BTreeMap<ShardId, f64>,
        now: Instant,
    ) -> Option<Distribution> {
        let shards =
            Vec::from_iter(planner.state.iterate_shards().map(|(shard, _)| shard).filter(|shard| shard.is_data()));
        let mut usage = list_shard_usage(planner.state, planner.liveness, &shards);
        self.size_estimates.take_if(|estimates| now - estimates.last_move_time >= SIZE_REPORT_DELAY);
        for shard in &mut usage {
            shard.requests_per_second = rates.get(&shard.id).copied().unwrap_or(0.0);
            let estimate = self.size_estimates.as_ref().and_then(|estimates| estimates.live_bytes.get(&shard.id));
            shard.live_bytes = estimate.map_or(shard.live_bytes, |bytes| bytes.max(0.0));
        }
        (!usage.is_empty()).then(|| Distribution::new(usage, planner.settings))
    }

    fn finish_window(
        &mut self,
        context: &mut dyn LeaderContext,
        planner: &Planner<'_>,
        rates: &BTreeMap<ShardId, f64>,
    ) {
        let now = context.get_time();
        self.selection_times.retain(|_, time| now - *time < self.delay);
        let Some(distribution) = self.build_distribution(planner, rates, now) else { return };
        let cost = distribution.compute_cost();
        let should_start_round = match self.cycle {
            Some(_) => self.continue_cycle(&distribution, now),
            None => self.should_start_cycle(&distribution, now),
        };
        if !should_start_round {
            return;
        }
        let cycle = self.cycle.get_or_insert_default();
        (cycle.round_cost, cycle.round_gain) = (cost, 0.0);
        self.size_estimates.get_or_insert_with(|| {
            let shards = planner.state.iterate_shards();
            let live_bytes = shards.map(|(shard, _)| (shard, planner.liveness.get_shard_live_bytes(shard) as f64));
            SizeEstimates { live_bytes: live_bytes.collect(), start_time: now, last_move_time: now }
        });
        let duration = self.delay / SAMPLE_DIVISOR;
        let calls = BTreeMap::from_iter(distribution.list_sources().into_iter().map(|shard| {
            let request = Request::Activity(ActivityRequest::SampleDatabases { duration });
            (context.start_call(shard, request, duration + SAMPLE_TIMEOUT), shard)
        }));
        self.phase = Phase::Sampling { distribution, calls, samples: BTreeMap::new() };
        self.select_moves_if_sampled(context);
    }

    fn has_old_size_estimates(&self, now: Instant) -> bool {
        self.size_estimates.as_ref().is_some_and(|estimates| now - estimates.start_time >= MAX_SIZE_ESTIMATE_AGE)
    }

    fn should_start_cycle(&mut self, distribution: &Distribution, now: Instant) -> bool {
        let count_window =
            |outlier| (outlier, self.outlier_window_counts.get(&outlier).map_or(1, |count| count.saturating_add(1)));
        self.outlier_window_counts =
            distribution.list_outliers(START_DEVIATION).into_iter().map(count_window).collect();
        self.outlier_window_counts.values().any(|count| *count >= START_WINDOW_COUNT)
            && now >= self.earliest_start_time
            && self.backoff.is_none_or(|(end_time, cost)| now >= end_time || distribution.compute_cost() > 2.0 * cost)
            && !self.has_old_size_estimates(now)
    }

    /// Classifies the last round, and returns whether another follows.
    fn continue_cycle(&mut self, distribution: &Distribution, now: Instant) -> bool {
        let (cost, cycle) = (distribution.compute_cost(), self.cycle.as_mut().expect("an episode is running"));
        let is_effective = cycle.round_gain > 0.0 && cycle.round_cost - cost >= cycle.round_gain * MIN_ACHIEVED_GAIN;
        cycle.ineffective_round_count = if is_effective {
            cycle.ineffective_round_count.saturating_sub(1)
        } else {
            cycle.ineffective_round_count + 1
        };
        let reason = if distribution.list_outliers(STOP_DEVIATION).is_empty() {
            (self.backoff, self.backoff_delay_count) = (None, 1);
            "the region is balanced"
        } else if cycle.ineffective_round_count >= MAX_INEFFECTIVE_ROUND_COUNT {
            self.backoff_delay_count = (2 * self.backoff_delay_count).min(MAX_BACKOFF_DELAY_COUNT);
            self.backoff = Some((now + self.delay * self.backoff_delay_count, cost.max(cycle.round_cost)));
            "its moves have too little effect"
        } else if self.has_old_size_estimates(now) {
            "the shards' sizes must be measured again"
        } else {
            return true;
        };
        self.end_cycle(now, reason);
        false
    }

    /// Moves that the catalog has started finish by themselves.
    fn end_cycle(&mut self, now: Instant, reason: &str) {
        if let Some(Cycle { move_count: move_count @ 1.., .. }) = self.cycle.take() {
            tracing::info!(move_count, reason, "rebalancing has ended");
        }
        self.phase = Phase::start_window(now);
        self.earliest_start_time = now + self.delay;
        self.outlier_window_counts.clear();
    }

    fn select_moves_if_sampled(&mut self, context: &mut dyn LeaderContext) {
        match std::mem::replace(&mut self.phase, Phase::start_window(context.get_time())) {
            Phase::Sampling { distribution, calls, samples } if calls.is_empty() => {
                let max_store_bytes =
                    (self.bytes_per_second as f64 * (self.delay / MOVES_DIVISOR).as_secs_f64()) as u64;
                let sampled_ids = samples.values().flat_map(|sample| &sample.databases).map(|sampled| sampled.database);
                let recent_ids = sampled_ids.filter(|id| self.selection_times.contains_key(id)).collect();
                let select_moves =
                    move || distribution.select_moves(&samples, &recent_ids, max_store_bytes.max(1), MIN_MOVE_BYTES);
                self.phase = Phase::Selecting(context.spawn_job(Job::new(JobClass::Query, select_moves)));
            }
            phase => self.phase = phase,
        }
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        if !matches!(self.phase, Phase::Selecting(own_job) if own_job == job) {
            return;
        }
        let (moves, now) = (*output.downcast::<Vec<PlannedMove>>().expect("the job selects moves"), context.get_time());
        if moves.is_empty() {
            return self.end_cycle(now, "no move helps");
        }
        tracing::info!(move_count = moves.len(), "rebalancing databases between shards");
        let mut queue = MoveQueue::new(moves, self.bytes_per_second, now + self.delay / MOVES_DIVISOR);
        queue.start_due_moves(context);
        self.phase = Phase::Moving(queue);
    }

    /// `response` is `None` if the call has failed.
    pub fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, response: Option<Response>) {
        match &mut self.phase {
            Phase::Sampling { calls, samples, .. } => {
                if let (Some(shard), Some(Response::Activity(ActivityResponse::Sample(sample)))) =
                    (calls.remove(&call), response)
                {
                    samples.insert(shard, sample);
                }
                self.select_moves_if_sampled(context);
            }
            Phase::Moving(queue) => {
                let Some((planned, result)) = queue.handle_response(context, call, response) else { return };
                if result != MoveResult::Unknown {
                    queue.start_due_moves(context);
                }
                self.record_move(&planned, result, context.get_time());
            }
            Phase::Measuring { .. } | Phase::Selecting(_) => {}
        }
    }

    fn record_move(&mut self, planned: &PlannedMove, result: MoveResult, now: Instant) {
        self.selection_times.insert(planned.request.database, now);
        match (result, &mut self.cycle, &mut self.size_estimates) {
            (MoveResult::Moved, Some(cycle), Some(estimates)) => {
                cycle.move_count += 1;
                cycle.round_gain += planned.gain;
                estimates.last_move_time = now;
                *estimates.live_bytes.entry(planned.request.source.shard).or_default() -= planned.stored_bytes as f64;
                *estimates.live_bytes.entry(planned.request.target).or_default() += planned.stored_bytes as f64;
            }
            (MoveResult::Unknown, ..) => self.end_cycle(now, "the catalog does not answer"),
            _ => {}
        }
    }
}
