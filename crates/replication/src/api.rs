//! The values that `Replication` exchanges with the worker that drives it.

use bytes::Bytes;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::{DiskHealth, Membership, ReplicaState};

/// Events are delivered in the order in which they occurred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicationEvent {
    /// `take_committed_entry` has entries. Not repeated until that function has returned `None`.
    EntriesCommitted { shard: ShardId },
    /// This replica leads, and the first entry of its term has been taken.
    LeadershipStarted { shard: ShardId, term: u64 },
    /// Follows `LeadershipStarted`. Proposals that have not been applied may still commit.
    LeadershipEnded { shard: ShardId },
    /// Send `node` a snapshot taken after this event, and call `finish_snapshot_transfer` whatever the result.
    SnapshotNeeded { shard: ShardId, node: NodeId },
    /// The shard's entries prevent log truncation: make its applied state durable and call `record_checkpoint`.
    CheckpointNeeded { shard: ShardId },
    /// The replica is no longer a member and has left a tombstone. Delete its data.
    ReplicaRemoved { shard: ShardId },
}

/// Indexes are consecutive from 1. An entry with empty `data` only advances the applied index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedEntry {
    pub index: u64,
    pub term: u64,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MembershipChange {
    AddLearner(NodeId),
    PromoteLearner(NodeId),
    /// Removes a learner, or a voter other than the leader.
    RemoveNode(NodeId),
}

/// Why a leader's operation had no effect. All but `InvalidTarget` are transient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaderError {
    #[error("this replica does not lead the shard")]
    NotLeader,
    #[error("the previous membership change is not committed yet")]
    ChangeInProgress,
    #[error("the target replica is unreachable, recovering or lagging")]
    TargetNotReady,
    #[error("the remaining reachable voters would not form a quorum")]
    QuorumAtRisk,
    #[error("the target node's role in the group does not allow the operation")]
    InvalidTarget,
}

/// Why a group cannot commit, as far as one replica knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// This replica has no data and waits for a leader's snapshot.
    Snapshot,
    /// A quorum may be reachable, but has not elected a leader yet.
    Election,
    /// The active and recovered voters are no majority, so every voter that is not suspended must respond and most must
    /// have data. `suspended` includes the voters that are only excluded.
    Quorum { unreachable: Vec<NodeId>, recovering: Vec<NodeId>, empty: Vec<NodeId>, suspended: Vec<NodeId> },
}

impl WaitReason {
    /// Returns an explanation for operators.
    pub fn format_message(&self, get_name: impl Fn(NodeId) -> String) -> String {
        let join_names = |nodes: &[NodeId]| nodes.iter().map(|&node| get_name(node)).collect::<Vec<_>>().join(", ");
        match self {
            Self::Snapshot => "the replica has no data and waits for a snapshot from a leader".to_owned(),
            Self::Election => "a leader election is in progress".to_owned(),
            Self::Quorum { unreachable, recovering, empty, suspended } => format!(
                "a quorum needs a majority of recovered voters, or all voters: unreachable=[{}] recovering=[{}] \
                 empty=[{}] suspended=[{}]",
                join_names(unreachable),
                join_names(recovering),
                join_names(empty),
                join_names(suspended)
            ),
        }
    }
}

/// A leader's view of another replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FollowerStatus {
    pub node: NodeId,
    /// `None` if the replica has not responded recently.
    pub state: Option<ReplicaState>,
    pub match_index: u64,
    pub disk: DiskHealth,
    /// Reachable, recovered, not suspended and receiving new entries as they are proposed: it can be promoted or take over.
    pub is_caught_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    pub term: u64,
    pub leader: Option<NodeId>,
    pub state: ReplicaState,
    /// The newest membership in the log.
    pub membership: Membership,
    pub is_membership_committed: bool,
    pub last_index: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    /// Empty unless this replica leads.
    pub followers: Vec<FollowerStatus>,
    pub wait_reason: Option<WaitReason>,
}
