//! Elects a leader without the voters that an operator has declared lost.
//!
//! The candidate needs the votes of all other voters. It may be a learner, which can hold the most complete log.
//!
//! # Invariants
//! - Such an election has a term far above the last surviving entry's. The lost replicas may have held elections that
//!   no survivor saw, and positions, keyspace ids and map versions are unique only while terms are.
//! - A replica that observes such a term is no longer recovered. Lost replicas that were only paused would otherwise
//!   elect a leader in a still later term, and depose the survivors.
//! - The first entry of that term records the override in the membership, so every later leader knows of it.

use super::Group;
use crate::shared_state::SharedGroupState;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::replication::{Incarnation, ReplicaState};
use rand::Rng;
use std::time::Duration;

const PERMISSION_DURATION: Duration = Duration::from_secs(60);
/// The term jumps by one to two times this, at random, so that overrides on two sides of a partition differ too.
/// Half of it is more elections than a group can hold in a day, and 500 jumps fit in the 28 term bits of a keyspace id.
const MIN_TERM_JUMP: u64 = 1 << 18;

/// An operator's statement that the data of `lost_nodes` will not return.
pub(super) struct OverridePermission {
    pub lost_nodes: Vec<NodeId>,
    pub expiry_time: Instant,
}

pub fn is_separated_by_override(earlier_term: u64, later_term: u64) -> bool {
    later_term >= earlier_term + MIN_TERM_JUMP / 2
}

impl Group {
    pub fn override_quorum(&mut self, shared: &mut SharedGroupState, lost_nodes: &[NodeId]) -> bool {
        if self.has_active_leader(shared) || !self.has_data() || lost_nodes.contains(&shared.node) {
            return false;
        }
        let expiry_time = shared.now + PERMISSION_DURATION;
        self.override_permission = Some(OverridePermission { lost_nodes: lost_nodes.to_vec(), expiry_time });
        true
    }

    pub fn cancel_quorum_override(&mut self) {
        self.override_permission = None;
    }

    pub(super) fn has_term_jumped(&self) -> bool {
        self.term >= self.entries.get_last_position().term + MIN_TERM_JUMP
    }

    /// Prepares the vote round of an override. A repeated round does not jump again.
    pub(super) fn jump_term(&mut self, shared: &mut SharedGroupState) {
        if !self.has_term_jumped() {
            self.term =
                self.entries.get_last_position().term + shared.random.random_range(MIN_TERM_JUMP..2 * MIN_TERM_JUMP);
        }
    }

    /// Moves to `term`, which another replica has reported and which is not earlier than the current one.
    pub(super) fn adopt_term(&mut self, shared: &mut SharedGroupState, term: u64, has_voted: bool) {
        assert!(term >= self.term, "the term of shard {} falls from {} to {term}", self.shard, self.term);
        if self.state == ReplicaState::Recovered && is_separated_by_override(self.term, term) {
            (self.state, self.incarnation) = (ReplicaState::Recovering, Incarnation(shared.random.random()));
        }
        (self.term, self.has_voted) = (term, has_voted);
    }

    /// Returns whether an override separates the current term from this replica's last committed entry.
    pub(super) fn has_missed_override(&self) -> bool {
        is_separated_by_override(self.entries.get_position(self.commit_index).term, self.term)
    }
}
