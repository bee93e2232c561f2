//! Streams snapshots of led shards to replicas that are empty or lag behind the retained log.
//!
//! Jobs export the chunks. A transfer keeps a window of unacknowledged chunks and resends them all after a timeout. A
//! failed transfer is not resumed: replication asks for a new one.

use crate::host::{Host, JobOwner};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, JobOutput, NodeId, ShardId};
use hearthdb_protocol::replication::SnapshotMetadata;
use hearthdb_protocol::store::{SnapshotChunk, SnapshotProgress, StoreMessage};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{ExportChunk, ReadError, ShardExport};
use metrics::counter;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub(crate) const WINDOW_CHUNK_COUNT: u64 = 8;
/// Either side abandons a transfer after this long without a message.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const CHUNK_BYTES: usize = 512 << 10;
const MAX_ACTIVE_TRANSFER_COUNT: usize = 4;
/// Per worker. It leaves disk and network capacity for transactions.
const MAX_BYTES_PER_SECOND: f64 = 128e6;
const RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// Delays the next attempt after a failed one.
const FAILURE_DELAY: Duration = Duration::from_secs(1);

struct Transfer {
    id: u64,
    shard: ShardId,
    node: NodeId,
    metadata: SnapshotMetadata,
    export: Arc<dyn ShardExport>,
    /// `None` while a job exports a chunk, and after the last chunk.
    next_export: Option<ExportPosition>,
    next_index: u64,
    unacknowledged_chunks: VecDeque<SnapshotChunk>,
    last_reply_time: Instant,
    resend_time: Instant,
}

/// The argument of `ShardExport::export_chunk`.
struct ExportPosition(Option<Bytes>);

#[derive(Default)]
pub(crate) struct SnapshotSender {
    /// Replication asks once per replica until it is told the result, which bounds the queues.
    queued_transfers: VecDeque<(ShardId, NodeId)>,
    active_transfers: Vec<Transfer>,
    failed_transfers: VecDeque<(Instant, ShardId, NodeId)>,
    next_export_time: Instant,
}

impl SnapshotSender {
    pub fn queue_transfer(&mut self, shard: ShardId, node: NodeId) {
        // Whatever is still known about this replica belongs to an earlier term or incarnation.
        self.queued_transfers.retain(|queued| *queued != (shard, node));
        self.active_transfers.retain(|transfer| (transfer.shard, transfer.node) != (shard, node));
        self.failed_transfers.retain(|(_, failed_shard, failed_node)| (*failed_shard, *failed_node) != (shard, node));
        self.queued_transfers.push_back((shard, node));
    }

    /// Returns the shard and the snapshot's log index of each running transfer.
    pub fn iterate_transfers(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.active_transfers.iter().map(|transfer| (transfer.shard, transfer.metadata.position.index))
    }

    /// Starts transfers and export jobs. Returns when the rate limit allows the next job, if one is waiting.
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) -> Option<Instant> {
        while self.active_transfers.len() < MAX_ACTIVE_TRANSFER_COUNT
            && let Some((shard, node)) = self.queued_transfers.pop_front()
        {
            let Some(metadata) = host.replication.get_snapshot_metadata(shard).filter(|_| host.is_leader(shard)) else {
                host.replication.finish_snapshot_transfer(shard, node);
                continue;
            };
            tracing::info!(%shard, to = host.get_node_name(node), index = metadata.position.index, "sending a snapshot");
            self.active_transfers.push(Transfer {
                id: context.generate_random(),
                shard,
                node,
                metadata,
                export: host.engine.export_shard(shard),
                next_export: Some(ExportPosition(None)),
                next_index: 0,
                unacknowledged_chunks: VecDeque::new(),
                last_reply_time: now,
                resend_time: now + RESEND_INTERVAL,
            });
        }
        for transfer in &mut self.active_transfers {
            if transfer.unacknowledged_chunks.len() as u64 >= WINDOW_CHUNK_COUNT || transfer.next_export.is_none() {
                continue;
            }
            let Some(ExportPosition(position)) = transfer.next_export.take_if(|_| now >= self.next_export_time) else {
                return Some(self.next_export_time);
            };
            let export = Arc::clone(&transfer.export);
            let job = Job::new(JobClass::Background, move || export.export_chunk(position, CHUNK_BYTES));
            host.spawn_job(context, job, JobOwner::SnapshotExport { transfer_id: transfer.id });
        }
        None
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, host: &Host, transfer_id: u64, output: JobOutput) {
        let now = context.get_time();
        let Some(transfer) = self.active_transfers.iter_mut().find(|transfer| transfer.id == transfer_id) else {
            return;
        };
        // The engine reports a failed read as damage.
        let Ok(ExportChunk { data, next_position }) =
            *output.downcast::<Result<ExportChunk, ReadError>>().expect("the job exports a chunk")
        else {
            return self.fail_transfers(now, |transfer| transfer.id == transfer_id);
        };
        counter!("hearthdb_store_snapshot_sent_bytes_total").increment(data.len() as u64);
        let transmission_time = Duration::from_secs_f64(data.len() as f64 / MAX_BYTES_PER_SECOND);
        self.next_export_time = (self.next_export_time + transmission_time).max(now);
        let chunk = SnapshotChunk {
            shard: transfer.shard,
            transfer_id,
            metadata: transfer.metadata.clone(),
            index: transfer.next_index,
            data,
            is_last: next_position.is_none(),
        };
        host.send_to_peer(context, transfer.node, StoreMessage::SnapshotChunk(Box::new(chunk.clone())));
        if transfer.unacknowledged_chunks.is_empty() {
            (transfer.last_reply_time, transfer.resend_time) = (now, now + RESEND_INTERVAL);
        }
        transfer.unacknowledged_chunks.push_back(chunk);
        transfer.next_index += 1;
        transfer.next_export = next_position.map(|position| ExportPosition(Some(position)));
    }

    pub fn handle_reply(&mut self, host: &mut Host, transfer_id: u64, progress: SnapshotProgress, now: Instant) {
        let Some(transfer) = self.active_transfers.iter_mut().find(|transfer| transfer.id == transfer_id) else {
            return;
        };
        match progress {
            // A receiver that asks for a chunk it has acknowledged has lost the transfer, which then times out.
            SnapshotProgress::Receiving { next_index } => {
                if transfer.unacknowledged_chunks.front().is_some_and(|chunk| chunk.index <= next_index) {
                    transfer.unacknowledged_chunks.retain(|chunk| chunk.index >= next_index);
                    (transfer.last_reply_time, transfer.resend_time) = (now, now + RESEND_INTERVAL);
                }
            }
            SnapshotProgress::Installed => {
                host.replication.finish_snapshot_transfer(transfer.shard, transfer.node);
                self.active_transfers.retain(|transfer| transfer.id != transfer_id);
            }
            SnapshotProgress::Rejected => self.fail_transfers(now, |transfer| transfer.id == transfer_id),
        }
    }

    pub fn handle_peer_disconnected(&mut self, node: NodeId, now: Instant) {
        self.fail_transfers(now, |transfer| transfer.node == node);
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        self.fail_transfers(now, |transfer| {
            let is_awaiting_reply = !transfer.unacknowledged_chunks.is_empty();
            !host.is_leader(transfer.shard) || (is_awaiting_reply && now - transfer.last_reply_time >= TRANSFER_TIMEOUT)
        });
        while let Some((_, shard, node)) = self.failed_transfers.pop_front_if(|(time, ..)| now - *time >= FAILURE_DELAY)
        {
            host.replication.finish_snapshot_transfer(shard, node);
        }
        for transfer in self.active_transfers.iter_mut().filter(|transfer| now >= transfer.resend_time) {
            transfer.resend_time = now + RESEND_INTERVAL;
            for chunk in &transfer.unacknowledged_chunks {
                host.send_to_peer(context, transfer.node, StoreMessage::SnapshotChunk(Box::new(chunk.clone())));
            }
        }
    }

    fn fail_transfers(&mut self, now: Instant, has_failed: impl Fn(&Transfer) -> bool) {
        for transfer in self.active_transfers.extract_if(.., |transfer| has_failed(transfer)) {
            tracing::warn!(shard = %transfer.shard, sent_chunk_count = transfer.next_index, "snapshot transfer failed");
            self.failed_transfers.push_back((now, transfer.shard, transfer.node));
        }
    }
}
