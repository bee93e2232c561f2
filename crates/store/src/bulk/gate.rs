//! Delays a follower's appends from the first entry whose segment it lacks, and fetches those segments.

use super::{compute_resend_timeout, send_message};
use crate::host::ReplicaHost;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::{Append, GroupMessage, LogPosition, MessageBody, ReplicationMessage};
use hearthdb_protocol::store::SegmentMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{SegmentId, find_named_segment};
use metrics::counter;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Per shard. Further appends are dropped. A leader has less than this in flight, unless it sends entries again.
const MAX_HELD_BYTES: usize = 16 << 20;
/// What an append without entries counts toward that.
const APPEND_OVERHEAD_BYTES: usize = 256;
/// Per worker. A shard's first fetch may exceed it, so that a failed peer delays no other shard.
const MAX_FETCH_COUNT: usize = 4;

struct Fetch {
    id: SegmentId,
    log_index: u64,
    request_count: u32,
    /// The peer that has the outstanding request, and since when. `None` if the next request is due.
    request: Option<(NodeId, Instant)>,
    is_unavailable_at_leader: bool,
}

/// The appends of one leader in one term, in the order of their arrival.
struct HeldAppends {
    leader: NodeId,
    term: u64,
    appends: VecDeque<Append>,
    size_bytes: usize,
    /// The segments that `appends` name and the replica lacks, by log index.
    fetches: BTreeMap<u64, Fetch>,
    last_append_time: Instant,
}

/// Without a further append for this long the held ones are dropped, because their sender may no longer lead.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct AppendGate {
    shards: BTreeMap<ShardId, HeldAppends>,
    /// A link that delivers requested segments has not lost the later ones.
    last_arrival_time: Instant,
}

/// Returns each segment that `append` names, with the log index of its entry.
fn iterate_segments(append: &Append) -> impl Iterator<Item = (u64, SegmentId)> {
    let indexed_entries = (append.previous.index + 1..).zip(&append.entries);
    indexed_entries.filter_map(|(index, entry)| Some((index, find_named_segment(&entry.data)?)))
}

fn compute_append_bytes(append: &Append) -> usize {
    APPEND_OVERHEAD_BYTES + append.entries.iter().map(|entry| entry.data.len()).sum::<usize>()
}

/// Returns whether the log may take the entry at `log_index`. The segment then stays for as long as the log needs it.
fn claim_segment(host: &mut ReplicaHost, shard: ShardId, log_index: u64, id: SegmentId) -> bool {
    let is_applied = host.replicas.get(&shard).map(|replica| log_index <= replica.applied_index);
    is_applied.is_some_and(|is_applied| is_applied || host.engine.claim_segment(shard, id.number, log_index))
        || is_planted(PlantedBug::AppendWithoutSegment)
}

fn deliver_message(context: &mut dyn Context, host: &mut ReplicaHost, from: NodeId, message: GroupMessage) {
    // Replication reads no clock from a bulk batch.
    let batch =
        ReplicationMessage { bootstrap_id: host.bootstrap_id, is_bulk: true, unix_time_ms: 0, messages: vec![message] };
    host.replication.handle_message(context, from, batch);
}

impl AppendGate {
    pub fn deliver_batch(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        from: NodeId,
        mut batch: ReplicationMessage,
    ) {
        let needs_check = |gate: &Self, message: &GroupMessage| {
            matches!(&message.body, MessageBody::Append(append)
                if gate.shards.contains_key(&message.shard) || iterate_segments(append).next().is_some())
        };
        let first_index = batch.messages.iter().position(|message| needs_check(self, message));
        let later_messages = first_index.map_or_else(Vec::new, |index| batch.messages.split_off(index));
        host.replication.handle_message(context, from, batch);
        for message in later_messages {
            let is_checked = needs_check(self, &message);
            match message {
                GroupMessage { shard, term, body: MessageBody::Append(append) } if is_checked => {
                    self.hold_append(context, host, (from, term), shard, append);
                    self.advance_shard(context, host, shard);
                }
                message => deliver_message(context, host, from, message),
            }
        }
    }

    fn hold_append(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        (leader, term): (NodeId, u64),
        shard: ShardId,
        mut append: Append,
    ) {
        if self.shards.get(&shard).is_some_and(|held| held.term < term) {
            self.shards.remove(&shard);
        }
        let is_gap = host.replication.get_last_position(shard).is_none_or(|last| last.index < append.previous.index);
        if is_gap && !self.shards.contains_key(&shard) {
            // The leader needs the rejection now, and may respond to it with a snapshot.
            append.entries.clear();
            let message = GroupMessage { shard, term, body: MessageBody::Append(append) };
            return deliver_message(context, host, leader, message);
        }
        let held = self.shards.entry(shard).or_insert_with(|| HeldAppends {
            leader,
            term,
            appends: VecDeque::new(),
            size_bytes: 0,
            fetches: BTreeMap::new(),
            last_append_time: Instant::default(),
        });
        if (leader, term) != (held.leader, held.term) {
            return;
        }
        held.last_append_time = context.get_time();
        if held.size_bytes < MAX_HELD_BYTES {
            for (log_index, id) in iterate_segments(&append) {
                let fetch = Fetch { id, log_index, request_count: 0, request: None, is_unavailable_at_leader: false };
                held.fetches.entry(log_index).or_insert(fetch);
            }
            held.size_bytes += compute_append_bytes(&append);
            held.appends.push_back(append);
        }
    }

    pub fn advance_shards(&mut self, context: &mut dyn Context, host: &mut ReplicaHost) {
        for shard in Vec::from_iter(self.shards.keys().copied()) {
            self.advance_shard(context, host, shard);
        }
    }

    /// Delivers the entries before the first missing segment, and requests the next segments.
    fn advance_shard(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) {
        let Some(mut held) = self.shards.remove(&shard) else { return };
        held.deliver_entries(context, host, shard);
        if !held.appends.is_empty()
            && context.get_time() - held.last_append_time < HOLD_TIMEOUT
            && self.request_segments(context, host, shard, &mut held)
        {
            self.shards.insert(shard, held);
        }
    }

    /// Returns whether held appends wait for the segment.
    pub fn record_arrival(&mut self, shard: ShardId, id: SegmentId, now: Instant) -> bool {
        let is_awaited = self.shards.get(&shard).is_some_and(|held| held.fetches.values().any(|fetch| fetch.id == id));
        if is_awaited {
            self.last_arrival_time = now;
        }
        is_awaited
    }

    pub fn record_unavailable(&mut self, shard: ShardId, number: u64, node: NodeId) {
        let Some(held) = self.shards.get_mut(&shard) else { return };
        for fetch in held.fetches.values_mut().filter(|fetch| fetch.id.number == number) {
            fetch.is_unavailable_at_leader |= node == held.leader;
            fetch.request.take_if(|(peer, _)| *peer == node);
        }
    }

    pub fn handle_peer_disconnected(&mut self, node: NodeId) {
        for fetch in self.shards.values_mut().flat_map(|held| held.fetches.values_mut()) {
            fetch.request.take_if(|(peer, _)| *peer == node);
        }
    }

    /// Returns false if `held` is to be dropped. If no peer has a segment, the leader then sends a snapshot.
    fn request_segments(
        &self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        shard: ShardId,
        held: &mut HeldAppends,
    ) -> bool {
        let Some(status) = host.replication.get_status(shard).filter(|_| host.replicas.contains_key(&shard)) else {
            return false;
        };
        held.fetches.retain(|_, fetch| !claim_segment(host, shard, fetch.log_index, fetch.id));
        let other_fetches = self.shards.values().flat_map(|other| other.fetches.values().take(MAX_FETCH_COUNT));
        let other_sizes = Vec::from_iter(other_fetches.filter_map(|fetch| fetch.request.map(|_| fetch.id.size_bytes)));
        let max_count = MAX_FETCH_COUNT.saturating_sub(other_sizes.len()).max(1);
        let own_sizes = held.fetches.values().take(MAX_FETCH_COUNT).map(|fetch| fetch.id.size_bytes);
        let outstanding_bytes = own_sizes.chain(other_sizes).sum();
        let others = status.membership.iterate_nodes().filter(|node| ![held.leader, host.address.node].contains(node));
        let (peers, now) = (Vec::from_iter([held.leader].into_iter().chain(others)), context.get_time());
        for fetch in held.fetches.values_mut().take(max_count) {
            let timeout = compute_resend_timeout(outstanding_bytes, fetch.request_count);
            if fetch.request.is_some_and(|(_, time)| now - time.max(self.last_arrival_time) < timeout)
                || host.engine.is_writing_segment(shard, fetch.id.number)
            {
                continue;
            }
            // Each peer gets one request after the leader has failed, so that an unreachable one delays no snapshot.
            if fetch.is_unavailable_at_leader && fetch.request_count as usize >= peers.len() {
                return false;
            }
            let node = peers[fetch.request_count as usize % peers.len()];
            (fetch.request_count, fetch.request) = (fetch.request_count + 1, Some((node, now)));
            counter!("hearthdb_store_requested_segments_total").increment(1);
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

impl HeldAppends {
    fn deliver_entries(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, shard: ShardId) {
        while let Some(append) = self.appends.front_mut() {
            let missing = iterate_segments(append).find(|(index, id)| !claim_segment(host, shard, *index, *id));
            let ready_append = match missing.map(|(index, _)| (index - append.previous.index - 1) as usize) {
                Some(0) => return,
                Some(ready_count) => {
                    self.size_bytes += APPEND_OVERHEAD_BYTES;
                    split_append(append, ready_count)
                }
                None => self.appends.pop_front().expect("the queue has a first append"),
            };
            self.size_bytes -= compute_append_bytes(&ready_append);
            let message = GroupMessage { shard, term: self.term, body: MessageBody::Append(ready_append) };
            deliver_message(context, host, self.leader, message);
        }
    }
}

/// Returns an append with the first `entry_count` entries, and leaves the one that continues it.
fn split_append(append: &mut Append, entry_count: usize) -> Append {
    let first = Append { entries: append.entries.drain(..entry_count).collect(), ..*append };
    let term = first.entries.last().expect("entry_count is positive").term;
    append.previous = LogPosition { term, index: first.previous.index + entry_count as u64 };
    if let Some(membership) = first.entries.iter().rev().find_map(|entry| entry.membership.as_ref()) {
        append.previous_history_id = membership.compute_history_id();
    }
    first
}
