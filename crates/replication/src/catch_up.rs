//! Sends lagging followers the entries that are no longer in memory.
//!
//! The groups' entries are interleaved in the shared log, so one sequential read serves all groups that a peer lags
//! in. Each peer has one read or one unacknowledged batch at a time, which bounds the memory and the bandwidth that a
//! returning node takes from commits. The rate has no other limit, because until the peer has caught up, its groups
//! tolerate one failure fewer.

use crate::group::{CatchUpState, Groups};
use crate::log::{FrameNumber, Record};
use crate::shared_state::SharedGroupState;
use hearthdb_base::file_system::is_transient_error;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId};
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

const MAX_CONCURRENT_READS: usize = 4;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(80);

struct Read {
    node: NodeId,
    last_frame: FrameNumber,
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
        let read_bytes = 2 * shared.config.max_append_bytes as u64;
        // `None`, which is less than any frame, marks a peer that is busy.
        let mut first_frames: BTreeMap<_, _> = self.reads.values().map(|read| (read.node, None)).collect();
        for (node, state) in groups.values().flat_map(|group| group.list_catch_ups()) {
            let frame = match state {
                CatchUpState::InFlight => None,
                // The entry is being written again. The next heartbeat requests the read once more.
                CatchUpState::Waiting(frame) if frame > shared.log.get_durable_frame() => continue,
                CatchUpState::Waiting(frame) => Some(frame),
            };
            first_frames.entry(node).and_modify(|first_frame| *first_frame = frame.min(*first_frame)).or_insert(frame);
        }
        let idle_peers = first_frames.into_iter().filter_map(|(node, frame)| Some((node, frame?)));
        for (node, first_frame) in idle_peers.take(MAX_CONCURRENT_READS - self.reads.len()) {
            let (job, last_frame) = shared.log.create_read_job(first_frame, read_bytes);
            self.reads.insert(context.spawn_job(job), Read { node, last_frame });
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
