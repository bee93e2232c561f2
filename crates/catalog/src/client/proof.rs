//! Polls a directory for the control feed, and for proof that the front knows every acknowledged revocation.
//!
//! A proof's age runs from the time when the poll was sent, so a pause or a delayed response only makes it older.

use super::StartCall;
use super::caches::Caches;
use super::lookups::Lookups;
use crate::pull_timeout::PullTimeout;
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::{CatalogClock, ControlUpdate, DirectoryRequest, DirectoryResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use std::collections::BTreeMap;
use std::time::Duration;

/// A front serves only while its proof is younger than this.
pub const MAX_PROOF_AGE: Duration = Duration::from_secs(8);
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOCAL_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a proof from the local directory, the front also polls the other regions.
pub const LOCAL_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_GENERATION_AGE: Duration = Duration::from_secs(5);

struct Poll {
    call: CallId,
    region: RegionId,
    send_time: Instant,
}

pub struct ProofTracker {
    pub expiry_time: Instant,
    local_region: RegionId,
    lookup_region: RegionId,
    /// `None` until the first poll.
    failover_time: Option<Instant>,
    next_poll_time: Instant,
    /// At most one for each region.
    polls: Vec<Poll>,
    /// One change can take longer than `LOCAL_POLL_TIMEOUT` on the link from another region.
    remote_timeouts: BTreeMap<RegionId, PullTimeout>,
    clock: CatalogClock,
    /// The highest position in a reply to a command.
    reply_position: u64,
    generation_expiry_time: Instant,
    /// The latest known `RevocationProof::majority_time_ms`, and its arrival.
    majority_time: Option<(i64, Instant)>,
}

impl ProofTracker {
    pub fn new(local_region: RegionId) -> Self {
        Self {
            expiry_time: Instant::default(),
            local_region,
            lookup_region: local_region,
            failover_time: None,
            next_poll_time: Instant::default(),
            polls: Vec::new(),
            remote_timeouts: BTreeMap::new(),
            clock: CatalogClock::default(),
            reply_position: 0,
            generation_expiry_time: Instant::default(),
            majority_time: None,
        }
    }

    /// Returns the local directory, or another one while the local one does not respond.
    pub fn get_directory(&self) -> ShardId {
        ShardId::for_directory(self.lookup_region)
    }

    /// Returns the catalog's generation, or 0 if the known one may be about to expire.
    pub fn get_generation(&self, now: Instant) -> u64 {
        if now < self.generation_expiry_time { self.clock.generation } else { 0 }
    }

    /// Returns 0 before the first reading. A reading advances only for `MAX_PROOF_AGE`, so that no drift accumulates.
    pub fn get_majority_time_ms(&self, now: Instant) -> i64 {
        let Some((time_ms, arrival_time)) = self.majority_time else { return 0 };
        time_ms.saturating_add((now - arrival_time).min(MAX_PROOF_AGE).as_millis() as i64)
    }

    pub fn get_position(&self) -> u64 {
        self.clock.position.max(self.reply_position)
    }

    pub fn record_position(&mut self, position: u64) {
        self.reply_position = self.reply_position.max(position);
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.polls.iter().any(|poll| poll.call == call)
    }

    pub fn flush(&mut self, now: Instant, caches: &Caches, start_call: &mut StartCall<'_>) -> Instant {
        if now < self.next_poll_time {
            return self.next_poll_time;
        }
        let should_poll_all = now >= *self.failover_time.get_or_insert(now + LOCAL_DIRECTORY_TIMEOUT);
        let other_regions = caches.topology.regions.iter().map(|region| region.id).filter(|_| should_poll_all);
        for region in other_regions.chain([self.local_region]) {
            if self.polls.iter().all(|poll| poll.region != region) {
                let (history_number, control_sequence) = (caches.history.get_number(), caches.control_sequence);
                let request = DirectoryRequest::GetProof { history_number, control_sequence };
                let timeout = match region == self.local_region {
                    true => LOCAL_POLL_TIMEOUT,
                    false => self.remote_timeouts.entry(region).or_default().start_call(now),
                };
                let call = start_call(ShardId::for_directory(region), Request::Directory(request), timeout);
                self.polls.push(Poll { call, region, send_time: now });
            }
        }
        self.next_poll_time = now + POLL_INTERVAL;
        self.next_poll_time
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        call: CallId,
        response: Option<Response>,
        caches: &mut Caches,
        lookups: &mut Lookups,
    ) {
        let Some(poll_index) = self.polls.iter().position(|poll| poll.call == call) else { return };
        let poll = self.polls.swap_remove(poll_index);
        self.remote_timeouts.entry(poll.region).and_modify(|timeout| timeout.finish_call(now, response.is_some()));
        let Some(Response::Directory(DirectoryResponse::Proof(proof))) = response else { return };
        if proof.majority_time_ms > 0 {
            self.majority_time = Some((proof.majority_time_ms, now));
        }
        if proof.history.number != caches.history.get_number() {
            return;
        }

        let unseen_count = proof.control_sequence.saturating_sub(caches.control_sequence) as usize;
        match proof.update {
            _ if unseen_count == 0 => {}
            ControlUpdate::Changes(changes) => {
                let Some(seen_count) = changes.len().checked_sub(unseen_count) else { return };
                for change in changes.into_iter().skip(seen_count) {
                    lookups.invalidate_batches(caches.control_sequence + 1, |key| *key == change.key);
                    caches.apply_change(change);
                }
                if proof.age_us.is_none() {
                    // The directory may have further changes, which did not fit.
                    self.next_poll_time = now;
                }
            }
            ControlUpdate::Reset(topology) => {
                lookups.invalidate_batches(proof.control_sequence, |_| true);
                lookups.revalidate_entries(caches.skip_changes(proof.control_sequence));
                if let Some(topology) = topology {
                    caches.merge_topology(topology);
                }
            }
        }
        if proof.clock >= self.clock {
            self.clock = proof.clock;
            self.generation_expiry_time = poll.send_time + MAX_GENERATION_AGE;
        }

        let Some(age) = proof.age_us.map(Duration::from_micros) else { return };
        if !lookups.is_revalidating() {
            self.expiry_time = self.expiry_time.max(poll.send_time + MAX_PROOF_AGE.saturating_sub(age));
        }
        if poll.region == self.local_region {
            self.failover_time = Some(poll.send_time + LOCAL_DIRECTORY_TIMEOUT.saturating_sub(age));
            self.lookup_region = poll.region;
        } else if self.failover_time <= Some(poll.send_time) && age < LOCAL_DIRECTORY_TIMEOUT {
            self.lookup_region = poll.region;
        }
    }
}
