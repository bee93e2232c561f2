//! The configuration of a node: a TOML file, overridden by flags. See `docs/reference/configuration.md`.

mod archive;
mod container;
mod cpu_list;
#[cfg(test)]
mod fuzz_tests;
mod machine;
mod source;
#[cfg(test)]
mod tests;
mod topology;

pub use archive::{ArchiveOptions, load_master_key};
pub use container::ContainerLimits;
pub use cpu_list::{CpuList, parse_range};
pub use machine::{MachineResources, get_descriptor_limit, is_sole_store};
pub use source::{ConfigError, ConfigSource, KeyError, Override};
pub use topology::{CatalogNodeEntry, Membership, RegionEntry, StoreEntry, parse_name};

use hearthdb_front::FrontOptions;
use hearthdb_protocol::limits::Limits;
use hearthdb_runtime::RuntimeSettings;
use hearthdb_runtime::tls::TlsFiles;
use hearthdb_storage::StorageSettings;
use hearthdb_store::{LogSettings, PlacementSettings};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroUsize};
use std::path::PathBuf;

/// A role ignores the keys of other roles, so that all nodes of a cluster can share one file.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Equal on all nodes. A data directory that was written under another id is refused.
    pub cluster_id: Option<String>,
    pub name: Option<String>,
    pub region: Option<String>,
    pub zone: Option<String>,
    /// The `host:port` by which other nodes reach this one.
    pub address: Option<String>,
    pub listen: Option<SocketAddr>,
    pub metrics_listen: Option<SocketAddr>,
    pub data_dir: Option<PathBuf>,
    pub secret_file: Option<PathBuf>,
    pub root_password_file: Option<PathBuf>,
    pub threads: Option<NonZeroU8>,
    pub cpus: Option<CpuList>,
    pub log_level: LogLevel,
    pub log_format: LogFormat,
    pub insecure_no_tls: bool,
    /// Permits a region of fewer than three stores, and lets a shard's only voter serve after a restart. It is off because
    /// that voter cannot detect an old copy of its disk. Only for development; see `journal/recovery/explicit-bootstrap.md`.
    pub allow_sole_voters: bool,
    pub tls: Option<TlsFiles>,
    /// Set by `hearthdb cluster start` to inject delay and isolation.
    pub network_conditions_file: Option<PathBuf>,
    pub catalog_nodes: Vec<CatalogNodeEntry>,
    pub regions: Vec<RegionEntry>,
    /// Maps node names to addresses that take precedence over those recorded in the cluster.
    pub peer_addresses: BTreeMap<String, String>,
    pub limits: Limits,
    pub runtime: RuntimeSettings,
    pub front: FrontOptions,
    pub storage: StorageSettings,
    pub raft_log: LogSettings,
    pub placement: PlacementSettings,
    pub catalog: CatalogOptions,
    pub archive: ArchiveOptions,
}

impl NodeConfig {
    /// A value of 0 would not disable any of these limits, but fail the requests to which it applies.
    fn check_positive_values(&self) -> Result<(), KeyError> {
        let Self { front, limits, runtime, .. } = self;
        for (key, is_zero) in [
            ("front.max_connections", front.max_connections == 0),
            ("front.max_sessions", front.max_sessions == 0),
            ("front.max_cursors", front.max_cursors == 0),
            ("front.max_user_feed_reads_per_second", front.max_user_feed_reads_per_second == 0),
            ("front.max_request_memory_bytes", front.max_request_memory_bytes == 0),
            ("front.max_reply_memory_bytes", front.max_reply_memory_bytes == 0),
            ("front.message_timeout_ms", front.message_timeout_ms == 0),
            ("front.request_timeout_ms", front.request_timeout_ms == 0),
            ("limits.max_document_bytes", limits.max_document_bytes == 0),
            ("limits.max_document_depth", limits.max_document_depth == 0),
            ("limits.max_database_bytes", limits.max_database_bytes == 0),
            ("limits.max_transaction_write_bytes", limits.max_transaction_write_bytes == 0),
            ("limits.max_transaction_duration_ms", limits.max_transaction_duration_ms == 0),
            ("limits.cursor_idle_timeout_ms", limits.cursor_idle_timeout_ms == 0),
            ("limits.max_database_version_bytes", limits.max_database_version_bytes == 0),
            ("limits.max_worker_transaction_bytes", limits.max_worker_transaction_bytes == 0),
            ("limits.feed_retention_seconds", limits.feed_retention_seconds == 0),
            ("limits.max_shard_feed_bytes", limits.max_shard_feed_bytes == 0),
            ("runtime.max_client_output_bytes", runtime.max_client_output_bytes == 0),
        ] {
            if is_zero {
                return Err(KeyError::new(key, "must be positive; 0 does not disable this limit"));
            }
        }
        Ok(())
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CatalogOptions {
    pub max_running_moves_per_region_pair: Option<NonZeroUsize>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

impl From<LogLevel> for tracing::Level {
    fn from(level: LogLevel) -> Self {
        match level {
            LogLevel::Error => Self::ERROR,
            LogLevel::Warn => Self::WARN,
            LogLevel::Info => Self::INFO,
            LogLevel::Debug => Self::DEBUG,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Json,
    Text,
}

pub fn require_value<'a, T>(key: &str, value: &'a Option<T>) -> Result<&'a T, KeyError> {
    value.as_ref().ok_or_else(|| KeyError::new(key, format!("missing; set it, or pass --{}", key.replace('_', "-"))))
}
