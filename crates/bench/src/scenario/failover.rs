//! Failover: one store of a local cluster is killed, paused or isolated for a time, and then returns.

use crate::arguments::Fault;
use crate::context::RunContext;
use crate::target::ClusterFile;
use crate::threads::{run_for_each, run_with_session};
use anyhow::{Context, Result, ensure};
use bson::rawdoc;
use rustix::process::{Pid, Signal, kill_process};
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

const DESCRIBE_CONNECTION_COUNT: usize = 512;

pub struct Failover {
    store: FaultyStore,
    /// For each database of the steady load, whether the store led its shard before the run.
    affected_flags: Vec<AtomicBool>,
}

#[derive(Clone)]
struct FaultyStore {
    fault: Fault,
    cluster_directory: PathBuf,
    name: String,
    pid: Pid,
}

impl Failover {
    /// Selects the leader of the home region's last shard.
    pub fn new(run: &RunContext, fault: Fault) -> Result<Self> {
        let location = run.target.cluster_directory.clone().zip(run.target.region.as_deref());
        let (cluster_directory, region) = location.context("--failover requires --dir")?;
        let command = rawdoc! {"describeRegion": region};
        let reply = run_with_session(run.target, async |session| Ok(session.run_command("admin", &command).await?))?;
        let shards = reply.get_array("shards")?.into_iter().flatten().filter_map(|shard| {
            let shard = shard.as_document()?;
            Some((shard.get("id").ok()??, shard.get_str("leader").ok()?))
        });
        let leaders = Vec::from_iter(shards);
        let (_, name) = *leaders.last().with_context(|| format!("no shard of region {region:?} has a leader"))?;
        let node = ClusterFile::read_from(&cluster_directory)?.nodes.into_iter().find(|node| node.name == name);
        let pid = node.and_then(|node| Pid::from_raw(node.get_pid()?.try_into().ok()?));
        let pid = pid.with_context(|| format!("cluster.json has no pid for node {name:?}"))?;

        let affected_flags = Vec::from_iter((0..run.steady_database_count).map(|_| AtomicBool::new(false)));
        run_for_each(
            run.target,
            "Databases located",
            affected_flags.len(),
            DESCRIBE_CONNECTION_COUNT,
            async |index, session| {
                let command = rawdoc! {"describeDatabase": run.table.dataset.get_database_name(index)};
                let reply = session.run_command("admin", &command).await?;
                let shard_id = reply.get("shard")?.context("the describeDatabase reply has no shard field")?;
                affected_flags[index].store(leaders.contains(&(shard_id, name)), Relaxed);
                Ok(())
            },
        )?;
        Ok(Self { store: FaultyStore { fault, cluster_directory, name: name.into(), pid }, affected_flags })
    }

    pub fn is_affected(&self, database_index: usize) -> bool {
        self.affected_flags[database_index].load(Relaxed)
    }

    /// Once the fault has started, the store is restored even if this future is cancelled.
    pub async fn inject_fault(&self, interval: Range<Instant>) -> Result<()> {
        tokio::time::sleep_until(interval.start.into()).await;
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || store.fail_until(interval.end)).await?
    }
}

impl FaultyStore {
    fn fail_until(&self, end: Instant) -> Result<()> {
        match self.fault {
            Fault::Kill => kill_process(self.pid, Signal::KILL)?,
            Fault::Pause => kill_process(self.pid, Signal::STOP)?,
            Fault::Isolate => self.run_cluster_command(&["isolate", &self.name])?,
        }
        std::thread::sleep(end.saturating_duration_since(Instant::now()));
        match self.fault {
            Fault::Kill => self.run_cluster_command(&["restart", &self.name]),
            Fault::Pause => Ok(kill_process(self.pid, Signal::CONT)?),
            Fault::Isolate => self.run_cluster_command(&["heal"]),
        }
    }

    fn run_cluster_command(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        let output = command.arg("cluster").args(arguments).arg("--dir").arg(&self.cluster_directory).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`hearthdb cluster {}` failed: {}", arguments.join(" "), message.trim());
        Ok(())
    }
}
