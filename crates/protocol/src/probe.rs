//! Term probes, which show that a leader had not been replaced when a request arrived.
//!
//! A caller sends probes after it has received its own client's request, in parallel with its request to the leader.
//! If a quorum reports no term above the leader's, no later leader existed when the client's request arrived, so the
//! leader's response reflects every commit acknowledged before then.
//!
//! # Invariants
//! - A claim names the leader's newest membership at the time of the response, and is used for that response only. The
//!   first later leader was elected by that membership or the one before it, whose quorums intersect its quorums.
//! - A replica that was removed, wiped or restarted responds with `None` or `is_recovered: false` until it holds an
//!   entry that was committed afterwards, and therefore knows a term at least as high as any that it helped to elect.
//! - A recovered replica counts only if the claim names its incarnation. A paused process that was replaced under its
//!   name knows nothing of the terms that its replacement helped to elect.
//! - Only a majority of active, recovered voters confirms a claim. A unanimous quorum is not needed here, because the
//!   first commit that relies on one completes the recovery of its replicas.
//! - No lease is involved, so a leader transfer is an election like any other.

use crate::replication::Incarnation;
use hearthdb_base::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// Unique across restarts of the sender.
    pub id: u64,
    pub shards: Vec<ShardId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeReply {
    pub id: u64,
    /// One result per probed shard, in order. `None` if the node holds no replica of that shard.
    pub results: Vec<Option<ProbeResult>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProbeResult {
    pub term: u64,
    pub is_recovered: bool,
    /// Whether the replica knows of a committed entry, which shows that the group has been bootstrapped.
    pub has_commits: bool,
    pub incarnation: Incarnation,
    pub leader: Option<NodeId>,
}

/// A responder's statement that it leads its shard in `term`. The response counts as its own probe result, which
/// is that of a recovered replica, because a leader serves only after it has committed its registration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TermClaim {
    pub term: u64,
    /// Each voter with its registered incarnation, or with the default if it has none or is not active.
    pub voters: SmallVec<[(NodeId, Incarnation); 5]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimDecision {
    Confirmed,
    /// No quorum has confirmed the claim, and a voter knows a later term.
    Superseded,
    /// More responses are needed.
    Undecided,
}

impl TermClaim {
    pub fn iterate_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().map(|(node, _)| *node)
    }

    /// Checks the claim of `leader`. `get_result` returns a node's response to a probe that was sent after the request
    /// arrived at the caller.
    pub fn check_probe_results(
        &self,
        leader: NodeId,
        mut get_result: impl FnMut(NodeId) -> Option<ProbeResult>,
    ) -> ClaimDecision {
        let (mut agreeing_count, mut decision) = (0, ClaimDecision::Undecided);
        for &(voter, incarnation) in &self.voters {
            if voter == leader {
                agreeing_count += usize::from(incarnation != Incarnation::default());
            } else if let Some(probe_result) = get_result(voter) {
                if probe_result.term > self.term {
                    decision = ClaimDecision::Superseded;
                } else if probe_result.is_recovered && incarnation.matches(probe_result.incarnation) {
                    agreeing_count += 1;
                }
            }
        }
        if agreeing_count > self.voters.len() / 2 { ClaimDecision::Confirmed } else { decision }
    }
}
