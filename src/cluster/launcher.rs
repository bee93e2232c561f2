//! Supervises the processes of a local cluster and executes control requests. Runs on the main thread only.
//!
//! A node that exits stays down until it is restarted. Nodes never outlive the launcher.

use super::StartArgs;
use super::control::{self, ControlRequest};
use super::files::ClusterFiles;
use super::layout::{Layout, LocalNode};
use super::pinning::WorkerPinning;
use super::process::{NodeProcess, POLL_INTERVAL};
use crate::admin::build_add_region_command;
use crate::config::ConfigSource;
use crate::init::{accept_existing_groups, bootstrap_groups};
use crate::output::list_documents;
use crate::quorum_override::{LossArgs, declare_loss};
use crate::remote::Connection;
use anyhow::{Context, ensure};
use bson::doc;
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use hearthdb_client::Client;
use hearthdb_protocol::topology::NodeRole;
use hearthdb_runtime::listen_for_shutdown_signal;
use hearthdb_runtime::network_conditions::{ConditionsFile, NetworkConditions};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::net::UnixListener;
use tokio::time::{Instant, sleep, timeout};

/// When all nodes stop no replica can take over leadership, and killing them loses nothing.
const CLUSTER_STOP_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds both the shutdown and the later wait for readiness when a running node is restarted.
const ROLLING_RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// A restarted dead node may be unable to become ready, for example while it is isolated.
const RESTART_READINESS_TIMEOUT: Duration = Duration::from_secs(3);
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(250);
const PREVIOUS_NODE_EXIT_TIMEOUT: Duration = Duration::from_secs(3);

struct Launcher {
    files: ClusterFiles,
    conditions_file: ConditionsFile,
    conditions: RefCell<NetworkConditions>,
    layout: RefCell<Layout>,
    /// The latest process of each node.
    processes: RefCell<BTreeMap<String, NodeProcess>>,
    /// Whether `cluster.json` is kept current.
    is_serving: Cell<bool>,
    /// Serializes changes of `layout`.
    growth_lock: tokio::sync::Mutex<()>,
}

pub async fn run_cluster(args: StartArgs) -> anyhow::Result<()> {
    let shutdown_signal = listen_for_shutdown_signal()?;
    args.cpus.as_ref().map(|cpus| cpus.set_affinity()).transpose()?;
    let files = ClusterFiles::open(args)?;
    let layout = files.load_or_create_layout()?;
    let listener = control::bind_listener(&files.args.dir)?;
    let launcher = Rc::new(Launcher {
        conditions_file: ConditionsFile::create(&files.get_network_path(), &NetworkConditions::default())?,
        files,
        conditions: RefCell::default(),
        layout: RefCell::new(layout.clone()),
        processes: RefCell::default(),
        is_serving: Cell::new(false),
        growth_lock: tokio::sync::Mutex::default(),
    });
    let result = tokio::select! {
        result = launcher.serve_cluster(layout, listener) => result,
        () = shutdown_signal => Ok(()),
    };
    launcher.is_serving.set(false);
    join_all(launcher.processes.take().values().map(|process| process.stop_node(CLUSTER_STOP_GRACE_PERIOD))).await;
    result
}

impl Launcher {
    async fn serve_cluster(self: &Rc<Self>, layout: Layout, listener: UnixListener) -> anyhow::Result<()> {
        self.wait_for_previous_nodes(&layout).await;
        // After a restart of all its nodes, the catalog waits for every voter.
        for node in layout.iterate_former_catalog_nodes().filter(|node| self.files.get_data_path(node).exists()) {
            self.start_node(node, None)?;
        }
        self.start_new_nodes(layout.clone()).await?;
        self.start_archives().await?;
        self.is_serving.set(true);
        println!("The cluster in {} is serving. Press Ctrl-C to stop it.", self.files.args.dir.display());
        for region in layout.iterate_active_regions() {
            println!("{region}: {}", self.build_region_uri(region));
        }
        self.update_description()?;
        if let Some(pinning) = WorkerPinning::new() {
            tokio::task::spawn_local(Self::pin_busy_workers(Rc::downgrade(self), pinning));
        }
        tokio::task::spawn_local(Self::watch_former_catalog_nodes(Rc::downgrade(self)));
        let mut requests = FuturesUnordered::new();
        loop {
            tokio::select! {
                connection = listener.accept() => {
                    requests.push(control::serve_request(connection?.0, async |request| self.handle_request(request).await));
                }
                Some(result) = requests.next() => {
                    result.unwrap_or_else(|error| eprintln!("a control request failed: {error:#}"));
                }
            }
        }
    }

    async fn pin_busy_workers(launcher: Weak<Self>, mut pinning: WorkerPinning) {
        while let Some(processes) = launcher.upgrade().map(|launcher| launcher.list_running_processes()) {
            sleep(pinning.update_affinities(&processes)).await;
        }
    }

    async fn watch_former_catalog_nodes(launcher: Weak<Self>) {
        while let Some(launcher) = launcher.upgrade() {
            if !launcher.layout.borrow().voting_regions.is_empty() {
                // The catalog may have no leader, and is asked again.
                let _ = launcher.update_voting_regions().await;
            }
            drop(launcher);
            sleep(MEMBERSHIP_POLL_INTERVAL).await;
        }
    }

    /// Keeps the next start from running the catalog nodes of removed regions that have left the catalog's group.
    async fn update_voting_regions(&self) -> anyhow::Result<()> {
        let region = self.layout.borrow().iterate_active_regions().next().context("no region remains")?.clone();
        let connection =
            Connection { client: Client::connect(&self.build_region_uri(&region)).await?, prints_json: false };
        let reply = connection.run_admin_command(doc! {"describeCatalog": 1}).await?;
        let is_member = |node: &&LocalNode| {
            list_documents(&reply, "replicas").any(|replica| replica.get_str("node").ok() == Some(&node.name))
        };
        let _guard = self.growth_lock.lock().await;
        let mut layout = self.layout.borrow_mut();
        let regions =
            Vec::from_iter(layout.iterate_former_catalog_nodes().filter(is_member).map(|node| node.region.clone()));
        let previous_count = layout.voting_regions.len();
        layout.voting_regions.retain(|region| regions.contains(region));
        if layout.voting_regions.len() < previous_count { self.files.write_layout(&layout) } else { Ok(()) }
    }

    /// Returns the id and the role of each.
    fn list_running_processes(&self) -> Vec<(u32, NodeRole)> {
        let processes = self.processes.borrow();
        let find_process = |node: &LocalNode| {
            processes.get(&node.name).filter(|process| process.is_running()).map(|process| (process.pid, node.role))
        };
        self.layout.borrow().nodes.iter().filter_map(find_process).collect()
    }

    /// The nodes of a killed launcher exit shortly after it. After the timeout, the start reports what is still in use.
    async fn wait_for_previous_nodes(&self, layout: &Layout) {
        let is_running = |node: &LocalNode| {
            File::open(self.files.get_data_path(node)).is_ok_and(|directory| directory.try_lock().is_err())
                || std::net::TcpListener::bind(self.files.get_metrics_address(node)).is_err()
        };
        let deadline = Instant::now() + PREVIOUS_NODE_EXIT_TIMEOUT;
        while layout.nodes.iter().any(is_running) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the text that the requesting command prints.
    async fn handle_request(self: &Rc<Self>, request: ControlRequest) -> anyhow::Result<String> {
        match request {
            ControlRequest::Restart { node, loss, binary } => self.restart_node(&node, loss, binary).await,
            ControlRequest::Isolate(name) => self.isolate_target(name),
            ControlRequest::Heal => {
                self.conditions.take();
                self.publish_conditions().map(|()| "healed".to_owned())
            }
            ControlRequest::AddStore { region, zone } => self.add_store(&region, zone).await,
            ControlRequest::AddRegion(region) => self.add_region(&region).await,
        }
    }

    /// Adopts `layout`, starts its nodes that have never run, and waits until they are ready.
    async fn start_new_nodes(self: &Rc<Self>, layout: Layout) -> anyhow::Result<()> {
        let mut new_nodes = Vec::from_iter(layout.iterate_active_nodes().cloned());
        new_nodes.retain(|node| !self.processes.borrow().contains_key(&node.name));
        // Otherwise another cluster on the same ports would respond to the readiness checks.
        for address in new_nodes.iter().map(|node| self.files.get_metrics_address(node)) {
            std::net::TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address}; choose another --base-port"))?;
        }
        self.files.write_layout(&layout)?;
        self.layout.replace(layout);
        self.publish_conditions()?;
        let processes = new_nodes.iter().map(|node| self.start_node(node, None)).collect::<anyhow::Result<Vec<_>>>()?;
        let wait_for_endpoints = |path| try_join_all(processes.iter().map(|process| process.wait_for_endpoint(path)));
        // The bootstrap binds ephemeral ports, which must not precede the nodes' own.
        wait_for_endpoints("/health").await?;
        tokio::try_join!(self.run_pending_init(new_nodes.last()), wait_for_endpoints("/ready")).map(drop)
    }

    /// Bootstraps a new cluster or region with the configuration of `new_node`, or continues an interrupted bootstrap.
    async fn run_pending_init(&self, new_node: Option<&LocalNode>) -> anyhow::Result<()> {
        let Some(request) = self.files.read_pending_init(&self.layout.borrow())? else { return Ok(()) };
        let source =
            ConfigSource { file: new_node.map(|node| self.files.get_config_path(node)), overrides: Vec::new() };
        accept_existing_groups(bootstrap_groups(&source, request, None).await)?;
        self.files.remove_pending_init()
    }

    fn start_node(self: &Rc<Self>, node: &LocalNode, binary: Option<PathBuf>) -> anyhow::Result<NodeProcess> {
        let config_path = self.files.write_node_config(&self.layout.borrow(), node)?;
        let process = NodeProcess::spawn_node(&self.files, node, &config_path, binary)?;
        self.processes.borrow_mut().insert(node.name.clone(), process.clone());
        let (launcher, monitored_process) = (Rc::downgrade(self), process.clone());
        let region = node.region.clone();
        tokio::task::spawn_local(async move {
            let exit_description = monitored_process.wait_for_exit().await;
            if let Some(launcher) = launcher.upgrade().filter(|_| monitored_process.is_region_removed()) {
                launcher.record_removal(region).unwrap_or_else(|error| eprintln!("{error:#}"));
            }
            if let Some(launcher) = launcher.upgrade().filter(|launcher| launcher.is_serving.get()) {
                launcher.update_description().unwrap_or_else(|error| eprintln!("{error:#}"));
                eprintln!("{exit_description}");
            }
        });
        self.update_description().map(|()| process)
    }

    /// Keeps the next start from running the region's stores and fronts.
    fn record_removal(&self, region: String) -> anyhow::Result<()> {
        let mut layout = self.layout.borrow_mut();
        if !layout.removed_regions.contains(&region) {
            layout.removed_regions.push(region.clone());
            layout.voting_regions.push(region);
        }
        self.files.write_layout(&layout)
    }

    async fn restart_node(
        self: &Rc<Self>,
        name: &str,
        loss: LossArgs,
        binary: Option<PathBuf>,
    ) -> anyhow::Result<String> {
        let node = self.layout.borrow().find_node(name).with_context(|| format!("there is no node {name:?}"))?.clone();
        let get_running_process = || self.processes.borrow().get(name).filter(|process| process.is_running()).cloned();
        let mut readiness_timeout = RESTART_READINESS_TIMEOUT;
        if let Some(process) = get_running_process() {
            process.stop_node(ROLLING_RESTART_TIMEOUT).await;
            if process.has_stopped_gracefully() {
                readiness_timeout = ROLLING_RESTART_TIMEOUT;
            }
        }
        if !loss.lost_nodes.is_empty() {
            declare_loss(&self.files.get_data_path(&node), loss, Some(self.files.get_config_path(&node)))
                .with_context(|| format!("{name} is stopped"))?;
        }
        // A concurrent request may have started the node in the meantime.
        let process = get_running_process().map_or_else(|| self.start_node(&node, binary), Ok)?;
        process.wait_for_endpoint("/health").await?;
        timeout(readiness_timeout, process.wait_for_endpoint("/ready")).await.unwrap_or(Ok(()))?;
        let note = process.check_endpoint("/ready").await.err().map(|reason| format!(", but is not ready: {reason}"));
        Ok(format!("{name} is running as process {}{}", process.pid, note.unwrap_or_default()))
    }

    fn isolate_target(&self, name: String) -> anyhow::Result<String> {
        let output = format!("isolated {name}");
        if self.layout.borrow().has_region(&name) {
            self.conditions.borrow_mut().isolated_regions.insert(name);
        } else {
            ensure!(self.layout.borrow().find_node(&name).is_some(), "there is no node or region {name:?}");
            self.conditions.borrow_mut().isolated_nodes.insert(name);
        }
        self.publish_conditions().map(|()| output)
    }

    async fn add_store(self: &Rc<Self>, region: &str, zone: Option<String>) -> anyhow::Result<String> {
        let _guard = self.growth_lock.lock().await;
        let mut layout = self.layout.borrow().clone();
        let node = layout.add_node(region, NodeRole::Store)?;
        if let Some(zone) = zone {
            node.zone = zone;
        }
        let name = node.name.clone();
        self.start_new_nodes(layout).await.map(|()| name)
    }

    async fn add_region(self: &Rc<Self>, region: &str) -> anyhow::Result<String> {
        let _guard = self.growth_lock.lock().await;
        let mut layout = self.layout.borrow().clone();
        let uri = self
            .files
            .build_connection_string(layout.iterate_active_nodes().filter(|node| node.role == NodeRole::Front));
        layout.add_region(region)?;
        let command =
            bson::RawDocumentBuf::try_from(build_add_region_command(&self.files.build_region_entry(&layout, region)))?;
        Client::connect(&uri).await?.start_session().run_command("admin", &command).await?;
        self.files.write_pending_init(Some(region))?;
        self.start_new_nodes(layout).await?;
        self.start_archives().await?;
        Ok(self.build_region_uri(region))
    }

    /// With `--archive`, gives an archive to each region that has none.
    async fn start_archives(&self) -> anyhow::Result<()> {
        let regions = Vec::from_iter(self.layout.borrow().iterate_active_regions().cloned());
        let start_archive = async |region: &String| {
            let connection =
                Connection { client: Client::connect(&self.build_region_uri(region)).await?, prints_json: false };
            let reply = connection.run_idempotent_command(doc! {"describeArchives": 1}).await?;
            if list_documents(&reply, "archives").all(|archive| archive.get_str("region").ok() != Some(region)) {
                let command = doc! {"configureRegion": region, "archive": {"url": self.files.build_archive_url()}};
                connection.run_idempotent_command(command).await?;
            }
            anyhow::Ok(())
        };
        let starts = regions.iter().filter(|_| self.files.args.archive).map(start_archive);
        try_join_all(starts).await.map(drop).context("cannot start the archive")
    }

    fn build_region_uri(&self, region: &str) -> String {
        self.files.build_connection_string(self.layout.borrow().list_nodes(region, NodeRole::Front))
    }

    fn publish_conditions(&self) -> anyhow::Result<()> {
        let (layout, mut conditions) = (self.layout.borrow(), self.conditions.borrow_mut());
        conditions.node_regions = layout.nodes.iter().map(|node| (node.name.clone(), node.region.clone())).collect();
        conditions.round_trips = layout.list_round_trips(&self.files.args.rtt_ms);
        self.conditions_file.publish_conditions(&conditions)
    }

    fn update_description(&self) -> anyhow::Result<()> {
        if !self.is_serving.get() {
            return Ok(());
        }
        self.files.write_description(&self.layout.borrow(), &self.processes.borrow())
    }
}
