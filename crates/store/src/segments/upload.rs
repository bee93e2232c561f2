//! Stores a new segment on the leader and its live followers, before the service proposes the entry that names it.
//!
//! An upload waits for every follower that answers heartbeats, so moves advance at the pace of the slowest one.

use super::send_pieces;
use crate::host::{Host, ServiceId};
use crate::leaders::Leaders;
use hearthdb_base::{Instant, JobId, JobOutput, NodeId, ShardId};
use hearthdb_protocol::bandwidth::TrafficClass;
use hearthdb_protocol::replication::ReplicaState;
use hearthdb_protocol::service::SegmentResult;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::{FollowerStatus, GroupStatus};
use hearthdb_storage::{EncodedSegment, FormatError};
use metrics::counter;
use std::collections::BTreeMap;
use std::time::Duration;

const RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// After this long a majority is enough, and without one the upload fails.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Moves give way to a follower that is down for this long, because it must fetch them all when it returns.
const OUTAGE_PACING_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    SentAt(Instant),
    Stored,
    Refused,
}

struct Upload {
    service: ServiceId,
    /// The job that encoded the segment. The service knows the upload by it.
    job: JobId,
    segment: EncodedSegment,
    /// Includes the leader's.
    copies: BTreeMap<NodeId, CopyState>,
    deadline: Instant,
}

#[derive(Default)]
pub(crate) struct Uploads {
    uploads: Vec<Upload>,
    has_changed: bool,
    /// When an upload first missed each follower, unless a later one has found it.
    outage_starts: BTreeMap<(ShardId, NodeId), Instant>,
}

fn is_live(follower: &FollowerStatus) -> bool {
    follower.state.is_some_and(|state| state != ReplicaState::Empty)
}

fn report_result(
    context: &mut dyn Context,
    host: &mut Host,
    leaders: &mut Leaders,
    (shard, job): (ShardId, JobId),
    result: SegmentResult,
) {
    match result {
        Some(_) => counter!("hearthdb_store_replicated_segments_total").increment(1),
        None => counter!("hearthdb_store_failed_segments_total").increment(1),
    }
    leaders.call_service(context, host, shard, |service, context| service.handle_job(context, job, Box::new(result)));
}

impl Uploads {
    /// Takes the output of the job that `LeaderContext::replicate_segment` has started for a running service.
    pub fn start_upload(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        leaders: &mut Leaders,
        (service, job): (ServiceId, JobId),
        output: JobOutput,
    ) {
        match *output.downcast::<Result<EncodedSegment, FormatError>>().expect("the job encodes a segment") {
            Ok(segment) => {
                counter!("hearthdb_store_started_segments_total").increment(1);
                let now = context.get_time();
                host.engine.write_segment(service.shard, segment.id, segment.pieces.clone());
                let copies = BTreeMap::from([(host.address.node, CopyState::SentAt(now))]);
                self.uploads.push(Upload { service, job, segment, copies, deadline: now + UPLOAD_TIMEOUT });
                self.has_changed = true;
            }
            Err(error) => {
                tracing::error!(shard = %service.shard, %error, "a move has sent a malformed chunk");
                report_result(context, host, leaders, (service.shard, job), None);
            }
        }
    }

    pub(super) fn record_write(&mut self, shard: ShardId, number: u64, node: NodeId, is_stored: bool) {
        let is_match = |upload: &&mut Upload| (upload.service.shard, upload.segment.id.number) == (shard, number);
        if let Some(upload) = self.uploads.iter_mut().find(is_match) {
            upload.copies.insert(node, if is_stored { CopyState::Stored } else { CopyState::Refused });
            self.has_changed = true;
        }
    }

    /// Followers become unreachable, and timeouts expire, without an event.
    pub(super) fn handle_tick(&mut self) {
        self.has_changed = true;
    }

    /// Sends what is due, and reports the finished uploads to their services.
    pub fn flush(&mut self, context: &mut dyn Context, host: &mut Host, leaders: &mut Leaders) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        for mut upload in std::mem::take(&mut self.uploads) {
            let shard = upload.service.shard;
            let Some(status) = host.replication.get_status(shard).filter(|_| leaders.is_running(upload.service)) else {
                continue;
            };
            self.yield_to_followers(host, shard, &status, context.get_time());
            match upload.advance(context, host, &status) {
                None => self.uploads.push(upload),
                Some(is_stored) => {
                    report_result(
                        context,
                        host,
                        leaders,
                        (shard, upload.job),
                        is_stored.then_some(upload.segment.entry),
                    );
                }
            }
        }
    }

    fn yield_to_followers(&mut self, host: &Host, shard: ShardId, status: &GroupStatus, now: Instant) {
        let is_absent =
            |node: NodeId| status.followers.iter().any(|follower| follower.node == node && follower.state.is_none());
        self.outage_starts.retain(|(other_shard, node), _| *other_shard != shard || is_absent(*node));
        for follower in status.followers.iter().filter(|follower| !follower.is_caught_up) {
            if follower.state.is_some()
                || now - *self.outage_starts.entry((shard, follower.node)).or_insert(now) < OUTAGE_PACING_DURATION
            {
                host.bandwidth.record_demand(TrafficClass::CatchUp, now);
            }
        }
    }
}

impl Upload {
    /// Returns whether the segment may be proposed, once that is decided.
    fn advance(&mut self, context: &mut dyn Context, host: &mut Host, status: &GroupStatus) -> Option<bool> {
        let (shard, now, id) = (self.service.shard, context.get_time(), self.segment.id);
        let own_copy = self.copies[&host.address.node];
        // The claim also keeps the file from being deleted as an orphan.
        if own_copy == CopyState::Refused
            || (own_copy == CopyState::Stored && !host.engine.claim_segment(shard, id.number, 0))
        {
            return Some(false);
        }
        let mut is_waiting = own_copy != CopyState::Stored;
        for &FollowerStatus { node, .. } in status.followers.iter().filter(|follower| is_live(follower)) {
            match self.copies.get(&node) {
                Some(CopyState::Stored | CopyState::Refused) => continue,
                Some(CopyState::SentAt(time)) if now - *time < RESEND_INTERVAL => {}
                _ => {
                    send_pieces(context, host, (node, shard), id, &self.segment.pieces, false);
                    self.copies.insert(node, CopyState::SentAt(now));
                }
            }
            is_waiting = true;
        }
        let voters = &status.membership.voters;
        // A voter that has stored the segment and is now down would leave the commit to one that must first fetch it.
        let can_acknowledge = |node: NodeId| {
            node == host.address.node
                || status.followers.iter().any(|follower| follower.node == node && is_live(follower))
        };
        let count_voters = |state: CopyState| {
            voters.iter().filter(|node| self.copies.get(node) == Some(&state) && can_acknowledge(**node)).count()
        };
        let has_majority = own_copy == CopyState::Stored && count_voters(CopyState::Stored) > voters.len() / 2;
        let is_decided = !is_waiting && (has_majority || count_voters(CopyState::Refused) > 0);
        (is_decided || now >= self.deadline).then_some(has_majority)
    }
}
