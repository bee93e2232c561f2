//! Decides when a learner is close enough to the end of the log for its promotion.
//!
//! While a dead voter is replaced, every majority includes the new one, so commits stop until it has caught up. The lag
//! in entries does not bound that time, because one entry can name a segment of megabytes. So the leader times *rounds*:
//! each ends when the learner has the entries that were committed at its start.

use hearthdb_base::Instant;
use std::time::Duration;

/// Longer than two intervals between the store's attempts, and than the round trip between two regions.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_millis(400);
/// After this many rounds without a new minimum, the learner is promoted anyway. It is no faster than the commits, and
/// only as a voter does it slow them down.
const MAX_UNIMPROVED_ROUND_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct CatchUpRounds {
    /// The start of the running round, and the commit index at that time.
    round: Option<(Instant, u64)>,
    min_duration: Option<Duration>,
    unimproved_count: u32,
}

impl CatchUpRounds {
    /// Returns whether the learner, which has the log up to `match_index`, may be promoted now.
    pub fn advance_round(&mut self, match_index: u64, commit_index: u64, now: Instant) -> bool {
        let &mut (start_time, end_index) = self.round.get_or_insert((now, commit_index));
        if match_index < end_index {
            return false;
        }
        let duration = now - start_time;
        self.round = Some((now, commit_index));
        if self.min_duration.is_none_or(|min_duration| duration < min_duration) {
            (self.min_duration, self.unimproved_count) = (Some(duration), 0);
        } else {
            self.unimproved_count += 1;
        }
        match_index >= commit_index
            || duration <= MAX_FINAL_ROUND_DURATION
            || self.unimproved_count >= MAX_UNIMPROVED_ROUND_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The leader commits 1,000 entries a second, and the learner starts 60,000 behind. Returns its lag at the promotion.
    fn compute_final_lag(learner_entries_per_second: u64) -> u64 {
        let mut rounds = CatchUpRounds::default();
        let find_lag = |tick: u64| {
            let commit_index = 60_000 + tick * 100;
            let match_index = (tick * learner_entries_per_second / 10).min(commit_index - 10);
            let is_ready = rounds.advance_round(match_index, commit_index, Instant::from_micros(tick * 100_000));
            is_ready.then_some(commit_index - match_index)
        };
        (0..100_000).find_map(find_lag).expect("the learner is promoted")
    }

    #[test]
    fn promote_a_faster_learner_near_the_end_of_the_log() {
        for rate in [1300, 2000, 50_000] {
            assert!(compute_final_lag(rate) <= 400, "rate={rate}, lag={}", compute_final_lag(rate));
        }
    }

    #[test]
    fn promote_a_learner_that_does_not_gain() {
        assert_eq!(compute_final_lag(1000), 60_000);
    }
}
