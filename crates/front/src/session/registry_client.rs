//! Sends a worker's requests to the session registries, and resends them until they have a response.
//!
//! A request costs one slot of a slab, and a share of one message to each voter per iteration. It has no timer: a
//! periodic tick visits the slots, and most requests end before the first tick.

use super::registration::{ROUND_TIMEOUT, Registration, RegistryError, RoundState};
use crate::worker::CallOwner;
use hearthdb_base::{Address, Instant, NodeId, RegionId};
use hearthdb_protocol::data::TransactionId;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::session_registry::{
    ClaimOwner, RequestBatch, ResultBatch, SessionAction, SessionMessage, SessionRequest,
};
use hearthdb_protocol::worker::Context;
use hearthdb_routing::Router;
use hearthdb_session_registry::{Partition, PartitionMap};
use std::collections::BTreeMap;
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const MIN_LOCAL_RESEND_DELAY: Duration = Duration::from_millis(50);
const MAX_RESEND_DELAY: Duration = Duration::from_millis(400);
/// The map may name former voters, so a request that is this old goes to all stores, whose results correct the map.
const BROADCAST_DELAY: Duration = Duration::from_millis(400);
/// A slot whose operation has ended without removing it is freed this long after its deadline.
const ABANDONMENT_DELAY: Duration = Duration::from_secs(2);
/// Only a result corrects the map, so a commit's record requests one if the region has sent none for this long.
const MAX_MAP_AGE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RegistrationId {
    slot_index: u32,
    /// Counts up from a random value, so that a result for an earlier use of the slot or process matches nothing.
    generation: u32,
}

impl RegistrationId {
    fn encode_token(self, epoch: u8) -> u64 {
        u64::from(self.slot_index) << 40 | u64::from(self.generation) << 8 | u64::from(epoch)
    }

    fn decode_token(token: u64) -> (Self, u8) {
        (Self { slot_index: (token >> 40) as u32, generation: (token >> 8) as u32 }, token as u8)
    }
}

struct Slot {
    id: RegistrationId,
    registration: Registration,
    is_awaited: bool,
}

/// Collects the requests of one iteration.
struct Outbox {
    own_region: RegionId,
    maps: BTreeMap<RegionId, PartitionMap>,
    requests: Vec<(Address, RegionId, SessionRequest)>,
    batch_buffer: Vec<SessionRequest>,
}

pub struct RegistryClient {
    outbox: Outbox,
    slots: Vec<Option<Slot>>,
    free_indexes: Vec<u32>,
    last_generation: u32,
    next_tick_time: Instant,
    /// When a store of the front's own region last sent results.
    map_confirmation_time: Option<Instant>,
    finished_ids: Vec<RegistrationId>,
}

fn update_partition_map<'a>(
    maps: &'a mut BTreeMap<RegionId, PartitionMap>,
    router: &Router<CallOwner>,
    region: RegionId,
) -> &'a PartitionMap {
    let map = maps.entry(region).or_default();
    if let Some(region_map) = router.get_region_map(region).filter(|source| source.version != map.get_version()) {
        *map = map.build_successor(region_map);
    }
    map
}

/// Returns whether the shard of `partition` works towards a voter that the map does not list yet.
fn has_pending_voter(router: &Router<CallOwner>, partition: &Partition) -> bool {
    let entry = router.get_region_map(partition.shard.region).and_then(|map| map.shards.get(&partition.shard));
    entry.is_some_and(|entry| entry.record.target.iter().any(|node| !partition.voters.contains(node)))
}

impl Outbox {
    /// Ends the rounds of `slot` that have timed out, and queues the requests that are due.
    fn advance_rounds(&mut self, router: &Router<CallOwner>, slot: &mut Slot, now: Instant) {
        let Registration { id, owner, action, home, deadline, epoch, ref mut rounds, .. } = slot.registration;
        let request = SessionRequest { token: Some(slot.id.encode_token(epoch)), id, owner, action };
        for round in rounds.iter_mut().filter(|round| round.state == RoundState::Running) {
            let (region, age, is_local) = (round.region, now - round.start_time, round.region == self.own_region);
            let partition = update_partition_map(&mut self.maps, router, region).find_partition(id.session);
            if round.resend_time <= now {
                let min_delay = if is_local { MIN_LOCAL_RESEND_DELAY } else { MAX_RESEND_DELAY };
                round.resend_time = now + age.clamp(min_delay, MAX_RESEND_DELAY);
                if age < BROADCAST_DELAY {
                    round.resend_time = round.resend_time.min(round.start_time + BROADCAST_DELAY);
                }
                let mut nodes = partition.map(|partition| partition.voters.clone()).unwrap_or_default();
                if age >= BROADCAST_DELAY || partition.is_none() {
                    let stores = router.get_topology().get_region(region).into_iter().flat_map(|region| &region.stores);
                    for node in stores.map(|store| store.get_id()) {
                        nodes.extend((!nodes.contains(&node)).then_some(node));
                    }
                }
                // An older request also goes to the voters that have responded, which may be the only ones with a new map.
                if age < BROADCAST_DELAY {
                    nodes.retain(|node| partition.is_none_or(|partition| !round.has_vote(*node, partition)));
                }
                let worker = partition.map_or(0, |partition| partition.shard.worker);
                self.requests.extend(nodes.into_iter().map(|node| (Address { node, worker }, region, request)));
            }
            round.defer_partition_outage(now, || {
                partition.is_some_and(|partition| has_pending_voter(router, partition))
            });
            // The front's own region becomes unresponsive through a restart more often than through a partition.
            let is_unreachable = (!router.is_region_reachable(region) || round.has_partition_outage(now))
                && (!is_local || (home.is_some() && !router.may_region_be_restarting(region)));
            round.state = if !round.is_required && (is_unreachable || age >= ROUND_TIMEOUT) {
                RoundState::Skipped
            } else if round.has_incomplete_responder(partition)
                && (age >= round.get_incomplete_timeout() || now >= deadline)
            {
                RoundState::Failed(RegistryError::Incomplete)
            } else if is_unreachable || now >= deadline {
                RoundState::Failed(RegistryError::Unresponsive)
            } else {
                RoundState::Running
            };
        }
    }

    fn send_batches(&mut self, context: &mut dyn Context) {
        self.requests.sort_unstable_by_key(|(address, region, _)| (*address, *region));
        for requests in self.requests.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let (address, region, _) = requests[0];
            self.batch_buffer.extend(requests.iter().map(|(.., request)| *request));
            let message = Message::Session(SessionMessage::Requests(RequestBatch {
                origin: self.own_region,
                map_version: self.maps[&region].get_version(),
                requests: std::mem::take(&mut self.batch_buffer),
            }));
            context.send_message(address, &message);
            if let Message::Session(SessionMessage::Requests(batch)) = message {
                self.batch_buffer = batch.requests;
                self.batch_buffer.clear();
            }
        }
        self.requests.clear();
    }
}

fn find_slot(slots: &mut [Option<Slot>], id: RegistrationId) -> Option<&mut Slot> {
    slots.get_mut(id.slot_index as usize)?.as_mut().filter(|slot| slot.id == id)
}

impl Slot {
    fn report_outcome(&mut self, finished_ids: &mut Vec<RegistrationId>, now: Instant) {
        if self.is_awaited && self.registration.poll_outcome(now).is_some() {
            self.is_awaited = false;
            finished_ids.push(self.id);
        }
    }
}

impl RegistryClient {
    pub fn new(own_region: RegionId, random: u64) -> Self {
        Self {
            outbox: Outbox { own_region, maps: BTreeMap::new(), requests: Vec::new(), batch_buffer: Vec::new() },
            slots: Vec::new(),
            free_indexes: Vec::new(),
            last_generation: random as u32,
            next_tick_time: Instant::default(),
            map_confirmation_time: None,
            finished_ids: Vec::new(),
        }
    }

    pub fn start_registration(&mut self, router: &Router<CallOwner>, registration: Registration) -> RegistrationId {
        let now = registration.start_time;
        if self.is_idle() {
            self.next_tick_time = now + TICK_INTERVAL;
        }
        let slot_index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.last_generation = self.last_generation.wrapping_add(1);
        let id = RegistrationId { slot_index, generation: self.last_generation };
        let slot = self.slots[slot_index as usize].insert(Slot { id, registration, is_awaited: false });
        self.outbox.advance_rounds(router, slot, now);
        id
    }

    /// Sends the requests of the rounds that `update` adds or restarts.
    pub fn update_registration(
        &mut self,
        router: &Router<CallOwner>,
        id: RegistrationId,
        now: Instant,
        update: impl FnOnce(&mut Registration),
    ) {
        if let Some(slot) = find_slot(&mut self.slots, id) {
            update(&mut slot.registration);
            self.outbox.advance_rounds(router, slot, now);
        }
    }

    pub fn find_registration(&mut self, id: RegistrationId) -> Option<&Registration> {
        find_slot(&mut self.slots, id).map(|slot| &slot.registration)
    }

    /// Makes `poll_finished_id` return `id` once its registration has an outcome or is removed.
    pub fn await_registration(&mut self, id: RegistrationId) {
        find_slot(&mut self.slots, id).expect("only a running registration is awaited").is_awaited = true;
    }

    pub fn poll_finished_id(&mut self) -> Option<RegistrationId> {
        self.finished_ids.pop()
    }

    pub fn remove_registration(&mut self, id: RegistrationId) {
        if let Some(slot) = self.slots[id.slot_index as usize].take_if(|slot| slot.id == id) {
            self.free_indexes.push(id.slot_index);
            self.finished_ids.extend(slot.is_awaited.then_some(id));
        }
    }

    /// Sends a request that has no result to the voters of its partition in `region`, once.
    pub fn send_one_way(
        &mut self,
        router: &Router<CallOwner>,
        region: RegionId,
        (id, owner): (TransactionId, ClaimOwner),
        action: SessionAction,
    ) {
        if let Some(partition) = update_partition_map(&mut self.outbox.maps, router, region).find_partition(id.session)
        {
            let request = SessionRequest { token: None, id, owner, action };
            let addresses = partition.voters.iter().map(|node| partition.get_address(*node));
            self.outbox.requests.extend(addresses.map(|address| (address, region, request)));
        }
    }

    /// Sends `RecordCommit` to the front's own region. No operation awaits the result.
    pub fn record_commit(
        &mut self,
        router: &Router<CallOwner>,
        (id, owner): (TransactionId, ClaimOwner),
        now: Instant,
    ) {
        let (region, action) = (self.outbox.own_region, SessionAction::RecordCommit);
        if self.map_confirmation_time.is_some_and(|time| now - time < MAX_MAP_AGE) {
            return self.send_one_way(router, region, (id, owner), action);
        }
        let mut registration = Registration::new(id, owner, action, now, now + ROUND_TIMEOUT);
        registration.add_region(region, false, now);
        self.start_registration(router, registration);
    }

    pub fn handle_results(
        &mut self,
        context: &mut dyn Context,
        router: &mut Router<CallOwner>,
        node: NodeId,
        ResultBatch { region, map_delta, snapshot_age, results }: ResultBatch,
        now: Instant,
    ) {
        let known_version = update_partition_map(&mut self.outbox.maps, router, region).get_version();
        // A store of release 0.4.0 does not name the version of an older map. The versions of a region that was created
        // again can be below those of its lost predecessor, whose map the router keeps until a store replaces it.
        let bootstrap_id = router.get_region_map(region).and_then(|map| map.bootstrap_id);
        let map_version = (map_delta.as_ref().map(|delta| &delta.changes))
            .filter(|changes| bootstrap_id.zip(changes.bootstrap_id).is_none_or(|(known_id, id)| known_id == id))
            .map_or(u64::MAX, |changes| changes.version);
        map_delta.into_iter().for_each(|delta| router.update_region_map(context, region, *delta));
        let has_new_map = update_partition_map(&mut self.outbox.maps, router, region).get_version() != known_version;
        let own_region = self.outbox.own_region;
        if region == own_region {
            self.map_confirmation_time = Some(now);
        }
        for result in results {
            let (id, epoch) = RegistrationId::decode_token(result.token);
            let Some(slot) = find_slot(&mut self.slots, id).filter(|slot| slot.registration.epoch == epoch) else {
                continue;
            };
            let (round_count, registration) = (slot.registration.rounds.len(), &mut slot.registration);
            if snapshot_age.is_some_and(|age| age < now - registration.epoch_time) {
                // Another responder may have restarted after its response, and copied this store before the request
                // came.
                registration.advance_epoch(now);
                self.outbox.advance_rounds(router, slot, now);
                continue;
            }
            let partition =
                update_partition_map(&mut self.outbox.maps, router, region).find_partition(registration.id.session);
            registration.record_result((region, node), map_version, partition, &result, now);
            if registration.action == (SessionAction::Claim { tracks_region: true }) {
                registration.is_new_in_region |= region == own_region && result.last_region != Some(own_region);
                result.last_region.into_iter().for_each(|region| registration.add_region(region, false, now));
            }
            if has_new_map {
                registration.rounds.iter_mut().for_each(|round| round.resend_time = now);
            }
            if has_new_map || registration.rounds.len() > round_count {
                self.outbox.advance_rounds(router, slot, now);
            }
            slot.report_outcome(&mut self.finished_ids, now);
        }
    }

    pub fn handle_tick(&mut self, router: &Router<CallOwner>, now: Instant) {
        if self.is_idle() || now < self.next_tick_time {
            return;
        }
        self.next_tick_time = now + TICK_INTERVAL;
        for index in 0..self.slots.len() {
            let Some(slot) = &mut self.slots[index] else { continue };
            // An outcome that has not been collected may still change with the transaction's home.
            if slot.registration.poll_outcome(now).is_none() {
                self.outbox.advance_rounds(router, slot, now);
            }
            let is_abandoned = !slot.is_awaited && now > slot.registration.deadline + ABANDONMENT_DELAY;
            slot.report_outcome(&mut self.finished_ids, now);
            if is_abandoned {
                let id = slot.id;
                self.remove_registration(id);
            }
        }
    }

    /// Sends the requests of this iteration. Returns the time by which `handle_tick` must be called.
    pub fn flush_requests(&mut self, context: &mut dyn Context) -> Option<Instant> {
        if !self.outbox.requests.is_empty() {
            self.outbox.send_batches(context);
        }
        (!self.is_idle()).then_some(self.next_tick_time)
    }

    fn is_idle(&self) -> bool {
        self.free_indexes.len() == self.slots.len()
    }
}
