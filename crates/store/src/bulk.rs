//! Replicates the segment files of incoming moves, which the log only names.
//!
//! 1. `upload`: the leader sends a segment to its followers on the bulk channel, and each replica syncs it.
//! 2. The leader proposes the entry that names it.
//! 3. `gate`: a follower that lacks the segment delays that append, and fetches the segment from a peer's `server`.
//!
//! # Invariants
//! - A replica's log gets an entry only after the segment that it names is durable there. So the entry and its data are
//!   on the same quorum, whichever rule forms it. Step 1 only keeps step 3 from delaying commits.
//! - Raft sees nothing but appends that are late, split or lost.

mod budget;
mod gate;
mod server;
mod service_context;
#[cfg(test)]
mod tests;
mod upload;

use crate::host::{ReplicaHost, ServiceId};
use crate::leaders::Leaders;
pub(crate) use budget::BulkWindow;
use bytes::Bytes;
use gate::AppendGate;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId, ShardId};
use hearthdb_protocol::replication::{DiskSpace, ReplicationMessage};
use hearthdb_protocol::store::{SegmentMessage, StoreMessage};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{LogProgress, SegmentId, SegmentWrite};
use server::{FetchRequest, SegmentServer};
use std::time::Duration;
use upload::Uploads;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A segment counts as lost after `MIN_RESEND_TIMEOUT` plus the time that the outstanding bytes take at this rate.
const MIN_BYTES_PER_SECOND: f64 = 2e6;
const MIN_RESEND_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum BulkJob {
    /// `chunk_bytes` have been charged to the `BulkWindow`.
    Encode {
        service: ServiceId,
        chunk_bytes: u64,
    },
    Read(FetchRequest),
}

#[derive(Default)]
pub(crate) struct SegmentReplication {
    uploads: Uploads,
    server: SegmentServer,
    gate: AppendGate,
    next_review_time: Instant,
}

impl SegmentReplication {
    /// Passes `batch` to replication, except for the appends that must wait for a segment.
    pub fn deliver_replication_message(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        from: NodeId,
        batch: ReplicationMessage,
    ) {
        self.gate.deliver_batch(context, host, from, batch);
    }

    pub fn handle_message(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        from: NodeId,
        shard: ShardId,
        message: SegmentMessage,
    ) {
        match message {
            // The log cannot continue without a requested segment, so that one may use the reserve of the disk.
            SegmentMessage::Contents { id, pieces }
                if host.replicas.contains_key(&shard)
                    && (self.gate.record_arrival(shard, id, context.get_time()) || !host.is_disk_full()) =>
            {
                write_segment(host, shard, id, pieces);
            }
            SegmentMessage::Contents { id, .. } => {
                send_message(
                    context,
                    host,
                    from,
                    shard,
                    SegmentMessage::Written { number: id.number, is_stored: false },
                );
            }
            SegmentMessage::Written { number, is_stored } => {
                self.uploads.record_write(shard, number, from, is_stored, context.get_time());
            }
            SegmentMessage::Fetch { id, log_index } => {
                self.server.queue_request(FetchRequest { shard, node: from, id, log_index });
                self.server.start_reads(context, host);
            }
            SegmentMessage::Unavailable { number } => {
                self.gate.record_unavailable(shard, number, from);
                self.gate.advance_shards(context, host);
            }
        }
    }

    pub fn handle_job(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        owner: BulkJob,
        job: JobId,
        output: JobOutput,
    ) {
        match owner {
            BulkJob::Encode { service, chunk_bytes } => {
                self.uploads.queue_upload(service, job, chunk_bytes, output, context.get_time())
            }
            BulkJob::Read(request) => self.server.handle_job(context, host, request, output),
        }
    }

    pub fn handle_peer_disconnected(&mut self, node: NodeId) {
        self.uploads.handle_peer_disconnected(node);
        self.gate.handle_peer_disconnected(node);
    }

    /// Call it after the engine's jobs, and when replication has no unhandled event.
    pub fn handle_writes(&mut self, context: &mut dyn Context, host: &mut ReplicaHost) {
        while let Some(SegmentWrite { shard, number, is_stored }) = host.engine.poll_segment_write() {
            self.uploads.record_write(shard, number, host.address.node, is_stored, context.get_time());
            if let Some(leader) = host.replication.get_leader(shard).filter(|leader| *leader != host.address.node) {
                send_message(context, host, leader, shard, SegmentMessage::Written { number, is_stored });
            }
            self.gate.advance_shards(context, host);
        }
    }

    /// Sends what is due, and reports the finished uploads to their services.
    pub fn advance_uploads(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, leaders: &mut Leaders) {
        self.uploads.flush(context, host, leaders);
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
        if now >= self.next_review_time {
            self.next_review_time = now + REVIEW_INTERVAL;
            review_segments(host);
        }
        self.gate.advance_shards(context, host);
        self.uploads.handle_tick();
    }
}

/// Tells the engine how far each replica's log has come.
fn review_segments(host: &mut ReplicaHost) {
    // Segments that only a lagging replica may need must not stop moves or writes.
    let is_space_low = host.is_disk_full() || host.replication.get_disk_health().space >= DiskSpace::Low;
    for (&shard, replica) in &host.replicas {
        let (Some(last), Some(applied)) =
            (host.replication.get_last_position(shard), host.replication.get_snapshot_metadata(shard))
        else {
            continue;
        };
        let log = LogProgress {
            has_leader: host.replication.get_leader(shard).is_some(),
            last_index: last.index,
            applied_index: replica.applied_index,
            applied_term: applied.position.term,
            replicated_index: if is_space_low { u64::MAX } else { host.replication.get_replicated_index(shard) },
        };
        host.engine.review_segments(shard, log);
    }
}

fn write_segment(host: &mut ReplicaHost, shard: ShardId, id: SegmentId, pieces: Vec<Bytes>) {
    host.replication.record_segment(shard, id.size_bytes);
    host.bulk_window.unwritten_segments.push((shard, id));
    host.engine.write_segment(shard, id, pieces);
}

fn send_message(context: &mut dyn Context, host: &ReplicaHost, node: NodeId, shard: ShardId, message: SegmentMessage) {
    host.send_to_peer(context, node, StoreMessage::Segment { shard, message });
}

fn compute_resend_timeout(outstanding_bytes: u64, send_count: u32) -> Duration {
    let transmission_time = Duration::from_secs_f64(outstanding_bytes as f64 / MIN_BYTES_PER_SECOND);
    MIN_RESEND_TIMEOUT + transmission_time * (1 << send_count.saturating_sub(1).min(4))
}
