//! The model's state and safety properties.
//!
//! A campaign is one candidacy and, if it wins, the leadership that follows. Its requests stay deliverable forever,
//! which covers delay, reordering and duplication. Replies are recorded with their sender and survive its restart,
//! which covers replies in flight. A node that is not a voter is a learner.

use crate::Model;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

pub const MAX_NODES: usize = 6;
pub const MAX_CAMPAIGNS: usize = 4;
pub const MAX_ENTRIES: usize = 5;

/// The first `length` entries of the log of the campaign that appended the last of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub campaign: u8,
    pub length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    /// In a tombstone, the index of a committed entry whose membership excludes the node. Otherwise 0.
    pub removal_index: u8,
}

/// Also stands for an empty disk on which the group was created again, which can do more than an empty disk.
pub const INITIAL_DISK: Disk = Disk { term: 1, has_voted: true, log: Log { campaign: 0, length: 0 }, removal_index: 0 };

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub disk: Disk,
    pub is_recovering: bool,
    pub has_lost_data: bool,
    pub campaign: Option<u8>,
    /// Per campaign: 1 if the node voted for it while recovering, 2 if while recovered.
    pub votes: [u8; MAX_CAMPAIGNS],
    pub acknowledged_lengths: [u8; MAX_CAMPAIGNS],
    pub recovered_acknowledged_lengths: [u8; MAX_CAMPAIGNS],
    /// The length of each campaign's log when this incarnation started.
    pub start_lengths: [u8; MAX_CAMPAIGNS],
    /// Per campaign: bit `n` is set if the node is a voter after `n` entries. Storing memberships with the nodes makes
    /// states that differ only in the nodes' names equal after sorting.
    pub voter_bits: [u8; MAX_CAMPAIGNS],
}

impl Node {
    pub fn is_voter(&self, campaign: usize, length: u8) -> bool {
        self.voter_bits[campaign] >> length & 1 == 1
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: u8,
    pub is_elected: bool,
    /// The campaign that appended each entry.
    pub entries: [u8; MAX_ENTRIES],
    pub length: u8,
    /// `None` until an entry of this campaign is committed.
    pub commit_index: Option<u8>,
    /// The index of this campaign's last membership change.
    pub change_index: u8,
}

impl Campaign {
    pub fn get_prefix(&self, length: u8) -> Log {
        Log { campaign: self.entries[..usize::from(length)].last().copied().unwrap_or(0), length }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct State {
    pub nodes: [Node; MAX_NODES],
    pub node_count: usize,
    pub campaigns: [Campaign; MAX_CAMPAIGNS],
    pub campaign_count: usize,
    pub restart_count: u8,
}

impl State {
    /// Node 0 leads term 1, and all nodes are recovered.
    pub fn new(model: &Model) -> Self {
        let mut nodes = [Node { disk: INITIAL_DISK, ..Node::default() }; MAX_NODES];
        nodes[..model.initial_voter_count].iter_mut().for_each(|node| node.voter_bits[0] = 1);
        nodes[0].campaign = Some(0);
        let mut campaigns = [Campaign::default(); MAX_CAMPAIGNS];
        campaigns[0] = Campaign { term: 1, is_elected: true, commit_index: Some(0), ..Campaign::default() };
        Self { nodes, node_count: model.node_count, campaigns, campaign_count: 1, restart_count: 0 }
    }

    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes[..self.node_count]
    }

    pub fn compute_fingerprint(mut self) -> u64 {
        self.nodes[..self.node_count].sort_unstable();
        let fields = (self.get_nodes(), &self.campaigns[..self.campaign_count], self.restart_count);
        FxBuildHasher.hash_one(fields)
    }

    pub fn get_position(&self, log: Log) -> (u8, u8) {
        (self.campaigns[usize::from(log.campaign)].term, log.length)
    }

    pub fn has_prefix(&self, log: Log, prefix: Log) -> bool {
        prefix.length <= log.length && self.campaigns[usize::from(log.campaign)].get_prefix(prefix.length) == prefix
    }

    /// Applies the quorum rule to the campaign's newest membership. `get_answer` returns whether a node agrees, and
    /// whether it did so while recovered.
    pub fn has_quorum(&self, campaign: usize, get_answer: impl Fn(&Node) -> (bool, bool)) -> bool {
        let answers = self
            .get_nodes()
            .iter()
            .filter(|node| node.is_voter(campaign, self.campaigns[campaign].length))
            .map(&get_answer);
        let agreeing = answers.clone().filter(|answer| answer.0);
        hearthdb_protocol::probe::is_quorum(
            answers.count(),
            agreeing.clone().count(),
            agreeing.filter(|answer| answer.1).count(),
        )
    }

    pub fn find_violation(&self) -> Option<&'static str> {
        let leaders = self.campaigns.iter().enumerate().filter(|(_, campaign)| campaign.is_elected);
        for (index, earlier) in leaders.clone() {
            for (_, later) in leaders.clone().filter(|&(other, later)| other != index && later.term >= earlier.term) {
                if later.term == earlier.term {
                    return Some("two leaders in one term");
                }
                if !self
                    .has_prefix(later.get_prefix(later.length), earlier.get_prefix(earlier.commit_index.unwrap_or(0)))
                {
                    return Some("a leader lacks a committed entry");
                }
                let is_serving = earlier.commit_index.is_some()
                    && self.get_nodes().iter().any(|node| node.campaign == Some(index as u8));
                let get_probe_answer =
                    |node: &Node| (node.disk.term <= earlier.term && node.disk.removal_index == 0, !node.is_recovering);
                if is_serving && later.commit_index.is_some() && self.has_quorum(index, get_probe_answer) {
                    return Some("probes confirm a replaced leader");
                }
            }
        }
        None
    }
}
