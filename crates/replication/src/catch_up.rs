//! Sends lagging followers the committed entries that they lack, on the bulk channel.
//!
//! Entries come from memory if they are still there. Every replica keeps the entries that some other replica lacks, so
//! that a new leader has them too, and `divide_memory` bounds their total size. Older entries come from the disk: the
//! groups' indexes name the frames that hold them, and one read serves all groups in which the peer lags.
//!
//! Each peer has one window of unacknowledged bytes for all groups, which bounds the memory and the queues that a
//! returning node causes. Reads and batches are pipelined within it, at the rate that the bandwidth budget allows.

use crate::group::Groups;
use crate::host::Host;
use crate::log::{FrameNumber, Record};
use hearthdb_base::file_system::is_transient_error;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId, ShardId};
use hearthdb_protocol::bandwidth::TrafficClass;
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::io;

const MAX_CONCURRENT_READS: usize = 4;

struct Read {
    node: NodeId,
    last_frame: FrameNumber,
}

/// One peer's catch-up in all groups that this worker leads.
#[derive(Default)]
struct PeerLag {
    in_flight_bytes: u64,
    /// The groups whose next entry is in memory, each after its unsent bytes.
    memory_shards: Vec<(u64, ShardId)>,
    /// The groups whose next entry is only on the disk, each with that entry's index.
    disk_shards: Vec<(ShardId, u64)>,
}

#[derive(Default)]
pub struct CatchUpSender {
    /// At most one per peer.
    reads: BTreeMap<JobId, Read>,
}

impl CatchUpSender {
    pub fn owns_job(&self, job: JobId) -> bool {
        self.reads.contains_key(&job)
    }

    /// Fills the peers' windows. Returns the worker's time at which to call again, if the bandwidth budget is used up.
    pub fn send_entries(&mut self, context: &mut dyn Context, host: &mut Host, groups: &mut Groups) -> Option<Instant> {
        let (now, window_bytes) = (context.get_time(), host.config.max_in_flight_bytes / 2);
        // The peer with the emptiest window goes first, so that no peer takes the whole budget.
        let mut peers = Vec::from_iter(list_peer_lags(host, groups));
        peers.sort_by_key(|(_, peer)| peer.in_flight_bytes);
        for (node, mut peer) in peers {
            // The smallest lag goes first, so that a quiet shard does not wait for a busy one.
            peer.memory_shards.sort_unstable();
            for (_, shard) in peer.memory_shards {
                let group = groups.get_mut(&shard).expect("the group was just listed");
                while peer.in_flight_bytes < window_bytes {
                    if let Some(deadline) = host.bandwidth.get_wait_deadline(TrafficClass::CatchUp, now) {
                        return Some(deadline);
                    }
                    let Some(sent_bytes) = group.send_catch_up_batch(host, node, &BTreeMap::new()) else { break };
                    host.bandwidth.charge_bytes(TrafficClass::CatchUp, sent_bytes as usize, now);
                    peer.in_flight_bytes += sent_bytes;
                }
            }
            let can_read = self.reads.len() < MAX_CONCURRENT_READS && self.reads.values().all(|read| read.node != node);
            if can_read && !peer.disk_shards.is_empty() && peer.in_flight_bytes < window_bytes {
                if let Some(deadline) = host.bandwidth.get_wait_deadline(TrafficClass::CatchUp, now) {
                    return Some(deadline);
                }
                let (job, last_frame) = host.log.create_read_job(window_bytes / 2, |previous_frame| {
                    let find_frame = |&(shard, index)| groups[&shard].entries.find_evicted_frame(index, previous_frame);
                    peer.disk_shards.iter().filter_map(find_frame).min()
                });
                self.reads.insert(context.spawn_job(job), Read { node, last_frame });
            }
        }
        host.is_catch_up_requested = false;
        None
    }

    pub fn handle_job(&mut self, host: &mut Host, groups: &mut Groups, now: Instant, job: JobId, output: JobOutput) {
        let Some(read) = self.reads.remove(&job) else { return };
        let result = *output.downcast::<io::Result<Vec<Record>>>().expect("the output of a log read");
        // After an error, the next heartbeat starts the next attempt.
        host.is_catch_up_requested |= result.is_ok();
        let records = match result {
            Ok(records) => records,
            // The segment may have been recycled during the read.
            Err(error) if read.last_frame < host.log.get_first_frame() || is_transient_error(&error) => return,
            Err(error) => {
                tracing::error!(%error, "cannot read the log; lagging replicas will get snapshots");
                metrics::counter!("hearthdb_log_corruptions_total").increment(1);
                host.log.mark_damaged(read.last_frame);
                return groups.values_mut().for_each(|group| group.mark_unreadable(read.last_frame));
            }
        };
        let mut shard_entries = BTreeMap::<_, BTreeMap<_, _>>::new();
        for record in records {
            // A frame may hold entries that a later leader has replaced. The index and the term identify an entry.
            if let Record::Entry { shard, index, entry, .. } = record
                && groups.get(&shard).is_some_and(|group| group.entries.get_term(index) == Some(entry.term))
            {
                shard_entries.entry(shard).or_default().insert(index, entry);
            }
        }
        for (shard, entries) in shard_entries {
            let group = groups.get_mut(&shard).expect("the group was just checked");
            while let Some(sent_bytes) = group.send_catch_up_batch(host, read.node, &entries) {
                host.bandwidth.charge_bytes(TrafficClass::CatchUp, sent_bytes as usize, now);
            }
        }
    }
}

fn list_peer_lags(host: &Host, groups: &Groups) -> BTreeMap<NodeId, PeerLag> {
    let mut peers = BTreeMap::<_, PeerLag>::new();
    for group in groups.values() {
        for lag in group.list_catch_ups(host) {
            let peer = peers.entry(lag.node).or_default();
            peer.in_flight_bytes += lag.in_flight_bytes;
            match lag.next_index {
                Some(index) if group.entries.is_in_memory(index) => {
                    peer.memory_shards.push((lag.unsent_bytes, group.shard))
                }
                Some(index) => peer.disk_shards.push((group.shard, index)),
                None => {}
            }
        }
    }
    peers
}

/// Sets how many bytes of applied entries each group may keep in memory: the highest limit at which their total fits
/// `max_retained_memory_bytes`. Only the groups with the most lose entries, so a busy one cannot evict a quiet one's.
pub fn divide_memory(host: &mut Host, groups: &Groups) {
    let mut sizes = Vec::from_iter(groups.values().map(|group| group.count_retained_bytes()));
    sizes.sort_unstable();
    let mut free_bytes = host.config.max_retained_memory_bytes;
    for (index, &size_bytes) in sizes.iter().enumerate() {
        host.max_group_retained_bytes = free_bytes / (sizes.len() - index) as u64;
        if size_bytes > host.max_group_retained_bytes {
            return;
        }
        free_bytes -= size_bytes;
    }
}
