//! Delays a follower's appends from the first entry whose segment it lacks, and fetches those segments.

use super::assembly::Assembler;
use super::send_message;
use crate::host::Host;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::bandwidth::TrafficClass;
use hearthdb_protocol::replication::{Append, GroupMessage, LogPosition, MessageBody, ReplicationMessage};
use hearthdb_protocol::store::SegmentMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{SegmentId, find_named_segment};
use metrics::counter;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Per shard. Further appends are dropped. A leader has less than this in flight, unless it sends entries again.
const MAX_HELD_BYTES: usize = 32 << 20;
/// What an append without entries counts toward that.
const APPEND_OVERHEAD_BYTES: usize = 256;
/// Per shard.
const MAX_FETCH_COUNT: usize = 3;
/// After this long without a piece, the next peer is asked.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Appends are dropped after this long without progress, because their sender may no longer lead.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);

struct Fetch {
    id: SegmentId,
    log_index: u64,
    request_count: usize,
    /// `None` if the next request is due.
    requested_at: Option<Instant>,
    unavailable_nodes: Vec<NodeId>,
}

/// The appends of one leader in one term, in the order of their arrival.
struct HeldAppends {
    leader: NodeId,
    term: u64,
    appends: VecDeque<Append>,
    size_bytes: usize,
    /// The segments that `appends` name and the replica lacks, by number.
    fetches: BTreeMap<u64, Fetch>,
    progress_time: Instant,
}

#[derive(Default)]
pub(super) struct AppendGate(BTreeMap<ShardId, HeldAppends>);

/// Returns each segment that `append` names, with the log index of its entry.
fn iterate_segments(append: &Append) -> impl Iterator<Item = (u64, SegmentId)> {
    let indexed_entries = (append.previous.index + 1..).zip(&append.entries);
    indexed_entries.filter_map(|(index, entry)| Some((index, find_named_segment(&entry.data)?)))
}

fn compute_append_bytes(append: &Append) -> usize {
    APPEND_OVERHEAD_BYTES + append.entries.iter().map(|entry| entry.data.len()).sum::<usize>()
}

/// Returns whether the log may take the entry at `log_index`. The segment then stays for as long as the log needs it.
fn claim_segment(host: &mut Host, shard: ShardId, log_index: u64, id: SegmentId) -> bool {
    let is_applied = host.replicas.get(&shard).map(|replica| log_index <= replica.applied_index);
    is_applied.is_some_and(|is_applied| is_applied || host.engine.claim_segment(shard, id.number, log_index))
        || is_planted(PlantedBug::AppendWithoutSegment)
}

fn deliver_message(context: &mut dyn Context, host: &mut Host, from: NodeId, message: GroupMessage) {
    host.replication.handle_message(context, from, ReplicationMessage { is_bulk: false, messages: vec![message] });
}

impl AppendGate {
    pub fn deliver_batch(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        assembler: &Assembler,
        from: NodeId,
        batch: ReplicationMessage,
    ) {
        let needs_check = |gate: &Self, message: &GroupMessage| {
            matches!(&message.body, MessageBody::Append(append)
                if gate.0.contains_key(&message.shard) || iterate_segments(append).next().is_some())
        };
        if !batch.messages.iter().any(|message| needs_check(self, message)) {
            return host.replication.handle_message(context, from, batch);
        }
        for message in batch.messages {
            let is_checked = needs_check(self, &message);
            match message {
                GroupMessage { shard, term, body: MessageBody::Append(append) } if is_checked => {
                    self.hold_append(context, host, (from, term), shard, append);
                    self.advance_shard(context, host, assembler, shard);
                }
                message => deliver_message(context, host, from, message),
            }
        }
    }

    fn hold_append(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        (leader, term): (NodeId, u64),
        shard: ShardId,
        mut append: Append,
    ) {
        if self.0.get(&shard).is_some_and(|held| held.term < term) {
            self.0.remove(&shard);
        }
        let is_gap = host.replication.get_last_position(shard).is_none_or(|last| last.index < append.previous.index);
        if is_gap && !self.0.contains_key(&shard) {
            // The leader needs the rejection now, and may answer it with a snapshot.
            append.entries.clear();
            return deliver_message(
                context,
                host,
                leader,
                GroupMessage { shard, term, body: MessageBody::Append(append) },
            );
        }
        let held = self.0.entry(shard).or_insert_with(|| HeldAppends {
            leader,
            term,
            appends: VecDeque::new(),
            size_bytes: 0,
            fetches: BTreeMap::new(),
            progress_time: context.get_time(),
        });
        if (leader, term) != (held.leader, held.term) || held.size_bytes >= MAX_HELD_BYTES {
            return;
        }
        for (log_index, id) in iterate_segments(&append) {
            let fetch = Fetch { id, log_index, request_count: 0, requested_at: None, unavailable_nodes: Vec::new() };
            held.fetches.entry(id.number).or_insert(fetch);
        }
        held.size_bytes += compute_append_bytes(&append);
        held.appends.push_back(append);
    }

    /// Delivers the entries before the first missing segment, and asks for the next segments.
    pub fn advance_shard(&mut self, context: &mut dyn Context, host: &mut Host, assembler: &Assembler, shard: ShardId) {
        let Some(held) = self.0.get_mut(&shard) else { return };
        held.deliver_entries(context, host, shard);
        if held.appends.is_empty() || !held.request_segments(context, host, assembler, shard) {
            self.0.remove(&shard);
        }
    }

    pub fn record_unavailable(&mut self, shard: ShardId, number: u64, node: NodeId) {
        if let Some(fetch) = self.0.get_mut(&shard).and_then(|held| held.fetches.get_mut(&number))
            && !fetch.unavailable_nodes.contains(&node)
        {
            fetch.unavailable_nodes.push(node);
            fetch.requested_at = None;
        }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, assembler: &Assembler) {
        let now = context.get_time();
        self.0.retain(|_, held| now - held.progress_time < HOLD_TIMEOUT);
        for shard in Vec::from_iter(self.0.keys().copied()) {
            self.advance_shard(context, host, assembler, shard);
        }
    }
}

impl HeldAppends {
    fn deliver_entries(&mut self, context: &mut dyn Context, host: &mut Host, shard: ShardId) {
        while let Some(append) = self.appends.front_mut() {
            let missing = iterate_segments(append).find(|(index, id)| !claim_segment(host, shard, *index, *id));
            let ready_append = match missing.map(|(index, _)| (index - append.previous.index - 1) as usize) {
                Some(0) => return,
                Some(ready_count) => {
                    let (term, index) =
                        (append.entries[ready_count - 1].term, append.previous.index + ready_count as u64);
                    let previous = std::mem::replace(&mut append.previous, LogPosition { term, index });
                    self.size_bytes += APPEND_OVERHEAD_BYTES;
                    let entries = append.entries.drain(..ready_count).collect();
                    Append { previous, entries, ..*append }
                }
                None => self.appends.pop_front().expect("the queue has a first append"),
            };
            self.size_bytes -= compute_append_bytes(&ready_append);
            self.progress_time = context.get_time();
            let message = GroupMessage { shard, term: self.term, body: MessageBody::Append(ready_append) };
            deliver_message(context, host, self.leader, message);
        }
    }

    /// Returns false if the appends are to be dropped. If no peer has a segment, the leader then sends a snapshot.
    fn request_segments(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        assembler: &Assembler,
        shard: ShardId,
    ) -> bool {
        let Some(status) = host.replication.get_status(shard).filter(|_| host.replicas.contains_key(&shard)) else {
            return false;
        };
        let now = context.get_time();
        host.bandwidth.record_demand(TrafficClass::CatchUp, now);
        self.fetches.retain(|_, fetch| !claim_segment(host, shard, fetch.log_index, fetch.id));
        let others = status.membership.iterate_nodes().filter(|node| ![self.leader, host.address.node].contains(node));
        let peers = Vec::from_iter([self.leader].into_iter().chain(others));
        for fetch in self.fetches.values_mut().take(MAX_FETCH_COUNT) {
            let last_piece_time = assembler.get_last_piece_time(shard, fetch.id);
            self.progress_time = self.progress_time.max(last_piece_time.unwrap_or_default());
            if fetch.requested_at.max(last_piece_time).is_some_and(|time| now - time < FETCH_TIMEOUT)
                || host.engine.is_writing_segment(shard, fetch.id.number)
            {
                continue;
            }
            // Each peer gets one chance after the leader has failed, so that an unreachable one delays no snapshot.
            if fetch.unavailable_nodes.contains(&self.leader) && fetch.request_count >= peers.len() {
                return false;
            }
            let node = peers[fetch.request_count % peers.len()];
            (fetch.request_count, fetch.requested_at) = (fetch.request_count + 1, Some(now));
            counter!("hearthdb_store_segment_requests_total").increment(1);
            send_message(
                context,
                host,
                node,
                shard,
                SegmentMessage::Fetch { id: fetch.id, log_index: fetch.log_index },
            );
        }
        true
    }
}
