//! The model's state and safety properties.
//!
//! A campaign is one candidacy and, if it wins, the leadership that follows. Its requests stay deliverable forever,
//! which covers delay, reordering and duplication. Replies are recorded with their sender and survive its restart,
//! which covers replies in flight. A node that is not a voter is a learner.
//!
//! A `Node` is one instance. Two instances of one name run independently, any message can reach either, and neither
//! ever learns that it is superseded. Registrations are tracked only for them: a sole instance is recovered by any entry
//! that was appended after its start, which allows more than the implementation does.

use crate::{Model, Mutation};
use hearthdb_protocol::replication::{Agreement, VoterStatus, is_quorum};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

pub const MAX_NODES: usize = 7;
pub const MAX_CAMPAIGNS: usize = 4;
pub const MAX_ENTRIES: usize = 6;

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
    /// In a member without data, the log that it has discarded. Only its position is used.
    pub discarded_log: Option<Log>,
}

/// Also stands for an empty disk on which the group was created again, which can do more than an empty disk.
pub const INITIAL_DISK: Disk =
    Disk { term: 1, has_voted: true, log: Log { campaign: 0, length: 0 }, removal_index: 0, discarded_log: None };

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    /// Equal in the two instances of one node. 0 in a sole instance.
    pub shared_name: u8,
    pub disk: Disk,
    pub is_recovering: bool,
    pub has_lost_data: bool,
    pub campaign: Option<u8>,
    /// Per campaign: 1 if the node voted for it while recovering, 2 if while recovered.
    pub votes: [u8; MAX_CAMPAIGNS],
    /// Bit `n` is set if the node's vote for campaign `n` was that of a voter without entries.
    pub abstention_bits: u8,
    pub acknowledged_lengths: [u8; MAX_CAMPAIGNS],
    pub recovered_acknowledged_lengths: [u8; MAX_CAMPAIGNS],
    /// Per campaign: bit `n` is set if the node's acknowledgement counts toward a unanimous commit of `n` entries.
    pub counted_bits: [u8; MAX_CAMPAIGNS],
    /// The number of campaigns when this incarnation started.
    pub start_campaign_count: u8,
    /// The length of each campaign's log when this incarnation started.
    pub start_lengths: [u8; MAX_CAMPAIGNS],
    /// Per campaign: bit `n` is set if the node is a voter after `n` entries. Storing memberships with the nodes makes
    /// states that differ only in the nodes' names equal after sorting.
    pub voter_bits: [u8; MAX_CAMPAIGNS],
    /// Per campaign: bit `n` is set if the voter is excluded or suspended after `n` entries.
    pub inactive_bits: [u8; MAX_CAMPAIGNS],
    pub suspended_bits: [u8; MAX_CAMPAIGNS],
    /// Per campaign: bit `n` is set if this incarnation is the node's registered one after `n` entries.
    pub registered_bits: [u8; MAX_CAMPAIGNS],
}

impl Node {
    pub fn is_voter(&self, campaign: usize, length: u8) -> bool {
        self.voter_bits[campaign] >> length & 1 == 1
    }

    pub fn get_status(&self, campaign: usize, length: u8) -> VoterStatus {
        match [self.inactive_bits, self.suspended_bits].map(|bits| bits[campaign] >> length & 1) {
            [0, _] => VoterStatus::Active,
            [_, 0] => VoterStatus::Excluded,
            _ => VoterStatus::Suspended,
        }
    }

    pub fn set_status(&mut self, campaign: usize, length: u8, status: VoterStatus) {
        let set_bit = |bits: &mut u8, is_set: bool| *bits = *bits & !(1 << length) | u8::from(is_set) << length;
        set_bit(&mut self.inactive_bits[campaign], status != VoterStatus::Active);
        set_bit(&mut self.suspended_bits[campaign], status == VoterStatus::Suspended);
    }

    /// Returns everything that the log's memberships say about the node.
    pub fn get_membership_bits(&mut self) -> [&mut [u8; MAX_CAMPAIGNS]; 4] {
        [&mut self.voter_bits, &mut self.inactive_bits, &mut self.suspended_bits, &mut self.registered_bits]
    }

    pub fn is_registered(&self, campaign: usize, length: u8) -> bool {
        self.shared_name == 0 || self.registered_bits[campaign] >> length & 1 == 1
    }

    /// The disk of a recovering instance may lack what the other instance of its node has acknowledged.
    pub fn is_faulty(&self) -> bool {
        self.has_lost_data || (self.shared_name != 0 && self.is_recovering)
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
    /// Set by a quorum override. The nodes that still act are then those that were declared lost.
    pub is_overridden: bool,
}

impl State {
    /// Node 0 leads term 1, and all nodes are recovered.
    pub fn new(model: &Model) -> Self {
        let mut nodes = [Node { disk: INITIAL_DISK, ..Node::default() }; MAX_NODES];
        nodes[..model.initial_voter_count].iter_mut().for_each(|node| node.voter_bits[0] = 1);
        for node in nodes[..model.initial_voter_count].iter_mut().rev().take(model.initial_suspended_count.unwrap_or(0))
        {
            node.set_status(0, 0, VoterStatus::Suspended);
        }
        nodes[0].campaign = Some(0);
        let mut campaigns = [Campaign::default(); MAX_CAMPAIGNS];
        campaigns[0] = Campaign { term: 1, is_elected: true, commit_index: Some(0), ..Campaign::default() };
        Self {
            nodes,
            node_count: model.node_count,
            campaigns,
            campaign_count: 1,
            restart_count: 0,
            is_overridden: false,
        }
    }

    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes[..self.node_count]
    }

    /// Returns the indexes of the instances that have the name of instance `index`.
    pub fn list_instances(&self, index: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let name = self.nodes[index].shared_name;
        let other =
            (0..self.node_count).find(|&other| name != 0 && other != index && self.nodes[other].shared_name == name);
        [index].into_iter().chain(other)
    }

    /// Counts the names of which any instance satisfies `predicate`.
    pub fn count_names(&self, predicate: impl Fn(&Node) -> bool) -> usize {
        let (mut sole_count, mut shared_name_bits) = (0, 0_u8);
        for node in self.get_nodes().iter().filter(|node| predicate(node)) {
            sole_count += usize::from(node.shared_name == 0);
            shared_name_bits |= 1 << node.shared_name;
        }
        sole_count + (shared_name_bits >> 1).count_ones() as usize
    }

    /// Returns whether the campaign's candidate ignores the instance's votes, acknowledgements and probe results.
    pub fn is_superseded(&self, model: &Model, node: &Node, campaign: usize) -> bool {
        !node.is_recovering
            && !node.is_registered(campaign, self.campaigns[campaign].length)
            && model.mutation != Mutation::SupersededInstanceCounts
    }

    pub fn compute_fingerprint(mut self) -> u64 {
        self.nodes[..self.node_count].sort_unstable();
        let fields = (self.get_nodes(), &self.campaigns[..self.campaign_count], self.restart_count, self.is_overridden);
        FxBuildHasher.hash_one(fields)
    }

    pub fn get_position(&self, log: Log) -> (u8, u8) {
        (self.campaigns[usize::from(log.campaign)].term, log.length)
    }

    pub fn has_prefix(&self, log: Log, prefix: Log) -> bool {
        prefix.length <= log.length && self.campaigns[usize::from(log.campaign)].get_prefix(prefix.length) == prefix
    }

    /// Applies the quorum rule to the campaign's newest membership. `get_result` returns whether a node agrees, and
    /// whether it did so while recovered.
    pub fn has_quorum(&self, model: &Model, campaign: usize, get_result: impl Fn(&Node) -> (bool, bool)) -> bool {
        let length = self.campaigns[campaign].length;
        let is_first_instance = |index: usize| self.list_instances(index).all(|instance| instance >= index);
        let voters = (0..self.node_count).filter(|&index| self.nodes[index].is_voter(campaign, length));
        is_quorum(voters.filter(|&index| is_first_instance(index)).map(|index| {
            let agreement = match self.list_instances(index).map(|instance| get_result(&self.nodes[instance])).max() {
                Some((true, true)) => Agreement::Recovered,
                Some((true, false)) => Agreement::Recovering,
                _ => Agreement::None,
            };
            match (model.mutation, agreement) {
                (Mutation::InactiveVoterCounts, Agreement::Recovered) => (VoterStatus::Active, agreement),
                (Mutation::NoRecoveredVoterRequired, Agreement::Recovering) if self.nodes[index].campaign.is_some() => {
                    (self.nodes[index].get_status(campaign, length), Agreement::Recovered)
                }
                _ => (self.nodes[index].get_status(campaign, length), agreement),
            }
        }))
    }

    pub fn find_violation(&self, model: &Model) -> Option<&'static str> {
        let is_leading = |node: &Node| node.campaign.is_some_and(|index| self.campaigns[usize::from(index)].is_elected);
        if self.is_overridden && self.get_nodes().iter().any(is_leading) {
            return Some("the nodes that were declared lost elect a leader");
        }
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
                let get_probe_result = |node: &Node| {
                    let is_counted = node.disk.removal_index == 0 && !self.is_superseded(model, node, index);
                    (is_counted && node.disk.term <= earlier.term && !node.is_recovering, true)
                };
                if is_serving && later.commit_index.is_some() && self.has_quorum(model, index, get_probe_result) {
                    return Some("probes confirm a replaced leader");
                }
            }
        }
        None
    }
}
