//! The state machine of `hearthdb init`, which bootstraps a cluster, a new region or a lost group.
//!
//! It connects to the nodes as a front does, and repeats one round: it queries every node for its status, and sends the
//! actions that the responses justify. It stores nothing, so an interrupted run is repeated from the start.
//!
//! # Invariants
//! - A group is created only while every node that is known to belong to it reports that it has no data, apart from
//!   those that the operator has named as lost.
//! - A new cluster's regions are created after its catalog. Data in a region without any in the catalog therefore shows
//!   an existing cluster, and not an interrupted run.
//! - Only `InitRequest::Cluster` permits the catalog to create `root`, and only it finalizes a cluster version.

use super::node_statuses::{Group, NodeStatuses, describe_node};
use hearthdb_base::cluster_version::SUPPORTED_VERSIONS;
use hearthdb_base::{Address, Instant};
use hearthdb_protocol::bootstrap::{
    BootstrapAction, BootstrapRequest, BootstrapStatus, CatalogPermission, CatalogState,
};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::topology::{NodeDescriptor, Topology};
use hearthdb_protocol::worker::{Context, Event, Worker, WorkerStatus};
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// A response counts for this many rounds, which exceeds a round trip between regions.
const STATUS_LIFETIME_ROUNDS: u64 = 40;
/// Exceeds the longest delay between two connection attempts of a store, plus the interval of its announcements, and the
/// time that a new leader of the catalog needs to load its topology.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub enum InitRequest {
    /// Creates the catalog, every configured region and the user `root`. `awaits_announcements` may be false only if
    /// no store can exist that the configuration omits.
    Cluster { awaits_announcements: bool },
    /// Creates a region that has never held data.
    NewRegion(String),
    /// Creates `groups` again. `lost_nodes` are their stores, and `lost_regions` the other regions, that need not
    /// respond.
    LostGroups { groups: Vec<Group>, lost_nodes: Vec<String>, lost_regions: Vec<String> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InitError {
    InvalidRequest(String),
    AlreadyInitialized(String),
    /// Holds what the last round waited for.
    TimedOut(String),
}

impl fmt::Display for InitError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::InvalidRequest(message) | Self::AlreadyInitialized(message) => formatter.write_str(message),
            Self::TimedOut(reason) => write!(formatter, "timed out, and can be repeated safely: {reason}"),
        }
    }
}

impl std::error::Error for InitError {}

/// Why a round has not completed the request.
enum Blocker {
    Wait(String),
    Rejection(InitError),
}

fn reject_request(message: String) -> Result<(), Blocker> {
    Err(Blocker::Rejection(InitError::InvalidRequest(message)))
}

fn reject_existing_group(message: String) -> Result<(), Blocker> {
    Err(Blocker::Rejection(InitError::AlreadyInitialized(message)))
}

fn require_condition(is_met: bool, explain_wait: impl FnOnce() -> String) -> Result<(), Blocker> {
    if is_met { Ok(()) } else { Err(Blocker::Wait(explain_wait())) }
}

/// A new cluster has no earlier release to roll back to, so it starts at the newest version that all its nodes support.
/// The finalization reaches each node before the request that creates its group.
fn finalize_common_version(context: &mut dyn Context) {
    let versions = context.list_node_reports().into_iter().map(|report| report.versions.supported.max);
    if let Some(version) = versions.min().filter(|version| *version > SUPPORTED_VERSIONS.min)
        && let Err(error) = context.finalize_cluster_version(version)
    {
        tracing::warn!("cannot finalize cluster version {version}: {error}");
    }
}

type ResultHandler = Box<dyn FnOnce(Result<(), InitError>)>;

pub struct Initializer {
    request: InitRequest,
    node_statuses: NodeStatuses,
    /// Set once the responses have justified the request. Data that appears later is that of the new groups.
    is_accepted: bool,
    round: u64,
    /// The incarnation of each catalog node that responds, and whether it knows a leader.
    catalog_processes: Vec<(u64, bool)>,
    catalog_change_time: Instant,
    timeout: Option<Duration>,
    start_time: Instant,
    next_round_time: Instant,
    next_log_time: Instant,
    /// `None` after the end.
    handle_result: Option<ResultHandler>,
}

impl Initializer {
    /// `topology` is that of the configuration. The worker stops after it has called `handle_result`.
    pub fn new(
        request: InitRequest,
        topology: Topology,
        timeout: Option<Duration>,
        now: Instant,
        handle_result: ResultHandler,
    ) -> Self {
        Self {
            request,
            node_statuses: NodeStatuses::new(topology),
            is_accepted: false,
            round: 0,
            catalog_processes: Vec::new(),
            catalog_change_time: now,
            timeout,
            start_time: now,
            next_round_time: now,
            next_log_time: now + WAIT_LOG_INTERVAL,
            handle_result: Some(handle_result),
        }
    }

    fn run_round(&mut self, context: &mut dyn Context, now: Instant) -> Option<Result<(), InitError>> {
        self.round += 1;
        self.node_statuses.discard_statuses_before(self.round.saturating_sub(STATUS_LIFETIME_ROUNDS));
        let catalog_responses = self.node_statuses.iterate_responses(&Group::Catalog);
        let processes = Vec::from_iter(catalog_responses.map(|(_, status)| (status.incarnation, status.has_leader)));
        if processes.iter().any(|process| !self.catalog_processes.contains(process)) {
            self.catalog_change_time = now;
        }
        self.catalog_processes = processes;
        let mut created_groups = BTreeSet::new();
        let reason = match self.advance_request(&mut created_groups, now) {
            Ok(()) => return Some(Ok(())),
            Err(Blocker::Rejection(error)) => return Some(Err(error)),
            Err(Blocker::Wait(reason)) => reason,
        };
        if self.timeout.is_some_and(|timeout| now - self.start_time >= timeout) {
            return Some(Err(InitError::TimedOut(reason)));
        }
        if now >= self.next_log_time {
            self.next_log_time = now + WAIT_LOG_INTERVAL;
            tracing::warn!("waiting: {reason}");
        }
        if self.is_new_cluster() && created_groups.contains(&Group::Catalog) {
            finalize_common_version(context);
        }
        let permission = CatalogPermission {
            may_create_root: self.is_new_cluster(),
            lost_regions: self.get_lost_names().1.to_vec(),
        };
        let is_recreation = self.is_accepted && matches!(self.request, InitRequest::LostGroups { .. });
        for (node, status) in self.node_statuses.iterate_nodes() {
            let action = status.filter(|_| self.is_accepted).map(|status| BootstrapAction {
                incarnation: status.incarnation,
                creates_group: (created_groups.iter())
                    .any(|group| self.node_statuses.iterate_configured_nodes(group).any(|member| member == node)),
                permission: permission.clone(),
            });
            let message = StoreMessage::BootstrapRequest(BootstrapRequest {
                round: self.round,
                topology_version: self.node_statuses.cluster_topology.version,
                action,
            });
            let address = Address { node: node.get_id(), worker: 0 };
            context.register_peer(node);
            // The configuration of an empty catalog node may omit a region from which it must recover.
            let topology = &self.node_statuses.cluster_topology;
            if is_recreation && status.is_some_and(|status| status.topology_version < topology.version) {
                context.send_message(address, &Message::Store(StoreMessage::Topology(Box::new(topology.clone()))));
            }
            context.send_message(address, &Message::Store(message));
        }
        None
    }

    fn is_new_cluster(&self) -> bool {
        matches!(self.request, InitRequest::Cluster { .. })
    }

    /// Returns the lost nodes and the lost regions.
    fn get_lost_names(&self) -> (&[String], &[String]) {
        match &self.request {
            InitRequest::LostGroups { lost_nodes, lost_regions, .. } => (lost_nodes, lost_regions),
            InitRequest::Cluster { .. } | InitRequest::NewRegion(_) => (&[], &[]),
        }
    }

    fn list_groups(&self) -> Vec<Group> {
        match &self.request {
            InitRequest::Cluster { .. } => {
                let regions =
                    self.node_statuses.list_region_names().into_iter().map(|name| Group::Region(name.to_owned()));
                [Group::Catalog].into_iter().chain(regions).collect()
            }
            InitRequest::NewRegion(name) => vec![Group::Region(name.clone())],
            InitRequest::LostGroups { groups, .. } => groups.clone(),
        }
    }

    /// Adds to `created_groups` those whose initial members are to create their replicas in this round.
    fn advance_request(&mut self, created_groups: &mut BTreeSet<Group>, now: Instant) -> Result<(), Blocker> {
        let groups = self.list_groups();
        if !self.is_accepted {
            self.check_configuration(&groups)?;
            match self.request {
                InitRequest::Cluster { .. } => self.check_new_cluster()?,
                InitRequest::NewRegion(_) => self.check_existing_groups(&groups)?,
                InitRequest::LostGroups { .. } => self.check_lost_groups(&groups)?,
            }
            groups.iter().try_for_each(|group| self.check_members(group))?;
            self.check_catalog_reports(now)?;
            self.is_accepted = true;
        }
        let mut result = Ok(());
        for group in &groups {
            result = result.and(self.advance_group(group, created_groups));
            if self.is_new_cluster() && !self.node_statuses.has_leader(&Group::Catalog) {
                break;
            }
        }
        result?;
        match self.node_statuses.find_catalog_state() {
            _ if !groups.contains(&Group::Catalog) => Ok(()),
            Some(CatalogState::Recovering { wait_reason }) => Err(Blocker::Wait(wait_reason.clone())),
            // The commit that publishes the first topology also creates `root`.
            state => require_condition(state.is_some() && self.node_statuses.cluster_topology.version > 0, || {
                "the catalog is starting".to_owned()
            }),
        }
    }

    fn advance_group(&self, group: &Group, created_groups: &mut BTreeSet<Group>) -> Result<(), Blocker> {
        if self.node_statuses.find_node_with_data(group).is_none() {
            self.check_members(group)?;
            created_groups.insert(group.clone());
        }
        require_condition(self.node_statuses.has_leader(group), || format!("{group} has not elected its leaders"))
    }

    /// Waits until the catalog nodes have reported what they can know. On empty or old disks they learn of running stores
    /// only from announcements. Without a cached topology, only their leader shows that they belong to an existing cluster.
    fn check_catalog_reports(&self, now: Instant) -> Result<(), Blocker> {
        match self.request {
            InitRequest::Cluster { awaits_announcements: false } | InitRequest::NewRegion(_) => return Ok(()),
            InitRequest::Cluster { .. } => {
                if let Some((node, _)) = self.node_statuses.find_node_with_data(&Group::Catalog) {
                    require_condition(self.node_statuses.has_leader(&Group::Catalog), || {
                        format!("{} holds data of a catalog, which has no leader; see its /ready", node.name)
                    })?;
                }
            }
            InitRequest::LostGroups { .. } => {}
        }
        require_condition(now - self.catalog_change_time >= ANNOUNCEMENT_DELAY, || {
            "the catalog nodes listen for running stores".to_owned()
        })
    }

    fn check_configuration(&self, groups: &[Group]) -> Result<(), Blocker> {
        let NodeStatuses { configured_topology, cluster_topology, .. } = &self.node_statuses;
        if configured_topology.conflicts_with(cluster_topology) {
            let names = cluster_topology.list_names_by_id();
            return reject_request(format!(
                "`regions` must start with the cluster's regions in their order, {names:?}"
            ));
        }
        match groups.iter().find(|group| self.node_statuses.iterate_configured_nodes(group).next().is_none()) {
            Some(group) if !self.is_new_cluster() => reject_request(format!("the configuration does not list {group}")),
            _ => Ok(()),
        }
    }

    /// Checks that `group` has data, or that all its nodes respond and agree on its initial members.
    fn check_members(&self, group: &Group) -> Result<(), Blocker> {
        if self.node_statuses.find_node_with_data(group).is_some() {
            return Ok(());
        }
        let mut unresponsive_nodes = self.node_statuses.list_unresponsive_nodes(group, self.get_lost_names().0);
        let mut hint = "start them";
        if let (InitRequest::LostGroups { lost_nodes, .. }, Group::Region(_)) = (&self.request, group) {
            unresponsive_nodes.extend(self.node_statuses.list_relocated_stores(group, lost_nodes));
            hint = "start them. Name in --lost-nodes those that are permanently lost, unless the configuration lists \
                      them at that address";
        }
        require_condition(unresponsive_nodes.is_empty(), || {
            format!("{group} has nodes that do not answer: {}; {hint}", unresponsive_nodes.join(", "))
        })?;
        let configured_ids =
            Vec::from_iter(self.node_statuses.iterate_configured_nodes(group).map(|node| node.get_id()));
        let responses =
            self.node_statuses.iterate_responses(group).filter(|(node, _)| configured_ids.contains(&node.get_id()));
        let responses = Vec::from_iter(responses);
        let Some(&(first_node, first_status)) = responses.first() else {
            return reject_request(format!(
                "the configuration does not list {group}, which a node knows from a cluster"
            ));
        };
        let is_listed = first_status.initial_members.iter().all(|member| configured_ids.contains(member));
        match responses.iter().find(|(_, status)| status.initial_members != first_status.initial_members) {
            None if is_listed => Ok(()),
            other => reject_request(format!(
                "the configurations of {} and of {} give {group} different initial members",
                first_node.name,
                other.map_or("this command", |(node, _)| &node.name)
            )),
        }
    }

    fn check_new_cluster(&self) -> Result<(), Blocker> {
        const RECREATION_HINT: &str = "To create a lost group again, pass --region or --catalog";
        let mut responses = self.node_statuses.iterate_nodes();
        if let Some((node, _)) =
            responses.find(|(_, status)| status.is_some_and(|status| status.has_data && status.topology_version > 0))
        {
            return reject_existing_group(format!(
                "the cluster is already initialized: {} holds its data. {RECREATION_HINT}",
                node.name
            ));
        }
        // These include the stores of a region that the configuration omits, if they have announced themselves.
        let unresponsive_nodes = self.node_statuses.iterate_nodes().filter(|(_, status)| status.is_none());
        let unresponsive_nodes = Vec::from_iter(unresponsive_nodes.map(|(node, _)| describe_node(node)));
        require_condition(unresponsive_nodes.is_empty(), || {
            format!("every node must run, and these do not answer: {}", unresponsive_nodes.join(", "))
        })?;
        // The catalog registers the regions of its own configuration.
        let names =
            Vec::from_iter(self.node_statuses.configured_topology.regions.iter().map(|region| region.name.clone()));
        if let Some((node, status)) =
            self.node_statuses.iterate_responses(&Group::Catalog).find(|(_, status)| status.configured_regions != names)
        {
            let (name, other_names) = (&node.name, &status.configured_regions);
            return reject_request(format!(
                "`regions` lists {names:?}, but the configuration of {name} {other_names:?}"
            ));
        }
        // Data is an error only if the catalog nodes have none. If they have some, an earlier run was interrupted.
        match self.node_statuses.iterate_nodes().find(|(_, status)| status.is_some_and(|status| status.has_data)) {
            Some((node, _)) if self.node_statuses.find_node_with_data(&Group::Catalog).is_none() => {
                reject_existing_group(format!(
                    "the catalog nodes are empty, but {} holds data of a cluster. {RECREATION_HINT}",
                    node.name
                ))
            }
            _ => Ok(()),
        }
    }

    /// Rejects a request that has nothing to do. A catalog that exists may still wait for its permission.
    fn check_existing_groups(&self, groups: &[Group]) -> Result<(), Blocker> {
        let find_data = |group| Some((group, self.node_statuses.find_node_with_data(group)?));
        let existing_groups = Vec::from_iter(groups.iter().filter_map(find_data));
        let describe_data = |(group, (node, status)): &(&Group, (&NodeDescriptor, &BootstrapStatus))| match status
            .has_replica_data
        {
            true => format!(
                "{group} exists: {} holds its data, and empty nodes join it. If it has lost a majority of its disks, run \
                 `hearthdb override-quorum` on a survivor",
                node.name
            ),
            false => format!(
                "{group} exists: {} has received its map from a store that does not answer. If all stores with data are \
                 lost, start the others on empty data directories again",
                node.name
            ),
        };
        let is_catalog_serving = self.node_statuses.find_catalog_state() == Some(&CatalogState::Serving);
        if existing_groups.len() == groups.len() && (is_catalog_serving || !groups.contains(&Group::Catalog)) {
            // A store that has only a map may respond before the one that has sent it.
            let (group, (_, status)) = existing_groups[0];
            let is_known = status.has_replica_data
                || self.node_statuses.list_unresponsive_nodes(group, &[]).is_empty()
                || self.round >= STATUS_LIFETIME_ROUNDS;
            require_condition(is_known, || describe_data(&existing_groups[0]))?;
            return reject_existing_group(describe_data(&existing_groups[0]));
        }
        existing_groups.iter().try_for_each(|existing| {
            let has_leader = match existing.0 {
                Group::Catalog => self.node_statuses.find_catalog_state().is_some(),
                region => self.node_statuses.has_leader(region),
            };
            require_condition(has_leader, || describe_data(existing))
        })
    }

    fn check_lost_groups(&self, groups: &[Group]) -> Result<(), Blocker> {
        let (node_statuses, (lost_nodes, lost_regions)) = (&self.node_statuses, self.get_lost_names());
        self.check_existing_groups(groups)?;
        // The catalog nodes know the stores that have joined a region, and the regions that were added.
        let response_count = node_statuses.iterate_responses(&Group::Catalog).count();
        let has_majority = 2 * response_count > node_statuses.configured_topology.catalog_nodes.len();
        require_condition(has_majority || node_statuses.find_catalog_state().is_some(), || {
            let unresponsive_nodes = node_statuses.list_unresponsive_nodes(&Group::Catalog, &[]).join(", ");
            format!(
                "most catalog nodes must run, on empty disks if necessary, and these do not answer: {unresponsive_nodes}"
            )
        })?;
        let region_names = node_statuses.list_region_names();
        let is_recreated = |name: &str| groups.contains(&Group::Region(name.to_owned()));
        let is_cluster_known = node_statuses.cluster_topology.version > 0;
        let is_unregistered =
            |name: &str| is_cluster_known && node_statuses.cluster_topology.find_region(name).is_none();
        if let Some(name) = region_names.iter().find(|name| is_recreated(name) && is_unregistered(name)) {
            return reject_request(format!("the cluster has no region {name:?}; add it with `hearthdb add-region`"));
        }
        let other_names = Vec::from_iter(region_names.iter().copied().filter(|name| !is_recreated(name)));
        let awaited_regions = other_names.iter().filter(|name| !lost_regions.iter().any(|lost| lost == *name));
        let awaited_regions = Vec::from_iter(awaited_regions.map(|name| Group::Region((*name).to_owned())));
        // A name may be unknown only because the node that knows it has not responded yet.
        if node_statuses.iterate_nodes().all(|(_, status)| status.is_some()) || self.round >= STATUS_LIFETIME_ROUNDS {
            if let Some(name) = lost_regions.iter().find(|name| !other_names.contains(&name.as_str())) {
                return reject_request(format!(
                    "--lost-regions has {name:?}, but the other regions are {other_names:?}"
                ));
            }
            let is_known = |name: &&String| groups.iter().any(|group| node_statuses.has_node(group, name));
            if let Some(name) = lost_nodes.iter().find(|name| !is_known(name)) {
                return reject_request(format!("--lost-nodes has {name:?}, which is no known node of these groups"));
            }
        } else {
            return Err(Blocker::Wait("not all nodes have answered yet".to_owned()));
        }
        let has_survivor =
            node_statuses.iterate_nodes().any(|(_, status)| status.is_some_and(|status| status.has_data));
        let may_respond_later = |region: &Group| !node_statuses.list_unresponsive_nodes(region, &[]).is_empty();
        if !has_survivor && !awaited_regions.iter().any(may_respond_later) {
            // Stores that no configuration lists become known through their announcements.
            require_condition(self.round >= STATUS_LIFETIME_ROUNDS, || "no node holds data".to_owned())?;
            return reject_request(
                "no node that answers holds data, so there is nothing to recover from. `hearthdb init` without \
                 --region and --catalog bootstraps a new cluster"
                    .to_owned(),
            );
        }
        for region in &awaited_regions {
            require_condition(node_statuses.has_leader(region), || {
                format!(
                    "the directory of {region} does not answer, and may hold changes that no other has. Bring it back, \
                     create it again in the same command with --region, or name it in --lost-regions"
                )
            })?;
        }
        Ok(())
    }
}

impl Worker for Initializer {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        match event {
            Event::Message { from, message: Message::Store(StoreMessage::BootstrapStatus(status)) } => {
                self.node_statuses.record_status(from.node, *status);
            }
            Event::ClientConnected(connection) => context.close_client(connection),
            _ => {}
        }
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        let now = context.get_time();
        if now >= self.next_round_time && self.handle_result.is_some() {
            self.next_round_time = now + ROUND_INTERVAL;
            if let Some(result) = self.run_round(context, now) {
                self.handle_result.take().expect("the request has not ended before")(result);
            }
        }
        self.next_round_time.max(now + ROUND_INTERVAL / 50)
    }

    fn get_status(&self) -> WorkerStatus {
        if self.handle_result.is_some() { WorkerStatus::Ready } else { WorkerStatus::Stopped }
    }
}

#[cfg(test)]
mod tests;
