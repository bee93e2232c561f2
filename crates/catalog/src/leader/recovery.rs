//! Starts a leader's history, after taking back from the directories every change that the catalog has lost.
//!
//! A leader cannot tell from its own disk whether that is old or empty, so each one does the following.
//! 1. It commits a new number, and claims it at a majority of the directories, which report their positions.
//! 2. If one is ahead, it copies the missing changes or a snapshot as a directory would, and returns to step 1.
//! 3. It commits the start of its history.
//!
//! # Invariants
//! - A history's number is above that of every earlier history, because any two majorities intersect.
//! - A history starts with every acknowledged revocation and schema, because a majority of the directories held them.
//! - A claim is sent only after it is committed, so a replaced leader cannot claim a higher number than its successor.
//! - A directory that reported an empty feed may have been created again, and may have lost what it acknowledged. It
//!   counts toward the majority only once it has the newest reported position, or if all directories have reported.
//!   A snapshot of that position need not be complete if the catalog holds all its changes.
//! - A catalog that was empty or overridden awaits a report from every region that the operator has not declared lost.
//!   A directory that was created again can look complete although it has copied only a lagging one.
//! - A history starts without a user only with the permission of `hearthdb init`, because `root` then gets its initial
//!   password.

pub mod divergence_merge;
pub mod lost_moves;
pub mod lost_shard_moves;
pub mod lost_shards;

use super::state::{Metadata, read_metadata};
use crate::pull_timeout::PullTimeout;
use crate::quorum::{find_majority_value, get_last_override_term};
use crate::replica::Replica;
use crate::rows::{HISTORY_KEY, METADATA_KEY, Table, encode_value, read_entry};
use bytes::Bytes;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, Job, JobClass, JobOutput, RegionId, ShardId};
use hearthdb_protocol::catalog::{
    Change, ClaimReport, DirectoryRequest, DirectoryResponse, Entry, EntryKey, Feed, FeedBatch, HistoryClaim,
    HistoryStart, HistoryTag, PerFeed,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{LeaderContext, ProposalId};
use hearthdb_storage::{ReadError, ReadMode, WriteBatch};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(200);
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// Once a loss is evident, the directories outside the first majority get this long to report what only they hold.
const REMAINING_REPORTS_TIMEOUT: Duration = Duration::from_secs(1);
/// They get this long, once in a term, if the majority depends on a directory that was empty or is unverified. Longer
/// than the election of a directory's leader.
const UNVERIFIED_MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Summarizes the responses to all claims of this term, including the rejections.
#[derive(Default)]
struct ReportSummary {
    /// The highest history number and sequence number.
    newest_positions: PerFeed<(u64, u64)>,
    /// The regions whose directories have reported an empty feed.
    empty_regions: BTreeSet<RegionId>,
}

impl ReportSummary {
    fn record_report(&mut self, region: RegionId, report: &ClaimReport) {
        for feed in Feed::ALL {
            if report.sequences[feed] == 0 {
                self.empty_regions.insert(region);
            } else {
                self.newest_positions[feed] = self.newest_positions[feed].max(get_position(report, feed));
            }
        }
    }

    /// Returns whether the directory of `region` was empty, and has not copied all that any directory has reported.
    fn is_incomplete(&self, region: RegionId, report: &ClaimReport) -> bool {
        let is_behind = |feed| report.sequences[feed] == 0 || get_position(report, feed) < self.newest_positions[feed];
        self.empty_regions.contains(&region) && Feed::ALL.into_iter().any(is_behind)
    }

    /// Returns whether the directory would be complete after its snapshot loads, and `replica` holds all that it would
    /// then report. Waiting reveals nothing in that case, and `replica` may be the only source of the remaining pages.
    fn is_load_covered(&self, report: &ClaimReport, replica: &Replica) -> bool {
        let is_covered = |feed| {
            let sequence = report.highest_sequences[feed];
            (1..=replica.get_sequences()[feed]).contains(&sequence)
                && (report.history.get_number(), sequence) >= self.newest_positions[feed]
        };
        replica.history.continues(&report.history, report.highest_sequences) && Feed::ALL.into_iter().all(is_covered)
    }
}

fn get_position(report: &ClaimReport, feed: Feed) -> (u64, u64) {
    (report.history.get_number(), report.sequences[feed])
}

#[derive(Clone, Copy)]
struct Source {
    feed: Feed,
    region: RegionId,
    history_number: u64,
    needs_snapshot: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Unloaded,
    LoadingMetadata,
    LoadingTopology,
    Claiming {
        claim: HistoryClaim,
        calls: FxHashMap<CallId, RegionId>,
        reports: BTreeMap<RegionId, ClaimReport>,
        /// Set when a majority has reported.
        deadline: Option<Instant>,
    },
    Pulling {
        source: Source,
        call: Option<CallId>,
    },
    Finished,
}

#[derive(Default)]
pub struct Recovery {
    metadata: Metadata,
    stage: Stage,
    report_summary: ReportSummary,
    pull_timeout: PullTimeout,
    unverified_majority_deadline: Option<Instant>,
    /// The stage continues once this is applied.
    proposal: Option<ProposalId>,
    /// The regions from which the last tick had no report, and which the operator has not declared lost.
    awaited_regions: Vec<String>,
    /// The last round of reports has shown no user.
    is_cluster_empty: bool,
    next_warning_time: Instant,
}

impl Recovery {
    pub fn into_metadata(self) -> Metadata {
        self.metadata
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished) && self.proposal.is_none()
    }

    pub fn explain_wait(&self) -> String {
        if self.is_cluster_empty {
            return "neither the catalog nor any directory holds a user. Check the data directories and their volumes; \
                    `hearthdb init` without --region and --catalog bootstraps a new cluster"
                .to_owned();
        }
        if self.awaited_regions.is_empty() {
            return "the catalog is catching up with the directories. It needs a majority of all regions, including those \
                    in --lost-regions; if too few remain, create lost ones again with `hearthdb init --region NAME`"
                .to_owned();
        }
        format!(
            "the catalog is catching up with the directories, and has no report from {:?}. It needs a majority of the \
             regions, and after a loss of disks all of them. `hearthdb init --catalog --lost-regions NAMES` continues \
             without regions that are permanently lost",
            self.awaited_regions
        )
    }

    /// Includes the regions that only the configuration lists, which cannot report.
    fn list_awaited_regions(&self, context: &dyn LeaderContext) -> Vec<String> {
        let Stage::Claiming { reports, .. } = &self.stage else { return Vec::new() };
        let topology = self.metadata.get_known_topology(context);
        let unresponsive_regions = topology.regions.iter().filter(|region| !reports.contains_key(&region.id));
        let unknown_names = context.list_configured_regions().into_iter().skip(topology.count_region_ids());
        let lost_regions = context.get_catalog_permission().lost_regions;
        let names = unresponsive_regions.map(|region| region.name.clone()).chain(unknown_names);
        names.filter(|name| !lost_regions.contains(name)).collect()
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        context.set_timer(context.get_time() + TICK_INTERVAL);
        if let Stage::Unloaded = self.stage {
            self.stage = Stage::LoadingMetadata;
            self.next_warning_time = context.get_time() + WARNING_INTERVAL;
            let snapshot = context.get_snapshot(Table::Metadata.get_keyspace());
            context.spawn_job(Job::new(JobClass::Read, move || read_metadata(&*snapshot)));
        }
        self.awaited_regions = self.list_awaited_regions(context);
        if context.get_time() >= self.next_warning_time {
            self.next_warning_time = context.get_time() + WARNING_INTERVAL;
            tracing::warn!(awaited_regions = ?self.awaited_regions, "{}", self.explain_wait());
        }
        self.send_requests(context);
        self.evaluate_reports(context);
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, output: JobOutput) {
        match *output.downcast::<Result<Metadata, ReadError>>().expect("every job loads the metadata") {
            Ok(mut metadata) if matches!(self.stage, Stage::LoadingMetadata) => {
                self.stage = Stage::LoadingTopology;
                let entries = context.get_snapshot(metadata.get_entries_table(Feed::Control).get_keyspace());
                context.spawn_job(Job::new(JobClass::Read, move || {
                    let entry = read_entry(&*entries, &EntryKey::Topology, ReadMode::Blocking)?;
                    metadata.topology = entry.and_then(Entry::into_topology).unwrap_or_default();
                    Ok::<_, ReadError>(metadata)
                }));
            }
            Ok(metadata) => {
                self.metadata = metadata;
                self.start_claim(context, 0);
            }
            Err(error) => {
                tracing::error!(%error, "cannot load the catalog's metadata");
                self.stage = Stage::Unloaded;
            }
        }
    }

    pub fn handle_applied(&mut self, context: &mut dyn LeaderContext, applied_proposal: ProposalId) {
        self.proposal.take_if(|proposal| *proposal <= applied_proposal);
        self.send_requests(context);
    }

    pub fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, response: Option<Response>) {
        let response = if let Some(Response::Directory(response)) = response { Some(response) } else { None };
        match &mut self.stage {
            Stage::Claiming { claim, calls, reports, .. } => {
                let (Some(region), Some(DirectoryResponse::Claim(report))) = (calls.remove(&call), response) else {
                    return;
                };
                if self.metadata.history.conflicts_with(&HistoryTag::new(&report.history, 0)) {
                    return;
                }
                self.report_summary.record_report(region, &report);
                if report.promise != *claim {
                    return self.start_claim(context, report.promise.number);
                }
                reports.insert(region, *report);
                self.evaluate_reports(context);
            }
            Stage::Pulling { source, call: pull_call } if *pull_call == Some(call) => {
                let source = *source;
                self.pull_timeout.finish_call(context.get_time(), response.is_some());
                self.finish_pull(context, source, response);
            }
            _ => {}
        }
    }

    fn start_claim(&mut self, context: &mut dyn LeaderContext, rejected_number: u64) {
        let number = self.metadata.claimed_number.max(self.metadata.history.get_number()).max(rejected_number) + 1;
        self.metadata.claimed_number = number;
        context.update_topology(&self.metadata.get_known_topology(context));
        self.propose_update(context, |_, _| {});
        let claim = HistoryClaim { number, nonce: context.generate_random() };
        self.stage = Stage::Claiming { claim, calls: FxHashMap::default(), reports: BTreeMap::new(), deadline: None };
    }

    fn send_requests(&mut self, context: &mut dyn LeaderContext) {
        let send_request = |context: &mut dyn LeaderContext, region, request, timeout| {
            context.start_call(ShardId::for_directory(region), Request::Directory(request), timeout)
        };
        match &mut self.stage {
            _ if self.proposal.is_some() => {}
            Stage::Claiming { claim, calls, reports, .. } => {
                for region in &self.metadata.get_known_topology(context).regions {
                    // An incomplete directory copies from the others meanwhile.
                    let is_incomplete = |report| self.report_summary.is_incomplete(region.id, report);
                    if reports.get(&region.id).is_none_or(is_incomplete)
                        && calls.values().all(|other| *other != region.id)
                    {
                        let request = DirectoryRequest::ClaimHistory(*claim);
                        calls.insert(send_request(context, region.id, request, CLAIM_TIMEOUT), region.id);
                    }
                }
            }
            Stage::Pulling { source, call: call @ None } => {
                let Source { feed, region, history_number, needs_snapshot } = *source;
                let state = &self.metadata.feeds[feed];
                let next_key = state.snapshot_load.as_ref().map(|load| load.next_key.clone());
                let request = match next_key.or(needs_snapshot.then(Bytes::new)) {
                    Some(start_key) => DirectoryRequest::ReadSnapshot { history_number, feed, start_key },
                    None => DirectoryRequest::ReadFeed { history_number, feed, after_sequence: state.log.sequence },
                };
                let timeout = self.pull_timeout.start_call(context.get_time());
                *call = Some(send_request(context, region, request, timeout));
            }
            _ => {}
        }
    }

    fn evaluate_reports(&mut self, context: &mut dyn LeaderContext) {
        let awaited_regions = self.list_awaited_regions(context);
        let Stage::Claiming { reports, deadline, .. } = &mut self.stage else { return };
        let (now, topology) = (context.get_time(), self.metadata.get_known_topology(context));
        if find_majority_value(&topology, |region| reports.contains_key(&region)) != Some(true) {
            return;
        }
        // Both conditions are stored, and hold until the recovery has ended. The catalog's first commit sets `generation`.
        let has_lost_disks =
            self.metadata.generation == 0 || self.metadata.override_term < get_last_override_term(context);
        let is_registered = |name: &String| topology.find_region(name).is_some();
        if has_lost_disks && awaited_regions.iter().any(is_registered) {
            return;
        }
        let mut replica = self.metadata.to_replica();
        let newest_history = reports.values().map(|report| &report.history).max_by_key(|history| history.get_number());
        let newer_history =
            newest_history.filter(|history| history.get_number() > replica.history.get_number()).cloned();
        let has_lost_commits = newer_history.is_some() || find_source(&replica, reports).is_some();
        // The disks may be from before the addition of a region. The catalog cannot address that region, but the empty
        // directories copy from it.
        let has_unknown_region = context.list_configured_regions().len() > topology.count_region_ids();
        if has_unknown_region || topology.regions.iter().any(|region| !reports.contains_key(&region.id)) {
            let summary = &self.report_summary;
            let has_majority = |is_counted: &dyn Fn(RegionId, &ClaimReport) -> bool| {
                let has_report = |region| reports.get(&region).is_some_and(|report| is_counted(region, report));
                find_majority_value(&topology, has_report) == Some(true)
            };
            // A round that follows a pull can show no loss although another feed is still missing.
            let is_loss_detected = has_lost_commits || self.metadata.has_lost_commits;
            let is_counted = |region, report: &ClaimReport| {
                !summary.is_incomplete(region, report)
                    || (!is_loss_detected && summary.is_load_covered(report, &replica))
            };
            if !awaited_regions.is_empty() && !has_majority(&is_counted) {
                return;
            }
            if !has_majority(&|region, report| !report.is_unverified && !summary.empty_regions.contains(&region))
                && now < *self.unverified_majority_deadline.get_or_insert(now + UNVERIFIED_MAJORITY_TIMEOUT)
            {
                return;
            }
            if is_loss_detected && now < *deadline.get_or_insert(now + REMAINING_REPORTS_TIMEOUT) {
                return;
            }
        }
        if !has_lost_commits || is_planted(PlantedBug::NoHistoryCheck) || is_planted(PlantedBug::ReusedCatalogIds) {
            let reports = std::mem::take(reports);
            return self.start_history(context, &reports);
        }

        let reports = std::mem::take(reports);
        tracing::warn!(sequences = ?replica.get_sequences(), "the catalog has lost commits, and copies them from a directory");
        self.metadata.may_have_diverged |= newer_history.is_some();
        // An earlier recovery, whose source failed, may have left a snapshot unfinished.
        let has_stale_load = !std::mem::replace(&mut self.metadata.has_lost_commits, true)
            && Feed::ALL.into_iter().any(|feed| replica.feeds[feed].snapshot_load.is_some());
        self.propose_update(context, |updated_replica, writes| {
            let history = newer_history.unwrap_or_else(|| replica.history.clone());
            if has_stale_load || !history.continues(&replica.history, replica.get_highest_sequences()) {
                replica.discard_entries(writes);
            }
            replica.history = history;
            *updated_replica = replica;
        });
        match find_source(&self.metadata.to_replica(), &reports) {
            Some(source) => self.stage = Stage::Pulling { source, call: None },
            None => self.start_history(context, &reports),
        }
    }

    fn finish_pull(&mut self, context: &mut dyn LeaderContext, source: Source, response: Option<DirectoryResponse>) {
        let (feed, old_region_count) = (source.feed, self.metadata.topology.count_region_ids());
        let old_removed_count = self.metadata.topology.removed_regions.len();
        let min_page_sequence = self.metadata.to_replica().get_min_snapshot_sequence(feed);
        let (mut result, mut needs_snapshot) = (Ok(()), false);
        match response {
            Some(DirectoryResponse::Batches(batches)) if !batches.is_empty() => {
                self.propose_update(context, |replica, writes| {
                    result = batches.iter().try_for_each(|batch| replica.apply_batch(writes, feed, batch));
                });
                if (1..self.metadata.topology.count_region_ids()).contains(&old_region_count) {
                    self.metadata.region_addition_sequence = self.metadata.feeds.control.log.sequence;
                } else if self.metadata.topology.removed_regions.len() > old_removed_count {
                    // A removal starts only after the last addition is acknowledged, so no addition remains to wait
                    // for.
                    self.metadata.region_addition_sequence = 0;
                }
            }
            Some(DirectoryResponse::FeedTrimmed) => needs_snapshot = true,
            Some(DirectoryResponse::SnapshotPage(page)) if page.position.min_sequence >= min_page_sequence => {
                self.propose_update(context, |replica, writes| result = replica.apply_page(writes, feed, page));
            }
            // The directory that sent the earlier pages has failed, and this one is behind it.
            Some(DirectoryResponse::SnapshotPage(_)) => {
                self.propose_update(context, |replica, writes| replica.discard_entries(writes));
                return self.start_claim(context, 0);
            }
            _ => return self.start_claim(context, 0),
        }
        if let Err(error) = result {
            tracing::error!(?feed, %error, "cannot apply a directory's changes");
            return self.start_claim(context, 0);
        }
        self.stage = Stage::Pulling { source: Source { needs_snapshot, ..source }, call: None };
        self.send_requests(context);
    }

    fn start_history(&mut self, context: &mut dyn LeaderContext, reports: &BTreeMap<RegionId, ClaimReport>) {
        let replica = self.metadata.to_replica();
        self.is_cluster_empty = replica.get_sequences().names == 0
            && replica.last_user_change_sequence == 0
            && !context.get_catalog_permission().may_create_root;
        if self.is_cluster_empty {
            // The stage has no reports left, so the next tick queries the directories again.
            return;
        }
        // The lost commits of an override may have changed only tasks and moves, of which no directory knows.
        let override_term = get_last_override_term(context);
        self.metadata.has_lost_commits |=
            std::mem::replace(&mut self.metadata.override_term, override_term) < override_term;
        // Directories that have lost commits themselves cannot show that the catalog has lost no move.
        let topology = self.metadata.get_known_topology(context);
        let is_verified = |region| reports.get(&region).is_some_and(|report| !report.is_unverified);
        if topology.regions.len() > 1 && find_majority_value(&topology, is_verified) != Some(true) {
            self.metadata.mark_regions_unscanned(&topology);
        }
        let (number, sequences) = (self.metadata.claimed_number, self.metadata.get_sequences());
        let start = HistoryStart { number, sequences, nonce: context.generate_random() };
        self.propose_update(context, |replica, writes| {
            let missing_batch = build_missing_user_batch(replica, reports);
            replica.history = Arc::new(replica.history.build_successor(start));
            if let Some(batch) = missing_batch {
                replica.apply_batch(writes, Feed::Names, &batch).expect("the batch was just encoded");
            }
        });
        self.stage = Stage::Finished;
    }

    /// Proposes the writes of `update` together with the resulting metadata.
    fn propose_update(&mut self, context: &mut dyn LeaderContext, update: impl FnOnce(&mut Replica, &mut WriteBatch)) {
        let (proposal, writes) = context.extend_proposal();
        let mut replica = self.metadata.to_replica();
        update(&mut replica, writes);
        self.metadata.set_replica(replica);
        let keyspace = Table::Metadata.get_keyspace();
        writes.put(keyspace, METADATA_KEY, &encode_value(&self.metadata));
        writes.put(keyspace, HISTORY_KEY, &encode_value(&*self.metadata.history));
        self.proposal = Some(proposal);
    }
}

fn iterate_continued_reports<'a>(
    replica: &'a Replica,
    reports: &'a BTreeMap<RegionId, ClaimReport>,
) -> impl Iterator<Item = (&'a RegionId, &'a ClaimReport)> {
    reports.iter().filter(|(_, report)| replica.history.continues(&report.history, report.highest_sequences))
}

/// Returns the directory that is furthest ahead of `replica` in its history, in the first feed in which any is.
fn find_source(replica: &Replica, reports: &BTreeMap<RegionId, ClaimReport>) -> Option<Source> {
    Feed::ALL.into_iter().find_map(|feed| {
        let (&region, report) = iterate_continued_reports(replica, reports)
            .filter(|(_, report)| report.sequences[feed] > replica.get_sequences()[feed])
            .max_by_key(|(_, report)| report.sequences[feed])?;
        Some(Source { feed, region, history_number: report.history.get_number(), needs_snapshot: false })
    })
}

/// A change of a user is in both feeds. If only the control feed's copy has survived, this returns the names feed's
/// next batch, which repeats the change and skips to the sequence number that the control feed refers to.
fn build_missing_user_batch(replica: &Replica, reports: &BTreeMap<RegionId, ClaimReport>) -> Option<FeedBatch> {
    let (previous_sequence, last_sequence) = (replica.get_sequences().names, replica.last_user_change_sequence);
    if last_sequence <= previous_sequence {
        return None;
    }
    let reports = iterate_continued_reports(replica, reports).map(|(_, report)| report);
    let changes = reports.flat_map(|report| &report.early_user_changes);
    let changes: BTreeMap<_, _> = changes
        .filter(|change| change.names_sequence > previous_sequence)
        .map(|change| (change.names_sequence, Change { names_sequence: 0, ..change.clone() }))
        .collect();
    tracing::warn!(
        recovered_count = changes.len(),
        "no directory has the names feed from {previous_sequence} to {last_sequence}; recovering its changes of users"
    );
    Some(FeedBatch { previous_sequence, last_sequence, changes: encode_value(&Vec::from_iter(changes.into_values())) })
}
