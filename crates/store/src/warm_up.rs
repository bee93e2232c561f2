//! Makes a shard's successor load the leader's working sets before a planned transfer.
//!
//! The leader sends the keys of its most used sets first, and the successor reads their rows in a job. One batch is in
//! flight per successor, so the successor sets the pace. See `journal/replication/failover-latency.md`.

mod loader;

pub(crate) use loader::HintLoader;

use crate::host::ReplicaHost;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::KeyspaceId;
use std::collections::BTreeMap;
use std::time::Duration;

/// The successor's job takes a few milliseconds for this many sets.
const BATCH_KEYSPACE_COUNT: usize = 16;
/// A successor that is slower than this, or has lost a batch, gets no further one.
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);

struct Pass {
    successor: NodeId,
    start_time: Instant,
    /// The most used one is last.
    remaining_keyspaces: Vec<KeyspaceId>,
    batch_count: usize,
}

struct SentBatch {
    shard: ShardId,
    time: Instant,
}

#[derive(Default)]
pub(crate) struct WarmUps {
    passes: BTreeMap<ShardId, Pass>,
    sent_batches: BTreeMap<NodeId, SentBatch>,
}

impl WarmUps {
    /// Starts or continues to warm `successor`. Returns for how long that has run, or `None` once it has ended.
    pub fn warm_successor(
        &mut self,
        context: &mut dyn Context,
        host: &ReplicaHost,
        shard: ShardId,
        successor: NodeId,
    ) -> Option<Duration> {
        let now = context.get_time();
        if self.passes.get(&shard).is_none_or(|pass| pass.successor != successor) {
            let mut remaining_keyspaces = host.engine.list_used_keyspaces(shard);
            remaining_keyspaces.reverse();
            tracing::info!(%shard, working_set_count = remaining_keyspaces.len(), "warming the successor");
            self.passes.insert(shard, Pass { successor, start_time: now, remaining_keyspaces, batch_count: 0 });
        }
        if let Some(&SentBatch { time, .. }) = self.sent_batches.get(&successor)
            && now - time >= BATCH_TIMEOUT
        {
            self.sent_batches.remove(&successor);
            // A later pass may be for a successor that has restarted since.
            let passes = self.passes.values_mut().filter(|pass| pass.successor == successor && pass.start_time <= time);
            passes.for_each(|pass| pass.remaining_keyspaces.clear());
        }
        if !self.sent_batches.contains_key(&successor) {
            self.send_batch(context, host, successor);
        }
        self.is_running(shard).then(|| now - self.passes[&shard].start_time)
    }

    /// Sends no further batch, until the shard has another successor.
    pub fn end_pass(&mut self, shard: ShardId) {
        self.passes.entry(shard).and_modify(|pass| pass.remaining_keyspaces = Vec::new());
    }

    pub fn cancel_pass(&mut self, shard: ShardId) {
        self.passes.remove(&shard);
    }

    pub fn has_running_pass(&self) -> bool {
        self.passes.keys().any(|shard| self.is_running(*shard))
    }

    /// Returns whether the pass of `shard` has ended with this batch.
    pub fn handle_loaded_batch(
        &mut self,
        context: &mut dyn Context,
        host: &ReplicaHost,
        from: NodeId,
        shard: ShardId,
    ) -> bool {
        if self.sent_batches.get(&from).is_none_or(|batch| batch.shard != shard) {
            return false;
        }
        self.sent_batches.remove(&from);
        self.send_batch(context, host, from);
        !self.is_running(shard)
    }

    fn is_running(&self, shard: ShardId) -> bool {
        self.passes.get(&shard).is_some_and(|pass| {
            !pass.remaining_keyspaces.is_empty()
                || self.sent_batches.get(&pass.successor).is_some_and(|batch| batch.shard == shard)
        })
    }

    /// The shards take turns, so that a timeout leaves only the least used sets of each unloaded.
    fn send_batch(&mut self, context: &mut dyn Context, host: &ReplicaHost, successor: NodeId) {
        let passes = self.passes.iter_mut();
        let passes = passes.filter(|(_, pass)| pass.successor == successor && !pass.remaining_keyspaces.is_empty());
        let Some((&shard, pass)) = passes.min_by_key(|(_, pass)| pass.batch_count) else { return };
        let batch_start = pass.remaining_keyspaces.len().saturating_sub(BATCH_KEYSPACE_COUNT);
        let hints = host.engine.describe_working_sets(shard, &pass.remaining_keyspaces.split_off(batch_start));
        pass.batch_count += 1;
        self.sent_batches.insert(successor, SentBatch { shard, time: context.get_time() });
        host.send_to_peer(context, successor, StoreMessage::WorkingSetHints { shard, hints });
    }
}
