//! Messages between the replicas of Raft groups.

use bytes::Bytes;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{CommitTime, NodeId, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Identifies a log entry. Positions are ordered as Raft compares logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// An election that an operator allowed without a quorum. The group may have lost commits in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumOverride {
    /// The term of that election, which is above every term of the lost replicas.
    pub term: u64,
    /// The term of the last entry that survived. Every lost entry has this term or a later one.
    pub surviving_term: u64,
}

/// Names the only incarnation of a member that can count as recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The entry that registered the incarnation.
    pub position: LogPosition,
}

/// The quorums that a voter takes part in. It moves one step at a time, and each step is a membership change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoterStatus {
    #[default]
    Active,
    /// The step between the other two, in both directions: no majority counts the voter, and a unanimous quorum still
    /// needs it. Each quorum of this status is therefore also a quorum of both others.
    Excluded,
    /// No majority counts the voter, and a unanimous quorum does not need it.
    Suspended,
}

/// One voter's response in an election or a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    /// The voter rejected the request or did not respond.
    None,
    /// The voter agrees, but its disk may have lost data.
    Recovering,
    Recovered,
}

impl Agreement {
    /// `state` is that of a voter that agrees, and `None` for any other.
    pub fn from_state(state: Option<ReplicaState>) -> Self {
        match state {
            None => Self::None,
            Some(ReplicaState::Empty | ReplicaState::Recovering) => Self::Recovering,
            Some(ReplicaState::Recovered) => Self::Recovered,
        }
    }
}

/// The quorum rule for elections and commits. `responses` has one item per voter. A quorum is one of these:
///
/// 1. More than half of the voters, each active and recovered. This is Raft's rule, limited to trusted disks.
/// 2. All voters. They include every replica of every earlier quorum, so at least one whose disk is intact.
/// 3. All voters that are not suspended, at least one of them recovered. Since the suspension was committed, every
///    quorum has consisted of these voters, so the same argument holds. The recovered voter keeps nodes that were
///    declared lost in a quorum override from forming a second group when they restart.
///
/// Rules 2 and 3 rely on the limit on faulty disks, which holds at each instant but not over time: the voters could
/// lose their disks in turn, and each response while it is the only faulty one. So the caller passes `Recovering` only
/// for an incarnation that was known to be running before the campaign or the entry was created.
pub fn is_quorum(responses: impl IntoIterator<Item = (VoterStatus, Agreement)>) -> bool {
    let (mut voter_count, mut trusted_count) = (0, 0);
    let (mut do_all_agree, mut do_unsuspended_agree) = (true, true);
    for (status, agreement) in responses {
        voter_count += 1;
        trusted_count += usize::from(status == VoterStatus::Active && agreement == Agreement::Recovered);
        do_all_agree &= agreement != Agreement::None;
        do_unsuspended_agree &= agreement != Agreement::None || status == VoterStatus::Suspended;
    }
    trusted_count > voter_count / 2 || do_all_agree || (do_unsuspended_agree && trusted_count > 0)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The entry that introduced these voters, statuses and learners. Zero for the initial ones.
    pub position: LogPosition,
    pub voters: SmallVec<[NodeId; 5]>,
    /// The voters that are not active. They are always fewer than half of the voters.
    pub inactive_voters: Vec<(NodeId, VoterStatus)>,
    /// Replicas that receive the log but belong to no quorum.
    pub learners: SmallVec<[NodeId; 2]>,
    /// At most one per member, and one for `FOUNDING_NODE`.
    pub registrations: Vec<Registration>,
    /// Every override in the group's history, oldest first.
    pub overrides: Vec<QuorumOverride>,
}

/// A reserved id. From cluster version 5 on, a group's first entry registers a random incarnation for it.
const FOUNDING_NODE: NodeId = NodeId(u64::MAX);

impl Membership {
    /// Tells apart two groups that were created under one id, also once their logs are truncated.
    pub fn get_founding_id(&self) -> Option<u64> {
        self.find_registration(FOUNDING_NODE).map(|registration| registration.incarnation.0)
    }

    /// `position` is that of the group's first entry.
    pub fn set_founding_id(&mut self, id: u64, position: LogPosition) {
        self.registrations.push(Registration { node: FOUNDING_NODE, incarnation: Incarnation(id), position });
    }

    pub fn contains_node(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.learners.contains(&node)
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn get_voter_status(&self, voter: NodeId) -> VoterStatus {
        self.inactive_voters.iter().find(|(node, _)| *node == voter).map_or(VoterStatus::Active, |(_, status)| *status)
    }

    /// Applies `is_quorum`. `get_state` returns the state of a voter that agrees, and `None` for any other.
    pub fn has_quorum(&self, mut get_state: impl FnMut(NodeId) -> Option<ReplicaState>) -> bool {
        is_quorum(
            self.voters.iter().map(|&voter| (self.get_voter_status(voter), Agreement::from_state(get_state(voter)))),
        )
    }

    /// Returns whether `node` is a voter that a majority may count.
    pub fn is_active_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) && self.get_voter_status(node) == VoterStatus::Active
    }

    pub fn find_registration(&self, node: NodeId) -> Option<&Registration> {
        self.registrations.iter().find(|registration| registration.node == node)
    }

    /// Tells apart two logs with equal positions. A group that restarts on empty or old disks repeats terms and indexes,
    /// but its first entry registers a new random incarnation.
    pub fn compute_history_id(&self) -> u64 {
        self.registrations.iter().fold(0, |id, registration| id ^ registration.incarnation.0)
    }

    /// Returns the position since which `node` has had its current registration, or has had none.
    pub fn get_registration_position(&self, node: NodeId) -> LogPosition {
        self.find_registration(node).map_or(self.position, |registration| registration.position)
    }

    /// Returns the registration of `node` if it names another incarnation than `recovered_incarnation`.
    pub fn find_superseding_registration(
        &self,
        node: NodeId,
        recovered_incarnation: Incarnation,
    ) -> Option<&Registration> {
        self.find_registration(node).filter(|registration| !registration.incarnation.matches(recovered_incarnation))
    }
}

/// The replication state that accompanies a copy of a shard's applied data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotMetadata {
    /// The last entry that the data reflects.
    pub position: LogPosition,
    pub membership: Membership,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    /// Empty in the entries that replication appends for its own purposes.
    pub data: Bytes,
    /// Takes effect on a replica as soon as the entry is in its log.
    pub membership: Option<Box<Membership>>,
}

/// Drawn at random whenever a replica starts, discards its data, or learns of a quorum override.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

impl Incarnation {
    /// Returns whether a replica that reports `recovered_incarnation` counts where `self` is registered.
    pub fn matches(self, recovered_incarnation: Self) -> bool {
        self == recovered_incarnation
            || is_planted(PlantedBug::NoIncarnationCheck)
            || is_planted(PlantedBug::RecoveringReplicaVotes)
    }
}

/// How much a replica's disk can be trusted, which decides the quorums that it counts in. Within one incarnation
/// it only increases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaState {
    /// Holds no data, and needs a snapshot.
    Empty,
    /// May have been rolled back: it does not know of a committed entry that registers its incarnation.
    Recovering,
    Recovered,
}

/// Everything that one worker sends to one peer on one channel in one flush.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicationMessage {
    /// The sender's `RegionMap::bootstrap_id`.
    pub bootstrap_id: Option<u64>,
    /// Whether this is catch-up traffic, which belongs on the bulk channel.
    pub is_bulk: bool,
    /// The sender's wall clock when it sent the batch.
    pub unix_time_ms: i64,
    pub messages: Vec<GroupMessage>,
}

/// The wall-clock time of a shard, on which its leader acts instead of its own clock.
#[derive(Clone, Copy, Debug)]
pub struct ShardTime {
    /// The leader's clock, or the majority's if that is over 1 s behind it, or ahead of it by over `MAX_LAG_MS`.
    pub unix_time_ms: i64,
    /// The latest time up to `unix_time_ms` that a majority of the voters has reached, or 0 if that is unknown.
    pub expiry_time_ms: i64,
    /// The later clock, if the known ones disagree and none is confirmed. `unix_time_ms` is then the earlier one.
    pub disputed_time_ms: Option<i64>,
}

impl ShardTime {
    /// A message's delay can make its sender's clock seem behind, but never ahead, so this tolerance can be small.
    pub const MAX_LAG_MS: i64 = 50;
    /// No commit time leads the real time by more while most clocks are right. A leader of release 0.4.0 was allowed 10 s.
    pub const MAX_COMMIT_LEAD_MS: i64 = 11_000;

    pub fn is_disputed(&self) -> bool {
        self.disputed_time_ms.is_some()
    }

    pub fn get_date_ms(&self) -> Option<i64> {
        (!self.is_disputed()).then_some(self.unix_time_ms)
    }

    /// Returns why the commit times of the shard, which have reached `commit_time`, are no valid dates.
    pub fn find_error(&self, commit_time: CommitTime) -> Option<String> {
        let Some(now_ms) = self.get_date_ms() else {
            return Some("the clocks of the shard's voters disagree; correct them, or start the missing voter".into());
        };
        let lead_ms = Self::find_excessive_lead_ms(commit_time, now_ms)?;
        Some(format!("a wrong clock has advanced the shard's commit times, which lead by {} s", lead_ms / 1000))
    }

    /// Returns by how much `time` leads `unix_time_ms`, if that exceeds `MAX_COMMIT_LEAD_MS`.
    pub fn find_excessive_lead_ms(time: CommitTime, unix_time_ms: i64) -> Option<i64> {
        Some(time.to_unix_ms().saturating_sub(unix_time_ms)).filter(|lead_ms| *lead_ms > Self::MAX_COMMIT_LEAD_MS)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupMessage {
    pub shard: ShardId,
    /// The sender's current term.
    pub term: u64,
    pub body: MessageBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MessageBody {
    Append(Append),
    Heartbeat(Heartbeat),
    FollowerReply(FollowerReply),
    VoteRequest(VoteRequest),
    VoteReply(VoteReply),
    /// The leader has stepped down. The `successor` campaigns at once if its log ends at `last`.
    Resignation {
        successor: Option<NodeId>,
        last: LogPosition,
    },
    /// Sent by a learner without a leader. Returns only  `Removal`.
    MembershipQuery,
    /// The membership at the committed entry `position` excludes the receiver.
    Removal {
        position: LogPosition,
    },
    /// Tells a leader of an earlier term the current one.
    StaleTerm,
    /// The entry at `position` registers another incarnation of the receiver's node than `incarnation`.
    Supersession {
        incarnation: Incarnation,
        position: LogPosition,
    },
    /// The leader of `leader_term` did not have the receiver's membership entry at `position`.
    MembershipConflict {
        position: LogPosition,
        leader_term: u64,
    },
    /// Measures the bandwidth to the receiver, which responds at once in any state and term.
    LinkProbe {
        id: u64,
        padding: Bytes,
    },
    LinkProbeReply {
        id: u64,
    },
    /// The present, by the time on which the sender has last seen a majority agree. Since cluster version 5.
    ConfirmedTime {
        unix_time_ms: i64,
    },
    /// The data that moves may still add to the sender's worker. Since cluster version 5.
    MoveCapacity {
        capacity_bytes: u64,
    },
    /// Replaces `VoteReply` if the membership at the sender's commit has a founding id. Since cluster version 5.
    FoundedVoteReply {
        reply: VoteReply,
        founding_id: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub previous: LogPosition,
    /// `Membership::compute_history_id` at `previous`.
    #[serde(with = "postcard::fixint::le")]
    pub previous_history_id: u64,
    pub entries: SmallVec<[Entry; 1]>,
    pub commit_index: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// A committed entry. A follower whose log lacks it ignores it.
    pub commit: LogPosition,
    /// Every replica holds the entries up to this index, so no future leader needs them for catch-up.
    pub replicated_index: u64,
    /// This incarnation of the follower holds the entry that registers it, and that entry is committed.
    pub recovered_incarnation: Option<Incarnation>,
    pub is_reply_requested: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FollowerReply {
    pub incarnation: Incarnation,
    pub state: ReplicaState,
    pub result: AppendResult,
    pub disk: DiskHealth,
    /// Some group of the sender's worker has recently received entries that were committed without it.
    pub is_catching_up: bool,
    /// The sender's worker has measured a slow link to the leader, and a fast one to another store.
    pub has_faster_link: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHealth {
    pub latency: DiskLatency,
    pub space: DiskSpace,
    /// The last log write took so long that a whole window of entries may wait for the next.
    pub has_long_syncs: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskLatency {
    #[default]
    Normal,
    /// Log writes have recently stalled or been slow, or the running one has taken a quarter of an election timeout.
    Slow,
    /// The running log write has taken more than an election timeout.
    Stalled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskSpace {
    #[default]
    Available,
    /// The rest of the free space is for the clients' writes, so moves and restores wait.
    Low,
    /// Only the reserve is free, which is for writes that free space.
    Reserve,
    /// The log cannot grow. The rest of its segment is for drops of databases.
    Exhausted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendResult {
    /// The follower's disk holds the leader's log up to `index`.
    Accepted { index: u64 },
    /// The follower's log ends before `previous_index`, at `last`.
    Rejected { previous_index: u64, last: LogPosition, commit_index: u64 },
    /// The response to a heartbeat.
    Unchanged,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteRequest {
    /// Random. A rolled-back candidate may campaign twice in one term, and must not count the earlier replies.
    pub campaign_id: u64,
    /// A pre-vote refers to the term after the sender's, and changes no stored state.
    pub is_pre_vote: bool,
    pub last: LogPosition,
    pub membership_position: LogPosition,
    /// The candidate's incarnation, if it is recovered.
    pub recovered_incarnation: Option<Incarnation>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteReply {
    pub campaign_id: u64,
    /// From an `Empty` replica this is an abstention, not a vote.
    pub is_granted: bool,
    pub incarnation: Incarnation,
    pub state: ReplicaState,
    /// Whether the replica has ever received an entry or a snapshot.
    pub has_entries: bool,
    /// The last entry that the replica knows to be committed, and `Membership::compute_history_id` there.
    pub commit: LogPosition,
    pub commit_history_id: u64,
}
