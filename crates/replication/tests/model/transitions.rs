//! The model's actions. They allow more than the implementation does: there is no pre-vote, and any node can be
//! promoted at any time. At most a minority of the initial voter count has lost data and not yet recovered or left a
//! tombstone, and a membership always has more than twice that many voters. A node with two instances counts toward
//! that minority only while one of them is recovering, so any number of nodes may have a superseded instance. The
//! exception is an instance that is superseded while a voter is not active: it counts for as long as it runs. Any
//! number of nodes may have discarded their logs while no node has lost data; otherwise they count toward the minority.

use crate::state::{Campaign, Disk, INITIAL_DISK, Log, MAX_CAMPAIGNS, Node, State};
use crate::{Model, Mutation};
use hearthdb_protocol::replication::VoterStatus;

const SURVIVOR_TERM: u8 = u8::MAX;

#[derive(Clone, Copy, Debug)]
pub enum Action {
    StartCampaign,
    Vote {
        campaign: usize,
    },
    WinElection,
    /// Adds or removes `changed_voter`, unless that is the leader itself.
    Append {
        changed_voter: usize,
    },
    ChangeStatus {
        voter: usize,
        status: VoterStatus,
    },
    /// Appends an entry that makes `instance` the registered incarnation of its node.
    Register {
        instance: usize,
    },
    Commit {
        index: u8,
    },
    Replicate {
        campaign: usize,
        length: u8,
    },
    Recover {
        campaign: usize,
    },
    LeaveTombstone {
        campaign: usize,
    },
    Restart {
        disk: Disk,
        is_whole_cluster: bool,
    },
    StartSecondInstance {
        disk: Disk,
    },
    /// Discards the log, except where it ended. It counts as a restart.
    Discard,
    /// The node continues alone, in a term in which it rejects every other node. Those restart on their disks.
    Override,
}

impl Model {
    pub fn list_successors(&self, state: &State) -> Vec<(usize, Action, State)> {
        let mut successors = Vec::new();
        for node in 0..state.node_count {
            let mut try_action = |action| {
                let mut successor = *state;
                if self.apply_action(&mut successor, node, action).is_some()
                    && successor != *state
                    && self.is_within_fault_limit(&successor)
                {
                    successors.push((node, action, successor));
                }
            };
            try_action(Action::StartCampaign);
            if state.nodes[node].campaign.is_some() {
                try_action(Action::WinElection);
                (0..state.node_count).for_each(|changed_voter| try_action(Action::Append { changed_voter }));
                (0..state.node_count).for_each(|instance| try_action(Action::Register { instance }));
                for voter in (0..state.node_count).filter(|_| self.initial_suspended_count.is_some()) {
                    for status in [VoterStatus::Active, VoterStatus::Excluded, VoterStatus::Suspended] {
                        try_action(Action::ChangeStatus { voter, status });
                    }
                }
                (1..=self.max_entries).for_each(|index| try_action(Action::Commit { index }));
            }
            for campaign in 0..state.campaign_count {
                try_action(Action::Vote { campaign });
                (1..=state.campaigns[campaign].length)
                    .for_each(|length| try_action(Action::Replicate { campaign, length }));
                try_action(Action::Recover { campaign });
                try_action(Action::LeaveTombstone { campaign });
            }
            if self.has_override && !state.is_overridden {
                try_action(Action::Override);
            }
            // The survivor of an override is the only voter of its group, which tolerates no lost disk.
            if state.restart_count < self.max_restarts && state.nodes[node].disk.term != SURVIVOR_TERM {
                if self.has_discards {
                    try_action(Action::Discard);
                }
                for disk in list_restart_disks(state, node) {
                    try_action(Action::Restart { disk, is_whole_cluster: false });
                    try_action(Action::Restart { disk, is_whole_cluster: true });
                }
            }
            if state.node_count < self.node_count + self.max_second_instances {
                list_restart_disks(state, node)
                    .into_iter()
                    .for_each(|disk| try_action(Action::StartSecondInstance { disk }));
            }
        }
        successors
    }

    fn get_max_faults(&self) -> usize {
        (self.initial_voter_count - 1) / 2
    }

    fn is_within_fault_limit(&self, state: &State) -> bool {
        !state.get_nodes().iter().any(Node::is_faulty)
            || state.count_names(|node| node.is_faulty() || node.disk.discarded_log.is_some()) <= self.get_max_faults()
    }

    /// Returns `None` if the action is not enabled.
    fn apply_action(&self, state: &mut State, node: usize, action: Action) -> Option<()> {
        match action {
            Action::StartCampaign if state.campaign_count < self.max_campaigns => start_campaign(self, state, node),
            Action::StartCampaign => None,
            Action::Vote { campaign } => handle_vote_request(self, state, node, campaign),
            Action::WinElection => win_election(self, state, node),
            Action::Append { changed_voter } => self.append_entry(state, node, changed_voter),
            Action::ChangeStatus { voter, status } => self.change_status(state, node, voter, status),
            Action::Register { instance } => self.register_instance(state, node, instance),
            Action::StartSecondInstance { disk } => self.start_second_instance(state, node, disk),
            Action::Commit { index } => commit_entry(self, state, node, index),
            Action::Replicate { campaign, length } => replicate_log(self, state, node, campaign, length),
            Action::Recover { campaign } => self.complete_recovery(state, node, campaign),
            Action::LeaveTombstone { campaign } => leave_tombstone(state, node, campaign),
            Action::Discard => discard_log(state, node),
            Action::Override => override_quorum(state, node),
            Action::Restart { disk, is_whole_cluster } => {
                state.restart_count += 1;
                state.nodes[node].has_lost_data |= std::mem::replace(&mut state.nodes[node].disk, disk) != disk;
                for restarted in (0..state.node_count).filter(|&other| is_whole_cluster || other == node) {
                    start_incarnation(state, restarted);
                    state.nodes[restarted].is_recovering = self.mutation != Mutation::TrustedDisk;
                }
                Some(())
            }
        }
    }

    /// Returns the leader's campaign and the new length of its log.
    fn extend_log(&self, state: &mut State, leader: usize) -> Option<(usize, u8)> {
        let index = usize::from(state.nodes[leader].campaign?);
        let campaign = &mut state.campaigns[index];
        require(campaign.is_elected && campaign.length < self.max_entries)?;
        campaign.entries[usize::from(campaign.length)] = index as u8;
        campaign.length += 1;
        let length = campaign.length;
        for bits in state.nodes.iter_mut().flat_map(Node::get_membership_bits) {
            bits[index] |= (bits[index] >> (length - 1) & 1) << length;
        }
        Some((index, length))
    }

    fn append_entry(&self, state: &mut State, leader: usize, changed_voter: usize) -> Option<()> {
        let (index, length) = self.extend_log(state, leader)?;
        if state.list_instances(leader).all(|instance| instance != changed_voter) {
            self.start_change(&mut state.campaigns[index])?;
            let is_removal = state.nodes[changed_voter].is_voter(index, length);
            let is_unchecked = !is_removal || self.mutation == Mutation::OverlappingChanges;
            require(is_unchecked || is_membership_held_without(state, index, changed_voter))?;
            for instance in state.list_instances(changed_voter) {
                state.nodes[instance].voter_bits[index] ^= 1 << length;
                state.nodes[instance].set_status(index, length, VoterStatus::Active);
            }
            require(has_active_majority(state, index))?;
            let voter_count = state.count_names(|node| node.is_voter(index, length));
            require(
                voter_count + usize::from(self.mutation == Mutation::HalfOfVotersFaulty) > 2 * self.get_max_faults(),
            )?;
        }
        replicate_log(self, state, leader, index, length)
    }

    /// Makes the campaign's last entry a membership change, if the previous change and an entry of its term are committed.
    fn start_change(&self, campaign: &mut Campaign) -> Option<()> {
        require(campaign.commit_index? >= campaign.change_index || self.mutation == Mutation::OverlappingChanges)?;
        campaign.change_index = campaign.length;
        Some(())
    }

    /// Any voter, the leader too, may take a step at any time, whether or not it is reachable or recovered.
    fn change_status(&self, state: &mut State, leader: usize, voter: usize, status: VoterStatus) -> Option<()> {
        let (index, length) = self.extend_log(state, leader)?;
        self.start_change(&mut state.campaigns[index])?;
        require(state.nodes[voter].is_voter(index, length))?;
        require(match (state.nodes[voter].get_status(index, length), status) {
            (VoterStatus::Active, VoterStatus::Suspended) => self.mutation == Mutation::SuspensionWithoutExclusion,
            (VoterStatus::Suspended, VoterStatus::Active) => self.mutation == Mutation::ResumptionWithoutExclusion,
            (previous_status, _) => previous_status != status,
        })?;
        state.list_instances(voter).for_each(|instance| state.nodes[instance].set_status(index, length, status));
        require(has_active_majority(state, index) || self.mutation == Mutation::MajoritySuspended)?;
        replicate_log(self, state, leader, index, length)
    }

    /// Unlike a change of the voters, a registration need not wait for any earlier entry to be committed.
    fn register_instance(&self, state: &mut State, leader: usize, instance: usize) -> Option<()> {
        let other = state.list_instances(instance).nth(1).filter(|&other| other != leader)?;
        let (index, length) = self.extend_log(state, leader)?;
        require(state.nodes[instance].is_recovering || !state.nodes[instance].is_voter(index, length))?;
        state.nodes[instance].registered_bits[index] |= 1 << length;
        state.nodes[other].registered_bits[index] &= !(1 << length);
        state.nodes[other].recovered_acknowledged_lengths[index] = 0;
        replicate_log(self, state, leader, index, length)
    }

    fn start_second_instance(&self, state: &mut State, first: usize, disk: Disk) -> Option<()> {
        let (second, node) = (state.node_count, &mut state.nodes[first]);
        require(node.shared_name == 0)?;
        node.shared_name = (second - self.node_count + 1) as u8;
        // Any entry since the start of the first instance may have registered it.
        for (index, campaign) in state.campaigns[..state.campaign_count].iter().enumerate() {
            let first_length = if node.is_recovering { node.start_lengths[index] + 1 } else { 0 };
            node.registered_bits[index] = (first_length..=campaign.length).map(|length| 1 << length).sum();
        }
        let Node { shared_name, voter_bits, inactive_bits, suspended_bits, .. } = *node;
        state.nodes[second] = Node { shared_name, disk, voter_bits, inactive_bits, suspended_bits, ..Node::default() };
        state.node_count += 1;
        start_incarnation(state, second);
        Some(())
    }

    fn complete_recovery(&self, state: &mut State, index: usize, campaign_index: usize) -> Option<()> {
        let (node, campaign) = (state.nodes[index], state.campaigns[campaign_index]);
        let is_early = self.mutation == Mutation::UncommittedRegistration;
        let commit_index = if is_early { campaign.length } else { campaign.commit_index? };
        require(node.is_registered(campaign_index, commit_index))?;
        require(commit_index > node.start_lengths[campaign_index] || self.mutation == Mutation::RecoveryByOldEntry)?;
        require(node.disk.term == campaign.term && state.has_prefix(node.disk.log, campaign.get_prefix(commit_index)))?;
        state.nodes[index] = Node {
            is_recovering: false,
            has_lost_data: false,
            start_lengths: Default::default(),
            start_campaign_count: 0,
            ..node
        };
        state.nodes[index].disk.has_voted = true;
        require(node.is_recovering)
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Returns the intact disk, and each prefix of its log both with and without the later terms and votes.
fn list_restart_disks(state: &State, node: usize) -> Vec<Disk> {
    let disk = state.nodes[node].disk;
    let mut disks = vec![disk];
    for length in 0..=disk.log.length {
        let log = state.campaigns[usize::from(disk.log.campaign)].get_prefix(length);
        disks.extend([Disk { log, ..disk }, Disk { term: state.get_position(log).0, log, ..INITIAL_DISK }]);
    }
    disks
}

fn has_active_majority(state: &State, campaign: usize) -> bool {
    let length = state.campaigns[campaign].length;
    let inactive_count = state.count_names(|node| node.get_status(campaign, length) != VoterStatus::Active);
    2 * inactive_count < state.count_names(|node| node.is_voter(campaign, length))
}

fn is_membership_held_without(state: &State, campaign: usize, removed: usize) -> bool {
    let length = state.campaigns[campaign].length;
    let get_role = |node: &Node, entry: u8| (node.is_voter(campaign, entry), node.get_status(campaign, entry));
    let is_change =
        |entry: &u8| state.get_nodes().iter().any(|node| get_role(node, *entry) != get_role(node, entry - 1));
    let change_index = (1..=length).rfind(is_change).unwrap_or(0);
    let mut remaining = *state;
    state.list_instances(removed).for_each(|instance| remaining.nodes[instance].acknowledged_lengths[campaign] = 0);
    let holder_count = remaining
        .count_names(|node| node.is_voter(campaign, length) && node.acknowledged_lengths[campaign] >= change_index);
    holder_count > state.count_names(|node| node.is_voter(campaign, length)) / 2
}

fn start_campaign(model: &Model, state: &mut State, candidate: usize) -> Option<()> {
    let Disk { term, log, removal_index, discarded_log, .. } = state.nodes[candidate].disk;
    let (source, index) = (usize::from(log.campaign), state.campaign_count);
    require(removal_index == 0 && discarded_log.is_none() && state.nodes[candidate].is_voter(source, log.length))?;
    let mut entries = state.campaigns[source].entries;
    entries[usize::from(log.length)..].fill(0);
    state.campaigns[index] = Campaign { term: term + 1, entries, length: log.length, ..Campaign::default() };
    state.campaign_count += 1;
    for bits in state.nodes.iter_mut().flat_map(Node::get_membership_bits) {
        bits[index] = bits[source] & ((2 << log.length) - 1);
    }
    handle_vote_request(model, state, candidate, index)?;
    state.nodes[candidate].campaign = Some(index as u8);
    Some(())
}

fn handle_vote_request(model: &Model, state: &mut State, voter: usize, index: usize) -> Option<()> {
    let campaign = state.campaigns[index];
    let is_current = |log| state.get_position(campaign.get_prefix(campaign.length)) >= state.get_position(log);
    let is_log_current = is_current(state.nodes[voter].disk.log);
    let is_abstention = !state.nodes[voter].disk.discarded_log.is_none_or(is_current)
        && model.mutation != Mutation::DiscardedPositionIgnored;
    let is_late = state.nodes[voter].is_recovering
        && index < state.nodes[voter].start_campaign_count.into()
        && model.mutation != Mutation::LateIncarnationVotes;
    let is_counted = !state.is_superseded(model, &state.nodes[voter], index) && !is_late;
    let node = &mut state.nodes[voter];
    require(!campaign.is_elected && campaign.term >= node.disk.term && node.is_voter(index, campaign.length))?;
    require(node.disk.removal_index == 0 || node.disk.removal_index < campaign.length)?;
    if campaign.term > node.disk.term {
        (node.disk.term, node.disk.has_voted, node.campaign) = (campaign.term, false, None);
    }
    if !node.disk.has_voted && is_log_current {
        node.disk.has_voted = true;
        if is_counted {
            node.abstention_bits |= u8::from(is_abstention) << index;
            node.votes[index] = node.votes[index].max(if node.is_recovering { 1 } else { 2 });
        }
    }
    Some(())
}

fn win_election(model: &Model, state: &mut State, candidate: usize) -> Option<()> {
    let index = usize::from(state.nodes[candidate].campaign?);
    require(state.has_quorum(model, index, |node| (node.votes[index] > 0, node.votes[index] == 2)))?;
    let voter_count = state.count_names(|node| node.is_voter(index, state.campaigns[index].length));
    require(state.count_names(|node| node.abstention_bits >> index & 1 == 1) <= voter_count / 2)?;
    state.campaigns[index].is_elected = true;
    for node in &mut state.nodes {
        node.votes[index] = 0;
        node.abstention_bits &= !(1 << index);
    }
    Some(())
}

fn replicate_log(model: &Model, state: &mut State, follower: usize, index: usize, length: u8) -> Option<()> {
    let campaign = state.campaigns[index];
    let prefix = campaign.get_prefix(length);
    let disk = state.nodes[follower].disk;
    require(campaign.is_elected && campaign.term >= disk.term && length > disk.removal_index)?;
    let log = if state.has_prefix(disk.log, prefix) { disk.log } else { prefix };
    let is_counted = !state.is_superseded(model, &state.nodes[follower], index);
    // A snapshot that ends before the discarded log leaves a disk that is rolled back.
    let is_rollback =
        disk.discarded_log.is_some_and(|discarded| state.get_position(log) < state.get_position(discarded));
    let node = &mut state.nodes[follower];
    node.has_lost_data |= is_rollback;
    node.disk = Disk { term: campaign.term, log, ..INITIAL_DISK };
    node.campaign = node.campaign.filter(|&own| usize::from(own) == index);
    // Acknowledgements of earlier terms' entries commit nothing, so recording them would only add states.
    if is_counted && usize::from(prefix.campaign) == index {
        node.acknowledged_lengths[index] = node.acknowledged_lengths[index].max(length);
        let is_unrestricted = !node.is_recovering || model.mutation == Mutation::LateIncarnationAcknowledges;
        let first_length = if is_unrestricted { 1 } else { node.start_lengths[index] + 1 };
        node.counted_bits[index] |= (first_length..=length).map(|length| 1 << length).sum::<u8>();
        if !node.is_recovering {
            node.recovered_acknowledged_lengths[index] = node.recovered_acknowledged_lengths[index].max(length);
        }
    }
    Some(())
}

fn commit_entry(model: &Model, state: &mut State, leader: usize, length: u8) -> Option<()> {
    let index = usize::from(state.nodes[leader].campaign?);
    require(Some(length) > state.campaigns[index].commit_index && length <= state.campaigns[index].length)?;
    require(usize::from(state.campaigns[index].get_prefix(length).campaign) == index)?;
    state.campaigns[index].commit_index = Some(length);
    let get_result = |node: &Node| {
        (node.counted_bits[index] >> length & 1 == 1, node.recovered_acknowledged_lengths[index] >= length)
    };
    require(state.has_quorum(model, index, get_result))?;
    // The registration of a second instance may now be on fewer than a majority of the other nodes. To those that lack
    // it, the first instance is indistinguishable from a disk that was rolled back.
    let last_index = state.campaigns[index].length;
    let has_suspension = state.count_names(|node| node.get_status(index, last_index) != VoterStatus::Active) > 0;
    for second in (0..state.node_count).filter(|_| has_suspension && model.mutation != Mutation::UnlimitedSupersessions)
    {
        if get_result(&state.nodes[second]) == (true, false) {
            state.list_instances(second).skip(1).for_each(|first| state.nodes[first].has_lost_data = true);
        }
    }
    Some(())
}

fn leave_tombstone(state: &mut State, index: usize, campaign: usize) -> Option<()> {
    let (node, removal_index) = (state.nodes[index], state.campaigns[campaign].commit_index?);
    require(!node.is_voter(campaign, removal_index) && removal_index > node.disk.removal_index)?;
    // A node that holds its own later promotion ignores the removal.
    let Log { campaign: source, length } = node.disk.log;
    let is_promotion = |entry: &u8| node.is_voter(source.into(), *entry) && !node.is_voter(source.into(), entry - 1);
    let promotion = state.campaigns[usize::from(source)].get_prefix((1..=length).rfind(is_promotion).unwrap_or(0));
    require(state.get_position(promotion) < state.get_position(state.campaigns[campaign].get_prefix(removal_index)))?;
    state.nodes[index].disk = Disk { log: Log::default(), removal_index, discarded_log: None, ..node.disk };
    // A removal does not repair a node that has been promoted again since.
    let is_voter_again = |other: usize| node.voter_bits[other] >> removal_index > 1;
    state.nodes[index].has_lost_data &= (0..state.campaign_count).any(is_voter_again);
    start_incarnation(state, index);
    Some(())
}

fn discard_log(state: &mut State, index: usize) -> Option<()> {
    let disk = &mut state.nodes[index].disk;
    require(disk.log.length > 0)?;
    disk.discarded_log = Some(std::mem::take(&mut disk.log));
    state.restart_count += 1;
    start_incarnation(state, index);
    Some(())
}

/// Nodes that have removed the survivor are a group without it, which no rule prevents.
fn override_quorum(state: &mut State, survivor: usize) -> Option<()> {
    let is_known_voter =
        |node: &Node| state.nodes[survivor].is_voter(node.disk.log.campaign.into(), node.disk.log.length);
    require(state.get_nodes().iter().all(is_known_voter))?;
    (0..state.node_count).for_each(|index| start_incarnation(state, index));
    state.nodes[survivor].disk = Disk { term: SURVIVOR_TERM, removal_index: u8::MAX, ..INITIAL_DISK };
    state.is_overridden = true;
    Some(())
}

fn start_incarnation(state: &mut State, index: usize) {
    let start_lengths = state.campaigns.map(|campaign| campaign.length);
    let (start_campaign_count, registered_bits) = (state.campaign_count as u8, [0; MAX_CAMPAIGNS]);
    state.nodes[index] = Node {
        is_recovering: true,
        campaign: None,
        start_lengths,
        start_campaign_count,
        registered_bits,
        ..state.nodes[index]
    };
}
