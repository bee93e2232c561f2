//! Lets the workers of a node fetch each change of the region's map once.
//!
//! Every worker sends heartbeats, but only one at a time requests records, and the others copy them from here. While
//! placement does not respond, only that one searches for its leader, with backoff: a search probes many stores.
//! Likewise only worker 0 queries other stores for the map.

use hearthdb_base::Instant;
use hearthdb_protocol::region_map::{RegionMap, RegionMapDelta};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
/// Short enough for a new placement leader to receive a heartbeat from every store before it plans.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Clones share the state.
#[derive(Clone, Default)]
pub struct MapCache(Arc<Mutex<CacheState>>);

#[derive(Default)]
struct CacheState {
    /// Empty, or of one known bootstrap.
    map: RegionMap,
    /// No fetch starts before this time, so a worker that stalls in a fetch delays the others only until its timeout.
    fetch_deadline: Instant,
    /// Whether the node's last heartbeat succeeded.
    is_placement_responsive: bool,
    retry_delay: Duration,
}

impl MapCache {
    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.0.lock().expect("no worker panics while it holds the map")
    }

    pub(crate) fn is_placement_responsive(&self) -> bool {
        self.lock_state().is_placement_responsive
    }

    /// Returns whether the caller's heartbeat should request records.
    pub(crate) fn start_fetch(&self, now: Instant, timeout: Duration) -> bool {
        let mut state = self.lock_state();
        let is_allowed = now >= state.fetch_deadline;
        if is_allowed {
            state.fetch_deadline = now + timeout;
        }
        is_allowed
    }

    pub(crate) fn finish_heartbeat(&self, now: Instant, was_fetch: bool, has_response: bool) {
        let mut state = self.lock_state();
        state.is_placement_responsive = has_response;
        if has_response {
            state.retry_delay = Duration::ZERO;
        }
        if was_fetch {
            state.fetch_deadline = now + state.retry_delay;
            if !has_response {
                state.retry_delay = (state.retry_delay + RETRY_DELAY_STEP).min(MAX_RETRY_DELAY);
            }
        }
    }

    /// Takes the records of a worker's `map` that are newer than the cached ones, if they belong to the same bootstrap.
    pub(crate) fn add_changes(&self, map: &RegionMap, bootstrap_id: Option<u64>) {
        let cached_map = &mut self.lock_state().map;
        if bootstrap_id.is_some() && cached_map.bootstrap_id.is_none_or(|id| bootstrap_id == Some(id)) {
            let mut delta = map.compute_delta(cached_map.version);
            delta.changes.bootstrap_id = bootstrap_id;
            cached_map.apply_delta(delta);
        }
    }

    /// Returns the records after `version`, unless there are none or they belong to another bootstrap than the worker.
    pub(crate) fn find_changes(&self, version: u64, bootstrap_id: Option<u64>) -> Option<RegionMapDelta> {
        let map = &self.lock_state().map;
        (map.version > version && bootstrap_id.is_none_or(|id| map.bootstrap_id == Some(id)))
            .then(|| map.compute_delta(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    #[test]
    fn allow_one_fetch_at_a_time_and_back_off_after_failures() {
        let (cache, start_time) = (MapCache::default(), Instant::default());
        assert!(cache.start_fetch(start_time, TIMEOUT));
        assert!(!cache.start_fetch(start_time, TIMEOUT));
        let now = start_time + TIMEOUT;
        assert!(cache.start_fetch(now, TIMEOUT));
        (0..10).for_each(|_| cache.finish_heartbeat(now, true, false));
        assert!(!cache.is_placement_responsive() && !cache.start_fetch(now + RETRY_DELAY_STEP, TIMEOUT));
        let now = now + MAX_RETRY_DELAY;
        assert!(cache.start_fetch(now, TIMEOUT));
        cache.finish_heartbeat(now, true, true);
        assert!(cache.is_placement_responsive() && cache.start_fetch(now, TIMEOUT));
    }

    #[test]
    fn share_only_the_map_of_one_known_bootstrap_id() {
        let cache = MapCache::default();
        for (bootstrap_id, version) in [(None, 9), (Some(1), 5), (Some(2), 7)] {
            cache.add_changes(&RegionMap { version, ..RegionMap::default() }, bootstrap_id);
        }
        let find_version = |version, bootstrap_id| Some(cache.find_changes(version, bootstrap_id)?.changes.version);
        assert_eq!([find_version(0, None), find_version(4, Some(1))], [Some(5); 2]);
        assert_eq!([find_version(5, Some(1)), find_version(0, Some(2))], [None; 2]);
    }
}
