//! Stores a new segment on the leader and its followers, before the service proposes the entry that names it.
//!
//! An upload waits for every pacing voter, so moves advance at the rate of the slowest one. It needs a majority, so that
//! no commit waits for a fetch, and one corrupt file cannot keep an entry from committing.

use super::{compute_resend_timeout, send_message, write_segment};
use crate::host::{ReplicaHost, ServiceId};
use crate::leaders::Leaders;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId, ShardId};
use hearthdb_protocol::replication::DiskSpace;
use hearthdb_protocol::service::{BulkBudget, SegmentResult};
use hearthdb_protocol::store::SegmentMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_storage::{EncodedSegment, FormatError};
use metrics::counter;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// After this long a majority is enough, and without one the upload fails. The source waits 20 s for the result.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_SPACE_WAIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    Sent { time: Instant, send_count: u32 },
    Stored,
    Rejected,
}

/// A segment that a service waits for. It counts toward the `BulkWindow` with `charged_bytes`.
struct Waiter {
    service: ServiceId,
    /// The job that has encoded the segment. The service knows the upload by it.
    job: JobId,
    charged_bytes: u64,
    /// When the upload fails if it has not started for lack of disk space.
    start_deadline: Instant,
}

struct Upload {
    waiter: Waiter,
    segment: EncodedSegment,
    /// Includes the leader's.
    copies: BTreeMap<NodeId, CopyState>,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Uploads {
    queued: VecDeque<(Waiter, Result<EncodedSegment, FormatError>)>,
    running: Vec<Upload>,
    /// A follower that confirms earlier segments has not lost the later ones.
    reply_times: BTreeMap<NodeId, Instant>,
    has_changed: bool,
}

impl Waiter {
    fn finish(self, context: &mut dyn Context, host: &mut ReplicaHost, leaders: &mut Leaders, result: SegmentResult) {
        host.bulk_window.segment_bytes -= self.charged_bytes;
        match result {
            Some(_) => counter!("hearthdb_store_replicated_segments_total").increment(1),
            None => counter!("hearthdb_store_failed_segments_total").increment(1),
        }
        if leaders.is_running(self.service) {
            leaders.call_service(context, host, self.service.shard, |service, context| {
                service.handle_job(context, self.job, Box::new(result));
            });
        }
    }
}

impl Uploads {
    /// Takes the output of the job that `SegmentContext::replicate_segment` has started.
    pub fn queue_upload(
        &mut self,
        service: ServiceId,
        job: JobId,
        charged_bytes: u64,
        output: JobOutput,
        now: Instant,
    ) {
        let result = *output.downcast().expect("the job encodes a segment");
        self.queued.push_back((Waiter { service, job, charged_bytes, start_deadline: now + MAX_SPACE_WAIT }, result));
        self.has_changed = true;
    }

    pub fn record_write(&mut self, shard: ShardId, number: u64, node: NodeId, is_stored: bool, now: Instant) {
        let is_match =
            |upload: &&mut Upload| (upload.waiter.service.shard, upload.segment.id.number) == (shard, number);
        if let Some(upload) = self.running.iter_mut().find(is_match) {
            upload.copies.insert(node, if is_stored { CopyState::Stored } else { CopyState::Rejected });
            self.reply_times.insert(node, now);
            self.has_changed = true;
        }
    }

    /// The follower may return with another disk.
    pub fn handle_peer_disconnected(&mut self, node: NodeId) {
        self.running.iter_mut().for_each(|upload| _ = upload.copies.remove(&node));
        self.reply_times.remove(&node);
        self.has_changed = true;
    }

    /// Followers become unreachable, and timeouts expire, without an event.
    pub fn handle_tick(&mut self) {
        self.has_changed = true;
    }

    pub fn flush(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, leaders: &mut Leaders) {
        while std::mem::take(&mut self.has_changed) {
            self.start_uploads(context, host, leaders);
            let running_bytes = self.count_running_bytes();
            for mut upload in std::mem::take(&mut self.running) {
                let result = match leaders.is_running(upload.waiter.service) {
                    true => upload.advance(context, host, &self.reply_times, running_bytes),
                    false => Some(false),
                };
                let Some(is_stored) = result else {
                    self.running.push(upload);
                    continue;
                };
                upload.waiter.finish(context, host, leaders, is_stored.then_some(upload.segment.entry));
                self.has_changed = !self.queued.is_empty();
            }
        }
    }

    fn count_running_bytes(&self) -> u64 {
        self.running.iter().map(|upload| upload.segment.id.size_bytes).sum()
    }

    fn start_uploads(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, leaders: &mut Leaders) {
        // Earlier uploads may have used up the space that there was when the segment's last chunk was accepted.
        let has_space = |host: &ReplicaHost, waiter: &Waiter| {
            host.replication.get_move_capacity(waiter.service.shard) == BulkBudget::Available
        };
        let now = context.get_time();
        while host.is_bulk_window_open(self.count_running_bytes())
            && let Some(index) =
                self.queued.iter().position(|(waiter, _)| has_space(host, waiter) || now >= waiter.start_deadline)
            && let Some((waiter, result)) = self.queued.remove(index)
        {
            let shard = waiter.service.shard;
            match result.inspect_err(|error| tracing::error!(%shard, %error, "a move has sent a malformed chunk")) {
                Ok(segment) if leaders.is_running(waiter.service) && has_space(host, &waiter) => {
                    write_segment(host, shard, segment.id, segment.pieces.clone());
                    let copies = BTreeMap::from([(host.address.node, CopyState::Sent { time: now, send_count: 1 })]);
                    self.running.push(Upload { waiter, segment, copies, deadline: now + UPLOAD_TIMEOUT });
                }
                _ => waiter.finish(context, host, leaders, None),
            }
        }
    }
}

impl Upload {
    /// Returns whether the segment may be proposed, once that is decided.
    fn advance(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        reply_times: &BTreeMap<NodeId, Instant>,
        running_bytes: u64,
    ) -> Option<bool> {
        let (shard, now, id) = (self.waiter.service.shard, context.get_time(), self.segment.id);
        let own_copy = self.copies.get(&host.address.node).copied();
        // The claim also keeps the file from being deleted as an orphan.
        let is_lost = own_copy == Some(CopyState::Stored) && !host.engine.claim_segment(shard, id.number, 0);
        let status = host.replication.get_status(shard).filter(|_| !is_lost && own_copy != Some(CopyState::Rejected));
        let Some(status) = status else { return Some(false) };
        let pacing_voters = host.replication.list_pacing_voters(shard);
        let mut recipients = pacing_voters.clone();
        let other_followers = status.followers.iter().filter(|follower| !pacing_voters.contains(&follower.node));
        recipients.extend(
            other_followers
                .filter(|follower| follower.is_caught_up && follower.disk.space < DiskSpace::Reserve)
                .map(|follower| follower.node),
        );
        for &node in &recipients {
            let send_count = match self.copies.get(&node) {
                None => 0,
                Some(&CopyState::Sent { time, send_count })
                    if now - time.max(reply_times.get(&node).copied().unwrap_or_default())
                        >= compute_resend_timeout(running_bytes, send_count) =>
                {
                    send_count
                }
                Some(_) => continue,
            };
            let pieces = self.segment.pieces.clone();
            send_message(context, host, node, shard, SegmentMessage::Contents { id, pieces });
            self.copies.insert(node, CopyState::Sent { time: now, send_count: send_count + 1 });
        }
        let is_pending = |node: &NodeId| matches!(self.copies.get(node), Some(CopyState::Sent { .. }));
        let has_copy = |node: &&NodeId| self.copies.get(node) == Some(&CopyState::Stored);
        // A voter that has stored the segment and is now down would leave the commit to one that must first fetch it.
        let holders = recipients.iter().chain([&host.address.node]).filter(has_copy);
        let voters = &status.membership.voters;
        let has_majority =
            has_copy(&&host.address.node) && holders.filter(|node| voters.contains(node)).count() > voters.len() / 2;
        let is_decided = match has_majority {
            true => !pacing_voters.iter().any(is_pending),
            false => {
                !recipients.iter().chain([&host.address.node]).any(is_pending)
                    && self.copies.values().any(|state| *state == CopyState::Rejected)
            }
        };
        (is_decided || now >= self.deadline).then_some(has_majority)
    }
}
