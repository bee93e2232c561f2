//! Reads segments for the replicas that lack them, as catch-up traffic.

use super::{count_bytes, send_message, send_pieces};
use crate::host::{Host, JobOwner};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput, NodeId, ShardId};
use hearthdb_protocol::bandwidth::TrafficClass;
use hearthdb_protocol::store::SegmentMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{ReadError, SegmentId};
use metrics::counter;
use std::collections::{BTreeMap, VecDeque};

const MAX_READ_COUNT: usize = 2;
/// Further requests are dropped, and their senders repeat them.
const MAX_QUEUED_REQUEST_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
struct FetchRequest {
    shard: ShardId,
    node: NodeId,
    id: SegmentId,
    log_index: u64,
}

#[derive(Default)]
pub(crate) struct SegmentServer {
    queued_requests: VecDeque<FetchRequest>,
    reads: BTreeMap<JobId, FetchRequest>,
}

impl SegmentServer {
    pub fn queue_request(&mut self, shard: ShardId, node: NodeId, id: SegmentId, log_index: u64) {
        let request = FetchRequest { shard, node, id, log_index };
        let is_known = self.queued_requests.iter().chain(self.reads.values()).any(|other| *other == request);
        if !is_known && self.queued_requests.len() < MAX_QUEUED_REQUEST_COUNT {
            self.queued_requests.push_back(request);
        }
    }

    /// Returns when the bandwidth budget allows the next read, if one is waiting.
    pub fn start_reads(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) -> Option<Instant> {
        while self.reads.len() < MAX_READ_COUNT && !self.queued_requests.is_empty() {
            if let Some(deadline) = host.bandwidth.get_wait_deadline(TrafficClass::CatchUp, now) {
                return Some(deadline);
            }
            let request @ FetchRequest { shard, node, id, .. } = self.queued_requests.pop_front()?;
            if host.replicas.contains_key(&shard) {
                let job = Job::new(JobClass::Background, host.engine.prepare_segment_read(shard, id));
                self.reads.insert(host.spawn_job(context, job, JobOwner::SegmentRead), request);
            } else {
                send_message(context, host, node, shard, SegmentMessage::Unavailable { number: id.number });
            }
        }
        None
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, host: &mut Host, job: JobId, output: JobOutput) {
        let FetchRequest { shard, node, id, log_index } = self.reads.remove(&job).expect("the job is a read");
        match *output.downcast::<Result<Vec<Bytes>, ReadError>>().expect("the job reads a segment") {
            Ok(pieces) => {
                counter!("hearthdb_store_fetched_segments_total").increment(1);
                host.bandwidth.charge_bytes(TrafficClass::CatchUp, count_bytes(&pieces), context.get_time());
                send_pieces(context, host, (node, shard), id, &pieces, true);
            }
            Err(ReadError::Damaged(reason)) => {
                tracing::info!(%shard, log_index, reason, "a replica asked for a segment that is no longer readable");
                counter!("hearthdb_store_unavailable_segments_total").increment(1);
                if host.is_leader(shard) {
                    host.replication.mark_entries_unavailable(shard, log_index);
                }
                send_message(context, host, node, shard, SegmentMessage::Unavailable { number: id.number });
            }
            // The failure is transient, and the replica asks again.
            Err(_) => {}
        }
    }
}
