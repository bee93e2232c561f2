//! Registers facts about sessions, as `hearthdb_protocol::session_registry` describes.
//!
//! A front uses the stores of its own region. While a majority of those is silent it also asks the other regions, so
//! that it can still serve their databases.

use super::FrontWorker;
use super::continuation::Continuation;
use hearthdb_base::{Address, Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::message::{CallId, Message};
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::session_registry::SessionRecord;
use hearthdb_protocol::worker::Context;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_RESEND_DELAY: Duration = Duration::from_millis(50);
const MAX_RESEND_DELAY: Duration = Duration::from_millis(250);
const LOCAL_MAJORITY_TIMEOUT: Duration = Duration::from_millis(400);

struct Registration {
    /// The registered facts, and those of `responders`.
    record: SessionRecord,
    responders: NodeList,
    start_time: Instant,
    resend_time: Instant,
    deadline: Instant,
    resume: Continuation<Option<SessionRecord>>,
}

#[derive(Default)]
pub struct RegistryClient {
    registrations: BTreeMap<CallId, Registration>,
    is_local_majority_silent: bool,
}

impl RegistryClient {
    pub fn is_idle(&self) -> bool {
        self.registrations.is_empty()
    }
}

impl FrontWorker {
    /// `resume` gets all that a majority knows about the session, or `None` if none has answered by `deadline`.
    pub(super) fn register_session(
        &mut self,
        context: &mut dyn Context,
        record: SessionRecord,
        deadline: Instant,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Option<SessionRecord>) + 'static,
    ) {
        let call = CallId(context.generate_random());
        let registration = Registration {
            record,
            responders: NodeList::new(),
            start_time: self.now,
            resend_time: self.now,
            deadline,
            resume: Box::new(resume),
        };
        self.send_registration(context, call, registration);
    }

    pub(super) fn handle_registry_reply(
        &mut self,
        context: &mut dyn Context,
        store: NodeId,
        call: CallId,
        record: SessionRecord,
    ) {
        let Some(mut registration) = self.registry.registrations.remove(&call) else { return };
        registration.record.merge_record(record);
        registration.responders.push(store);
        for region in self.list_registry_regions() {
            let voters = self.router.list_voters(context, ShardId::for_directory(region));
            if 2 * voters.iter().filter(|voter| registration.responders.contains(voter)).count() > voters.len() {
                self.registry.is_local_majority_silent &= region != self.shared.settings.region;
                return (registration.resume)(self, context, Some(registration.record));
            }
        }
        self.registry.registrations.insert(call, registration);
    }

    pub(super) fn resend_registrations(&mut self, context: &mut dyn Context) {
        let is_due = |_: &CallId, registration: &mut Registration| registration.resend_time <= self.now;
        for (call, registration) in self.registry.registrations.extract_if(.., is_due).collect::<Vec<_>>() {
            self.registry.is_local_majority_silent |= self.now - registration.start_time >= LOCAL_MAJORITY_TIMEOUT;
            self.send_registration(context, call, registration);
        }
    }

    fn send_registration(&mut self, context: &mut dyn Context, call: CallId, mut registration: Registration) {
        let mut regions = self.router.get_topology().regions.iter();
        if self.now >= registration.deadline || !regions.any(|region| self.router.is_region_reachable(region.id)) {
            return (registration.resume)(self, context, None);
        }
        let message = Message::RegisterSession { call, record: registration.record.clone() };
        for shard in self.list_registry_regions().into_iter().map(ShardId::for_directory) {
            let voters = self.router.list_voters(context, shard);
            for node in voters.into_iter().filter(|voter| !registration.responders.contains(voter)) {
                context.send_message(Address { node, worker: shard.worker }, &message);
            }
        }
        let delay = (self.now - registration.start_time).clamp(FIRST_RESEND_DELAY, MAX_RESEND_DELAY);
        registration.resend_time = registration.deadline.min(self.now + delay);
        self.registry.registrations.insert(call, registration);
    }

    /// The front's own region is the first.
    fn list_registry_regions(&self) -> SmallVec<[RegionId; 4]> {
        let own_region = self.shared.settings.region;
        let regions = self.router.get_topology().regions.iter().map(|region| region.id);
        let other_regions = regions.filter(|region| self.registry.is_local_majority_silent && *region != own_region);
        std::iter::once(own_region).chain(other_regions).collect()
    }
}
