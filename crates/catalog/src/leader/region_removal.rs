//! Drains and removes regions, and changes the list of catalog nodes.
//!
//! A majority of the regions before a removal need not intersect one after it. So a removal has two steps, as in joint consensus:
//! 1. The topology names the region as leaving. From then on every majority must be one both with and without it.
//! 2. Once such a majority holds that topology, and every other region holds the names feed, the region leaves the list.
//!
//! # Invariants
//! - No database gets a draining region as its home, except by a move that was queued before.
//! - No user gets a draining region as its `autoCreateRegion`.
//! - A leaving region is draining, and no route names it, in the catalog or in another region's directory. So a catalog
//!   that has lost commits needs nothing from its shards.
//! - Step 2 is final once a node has seen it, because the region's nodes then exit. A catalog that has lost it repeats it.
//! - At most one region is leaving or waiting for the acknowledgement of its addition.
//! - The id and the name of a removed region are never used again.

use super::Catalog;
use super::commands::{CommandResult, Failure, defer_command, reject_command};
use super::loader::find_row;
use super::moves::Move;
use super::tasks::{Completion, Step, Task};
use super::waiters::{Condition, Outcome};
use crate::rows::Table;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Entry, Feed, FeedSequences, PerFeed, Reply};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::{NodeDescriptor, Topology};
use hearthdb_storage::{ReadError, Snapshot};
use std::time::Duration;

/// A single catalog node could not tell whether its disk is an old copy.
const MIN_REMAINING_CATALOG_NODES: usize = 2;
const MAX_CATALOG_NODES: usize = 7;
/// A scan that has found a use of the region responds only to the commands of this period, because the use may end.
const FINDING_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RegionRemoval {
    /// The region has been draining since this scan started.
    scan: Option<(RegionId, Scan)>,
    /// The end of the names feed in the scan's snapshot, which the directories must hold before step 1.
    scanned_names_sequence: u64,
    /// What the directories must hold before step 2: the ends of the feeds when this leader first saw a leaving region.
    required_sequences: Option<FeedSequences>,
}

enum Scan {
    Running(JobId),
    Unused,
    Used { cause: String, expiry_time: Instant },
}

impl RegionRemoval {
    /// Returns `output` unless it is that of a scan, possibly a cancelled one.
    pub fn handle_job(&mut self, job: JobId, output: JobOutput, now: Instant) -> Option<JobOutput> {
        let ScanOutput(finding) = match output.downcast() {
            Ok(output) => *output,
            Err(output) => return Some(output),
        };
        if let Some((_, scan)) = self.scan.as_mut().filter(|(_, scan)| matches!(scan, Scan::Running(id) if *id == job))
        {
            *scan = finding.map_or(Scan::Unused, |cause| Scan::Used { cause, expiry_time: now + FINDING_LIFETIME });
        }
        None
    }
}

struct ScanOutput(Option<String>);

/// Describes the first route, user or move that names the region. Blocks.
fn find_use(
    names: &dyn Snapshot,
    moves: &dyn Snapshot,
    region: RegionId,
    region_name: &str,
) -> Result<Option<String>, ReadError> {
    let entry_use = find_row(names, &[], |key, entry| match entry {
        Entry::Route(route) if route.home.shard.region == region => {
            Some(format!("it is the home of database {:?}", String::from_utf8_lossy(&key[1..])))
        }
        Entry::User(user) if user.auto_create_region.as_deref() == Some(region_name) => {
            Some(format!("it is the autoCreateRegion of user {:?}", user.name))
        }
        _ => None,
    })?;
    let move_use = find_row(moves, &[], |name, moves: Vec<Move>| {
        let is_target = moves.iter().any(|queued| queued.to_region == region);
        is_target.then(|| format!("database {:?} is moving there", String::from_utf8_lossy(name)))
    })?;
    Ok(entry_use.or(move_use))
}

/// Returns the shard that the task's step names, or else its home. A cleanup step is sent there.
fn get_other_shard(task: &Task) -> ShardId {
    match task.step {
        Step::Move { target, .. } | Step::CancelMove { target, .. } | Step::Discard { target, .. } => target,
        Step::Activate { source } | Step::Release { source } => source.shard,
        Step::Create | Step::Drop | Step::DeleteSessions | Step::TakeName => task.home.shard,
    }
}

fn involves_region(task: &Task, region: RegionId) -> bool {
    [task.home.shard.region, get_other_shard(task).region].contains(&region)
        || matches!(&task.completion, Completion::Replace { route, .. } if route.home.shard.region == region)
}

impl Catalog {
    pub(super) fn check_not_draining(&self, region: RegionId) -> Result<(), Failure> {
        if !self.state.metadata.topology.draining_regions.contains(&region) {
            return Ok(());
        }
        let message = format!("region {:?} is draining, and takes no further database", self.get_region_name(region));
        reject_command(ErrorCode::IllegalOperation, message)
    }

    pub(super) fn set_draining(&mut self, name: &str, is_draining: bool) -> CommandResult {
        let (region, mut topology) = (self.find_region(name)?, Topology::clone(&self.state.metadata.topology));
        if topology.draining_regions.contains(&region) != is_draining {
            if topology.leaving_region == Some(region) {
                return reject_command(ErrorCode::IllegalOperation, format!("region {name:?} is being removed"));
            }
            topology.draining_regions.retain(|other| *other != region);
            topology.draining_regions.extend(is_draining.then_some(region));
            self.region_removal.scan.take_if(|(scanned_region, _)| *scanned_region == region);
            self.state.publish_topology(topology);
        }
        Ok(self.await_control_feed(Reply::Done))
    }

    pub(super) fn remove_region(&mut self, context: &mut dyn LeaderContext, name: &str) -> CommandResult {
        let mut topology = Topology::clone(&self.state.metadata.topology);
        if topology.removed_regions.iter().any(|region| region.name == name) {
            return Ok(self.await_control_feed(Reply::Done));
        }
        let region = self.find_region(name)?;
        if topology.leaving_region != Some(region) {
            if let Some(cause) = self.explain_removal_rejection(context, region, name)? {
                return reject_command(
                    ErrorCode::IllegalOperation,
                    format!("region {name:?} cannot be removed: {cause}"),
                );
            }
            topology.leaving_region = Some(region);
            self.state.publish_topology(topology);
        }
        Ok(Outcome::new(Reply::Done, [Condition::RegionRemoved(region)]))
    }

    fn explain_removal_rejection(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
        name: &str,
    ) -> Result<Option<String>, Failure> {
        let (topology, now) = (self.state.metadata.topology.clone(), context.get_time());
        if topology.regions.len() == 1 {
            return Ok(Some("it is the only one".to_owned()));
        }
        if !topology.draining_regions.contains(&region) {
            return Ok(Some(
                "it is not draining; run `hearthdb configure-region` with --draining true first".to_owned(),
            ));
        }
        if topology.catalog_nodes.iter().filter(|node| node.region != name).count() < MIN_REMAINING_CATALOG_NODES {
            let cause = format!(
                "fewer than {MIN_REMAINING_CATALOG_NODES} catalog nodes would remain; use `hearthdb add-catalog-node`"
            );
            return Ok(Some(cause));
        }
        if self.is_recovering_entries() {
            return Ok(Some(
                "the catalog is still checking the regions after a loss of commits, for about 4 minutes".to_owned(),
            ));
        }
        self.check_regions_are_settled()?;
        if let Some(cause) = self.scan_for_use(context, region, name)? {
            return Ok(Some(cause));
        }
        if let Some(task) = self.tasks.list_tasks().find(|task| involves_region(task, region)) {
            self.check_reachable(context, region)?;
            return defer_command(format!("region {name:?} has yet to delete its copy of database {:?}", task.name));
        }
        for other in topology.regions.iter().filter(|other| other.id != region) {
            if !self.regions.is_responsive(other.id, now) {
                return Err(Failure::Unreachable(other.id));
            }
            if self.regions.get_sequences(other.id).names < self.region_removal.scanned_names_sequence {
                return defer_command(format!("the directory of region {:?} is catching up", other.name));
            }
        }
        Ok(None)
    }

    /// The catalog may then find databases of which it has no route yet.
    fn is_recovering_entries(&mut self) -> bool {
        !self.state.metadata.unscanned_regions.is_empty() || self.regions.iterate_divergence_merges().next().is_some()
    }

    /// Defers a change of the regions until the previous one is complete.
    pub(super) fn check_regions_are_settled(&self) -> Result<(), Failure> {
        let metadata = &self.state.metadata;
        if let Some(region) = metadata.topology.leaving_region {
            return defer_command(format!("region {:?} is being removed", self.get_region_name(region)));
        }
        if self.regions.get_acknowledged_control_sequence() < metadata.region_addition_sequence {
            return defer_command(
                "a majority of the regions has not learned of the previous change of the regions".to_owned(),
            );
        }
        Ok(())
    }

    /// Defers the command until a job has read all routes, users and moves, because no counter has those of one region.
    fn scan_for_use(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
        name: &str,
    ) -> Result<Option<String>, Failure> {
        let applied = &self.state.applied_metadata;
        match &self.region_removal.scan {
            Some((_, Scan::Running(_))) => {}
            Some((scanned_region, Scan::Unused)) if *scanned_region == region => return Ok(None),
            Some((scanned_region, Scan::Used { cause, expiry_time }))
                if *scanned_region == region && context.get_time() < *expiry_time =>
            {
                let cause = cause.clone();
                self.region_removal.scan = None;
                return Ok(Some(cause));
            }
            // The snapshots must contain every command that has preceded the drain.
            _ if applied.topology.version != self.state.metadata.topology.version => {}
            _ => {
                self.region_removal.scanned_names_sequence = applied.get_sequences().names;
                let tables = [applied.get_entries_table(Feed::Names), Table::Moves];
                let ([names, moves], name) =
                    (tables.map(|table| context.get_snapshot(table.get_keyspace())), name.to_owned());
                let scan = move || {
                    ScanOutput(
                        find_use(&*names, &*moves, region, &name)
                            .unwrap_or_else(|error| Some(format!("the catalog's {error}"))),
                    )
                };
                self.region_removal.scan =
                    Some((region, Scan::Running(context.spawn_job(Job::new(JobClass::Background, scan)))));
            }
        }
        defer_command(format!("the catalog is checking that region {name:?} is empty"))
    }

    /// Takes step 2 when it is safe, and responds to the commands that wait for it.
    pub(super) fn advance_region_removal(&mut self, context: &mut dyn LeaderContext) {
        let last_sequences = PerFeed::from_fn(|feed| self.state.get_last_sequence(feed));
        for region in
            Vec::from_iter(self.state.applied_metadata.topology.removed_regions.iter().map(|region| region.id))
        {
            self.regions.remove_region_state(region);
            for mut waiter in
                self.waiters.take_waiters(Condition::RegionRemoved(region)..=Condition::RegionRemoved(region))
            {
                waiter.outcome.conditions.push(Condition::ControlAcknowledged(last_sequences.control));
                self.advance_waiter(context, waiter);
            }
        }
        self.delete_tasks_of_removed_regions(context);
        if self.is_recovering_entries() {
            // The recovery may add a route to the scanned region.
            self.region_removal.scan = None;
        }
        let Some(region) = self.state.metadata.topology.leaving_region else { return };
        let required = *self.region_removal.required_sequences.get_or_insert(last_sequences);
        let mut topology = Topology::clone(&self.state.metadata.topology);
        let mut other_regions = topology.regions.iter().filter(|other| other.id != region);
        let is_waiting = self.regions.get_acknowledged_control_sequence() < required.control
            || other_regions.any(|other| self.regions.get_sequences(other.id).names < required.names)
            || self.is_recovering_entries();
        if is_waiting && !self.state.metadata.get_known_topology(context).is_region_removed(region) {
            return;
        }
        tracing::info!(region = self.get_region_name(region), "removing a region");
        topology.remove_region(region);
        self.region_removal = RegionRemoval::default();
        // The last addition is acknowledged, and the regions that preceded it may no longer exist.
        self.state.metadata.region_addition_sequence = 0;
        self.state.publish_topology(topology);
    }

    /// A catalog that has lost commits repeats deletions that the region had executed before its removal.
    fn delete_tasks_of_removed_regions(&mut self, context: &mut dyn LeaderContext) {
        let topology = &self.state.applied_metadata.topology;
        if topology.removed_regions.is_empty() {
            return;
        }
        let is_obsolete = |task: &&Task| task.is_cleanup() && topology.is_region_removed(get_other_shard(task).region);
        let mut ids = Vec::from_iter(self.tasks.list_tasks().filter(is_obsolete).map(|task| task.id));
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.finish_task(context, id, &[]));
    }

    /// The catalog's leader then changes its group's members toward the list, one at a time.
    pub(super) fn add_catalog_node(&mut self, node: &NodeDescriptor, replaced_name: Option<&str>) -> CommandResult {
        let (region, mut topology) = (self.find_region(&node.region)?, Topology::clone(&self.state.metadata.topology));
        let replaced_index = topology.catalog_nodes.iter().position(|other| Some(&*other.name) == replaced_name);
        if topology.catalog_nodes.contains(node) && replaced_index.is_none() {
            return Ok(self.await_control_feed(Reply::Done));
        }
        let is_same_node = |other: &&NodeDescriptor| other.name == node.name || other.peer_address == node.peer_address;
        let problem = match (replaced_name, replaced_index, topology.iterate_nodes().find(is_same_node)) {
            (Some(name), None, _) => Some(format!("there is no catalog node {name:?}")),
            (.., Some(other)) => {
                Some(format!("node {:?} at {} has that name or address", other.name, other.peer_address))
            }
            _ if topology.draining_regions.contains(&region) => Some(format!("region {:?} is draining", node.region)),
            (None, ..) if topology.catalog_nodes.len() >= MAX_CATALOG_NODES => {
                Some(format!("a cluster has at most {MAX_CATALOG_NODES} catalog nodes"))
            }
            _ => None,
        };
        if let Some(problem) = problem {
            return reject_command(ErrorCode::BadValue, format!("cannot add catalog node {:?}: {problem}", node.name));
        }
        match replaced_index {
            Some(index) => topology.catalog_nodes[index] = node.clone(),
            None => topology.catalog_nodes.push(node.clone()),
        }
        self.state.publish_topology(topology);
        Ok(self.await_control_feed(Reply::Done))
    }
}
