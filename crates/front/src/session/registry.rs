//! Registers facts about sessions, as `hearthdb_protocol::session_registry` describes.
//!
//! While a majority of a directory's voters is silent, a majority of its region's stores or of the request's shard stands
//! in for it. For the front's own region so do the other directories, whose databases it can still serve.

use crate::worker::FrontWorker;
use crate::worker::continuation::Continuation;
use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::message::{CallId, Message};
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::session_registry::{RecordCoverage, SessionFact, SessionRecord};
use hearthdb_protocol::worker::Context;
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_RESEND_DELAY: Duration = Duration::from_millis(50);
const MAX_RESEND_DELAY: Duration = Duration::from_millis(250);
const DIRECTORY_MAJORITY_TIMEOUT: Duration = Duration::from_millis(400);
/// A region that was last found silent this long ago may have recovered.
const MAX_SILENCE_AGE: Duration = Duration::from_secs(2);

/// What a store must still remember to count toward a majority.
#[derive(Clone, Copy)]
pub enum RequiredMemory {
    Nothing,
    /// Every fact that followed `fact`, whose own registration began after `time`.
    SinceFact {
        fact: SessionFact,
        time: Instant,
        /// The directory's voters may have evicted `fact`, if they have every `Aborted` since `time`.
        allows_eviction: bool,
    },
    /// Every fact from this long before the registration.
    Period(Duration),
}

#[derive(Clone, Copy)]
pub enum RegistryError {
    /// No majority has answered by the deadline.
    Silent,
    /// No majority has the `RequiredMemory`.
    Incomplete,
}

struct Registration {
    /// The registry is that of this shard's region.
    shard: ShardId,
    /// Only this is sent again. With another store's facts, a store that has lost its record would seem to have kept it.
    request: SessionRecord,
    /// The registered facts, and those of the stores that have answered.
    record: SessionRecord,
    responders: NodeList,
    required_memory: RequiredMemory,
    /// The stores that have answered without `required_memory`. They are not in `responders`.
    incomplete_responders: NodeList,
    start_time: Instant,
    /// When the current `CallId` was first sent.
    call_time: Instant,
    resend_time: Instant,
    deadline: Instant,
    resume: Continuation<Result<SessionRecord, RegistryError>>,
}

impl Registration {
    /// Called once a majority has answered.
    fn deliver_record(self, worker: &mut FrontWorker, context: &mut dyn Context) {
        let has_substitutes = worker.registry.is_region_silent(self.shard.region);
        let result = match self.required_memory {
            // Other stores stood in when `fact` was registered, and may have later facts too.
            RequiredMemory::SinceFact { fact, allows_eviction, .. }
                if !self.record.facts.contains(&fact) && (has_substitutes || !allows_eviction) =>
            {
                Err(RegistryError::Incomplete)
            }
            _ => Ok(self.record),
        };
        (self.resume)(worker, context, result);
    }
}

#[derive(Default)]
pub struct RegistryClient {
    registrations: BTreeMap<CallId, Registration>,
    /// The regions whose directory has no answering majority, and when each was last found silent.
    silent_regions: BTreeMap<RegionId, Instant>,
    /// The transactions of each user whose records this worker has refreshed, and has not yet found ended. None is 0.
    pub refreshed_transaction_counts: BTreeMap<UserId, u32>,
}

impl RegistryClient {
    pub fn is_idle(&self) -> bool {
        self.registrations.is_empty()
    }

    pub fn is_region_silent(&self, region: RegionId) -> bool {
        self.silent_regions.contains_key(&region)
    }

    pub fn was_region_silent_recently(&self, region: RegionId, now: Instant) -> bool {
        self.silent_regions.get(&region).is_some_and(|time| now - *time < MAX_SILENCE_AGE)
    }
}

impl FrontWorker {
    /// `resume` gets all that a majority knows about the session, or `None` if none has answered by `deadline`.
    pub(crate) fn register_session(
        &mut self,
        context: &mut dyn Context,
        record: SessionRecord,
        deadline: Instant,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Option<SessionRecord>) + 'static,
    ) {
        self.register_in_region(context, ShardId::for_directory(self.shared.settings.region), record, deadline, resume);
    }

    pub(crate) fn register_in_region(
        &mut self,
        context: &mut dyn Context,
        shard: ShardId,
        record: SessionRecord,
        deadline: Instant,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Option<SessionRecord>) + 'static,
    ) {
        self.register_with_memory(
            context,
            shard,
            record,
            RequiredMemory::Nothing,
            deadline,
            |worker, context, result| resume(worker, context, result.ok()),
        );
    }

    /// Like `register_in_region`, but only the stores with `required_memory` count.
    pub(crate) fn register_with_memory(
        &mut self,
        context: &mut dyn Context,
        shard: ShardId,
        record: SessionRecord,
        required_memory: RequiredMemory,
        deadline: Instant,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Result<SessionRecord, RegistryError>) + 'static,
    ) {
        let call = CallId(context.generate_random());
        let registration = Registration {
            shard,
            request: record.clone(),
            record,
            responders: NodeList::new(),
            required_memory,
            incomplete_responders: NodeList::new(),
            start_time: self.now,
            call_time: self.now,
            resend_time: self.now,
            deadline,
            resume: Box::new(resume),
        };
        self.send_registration(context, call, registration);
    }

    /// Sends `record` once to the registry of the region of `shard`, and ignores the replies.
    pub(crate) fn send_unanswered_registration(
        &mut self,
        context: &mut dyn Context,
        shard: ShardId,
        record: SessionRecord,
    ) {
        let message = Message::RegisterSession { call: CallId(context.generate_random()), record };
        for node in self.list_registry_nodes(context, shard) {
            context.send_message(Address { node, worker: 0 }, &message);
        }
    }

    fn list_registry_nodes(&mut self, context: &mut dyn Context, shard: ShardId) -> NodeList {
        let mut nodes = NodeList::from_iter(self.list_registry_groups(context, shard).into_iter().flatten());
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    pub(crate) fn handle_registry_reply(
        &mut self,
        context: &mut dyn Context,
        store: NodeId,
        call: CallId,
        record: SessionRecord,
        coverage: RecordCoverage,
    ) {
        let Some(mut registration) = self.registry.registrations.remove(&call) else { return };
        if coverage.snapshot_age.is_some_and(|age| age < self.now - registration.call_time) {
            // Another responder may have restarted after its reply, and copied this store before the facts arrived.
            registration.responders.clear();
            registration.call_time = self.now;
            let call = CallId(context.generate_random());
            return self.send_registration(context, call, registration);
        }
        let is_complete = match registration.required_memory {
            RequiredMemory::Nothing => true,
            RequiredMemory::SinceFact { fact, time, allows_eviction } => {
                let age = if allows_eviction { coverage.age.max(coverage.abort_age) } else { coverage.age };
                (record.facts.contains(&fact) && !coverage.has_copied_facts)
                    || (coverage.is_recovered && age >= self.now - time)
            }
            RequiredMemory::Period(period) => coverage.age >= period + (self.now - registration.start_time),
        };
        registration.incomplete_responders.retain(|node| *node != store);
        if is_complete {
            registration.responders.push(store);
        } else {
            registration.incomplete_responders.push(store);
        }
        registration.record.merge_record(record);
        if self.check_majority(context, &registration) {
            return registration.deliver_record(self, context);
        }
        if self.is_required_memory_lost(context, &registration) {
            return (registration.resume)(self, context, Err(RegistryError::Incomplete));
        }
        self.registry.registrations.insert(call, registration);
    }

    /// Returns whether the directory's voters that can still answer are too few to confirm `required_memory`.
    fn is_required_memory_lost(&mut self, context: &mut dyn Context, registration: &Registration) -> bool {
        if registration.incomplete_responders.is_empty() {
            return false;
        }
        let voters = self.list_directory_voters(context, registration.shard.region);
        let incomplete_count = voters.iter().filter(|node| registration.incomplete_responders.contains(node)).count();
        2 * incomplete_count >= voters.len()
    }

    /// Returns whether a majority has answered. That of the directory ends the use of the other groups.
    fn check_majority(&mut self, context: &mut dyn Context, registration: &Registration) -> bool {
        let index = self.list_registry_groups(context, registration.shard).iter().position(|group| {
            2 * group.iter().filter(|node| registration.responders.contains(node)).count() > group.len()
        });
        if index == Some(0) {
            self.registry.silent_regions.remove(&registration.shard.region);
        }
        index.is_some()
    }

    pub(crate) fn resend_registrations(&mut self, context: &mut dyn Context) {
        let is_due = |_: &CallId, registration: &mut Registration| registration.resend_time <= self.now;
        for (call, registration) in self.registry.registrations.extract_if(.., is_due).collect::<Vec<_>>() {
            if self.now - registration.start_time >= DIRECTORY_MAJORITY_TIMEOUT {
                if !registration.incomplete_responders.is_empty() {
                    (registration.resume)(self, context, Err(RegistryError::Incomplete));
                    continue;
                }
                self.registry.silent_regions.insert(registration.shard.region, self.now);
                if self.check_majority(context, &registration) {
                    registration.deliver_record(self, context);
                    continue;
                }
            }
            self.send_registration(context, call, registration);
        }
    }

    fn send_registration(&mut self, context: &mut dyn Context, call: CallId, mut registration: Registration) {
        let is_local = registration.shard.region == self.shared.settings.region;
        let mut regions = self
            .router
            .get_topology()
            .regions
            .iter()
            .filter(|region| is_local || region.id == registration.shard.region);
        let may_answer =
            regions.any(|region| self.router.is_region_reachable(region.id) || self.should_await_restart(region.id));
        if self.now >= registration.deadline || !may_answer {
            return (registration.resume)(self, context, Err(RegistryError::Silent));
        }
        let message = Message::RegisterSession { call, record: registration.request.clone() };
        let nodes = self.list_registry_nodes(context, registration.shard);
        for node in nodes.into_iter().filter(|node| !registration.responders.contains(node)) {
            context.send_message(Address { node, worker: 0 }, &message);
        }
        let delay = (self.now - registration.start_time).clamp(FIRST_RESEND_DELAY, MAX_RESEND_DELAY);
        registration.resend_time = registration.deadline.min(self.now + delay);
        self.registry.registrations.insert(call, registration);
    }

    /// Returns the groups of stores of which a majority can answer for the region of `shard`, its directory's voters first.
    fn list_registry_groups(&mut self, context: &mut dyn Context, shard: ShardId) -> SmallVec<[NodeList; 1]> {
        let region = shard.region;
        let mut groups = smallvec![self.list_directory_voters(context, region)];
        if !self.registry.is_region_silent(region) {
            return groups;
        }
        groups.push(self.router.list_voters(context, shard));
        let topology = self.router.get_topology();
        groups.extend(
            topology.get_region(region).map(|region| region.stores.iter().map(|store| store.get_id()).collect()),
        );
        // Another region has not been sent the facts about the databases of this one.
        if shard == ShardId::for_directory(self.shared.settings.region) {
            let other_regions =
                Vec::from_iter(topology.regions.iter().map(|other| other.id).filter(|id| *id != region));
            groups.extend(other_regions.into_iter().map(|other| self.list_directory_voters(context, other)));
        }
        groups
    }

    fn list_directory_voters(&mut self, context: &mut dyn Context, region: RegionId) -> NodeList {
        let shard = ShardId::for_directory(region);
        // The router's list is current only for the directory that this front polls.
        match self.router.get_region_map(region).and_then(|map| map.get_shard(shard)) {
            Some(record) if region != self.shared.settings.region && !record.voters.is_empty() => record.voters.clone(),
            _ => self.router.list_voters(context, shard),
        }
    }
}
