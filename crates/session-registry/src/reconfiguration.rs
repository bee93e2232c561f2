//! Decides which copies a voter needs after the voters of its partition have changed. Performs no I/O.
//!
//! A front confirms a record at a majority of one *membership*, counting only stores whose maps have that membership.
//! Majorities of two memberships need not intersect. So every voter of a new membership copies, also one that stays.
//!
//! # Invariants
//! - From the horizon that a voter reports on, its table has every record that an earlier membership has confirmed.
//! - A copy that is not partial has those records too. A partial copy has only what its source has received as a voter.
//!   That does not depend on another copy, so the voters of one membership do not wait for each other.
//! - `find_horizon` combines one table that has the records from before the first of `former_memberships` with copies
//!   that intersect every majority of each later membership.

use crate::table::Horizon;
use hearthdb_base::NodeId;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::region_map::NodeList;
use std::collections::BTreeSet;

/// What a store that has yet to copy the records of earlier memberships has received itself.
#[derive(Clone, Copy)]
pub struct PartialHistory {
    /// The store has lost no request that it has received as a voter from this time on.
    pub horizon: Horizon,
    /// This process has seen the store become a voter, and has lost no request since then.
    pub is_promotion: bool,
}

pub struct Reconfiguration {
    pub history: PartialHistory,
    /// The store's own table lacks the records from before `former_memberships`, so it needs a copy that is not partial.
    pub needs_full_copy: bool,
    /// The version of the store's last map with the first of `former_memberships`.
    pub previous_version: u64,
    /// The memberships that the store has adopted, from that of `previous_version` to the one before the current one.
    pub former_memberships: Vec<NodeList>,
    /// The stores that can have been voters in the maps that the store has skipped. Empty if it has skipped none.
    pub possible_voters: BTreeSet<NodeId>,
    /// The skipped maps span so little time that the stores which stay unresponsive are assumed not to have been a majority
    /// in one. Otherwise two dead stores would reset the coverage at most changes, because skipped versions are common.
    pub has_only_short_gaps: bool,
}

/// Returns the time from which `copy_count` of the copies with `horizons` lack no claim.
pub fn find_common_horizon(horizons: impl Iterator<Item = Horizon>, copy_count: usize) -> Option<Horizon> {
    let mut horizons = Vec::from_iter(horizons);
    horizons.sort_unstable();
    horizons.get(copy_count - 1).copied()
}

impl Reconfiguration {
    /// Returns the stores to copy from besides the current voters.
    pub fn iterate_sources(&self) -> impl Iterator<Item = NodeId> {
        let possible_voters = self.possible_voters.iter().filter(|_| is_version_5_active());
        self.former_memberships.iter().flatten().chain(possible_voters).copied()
    }

    pub fn accepts_partial_copy(&self, node: NodeId) -> bool {
        // Below version 5 a store that is no voter does not respond, so only the current voters can replace skipped maps.
        (self.possible_voters.is_empty() || is_version_5_active())
            && !(self.needs_full_copy && self.former_memberships[0].contains(&node))
    }

    /// Returns the time from which the table of `own_node` has every record of the memberships before `voters`.
    /// `find_copy` returns the horizon of a store's completed copy, and its `CopyPage::is_partial`.
    /// `has_timed_out` shows that the stores without one are unresponsive.
    pub fn find_horizon(
        &self,
        own_node: NodeId,
        voters: &[NodeId],
        has_timed_out: bool,
        find_copy: impl Fn(NodeId) -> Option<(Horizon, bool)>,
    ) -> Option<Horizon> {
        let own_horizon = if self.history.is_promotion { Horizon::MIN } else { self.history.horizon };
        let find_node_horizon =
            |node: &NodeId| if *node == own_node { Some(own_horizon) } else { find_copy(*node).map(|copy| copy.0) };
        let copies = self.former_memberships.iter().flatten().filter_map(|node| find_copy(*node));
        let full_horizons = copies.filter(|(_, is_partial)| !is_partial).map(|(horizon, _)| horizon);
        let mut horizon = full_horizons.chain((!self.history.is_promotion).then_some(self.history.horizon)).min()?;
        for membership in &self.former_memberships {
            let horizons = membership.iter().filter_map(find_node_horizon);
            horizon = horizon.max(find_common_horizon(horizons, membership.len() / 2 + 1)?);
        }
        if !self.possible_voters.is_empty() {
            // A majority of several voters has two stores, so one store may be down.
            let is_replicated = voters.len() > 2 && self.former_memberships.iter().all(|former| former.len() > 2);
            let default_horizon = (self.has_only_short_gaps && has_timed_out).then_some(Horizon::MIN);
            let horizons = self.possible_voters.iter().filter_map(|node| find_node_horizon(node).or(default_horizon));
            horizon =
                horizon.max(find_common_horizon(horizons, self.possible_voters.len() - usize::from(is_replicated))?);
        }
        Some(horizon)
    }
}
