//! Term probes, which show that a leader had not been replaced when a request arrived.
//!
//! A caller sends probes after it has received its own client's request, in parallel with its request to the leader.
//! If a quorum reports no term above the leader's, no later leader existed when the client's request arrived, so the
//! leader's answer reflects every commit acknowledged before then.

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
    /// One answer per probed shard, in order. `None` if the node holds no replica of that shard.
    pub answers: Vec<Option<ProbeAnswer>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    pub term: u64,
    pub is_recovered: bool,
    pub leader: Option<NodeId>,
}

/// A responder's statement that it leads its shard in `term`. The response counts as its own probe answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TermClaim {
    pub term: u64,
    pub is_leader_recovered: bool,
    pub voters: SmallVec<[NodeId; 5]>,
}

/// The quorum rule for elections, commits and probes: a majority that has recovered since its restart, or all voters.
pub fn is_quorum(voter_count: usize, agreeing_count: usize, recovered_agreeing_count: usize) -> bool {
    recovered_agreeing_count > voter_count / 2 || agreeing_count == voter_count
}
