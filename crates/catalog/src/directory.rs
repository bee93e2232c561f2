//! The leader of a region's directory shard: a copy of the catalog's entries that serves without the catalog.
//!
//! # Invariants
//! - Every response comes from applied state, so a reported sequence number survives the loss of the leader.
//! - A user is returned only if no revocation up to the response's control sequence has replaced it.
//! - A proof counts the regions of the topology at the directory's own position in the control feed.
//! - Every change that the directory holds is one of its history. It enters a newer history only if that continues its
//!   changes, or by discarding them after the catalog has merged them.
//! - A group that placement has replaced can elect a leader again once all its stores restart. So until placement has
//!   confirmed the leader, the directory acknowledges no revocation, and serves no lookup and supports no proof before
//!   it has caught up with the catalog.
//! - A directory that started empty may replace one that acknowledged revocations. It counts toward no proof, its own or
//!   a peer's, until a push has told it the catalog's control sequence.

mod peers;
mod replicator;

use crate::quorum::{get_last_override_term, should_adopt_topology};
use crate::reader::Reader;
use crate::replica::Replica;
use crate::rows::{
    AWAITING_FIRST_PUSH_KEY, HISTORY_KEY, Layout, METADATA_KEY, TOPOLOGY_KEY, Table, decode_value, encode_value,
    read_value,
};
use crate::startup::{LoadingService, ServiceLoader};
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, JobId, JobOutput, ShardId};
use hearthdb_protocol::catalog::{
    CatalogClock, Change, ControlUpdate, DirectoryPosition, DirectoryRequest, DirectoryResponse, EntryKey, Feed,
    FeedBatch, FeedPush, History, HistoryClaim, HistoryTag, PerFeed, RevocationProof,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService, WritePressure};
use hearthdb_storage::{ReadError, ReadMode, WriteBatch};
use peers::Peers;
use replicator::Replicator;
use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A front that is further behind in the control feed reads its users again.
const MAX_RECENT_CONTROL_BYTES: usize = 4 << 20;
/// A proof ends with the change that reaches this size, so that it arrives in time at a front in another region.
const MAX_PROOF_CHANGE_BYTES: usize = 64 << 10;
const MAX_LARGE_PROOF_CALLER_COUNT: usize = 256;
const MAX_CLOCK_AGE: Duration = Duration::from_secs(5);
/// Beyond this the oldest lookup is discarded, and its caller times out.
const MAX_HELD_LOOKUP_COUNT: usize = 1024;
/// Leaves the front time for the directory's own response, if the other region has just failed.
const FORWARDED_LOOKUP_TIMEOUT: Duration = Duration::from_millis(1500);

pub type DirectoryService = LoadingService<DirectoryLoader>;

#[derive(Default)]
pub struct DirectoryLoader;

impl ServiceLoader for DirectoryLoader {
    type StoredState = Replica;

    fn prepare_load(
        &self,
        context: &mut dyn LeaderContext,
    ) -> impl FnOnce() -> Result<Replica, ReadError> + Send + 'static {
        let metadata = context.get_snapshot(Table::Metadata.get_keyspace());
        move || {
            let stored_state: Option<Replica> = read_value(&*metadata, METADATA_KEY, ReadMode::Blocking)?;
            let is_empty = stored_state.is_none();
            let mut state = stored_state.unwrap_or_default();
            state.is_awaiting_first_push =
                read_value(&*metadata, AWAITING_FIRST_PUSH_KEY, ReadMode::Blocking)?.unwrap_or(is_empty);
            state.topology = read_value(&*metadata, TOPOLOGY_KEY, ReadMode::Blocking)?.flatten();
            state.history = Arc::new(read_value(&*metadata, HISTORY_KEY, ReadMode::Blocking)?.unwrap_or_default());
            Ok(state)
        }
    }

    fn build_service(&self, context: &mut dyn LeaderContext, state: Replica) -> Box<dyn ShardService> {
        let mut directory = Directory { proposed_state: state.clone(), ..Directory::default() };
        directory.set_applied_state(context, state);
        Box::new(directory)
    }
}

struct Proposal {
    id: ProposalId,
    state: Replica,
    /// The callers of pushes and claims, which are served from `state` once it is applied.
    callers: Vec<(Caller, Report)>,
}

#[derive(Clone, Copy)]
enum Report {
    Position { receiver_number: u64 },
    Claim,
}

#[derive(Default)]
struct Directory {
    applied_state: Arc<Replica>,
    proposed_state: Replica,
    proposals: VecDeque<Proposal>,
    replicators: PerFeed<Replicator>,
    peers: Peers,
    reader: Reader,
    /// The newest proposed batches of the control feed, which fronts poll.
    recent_control_batches: VecDeque<FeedBatch>,
    recent_control_bytes: usize,
    /// The last polls that got `MAX_PROOF_CHANGE_BYTES` or more. A response to their resends would occupy a slow link again.
    large_proof_callers: VecDeque<Caller>,
    clock: CatalogClock,
    clock_expiry_time: Instant,
    /// The catalog's history number and control sequence in its first push to this leader in that history.
    first_catalog_position: Option<(u64, u64)>,
    /// The callers, history numbers and keys of the lookups that wait while the directory may be outdated.
    held_lookups: VecDeque<(Caller, u64, Vec<EntryKey>)>,
    /// The same for those that another region serves, because a full disk has stopped the names feed.
    forwarded_lookups: BTreeMap<CallId, (Caller, u64, Vec<EntryKey>)>,
    next_tick_time: Instant,
}

impl Directory {
    fn set_applied_state(&mut self, context: &mut dyn LeaderContext, state: Replica) {
        if let Some(topology) = &state.topology
            && should_adopt_topology(context.get_topology(), topology)
        {
            context.update_topology(topology);
        }
        if state.history.get_number() != self.applied_state.history.get_number() {
            self.peers.discard_unreached_reports();
        }
        self.peers.record_applied_sequence(state.get_sequences().control);
        self.applied_state = Arc::new(state);
    }

    /// Forwards the lookup if the directory has no space for names that another region or the catalog holds.
    fn handle_lookup(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        history_number: u64,
        keys: Vec<EntryKey>,
    ) {
        let names_sequence = self.applied_state.get_sequences().names;
        if let Some(source) = self.replicators.names.find_newest_source(names_sequence, context.get_time())
            && context.get_write_pressure() == WritePressure::DiskFull
            && self.forwarded_lookups.len() < MAX_HELD_LOOKUP_COUNT
        {
            let request = Request::Directory(DirectoryRequest::Lookup { history_number, keys: keys.clone() });
            let call = context.start_call(source, request, FORWARDED_LOOKUP_TIMEOUT);
            self.forwarded_lookups.insert(call, (caller, history_number, keys));
        } else {
            self.respond_to_lookup(context, caller, history_number, keys);
        }
    }

    fn respond_to_lookup(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        history_number: u64,
        keys: Vec<EntryKey>,
    ) {
        if self.may_be_outdated(context) {
            if self.held_lookups.len() >= MAX_HELD_LOOKUP_COUNT {
                self.held_lookups.pop_front();
            }
            return self.held_lookups.push_back((caller, history_number, keys));
        }
        let state = self.applied_state.clone();
        let snapshots = PerFeed::from_fn(|feed| context.get_snapshot(state.get_entries_keyspace(feed)));
        self.reader.serve_point_reads(context, caller, move |mode| {
            let entries = keys.iter().map(|key| state.find_entry(&snapshots, key, mode)).collect::<Result<_, _>>()?;
            Ok(Response::Directory(state.build_entries_response(history_number, entries)))
        });
    }

    /// Returns whether the directory may have lost changes that it has confirmed, and does not know up to where.
    fn is_unverified(&self, context: &dyn LeaderContext) -> bool {
        self.applied_state.verified_override_term < get_last_override_term(context)
    }

    /// Returns whether the directory may lack revocations that only its replacement has acknowledged.
    fn may_be_outdated(&self, context: &dyn LeaderContext) -> bool {
        let state = &self.applied_state;
        let is_reached =
            |(number, sequence)| number == state.history.get_number() && sequence <= state.get_sequences().control;
        !context.is_confirmed_by_placement() && !self.first_catalog_position.is_some_and(is_reached)
    }

    fn get_proof_age(&self, context: &dyn LeaderContext) -> Option<Duration> {
        if self.is_unverified(context) || self.may_be_outdated(context) {
            return None;
        }
        let topology = self.applied_state.topology.as_ref().filter(|_| self.applied_state.is_exact(Feed::Control))?;
        let local_region = (!self.applied_state.is_awaiting_first_push).then(|| context.get_shard().region);
        self.peers.get_proof_age(topology, local_region, context.get_time())
    }

    fn build_proof(&self, context: &dyn LeaderContext, history_number: u64, front_sequence: u64) -> RevocationProof {
        let applied_sequence = self.applied_state.get_sequences().control;
        let (update, control_sequence) = match self.list_control_changes(front_sequence) {
            Some((changes, sequence)) => (ControlUpdate::Changes(changes), sequence.min(applied_sequence)),
            None => (ControlUpdate::Reset(self.applied_state.topology.clone()), applied_sequence),
        };
        let age = self.get_proof_age(context).filter(|_| control_sequence == applied_sequence);
        RevocationProof {
            history: HistoryTag::new(&self.applied_state.history, history_number),
            control_sequence,
            age_us: age.map(|age| age.as_micros() as u64),
            update,
            clock: if context.get_time() < self.clock_expiry_time { self.clock } else { CatalogClock::default() },
            majority_time_ms: context.get_expiry_time_ms(),
        }
    }

    /// Returns the next applied changes after `sequence` and the number of the last one, if they are still in memory.
    fn list_control_changes(&self, mut sequence: u64) -> Option<(Vec<Change>, u64)> {
        let batches = &self.recent_control_batches;
        let (mut changes, mut encoded_changes) = (Vec::new(), Vec::new());
        while sequence < self.applied_state.get_sequences().control {
            let batch = batches.get(batches.partition_point(|batch| batch.last_sequence <= sequence))?;
            let seen_count = sequence.checked_sub(batch.previous_sequence)? as usize;
            for change in decode_value::<Vec<Change>>(&batch.changes).ok()?.into_iter().skip(seen_count) {
                if encoded_changes.len() >= MAX_PROOF_CHANGE_BYTES {
                    return Some((changes, sequence));
                }
                change.write(&mut encoded_changes);
                changes.push(change);
                sequence += 1;
            }
            sequence = batch.last_sequence;
        }
        Some((changes, sequence))
    }

    fn build_report(&self, context: &dyn LeaderContext, report: Report) -> Response {
        Response::Directory(match report {
            Report::Position { receiver_number } => {
                let is_unconfirmed = !context.is_confirmed_by_placement();
                DirectoryResponse::Position(self.applied_state.build_position(receiver_number, is_unconfirmed))
            }
            Report::Claim => {
                DirectoryResponse::Claim(Box::new(self.applied_state.build_claim_report(self.is_unverified(context))))
            }
        })
    }

    fn report_when_applied(&mut self, context: &mut dyn LeaderContext, caller: Caller, report: Report) {
        match self.proposals.back_mut() {
            Some(proposal) => proposal.callers.push((caller, report)),
            None => context.send_response(caller, self.build_report(context, report)),
        }
    }

    fn handle_claim(&mut self, context: &mut dyn LeaderContext, caller: Caller, claim: HistoryClaim) {
        // The response follows a proposal in any case, which shows that this leader has not been replaced.
        self.propose_update(context, |state, _| {
            if claim.number > state.promise.number {
                state.promise = claim;
            }
            Ok(())
        });
        self.report_when_applied(context, caller, Report::Claim);
    }

    /// Enters `history`, which is newer. With a `required_sequence`, it first discards all changes, and proves nothing
    /// until it has the control feed up to that number again.
    fn enter_history(
        &mut self,
        context: &mut dyn LeaderContext,
        history: &Arc<History>,
        required_sequence: Option<u64>,
    ) {
        self.replicators = PerFeed::default();
        self.propose_update(context, |state, writes| {
            if let Some(sequence) = required_sequence {
                state.discard_entries(writes);
                state.require_control_sequence(sequence);
            }
            if state.promise.number < history.get_number() {
                state.promise = HistoryClaim { number: history.get_number(), nonce: 0 };
            }
            state.history = history.clone();
            Ok(())
        });
    }

    /// Enters the history of `tag` if it is newer and continues the directory's changes.
    fn follow_history(&mut self, context: &mut dyn LeaderContext, tag: &HistoryTag) {
        let state = &self.proposed_state;
        if let Some(history) = tag.get_history_after(state.history.get_number())
            && (history.continues(&state.history, state.get_highest_sequences())
                || is_planted(PlantedBug::NoHistoryCheck))
        {
            self.enter_history(context, history, None);
        }
    }

    fn handle_push(&mut self, context: &mut dyn LeaderContext, caller: Caller, mut push: FeedPush) {
        if self.proposed_state.history.conflicts_with(&push.history) {
            return self.report_when_applied(context, caller, Report::Position { receiver_number: 0 });
        }
        self.follow_history(context, &push.history);
        let (own_number, own_sequences) =
            (self.proposed_state.history.get_number(), self.proposed_state.get_sequences());
        if let Some(history) = push.history.get_history_after(own_number)
            && push.merged_position == Some((own_number, own_sequences))
        {
            tracing::warn!(?own_sequences, "the directory has diverged from the catalog, and loads all entries again");
            (self.recent_control_batches, self.recent_control_bytes) = Default::default();
            self.enter_history(context, history, Some(push.sequences.control));
        }
        if push.history.number == self.proposed_state.history.get_number() {
            let (now, override_term) = (context.get_time(), get_last_override_term(context));
            if self.proposed_state.verified_override_term < override_term || self.proposed_state.is_awaiting_first_push
            {
                self.propose_update(context, |state, _| {
                    state.verified_override_term = override_term;
                    state.is_awaiting_first_push = false;
                    state.require_control_sequence(push.sequences.control);
                    Ok(())
                });
            }
            if self.first_catalog_position.is_none_or(|(number, _)| number != push.history.number) {
                self.first_catalog_position = Some((push.history.number, push.sequences.control));
            }
            if push.clock >= self.clock {
                (self.clock, self.clock_expiry_time) = (push.clock, now + MAX_CLOCK_AGE);
            }
            for feed in Feed::ALL {
                let replicator = &mut self.replicators[feed];
                replicator.trim_sequence = replicator.trim_sequence.max(push.trim_sequences[feed]);
                replicator.record_source(ShardId::CATALOG, push.sequences[feed], now);
                replicator.buffer_batches(std::mem::take(&mut push.batches[feed]));
                self.advance_feed(context, feed);
            }
        }
        self.report_when_applied(context, caller, Report::Position { receiver_number: push.history.number });
    }

    fn handle_peer_position(
        &mut self,
        context: &mut dyn LeaderContext,
        call: CallId,
        position: Option<DirectoryPosition>,
    ) {
        let position = position.filter(|position| !self.proposed_state.history.conflicts_with(&position.history));
        let start = self.applied_state.history.start;
        let control_sequence = position.as_ref().filter(|position| !position.is_unconfirmed).and_then(|position| {
            match position.history.number.cmp(&start.number) {
                Ordering::Less => Some(position.highest_sequences.control.min(start.sequences.control)),
                Ordering::Equal => Some(position.highest_sequences.control),
                Ordering::Greater => None,
            }
        });
        let region = self.peers.finish_read(call, control_sequence);
        self.peers.record_applied_sequence(self.applied_state.get_sequences().control);
        let Some((region, position)) = region.zip(position) else { return };
        self.follow_history(context, &position.history);
        if position.history.number == self.proposed_state.history.get_number() {
            for feed in Feed::ALL {
                let shard = ShardId::for_directory(region);
                self.replicators[feed].record_source(shard, position.sequences[feed], context.get_time());
            }
        }
    }

    /// Proposes the batches that have arrived in order, and pulls the missing ones.
    fn advance_feed(&mut self, context: &mut dyn LeaderContext, feed: Feed) {
        let pressure = if feed == Feed::Names { context.get_write_pressure() } else { WritePressure::None };
        while pressure < WritePressure::Throttled
            && self.proposed_state.feeds[feed].snapshot_load.is_none()
            && let Some(batch) = self.replicators[feed].take_next_batch(self.proposed_state.get_sequences()[feed])
        {
            let is_proposed = self.propose_update(context, |state, writes| state.apply_batch(writes, feed, &batch));
            if is_proposed && feed == Feed::Control {
                self.recent_control_bytes += batch.changes.len();
                self.recent_control_batches.push_back(batch);
            }
        }
        while self.recent_control_bytes > MAX_RECENT_CONTROL_BYTES
            && let Some(batch) = self.recent_control_batches.pop_front()
        {
            self.recent_control_bytes -= batch.changes.len();
        }
        if pressure == WritePressure::None {
            self.replicators[feed].start_pull(context, feed, &self.proposed_state);
        }
    }

    /// Proposes the writes of `update` together with the resulting state. Returns false if `update` fails.
    fn propose_update(
        &mut self,
        context: &mut dyn LeaderContext,
        update: impl FnOnce(&mut Replica, &mut WriteBatch) -> Result<(), ReadError>,
    ) -> bool {
        let (id, writes) = context.extend_proposal();
        let state = &mut self.proposed_state;
        let (previous_topology, previous_number) = (state.topology.clone(), state.history.get_number());
        let was_awaiting_first_push = state.is_awaiting_first_push;
        if let Err(error) = update(state, writes) {
            tracing::error!(%error, "cannot apply the catalog's changes");
            return false;
        }
        for feed in Feed::ALL {
            state.feeds[feed].log.trim_segments(writes, feed, self.replicators[feed].trim_sequence);
        }
        if state.history.get_number() != previous_number {
            writes.put(Table::Metadata.get_keyspace(), HISTORY_KEY, &encode_value(&*state.history));
        }
        writes.put(Table::Metadata.get_keyspace(), METADATA_KEY, &encode_value(state));
        if state.is_awaiting_first_push {
            writes.put(Table::Metadata.get_keyspace(), AWAITING_FIRST_PUSH_KEY, &encode_value(&true));
        } else if was_awaiting_first_push {
            writes.delete(Table::Metadata.get_keyspace(), AWAITING_FIRST_PUSH_KEY);
        }
        if state.topology != previous_topology {
            writes.put(Table::Metadata.get_keyspace(), TOPOLOGY_KEY, &encode_value(&state.topology));
        }
        match self.proposals.back_mut().filter(|proposal| proposal.id == id) {
            Some(proposal) => proposal.state = state.clone(),
            None => self.proposals.push_back(Proposal { id, state: state.clone(), callers: Vec::new() }),
        }
        true
    }

    fn record_metrics(&self, context: &dyn LeaderContext) {
        for (feed, label) in [(Feed::Control, "control"), (Feed::Names, "names")] {
            let sequence = self.applied_state.get_sequences()[feed];
            let lag = self.replicators[feed].get_highest_known_sequence().saturating_sub(sequence);
            metrics::gauge!("hearthdb_directory_lag_changes", "feed" => label).set(lag as f64);
        }
        let age_seconds = self.get_proof_age(context).map_or(f64::INFINITY, |age| age.as_secs_f64());
        metrics::gauge!("hearthdb_directory_proof_age_seconds").set(age_seconds);
    }
}

impl ShardService for Directory {
    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        let Request::Directory(request) = request else { return };
        let state = &self.applied_state;
        match request {
            DirectoryRequest::Lookup { history_number, keys } => {
                self.handle_lookup(context, caller, history_number, keys)
            }
            DirectoryRequest::GetProof { .. } if self.large_proof_callers.contains(&caller) => {}
            DirectoryRequest::GetProof { history_number, control_sequence } => {
                let proof = self.build_proof(context, history_number, control_sequence);
                if matches!(&proof.update, ControlUpdate::Changes(changes) if !changes.is_empty() && encode_value(changes).len() >= MAX_PROOF_CHANGE_BYTES)
                {
                    self.large_proof_callers.push_front(caller);
                    self.large_proof_callers.truncate(MAX_LARGE_PROOF_CALLER_COUNT);
                }
                context.send_unconfirmed_response(caller, Response::Directory(DirectoryResponse::Proof(proof)));
            }
            DirectoryRequest::GetPosition { history_number } => {
                // A peer can copy from an unconfirmed directory, but counts it toward no proof.
                let is_unconfirmed =
                    state.is_awaiting_first_push || self.is_unverified(context) || self.may_be_outdated(context);
                let position = state.build_position(history_number, is_unconfirmed);
                context.send_unconfirmed_response(caller, Response::Directory(DirectoryResponse::Position(position)));
            }
            DirectoryRequest::Push(push) => self.handle_push(context, caller, *push),
            DirectoryRequest::ClaimHistory(claim) => self.handle_claim(context, caller, claim),
            DirectoryRequest::ReadFeed { history_number, .. }
            | DirectoryRequest::ReadSnapshot { history_number, .. }
                if history_number != state.history.get_number() =>
            {
                context.send_response(caller, Response::Directory(DirectoryResponse::OtherHistory));
            }
            DirectoryRequest::ReadFeed { feed, after_sequence, .. } => {
                self.reader.serve_feed_read(context, caller, feed, after_sequence, &state.feeds[feed].log);
            }
            DirectoryRequest::ReadSnapshot { feed, start_key, .. } => {
                let entries = context.get_snapshot(state.get_entries_keyspace(feed));
                self.reader.serve_snapshot_read(context, caller, entries, start_key, state.get_snapshot_position(feed));
            }
        }
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, applied_id: ProposalId) {
        while let Some(proposal) = self.proposals.pop_front_if(|proposal| proposal.id <= applied_id) {
            self.set_applied_state(context, proposal.state);
            for (caller, report) in proposal.callers {
                context.send_response(caller, self.build_report(context, report));
            }
        }
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        let response = if let Ok(Response::Directory(response)) = result { Some(response) } else { None };
        if let Some((caller, history_number, keys)) = self.forwarded_lookups.remove(&call) {
            return match response {
                // The source has confirmed its own term.
                Some(entries @ DirectoryResponse::Entries { .. }) => {
                    context.send_response(caller, Response::Directory(entries))
                }
                _ => self.respond_to_lookup(context, caller, history_number, keys),
            };
        }
        if let Some(feed) = Feed::ALL.into_iter().find(|feed| self.replicators[*feed].owns_call(call)) {
            let min_page_sequence = self.proposed_state.get_min_snapshot_sequence(feed);
            if let Some(page) = self.replicators[feed].finish_pull(context.get_time(), response, min_page_sequence) {
                metrics::counter!("hearthdb_directory_snapshot_rows_total").increment(page.rows.len() as u64);
                self.propose_update(context, |state, writes| state.apply_page(writes, feed, page));
            }
            return self.advance_feed(context, feed);
        }
        let position = if let Some(DirectoryResponse::Position(position)) = response { Some(position) } else { None };
        self.handle_peer_position(context, call, position);
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        self.reader.handle_job(context, job, output);
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        if context.get_time() >= self.next_tick_time {
            self.next_tick_time = context.get_time() + TICK_INTERVAL;
            self.peers.send_reads(context, self.applied_state.history.get_number());
            for feed in Feed::ALL {
                self.replicators[feed].handle_tick();
                self.advance_feed(context, feed);
            }
            for (caller, history_number, keys) in std::mem::take(&mut self.held_lookups) {
                self.respond_to_lookup(context, caller, history_number, keys);
            }
            self.record_metrics(context);
        }
        context.set_timer(self.next_tick_time);
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        self.proposals
            .into_iter()
            .flat_map(|proposal| proposal.callers)
            .map(|(caller, _)| caller)
            .chain(self.reader.into_callers())
            .chain(self.held_lookups.into_iter().chain(self.forwarded_lookups.into_values()).map(|(caller, ..)| caller))
            .collect()
    }
}
