//! An exhaustive search of an abstract model of the restart quorum rule, together with membership change,
//! suspension of voters, discarded logs, quorum overrides and second instances of nodes.
//!
//! `HEARTHDB_MODEL_BOUNDS=NODES,VOTERS,CAMPAIGNS,ENTRIES,RESTARTS,SECOND_INSTANCES[,SUSPENDED][+discards][+override]`
//! replaces the default bounds. With `SUSPENDED`, leaders change the statuses of voters, and that many are suspended in
//! the initial state. The suffixes enable `Action::Discard` and `Action::Override`.

mod state;
mod transitions;

use rustc_hash::FxHashSet;
use state::State;

/// The rule that a search breaks on purpose, to show that the model depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    None,
    /// Plain Raft: a restarted replica counts as recovered.
    TrustedDisk,
    /// Any committed entry completes a recovery, even one appended before the restart.
    RecoveryByOldEntry,
    /// A leader changes the membership before the previous change is committed.
    OverlappingChanges,
    /// A membership may shrink until half of its voters have lost data, as when a voter is replaced by removing it first.
    HalfOfVotersFaulty,
    /// A recovered instance counts even in a log that has registered another instance of its node.
    SupersededInstanceCounts,
    /// A second instance counts as soon as it holds its registration, before that is committed.
    UncommittedRegistration,
    /// An active voter is suspended without being excluded first.
    SuspensionWithoutExclusion,
    /// A suspended voter becomes active without being excluded first.
    ResumptionWithoutExclusion,
    /// A majority counts voters that are not active.
    InactiveVoterCounts,
    /// Voters are suspended until the active ones are no majority.
    MajoritySuspended,
    /// An instance that was superseded during a suspension does not count as a node that has lost data.
    UnlimitedSupersessions,
    /// A candidate counts the vote of a recovering incarnation that started after the campaign.
    LateIncarnationVotes,
    /// A leader counts a recovering incarnation toward an entry that was appended before that incarnation started.
    LateIncarnationAcknowledges,
    /// A voter that has discarded its log counts as having entries, also for a candidate whose log ends earlier.
    DiscardedPositionIgnored,
    /// The voters that are not suspended are a quorum even if none of them is recovered.
    NoRecoveredVoterRequired,
}

#[derive(Clone, Copy, Debug)]
struct Model {
    node_count: usize,
    initial_voter_count: usize,
    /// Includes the initial leader's campaign.
    max_campaigns: usize,
    max_entries: u8,
    /// A restart of all nodes at once counts as one.
    max_restarts: u8,
    /// The nodes that get a second instance, which runs beside the first.
    max_second_instances: usize,
    /// `None` if every voter stays active.
    initial_suspended_count: Option<usize>,
    has_discards: bool,
    has_override: bool,
    mutation: Mutation,
}

impl Model {
    fn parse_bounds(bounds: &str, mutation: Mutation) -> Self {
        let (numbers, features) = bounds.split_once('+').unwrap_or((bounds, ""));
        let values: Vec<usize> =
            numbers.split(',').map(|value| value.parse().expect("a bound is an integer")).collect();
        let &[node_count, initial_voter_count, max_campaigns, entry_count, restart_count, max_second_instances] =
            &values[..values.len().min(6)]
        else {
            panic!(
                "bounds={bounds} must have the form NODES,VOTERS,CAMPAIGNS,ENTRIES,RESTARTS,SECOND_INSTANCES[,SUSPENDED]"
            );
        };
        assert!(
            node_count + max_second_instances <= state::MAX_NODES
                && max_campaigns <= state::MAX_CAMPAIGNS
                && entry_count <= state::MAX_ENTRIES
        );
        Self {
            node_count,
            initial_voter_count,
            max_campaigns,
            max_entries: entry_count as u8,
            max_restarts: restart_count as u8,
            max_second_instances,
            initial_suspended_count: values.get(6).copied(),
            has_discards: features.contains("discards"),
            has_override: features.contains("override"),
            mutation,
        }
    }

    /// Returns the number of states, or a violation followed by the actions that lead to it, last first.
    fn search_states(&self) -> Result<usize, String> {
        let mut visited = FxHashSet::default();
        self.visit_successors(&State::new(self), &mut visited)?;
        Ok(visited.len())
    }

    fn visit_successors(&self, state: &State, visited: &mut FxHashSet<u64>) -> Result<(), String> {
        if let Some(violation) = state.find_violation(self) {
            return Err(violation.to_owned());
        }
        for (node, action, successor) in self.list_successors(state) {
            if visited.insert(successor.compute_fingerprint()) {
                self.visit_successors(&successor, visited)
                    .map_err(|trace| format!("{trace}\nnode {node}: {action:?}"))?;
            }
        }
        Ok(())
    }
}

#[test]
fn exhaust_model_without_violation() {
    let default_bounds = "4,3,2,1,2,0 4,3,2,2,0,0 3,3,2,2,2,0 3,3,3,1,1,0 3,3,2,2,0,1 3,3,2,2,1,0,0 3,3,2,2,1,0,1 \
        3,3,2,1,2,0,0+discards 3,3,2,1,2,0,1+discards 3,3,2,2,0,0,0+override 3,3,2,2,0,0,1+override";
    let all_bounds = std::env::var("HEARTHDB_MODEL_BOUNDS").unwrap_or(default_bounds.to_owned());
    for bounds in all_bounds.split_whitespace() {
        let model = Model::parse_bounds(bounds, Mutation::None);
        let state_count = model.search_states().unwrap_or_else(|trace| panic!("{model:?}: {trace}"));
        println!("bounds={bounds} state_count={state_count}");
    }
}

#[test]
fn detect_each_mutation() {
    for (mutation, bounds) in [
        (Mutation::TrustedDisk, "3,3,2,1,1,0"),
        (Mutation::RecoveryByOldEntry, "3,3,2,2,1,0"),
        (Mutation::OverlappingChanges, "4,3,2,2,0,0"),
        (Mutation::HalfOfVotersFaulty, "3,3,2,1,1,0"),
        (Mutation::SupersededInstanceCounts, "3,3,2,2,0,1"),
        (Mutation::UncommittedRegistration, "3,3,2,2,0,1"),
        (Mutation::SuspensionWithoutExclusion, "3,3,2,1,1,0,0"),
        (Mutation::ResumptionWithoutExclusion, "3,3,2,1,1,0,1"),
        (Mutation::InactiveVoterCounts, "3,3,2,1,1,0,1"),
        (Mutation::MajoritySuspended, "3,3,2,2,1,0,1"),
        (Mutation::UnlimitedSupersessions, "3,3,2,1,1,1,1"),
        (Mutation::LateIncarnationVotes, "3,3,2,1,2,0,1"),
        (Mutation::LateIncarnationAcknowledges, "3,3,3,1,2,0,1"),
        (Mutation::DiscardedPositionIgnored, "3,3,2,1,2,0+discards"),
        (Mutation::NoRecoveredVoterRequired, "3,3,2,0,0,0,1+override"),
    ] {
        let result = Model::parse_bounds(bounds, mutation).search_states();
        assert!(result.is_err(), "{mutation:?} violates nothing");
    }
}
