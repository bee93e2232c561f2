//! The regions and nodes of a local cluster, and their ports relative to the base port.

use crate::config::parse_name;
use crate::init::MIN_STORE_COUNT;
use crate::node::get_cpu_count;
use anyhow::{Context, ensure};
use hearthdb_protocol::topology::NodeRole;
use hearthdb_runtime::network_conditions::RoundTrip;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;
use std::num::NonZeroU8;
use std::ops::{Range, RangeInclusive};
use std::path::Path;

const FORMAT_VERSION: u32 = 1;
const CLIENT_PORT_OFFSETS: Range<u16> = 0..100;
const METRICS_PORT_OFFSETS: Range<u16> = 100..600;
const PEER_PORT_OFFSETS: Range<u16> = 600..1000;
const DEFAULT_REGIONS: [&str; 3] = ["us-east", "eu-west", "ap-south"];
const DEFAULT_STORE_COUNT: NonZeroU8 = NonZeroU8::new(3).unwrap();
const DEFAULT_FRONT_COUNT: NonZeroU8 = NonZeroU8::new(2).unwrap();
const DEFAULT_ZONE_COUNT: NonZeroU8 = NonZeroU8::new(3).unwrap();
const MAX_DEFAULT_FRONT_THREAD_COUNT: u8 = 2;

/// The options that are fixed when the cluster is created.
#[derive(clap::Args, Default)]
pub struct ShapeArgs {
    /// The names of the regions [default: us-east,eu-west,ap-south]
    #[arg(long, value_delimiter = ',', value_parser = parse_name)]
    regions: Option<Vec<String>>,
    /// Stores per region. Fewer than 3 set allow_sole_voters [default: 3]
    #[arg(long)]
    stores: Option<NonZeroU8>,
    /// Fronts per region [default: 2]
    #[arg(long)]
    fronts: Option<NonZeroU8>,
    /// Zones per region, assigned to the stores round-robin [default: 3]
    #[arg(long)]
    zones: Option<NonZeroU8>,
    /// Worker threads per store [default: 1]
    #[arg(long)]
    store_threads: Option<NonZeroU8>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    format_version: u32,
    pub cluster_id: String,
    initial_region_count: usize,
    /// The numbers of stores and fronts with which a region is created.
    store_count: NonZeroU8,
    pub front_count: NonZeroU8,
    zone_count: NonZeroU8,
    pub store_thread_count: NonZeroU8,
    pub regions: Vec<String>,
    /// They stay in `regions` and `nodes`, whose positions determine ids and ports.
    #[serde(default)]
    pub removed_regions: Vec<String>,
    /// The removed regions whose catalog nodes may still be voters.
    #[serde(default)]
    pub voting_regions: Vec<String>,
    pub nodes: Vec<LocalNode>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub role: NodeRole,
    pub region: String,
    pub zone: String,
    pub port_offset: u16,
    pub metrics_port_offset: u16,
    /// False for a store that joined its region later.
    pub is_initial_member: bool,
}

/// Gives the `node_count` fronts of a region about half of the CPUs.
pub fn get_default_front_thread_count(node_count: NonZeroU8) -> NonZeroU8 {
    let thread_count = (get_cpu_count().get() / 2).div_ceil(node_count.get()).min(MAX_DEFAULT_FRONT_THREAD_COUNT);
    NonZeroU8::new(thread_count).unwrap_or(NonZeroU8::MIN)
}

impl Layout {
    pub fn create(shape: &ShapeArgs) -> anyhow::Result<Self> {
        let regions = shape.regions.clone().unwrap_or_else(|| DEFAULT_REGIONS.map(str::to_owned).into());
        let store_count = shape.stores.unwrap_or(DEFAULT_STORE_COUNT);
        let mut layout = Self {
            format_version: FORMAT_VERSION,
            cluster_id: format!("local-{:016x}", rand::random::<u64>()),
            initial_region_count: regions.len(),
            store_count,
            front_count: shape.fronts.unwrap_or(DEFAULT_FRONT_COUNT),
            zone_count: shape.zones.unwrap_or(DEFAULT_ZONE_COUNT),
            store_thread_count: shape.store_threads.unwrap_or(NonZeroU8::MIN),
            regions: Vec::new(),
            removed_regions: Vec::new(),
            voting_regions: Vec::new(),
            nodes: Vec::new(),
        };
        regions.iter().try_for_each(|region| layout.add_region(region))?;
        let catalog_node_count = if regions.len() >= 5 { 5 } else { 3 };
        for region in regions.iter().cycle().take(catalog_node_count) {
            layout.add_node(region, NodeRole::Catalog)?;
        }
        Ok(layout)
    }

    /// Reads the layout of an existing cluster, and checks that `shape` does not contradict it.
    pub fn load(path: &Path, shape: &ShapeArgs) -> anyhow::Result<Self> {
        let layout: Self = serde_json::from_slice(&std::fs::read(path)?)?;
        let version = layout.format_version;
        ensure!(version == FORMAT_VERSION, "format_version is {version}, expected {FORMAT_VERSION}");
        // The regions that were added later may be omitted.
        let is_prefix =
            |names: &Vec<_>| names.len() >= layout.initial_region_count && layout.regions.starts_with(names);
        check_unchanged("regions", shape.regions.as_ref().filter(|names| !is_prefix(names)), &layout.regions)?;
        check_unchanged("stores", shape.stores, layout.store_count)?;
        check_unchanged("fronts", shape.fronts, layout.front_count)?;
        check_unchanged("zones", shape.zones, layout.zone_count)?;
        check_unchanged("store-threads", shape.store_threads, layout.store_thread_count)?;
        Ok(layout)
    }

    pub fn add_region(&mut self, name: &str) -> anyhow::Result<()> {
        ensure!(!self.has_region(name), "region {name:?} already exists");
        self.regions.push(name.to_owned());
        (0..self.store_count.get()).try_for_each(|_| self.add_node(name, NodeRole::Store).map(drop))?;
        (0..self.front_count.get()).try_for_each(|_| self.add_node(name, NodeRole::Front).map(drop))
    }

    pub fn add_node(&mut self, region: &str, role: NodeRole) -> anyhow::Result<&mut LocalNode> {
        ensure!(self.has_region(region), "there is no region {region:?}; the regions are {}", self.regions.join(", "));
        ensure!(self.iterate_active_regions().any(|name| name == region), "region {region:?} has been removed");
        let index = self.list_nodes(region, role).count();
        let front_count = self.nodes.iter().filter(|node| node.role == NodeRole::Front).count();
        let (role_name, port_offset) = match role {
            NodeRole::Front => ("front", select_port_offset(CLIENT_PORT_OFFSETS, front_count)),
            NodeRole::Store => ("store", select_port_offset(PEER_PORT_OFFSETS, self.nodes.len() - front_count)),
            NodeRole::Catalog => ("catalog", select_port_offset(PEER_PORT_OFFSETS, self.nodes.len() - front_count)),
        };
        Ok(self.nodes.push_mut(LocalNode {
            name: format!("{region}-{role_name}-{index}"),
            role,
            region: region.to_owned(),
            zone: format!("zone-{}", index % usize::from(self.zone_count.get())),
            port_offset: port_offset.with_context(|| format!("cannot add a {role_name} node"))?,
            metrics_port_offset: select_port_offset(METRICS_PORT_OFFSETS, self.nodes.len())?,
            is_initial_member: role != NodeRole::Store || index < self.store_count.get().into(),
        }))
    }

    pub fn needs_sole_voters(&self) -> bool {
        usize::from(self.store_count.get()) < MIN_STORE_COUNT
    }

    pub fn has_region(&self, name: &str) -> bool {
        self.regions.iter().any(|region| region == name)
    }

    /// Iterates over the nodes outside the removed regions.
    pub fn iterate_active_nodes(&self) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(|node| !self.removed_regions.contains(&node.region))
    }

    /// Iterates over the catalog nodes of `voting_regions`.
    pub fn iterate_former_catalog_nodes(&self) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(|node| node.role == NodeRole::Catalog && self.voting_regions.contains(&node.region))
    }

    pub fn iterate_active_regions(&self) -> impl Iterator<Item = &String> {
        self.regions.iter().filter(|region| !self.removed_regions.contains(region))
    }

    pub fn find_node(&self, name: &str) -> Option<&LocalNode> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn list_nodes(&self, region: &str, role: NodeRole) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(move |node| node.region == region && node.role == role)
    }

    /// Spreads the pairs of regions over `range_ms`, at the fractions 0, 1, 1/2, 1/4, 3/4, 1/8 and so on. Adding a
    /// region does not change the times of existing pairs.
    pub fn list_round_trips(&self, range_ms: &RangeInclusive<u16>) -> Vec<RoundTrip> {
        let pairs = (0..self.regions.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
        let fractions =
            [0.0, 1.0].into_iter().chain((1..u16::MAX).map(|index| f64::from(index.reverse_bits()) / 65_536.0));
        let round_trips = pairs.zip(fractions).map(|(pair, fraction)| RoundTrip {
            regions: pair.map(|index| self.regions[index].clone()),
            duration_ms: u32::from(*range_ms.start())
                + (f64::from(range_ms.end() - range_ms.start()) * fraction) as u32,
        });
        round_trips.collect()
    }
}

fn select_port_offset(offsets: Range<u16>, used_count: usize) -> anyhow::Result<u16> {
    offsets.clone().nth(used_count).with_context(|| format!("all {} ports for such nodes are assigned", offsets.len()))
}

fn check_unchanged<T: Debug + PartialEq>(flag: &str, requested: Option<T>, existing: T) -> anyhow::Result<()> {
    ensure!(
        requested.is_none_or(|requested| requested == existing),
        "the existing cluster has --{flag} {existing:?}; omit the flag, or choose another --dir"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn create_layout(region_count: usize, store_count: u8) -> anyhow::Result<Layout> {
        let regions = Some((0..region_count).map(|index| format!("r{index}")).collect());
        Layout::create(&ShapeArgs { regions, stores: NonZeroU8::new(store_count), ..ShapeArgs::default() })
    }

    #[test]
    fn spread_catalog_nodes_over_regions() {
        for (region_count, expected) in [(1, "r0 r0 r0"), (2, "r0 r1 r0"), (4, "r0 r1 r2"), (8, "r0 r1 r2 r3 r4")] {
            let nodes = create_layout(region_count, 3).unwrap().nodes.into_iter();
            let regions: Vec<_> = nodes.filter(|node| node.role == NodeRole::Catalog).map(|node| node.region).collect();
            assert_eq!(regions.join(" "), expected);
        }
    }

    #[test]
    fn fuzz_layout_files() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let layout = Layout { cluster_id: "local".into(), ..create_layout(2, 1).unwrap() };
        hearthdb_fuzz::run_target([serde_json::to_vec(&layout).unwrap()], |contents| {
            hearthdb_fuzz::replace_file(file.path(), contents);
            let Ok(mut layout) = Layout::load(file.path(), &ShapeArgs::default()) else { return false };
            layout.list_round_trips(&(60..=150));
            layout.add_region("added").is_ok()
        });
    }

    #[test]
    fn assign_distinct_ports_within_the_range() {
        let nodes = create_layout(3, 100).unwrap().nodes;
        let offsets: BTreeSet<_> = nodes.iter().flat_map(|node| [node.port_offset, node.metrics_port_offset]).collect();
        assert_eq!(offsets.range(..1000).count(), nodes.len() * 2);
        assert!(create_layout(4, 100).is_err());
    }

    #[test]
    fn keep_round_trips_when_a_region_is_added() {
        let list_durations = |region_count| -> Vec<_> {
            let round_trips = create_layout(region_count, 3).unwrap().list_round_trips(&(60..=150));
            round_trips.iter().map(|round_trip| round_trip.duration_ms).collect()
        };
        assert_eq!(list_durations(3), [60, 150, 105]);
        assert_eq!(list_durations(4), [60, 150, 105, 82, 127, 71]);
    }
}
