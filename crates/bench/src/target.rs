//! Resolves the servers under test from `--uri`, or from the `cluster.json` of a local cluster.

use crate::CommonArguments;
use anyhow::{Context, Result};
use hearthdb_client::{Client, ConnectionString};
use serde::Deserialize;
use std::path::{Path, PathBuf};

/// The version in the handshake: that of a current Node.js driver.
const DRIVER_VERSION: &str = "7.0.0";

#[derive(Deserialize)]
pub struct ClusterFile {
    regions: serde_json::Map<String, serde_json::Value>,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    region: String,
    pid: u32,
    state: String,
}

impl Node {
    /// Returns `None` after the node has exited, because its pid may have been reused.
    pub fn get_pid(&self) -> Option<u32> {
        (self.state == "running").then_some(self.pid)
    }
}

impl ClusterFile {
    pub fn read_from(cluster_directory: &Path) -> Result<Self> {
        let path = cluster_directory.join("cluster.json");
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {path:?}; is the cluster running?"))?;
        serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {path:?}"))
    }

    pub fn get_uri(&self, region: &str) -> Result<String> {
        let uri = self.regions.get(region).and_then(|entry| entry["uri"].as_str()).map(String::from);
        uri.with_context(|| {
            format!("the cluster has no region {region:?}, only {:?}", Vec::from_iter(self.regions.keys()))
        })
    }
}

pub struct Target {
    pub uri: String,
    /// `None` for a server without `createDatabase`.
    pub region: Option<String>,
    pub cluster_directory: Option<PathBuf>,
    pub model_file: PathBuf,
    pub thread_count: usize,
    driver_name: String,
}

impl Target {
    pub fn new(arguments: &CommonArguments) -> Result<Self> {
        let (uri, region, default_model_file) = match &arguments.dir {
            Some(directory) => {
                let cluster = ClusterFile::read_from(directory)?;
                let region = arguments.region.as_ref().or(cluster.nodes.first().map(|node| &node.region));
                let region = region.context("cluster.json lists no region")?;
                (cluster.get_uri(region)?, Some(region.clone()), directory.join(format!("bench-{region}.model")))
            }
            None => {
                let uri = arguments.uri.clone().context("pass --dir for a local cluster, or --uri")?;
                (uri, arguments.region.clone(), "bench.model".into())
            }
        };
        Ok(Self {
            uri,
            region,
            cluster_directory: arguments.dir.clone(),
            model_file: arguments.model_file.clone().unwrap_or(default_model_file),
            thread_count: arguments.threads.unwrap_or(std::thread::available_parallelism()?.get()),
            driver_name: arguments.driver_name.clone(),
        })
    }

    /// Returns the options of `uri`, with the handshake of the driver that the generator imitates.
    pub fn parse_uri(&self, uri: &str) -> hearthdb_client::Result<ConnectionString> {
        Ok(ConnectionString {
            driver_name: self.driver_name.clone(),
            driver_version: DRIVER_VERSION.into(),
            ..uri.parse()?
        })
    }

    pub async fn connect_client(&self) -> hearthdb_client::Result<Client> {
        Client::connect_with_options(self.parse_uri(&self.uri)?).await
    }
}
