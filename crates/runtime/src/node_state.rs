//! The versions and certificates of this process, and the reports of its peers. All its threads share them.
//!
//! A worker sends the node's `NodeReport` as the first frame of every connection, and again before any other frame once it
//! has changed. The receiver stores a newer finalized version before it reads the next frame, or closes the connection if it
//! does not support that version. So a finalization spreads over the connections, ahead of everything that depends on it.

use crate::tls::TlsContext;
use crate::version_file::{StoredVersion, VersionFile};
use anyhow::ensure;
use hearthdb_base::cluster_version::{ClusterVersion, SUPPORTED_VERSIONS, activate_version, get_active_version};
use hearthdb_protocol::node_report::{NodeReport, NodeVersions};
use hearthdb_protocol::topology::NodeDescriptor;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use tokio::sync::SetOnce;

pub struct NodeState {
    descriptor: NodeDescriptor,
    pub tls: Option<TlsContext>,
    /// Increases after each change of the node's report.
    report_number: AtomicU64,
    /// Held during file access, unlike `shared`. `None` on a front.
    version_file: Mutex<Option<VersionFile>>,
    shared: Mutex<Shared>,
    outdated_binary: SetOnce<OutdatedBinaryError>,
}

#[derive(Default)]
struct Shared {
    finalized_version: Option<ClusterVersion>,
    startup_wait_reason: Option<String>,
    /// Oldest first. Each connection owns its peer's latest report, so a report ends with its connection.
    peer_reports: Vec<Weak<NodeReport>>,
}

/// The peer and this node have no cluster version in common.
#[derive(Debug)]
pub struct IncompatiblePeerError(pub String);

impl std::fmt::Display for IncompatiblePeerError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The cluster has finalized a version that this binary does not support, so the node can never serve again.
#[derive(Clone, Debug)]
pub struct OutdatedBinaryError(ClusterVersion);

impl std::fmt::Display for OutdatedBinaryError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "the cluster has version {}, and this binary supports {SUPPORTED_VERSIONS}; start the newer binary",
            self.0
        )
    }
}

pub fn check_peer_versions(own: NodeVersions, peer_name: &str, peer: NodeVersions) -> anyhow::Result<()> {
    if let Some(version) = peer.finalized {
        ensure!(version <= own.supported.max, OutdatedBinaryError(version));
    }
    let describe = |node: NodeVersions| format!("is at {} and supports {}", node.get_active_version(), node.supported);
    ensure!(
        own.is_compatible_with(peer),
        IncompatiblePeerError(format!(
            "no common cluster version: node {peer_name:?} {}, and this node {}",
            describe(peer),
            describe(own)
        ))
    );
    Ok(())
}

impl NodeState {
    pub fn new(descriptor: NodeDescriptor, tls: Option<TlsContext>, version_file: Option<VersionFile>) -> Self {
        let finalized_version = version_file.as_ref().and_then(VersionFile::get_finalized_version);
        finalized_version.inspect(|version| activate_version(*version));
        Self {
            descriptor,
            tls,
            report_number: AtomicU64::new(0),
            version_file: Mutex::new(version_file),
            outdated_binary: SetOnce::new(),
            shared: Mutex::new(Shared { finalized_version, ..Shared::default() }),
        }
    }

    pub fn get_peer_address(&self) -> &str {
        &self.descriptor.peer_address
    }

    pub fn get_versions(&self) -> NodeVersions {
        NodeVersions { supported: SUPPORTED_VERSIONS, finalized: self.lock_shared().finalized_version }
    }

    /// Read this before `build_report`, so that a change between the two calls is sent again.
    #[inline]
    pub fn get_report_number(&self) -> u64 {
        self.report_number.load(Ordering::Acquire)
    }

    pub fn mark_report_changed(&self) {
        self.report_number.fetch_add(1, Ordering::AcqRel);
    }

    pub fn build_report(&self) -> NodeReport {
        let NodeDescriptor { name, role, region, .. } = self.descriptor.clone();
        let certificate = self.tls.as_ref().map(TlsContext::get_earliest_expiry);
        let release = env!("CARGO_PKG_VERSION").to_owned();
        NodeReport { name, role, region, release, versions: self.get_versions(), certificate }
    }

    /// Blocks for one sync of the data directory if `version` is new, which happens once per upgrade.
    pub fn finalize_version(&self, version: ClusterVersion) -> anyhow::Result<()> {
        if self.get_versions().finalized >= Some(version) {
            return Ok(());
        }
        ensure!(version <= SUPPORTED_VERSIONS.max, "cluster version {version} is not among {SUPPORTED_VERSIONS}");
        if let Some(file) = &mut *self.lock_version_file() {
            file.raise_version(StoredVersion { version, is_finalized: true })?;
        }
        let mut shared = self.lock_shared();
        if shared.finalized_version < Some(version) {
            shared.finalized_version = Some(version);
            // A thread that sees the new version must also see that it has to announce it.
            self.mark_report_changed();
            activate_version(version);
            tracing::info!(cluster_version = version.0, "the cluster version is finalized");
        }
        Ok(())
    }

    /// The caller keeps the result until the peer's next report. After an error it must read nothing more from the peer.
    pub fn accept_report(&self, report: NodeReport) -> anyhow::Result<Arc<NodeReport>> {
        check_peer_versions(self.get_versions(), &report.name, report.versions)
            .inspect_err(|error| self.record_peer_error(error))?;
        report.versions.finalized.map(|version| self.finalize_version(version)).transpose()?;
        let (report, mut shared) = (Arc::new(report), self.lock_shared());
        if shared.peer_reports.len() == shared.peer_reports.capacity() {
            shared.peer_reports.retain(|report| report.strong_count() > 0);
        }
        shared.peer_reports.push(Arc::downgrade(&report));
        Ok(report)
    }

    pub fn record_peer_error(&self, error: &anyhow::Error) {
        // Any one of several errors will do.
        let _ = error.downcast_ref().map(|error: &OutdatedBinaryError| self.outdated_binary.set(error.clone()));
    }

    /// The process must then exit, because an outdated front would go on accepting clients.
    pub async fn wait_until_outdated(&self) -> anyhow::Error {
        anyhow::Error::msg(self.outdated_binary.wait().await.clone())
    }

    /// Returns the reports of this node and of its connected peers.
    pub fn list_reports(&self) -> Vec<NodeReport> {
        let reports = Vec::from_iter(self.lock_shared().peer_reports.iter().filter_map(Weak::upgrade));
        let latest_reports = BTreeMap::from_iter(reports.iter().map(|report| (&report.name, &**report)));
        latest_reports.into_values().cloned().chain([self.build_report()]).collect()
    }

    pub fn needs_conversion(&self) -> bool {
        self.lock_version_file().as_ref().is_some_and(VersionFile::needs_conversion)
    }

    /// Must precede the first write of the workers.
    pub fn store_active_version(&self) -> anyhow::Result<()> {
        let version = StoredVersion { version: get_active_version(), is_finalized: false };
        self.lock_version_file().as_mut().map_or(Ok(()), |file| file.raise_version(version))
    }

    /// Returns why the workers have not been started.
    pub fn get_startup_wait_reason(&self) -> Option<String> {
        self.lock_shared().startup_wait_reason.clone()
    }

    pub fn set_startup_wait_reason(&self, reason: Option<String>) {
        self.lock_shared().startup_wait_reason = reason;
    }

    fn lock_shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("a panic ends the process")
    }

    fn lock_version_file(&self) -> MutexGuard<'_, Option<VersionFile>> {
        self.version_file.lock().expect("a panic ends the process")
    }
}
