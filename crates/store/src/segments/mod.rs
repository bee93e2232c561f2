//! Replicates the segment files of incoming moves, which the log only names.
//!
//! 1. `upload`: the leader sends a segment to its live followers on the bulk channel, and each replica syncs it.
//! 2. The leader proposes the entry that names it.
//! 3. `gate`: a follower that lacks the segment delays that append, and fetches the segment from a peer's `server`.
//!
//! # Invariants
//! - A replica's log gets an entry only after the segment that it names is durable there. So the entry and its data are
//!   on the same quorum, and step 1 only keeps step 3 from delaying commits.
//! - Raft sees nothing but appends that are late, split or lost.

mod assembly;
mod gate;
mod server;
mod upload;

use crate::host::Host;
use assembly::Assembler;
use bytes::Bytes;
use gate::AppendGate;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::ReplicationMessage;
use hearthdb_protocol::store::{SegmentMessage, SegmentPiece, StoreMessage};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{LogProgress, SegmentId, SegmentWrite};
use server::SegmentServer;
use std::time::Duration;
pub(crate) use upload::Uploads;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SegmentReplication {
    pub uploads: Uploads,
    pub server: SegmentServer,
    gate: AppendGate,
    assembler: Assembler,
    next_review_time: Instant,
}

impl SegmentReplication {
    /// Passes `batch` to replication, except for the appends that must wait for a segment.
    pub fn deliver_replication_message(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        from: NodeId,
        batch: ReplicationMessage,
    ) {
        self.gate.deliver_batch(context, host, &self.assembler, from, batch);
    }

    pub fn handle_message(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        from: NodeId,
        shard: ShardId,
        message: SegmentMessage,
    ) {
        match message {
            SegmentMessage::Piece(piece) if host.replicas.contains_key(&shard) => {
                let SegmentPiece { id, is_fetched, .. } = *piece;
                match self.assembler.add_piece(shard, *piece, context.get_time()) {
                    // The log cannot go on without a fetched segment, so that one may use the reserve of the disk.
                    Some(_) if host.is_disk_full() && !is_fetched => {
                        send_message(
                            context,
                            host,
                            from,
                            shard,
                            SegmentMessage::Written { number: id.number, is_stored: false },
                        );
                    }
                    Some(pieces) => host.engine.write_segment(shard, id, pieces),
                    None => {}
                }
            }
            SegmentMessage::Piece(_) => {}
            SegmentMessage::Written { number, is_stored } => self.uploads.record_write(shard, number, from, is_stored),
            SegmentMessage::Fetch { id, log_index } => self.server.queue_request(shard, from, id, log_index),
            SegmentMessage::Unavailable { number } => {
                self.gate.record_unavailable(shard, number, from);
                self.gate.advance_shard(context, host, &self.assembler, shard);
            }
        }
    }

    pub fn handle_write(&mut self, context: &mut dyn Context, host: &mut Host, write: SegmentWrite) {
        let SegmentWrite { shard, number, is_stored } = write;
        self.uploads.record_write(shard, number, host.address.node, is_stored);
        if let Some(leader) = host.replication.get_leader(shard).filter(|leader| *leader != host.address.node) {
            send_message(context, host, leader, shard, SegmentMessage::Written { number, is_stored });
        }
        self.gate.advance_shard(context, host, &self.assembler, shard);
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        self.assembler.remove_expired(now);
        self.gate.handle_tick(context, host, &self.assembler);
        self.uploads.handle_tick();
        if now >= self.next_review_time {
            self.next_review_time = now + REVIEW_INTERVAL;
            review_segments(host);
        }
    }
}

/// Tells the engine how far each replica's log has come.
pub(crate) fn review_segments(host: &mut Host) {
    let is_disk_full = host.is_disk_full();
    for (&shard, replica) in &host.replicas {
        let (Some(status), Some(applied)) =
            (host.replication.get_status(shard), host.replication.get_snapshot_metadata(shard))
        else {
            continue;
        };
        let log = LogProgress {
            has_leader: status.leader.is_some(),
            last_index: status.last_index,
            applied_index: replica.applied_index,
            applied_term: applied.position.term,
            replicated_index: if is_disk_full { u64::MAX } else { status.replicated_index },
        };
        host.engine.review_segments(shard, log);
    }
}

fn send_message(context: &mut dyn Context, host: &Host, node: NodeId, shard: ShardId, message: SegmentMessage) {
    host.send_to_peer(context, node, StoreMessage::Segment { shard, message });
}

fn send_pieces(
    context: &mut dyn Context,
    host: &Host,
    (node, shard): (NodeId, ShardId),
    id: SegmentId,
    pieces: &[Bytes],
    is_fetched: bool,
) {
    for (index, data) in pieces.iter().enumerate() {
        let piece =
            SegmentPiece { id, is_fetched, index: index as u32, count: pieces.len() as u32, data: data.clone() };
        send_message(context, host, node, shard, SegmentMessage::Piece(Box::new(piece)));
    }
}

fn count_bytes(pieces: &[Bytes]) -> usize {
    pieces.iter().map(Bytes::len).sum()
}
