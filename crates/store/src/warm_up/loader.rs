//! The successor's part of a warm-up: loads the batches of all leaders in turn, with pauses between them.

use crate::host::{JobOwner, ReplicaHost};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobClass, NodeId, ShardId};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use std::collections::VecDeque;
use std::time::Duration;

/// A pause lasts this many times as long as the job before it. A job that never paused took CPU time from the workers.
const SERVING_PAUSE_MULTIPLE: u32 = 2;
/// A job that has waited for the disk or a CPU has not used that time.
const MAX_PAUSE: Duration = Duration::from_millis(50);

struct Batch {
    leader: NodeId,
    shard: ShardId,
    hints: Bytes,
}

#[derive(Default)]
pub(crate) struct HintLoader {
    /// At most one per leader.
    queue: VecDeque<Batch>,
    /// With the start of its job.
    running_batch: Option<(Batch, Instant)>,
    pause_end_time: Instant,
}

impl HintLoader {
    pub fn add_batch(&mut self, leader: NodeId, shard: ShardId, hints: Bytes) {
        self.queue.retain(|batch| batch.leader != leader);
        self.queue.push_back(Batch { leader, shard, hints });
    }

    /// Starts the next job if it is due. Returns when to call again, unless a message or a job must come first.
    #[inline]
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) -> Option<Instant> {
        while !self.queue.is_empty() && self.running_batch.is_none() {
            if now < self.pause_end_time {
                return Some(self.pause_end_time);
            }
            if let Some(batch) = self.queue.pop_front().filter(|batch| host.replicas.contains_key(&batch.shard)) {
                start_job(context, host, &batch);
                self.running_batch = Some((batch, now));
            }
        }
        None
    }

    pub fn handle_job(&mut self, context: &mut dyn Context, host: &ReplicaHost) {
        let (batch, start_time) = self.running_batch.take().expect("the job has a batch");
        let now = context.get_time();
        let is_serving = host.replicas.keys().any(|shard| shard.is_data() && host.is_leader(*shard));
        // A worker without leaders has CPU time to spare, and its peers carry its load until it is warm.
        let pause_multiple = if is_serving { SERVING_PAUSE_MULTIPLE } else { 0 };
        self.pause_end_time = now + MAX_PAUSE.min((now - start_time) * pause_multiple);
        host.send_to_peer(context, batch.leader, StoreMessage::WorkingSetsLoaded { shard: batch.shard });
    }
}

fn start_job(context: &mut dyn Context, host: &mut ReplicaHost, &Batch { shard, ref hints, .. }: &Batch) {
    let load = host.engine.prepare_working_sets(shard, hints, hearthdb_transaction::build_excerpt);
    // A background job would queue behind checkpoints, which take seconds.
    let job = Job::new(JobClass::Query, move || {
        if let Err(error) = load() {
            tracing::warn!(%shard, %error, "cannot decode the leader's hints for working sets");
        }
    });
    host.spawn_job(context, job, JobOwner::HintLoader);
}
