//! Reads segments for the replicas that lack them. Each requesting worker limits what it has outstanding.

use super::{BulkJob, send_message};
use crate::host::{JobOwner, ReplicaHost};
use bytes::Bytes;
use hearthdb_base::{Job, JobClass, JobOutput, NodeId, ShardId};
use hearthdb_protocol::store::SegmentMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{ReadError, SegmentId};
use metrics::counter;
use std::collections::VecDeque;

const MAX_READ_COUNT: usize = 2;
/// Further requests are dropped, and their senders repeat them.
const MAX_QUEUED_REQUEST_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FetchRequest {
    pub(super) shard: ShardId,
    pub(super) node: NodeId,
    pub(super) id: SegmentId,
    pub(super) log_index: u64,
}

#[derive(Default)]
pub(super) struct SegmentServer {
    queued_requests: VecDeque<FetchRequest>,
    running_requests: Vec<FetchRequest>,
}

impl SegmentServer {
    pub fn queue_request(&mut self, request: FetchRequest) {
        let is_known = self.queued_requests.contains(&request) || self.running_requests.contains(&request);
        if !is_known && self.queued_requests.len() < MAX_QUEUED_REQUEST_COUNT {
            self.queued_requests.push_back(request);
        }
    }

    pub fn start_reads(&mut self, context: &mut dyn Context, host: &mut ReplicaHost) {
        while let Some(request) = self.queued_requests.pop_front_if(|_| self.running_requests.len() < MAX_READ_COUNT) {
            let FetchRequest { shard, node, id, .. } = request;
            if host.replicas.contains_key(&shard) {
                let job = Job::new(JobClass::Background, host.engine.prepare_segment_read(shard, id));
                host.spawn_job(context, job, JobOwner::Bulk(BulkJob::Read(request)));
                self.running_requests.push(request);
            } else {
                send_message(context, host, node, shard, SegmentMessage::Unavailable { number: id.number });
            }
        }
    }

    pub fn handle_job(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        request: FetchRequest,
        output: JobOutput,
    ) {
        self.running_requests.retain(|other| *other != request);
        let FetchRequest { shard, node, id, log_index } = request;
        match *output.downcast::<Result<Vec<Bytes>, ReadError>>().expect("the job reads a segment") {
            Ok(pieces) => {
                counter!("hearthdb_store_served_segments_total").increment(1);
                host.replication.record_served_segment(node, id.size_bytes);
                send_message(context, host, node, shard, SegmentMessage::Contents { id, pieces });
            }
            Err(ReadError::Corrupt(reason)) => {
                tracing::info!(%shard, log_index, reason, "a replica has requested a segment that is no longer readable");
                counter!("hearthdb_store_unavailable_segments_total").increment(1);
                if host.is_leader(shard) {
                    host.replication.mark_entry_unavailable(shard, log_index);
                }
                send_message(context, host, node, shard, SegmentMessage::Unavailable { number: id.number });
            }
            // The failure is transient, and the replica repeats its request.
            Err(_) => {}
        }
        self.start_reads(context, host);
    }
}
