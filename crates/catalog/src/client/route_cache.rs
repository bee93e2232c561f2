//! The routes that the workers of one front have looked up. They share it, so that a rarely used database costs the
//! front one lookup and not one per worker.
//!
//! Each partition has two generations. A hit in the older one moves the route to the newer, and a full newer one
//! replaces the older. Unlike a list in order of use, that writes to no other entry on a hit.

use hearthdb_protocol::catalog::Route;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use std::hash::BuildHasher;

const PARTITION_COUNT: usize = 256;
/// Fills a table of 4,096 buckets. The cache keeps at least 917,504 routes and at most twice that, in 180 MB.
const MAX_GENERATION_LENGTH: usize = 3584;

/// A short name is compared without following a pointer.
type Name = SmallVec<[u8; 32]>;

#[derive(Default)]
struct Partition {
    newer_routes: FxHashMap<Name, Route>,
    older_routes: FxHashMap<Name, Route>,
    /// Routes from an earlier history of the catalog may have been lost.
    min_history_number: u64,
}

impl Partition {
    fn get_route(&mut self, name: &[u8]) -> Option<Route> {
        self.newer_routes.get(name).cloned().or_else(|| {
            let route = self.older_routes.remove(name)?;
            self.insert_route(name, route.clone());
            Some(route)
        })
    }

    fn remove_route(&mut self, name: &[u8]) {
        self.newer_routes.remove(name);
        self.older_routes.remove(name);
    }

    fn insert_route(&mut self, name: &[u8], route: Route) {
        self.newer_routes.insert(name.into(), route);
        if self.newer_routes.len() == MAX_GENERATION_LENGTH {
            self.older_routes = std::mem::take(&mut self.newer_routes);
        }
    }
}

/// Aligned so that two locks never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct AlignedPartition(Mutex<Partition>);

pub struct RouteCache {
    partitions: Vec<AlignedPartition>,
}

impl Default for RouteCache {
    fn default() -> Self {
        Self { partitions: (0..PARTITION_COUNT).map(|_| AlignedPartition::default()).collect() }
    }
}

impl RouteCache {
    pub(super) fn get_route(&self, name: &str) -> Option<Route> {
        self.lock_partition(name).get_route(name.as_bytes())
    }

    /// Caches `route`, which was read in `history_number`, unless a newer one is cached. Returns the newer of the two.
    pub(super) fn merge_route(&self, name: &str, route: Route, history_number: u64) -> Route {
        let mut partition = self.lock_partition(name);
        if let Some(cached_route) = partition.get_route(name.as_bytes()).filter(|cached| !route.is_newer_than(cached)) {
            return cached_route;
        }
        if history_number >= partition.min_history_number {
            partition.insert_route(name.as_bytes(), route.clone());
        }
        route
    }

    /// Replaces the cached route of `name`, if there is one, with the result of `update`. `None` removes it.
    pub(super) fn update_route(&self, name: &str, update: impl FnOnce(Route) -> Option<Route>) {
        let mut partition = self.lock_partition(name);
        match partition.get_route(name.as_bytes()).and_then(update) {
            Some(route) => partition.insert_route(name.as_bytes(), route),
            None => partition.remove_route(name.as_bytes()),
        }
    }

    pub(super) fn remove_route(&self, name: &str) {
        self.lock_partition(name).remove_route(name.as_bytes());
    }

    pub(super) fn retain_routes(&self, keep: impl Fn(&Route) -> bool) {
        for partition in &self.partitions {
            let Partition { newer_routes, older_routes, .. } = &mut *partition.0.lock();
            newer_routes.retain(|_, route| keep(route));
            older_routes.retain(|_, route| keep(route));
        }
    }

    /// Removes all routes, and accepts none from a worker that has not reached `history_number`.
    pub(super) fn clear_routes(&self, history_number: u64) {
        for partition in &self.partitions {
            let mut partition = partition.0.lock();
            let min_history_number = partition.min_history_number.max(history_number);
            *partition = Partition { min_history_number, ..Partition::default() };
        }
    }

    fn lock_partition(&self, name: &str) -> MutexGuard<'_, Partition> {
        // The tables use the lowest and the highest bits of the same hash.
        self.partitions[(FxBuildHasher.hash_one(name.as_bytes()) >> 32) as usize % PARTITION_COUNT].0.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_base::{DatabaseId, ShardId};
    use hearthdb_protocol::data::Home;

    fn build_route(database: u64) -> Route {
        Route { database: DatabaseId(database), home: Home { shard: ShardId::CATALOG, epoch: 1 }, schema: None }
    }

    #[test]
    fn keep_a_used_route_and_evict_an_unused_one() {
        let mut partition = Partition::default();
        for index in 0..3 * MAX_GENERATION_LENGTH {
            partition.insert_route(index.to_string().as_bytes(), build_route(index as u64));
            assert_eq!(partition.get_route(b"0"), Some(build_route(0)));
        }
        assert_eq!(partition.get_route(b"1"), None);
        assert!(partition.newer_routes.len() + partition.older_routes.len() < 2 * MAX_GENERATION_LENGTH);
    }

    #[test]
    fn accept_no_older_route_and_none_from_a_lost_history() {
        let cache = RouteCache::default();
        cache.merge_route("a", build_route(2), 0);
        assert_eq!(cache.merge_route("a", build_route(1), 0), build_route(2));
        cache.clear_routes(1);
        assert_eq!(cache.merge_route("a", build_route(2), 0), build_route(2));
        assert_eq!(cache.get_route("a"), None);
        cache.merge_route("a", build_route(1), 1);
        assert_eq!(cache.get_route("a"), Some(build_route(1)));
        cache.update_route("a", |_| None);
        assert_eq!(cache.get_route("a"), None);
    }

    #[test]
    fn remove_the_selected_routes_of_both_generations() {
        let cache = RouteCache::default();
        cache.merge_route("older", build_route(1), 0);
        {
            let mut partition = cache.lock_partition("older");
            partition.older_routes = std::mem::take(&mut partition.newer_routes);
        }
        cache.merge_route("newer", build_route(1), 0);
        cache.merge_route("kept", build_route(2), 0);
        cache.retain_routes(|route| route.database == DatabaseId(2));
        assert_eq!(["older", "newer", "kept"].map(|name| cache.get_route(name)), [None, None, Some(build_route(2))]);
    }
}
