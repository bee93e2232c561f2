//! The faults. Each runs as a task of its own, so faults overlap.
//!
//! Any number of nodes may crash, pause or be cut off at once. Only a minority of each group, chosen at the start,
//! may lose or corrupt synced data, because that is the limit of the durability promise. The overrides exceed it, and
//! record what they may lose.

mod quorum_override;
mod region_removal;
mod second_instance;
mod segment_crash;
mod suspension;

use crate::control::{choose_home_region, create_root_driver};
use crate::driver::Driver;
use crate::executor::Simulation;
use crate::layout::{ADDED_REGION, REGION_NAMES, ROOT_USER};
use crate::network::{LinkFaults, MILLISECOND, NodeIndex, SECOND};
use crate::operator::run_init;
use crate::workload::{Client, Profile};
use bson::doc;
use hearthdb_base::MemoryFileSystem;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_store::InitRequest;
use rand::seq::SliceRandom;
use std::rc::Rc;
use std::sync::Arc;
use strum::{EnumString, VariantArray};

pub use region_removal::prepare_region_removal;

const SPIKE_DATABASE_COUNT: usize = 48;
const SPIKE_PROFILE: Profile = Profile {
    max_idle_time: 20 * MILLISECOND,
    max_think_time: MILLISECOND,
    max_padding_bytes: 10,
    expiry_probability: 0.0,
    late_retry_probability: 0.0,
};
/// The share of seeds with each fault that occurs once. It is low because those make a run slower, and an override
/// relaxes the checks for some seconds.
const SINGLE_FAULT_PROBABILITY: f64 = 0.06;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumString, VariantArray)]
pub enum Fault {
    Crash,
    CrashGroup,
    GracefulRestart,
    Pause,
    IsolateNode,
    IsolateRegion,
    SplitGroup,
    OneWayPartition,
    UnreliableLinks,
    StallLinks,
    ClockJump,
    SlowCpu,
    LoadSpike,
    SlowDisk,
    FullDisk,
    DuplicateRejectedWrites,
    EmptyDisk,
    RolledBackDisk,
    FlippedBit,
    FailedSync,
    NoFreeDescriptors,
    StaleMajority,
    RestartBesideDeadNode,
    SplitDuringSuspension,
    ResumeReplacedNode,
    DuplicateNode,
    OverrideStores,
    OverrideCatalog,
    ReplaceCatalogDisks,
    AddStore,
    DecommissionStore,
    ConfigureRegion,
    AddRegion,
    RemoveRegion,
    CrashAtSegmentStep,
}

impl Fault {
    fn occurs_once(self) -> bool {
        self.loses_commits() || matches!(self, Self::AddRegion | Self::RemoveRegion)
    }

    /// Returns whether the fault destroys the data of a majority of a group.
    pub fn loses_commits(self) -> bool {
        matches!(self, Self::OverrideStores | Self::OverrideCatalog | Self::ReplaceCatalogDisks)
    }
}

/// The stores of one region, or the catalog nodes.
struct Group {
    region: Option<&'static str>,
    /// In random order. The first `bad_disk_count` may lose data.
    nodes: Vec<NodeIndex>,
    bad_disk_count: usize,
}

struct Injector {
    simulation: Rc<Simulation>,
    groups: Vec<Group>,
    moving_databases: Vec<String>,
    /// No other fault may then bring back an older disk of the catalog.
    replaces_catalog_disks: bool,
    end_time: u64,
}

/// Returns the databases that `Fault::LoadSpike` expects in the first region.
pub fn list_spike_databases() -> impl Iterator<Item = String> + Clone {
    (0..SPIKE_DATABASE_COUNT).map(|index| format!("spike_{index}"))
}

/// Returns a random subset of the faults, which reaches deeper states than all of them at once.
pub fn draw_faults(simulation: &Simulation) -> Vec<Fault> {
    let share = simulation.choose_value(&[0.15, 0.4, 1.0]);
    let draw_probability = |fault: Fault| if fault.occurs_once() { SINGLE_FAULT_PROBABILITY } else { share };
    let extra_fault = simulation.choose_value(Fault::VARIANTS);
    let is_drawn = |fault: &Fault| *fault == extra_fault || simulation.draw_bool(draw_probability(*fault));
    let mut faults = Vec::from_iter(Fault::VARIANTS.iter().copied().filter(is_drawn));
    // The faults of each pair need the same nodes.
    for pair in [[Fault::OverrideCatalog, Fault::ReplaceCatalogDisks], [Fault::AddRegion, Fault::RemoveRegion]] {
        if pair.iter().all(|fault| faults.contains(fault)) {
            let omitted_fault = simulation.choose_value(&pair);
            faults.retain(|fault| *fault != omitted_fault);
        }
    }
    faults
}

/// Starts random ones of `faults` until `end_time`. Each is undone by then, or shortly after.
pub async fn inject_faults(simulation: Rc<Simulation>, faults: &[Fault], moving_databases: Vec<String>, end_time: u64) {
    let groups = REGION_NAMES
        .map(Some)
        .into_iter()
        .chain([Some(ADDED_REGION), None])
        .map(|region| draw_group(&simulation, region))
        .collect();
    let replaces_catalog_disks = faults.contains(&Fault::ReplaceCatalogDisks);
    let injector = Rc::new(Injector {
        simulation: simulation.clone(),
        groups,
        moving_databases,
        replaces_catalog_disks,
        end_time,
    });
    let start_fault = |fault, delay| {
        let injector = injector.clone();
        simulation.spawn_task(async move {
            injector.simulation.sleep_for(delay).await;
            injector.run_fault(fault).await;
        });
    };
    let (single_faults, repeated_faults): (Vec<_>, Vec<_>) = faults.iter().partition(|fault| fault.occurs_once());
    single_faults.into_iter().for_each(|fault| start_fault(fault, simulation.draw_number(0..4 * SECOND)));
    let max_interval = simulation.choose_value(&[SECOND, 2 * SECOND, 4 * SECOND]);
    loop {
        simulation.sleep_up_to(max_interval).await;
        if simulation.get_time() >= end_time {
            return;
        }
        if !repeated_faults.is_empty() {
            start_fault(simulation.choose_value(&repeated_faults), 0);
        }
    }
}

fn draw_group(simulation: &Simulation, region: Option<&'static str>) -> Group {
    let mut world = simulation.get_world();
    let mut nodes = world.list_group_nodes(region);
    nodes.retain(|node| world.layout.is_initial_node(&world.layout.nodes[*node]));
    nodes.shuffle(&mut world.network.random);
    let has_five_replicas =
        region.is_some() && world.layout.replica_count == 5 && !world.layout.may_change_replica_count;
    Group { region, nodes, bad_disk_count: if has_five_replicas { 2 } else { 1 } }
}

/// A copy of a disk inherits the limits of the faults that were in progress, which would never be lifted.
fn remove_limits(disk: &MemoryFileSystem) {
    disk.set_capacity_bytes(u64::MAX);
    disk.set_has_free_descriptors(true);
}

/// Starts the nodes of `ADDED_REGION`, bootstraps it and registers it.
async fn start_added_region(simulation: &Rc<Simulation>) {
    let describe_store =
        |store: &NodeDescriptor| doc! {"name": &store.name, "address": &store.peer_address, "zone": &store.zone};
    let stores = Vec::from_iter(simulation.get_world().layout.added_region.stores.iter().map(describe_store));
    let command = doc! {"addRegion": ADDED_REGION, "stores": stores};
    simulation.get_world().start_region(ADDED_REGION);
    run_init(simulation, InitRequest::NewRegion(ADDED_REGION.to_owned())).await;
    loop {
        let start_time = simulation.get_time();
        create_root_driver(simulation).run_until("admin", &command, |_| true).await;
        simulation.sleep_up_to(SECOND).await;
        // The operator repeats what the catalog may have lost.
        if !simulation.history.borrow().may_have_lost_catalog_commit(start_time) {
            break;
        }
    }
}

impl Injector {
    async fn run_fault(&self, fault: Fault) {
        let simulation = &*self.simulation;
        let region = if simulation.draw_bool(0.9) {
            choose_home_region(simulation)
        } else {
            simulation.choose_value(&REGION_NAMES)
        };
        let group_region = match fault {
            Fault::OverrideStores => Some(region),
            Fault::OverrideCatalog | Fault::ReplaceCatalogDisks => None,
            _ => (simulation.draw_bool(0.85) || self.replaces_catalog_disks).then_some(region),
        };
        let group = self.groups.iter().find(|group| group.region == group_region).unwrap();
        let all_nodes = simulation.get_world().find_nodes(|_| true);
        let region_nodes = simulation.get_world().find_nodes(|node| node.descriptor.region == region);
        let node = simulation.choose_value(if simulation.draw_bool(0.5) { &group.nodes } else { &region_nodes });
        let bad_disk_node = simulation.choose_value(&group.nodes[..group.bad_disk_count]);
        tracing::warn!(
            ?fault,
            region,
            node = self.get_name(node),
            bad_disk_node = self.get_name(bad_disk_node),
            "fault starts"
        );
        match fault {
            Fault::Crash => self.crash_nodes(&[node]).await,
            Fault::CrashGroup => {
                self.crash_nodes(if simulation.draw_bool(0.7) { &group.nodes } else { &all_nodes }).await
            }
            Fault::CrashAtSegmentStep => {
                if !self.crash_at_segment_step().await {
                    return;
                }
            }
            Fault::GracefulRestart => simulation.get_world().request_shutdown(node),
            Fault::Pause => self.pause_nodes(&[node]).await,
            Fault::IsolateNode => self.partition_nodes(&[node], &all_nodes, true).await,
            Fault::IsolateRegion => self.partition_nodes(&region_nodes, &all_nodes, true).await,
            // Fronts reach both sides, or some of them only the minority, so a replaced leader still gets requests.
            Fault::SplitGroup => {
                let minority = [simulation.choose_value(&group.nodes), simulation.choose_value(&region_nodes)];
                self.partition_nodes(&minority, &group.nodes, true).await;
            }
            Fault::OneWayPartition => {
                let others: Vec<_> =
                    all_nodes.into_iter().filter(|other| *other != node && simulation.draw_bool(0.7)).collect();
                match simulation.draw_bool(0.5) {
                    true => self.partition_nodes(&[node], &others, false).await,
                    false => self.partition_nodes(&others, &[node], false).await,
                }
            }
            Fault::UnreliableLinks => {
                let [loss, duplication, reordering] = [(); 3].map(|()| simulation.choose_value(&[0.0, 0.01, 0.1]));
                simulation.get_world().network.link_faults = LinkFaults { loss, duplication, reordering };
                self.wait_for_fault_duration().await;
                simulation.get_world().network.link_faults = LinkFaults::default();
            }
            Fault::StallLinks => {
                let end_time = simulation.get_time() + self.draw_fault_duration();
                simulation.get_world().network.stall_end_times.insert(node, end_time);
                simulation.sleep_for(end_time - simulation.get_time()).await;
            }
            Fault::ClockJump => {
                let jump_ms = simulation.choose_value(&[1_000, 60_000, 86_400_000]) * simulation.choose_value(&[1, -1]);
                simulation.shift_clock(node, jump_ms);
            }
            Fault::SlowCpu => self.slow_down_cpus(&[node]).await,
            Fault::LoadSpike => self.run_load_spike().await,
            Fault::SlowDisk => {
                simulation.get_world().nodes[node].machine.slowdown = simulation.choose_value(&[10, 100, 1000]);
                self.wait_for_fault_duration().await;
                simulation.get_world().nodes[node].machine.slowdown = 1;
            }
            Fault::FullDisk => {
                self.fill_disks(&if simulation.draw_bool(0.7) { vec![node] } else { group.nodes.clone() }).await
            }
            Fault::DuplicateRejectedWrites => self.duplicate_rejected_writes(group).await,
            Fault::EmptyDisk => self.replace_disk(bad_disk_node, self.create_empty_disk()),
            Fault::RolledBackDisk => {
                let old_disk = self.get_disk(bad_disk_node).copy_disk();
                self.wait_for_fault_duration().await;
                self.replace_disk(bad_disk_node, old_disk);
            }
            Fault::FlippedBit => {
                let position = self.get_disk(bad_disk_node).flip_random_bit("");
                tracing::warn!(?position, "flipped a bit");
                if simulation.draw_bool(0.5) {
                    self.crash_nodes(&[bad_disk_node]).await;
                }
            }
            Fault::FailedSync => self.get_disk(bad_disk_node).fail_next_syncs(simulation.choose_value(&[1, 3, 10])),
            Fault::NoFreeDescriptors => {
                let disk = self.get_disk(node);
                disk.set_has_free_descriptors(false);
                self.wait_for_disk_fault(&[node]).await;
                disk.set_has_free_descriptors(true);
            }
            Fault::StaleMajority => self.form_stale_majority(group).await,
            Fault::RestartBesideDeadNode => self.restart_beside_dead_nodes(group).await,
            Fault::SplitDuringSuspension => self.split_during_suspension(group).await,
            Fault::ResumeReplacedNode => self.resume_replaced_nodes(group).await,
            Fault::DuplicateNode => self.duplicate_nodes(group).await,
            Fault::OverrideStores | Fault::OverrideCatalog => {
                if !self.override_quorum(group).await {
                    return;
                }
            }
            Fault::ReplaceCatalogDisks => self.replace_catalog_disks(group).await,
            Fault::AddRegion => self.add_region().await,
            Fault::RemoveRegion => self.remove_region(region).await,
            Fault::AddStore | Fault::DecommissionStore | Fault::ConfigureRegion => {
                if !self.change_membership(fault, region).await {
                    return;
                }
            }
        }
        tracing::warn!(?fault, "fault ends");
        simulation.count_event(format!("{fault:?}"));
    }

    fn get_name(&self, node: NodeIndex) -> String {
        self.simulation.get_world().nodes[node].descriptor.name.clone()
    }

    fn get_disk(&self, node: NodeIndex) -> Arc<MemoryFileSystem> {
        self.simulation.get_world().nodes[node].disk.clone()
    }

    fn create_empty_disk(&self) -> MemoryFileSystem {
        MemoryFileSystem::new(self.simulation.draw_number(0..u64::MAX))
    }

    /// Returns a copy of the node's disk, or an empty disk.
    fn draw_stale_disk(&self, node: NodeIndex) -> MemoryFileSystem {
        let disk =
            if self.simulation.draw_bool(0.6) { self.get_disk(node).copy_disk() } else { self.create_empty_disk() };
        remove_limits(&disk);
        disk
    }

    async fn wait_for_fault_duration(&self) {
        self.simulation.sleep_for(self.draw_fault_duration()).await;
    }

    async fn wait_for_disk_fault(&self, nodes: &[NodeIndex]) {
        nodes.iter().for_each(|node| self.simulation.get_world().nodes[*node].machine.disk_fault_count += 1);
        self.wait_for_fault_duration().await;
        nodes.iter().for_each(|node| self.simulation.get_world().nodes[*node].machine.disk_fault_count -= 1);
    }

    fn draw_fault_duration(&self) -> u64 {
        let max_duration =
            self.simulation.choose_value(&[200 * MILLISECOND, 2 * SECOND, 2 * SECOND, 5 * SECOND, 20 * SECOND]);
        let remaining = self.end_time.saturating_sub(self.simulation.get_time());
        self.simulation.draw_number(0..max_duration).min(remaining)
    }

    async fn crash_nodes(&self, nodes: &[NodeIndex]) {
        let is_power_loss = self.simulation.draw_bool(0.6);
        nodes.iter().for_each(|node| self.simulation.get_world().kill_process(*node, is_power_loss));
        self.wait_for_fault_duration().await;
        for node in nodes {
            self.simulation.get_world().start_process(*node);
            self.simulation.sleep_up_to(100 * MILLISECOND).await;
        }
    }

    async fn pause_nodes(&self, nodes: &[NodeIndex]) {
        nodes.iter().for_each(|node| self.simulation.get_world().pause_process(*node));
        self.wait_for_fault_duration().await;
        nodes.iter().for_each(|node| self.simulation.get_world().resume_process(*node));
    }

    async fn partition_nodes(&self, senders: &[NodeIndex], receivers: &[NodeIndex], is_symmetric: bool) {
        let links = self.block_links(senders, receivers, is_symmetric);
        self.wait_for_fault_duration().await;
        self.unblock_links(&links);
    }

    /// Drops what `senders` send to those `receivers` that are not senders themselves. Returns the links.
    fn block_links(
        &self,
        senders: &[NodeIndex],
        receivers: &[NodeIndex],
        is_symmetric: bool,
    ) -> Vec<(NodeIndex, NodeIndex)> {
        let mut links = Vec::new();
        for receiver in receivers.iter().filter(|receiver| !senders.contains(receiver)) {
            links.extend(senders.iter().map(|sender| (*sender, *receiver)));
            links.extend(senders.iter().filter(|_| is_symmetric).map(|sender| (*receiver, *sender)));
        }
        self.simulation.get_world().network.blocked_links.extend(&links);
        links
    }

    fn unblock_links(&self, links: &[(NodeIndex, NodeIndex)]) {
        self.simulation.get_world().network.blocked_links.retain(|link| !links.contains(link));
    }

    async fn slow_down_cpus(&self, nodes: &[NodeIndex]) {
        let work_unit = self.simulation.choose_value(&[100, 300, 600]);
        nodes.iter().for_each(|node| self.simulation.get_world().nodes[*node].machine.work_unit = work_unit);
        self.wait_for_fault_duration().await;
        let world = &mut *self.simulation.get_world();
        nodes.iter().for_each(|node| world.nodes[*node].machine.work_unit = world.layout.work_unit);
    }

    /// Sends more requests through one front than slow CPUs can serve, so that admission control queues and sheds them.
    async fn run_load_spike(&self) {
        let (simulation, region) = (&self.simulation, REGION_NAMES[0]);
        let end_time = simulation.get_time() + simulation.draw_number(200 * MILLISECOND..SECOND);
        // Admission control has separate queues for databases with one client and for those with many.
        let database_count = simulation.choose_value(&[2, SPIKE_DATABASE_COUNT, SPIKE_DATABASE_COUNT]);
        for name in list_spike_databases().take(database_count).cycle().take(SPIKE_DATABASE_COUNT) {
            let mut driver = Driver::new(simulation, region, ROOT_USER);
            driver.fronts.truncate(1);
            simulation
                .spawn_task(Client::new(driver, SPIKE_PROFILE).run_until(vec![name], end_time.min(self.end_time)));
        }
        let nodes = simulation.get_world().find_nodes(|node| node.descriptor.region == region);
        self.slow_down_cpus(&nodes).await;
    }

    async fn fill_disks(&self, nodes: &[NodeIndex]) {
        let disks = Vec::from_iter(nodes.iter().map(|node| self.get_disk(*node)));
        for disk in &disks {
            disk.set_capacity_bytes(disk.get_used_bytes() + self.simulation.choose_value(&[0, 100 << 10, 400 << 10]));
        }
        nodes.iter().for_each(|node| self.simulation.get_world().nodes[*node].machine.has_had_full_disk = true);
        self.wait_for_disk_fault(nodes).await;
        disks.iter().for_each(|disk| disk.set_capacity_bytes(u64::MAX));
    }

    /// Full disks reject writes, which they cannot record. Duplicates of them arrive after the group has restarted.
    async fn duplicate_rejected_writes(&self, group: &Group) {
        self.simulation.get_world().network.link_faults.duplication = 0.5;
        self.fill_disks(&group.nodes).await;
        let mut world = self.simulation.get_world();
        world.network.link_faults.duplication = 0.0;
        for node in &group.nodes {
            world.kill_process(*node, false);
            world.start_process(*node);
        }
    }

    fn replace_disk(&self, node: NodeIndex, disk: MemoryFileSystem) {
        let mut world = self.simulation.get_world();
        world.kill_process(node, false);
        remove_limits(&disk);
        world.nodes[node].disk = Arc::new(disk);
        world.start_process(node);
    }

    /// Commits land on a bare majority. Then one of its members pauses, and the others return without those commits,
    /// so that the only majority that can meet is stale.
    async fn form_stale_majority(&self, group: &Group) {
        let (bad_disk_nodes, others) = group.nodes.split_at(group.bad_disk_count);
        let (paused_nodes, lagging_nodes) = others.split_at(1);
        let bad_disks: Vec<_> = bad_disk_nodes.iter().map(|node| (*node, self.draw_stale_disk(*node))).collect();
        self.partition_nodes(lagging_nodes, &group.nodes, true).await;
        bad_disks.into_iter().for_each(|(node, disk)| self.replace_disk(node, disk));
        self.pause_nodes(paused_nodes).await;
    }

    /// Adds a region. Databases then move there, and a client uses its fronts.
    async fn add_region(&self) {
        let simulation = &self.simulation;
        start_added_region(simulation).await;
        simulation.get_world().layout.has_added_region = true;
        let profile = Profile { max_idle_time: 100 * MILLISECOND, ..SPIKE_PROFILE };
        let client = Client::new(Driver::new(simulation, ADDED_REGION, ROOT_USER), profile);
        client.run_until(self.moving_databases.clone(), self.end_time).await;
    }

    /// Returns whether the command succeeded. The cluster must end up healthy either way.
    async fn change_membership(&self, fault: Fault, region: &str) -> bool {
        let simulation = &self.simulation;
        let stores = simulation.get_world().list_group_nodes(Some(region));
        simulation.get_world().start_process(stores[stores.len() - 1]);
        let may_change_replica_count = simulation.get_world().layout.may_change_replica_count;
        let command = match fault {
            Fault::DecommissionStore => {
                let name = self.get_name(simulation.choose_value(&stores));
                doc! {"decommissionStore": name, "region": region, "cancel": simulation.draw_bool(0.3)}
            }
            Fault::ConfigureRegion if may_change_replica_count => {
                doc! {"configureRegion": region, "replicas": simulation.choose_value(&[3, 5])}
            }
            Fault::ConfigureRegion => {
                doc! {"configureRegion": region, "minShards": simulation.draw_number(1..8) as i32}
            }
            _ => return true,
        };
        simulation.sleep_up_to(2 * SECOND).await;
        create_root_driver(simulation).run_command("admin", &command).await.is_ok()
    }
}
