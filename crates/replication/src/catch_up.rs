//! Sends lagging followers the entries that are no longer in memory.
//!
//! The groups' entries are interleaved in the shared log, so one sequential read serves all groups that a peer lags
//! in. Each peer has one read at a time, and a window of unacknowledged entries that grows with its rate. That bounds the
//! memory, and the queue on a slow link. The rate has no other limit, because until the peer has caught up, its groups
//! tolerate one failure fewer.

use crate::group::Groups;
use crate::log::{FrameNumber, Record};
use crate::shared_state::SharedGroupState;
use hearthdb_base::file_system::is_transient_error;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId};
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

const MAX_CONCURRENT_READS: usize = 4;
/// How much larger the window may grow while commits wait for the end of the catch-up.
const BLOCKING_WINDOW_FACTOR: u64 = 4;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(80);

struct Read {
    node: NodeId,
    last_frame: FrameNumber,
}

/// The sum over the groups in which a peer lags.
#[derive(Default)]
struct PeerState {
    in_flight_bytes: u64,
    has_long_syncs: bool,
    blocks_commits: bool,
    first_frame: Option<FrameNumber>,
}

#[derive(Default)]
pub struct CatchUpReader {
    reads: BTreeMap<JobId, Read>,
    next_read_time: Instant,
}

impl CatchUpReader {
    pub fn owns_job(&self, job: JobId) -> bool {
        self.reads.contains_key(&job)
    }

    /// Returns the time at which to call again, if a failed read delays the next.
    pub fn start_reads(
        &mut self,
        context: &mut dyn Context,
        shared: &mut SharedGroupState,
        groups: &Groups,
    ) -> Option<Instant> {
        if shared.now < self.next_read_time {
            return Some(self.next_read_time);
        }
        shared.is_catch_up_requested = false;
        let mut peers = BTreeMap::<NodeId, PeerState>::new();
        for catch_up in groups.values().flat_map(|group| group.list_catch_ups(shared)) {
            let peer = peers.entry(catch_up.node).or_default();
            peer.in_flight_bytes += catch_up.in_flight_bytes;
            peer.has_long_syncs |= catch_up.has_long_syncs;
            peer.blocks_commits |= catch_up.blocks_commits;
            // An entry in a later frame is being written. The next heartbeat requests the read once more.
            let frame = catch_up.next_frame.filter(|frame| *frame <= shared.log.get_durable_frame());
            peer.first_frame = peer.first_frame.into_iter().chain(frame).min();
        }
        for (node, peer) in peers {
            // Long syncs make the round trip exceed the period over which the pacer measures.
            let max_bytes = shared.config.max_in_flight_bytes;
            let window_bytes = shared.catch_up_pacer.get_recent_bytes(node).clamp(
                if peer.has_long_syncs { max_bytes } else { 0 },
                if peer.blocks_commits { max_bytes * BLOCKING_WINDOW_FACTOR } else { max_bytes },
            );
            let read_bytes = (window_bytes.min(max_bytes) / 4).max(2 * shared.config.max_append_bytes as u64);
            if let Some(first_frame) = peer.first_frame
                && (peer.in_flight_bytes == 0 || peer.in_flight_bytes < window_bytes)
                && self.reads.len() < MAX_CONCURRENT_READS
                && self.reads.values().all(|read| read.node != node)
            {
                let (job, last_frame) = shared.log.create_read_job(first_frame, read_bytes);
                self.reads.insert(context.spawn_job(job), Read { node, last_frame });
            }
        }
        None
    }

    pub fn handle_job(&mut self, shared: &mut SharedGroupState, groups: &mut Groups, job: JobId, output: JobOutput) {
        let Some(read) = self.reads.remove(&job) else { return };
        shared.is_catch_up_requested = true;
        let records = match *output.downcast::<io::Result<Vec<Record>>>().expect("the output of a log read") {
            Ok(records) => records,
            // The segment was recycled during the read.
            Err(_) if read.last_frame < shared.log.get_first_frame() => return,
            Err(error) if is_transient_error(&error) => {
                self.next_read_time = shared.now + READ_RETRY_INTERVAL;
                return;
            }
            Err(error) => {
                tracing::error!(%error, "cannot read the log; lagging replicas will get snapshots");
                metrics::counter!("hearthdb_log_corruptions_total").increment(1);
                shared.log.mark_corrupt(read.last_frame);
                return groups.values_mut().for_each(|group| group.mark_unreadable(read.last_frame));
            }
        };
        let mut shard_entries = BTreeMap::<_, Vec<_>>::new();
        for record in records {
            if let Record::Entry { shard, index, entry, .. } = record {
                shard_entries.entry(shard).or_default().push((index, entry));
            }
        }
        for (shard, entries) in shard_entries {
            if let Some(group) = groups.get_mut(&shard) {
                group.send_catch_up(shared, read.node, entries);
            }
        }
    }
}
