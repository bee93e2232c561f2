//! Counts the responses to one request to the session registries of one or more regions. Performs no I/O.
//!
//! A region confirms a request with a majority of the voters of the session's partition. No other stores can replace them,
//! because only such a majority overlaps every one that responds to another front.

use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, NodeId, RegionId, ShardId};
use hearthdb_protocol::data::TransactionId;
use hearthdb_protocol::session_registry::{ClaimOwner, ClaimStatus, SessionAction, SessionResult};
use hearthdb_session_registry::Partition;
use smallvec::SmallVec;
use std::time::Duration;

/// A front may commit without a `Verify` if the commit arrives this soon after it has sent a granted request.
pub const LEASE_DURATION: Duration = Duration::from_millis(250);
/// Every lease that has begun is over after this time, on a clock that may be 10% faster.
const LEASE_EXPIRY_DELAY: Duration = Duration::from_millis(275);
/// Ends the wait for an optional region, and for a majority of stores that have lost no record. An asynchronous driver sends a
/// statement outside its transaction if that fails while the statement waits for a connection, so this is not shorter.
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces `ROUND_TIMEOUT` while a voter is copying the partition's records, or lacks the map that makes it a voter.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistryError {
    /// No majority of a required region has responded.
    Unresponsive,
    /// No majority has `Registration::required_history`, or the claim of a `Verify`.
    Incomplete,
    Conflict,
    Superseded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundState {
    Running,
    /// A majority of the partition's voters has confirmed the request.
    Confirmed,
    Skipped,
    Failed(RegistryError),
}

/// The part of a `Registration` in one region.
pub struct Round {
    pub region: RegionId,
    pub state: RoundState,
    /// If false, the round ends as `Skipped` instead of `Failed`.
    pub is_required: bool,
    pub start_time: Instant,
    pub resend_time: Instant,
    /// The stores that count, each with its `SessionResult::partition` and the version of its map.
    responders: SmallVec<[(NodeId, Option<u32>, u64); 3]>,
    incomplete_responders: Vec<NodeId>,
    /// The voters whose last response may still change, as `RECOVERY_TIMEOUT` describes.
    recovering_voters: Vec<NodeId>,
    /// When a store outside the partition first responded.
    non_voter_response_time: Option<Instant>,
}

impl Round {
    fn new(region: RegionId, is_required: bool, now: Instant) -> Self {
        Self {
            region,
            state: RoundState::Running,
            is_required,
            start_time: now,
            resend_time: now,
            responders: SmallVec::new(),
            incomplete_responders: Vec::new(),
            recovering_voters: Vec::new(),
            non_voter_response_time: None,
        }
    }

    /// A voter whose map has former voters has not copied their records, so it does not count.
    pub fn has_vote(&self, node: NodeId, partition: &Partition) -> bool {
        self.responders.iter().any(|&(responder, index, map_version)| {
            (responder, index) == (node, Some(partition.shard.index)) && map_version >= partition.voters_version
        })
    }

    /// A store outside `partition` has no records, so its response shows nothing about those of the voters.
    pub fn has_incomplete_responder(&self, partition: Option<&Partition>) -> bool {
        self.incomplete_responders.iter().any(|node| partition.is_none_or(|partition| partition.voters.contains(node)))
    }

    /// Returns the age at which a round with an incomplete responder fails.
    pub fn get_incomplete_timeout(&self) -> Duration {
        if self.recovering_voters.is_empty() { ROUND_TIMEOUT } else { RECOVERY_TIMEOUT }
    }

    /// Forgets the response of a store outside the partition while `is_changing` shows that the map may lack a new voter.
    /// That lasts until placement, which may be electing a leader, has recorded the shard's membership.
    pub fn defer_partition_outage(&mut self, now: Instant, is_changing: impl FnOnce() -> bool) {
        self.non_voter_response_time.take_if(|_| now - self.start_time < RECOVERY_TIMEOUT && is_changing());
    }

    /// Returns whether the voters are unresponsive although other stores respond. During a stall or an outage of the whole
    /// region the round waits as long as a statement does.
    pub fn has_partition_outage(&self, now: Instant) -> bool {
        self.non_voter_response_time.is_some_and(|time| now - time >= self.get_incomplete_timeout())
    }
}

fn is_majority(group: &[NodeId], is_counted: impl Fn(NodeId) -> bool) -> bool {
    2 * group.iter().filter(|node| is_counted(**node)).count() > group.len()
}

pub struct Registration {
    pub id: TransactionId,
    pub owner: ClaimOwner,
    pub action: SessionAction,
    /// The shard of the transaction's database.
    pub home: Option<ShardId>,
    /// A store counts only if it has lost no request from this long before `start_time` on.
    pub required_history: Option<Duration>,
    pub start_time: Instant,
    pub deadline: Instant,
    /// Only the results of the requests that were sent with this value count. The first one was sent at `epoch_time`.
    pub epoch: u8,
    pub epoch_time: Instant,
    pub rounds: SmallVec<[Round; 1]>,
    pub split_count: u8,
    /// The registry of the front's region does not name that region as the session's last one.
    pub is_new_in_region: bool,
    /// For `Abort`, another front may hold the claim. For `FindCommit`, a store knows the transaction.
    pub has_other_owner: bool,
    pub is_committed: bool,
    error: Option<RegistryError>,
    pub last_confirmation_time: Instant,
}

impl Registration {
    pub fn new(id: TransactionId, owner: ClaimOwner, action: SessionAction, now: Instant, deadline: Instant) -> Self {
        Self {
            id,
            owner,
            action,
            home: None,
            required_history: None,
            start_time: now,
            deadline,
            epoch: 0,
            epoch_time: now,
            rounds: SmallVec::new(),
            split_count: 0,
            is_new_in_region: false,
            has_other_owner: false,
            is_committed: false,
            error: None,
            last_confirmation_time: now,
        }
    }

    pub fn add_region(&mut self, region: RegionId, is_required: bool, now: Instant) {
        if self.rounds.iter().all(|round| round.region != region) {
            self.rounds.push(Round::new(region, is_required, now));
        }
    }

    /// Requires the region of `home` in place of that of the previous home, which the database has left.
    pub fn set_home(&mut self, home: ShardId, own_region: RegionId, now: Instant) {
        let previous_region = self.home.replace(home).map(|shard| shard.region);
        for round in &mut self.rounds {
            if round.region == home.region || round.region == own_region {
                round.is_required = true;
                if matches!(round.state, RoundState::Skipped | RoundState::Failed(RegistryError::Unresponsive))
                    && previous_region != Some(home.region)
                {
                    *round = Round::new(round.region, true, now);
                }
            } else if Some(round.region) == previous_region && round.state != RoundState::Confirmed {
                round.state = RoundState::Skipped;
            }
        }
        self.add_region(home.region, true, now);
    }

    /// Discards the responses of the running rounds.
    pub fn advance_epoch(&mut self, now: Instant) {
        (self.epoch, self.epoch_time) = (self.epoch.wrapping_add(1), now);
        for round in &mut self.rounds {
            round.responders.clear();
            round.resend_time = now;
        }
    }

    pub fn record_result(
        &mut self,
        (region, node): (RegionId, NodeId),
        map_version: u64,
        partition: Option<&Partition>,
        result: &SessionResult,
        now: Instant,
    ) {
        let Some(round) = self.rounds.iter_mut().find(|round| round.region == region) else { return };
        self.split_count = self.split_count.max(result.split_count);
        match (self.action, result.status) {
            (SessionAction::Claim { .. }, ClaimStatus::Superseded) => self.error = Some(RegistryError::Superseded),
            (SessionAction::Claim { .. } | SessionAction::Verify, ClaimStatus::Conflict | ClaimStatus::Superseded) => {
                self.error.get_or_insert(RegistryError::Conflict);
            }
            (SessionAction::Abort, ClaimStatus::Conflict | ClaimStatus::Superseded)
            | (SessionAction::FindCommit, ClaimStatus::Granted) => self.has_other_owner = true,
            (_, ClaimStatus::Committed) => self.is_committed = true,
            _ => {}
        }
        if round.state != RoundState::Running {
            return;
        }
        round.responders.retain(|(responder, ..)| *responder != node);
        round.incomplete_responders.retain(|responder| *responder != node);
        round.recovering_voters.retain(|voter| *voter != node);
        if partition.is_some_and(|partition| {
            partition.voters.contains(&node)
                && (result.is_recovering
                    || result.partition != Some(partition.shard.index)
                    || map_version < partition.voters_version)
        }) {
            round.recovering_voters.push(node);
        }
        if partition.is_some_and(|partition| !partition.voters.contains(&node)) {
            round.non_voter_response_time.get_or_insert(now);
        }
        let coverage = Duration::from_millis(result.coverage_ms.into());
        let required_coverage = self.required_history.filter(|_| round.is_required);
        if required_coverage.is_some_and(|history| coverage < history + (now - self.start_time))
            || (self.action, result.status) == (SessionAction::Verify, ClaimStatus::Missing)
        {
            round.incomplete_responders.push(node);
        } else if coverage >= LEASE_EXPIRY_DELAY {
            // With this `coverage`, every lease of the store's previous process has expired, so the store counts.
            round.responders.push((node, result.partition, map_version));
        }
        if partition.is_some_and(|partition| is_majority(&partition.voters, |node| round.has_vote(node, partition))) {
            (round.state, self.last_confirmation_time) = (RoundState::Confirmed, now);
        }
    }

    /// Returns whether the round of `region` has ended without the partition's voters, so that another front can miss it.
    pub fn has_bypassed_voters(&self, region: RegionId) -> bool {
        self.rounds.iter().any(|round| round.region == region && round.state == RoundState::Skipped)
    }

    pub fn is_confirmed_everywhere(&self) -> bool {
        self.rounds.iter().all(|round| round.state == RoundState::Confirmed)
    }

    /// Returns whether the voters of the front's own region, and of the database's, have confirmed the request.
    pub fn is_confirmed_by_voters(&self, own_region: RegionId) -> bool {
        let is_confirmed =
            |region| self.rounds.iter().any(|round| round.region == region && round.state == RoundState::Confirmed);
        is_confirmed(own_region) && self.home.is_none_or(|home| is_confirmed(home.region))
    }

    /// Returns `None` while the registration must be awaited.
    pub fn poll_outcome(&self, now: Instant) -> Option<Result<(), RegistryError>> {
        let find_error = |round: &Round| if let RoundState::Failed(error) = round.state { Some(error) } else { None };
        if let Some(error) = self.error.or_else(|| self.rounds.iter().find_map(find_error)) {
            return Some(Err(error));
        }
        // The other front's lease has begun before a majority had the abort, or it finds the abort.
        let may_have_lease = self.action == SessionAction::Abort
            && self.has_other_owner
            && now < self.last_confirmation_time + LEASE_EXPIRY_DELAY
            && !is_planted(PlantedBug::NoLeaseWait);
        let is_running = self.rounds.iter().any(|round| round.state == RoundState::Running);
        (self.is_committed || !(is_running || may_have_lease)).then_some(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_protocol::data::SessionKey;

    #[test]
    fn count_only_the_voters_of_the_partition_as_having_an_abort() {
        let (region, now) = (RegionId(1), Instant::default());
        let (id, owner) =
            (TransactionId { session: SessionKey([0; 16]), number: 1 }, ClaimOwner { front: 1, serial: 1 });
        let mut abort = Registration::new(id, owner, SessionAction::Abort, now, now + ROUND_TIMEOUT);
        abort.add_region(region, false, now);
        let results = [RoundState::Confirmed, RoundState::Skipped].map(|state| {
            abort.rounds[0].state = state;
            abort.has_bypassed_voters(region)
        });
        assert_eq!(results, [false, true]);
    }
}
