//! The catalog's link to each region: pushes to its directory, and the shards that its placement offers.
//!
//! # Acknowledging the control feed
//! A change is acknowledged once a majority of the directories holds it, because every revocation proof reads such a
//! majority. After a region is added, a majority of the previous regions must hold the addition first: a directory
//! that still counts only those regions then learns of the addition before it can complete a proof.

use super::recovery::divergence_merge::DivergenceMerge;
use super::state::{Metadata, State};
use super::tasks::Tasks;
use crate::client::{LOCAL_DIRECTORY_TIMEOUT, POLL_INTERVAL};
use crate::quorum::{find_majority_among, find_majority_value};
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::{
    CatalogClock, DirectoryPosition, DirectoryRequest, DirectoryResponse, Feed, FeedBatch, FeedPush, FeedSequences,
    History, HistoryTag, PerFeed,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::NodeDescriptor;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the election of a directory's leader.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A directory that has been unresponsive for this long does not delay acknowledgements of the control feed.
const SLOW_DIRECTORY_TIMEOUT: Duration = Duration::from_millis(750);
/// Nor does one that has lacked a change of the majority for this long. Its fronts then poll the other regions.
const LAGGING_DIRECTORY_TIMEOUT: Duration = LOCAL_DIRECTORY_TIMEOUT;
const SHARD_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Per feed and region. A directory that confirms its pushes more slowly pulls the further batches at its own pace.
const MAX_UNCONFIRMED_PUSH_BYTES: usize = 2 << 20;
/// A directory that is further behind loads a snapshot. This covers such a load at the highest rate of creates.
const MAX_RETAINED_CHANGES: u64 = 20_000_000;

/// The pushed batches of one feed that a directory has not reported as applied.
#[derive(Default)]
struct PushWindow {
    /// The `last_sequence` and the size of each.
    batches: VecDeque<(u64, usize)>,
    size_bytes: usize,
}

impl PushWindow {
    /// Adds those of `batches` that fit, and returns them. The directory has applied the feed up to `applied_sequence`.
    fn admit_batches(&mut self, applied_sequence: u64, batches: &[FeedBatch]) -> Vec<FeedBatch> {
        while let Some((_, size_bytes)) = self.batches.pop_front_if(|(sequence, _)| *sequence <= applied_sequence) {
            self.size_bytes -= size_bytes;
        }
        let admit_batch = |batch: &FeedBatch| {
            (self.size_bytes < MAX_UNCONFIRMED_PUSH_BYTES).then(|| {
                self.batches.push_back((batch.last_sequence, batch.changes.len()));
                self.size_bytes += batch.changes.len();
                batch.clone()
            })
        };
        batches.iter().map_while(admit_batch).collect()
    }
}

#[derive(Default)]
struct RegionLink {
    /// Zero unless the directory is in the current history. They go down if it loses commits.
    sequences: FeedSequences,
    is_in_current_history: bool,
    is_in_other_cluster: bool,
    is_unconfirmed: bool,
    /// Set while the directory holds changes that the catalog has lost.
    merge: Option<DivergenceMerge>,
    /// Counts the pushes, so that the response to an earlier one does not replace that to a later one.
    push_count: u64,
    acknowledged_push_number: u64,
    push_windows: PerFeed<PushWindow>,
    /// When the oldest push since the last response was sent.
    unresponsive_start_time: Option<Instant>,
    /// A control sequence that the directory lacks, and a time at which a majority held it.
    missing_control_sequence: Option<(u64, Instant)>,
    open_shards: Vec<ShardId>,
    assigned_database_count: usize,
    shard_call: Option<CallId>,
    shard_refresh_time: Instant,
}

impl RegionLink {
    fn get_unresponsive_duration(&self, now: Instant) -> Duration {
        now - self.unresponsive_start_time.unwrap_or(now)
    }

    /// Returns how long the directory has lacked one change that a majority holds. That holds `majority_sequence` now.
    fn update_control_lag(&mut self, majority_sequence: u64, now: Instant) -> Duration {
        let is_missing = |(sequence, _): &(u64, Instant)| self.sequences.control < *sequence;
        self.missing_control_sequence =
            self.missing_control_sequence.into_iter().chain([(majority_sequence, now)]).find(is_missing);
        self.missing_control_sequence.map_or(Duration::ZERO, |(_, time)| now - time)
    }

    fn record_position(&mut self, applied: &Metadata, region: RegionId, position: DirectoryPosition) {
        let DirectoryPosition { history: tag, sequences, highest_sequences, is_unconfirmed } = position;
        if sequences.control == 0 && self.sequences.control > 0 {
            // The directory has become empty, so the region may have been created again with other shards.
            self.open_shards.clear();
        }
        self.is_unconfirmed = is_unconfirmed;
        self.is_in_current_history = tag.number == applied.history.get_number();
        self.sequences = if self.is_in_current_history { sequences } else { FeedSequences::default() };
        let is_diverged = |history: &Arc<History>| {
            tag.number < applied.history.get_number() && !applied.history.continues(history, highest_sequences)
        };
        let Some(history) = tag.history.filter(is_diverged) else { return self.merge = None };
        if self
            .merge
            .as_ref()
            .is_none_or(|old| (old.history.get_number(), old.end_sequences) != (tag.number, sequences))
        {
            let fork_sequences = applied.history.find_common_prefix(&history);
            tracing::warn!(region = region.0, ?fork_sequences, ?sequences, "a directory has diverged from the catalog");
            self.merge = Some(DivergenceMerge::new(history, fork_sequences.unwrap_or(sequences), sequences));
        }
    }
}

#[derive(Default)]
pub struct Regions {
    links: BTreeMap<RegionId, RegionLink>,
    /// The region of each call, and the number of its push.
    calls: FxHashMap<CallId, (RegionId, u64)>,
    majority_names_sequence: u64,
    acknowledged_control_sequence: u64,
    /// Sequence numbers that the directories hold, and the times by which their fronts have polled them.
    replicated_control_sequences: VecDeque<(Instant, u64)>,
}

impl Regions {
    pub fn is_reachable(&self, region: RegionId, now: Instant) -> bool {
        self.links
            .get(&region)
            .is_none_or(|link| !link.is_in_other_cluster && link.get_unresponsive_duration(now) < UNREACHABLE_TIMEOUT)
    }

    /// Unlike `is_reachable`, requires that the directory has responded recently, and in the current history.
    pub fn is_responsive(&self, region: RegionId, now: Instant) -> bool {
        let link = self.links.get(&region);
        link.is_some_and(|link| {
            link.is_in_current_history && link.get_unresponsive_duration(now) < SLOW_DIRECTORY_TIMEOUT
        })
    }

    pub fn is_in_current_history(&self, region: RegionId) -> bool {
        self.links.get(&region).is_some_and(|link| link.is_in_current_history)
    }

    pub fn remove_region_state(&mut self, region: RegionId) {
        self.links.remove(&region);
    }

    pub fn get_divergence_merge(&mut self, region: RegionId) -> Option<&mut DivergenceMerge> {
        self.links.get_mut(&region)?.merge.as_mut()
    }

    pub fn iterate_divergence_merges(&mut self) -> impl Iterator<Item = (RegionId, &mut DivergenceMerge)> {
        self.links.iter_mut().filter_map(|(region, link)| Some((*region, link.merge.as_mut()?)))
    }

    /// Returns what the directory of `region` is known to hold.
    pub fn get_sequences(&self, region: RegionId) -> FeedSequences {
        self.links.get(&region).map(|link| link.sequences).unwrap_or_default()
    }

    /// Returns how much of the names feed `region` holds, or can obtain from any majority of the regions. The majority
    /// of two regions does not count: it is the first region alone, which may be lost together with the catalog.
    pub fn get_available_names_sequence(&self, region: RegionId) -> u64 {
        let majority_sequence = if self.links.len() == 2 { 0 } else { self.majority_names_sequence };
        self.get_sequences(region).names.max(majority_sequence)
    }

    pub fn get_majority_names_sequence(&self) -> u64 {
        self.majority_names_sequence
    }

    pub fn get_acknowledged_control_sequence(&self) -> u64 {
        self.acknowledged_control_sequence
    }

    pub fn get_trim_sequences(&self, metadata: &Metadata) -> FeedSequences {
        PerFeed::from_fn(|feed| {
            let sequences = metadata.topology.regions.iter().map(|region| self.get_sequences(region.id)[feed]);
            sequences.min().unwrap_or(0).max(metadata.feeds[feed].log.sequence.saturating_sub(MAX_RETAINED_CHANGES))
        })
    }

    pub fn is_open_shard(&self, shard: ShardId) -> bool {
        self.links.get(&shard.region).is_some_and(|link| link.open_shards.contains(&shard))
    }

    /// Returns the shard for the next database in `region`, or `None` until its placement has responded.
    pub fn choose_shard(&mut self, region: RegionId) -> Option<ShardId> {
        self.take_candidate_shards(region)?.next()
    }

    /// Like `choose_shard`, but among the shards with the fewest incoming moves. The moves to a stalled shard would
    /// otherwise fill the sources' windows, which all shards of `region` share.
    pub fn choose_move_target(&mut self, region: RegionId, tasks: &Tasks) -> Option<ShardId> {
        self.take_candidate_shards(region)?.min_by_key(|shard| tasks.get_incoming_move_count(*shard))
    }

    /// Advances the rotation, and returns the open shards from the one whose turn it is.
    fn take_candidate_shards(&mut self, region: RegionId) -> Option<impl Iterator<Item = ShardId>> {
        let link = self.links.get_mut(&region).filter(|link| !link.open_shards.is_empty())?;
        let index = compute_shard_index(link.assigned_database_count, link.open_shards.len());
        link.assigned_database_count += 1;
        Some(link.open_shards[index..].iter().chain(&link.open_shards[..index]).copied())
    }

    /// Sends applied `batches`, or a heartbeat if there are none, to every directory.
    pub fn send_pushes(
        &mut self,
        context: &mut dyn LeaderContext,
        state: &State,
        command_position: u64,
        batches: PerFeed<Vec<FeedBatch>>,
    ) {
        let applied = &state.applied_metadata;
        let trim_sequences = self.get_trim_sequences(applied);
        for region in &applied.topology.regions {
            let link = self.links.entry(region.id).or_default();
            link.unresponsive_start_time.get_or_insert(context.get_time());
            link.push_count += 1;
            let merge = link.merge.as_ref().filter(|merge| merge.is_finished(state.get_applied_commit_number()));
            let receiver_number = if link.is_in_current_history { applied.history.get_number() } else { 0 };
            let push = FeedPush {
                history: HistoryTag::new(&applied.history, receiver_number),
                batches: PerFeed::from_fn(|feed: Feed| {
                    link.push_windows[feed].admit_batches(link.sequences[feed], &batches[feed])
                }),
                sequences: applied.get_sequences(),
                trim_sequences,
                clock: CatalogClock { position: command_position, generation: applied.generation },
                merged_position: merge.map(|merge| (merge.history.get_number(), merge.end_sequences)),
            };
            let request = Request::Directory(DirectoryRequest::Push(Box::new(push)));
            let call = context.start_call(ShardId::for_directory(region.id), request, CALL_TIMEOUT);
            self.calls.insert(call, (region.id, link.push_count));
        }
    }

    pub fn refresh_shards(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        for (region, link) in &mut self.links {
            if link.shard_call.is_none() && (link.open_shards.is_empty() || now >= link.shard_refresh_time) {
                let request = Request::Placement(PlacementRequest::ListOpenShards);
                let call = context.start_call(ShardId::for_placement(*region), request, CALL_TIMEOUT);
                link.shard_call = Some(call);
                link.shard_refresh_time = now + SHARD_REFRESH_INTERVAL;
                self.calls.insert(call, (*region, 0));
            }
        }
    }

    /// Returns the region that responded, and its stores if its placement reported them.
    pub fn handle_response(
        &mut self,
        applied: &Metadata,
        call: CallId,
        response: Option<Response>,
    ) -> Option<(RegionId, Vec<NodeDescriptor>)> {
        let (region, push_number) = self.calls.remove(&call)?;
        let link = self.links.get_mut(&region)?;
        link.shard_call.take_if(|shard_call| *shard_call == call);
        match response? {
            Response::Directory(DirectoryResponse::Position(position))
                if applied.history.conflicts_with(&position.history) =>
            {
                if !std::mem::replace(&mut link.is_in_other_cluster, true) {
                    tracing::error!(
                        region = region.0,
                        "the region's stores hold the data of another cluster, and are not used"
                    );
                }
                None
            }
            Response::Directory(DirectoryResponse::Position(position)) => {
                if push_number > link.acknowledged_push_number {
                    link.acknowledged_push_number = push_number;
                    link.record_position(applied, region, position);
                }
                (link.unresponsive_start_time, link.is_in_other_cluster) = (None, false);
                let sequence = find_majority_value(&applied.topology, |id| self.get_sequences(id).names);
                self.majority_names_sequence = self.majority_names_sequence.max(sequence.unwrap_or(0));
                Some((region, Vec::new()))
            }
            Response::Placement(PlacementResponse::OpenShards { shards, stores }) => {
                // A region that is being created again has none of its former shards.
                link.open_shards = shards;
                (!link.open_shards.is_empty()).then_some((region, stores))
            }
            _ => None,
        }
    }

    /// Advances `get_acknowledged_control_sequence`, and returns when to call again.
    ///
    /// Safety needs only the majority. Waiting also for the other directories that keep up, and for their fronts to poll,
    /// means that without faults a new password or schema is in effect everywhere when its command returns.
    pub fn acknowledge_control_changes(&mut self, applied: &Metadata, now: Instant) -> Option<Instant> {
        let regions = &applied.topology.regions;
        let get_sequence = |region| {
            self.links.get(&region).filter(|link| !link.is_unconfirmed).map_or(0, |link| link.sequences.control)
        };
        let previous_regions = &regions[..regions.len().saturating_sub(1)];
        if find_majority_among(previous_regions.iter(), get_sequence)
            .is_none_or(|sequence| sequence >= applied.region_addition_sequence)
        {
            let majority_sequence = find_majority_value(&applied.topology, get_sequence).unwrap_or(0);
            let mut sequence = majority_sequence;
            for link in self.links.values_mut() {
                if link.update_control_lag(majority_sequence, now) < LAGGING_DIRECTORY_TIMEOUT
                    && link.merge.is_none()
                    && link.get_unresponsive_duration(now) < SLOW_DIRECTORY_TIMEOUT
                {
                    sequence = sequence.min(link.sequences.control);
                }
            }
            let last_entry = self.replicated_control_sequences.back();
            if sequence > last_entry.map_or(self.acknowledged_control_sequence, |(_, sequence)| *sequence) {
                self.replicated_control_sequences.push_back((now + POLL_INTERVAL * 3 / 2, sequence));
            }
        }
        while let Some((_, sequence)) = self.replicated_control_sequences.pop_front_if(|(time, _)| *time <= now) {
            self.acknowledged_control_sequence = sequence;
        }
        self.replicated_control_sequences.front().map(|(time, _)| *time)
    }
}

/// Visits each shard once per round, and starts each round at a pseudorandom shard. With a fixed order, an application that
/// creates three databases per user would have all those of one kind, and so their load, on one of three stores.
fn compute_shard_index(assigned_database_count: usize, shard_count: usize) -> usize {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix_bits = |value: u64| (value ^ (value >> 32)).wrapping_mul(MULTIPLIER);
    let round = (assigned_database_count / shard_count) as u64;
    let offset = (mix_bits(mix_bits(round)) >> 32) as usize;
    (assigned_database_count + 1 + offset) % shard_count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_databases(shard_count: usize, stride: usize, database_count: usize) -> Vec<usize> {
        let mut counts = vec![0; shard_count];
        (0..database_count).for_each(|index| counts[compute_shard_index(index * stride, shard_count)] += 1);
        counts
    }

    #[test]
    fn assign_each_shard_once_per_round() {
        for round_count in 1..20 {
            assert_eq!(count_databases(6, 1, 6 * round_count), [round_count; 6]);
        }
    }

    #[test]
    fn spread_every_nth_database_over_all_shards() {
        for (shard_count, stride) in
            [6, 12, 16].into_iter().flat_map(|count| (2..=144).map(move |stride| (count, stride)))
        {
            let counts = count_databases(shard_count, stride, 1000 * shard_count);
            assert!(counts.iter().all(|count| (850..1150).contains(count)), "stride={stride} counts={counts:?}");
        }
    }
}
