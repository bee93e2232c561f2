//! Streams snapshots of led shards to replicas that are empty or lag behind the retained log.
//!
//! Jobs export the chunks. A transfer keeps a window of unacknowledged chunks, and resends them all after a timeout that
//! grows with their size. It outlasts the leadership that started it, because the applied state stays valid. A failed
//! transfer is not resumed: replication requests a new one.

use crate::host::{JobOwner, ReplicaHost};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, JobOutput, NodeId, ShardId};
use hearthdb_protocol::replication::SnapshotMetadata;
use hearthdb_protocol::store::{SnapshotChunk, SnapshotProgress, StoreMessage};
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{ExportChunk, ReadError, ShardExport};
use metrics::counter;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub(crate) const WINDOW_CHUNK_COUNT: u64 = 8;
/// Either side abandons a transfer after this long without a message.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const CHUNK_BYTES: usize = 512 << 10;
const MAX_ACTIVE_TRANSFER_COUNT: usize = 4;
/// Per worker. It leaves disk and network capacity for transactions.
const MAX_BYTES_PER_SECOND: f64 = 128e6;
/// A window of large chunks ends at this size.
const MAX_WINDOW_BYTES: usize = WINDOW_CHUNK_COUNT as usize * CHUNK_BYTES;
/// Per worker. Chunks count as lost only after the time that they take at this rate, which halves with each resend.
const MIN_BYTES_PER_SECOND: f64 = 1e6;
const MAX_RESEND_COUNT: u32 = 16;
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// An import notice is valid for this long.
const NOTICE_LIFETIME: Duration = Duration::from_secs(1);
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
    /// When the window last advanced or was sent again.
    window_time: Instant,
    resend_count: u32,
    keepalive_time: Instant,
    size_bytes: u64,
}

impl Transfer {
    fn get_window_bytes(&self) -> usize {
        self.unacknowledged_chunks.iter().map(|chunk| chunk.data.len()).sum()
    }

    fn is_window_full(&self) -> bool {
        self.unacknowledged_chunks.len() as u64 >= WINDOW_CHUNK_COUNT || self.get_window_bytes() >= MAX_WINDOW_BYTES
    }
}

/// The argument of `ShardExport::export_chunk`.
struct ExportPosition(Option<Bytes>);

#[derive(Default)]
pub(crate) struct SnapshotSender {
    /// Replication requests one snapshot per replica until it has the result, which bounds the queues.
    queued_transfers: VecDeque<(ShardId, NodeId)>,
    active_transfers: Vec<Transfer>,
    failed_transfers: VecDeque<(Instant, ShardId, NodeId)>,
    next_export_time: Instant,
    /// When each replica last reported a running import, from any sender.
    notice_times: BTreeMap<(ShardId, NodeId), Instant>,
}

impl SnapshotSender {
    pub fn queue_transfer(&mut self, shard: ShardId, node: NodeId, now: Instant) {
        // Whatever is still known about this replica belongs to an earlier term or incarnation.
        self.queued_transfers.retain(|queued| *queued != (shard, node));
        self.failed_transfers.retain(|(_, failed_shard, failed_node)| (*failed_shard, *failed_node) != (shard, node));
        if self.notice_times.contains_key(&(shard, node)) {
            // Replication retries after the delay, unless the running import has made that unnecessary.
            return self.failed_transfers.push_back((now, shard, node));
        }
        self.active_transfers.retain(|transfer| (transfer.shard, transfer.node) != (shard, node));
        self.queued_transfers.push_back((shard, node));
    }

    /// For a corrupt replica, which repeats its request, and continues to receive entries.
    pub fn queue_transfer_unless_pending(&mut self, shard: ShardId, node: NodeId, now: Instant) {
        let active = self.active_transfers.iter().map(|transfer| (transfer.shard, transfer.node));
        let failed = self.failed_transfers.iter().map(|(_, shard, node)| (*shard, *node));
        if active.chain(failed).chain(self.queued_transfers.iter().copied()).all(|pending| pending != (shard, node)) {
            self.queue_transfer(shard, node, now);
        }
    }

    pub fn handle_import_notice(
        &mut self,
        host: &mut ReplicaHost,
        shard: ShardId,
        node: NodeId,
        index: u64,
        now: Instant,
    ) {
        self.notice_times.insert((shard, node), now);
        host.replication.hold_log(shard, index);
    }

    /// Returns the shard and the snapshot's log index of each running transfer.
    pub fn iterate_transfers(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.active_transfers.iter().map(|transfer| (transfer.shard, transfer.metadata.position.index))
    }

    /// Starts transfers and export jobs. Returns when the rate limit allows the next job, if one is waiting.
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) -> Option<Instant> {
        host.bulk_window.copy_bytes =
            self.active_transfers.iter().map(Transfer::get_window_bytes).sum::<usize>() as u64;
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
                window_time: now,
                resend_count: 0,
                keepalive_time: now + KEEPALIVE_INTERVAL,
                size_bytes: host.engine.get_shard_size_bytes(shard),
            });
        }
        for transfer in &mut self.active_transfers {
            if transfer.is_window_full() || transfer.next_export.is_none() {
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

    pub fn handle_job(&mut self, context: &mut dyn Context, host: &ReplicaHost, transfer_id: u64, output: JobOutput) {
        let now = context.get_time();
        let Some(transfer) = self.active_transfers.iter_mut().find(|transfer| transfer.id == transfer_id) else {
            return;
        };
        // The engine reports a failed read as corruption.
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
            size_bytes: transfer.size_bytes,
            index: transfer.next_index,
            data,
            is_last: next_position.is_none(),
        };
        host.send_to_peer(context, transfer.node, StoreMessage::SnapshotChunk(Box::new(chunk.clone())));
        if transfer.unacknowledged_chunks.is_empty() {
            (transfer.last_reply_time, transfer.window_time) = (now, now);
        }
        transfer.unacknowledged_chunks.push_back(chunk);
        transfer.next_index += 1;
        transfer.next_export = next_position.map(|position| ExportPosition(Some(position)));
    }

    pub fn handle_reply(&mut self, host: &mut ReplicaHost, transfer_id: u64, progress: SnapshotProgress, now: Instant) {
        let Some(transfer) = self.active_transfers.iter_mut().find(|transfer| transfer.id == transfer_id) else {
            return;
        };
        match progress {
            // A receiver that requests a chunk it has acknowledged has lost the transfer, which then times out.
            SnapshotProgress::Receiving { next_index } => {
                if transfer.unacknowledged_chunks.front().is_some_and(|chunk| chunk.index <= next_index) {
                    transfer.last_reply_time = now;
                    while transfer.unacknowledged_chunks.pop_front_if(|chunk| chunk.index < next_index).is_some() {
                        (transfer.window_time, transfer.resend_count) = (now, 0);
                        host.replication.record_snapshot_progress(transfer.shard, transfer.node);
                    }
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

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
        self.fail_transfers(now, |transfer| {
            let is_awaiting_reply = !transfer.unacknowledged_chunks.is_empty();
            !host.replicas.contains_key(&transfer.shard)
                || transfer.resend_count > MAX_RESEND_COUNT
                || (is_awaiting_reply && now - transfer.last_reply_time >= TRANSFER_TIMEOUT)
        });
        while let Some((_, shard, node)) = self.failed_transfers.pop_front_if(|(time, ..)| now - *time >= FAILURE_DELAY)
        {
            host.replication.finish_snapshot_transfer(shard, node);
        }
        self.notice_times.retain(|_, time| now - *time < NOTICE_LIFETIME);
        let window_bytes: usize = self.active_transfers.iter().map(Transfer::get_window_bytes).sum();
        let transmission_time = Duration::from_secs_f64(window_bytes as f64 / MIN_BYTES_PER_SECOND);
        for transfer in &mut self.active_transfers {
            if now >= transfer.keepalive_time {
                transfer.keepalive_time = now + KEEPALIVE_INTERVAL;
                let keepalive = StoreMessage::SnapshotKeepalive { shard: transfer.shard, transfer_id: transfer.id };
                host.send_to_peer(context, transfer.node, keepalive);
            }
            let timeout = RESEND_INTERVAL + transmission_time * (1 << transfer.resend_count.min(4));
            if transfer.unacknowledged_chunks.is_empty() || now - transfer.window_time < timeout {
                continue;
            }
            (transfer.window_time, transfer.resend_count) = (now, transfer.resend_count + 1);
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
