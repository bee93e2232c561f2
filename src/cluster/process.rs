//! One node process of a local cluster.

use super::files::ClusterFiles;
use super::layout::LocalNode;
use anyhow::{Context, bail, ensure};
use hearthdb_protocol::topology::{NodeRole, REMOVED_REGION_REASON};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How often a node that is not ready is reported.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const REPORTED_LOG_LINE_COUNT: usize = 3;

#[derive(Clone)]
pub struct NodeProcess {
    pub pid: u32,
    name: String,
    metrics_address: SocketAddr,
    log_path: PathBuf,
    exit_status: watch::Receiver<Option<ExitStatus>>,
}

impl NodeProcess {
    /// Must be called on the main thread, because the kernel kills the node when the spawning thread exits.
    pub fn spawn_node(
        files: &ClusterFiles,
        node: &LocalNode,
        config_path: &Path,
        binary: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let (name, log_path) = (node.name.clone(), files.get_log_path(node));
        let log = fs::OpenOptions::new().create(true).append(true).open(&log_path)?;
        let subcommand = match node.role {
            NodeRole::Front => "front",
            NodeRole::Store => "store",
            NodeRole::Catalog => "catalog",
        };
        // `/proc/self/exe` still names the launcher's own executable after the file has been replaced.
        let executable = binary.or_else(|| std::env::current_exe().ok().filter(|path| path.exists()));
        let mut child = tokio::process::Command::new(executable.unwrap_or_else(|| "/proc/self/exe".into()))
            .args([subcommand, "--launcher-pid", &std::process::id().to_string(), "--config"])
            .arg(config_path)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Keeps the terminal's SIGINT from the node, which the launcher stops itself.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let pid = child.id().expect("the child has not been awaited");
        let (sender, exit_status) = watch::channel(None);
        tokio::spawn(async move { sender.send(child.wait().await.ok()) });
        Ok(Self { pid, name, metrics_address: files.get_metrics_address(node), log_path, exit_status })
    }

    pub fn is_running(&self) -> bool {
        self.exit_status.borrow().is_none()
    }

    pub fn has_stopped_gracefully(&self) -> bool {
        self.exit_status.borrow().is_some_and(|status| status.success())
    }

    /// Returns whether the process has exited because its region is no longer part of the cluster.
    pub fn is_region_removed(&self) -> bool {
        self.exit_status.borrow().is_some_and(|status| status.code() == Some(1))
            && self.read_log_tail().contains(REMOVED_REGION_REASON)
    }

    /// Returns a description of how the process ended.
    pub async fn wait_for_exit(&self) -> String {
        let status = self.exit_status.clone().wait_for(Option::is_some).await.ok().and_then(|status| *status);
        format!("{} exited ({}); see {}", self.name, status.unwrap_or_default(), self.log_path.display())
    }

    /// Requests a graceful shutdown, also of a paused process, and kills the process after `grace_period`.
    pub async fn stop_node(&self, grace_period: Duration) {
        self.send_signal(Signal::TERM);
        self.send_signal(Signal::CONT);
        if timeout(grace_period, self.wait_for_exit()).await.is_err() {
            self.send_signal(Signal::KILL);
            self.wait_for_exit().await;
        }
    }

    /// The id cannot have been reused, because the child is reaped on this thread together with setting `exit_status`.
    fn send_signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running())
            && let Err(error) = kill_process(pid, signal)
        {
            eprintln!("cannot signal {}: {error}", self.name);
        }
    }

    /// Waits until the HTTP endpoint `path` answers 200. Fails if the process exits first.
    pub async fn wait_for_endpoint(&self, path: &str) -> anyhow::Result<()> {
        let mut report_time = Instant::now() + REPORT_INTERVAL;
        loop {
            sleep(POLL_INTERVAL).await;
            let result = self.check_endpoint(path).await;
            if !self.is_running() {
                bail!("{}\n{}", self.wait_for_exit().await, self.read_log_tail());
            }
            let Err(reason) = result else { return Ok(()) };
            // The operator needs the running cluster to drop databases.
            if reason.to_string().ends_with(hearthdb_store::FULL_DISK_REASON) {
                eprintln!("warning: {}: {reason}", self.name);
                return Ok(());
            }
            if Instant::now() >= report_time {
                report_time += REPORT_INTERVAL;
                eprintln!("waiting for {}: {reason}", self.name);
            }
        }
    }

    pub async fn check_endpoint(&self, path: &str) -> anyhow::Result<()> {
        let mut socket = TcpStream::connect(self.metrics_address).await?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        timeout(REPORT_INTERVAL, socket.read_to_string(&mut response)).await??;
        let (head, body) = response.split_once("\r\n\r\n").context("incomplete HTTP response")?;
        ensure!(head.starts_with("HTTP/1.0 200"), "{}", body.trim_end());
        Ok(())
    }

    fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(REPORTED_LOG_LINE_COUNT)..].join("\n")
    }
}
