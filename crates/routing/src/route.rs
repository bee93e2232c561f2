//! What a router knows about one shard: its leader, and the newest probe result of each replica.

use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Address, Instant, NodeId, ShardId};
use hearthdb_protocol::message::CallId;
use hearthdb_protocol::probe::{ClaimDecision, ProbeResult, TermClaim};
use hearthdb_protocol::region_map::NodeList;
use smallvec::SmallVec;
use std::cmp::Reverse;

/// More than the voters of any group together with the nodes that a search probes.
const MAX_OBSERVATION_COUNT: usize = 32;

/// Whom the next flush probes for a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProbeScope {
    None,
    /// Confirms the leader's term with as few further writes as possible.
    Quorum,
    /// Confirms it with whichever followers respond first.
    Followers,
    /// Searches for the leader.
    AllCandidates,
}

struct Observation {
    node: NodeId,
    probe_id: u64,
    probe_result: ProbeResult,
}

pub(crate) struct Route {
    pub shard: ShardId,
    pub region_index: usize,
    /// `None` makes calls wait until a probe finds the leader.
    pub leader: Option<NodeId>,
    /// A lower bound of the term in which `leader` leads.
    pub leader_term: u64,
    /// From the newest claim; before that, from the region's map.
    pub voters: NodeList,
    pub probe_scope: ProbeScope,
    /// Calls that may hold a response that awaits confirmation.
    pub unconfirmed_calls: Vec<CallId>,
    /// A `ProbeScope::Quorum` probe was too slow, so all followers are probed until then.
    pub full_probe_end_time: Instant,
    last_probe_id: u64,
    last_probed_nodes: NodeList,
    max_observed_term: u64,
    /// The highest term whose leader any replica has named, and that leader.
    pub last_known_leadership: Option<(u64, NodeId)>,
    /// The highest term whose leader's connection was reset, unless that leader has responded since. A request that is
    /// sent later did not cause the reset.
    pub crashed_term: u64,
    observations: SmallVec<[Observation; 5]>,
}

impl Route {
    pub fn new(shard: ShardId, region_index: usize, candidates: NodeList) -> Self {
        Self {
            shard,
            region_index,
            leader: candidates.first().copied(),
            leader_term: 0,
            voters: candidates,
            probe_scope: ProbeScope::None,
            unconfirmed_calls: Vec::new(),
            full_probe_end_time: Instant::default(),
            last_probe_id: 0,
            last_probed_nodes: NodeList::new(),
            max_observed_term: 0,
            last_known_leadership: None,
            crashed_term: 0,
            observations: SmallVec::new(),
        }
    }

    pub fn get_address(&self, node: NodeId) -> Address {
        Address { node, worker: self.shard.worker }
    }

    /// Returns the replica that responded to the newest probe.
    pub fn find_responsive_replica(&self) -> Option<NodeId> {
        self.observations.iter().max_by_key(|observation| observation.probe_id).map(|observation| observation.node)
    }

    /// Returns the leader that the replicas name for the highest term. No map or claim may list it yet.
    pub fn find_reported_leader(&self) -> Option<NodeId> {
        let reports = self.observations.iter().map(|observation| observation.probe_result);
        reports
            .filter(|probe_result| probe_result.leader.is_some())
            .max_by_key(|probe_result| probe_result.term)?
            .leader
    }

    pub fn record_probe(&mut self, probe_id: u64, nodes: NodeList) {
        (self.last_probe_id, self.last_probed_nodes) = (probe_id, nodes);
    }

    /// Removes the `followers` that a quorum does not need, except those that `is_free` to probe. It keeps those that have
    /// responded most recently, and all unless enough of them are known to be recovered.
    pub fn select_quorum(&self, followers: &mut NodeList, is_free: impl Fn(NodeId) -> bool) {
        let is_usable =
            |observation: &&Observation| observation.probe_result.is_recovered && followers.contains(&observation.node);
        let mut candidates = SmallVec::<[_; 5]>::from_iter(self.observations.iter().filter(is_usable));
        candidates.sort_by_key(|observation| Reverse((is_free(observation.node), observation.probe_id)));
        if let Some(quorum) = candidates.get(..self.voters.len() / 2) {
            followers.retain(|node| is_free(*node) || quorum.iter().any(|observation| observation.node == *node));
        }
    }

    pub fn has_probe_since(&self, call: CallId) -> bool {
        self.last_probe_id > call.0
    }

    /// Returns whether every follower in `claim` has been sent a probe since `call` began.
    pub fn is_probed_since(&self, call: CallId, responder: NodeId, claim: &TermClaim) -> bool {
        self.has_probe_since(call)
            && claim.iterate_voters().all(|voter| voter == responder || self.last_probed_nodes.contains(&voter))
    }

    pub fn record_claim(&mut self, responder: NodeId, claim: &TermClaim) {
        if claim.term >= self.leader_term && !claim.iterate_voters().eq(self.voters.iter().copied()) {
            self.voters = claim.iterate_voters().collect();
        }
        if claim.term > self.leader_term {
            (self.leader, self.leader_term) = (Some(responder), claim.term);
        }
        self.max_observed_term = self.max_observed_term.max(claim.term);
        self.record_leadership(claim.term, responder);
        self.crashed_term = self.crashed_term.min(claim.term.saturating_sub(1));
    }

    fn record_leadership(&mut self, term: u64, leader: NodeId) {
        if self.last_known_leadership.is_none_or(|(known_term, _)| term >= known_term) {
            self.last_known_leadership = Some((term, leader));
        }
    }

    pub fn record_probe_result(&mut self, node: NodeId, probe_id: u64, probe_result: Option<ProbeResult>) {
        let Some(probe_result) = probe_result else {
            self.leader.take_if(|leader| *leader == node);
            return;
        };
        match self.observations.iter_mut().find(|observation| observation.node == node) {
            Some(observation) if observation.probe_id >= probe_id => return,
            Some(observation) => *observation = Observation { node, probe_id, probe_result },
            None => {
                if self.observations.len() == MAX_OBSERVATION_COUNT {
                    self.observations.remove(0);
                }
                self.observations.push(Observation { node, probe_id, probe_result });
            }
        }
        // Within a known term only the leader's own response counts, because followers keep naming a failed leader.
        if probe_result.leader == Some(node) {
            self.crashed_term = self.crashed_term.min(probe_result.term.saturating_sub(1));
            if self.leader.is_none() || probe_result.term > self.leader_term {
                (self.leader, self.leader_term) = (Some(node), probe_result.term);
            }
        } else if probe_result.term > self.max_observed_term || self.leader == Some(node) {
            self.leader = probe_result.leader;
        }
        self.max_observed_term = self.max_observed_term.max(probe_result.term);
        if let Some(leader) = probe_result.leader {
            self.record_leadership(probe_result.term, leader);
        }
    }

    /// Returns whether a quorum of `claim.voters` had no higher term at some time after `call` began. Calls and probes
    /// take their ids from one counter, so a probe with a higher id was sent later.
    pub fn is_confirmed(&self, call: CallId, responder: NodeId, claim: &TermClaim) -> bool {
        let decision = claim.check_probe_results(responder, |node| {
            let observation = self.observations.iter().find(|observation| observation.node == node)?;
            (observation.probe_id > call.0).then_some(observation.probe_result)
        });
        decision == ClaimDecision::Confirmed || is_planted(PlantedBug::NoTermProbe)
    }
}
