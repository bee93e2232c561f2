//! Injects delay between regions and isolation into the nodes of a local cluster.
//!
//! The launcher publishes the conditions as a JSON file, and then increments a counter in a second file that every
//! node maps into memory. A node compares the counter before it sends or delivers a message. A change has therefore
//! taken effect when `publish_conditions` returns, also for nodes that are paused or start later. Both files have mode
//! 0600, which restricts control to the cluster's owner. A node without `network_conditions_file` injects nothing.

use crate::secret::write_private_file;
use anyhow::{Context, ensure};
use hearthdb_base::NodeId;
use memmap2::MmapRaw;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NetworkConditions {
    /// Maps the name of each node to its region.
    pub node_regions: BTreeMap<String, String>,
    pub round_trips: Vec<RoundTrip>,
    /// These nodes exchange no messages with any other node.
    pub isolated_nodes: BTreeSet<String>,
    /// The nodes of these regions exchange messages only within their region.
    pub isolated_regions: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundTrip {
    pub regions: [String; 2],
    pub duration_ms: u32,
}

impl NetworkConditions {
    /// Returns the one-way delay between two different nodes, or `None` if their messages are dropped.
    fn get_delay(&self, node_names: [&str; 2]) -> Option<Duration> {
        let regions = node_names.map(|name| self.node_regions.get(name).map_or("", String::as_str));
        if node_names.iter().any(|name| self.isolated_nodes.contains(*name))
            || (regions[0] != regions[1] && regions.iter().any(|region| self.isolated_regions.contains(*region)))
        {
            return None;
        }
        let reversed_regions = [regions[1], regions[0]];
        let round_trip =
            self.round_trips.iter().find(|pair| pair.regions == regions || pair.regions == reversed_regions);
        Some(round_trip.map_or(Duration::ZERO, |pair| Duration::from_millis(pair.duration_ms.into()) / 2))
    }
}

/// The file of conditions and its change counter.
pub struct ConditionsFile {
    path: PathBuf,
    generation_mapping: MmapRaw,
}

impl ConditionsFile {
    /// Replaces both files. Call it before any node starts.
    pub fn create(path: &Path, conditions: &NetworkConditions) -> anyhow::Result<Self> {
        write_private_file(&get_generation_path(path), 0u64.to_ne_bytes())?;
        let file = Self::open(path)?;
        file.publish_conditions(conditions)?;
        Ok(file)
    }

    fn open(path: &Path) -> anyhow::Result<Self> {
        let generation_path = get_generation_path(path);
        let generation_mapping = fs::OpenOptions::new()
            .read(true)
            .write(true)
            .open(&generation_path)
            .and_then(|file| MmapRaw::map_raw(&file))
            .with_context(|| format!("cannot map {}", generation_path.display()))?;
        ensure!(generation_mapping.len() == size_of::<u64>(), "{} is not 8 bytes long", generation_path.display());
        Ok(Self { path: path.to_owned(), generation_mapping })
    }

    pub fn publish_conditions(&self, conditions: &NetworkConditions) -> anyhow::Result<()> {
        write_private_file(&self.path, serde_json::to_vec_pretty(conditions)?)?;
        self.get_generation().fetch_add(1, Ordering::Release);
        Ok(())
    }

    #[allow(unsafe_code)]
    fn get_generation(&self) -> &AtomicU64 {
        // SAFETY: The mapping is page-aligned, writable and 8 bytes long, it lives as long as `self`, and every process
        // accesses it only through this atomic.
        unsafe { AtomicU64::from_ptr(self.generation_mapping.as_mut_ptr().cast()) }
    }
}

fn get_generation_path(conditions_path: &Path) -> PathBuf {
    conditions_path.with_extension("generation")
}

/// One worker's view of the conditions.
pub(crate) struct ConditionsReader {
    file: ConditionsFile,
    local_name: String,
    loaded_generation: u64,
    delays: FxHashMap<NodeId, Option<Duration>>,
}

impl ConditionsReader {
    pub fn open(path: &Path, local_name: &str) -> anyhow::Result<Self> {
        let file = ConditionsFile::open(path)?;
        Ok(Self { file, local_name: local_name.to_owned(), loaded_generation: 0, delays: FxHashMap::default() })
    }

    /// Returns the one-way delay between this node and `peer`, or `None` if their messages are dropped.
    pub fn get_delay(&mut self, peer: NodeId) -> Option<Duration> {
        let generation = self.file.get_generation().load(Ordering::Acquire);
        if generation != self.loaded_generation {
            self.loaded_generation = generation;
            self.load_delays().expect("cannot load the network conditions that the launcher published");
        }
        self.delays.get(&peer).copied().unwrap_or(Some(Duration::ZERO))
    }

    #[cold]
    fn load_delays(&mut self) -> anyhow::Result<()> {
        let conditions: NetworkConditions = serde_json::from_slice(&fs::read(&self.file.path)?)?;
        let names = conditions.node_regions.keys();
        let delays = names.map(|name| (NodeId::from_name(name), conditions.get_delay([&self.local_name, name])));
        // Without the default, the map of a healthy region is empty, and a lookup reads no entry.
        self.delays = delays.filter(|(_, delay)| *delay != Some(Duration::ZERO)).collect();
        Ok(())
    }
}
