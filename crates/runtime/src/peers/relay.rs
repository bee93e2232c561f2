//! Combines what one iteration sends to several workers of a node into one socket write.
//!
//! A worker has a connection to each remote worker, so in a large region it would write about once per message. Instead,
//! one of those connections, the *carrier*, takes the output of the others as `Frame::Relay`s, and the worker that
//! reads it passes them to its siblings' inboxes. That costs those messages a wait for a second event loop, so it is
//! done only in an iteration with many writes. See `journal/performance/relayed-messages.md`.
//!
//! # Invariants
//! - Only small messages between a front and a store are relayed. A later message of their link may overtake them, which
//!   the protocol allows, but which would make a follower reject appends.
//! - A relayed message is delivered only while its own link has a connection to the process that sent it. If that
//!   connection or the carrier has closed, the sender sees that as it would for a direct message.
//! - So a worker that is shutting down relays nothing: the end of each connection could overtake its last messages.
//! - A node report precedes the messages that depend on it, because a connection with an unsent one takes no part.
//! - The inbox of a stalled worker drops relayed frames above a limit, without a `PeerDisconnected`.

use super::{Connection, Link, LinkKey, Peers};
use crate::frame::{Frame, decode_frame, encode_frame};
use hearthdb_base::Address;
use hearthdb_protocol::message::Channel;
use hearthdb_protocol::worker::Event;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// An iteration that has output for at most this many connections, held ones included, writes to each.
const MAX_DIRECT_WRITE_COUNT: usize = 4;
/// Only a write shows that the peer has closed a connection during a partition, and so drops its relayed messages.
const MAX_CONSECUTIVE_RELAY_COUNT: u8 = 63;

/// Encoded `Frame::Message`s that another worker of this node has received.
pub struct RelayedFrames {
    pub from: Address,
    /// Identifies the process of `from`.
    pub start_id: u64,
    pub frames: Vec<u8>,
}

impl Connection {
    fn can_combine_output(&self) -> bool {
        // The report shows that the remote worker has added the connection.
        self.report.is_some()
            && self.relay_count < MAX_CONSECUTIVE_RELAY_COUNT
            && self.link.channel == Channel::Interactive
            && self.has_only_small_messages()
    }
}

/// Both ends compute the same rank, so they tend to choose one carrier, and TCP acknowledgements travel with replies.
fn get_carrier_rank(local: Address, remote: Address) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one((local.min(remote), local.max(remote))))
}

impl Peers {
    /// Moves the output of each node's pending connections to one of them.
    pub(super) fn combine_output(&mut self) {
        if self.pending_indexes.len() + self.held_indexes.len() <= MAX_DIRECT_WRITE_COUNT {
            return;
        }
        let is_front = self.connector.authenticator.peer_address.is_empty();
        let mut candidates = Vec::with_capacity(self.pending_indexes.len());
        for &index in &self.pending_indexes {
            if let Some(connection) = self.connections.get(index)
                && connection.is_front != is_front
                && connection.can_combine_output()
            {
                let remote = connection.link.address;
                candidates.push((remote.node, get_carrier_rank(self.local_address, remote), index));
            }
        }
        candidates.sort_unstable();
        // A new connection may have the index of one that was closed in this iteration.
        candidates.dedup();
        if candidates.len() + self.held_indexes.len() <= MAX_DIRECT_WRITE_COUNT {
            return;
        }
        let mut relay_count = 0;
        for group in candidates.chunk_by(|left, right| left.0 == right.0) {
            for &(_, _, index) in &group[1..] {
                let (carrier, source) = self.connections.get2_mut(group[0].2, index).expect("candidates exist");
                let (worker, frames) = (source.link.address.worker, source.stream.get_output_buffer());
                encode_frame(&Frame::Relay { worker, frames }, carrier.stream.get_output_buffer())
                    .expect("MAX_SMALL_OUTPUT_BYTES is below the limit of a frame");
                frames.clear();
                (source.message_bytes, source.is_pending) = (0, false);
                source.relay_count += 1;
                relay_count += 1;
            }
        }
        self.metrics.relays.increment(relay_count);
    }

    /// Adds the messages in `relayed` to `deliveries`.
    pub fn handle_relayed_frames(&mut self, RelayedFrames { from, start_id, frames }: RelayedFrames) {
        let key = LinkKey { address: from, channel: Channel::Interactive };
        let index = self.links.get(&key).and_then(Link::get_sending_index);
        let Some(index) = index.filter(|index| self.connections[*index].remote.start_id == start_id) else {
            return self.metrics.dropped_messages.increment(1);
        };
        let connection = &mut self.connections[index];
        connection.unacknowledged_write_time = None;
        let mut remainder = &frames[..];
        while !remainder.is_empty() {
            let Ok(Some(Frame::Message(message))) = decode_frame(&mut remainder) else {
                return self.remove_connection(index, "a relayed frame is not a complete message");
            };
            if !connection.large_messages.absorb_request(&message) {
                self.deliveries.push_event(from.node, Event::Message { from, message });
            }
        }
    }
}
