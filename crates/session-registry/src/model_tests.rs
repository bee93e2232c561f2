//! Runs the registries of seven stores through random changes of voters, skipped maps, restarts and message loss.

use super::tests::{FRONT, Network, REGION, build_key, build_request, build_store_entry};
use super::*;
use hearthdb_base::NodeId;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_protocol::region_map::{MAP_VERSION_TERM_SHIFT, NodeList, ShardRecord, Versioned};
use hearthdb_protocol::session_registry::{ClaimStatus, SessionAction};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

const STORE_COUNT: usize = 7;
const SEED_COUNT: u64 = 1000;
const STEP_COUNT: usize = 120;
/// A front counts no store with less coverage.
const MIN_COVERAGE_MS: u32 = 275;
/// The sessions belong to this shard once it exists, and until then to the directory.
const CHILD_INDEX: u32 = 1;

/// The voters that keep the sessions in consecutive maps.
struct Membership {
    shard_index: u32,
    voters: NodeList,
    start_time: Instant,
}

struct Store {
    registry: SessionRegistry,
    /// An index in `Model::maps`.
    map_index: usize,
    is_connected: bool,
}

struct Abort {
    session: SessionKey,
    membership_index: usize,
    /// When a majority confirmed it, or when its membership was replaced if that is earlier.
    time: Instant,
}

struct Model {
    random: StdRng,
    network: Network,
    /// Each published map, with an index in `memberships`.
    maps: Vec<(RegionMap, usize)>,
    memberships: Vec<Membership>,
    stores: Vec<Store>,
    aborts: Vec<Abort>,
    last_serial: u64,
    history: Vec<String>,
}

impl Model {
    /// The directory has run on the stores 0 to 2 for 100 s.
    fn new(seed: u64) -> Self {
        let stores = (0..STORE_COUNT as u64).map(|store| (NodeId(store), build_store_entry())).collect();
        let build_store = |_| Store {
            registry: SessionRegistry::new(REGION, Duration::from_hours(1), false, Instant::default()),
            map_index: 1,
            is_connected: true,
        };
        let mut model = Self {
            random: StdRng::seed_from_u64(seed),
            network: Network::new(),
            maps: vec![(RegionMap { version: 1, stores, ..RegionMap::default() }, 0)],
            memberships: Vec::new(),
            stores: (0..STORE_COUNT).map(build_store).collect(),
            aborts: Vec::new(),
            last_serial: 0,
            history: Vec::new(),
        };
        model.publish_voters(0, (0..3).map(NodeId).collect());
        [0, 100_000].into_iter().for_each(|duration_ms| model.advance_time(duration_ms, 0.0));
        model
    }

    fn get_membership(&self) -> &Membership {
        self.memberships.last().unwrap()
    }

    fn publish_voters(&mut self, shard_index: u32, voters: NodeList) {
        self.history.push(format!("publish_voters map={} shard_index={shard_index} {voters:?}", self.maps.len()));
        let mut map = self.maps.last().unwrap().0.clone();
        map.version += 1;
        let mut record = ShardRecord { target: voters.clone(), voters: voters.clone(), ..ShardRecord::default() };
        record.membership_position.index = map.version;
        let shard = ShardId { region: REGION, index: shard_index, worker: 0 };
        map.shards.insert(shard, Versioned { version: map.version, record });
        let is_new = |last: &Membership| {
            shard_index > last.shard_index || (shard_index == last.shard_index && voters != last.voters)
        };
        if self.memberships.last().is_none_or(is_new) {
            self.memberships.push(Membership { shard_index, voters, start_time: self.network.now });
        }
        self.maps.push((map, self.memberships.len() - 1));
    }

    /// Keeps each voter with a probability of 70%, or returns to earlier voters. Below version 5, a store notices no
    /// skipped map between two with equal voters, so no voters recur.
    fn change_voters(&mut self, shard_index: u32) {
        let mut voters = self.get_membership().voters.clone();
        voters.retain(|_| self.random.random_bool(0.7));
        let voter_count = *[2, 3, 3, 3, 4, 5, 5].choose(&mut self.random).unwrap();
        voters.truncate(voter_count);
        while voters.len() < voter_count {
            let node = NodeId(self.random.random_range(0..STORE_COUNT as u64));
            voters.extend((!voters.contains(&node)).then_some(node));
        }
        voters.sort_unstable();
        if self.random.random_bool(0.2) {
            voters = self.memberships[self.memberships.len().saturating_sub(2)].voters.clone();
        }
        if is_version_5_active() || self.memberships.iter().all(|membership| membership.voters != voters) {
            self.publish_voters(shard_index, voters);
        }
    }

    fn start_placement_term(&mut self) {
        self.history.push(format!("start_placement_term map={}", self.maps.len()));
        let (mut map, membership_index) = self.maps.last().unwrap().clone();
        map.version = ((map.version >> MAP_VERSION_TERM_SHIFT) + 1) << MAP_VERSION_TERM_SHIFT;
        for entry in map.shards.values_mut() {
            map.version += 1;
            entry.version = map.version;
        }
        self.maps.push((map, membership_index));
    }

    /// Gives each connected store the newest map with the result of `get_probability`.
    fn distribute_map(&mut self, get_probability: impl Fn(NodeId) -> f64) {
        for (index, store) in self.stores.iter_mut().enumerate() {
            if store.is_connected && self.random.random_bool(get_probability(NodeId(index as u64))) {
                self.history.push(format!("confirm_map store={index}"));
                // Below version 5, a voter that stays assumes that it has skipped no membership.
                let node = NodeId(index as u64);
                let is_staying = self.maps.last().unwrap().0.shards.iter().any(|(shard, entry)| {
                    entry.record.voters.contains(&node) && store.registry.partitions.contains_key(&shard.index)
                });
                if is_staying && !is_version_5_active() && !store.registry.is_map_stored {
                    self.network.address.node = node;
                    for (map, _) in &self.maps[store.map_index..] {
                        store.registry.confirm_map(&mut self.network, map);
                    }
                }
                store.map_index = self.maps.len() - 1;
                self.network.address.node = NodeId(index as u64);
                store.registry.confirm_map(&mut self.network, &self.maps[store.map_index].0);
                // The model replaces voters in no time, which `Reconfiguration::has_only_short_gaps` assumes impossible.
                store.registry.confirmation_time = None;
            }
        }
    }

    fn restart_store(&mut self, index: usize) {
        let store = &mut self.stores[index];
        store.map_index = store.map_index.saturating_sub(self.random.random_range(0..3));
        self.history.push(format!("restart_store store={index} map={}", store.map_index));
        store.registry = SessionRegistry::new(REGION, Duration::from_hours(1), true, self.network.now);
    }

    /// Delays each message until a later call with `delay_probability`.
    fn advance_time(&mut self, duration_ms: u64, delay_probability: f64) {
        self.history.push(format!("advance_time duration_ms={duration_ms} delay_probability={delay_probability}"));
        self.network.now = self.network.now + Duration::from_millis(duration_ms);
        for (index, store) in self.stores.iter_mut().enumerate() {
            self.network.address.node = NodeId(index as u64);
            store.registry.handle_tick(&mut self.network, &self.maps[store.map_index].0);
        }
        let mut delayed_messages = Vec::new();
        while let Some((from, to, Message::Session(message))) = self.network.messages.pop_front() {
            if self.random.random_bool(delay_probability) {
                delayed_messages.push((from, to, Message::Session(message)));
            } else if [from, to].iter().all(|address| self.stores[address.node.0 as usize].is_connected) {
                let store = &mut self.stores[to.node.0 as usize];
                self.network.address = to;
                store.registry.handle_message(&mut self.network, &self.maps[store.map_index].0, from, message);
            }
        }
        self.network.messages.extend(delayed_messages);
    }

    fn send_requests(&mut self, node: NodeId, sessions: &[SessionKey], action: SessionAction) -> Vec<SessionResult> {
        let requests = sessions.iter().map(|session| build_request(*session, 1, 1, action)).collect();
        let batch = SessionMessage::Requests(RequestBatch { origin: REGION, map_version: 0, requests });
        let store = &mut self.stores[node.0 as usize];
        self.network.address.node = node;
        store.registry.handle_message(&mut self.network, &self.maps[store.map_index].0, FRONT, batch);
        match self.network.messages.pop_back() {
            Some((.., Message::Session(SessionMessage::Results(batch)))) => batch.results,
            _ => unreachable!("a store responds to each request with a token"),
        }
    }

    /// Returns the voters that a front with the membership `index` counts, and the size of their majority.
    fn list_current_voters(&self, index: usize) -> (NodeList, usize) {
        let mut voters = self.memberships[index].voters.clone();
        let majority_count = voters.len() / 2 + 1;
        voters.retain(|node| self.maps[self.stores[node.0 as usize].map_index].1 == index);
        (voters, majority_count)
    }

    /// Sends an abort to the smallest majority of each membership that still has one.
    fn register_aborts(&mut self) {
        for membership_index in 0..self.memberships.len() {
            let (mut voters, majority_count) = self.list_current_voters(membership_index);
            let end_time = self.memberships.get(membership_index + 1).map(|next| next.start_time);
            // A store that has restarted with an outdated map may have given a copy to a later membership.
            voters.retain(|node| end_time.is_none() || !self.stores[node.0 as usize].registry.is_map_stored);
            voters.shuffle(&mut self.random);
            let Some(voters) = voters.get(..majority_count) else { continue };
            self.last_serial += 1;
            let session = build_key(CHILD_INDEX, self.last_serial);
            if voters.iter().all(|node| {
                let result = self.send_requests(*node, &[session], SessionAction::Abort)[0];
                result.partition.is_some() && result.coverage_ms >= MIN_COVERAGE_MS
            }) {
                self.history.push(format!("register_abort index={} {voters:?}", self.aborts.len()));
                self.aborts.push(Abort { session, membership_index, time: end_time.unwrap_or(self.network.now) });
            }
        }
    }

    /// Checks that no majority of an abort's membership or a later one both lacks the abort and covers its time.
    /// Returns the number of aborts that a majority of the last membership covers.
    fn check_aborts(&mut self, seed: u64) -> usize {
        let sessions = Vec::from_iter(self.aborts.iter().map(|abort| abort.session));
        let mut covered_count = 0;
        for membership_index in 0..self.memberships.len() {
            let (voters, majority_count) = self.list_current_voters(membership_index);
            if voters.len() < majority_count || sessions.is_empty() {
                continue;
            }
            let results = Vec::from_iter(
                voters.iter().map(|node| self.send_requests(*node, &sessions, SessionAction::FindCommit)),
            );
            for (index, abort) in self.aborts.iter().enumerate() {
                let covering_results = results.iter().map(|results| results[index]).filter(|result| {
                    result.partition.is_some()
                        && Duration::from_millis(result.coverage_ms.into()) > self.network.now - abort.time
                });
                let missing_count =
                    covering_results.clone().filter(|result| result.status == ClaimStatus::Missing).count();
                assert!(
                    missing_count < majority_count || membership_index < abort.membership_index,
                    "a majority of {voters:?} lacks the abort index={index}: seed={seed}\n{}",
                    self.history.join("\n")
                );
                let is_last = membership_index + 1 == self.memberships.len();
                covered_count += usize::from(is_last && covering_results.count() >= majority_count);
            }
        }
        covered_count
    }

    fn run_step(&mut self, has_faults: bool) {
        let (store_index, shard_index) = (self.random.random_range(0..STORE_COUNT), self.get_membership().shard_index);
        match self.random.random_range(0..100) {
            0..5 => self.change_voters(shard_index),
            5..10 => self.advance_time(1, 0.0),
            10 => self.change_voters(CHILD_INDEX),
            11 => self.change_voters(0),
            12 => self.start_placement_term(),
            13 => self.publish_voters(shard_index, self.get_membership().voters.clone()),
            14..17 if has_faults => self.restart_store(store_index),
            17..25 if has_faults => {
                self.stores[store_index].is_connected = self.random.random_bool(0.7);
                self.history
                    .push(format!("store={store_index} is_connected={}", self.stores[store_index].is_connected));
            }
            25..35 => self.distribute_map(|_| 1.0),
            35..45 => self.distribute_map(|_| 0.5),
            // The voters that miss this map can skip a membership that has confirmed an abort.
            45..60 => {
                let former_voters = self.get_membership().voters.clone();
                self.change_voters(shard_index);
                self.distribute_map(|node| if former_voters.contains(&node) { 0.4 } else { 1.0 });
                self.advance_time(300, 0.0);
                self.register_aborts();
            }
            60..75 => self.register_aborts(),
            _ => {
                let duration_ms = *[1, 100, 100, 300, 300, 1000, 3000].choose(&mut self.random).unwrap();
                let delay_probability = *[0.0, 0.0, 0.3].choose(&mut self.random).unwrap();
                self.advance_time(duration_ms, delay_probability);
            }
        }
    }
}

#[test]
fn keep_each_abort_or_limit_the_coverage() {
    for seed in 0..SEED_COUNT {
        set_thread_version(if seed % 3 == 0 { SUPPORTED_VERSIONS.min } else { SUPPORTED_VERSIONS.max });
        let mut model = Model::new(seed);
        for _ in 0..STEP_COUNT {
            model.run_step(seed % 4 != 0);
            model.check_aborts(seed);
        }
    }
}

/// Each store receives each map.
#[test]
fn keep_the_coverage_through_changes_of_voters() {
    for seed in 0..SEED_COUNT {
        set_thread_version(if seed % 2 == 0 { SUPPORTED_VERSIONS.min } else { SUPPORTED_VERSIONS.max });
        let mut model = Model::new(seed);
        for _ in 0..10 {
            model.register_aborts();
            model.change_voters(0);
            model.distribute_map(|_| 1.0);
            (0..2).for_each(|_| model.advance_time(100, 0.0));
            assert_eq!(model.check_aborts(seed), model.aborts.len(), "seed={seed}\n{}", model.history.join("\n"));
        }
        assert_eq!(model.aborts.len(), 10);
    }
}
