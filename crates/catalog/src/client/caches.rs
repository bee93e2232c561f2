//! Bounded caches of the catalog's entries, and the events that their changes cause.
//!
//! # Invariants
//! - A cached route may be stale, but is never replaced by an older one.
//! - Cached users and schemas reflect the control feed up to `control_sequence`, except during a revalidation.
//! - A user whose `Arc` the front holds is never evicted, so its revocation is always reported.
//! - Every cached entry is one of `history`. A route is instead covered by the worker that cached it, which clears all
//!   routes when it diverges.

use super::{DirectoryEvent, RouteCache};
use crate::quorum::should_adopt_topology;
use hearthdb_base::ShardId;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_protocol::catalog::{Change, Entry, EntryKey, History, HistoryTag, PerFeed, Route, Schema, User};
use hearthdb_protocol::route_query::ReplicaRoutes;
use hearthdb_protocol::topology::Topology;
use lru::LruCache;
use rustc_hash::FxBuildHasher;
use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;

const MAX_CACHED_USERS: usize = 50_000;
const MAX_CACHED_SCHEMAS: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// More than 1, so that the cache shrinks again after many users were in use at once.
const EVICTION_ATTEMPTS_PER_INSERT: usize = 2;

struct CachedUser {
    user: Arc<User>,
    /// The control feed has no change up to this number that `user` does not reflect.
    control_sequence: u64,
}

impl CachedUser {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.user) > 1
    }
}

/// The caches held changes that the catalog has lost, and are empty now.
pub struct Diverged;

pub struct Caches {
    pub routes: Arc<RouteCache>,
    pub schemas: LruCache<String, Schema, FxBuildHasher>,
    users: LruCache<String, CachedUser, FxBuildHasher>,
    pub topology: Arc<Topology>,
    pub fenced_shards: Vec<ShardId>,
    /// The position in the control feed that `fenced_shards` reflects.
    fence_sequence: u64,
    pub history: Arc<History>,
    pub control_sequence: u64,
    /// No cached entry is newer than these.
    pub highest_sequences: PerFeed<u64>,
    pub events: VecDeque<DirectoryEvent>,
}

impl Caches {
    pub fn new(topology: Topology) -> Self {
        Self {
            routes: Arc::default(),
            schemas: LruCache::with_hasher(MAX_CACHED_SCHEMAS, FxBuildHasher),
            // A bounded `LruCache` would allocate its whole table at once.
            users: LruCache::unbounded_with_hasher(FxBuildHasher),
            topology: Arc::new(topology),
            fenced_shards: Vec::new(),
            fence_sequence: 0,
            history: Arc::default(),
            control_sequence: 0,
            highest_sequences: PerFeed::default(),
            events: VecDeque::new(),
        }
    }

    /// Enters the history of `tag` if it is newer. If that does not continue what is cached, every login is revoked.
    pub fn follow_history(&mut self, tag: &HistoryTag) -> Result<(), Diverged> {
        let Some(history) = tag.get_history_after(self.history.get_number()) else { return Ok(()) };
        let old_history = std::mem::replace(&mut self.history, history.clone());
        self.highest_sequences.control = self.highest_sequences.control.max(self.control_sequence);
        if history.continues(&old_history, self.highest_sequences) || is_planted(PlantedBug::NoHistoryCheck) {
            return Ok(());
        }
        self.events.extend(self.users.iter().map(|(_, cached)| DirectoryEvent::UserRevoked(cached.user.clone())));
        self.users.clear();
        self.routes.clear_routes(history.get_number());
        self.schemas.clear();
        self.set_fenced_shards(Vec::new());
        (self.control_sequence, self.highest_sequences, self.fence_sequence) = Default::default();
        Err(Diverged)
    }

    /// Caches `route` unless a newer one is cached, and returns the newer of the two.
    pub fn merge_route(&mut self, name: &str, route: Route) -> Route {
        self.routes.merge_route(name, route, self.history.get_number())
    }

    /// Caches the routes that a replica has returned for `names`, and replaces each with the newest known one. Discards those
    /// of another history, and those that a fence or the removal of a region may have outdated.
    pub fn merge_replica_routes<'a>(
        &mut self,
        names: impl Iterator<Item = &'a str>,
        ReplicaRoutes { history, sequences, mut routes }: ReplicaRoutes,
    ) -> Vec<Option<Route>> {
        if history.number != self.history.get_number()
            || self.history.conflicts_with(&history)
            || sequences.control < self.fence_sequence
        {
            return Vec::new();
        }
        self.highest_sequences.names = self.highest_sequences.names.max(sequences.names);
        for (name, route) in names.zip(&mut routes) {
            let is_usable =
                |shard: ShardId| !self.fenced_shards.contains(&shard) && !self.topology.is_region_removed(shard.region);
            *route =
                route.take().filter(|route| is_usable(route.home.shard)).map(|route| self.merge_route(name, route));
        }
        routes
    }

    pub fn merge_schema(&mut self, name: &str, schema: Schema) {
        if self.schemas.get(name).is_none_or(|cached_schema| cached_schema.version < schema.version) {
            self.schemas.put(name.to_owned(), schema);
        }
    }

    pub fn merge_topology(&mut self, topology: Arc<Topology>) {
        if should_adopt_topology(&self.topology, &topology) {
            if topology.removed_regions.len() > self.topology.removed_regions.len() {
                // A removed region has no shard that could return `NotHere`, so a cached route to it would never be
                // corrected.
                self.routes.retain_routes(|route| !topology.is_region_removed(route.home.shard.region));
            }
            self.topology = topology.clone();
            self.events.push_back(DirectoryEvent::TopologyChanged(topology));
        }
    }

    pub fn merge_fenced_shards(&mut self, entry: Option<Entry>, control_sequence: u64) {
        if control_sequence >= self.fence_sequence {
            self.fence_sequence = control_sequence;
            self.set_fenced_shards(entry.and_then(Entry::into_fenced_shards).unwrap_or_default());
        }
    }

    /// Also discards the routes to the shards that gain or lose a fence, because a fenced shard corrects no route.
    fn set_fenced_shards(&mut self, shards: Vec<ShardId>) {
        if shards == self.fenced_shards {
            return;
        }
        let has_changed = |shard| shards.contains(&shard) != self.fenced_shards.contains(&shard);
        self.routes.retain_routes(|route| !has_changed(route.home.shard));
        self.fenced_shards.clone_from(&shards);
        self.events.push_back(DirectoryEvent::FencedShardsChanged(shards));
    }

    pub fn get_user(&mut self, name: &str) -> Option<Arc<User>> {
        self.users.get(name).map(|cached| cached.user.clone())
    }

    /// Records the state of the user `name` at `control_sequence`, unless a later state is cached.
    pub fn merge_user(&mut self, name: &str, user: Option<Arc<User>>, control_sequence: u64) {
        if let Some(cached) = self.users.get_mut(name) {
            if control_sequence < cached.control_sequence {
                return;
            }
            if user.as_ref() == Some(&cached.user) {
                cached.control_sequence = control_sequence;
                return;
            }
            self.events.push_back(match &user {
                Some(user) if (user.id, user.revocation_count) == (cached.user.id, cached.user.revocation_count) => {
                    DirectoryEvent::UserUpdated(user.clone())
                }
                _ => DirectoryEvent::UserRevoked(cached.user.clone()),
            });
            self.users.pop(name);
        }
        if let Some(user) = user {
            if self.users.len() >= MAX_CACHED_USERS {
                (0..EVICTION_ATTEMPTS_PER_INSERT).for_each(|_| self.evict_user());
            }
            self.users.put(name.to_owned(), CachedUser { user, control_sequence });
        }
    }

    /// Applies the next change of the control feed.
    pub fn apply_change(&mut self, change: Change) {
        self.control_sequence += 1;
        match (change.key, change.entry) {
            (EntryKey::User(name), Some(Entry::User(user))) if self.users.contains(&name) => {
                self.merge_user(&name, Some(user), self.control_sequence);
            }
            // A user that was read at or after this sequence number has been created again since the drop.
            (EntryKey::User(name), None)
                if self.users.peek(&name).is_some_and(|cached| cached.control_sequence < self.control_sequence) =>
            {
                self.merge_user(&name, None, self.control_sequence);
            }
            (EntryKey::Schema(name), Some(Entry::Schema(schema))) => self.merge_schema(&name, schema),
            (EntryKey::FencedShards, entry) => self.merge_fenced_shards(entry, self.control_sequence),
            (_, Some(Entry::Topology(topology))) => self.merge_topology(topology),
            _ => {}
        }
    }

    /// Skips to `control_sequence`, and returns the entries that are in use and must be read again.
    pub fn skip_changes(&mut self, control_sequence: u64) -> Vec<EntryKey> {
        self.control_sequence = control_sequence;
        self.schemas.clear();
        for _ in 0..self.users.len() {
            self.evict_user();
        }
        self.users.iter().map(|(name, _)| EntryKey::User(name.clone())).chain([EntryKey::FencedShards]).collect()
    }

    /// Evicts the least recently used user, unless it is in use.
    fn evict_user(&mut self) {
        if let Some((name, cached)) = self.users.pop_lru().filter(|(_, cached)| cached.is_in_use()) {
            self.users.put(name, cached);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_base::{DatabaseId, RegionId};
    use hearthdb_protocol::data::Home;
    use hearthdb_protocol::topology::RegionDescriptor;

    const NAMES: [&str; 2] = ["in_region_1", "in_region_2"];

    fn build_shard(region: u16) -> ShardId {
        ShardId { region: RegionId(region), index: ShardId::FIRST_DATA_INDEX, worker: 0 }
    }

    fn build_reply(control_sequence: u64) -> ReplicaRoutes {
        let build_route = |region: u16| {
            let home = Home { shard: build_shard(region), epoch: 1 };
            Some(Route { database: DatabaseId(region.into()), home, schema: None })
        };
        ReplicaRoutes {
            history: HistoryTag::default(),
            sequences: PerFeed { control: control_sequence, names: 7 },
            routes: vec![build_route(1), build_route(2)],
        }
    }

    /// Returns which of `NAMES` have a route afterwards. Exactly the returned routes must be cached.
    fn merge_reply(caches: &mut Caches, reply: ReplicaRoutes) -> [bool; 2] {
        let routes = caches.merge_replica_routes(NAMES.into_iter(), reply);
        let is_returned = [0, 1].map(|index| routes.get(index).is_some_and(Option::is_some));
        assert_eq!(NAMES.map(|name| caches.routes.get_route(name).is_some()), is_returned);
        is_returned
    }

    #[test]
    fn discard_replica_routes_that_a_fence_may_have_outdated() {
        let caches = &mut Caches::new(Topology::default());
        caches.merge_fenced_shards(Some(Entry::FencedShards(vec![build_shard(1)])), 5);
        assert_eq!(merge_reply(caches, build_reply(4)), [false, false]);
        assert_eq!(merge_reply(caches, build_reply(5)), [false, true]);

        // A replica that has not seen the end of the fence may lack the routes that replaced those to its shard.
        caches.routes.clear_routes(0);
        caches.merge_fenced_shards(None, 6);
        assert_eq!(merge_reply(caches, build_reply(5)), [false, false]);
        assert_eq!(merge_reply(caches, build_reply(6)), [true, true]);
    }

    #[test]
    fn discard_replica_routes_to_a_removed_region() {
        let caches = &mut Caches::new(Topology::default());
        assert_eq!(merge_reply(caches, build_reply(0)), [true, true]);
        let region = RegionDescriptor { id: RegionId(2), name: "removed".into(), stores: Vec::new() };
        caches.merge_topology(Arc::new(Topology { version: 1, removed_regions: vec![region], ..Topology::default() }));
        assert_eq!(merge_reply(caches, build_reply(0)), [true, false]);
    }

    #[test]
    fn accept_replica_routes_only_from_the_cached_history() {
        let caches = &mut Caches::new(Topology::default());
        let history = HistoryTag { number: 1, ..HistoryTag::default() };
        assert_eq!(merge_reply(caches, ReplicaRoutes { history, ..build_reply(0) }), [false, false]);
        assert_eq!(caches.highest_sequences.names, 0);
        // `follow_history` compares this position with the end of the history.
        assert_eq!(merge_reply(caches, build_reply(0)), [true, true]);
        assert_eq!(caches.highest_sequences.names, 7);
    }
}
