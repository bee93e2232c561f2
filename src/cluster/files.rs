//! Generates the files of a local cluster: node configurations, the layout and `cluster.json`.

use super::StartArgs;
use super::layout::{Layout, LocalNode, get_default_front_thread_count};
use super::process::NodeProcess;
use crate::config::{CatalogNodeEntry, ConfigSource, Override, RegionEntry, StoreEntry};
use anyhow::Context;
use hearthdb_protocol::topology::NodeRole;
use hearthdb_runtime::DataDirectory;
use hearthdb_runtime::secret::{Secret, write_private_file};
use hearthdb_runtime::tls::{TlsFiles, issue_certificate};
use hearthdb_store::InitRequest;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

const DESCRIPTION_FILE: &str = "cluster.json";
const LAYOUT_FILE: &str = "layout.json";
const PENDING_INIT_FILE: &str = "init-pending";
const NETWORK_FILE: &str = "network.json";
const ARCHIVE_DIRECTORY: &str = "archive";
const ARCHIVE_KEY_FILE: &str = "archive.key";
const SECRET_FILE: &str = "config/cluster.secret";
const ROOT_PASSWORD_FILE: &str = "config/root.password";

/// Holds the lock on the cluster's directory. `cluster.json` is removed when this value is created and dropped.
pub struct ClusterFiles {
    /// `dir` is absolute.
    pub args: StartArgs,
    root_password: Secret,
    tls: Option<TlsFiles>,
    _lock: DataDirectory,
}

/// Returns the connection string of the first remaining region of the cluster that is running in `directory`.
pub fn read_connection_string(directory: &Path) -> anyhow::Result<String> {
    let path = directory.join(DESCRIPTION_FILE);
    let text = fs::read(&path).with_context(|| format!("no cluster is running in {}", directory.display()))?;
    let uri = serde_json::from_slice(&text).ok().and_then(|description: serde_json::Value| {
        let find_uri = |node: &serde_json::Value| description["regions"][node["region"].as_str()?]["uri"].as_str();
        description["nodes"].as_array()?.iter().find_map(find_uri).map(str::to_owned)
    });
    uri.with_context(|| format!("{} does not describe a cluster", path.display()))
}

impl ClusterFiles {
    pub fn open(mut args: StartArgs) -> anyhow::Result<Self> {
        args.set.extend(Override::new("front.enable_test_commands", args.enable_test_commands.then_some(true)));
        ConfigSource { file: None, overrides: args.set.clone() }.load_config()?;
        args.dir = std::path::absolute(&args.dir)?;
        let lock = DataDirectory::open(&args.dir)?;
        remove_description(&args.dir);
        fs::create_dir_all(args.dir.join("logs"))?;
        Secret::load_or_create(&args.dir.join(SECRET_FILE))?;
        // Every cluster has one, so that `configureRegion` can start an archive at any time.
        Secret::load_or_create(&args.dir.join(ARCHIVE_KEY_FILE))?;
        let root_password = Secret::load_or_create(&args.dir.join(ROOT_PASSWORD_FILE))?;
        let hosts = [Ipv4Addr::LOCALHOST.to_string(), "localhost".to_owned()];
        let tls = args.tls.then(|| issue_certificate(&args.dir.join("config"), "node", &hosts)).transpose()?;
        Ok(Self { args, root_password, tls, _lock: lock })
    }

    pub fn build_archive_url(&self) -> String {
        format!("file://{}", self.args.dir.join(ARCHIVE_DIRECTORY).display())
    }

    pub fn load_or_create_layout(&self) -> anyhow::Result<Layout> {
        let path = self.args.dir.join(LAYOUT_FILE);
        if path.exists() {
            Layout::load(&path, &self.args.shape).with_context(|| format!("cannot reopen {}", path.display()))
        } else {
            let layout = Layout::create(&self.args.shape)?;
            self.write_pending_init(None).map(|()| layout)
        }
    }

    /// Records that the cluster, or its new `region`, needs a bootstrap. Must precede the layout that has the new nodes.
    pub fn write_pending_init(&self, region: Option<&str>) -> anyhow::Result<()> {
        write_private_file(&self.args.dir.join(PENDING_INIT_FILE), region.unwrap_or_default())
    }

    pub fn read_pending_init(&self, layout: &Layout) -> anyhow::Result<Option<InitRequest>> {
        match fs::read_to_string(self.args.dir.join(PENDING_INIT_FILE)) {
            Ok(region) if region.is_empty() => Ok(Some(InitRequest::Cluster { awaits_announcements: false })),
            Ok(region) => Ok(layout.has_region(&region).then_some(InitRequest::NewRegion(region))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).context(format!("cannot read {PENDING_INIT_FILE}")),
        }
    }

    /// Is durable, because a later start must not bootstrap nodes that have lost their data.
    pub fn remove_pending_init(&self) -> anyhow::Result<()> {
        fs::remove_file(self.args.dir.join(PENDING_INIT_FILE))?;
        Ok(fs::File::open(&self.args.dir)?.sync_all()?)
    }

    pub fn get_data_path(&self, node: &LocalNode) -> PathBuf {
        self.args.dir.join(&node.name)
    }

    pub fn get_config_path(&self, node: &LocalNode) -> PathBuf {
        self.args.dir.join(format!("config/{}.toml", node.name))
    }

    pub fn write_layout(&self, layout: &Layout) -> anyhow::Result<()> {
        write_private_file(&self.args.dir.join(LAYOUT_FILE), serde_json::to_vec_pretty(layout)?)
    }

    pub fn get_network_path(&self) -> PathBuf {
        self.args.dir.join(NETWORK_FILE)
    }

    pub fn get_log_path(&self, node: &LocalNode) -> PathBuf {
        self.args.dir.join(format!("logs/{}.log", node.name))
    }

    pub fn get_metrics_address(&self, node: &LocalNode) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.args.base_port + node.metrics_port_offset).into()
    }

    fn get_address(&self, node: &LocalNode) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.args.base_port + node.port_offset)
    }

    pub fn build_connection_string<'a>(&self, fronts: impl Iterator<Item = &'a LocalNode>) -> String {
        let hosts: Vec<_> = fronts.map(|node| self.get_address(node)).collect();
        let tls_options = self.tls.as_ref().map(|tls| {
            format!("&tls=true&tlsCAFile={}", utf8_percent_encode(&tls.ca_file.to_string_lossy(), NON_ALPHANUMERIC))
        });
        let (password, tls_options) = (self.root_password.expose_text(), tls_options.unwrap_or_default());
        format!("mongodb://root:{password}@{}/?authSource=admin{tls_options}", hosts.join(","))
    }

    pub fn build_region_entry(&self, layout: &Layout, region: &str) -> RegionEntry {
        let stores = layout.list_nodes(region, NodeRole::Store).filter(|node| node.is_initial_member).map(|node| {
            StoreEntry { name: node.name.clone(), zone: Some(node.zone.clone()), address: self.get_address(node) }
        });
        RegionEntry {
            name: region.to_owned(),
            stores: stores.collect(),
            removed: layout.removed_regions.iter().any(|name| name == region),
        }
    }

    /// Returns the path of the written file.
    pub fn write_node_config(&self, layout: &Layout, node: &LocalNode) -> anyhow::Result<PathBuf> {
        let StartArgs { dir, front_threads, front_cpus, store_cpus, set, .. } = &self.args;
        let (thread_count, cpus) = match node.role {
            NodeRole::Front => (front_threads.or(Some(get_default_front_thread_count(layout.front_count))), front_cpus),
            NodeRole::Store => (Some(layout.store_thread_count), store_cpus),
            NodeRole::Catalog => (None, &None),
        };
        let peer_addresses = layout.iterate_active_nodes().chain(layout.iterate_former_catalog_nodes());
        let peer_addresses = peer_addresses.filter(|node| node.role != NodeRole::Front);
        // The addresses recorded in the data are stale after the cluster is reopened with another base port.
        let peer_addresses: BTreeMap<_, _> = peer_addresses.map(|node| (&node.name, self.get_address(node))).collect();
        // A catalog node of a removed region keeps its configuration from before the removal.
        let mut layout = layout.clone();
        layout.removed_regions.retain(|region| *region != node.region || node.role != NodeRole::Catalog);
        let catalog_nodes = layout.iterate_active_nodes().filter(|node| node.role == NodeRole::Catalog).map(|node| {
            CatalogNodeEntry { name: node.name.clone(), region: node.region.clone(), address: self.get_address(node) }
        });
        let regions = layout.regions.iter().map(|region| self.build_region_entry(&layout, region));
        let entries = [
            Override::new("cluster_id", &layout.cluster_id),
            Override::new("name", &node.name),
            Override::new("region", &node.region),
            Override::new("zone", (node.role == NodeRole::Store).then_some(&node.zone)),
            Override::new("address", peer_addresses.get(&node.name).filter(|_| !node.is_initial_member)),
            Override::new("listen", self.get_address(node)),
            Override::new("metrics_listen", self.get_metrics_address(node)),
            Override::new("data_dir", self.get_data_path(node)),
            Override::new("secret_file", dir.join(SECRET_FILE)),
            Override::new("root_password_file", dir.join(ROOT_PASSWORD_FILE)),
            Override::new("archive.key_file", dir.join(ARCHIVE_KEY_FILE)),
            Override::new("network_conditions_file", self.get_network_path()),
            Override::new("threads", thread_count),
            Override::new("cpus", cpus),
            Override::new("allow_sole_voters", layout.needs_sole_voters().then_some(true)),
            Override::new("tls", &self.tls),
            Override::new("catalog_nodes", catalog_nodes.collect::<Vec<_>>()),
            Override::new("regions", regions.collect::<Vec<_>>()),
            Override::new("peer_addresses", &peer_addresses),
        ];
        let source = ConfigSource { file: None, overrides: entries.into_iter().flatten().chain(set.clone()).collect() };
        let path = self.get_config_path(node);
        fs::write(&path, source.load_table()?.to_string())
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    pub fn write_description(&self, layout: &Layout, processes: &BTreeMap<String, NodeProcess>) -> anyhow::Result<()> {
        let regions = layout.iterate_active_regions().map(|region| {
            (region.clone(), json!({"uri": self.build_connection_string(layout.list_nodes(region, NodeRole::Front))}))
        });
        let nodes = layout.nodes.iter().filter_map(|node| {
            let process = processes.get(&node.name)?;
            Some(json!({
                "name": node.name,
                "role": node.role,
                "region": node.region,
                "zone": node.zone,
                "pid": process.pid,
                "state": if process.is_running() { "running" } else { "exited" },
                "address": self.get_address(node),
                "data_dir": self.get_data_path(node),
                "log_file": self.get_log_path(node),
                "metrics_url": format!("http://{}/metrics", self.get_metrics_address(node)),
            }))
        });
        let description = json!({"regions": serde_json::Map::from_iter(regions), "nodes": Vec::from_iter(nodes)});
        write_private_file(&self.args.dir.join(DESCRIPTION_FILE), format!("{description:#}\n"))
    }
}

impl Drop for ClusterFiles {
    fn drop(&mut self) {
        remove_description(&self.args.dir);
    }
}

fn remove_description(directory: &Path) {
    // The file usually does not exist.
    let _ = fs::remove_file(directory.join(DESCRIPTION_FILE));
}
