//! The leader of a region's directory shard: a copy of the catalog's entries that serves without the catalog.
//!
//! # Invariants
//! - Every answer comes from applied state, so a reported sequence number survives the loss of the leader.
//! - A user is returned only if no revocation up to the answer's control sequence has replaced it.
//! - A proof counts the regions of the topology at the directory's own position in the control feed.

mod peers;
mod replicator;
mod state;

use crate::quorum::should_adopt_topology;
use crate::reader::Reader;
use crate::rows::{METADATA_KEY, Table, decode_value, encode_value, read_value};
use crate::startup::{LoadingService, ServiceLoader};
use hearthdb_base::{Instant, JobId, JobOutput, ShardId};
use hearthdb_protocol::catalog::{
    Change, ControlUpdate, DirectoryRequest, DirectoryResponse, EntryKey, Feed, FeedBatch, FeedPush, PerFeed,
    RevocationProof,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService, WritePressure};
use hearthdb_storage::{ReadError, ReadMode, WriteBatch};
use peers::Peers;
use replicator::Replicator;
use state::DirectoryState;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const TOPOLOGY_KEY: &[u8] = b"topology";
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A front that is further behind in the control feed reads its users again.
const MAX_RECENT_CONTROL_BYTES: usize = 4 << 20;
const MAX_GENERATION_AGE: Duration = Duration::from_secs(5);

pub type DirectoryService = LoadingService<DirectoryLoader>;

#[derive(Default)]
pub struct DirectoryLoader;

impl ServiceLoader for DirectoryLoader {
    type StoredState = DirectoryState;

    fn prepare_load(
        context: &mut dyn LeaderContext,
    ) -> impl FnOnce() -> Result<DirectoryState, ReadError> + Send + 'static {
        let metadata = context.get_snapshot(Table::Metadata.get_keyspace());
        move || {
            let mut state: DirectoryState =
                read_value(&*metadata, METADATA_KEY, ReadMode::Blocking)?.unwrap_or_default();
            state.topology = read_value(&*metadata, TOPOLOGY_KEY, ReadMode::Blocking)?.flatten();
            Ok(state)
        }
    }

    fn build_service(&self, context: &mut dyn LeaderContext, state: DirectoryState) -> Box<dyn ShardService> {
        let mut directory = Directory { proposed_state: state.clone(), ..Directory::default() };
        directory.set_applied_state(context, state);
        Box::new(directory)
    }
}

struct Proposal {
    id: ProposalId,
    state: DirectoryState,
    push_callers: Vec<Caller>,
}

#[derive(Default)]
struct Directory {
    applied_state: Arc<DirectoryState>,
    proposed_state: DirectoryState,
    proposals: VecDeque<Proposal>,
    replicators: PerFeed<Replicator>,
    peers: Peers,
    reader: Reader,
    /// The newest proposed batches of the control feed, which fronts poll.
    recent_control_batches: VecDeque<FeedBatch>,
    recent_control_bytes: usize,
    generation: u64,
    generation_expiry_time: Instant,
    next_tick_time: Instant,
}

impl Directory {
    fn set_applied_state(&mut self, context: &mut dyn LeaderContext, state: DirectoryState) {
        if let Some(topology) = &state.topology
            && should_adopt_topology(context.get_topology(), topology)
        {
            context.update_topology(topology);
        }
        self.peers.record_applied_sequence(state.get_sequences().control);
        self.applied_state = Arc::new(state);
    }

    fn answer_lookup(&mut self, context: &mut dyn LeaderContext, caller: Caller, keys: Vec<EntryKey>) {
        let state = self.applied_state.clone();
        let snapshots = PerFeed::from_fn(|feed| context.get_snapshot(state.get_entries_keyspace(feed)));
        self.reader.answer_point_reads(context, caller, move |mode| {
            let entries = keys.iter().map(|key| state.find_entry(&snapshots, key, mode)).collect::<Result<_, _>>()?;
            Ok(Response::Directory(state.build_entries_response(entries)))
        });
    }

    fn get_proof_age(&self, context: &dyn LeaderContext) -> Option<Duration> {
        let topology = self.applied_state.topology.as_ref().filter(|_| self.applied_state.is_exact(Feed::Control))?;
        self.peers.get_proof_age(topology, context.get_shard().region, context.get_time())
    }

    fn build_proof(&self, context: &dyn LeaderContext, front_sequence: u64) -> RevocationProof {
        let reset = || ControlUpdate::Reset(self.applied_state.topology.clone());
        RevocationProof {
            control_sequence: self.applied_state.get_sequences().control,
            age_us: self.get_proof_age(context).map(|age| age.as_micros() as u64),
            update: self.list_control_changes(front_sequence).map_or_else(reset, ControlUpdate::Changes),
            generation: if context.get_time() < self.generation_expiry_time { self.generation } else { 0 },
        }
    }

    /// Returns the applied changes after `sequence`, if all are still in memory.
    fn list_control_changes(&self, mut sequence: u64) -> Option<Vec<Change>> {
        let batches = &self.recent_control_batches;
        let mut changes = Vec::new();
        while sequence < self.applied_state.get_sequences().control {
            let batch = &batches[batches.binary_search_by_key(&sequence, |batch| batch.previous_sequence).ok()?];
            changes.extend(decode_value::<Vec<Change>>(&batch.changes).ok()?);
            sequence = batch.last_sequence;
        }
        Some(changes)
    }

    fn build_sequences_response(&self) -> Response {
        Response::Directory(DirectoryResponse::Sequences(self.applied_state.get_sequences()))
    }

    fn handle_push(&mut self, context: &mut dyn LeaderContext, caller: Caller, mut push: FeedPush) {
        let now = context.get_time();
        if push.generation >= self.generation {
            self.generation = push.generation;
            self.generation_expiry_time = now + MAX_GENERATION_AGE;
        }
        for feed in Feed::ALL {
            let replicator = &mut self.replicators[feed];
            replicator.trim_sequence = replicator.trim_sequence.max(push.trim_sequences[feed]);
            replicator.record_source(ShardId::CATALOG, push.sequences[feed], now);
            replicator.buffer_batches(std::mem::take(&mut push.batches[feed]));
            self.advance_feed(context, feed);
        }
        match self.proposals.back_mut() {
            Some(proposal) => proposal.push_callers.push(caller),
            None => context.send_response(caller, self.build_sequences_response()),
        }
    }

    /// Proposes the batches that have arrived in order, and pulls the missing ones.
    fn advance_feed(&mut self, context: &mut dyn LeaderContext, feed: Feed) {
        let pressure = if feed == Feed::Names { context.get_write_pressure() } else { WritePressure::None };
        while matches!(pressure, WritePressure::None | WritePressure::Elevated)
            && self.proposed_state.feeds[feed].snapshot_load.is_none()
            && let Some(batch) = self.replicators[feed].take_next_batch(self.proposed_state.get_sequences()[feed])
        {
            let is_proposed =
                self.propose_update(context, feed, |state, writes| state.apply_batch(writes, feed, &batch));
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
        feed: Feed,
        update: impl FnOnce(&mut DirectoryState, &mut WriteBatch) -> Result<(), ReadError>,
    ) -> bool {
        let (id, writes) = context.extend_proposal();
        let state = &mut self.proposed_state;
        let previous_topology = state.topology.clone();
        if let Err(error) = update(state, writes) {
            tracing::error!(?feed, %error, "cannot apply the catalog's changes");
            return false;
        }
        state.feeds[feed].log.trim_segments(writes, feed, self.replicators[feed].trim_sequence);
        writes.put(Table::Metadata.get_keyspace(), METADATA_KEY, &encode_value(state));
        if state.topology != previous_topology {
            writes.put(Table::Metadata.get_keyspace(), TOPOLOGY_KEY, &encode_value(&state.topology));
        }
        match self.proposals.back_mut().filter(|proposal| proposal.id == id) {
            Some(proposal) => proposal.state = state.clone(),
            None => self.proposals.push_back(Proposal { id, state: state.clone(), push_callers: Vec::new() }),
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
            DirectoryRequest::Lookup(keys) => self.answer_lookup(context, caller, keys),
            DirectoryRequest::GetProof { control_sequence } => {
                let proof = self.build_proof(context, control_sequence);
                context.send_unconfirmed_response(caller, Response::Directory(DirectoryResponse::Proof(proof)));
            }
            DirectoryRequest::GetSequences => {
                context.send_unconfirmed_response(caller, self.build_sequences_response())
            }
            DirectoryRequest::Push(push) => self.handle_push(context, caller, *push),
            DirectoryRequest::ReadFeed { feed, after_sequence } => {
                self.reader.answer_feed_read(context, caller, feed, after_sequence, state.get_sequences()[feed]);
            }
            DirectoryRequest::ReadSnapshot { feed, start_key } => {
                let entries = context.get_snapshot(state.get_entries_keyspace(feed));
                self.reader.answer_snapshot_read(
                    context,
                    caller,
                    entries,
                    start_key,
                    state.get_snapshot_position(feed),
                );
            }
        }
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, applied_id: ProposalId) {
        while let Some(proposal) = self.proposals.pop_front_if(|proposal| proposal.id <= applied_id) {
            self.set_applied_state(context, proposal.state);
            for caller in proposal.push_callers {
                context.send_response(caller, self.build_sequences_response());
            }
        }
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        let response = if let Ok(Response::Directory(response)) = result { Some(response) } else { None };
        if let Some(feed) = Feed::ALL.into_iter().find(|feed| self.replicators[*feed].owns_call(call)) {
            let min_page_sequence = self.proposed_state.get_min_snapshot_sequence(feed);
            if let Some(page) = self.replicators[feed].finish_pull(response, min_page_sequence) {
                metrics::counter!("hearthdb_directory_snapshot_rows_total").increment(page.rows.len() as u64);
                self.propose_update(context, feed, |state, writes| state.apply_page(writes, feed, page));
            }
            return self.advance_feed(context, feed);
        }
        let sequences =
            if let Some(DirectoryResponse::Sequences(sequences)) = response { Some(sequences) } else { None };
        let region = self.peers.finish_read(call, sequences.map(|sequences| sequences.control));
        self.peers.record_applied_sequence(self.applied_state.get_sequences().control);
        if let Some((region, sequences)) = region.zip(sequences) {
            for feed in Feed::ALL {
                self.replicators[feed].record_source(
                    ShardId::for_directory(region),
                    sequences[feed],
                    context.get_time(),
                );
            }
        }
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        self.reader.handle_job(context, job, output);
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        if context.get_time() >= self.next_tick_time {
            self.next_tick_time = context.get_time() + TICK_INTERVAL;
            self.peers.send_reads(context);
            for feed in Feed::ALL {
                self.replicators[feed].handle_tick();
                self.advance_feed(context, feed);
            }
            self.record_metrics(context);
        }
        context.set_timer(self.next_tick_time);
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        self.proposals
            .into_iter()
            .flat_map(|proposal| proposal.push_callers)
            .chain(self.reader.into_callers())
            .collect()
    }
}
