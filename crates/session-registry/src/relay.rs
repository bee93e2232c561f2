//! Passes inquiries between fronts, as `hearthdb_protocol::write_inquiry` describes.

use crate::generations::Generations;
use hearthdb_base::{Address, Instant, RegionId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::session_registry::SessionMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_protocol::write_inquiry::{
    AttemptState, Inquirer, Inquiry, InquiryMessage, NumberUse, RelayReport, WorkerHeartbeat, WriteAttempt,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// Heartbeats and inquirers are kept for as long as the outcome records that refer to them.
const RETENTION: Duration = Duration::from_mins(SESSION_TIMEOUT_MINUTES);
/// A worker without a heartbeat in this time gets no broadcast.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies to the subjects and to the database switches separately.
const MAX_ENTRY_COUNT: usize = 50_000;
/// Bounds a client that repeats one write indefinitely. The oldest inquirer is discarded.
const MAX_INQUIRER_COUNT: usize = 8;

struct Subscriber {
    address: Address,
    heartbeat: WorkerHeartbeat,
    heartbeat_time: Instant,
}

pub struct Relay {
    region: RegionId,
    /// By `WriteAttempt::worker`.
    subscribers: BTreeMap<u64, Subscriber>,
    /// By `Inquiry::subject`.
    inquirers: Generations<WriteAttempt, Vec<Inquirer>>,
    database_switches: Generations<SessionKey, NumberUse>,
}

fn send_message(context: &mut dyn Context, to: Address, message: InquiryMessage) {
    context.send_message(to, &Message::Session(SessionMessage::Inquiry(Box::new(message))));
}

impl Relay {
    pub fn new(region: RegionId, now: Instant) -> Self {
        Self {
            region,
            subscribers: BTreeMap::new(),
            inquirers: Generations::new(now),
            database_switches: Generations::new(now),
        }
    }

    pub fn handle_message(&mut self, context: &mut dyn Context, from: Address, message: InquiryMessage) {
        match message {
            InquiryMessage::Heartbeat(mut heartbeat) => {
                for (session, number_use) in std::mem::take(&mut heartbeat.database_switches) {
                    let known_use = self.database_switches.use_or_insert_entry(session, || number_use);
                    *known_use = std::cmp::max_by_key(*known_use, number_use, |number_use| number_use.number);
                }
                let known = self.subscribers.get(&heartbeat.worker);
                if known.is_none_or(|known| known.heartbeat.watermark_us <= heartbeat.watermark_us) {
                    let subscriber = Subscriber { address: from, heartbeat, heartbeat_time: context.get_time() };
                    self.subscribers.insert(subscriber.heartbeat.worker, subscriber);
                }
            }
            InquiryMessage::Inquiry(inquiry) => self.forward_inquiry(context, from, inquiry),
            InquiryMessage::Response { recipient, .. } => send_message(context, recipient, message),
            InquiryMessage::Report(_) | InquiryMessage::Forwarded { .. } => {}
        }
    }

    pub fn expire_entries(&mut self, now: Instant) {
        self.subscribers.retain(|_, subscriber| now - subscriber.heartbeat_time < RETENTION);
        self.inquirers.expire_entries(now, RETENTION, MAX_ENTRY_COUNT);
        self.database_switches.expire_entries(now, RETENTION, MAX_ENTRY_COUNT);
    }

    fn forward_inquiry(&mut self, context: &mut dyn Context, sender: Address, inquiry: Inquiry) {
        let (Inquiry { inquirer, subject, .. }, now) = (inquiry, context.get_time());
        let mut other_inquirers = self.inquirers.peek_entry(subject).cloned().unwrap_or_default();
        if (inquirer.is_replay || inquiry.is_broadcast) && !other_inquirers.contains(&inquirer) {
            let inquirers = self.inquirers.use_or_insert_entry(subject, Vec::new);
            inquirers.drain(..inquirers.len().saturating_sub(MAX_INQUIRER_COUNT - 1));
            inquirers.push(inquirer);
        }
        other_inquirers.retain(|other| *other != inquirer);

        // The workers of a front share its session table, so a broadcast needs one of them.
        let is_subscribed = |subscriber: &&Subscriber| {
            subscriber.heartbeat.region == self.region && now - subscriber.heartbeat_time < SUBSCRIPTION_TIMEOUT
        };
        let broadcast_workers = inquiry.is_broadcast.then(|| {
            let subscribers = self.subscribers.values().filter(is_subscribed);
            let fronts = subscribers.map(|subscriber| (subscriber.address.node, subscriber.heartbeat.worker));
            Vec::from_iter(BTreeMap::from_iter(fronts).into_values())
        });
        let replays = other_inquirers.iter().filter(|other| other.is_replay).map(|other| other.attempt);
        let attempts = Vec::from_iter(replays.chain([subject]));
        let mut workers = broadcast_workers.clone().unwrap_or_default();
        workers.extend(attempts.iter().map(|attempt| attempt.worker));
        workers.sort_unstable();
        workers.dedup();

        let subject_state = self.find_reported_state(subject);
        let report = RelayReport {
            inquirer: inquirer.attempt,
            region: self.region,
            subject,
            subject_state,
            number_use: self.database_switches.peek_entry(inquiry.id.session).copied(),
            defers_switches: self.defers_switches(subject),
            other_inquirers,
            broadcast_workers,
        };
        send_message(context, sender, InquiryMessage::Report(report));
        for subscriber in workers.iter().filter_map(|worker| self.subscribers.get(worker)) {
            let message = InquiryMessage::Forwarded { sender, inquiry, attempts: attempts.clone() };
            send_message(context, subscriber.address, message);
        }
    }

    fn defers_switches(&self, attempt: WriteAttempt) -> bool {
        let Some(subscriber) = self.subscribers.get(&attempt.worker) else { return false };
        let mut heartbeats = self.subscribers.values().map(|other| &other.heartbeat);
        heartbeats.any(|heartbeat| heartbeat.front == subscriber.heartbeat.front && heartbeat.defers_switches)
    }

    fn find_reported_state(&self, attempt: WriteAttempt) -> AttemptState {
        let Some(Subscriber { heartbeat, .. }) = self.subscribers.get(&attempt.worker) else {
            return AttemptState::Unknown;
        };
        match heartbeat.exceptions.iter().find(|(time_us, _)| *time_us == attempt.time_us) {
            Some((_, state)) => *state,
            None if attempt.time_us <= heartbeat.watermark_us => AttemptState::Open,
            None => AttemptState::Unknown,
        }
    }
}
