//! Remembers how this worker's attempts of retryable writes have ended, and reports that to inquiring fronts.
//!
//! A write that succeeds costs no message and no entry: its connection shows its state. Periodic heartbeats let the
//! relays respond for a worker that has become unresponsive.
//!
//! # Invariants
//! - Every switch of databases is reported. It waits only after a heartbeat with `defers_switches`.

use super::coordinator::Environment;
use crate::connection::Connection;
use hearthdb_base::{Address, Instant, RegionId, ShardId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::session_registry::SessionMessage;
use hearthdb_protocol::worker::{ConnectionId, Context};
use hearthdb_protocol::write_inquiry::{
    AttemptState, Inquiry, InquiryMessage, InquiryResponse, NumberUse, WorkerHeartbeat, WriteAttempt,
};
use std::collections::BTreeMap;
use std::time::Duration;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A crash within this time of a write may have lost its reply.
const WATERMARK_DELAY: Duration = Duration::from_millis(500);
/// Another region gets heartbeats for this long after a write to one of its databases.
const REMOTE_HEARTBEAT_DURATION: Duration = Duration::from_secs(2);
/// How long the state of a failed attempt is kept. A retry after that gets an unknown outcome.
const FAILURE_RETENTION: Duration = Duration::from_secs(120);
const MAX_FAILURE_COUNT: usize = 65_536;
/// A heartbeat lists this many of the latest failures at most, and as many running attempts.
const MAX_EXCEPTION_COUNT: usize = 256;
/// Sequential sessions switch their database too, so at most this many switches in an interval cause a heartbeat at once.
const MAX_EARLY_HEARTBEAT_COUNT: u8 = 4;
/// The deferred switches of this many sessions cause a heartbeat at once.
const MAX_SWITCH_COUNT: usize = 512;

pub struct WriteAttempts {
    worker: u64,
    front: u32,
    region: RegionId,
    last_time_us: u64,
    /// The attempts that are `Disconnected` or `Rejected`, by `time_us`, each with the time of its failure.
    failures: BTreeMap<u64, (AttemptState, Instant)>,
    /// The regions that get heartbeats, each with the time of its latest use.
    relay_regions: BTreeMap<RegionId, Instant>,
    next_heartbeat_time: Instant,
    /// The latest unreported switch of each session.
    database_switches: BTreeMap<SessionKey, NumberUse>,
    early_heartbeat_count: u8,
    is_stopping: bool,
}

pub fn build_message(message: InquiryMessage) -> Message {
    Message::Session(SessionMessage::Inquiry(Box::new(message)))
}

pub fn list_relays(environment: &mut Environment<'_>, region: RegionId) -> NodeList {
    let (shard, router) = (ShardId::for_directory(region), &mut *environment.router);
    // The router's list is current only for the directory that this front polls, and the map only while placement runs.
    let mut nodes = router.list_voters(environment.context, shard);
    for &node in
        router.get_region_map(region).and_then(|map| map.get_shard(shard)).iter().flat_map(|record| &record.voters)
    {
        nodes.extend((!nodes.contains(&node)).then_some(node));
    }
    nodes
}

pub fn send_to_relays(environment: &mut Environment<'_>, region: RegionId, message: &Message) {
    for node in list_relays(environment, region) {
        environment.context.send_message(Address { node, worker: ShardId::for_directory(region).worker }, message);
    }
}

impl WriteAttempts {
    pub fn new(region: RegionId, front: u32, context: &mut dyn Context) -> Self {
        Self {
            worker: context.generate_random(),
            front,
            region,
            last_time_us: 0,
            failures: BTreeMap::new(),
            relay_regions: BTreeMap::new(),
            next_heartbeat_time: Instant::default(),
            database_switches: BTreeMap::new(),
            early_heartbeat_count: 0,
            is_stopping: false,
        }
    }

    pub fn create_attempt(&mut self, connection: ConnectionId, now: Instant) -> WriteAttempt {
        self.last_time_us = now.as_micros().max(self.last_time_us + 1);
        WriteAttempt { worker: self.worker, region: self.region, connection: connection.0, time_us: self.last_time_us }
    }

    /// Makes the relays of `region` forward inquiries to this worker.
    pub fn subscribe_region(&mut self, region: RegionId, now: Instant) {
        if self.relay_regions.insert(region, now).is_none() {
            self.next_heartbeat_time = now;
        }
    }

    /// With `is_concurrent`, the previous write is still running. No sequential session causes that, so no limit applies.
    pub fn report_database_switch(&mut self, session: SessionKey, number_use: NumberUse, is_concurrent: bool) {
        self.database_switches.insert(session, number_use);
        if is_concurrent || self.database_switches.len() >= MAX_SWITCH_COUNT {
            self.next_heartbeat_time = Instant::default();
        }
    }

    fn defers_switches(&self) -> bool {
        self.early_heartbeat_count >= MAX_EARLY_HEARTBEAT_COUNT && !self.is_stopping
    }

    /// Called when the latest request of `connection` receives an error, or the connection is closed.
    pub fn record_failure(&mut self, connection: &mut Connection, now: Instant) {
        if let Some(time_us) = connection.last_write_time_us.take() {
            let state = if connection.request.is_some() { AttemptState::Rejected } else { AttemptState::Disconnected };
            self.failures.insert(time_us, (state, now));
            if self.failures.len() > MAX_FAILURE_COUNT {
                self.failures.pop_first();
            }
        }
    }

    /// Reports the state of those of `attempts` that are this worker's.
    pub fn build_inquiry_response(
        &mut self,
        environment: &mut Environment<'_>,
        inquiry: &Inquiry,
        attempts: &[WriteAttempt],
    ) -> InquiryResponse {
        let worker = self.worker;
        let own_attempts = attempts.iter().filter(|attempt| attempt.worker == worker);
        InquiryResponse {
            inquirer: inquiry.inquirer.attempt,
            worker,
            states: own_attempts.map(|attempt| (*attempt, self.find_state(environment, attempt))).collect(),
            number_use: environment.table.find_number_use(inquiry.user, inquiry.session_id),
        }
    }

    /// Returns false if `attempt` is another worker's, or if its client may lack the reply.
    pub fn has_response(&self, environment: &Environment<'_>, attempt: &WriteAttempt) -> bool {
        let connection = environment.connections.get(&ConnectionId(attempt.connection));
        attempt.worker == self.worker
            && connection.is_none_or(|connection| connection.last_write_time_us != Some(attempt.time_us))
            && !self.failures.contains_key(&attempt.time_us)
    }

    fn find_state(&mut self, environment: &mut Environment<'_>, attempt: &WriteAttempt) -> AttemptState {
        let id = ConnectionId(attempt.connection);
        let connection = environment.connections.get_mut(&id);
        if let Some(connection) = connection.filter(|connection| connection.last_write_time_us == Some(attempt.time_us))
        {
            if !environment.context.has_pending_disconnect(id) {
                return AttemptState::Open;
            }
            self.record_failure(connection, environment.now);
        }
        self.failures.get(&attempt.time_us).map_or(AttemptState::Replied, |(state, _)| *state)
    }

    /// Sends a heartbeat at once. A stopping front delivers its replies, so it no longer delays the watermark.
    pub fn announce_stop(&mut self) {
        (self.is_stopping, self.next_heartbeat_time) = (true, Instant::default());
    }

    /// Returns the time of the next heartbeat.
    pub fn flush_heartbeats(&mut self, environment: &mut Environment<'_>) -> Option<Instant> {
        let now = environment.now;
        if self.relay_regions.is_empty() {
            return None;
        }
        let is_due = now >= self.next_heartbeat_time;
        if is_due || (!self.database_switches.is_empty() && !self.defers_switches()) {
            match is_due {
                true => (self.next_heartbeat_time, self.early_heartbeat_count) = (now + HEARTBEAT_INTERVAL, 0),
                false => self.early_heartbeat_count = self.early_heartbeat_count.saturating_add(1),
            }
            while self.failures.first_key_value().is_some_and(|(_, (_, time))| now - *time > FAILURE_RETENTION) {
                self.failures.pop_first();
            }
            let watermark_us = match self.is_stopping {
                true => self.last_time_us.max(now.as_micros()),
                false => now.as_micros().saturating_sub(WATERMARK_DELAY.as_micros() as u64),
            };
            let busy_connections = environment.connections.values().filter(|connection| connection.request.is_some());
            let running = busy_connections.filter_map(|connection| connection.last_write_time_us);
            let running =
                running.filter(|time_us| *time_us <= watermark_us).map(|time_us| (time_us, AttemptState::Unknown));
            let failures = self.failures.iter().rev().map(|(time_us, (state, _))| (*time_us, *state));
            let exceptions = running.take(MAX_EXCEPTION_COUNT).chain(failures.take(MAX_EXCEPTION_COUNT)).collect();
            let heartbeat = WorkerHeartbeat {
                worker: self.worker,
                front: self.front,
                region: self.region,
                watermark_us,
                exceptions,
                database_switches: std::mem::take(&mut self.database_switches).into_iter().collect(),
                defers_switches: self.defers_switches(),
            };
            let message = build_message(InquiryMessage::Heartbeat(heartbeat));
            self.relay_regions.keys().for_each(|region| send_to_relays(environment, *region, &message));
            self.relay_regions.retain(|region, time| *region == self.region || now - *time < REMOTE_HEARTBEAT_DURATION);
        }
        Some(self.next_heartbeat_time)
    }
}
