//! Streams snapshots of led shards to replicas that are empty or lag behind the retained log.
//!
//! A request first waits for the receiver to admit it. Only then is the snapshot taken, so that it is fresh and no
//! waiting request retains files. Jobs export the chunks. A transfer keeps a window of unacknowledged chunks and resends
//! them all after a timeout or a reconnection. It continues if this replica stops leading. If it fails, replication asks
//! for a new one.

use crate::host::{Host, JobOwner};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, JobOutput, NodeId, ShardId};
use hearthdb_protocol::bandwidth::TrafficClass;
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
/// The wait for a lost connection to be replaced, before the window is resent.
const RECONNECTION_DELAY: Duration = Duration::from_millis(300);
pub(crate) const RESEND_INTERVAL: Duration = Duration::from_secs(2);
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// Delays the next attempt after a failed one.
const FAILURE_DELAY: Duration = Duration::from_secs(1);

/// A replica's need for a snapshot that its receiver has not admitted yet.
struct Request {
    transfer_id: u64,
    shard: ShardId,
    node: NodeId,
    send_time: Instant,
    /// `None` while the request is not being sent.
    last_reply_time: Option<Instant>,
}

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
    needed_transfers: Vec<(ShardId, NodeId)>,
    requests: Vec<Request>,
    active_transfers: Vec<Transfer>,
    failed_transfers: VecDeque<(Instant, ShardId, NodeId)>,
}

impl SnapshotSender {
    pub fn queue_transfer(&mut self, shard: ShardId, node: NodeId) {
        self.failed_transfers.retain(|(_, failed_shard, failed_node)| (*failed_shard, *failed_node) != (shard, node));
        // A transfer or a request of an earlier term serves this one too, and reports its result to replication.
        let requests = self.requests.iter().map(|request| (request.shard, request.node));
        let transfers = self.active_transfers.iter().map(|transfer| (transfer.shard, transfer.node));
        if requests.chain(transfers).chain(self.needed_transfers.iter().copied()).all(|known| known != (shard, node)) {
            self.needed_transfers.push((shard, node));
        }
    }

    /// Returns the shard and the snapshot's log index of each running transfer.
    pub fn iterate_transfers(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.active_transfers.iter().map(|transfer| (transfer.shard, transfer.metadata.position.index))
    }

    /// Sends requests and starts export jobs. Returns when there is more to do, if that depends only on the time.
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) -> Option<Instant> {
        let request_time = self.send_requests(context, host, now);
        let is_ready = |transfer: &&mut Transfer| {
            (transfer.unacknowledged_chunks.len() as u64) < WINDOW_CHUNK_COUNT && transfer.next_export.is_some()
        };
        for transfer in self.active_transfers.iter_mut().filter(is_ready) {
            if let Some(deadline) = host.bandwidth.get_wait_deadline(TrafficClass::Rebuild, now) {
                return Some(request_time.map_or(deadline, |time| time.min(deadline)));
            }
            let ExportPosition(position) = transfer.next_export.take().expect("the transfer is ready");
            let export = Arc::clone(&transfer.export);
            let job = Job::new(JobClass::Background, move || export.export_chunk(position, CHUNK_BYTES));
            host.spawn_job(context, job, JobOwner::SnapshotExport { transfer_id: transfer.id });
        }
        request_time
    }

    /// Returns when the next request is due.
    fn send_requests(&mut self, context: &mut dyn Context, host: &Host, now: Instant) -> Option<Instant> {
        for (shard, node) in self.needed_transfers.drain(..) {
            let transfer_id = context.generate_random();
            self.requests.push(Request { transfer_id, shard, node, send_time: now, last_reply_time: None });
        }
        let has_room = self.active_transfers.len() < MAX_ACTIVE_TRANSFER_COUNT;
        for request in self.requests.iter_mut().filter(|request| now >= request.send_time) {
            let Request { transfer_id, shard, node, .. } = *request;
            request.send_time = now + REQUEST_INTERVAL;
            if has_room && host.is_leader(shard) {
                request.last_reply_time.get_or_insert(now);
                let size_bytes = host.engine.get_shard_size_bytes(shard);
                host.send_to_peer(context, node, StoreMessage::SnapshotRequest { shard, transfer_id, size_bytes });
            } else {
                request.last_reply_time = None;
            }
        }
        self.requests.iter().map(|request| request.send_time).min()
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
        host.bandwidth.charge_bytes(TrafficClass::Rebuild, data.len(), now);
        counter!("hearthdb_store_snapshot_sent_bytes_total").increment(data.len() as u64);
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
        if let Some(index) = self.requests.iter().position(|request| request.transfer_id == transfer_id) {
            return self.handle_admission(host, index, progress, now);
        }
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
            // A late answer to the request.
            SnapshotProgress::Queued { .. } => {}
            SnapshotProgress::Rejected => self.fail_transfers(now, |transfer| transfer.id == transfer_id),
        }
    }

    fn handle_admission(&mut self, host: &mut Host, request_index: usize, progress: SnapshotProgress, now: Instant) {
        if let SnapshotProgress::Queued { import_index } = progress {
            let request = &mut self.requests[request_index];
            request.last_reply_time = Some(now);
            return import_index.into_iter().for_each(|index| host.replication.hold_log(request.shard, index));
        }
        let Request { transfer_id, shard, node, .. } = self.requests.remove(request_index);
        match (progress, host.replication.get_snapshot_metadata(shard).filter(|_| host.is_leader(shard))) {
            (SnapshotProgress::Receiving { .. }, Some(metadata)) => {
                tracing::info!(%shard, to = host.get_node_name(node), index = metadata.position.index, "sending a snapshot");
                self.active_transfers.push(Transfer {
                    id: transfer_id,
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
            (SnapshotProgress::Installed, _) => host.replication.finish_snapshot_transfer(shard, node),
            _ => self.failed_transfers.push_back((now, shard, node)),
        }
    }

    pub fn handle_peer_disconnected(&mut self, node: NodeId, now: Instant) {
        for transfer in self.active_transfers.iter_mut().filter(|transfer| transfer.node == node) {
            transfer.resend_time = transfer.resend_time.min(now + RECONNECTION_DELAY);
        }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        self.fail_transfers(now, |transfer| {
            let is_awaiting_reply = !transfer.unacknowledged_chunks.is_empty();
            !host.replicas.contains_key(&transfer.shard)
                || (is_awaiting_reply && now - transfer.last_reply_time >= TRANSFER_TIMEOUT)
        });
        let is_obsolete = |request: &mut Request| {
            !host.is_leader(request.shard) || request.last_reply_time.is_some_and(|time| now - time >= RESEND_INTERVAL)
        };
        self.failed_transfers
            .extend(self.requests.extract_if(.., is_obsolete).map(|request| (now, request.shard, request.node)));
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
