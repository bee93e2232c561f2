//! Measures the worker threads' time per committed entry over three replicas, without sockets, the codec or the disk.

#![expect(clippy::disallowed_methods, reason = "a benchmark measures real time")]

#[path = "../tests/groups/context.rs"]
mod context;

use bytes::Bytes;
use context::{Output, TestContext};
use hearthdb_base::{Instant, MemoryFileSystem, NodeId, RegionId, ShardId};
use hearthdb_replication::{Replication, ReplicationConfig, ReplicationEvent};
use std::sync::Arc;
use std::time::Duration;

const VOTERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const ENTRY_COUNT: u32 = 51_200;

struct Cluster {
    nodes: [(TestContext, Replication); 3],
    job_duration: Duration,
}

impl Cluster {
    /// Flushes each node, delivers its messages and runs its jobs. Returns the entries that node 0 applied.
    fn run_round(&mut self) -> u32 {
        let mut applied_count = 0;
        for (index, node) in VOTERS.into_iter().enumerate() {
            let (context, replication) = &mut self.nodes[index];
            while let Some(event) = replication.poll_event() {
                while let ReplicationEvent::EntriesCommitted { shard } = event
                    && replication.take_committed_entry(shard).is_some()
                {
                    applied_count += u32::from(index == 0);
                }
            }
            context.now = context.now + Duration::from_millis(2);
            replication.flush(context);
            for output in std::mem::take(&mut context.outputs) {
                match output {
                    Output::Message(to, batch) => {
                        let (context, replication) = &mut self.nodes[to.0 as usize];
                        replication.handle_message(context, node, batch);
                    }
                    Output::Job(id, job) => {
                        let start_time = std::time::Instant::now();
                        let output = job.run();
                        self.job_duration += start_time.elapsed();
                        let (context, replication) = &mut self.nodes[index];
                        replication.handle_job(context, id, output);
                    }
                }
            }
        }
        applied_count
    }
}

fn main() {
    for group_count in [1, 8, 64, 512] {
        let shards: Vec<_> = (0..group_count).map(|index| ShardId { region: RegionId(1), index, worker: 0 }).collect();
        let nodes = VOTERS.map(|node| {
            let mut context = TestContext::new(node, Instant::default(), node.0);
            let (config, file_system) = (ReplicationConfig::for_region("log".to_owned()), MemoryFileSystem::new(0));
            let mut replication = Replication::open(&mut context, config, Arc::new(file_system), &[]).unwrap();
            shards.iter().for_each(|&shard| assert!(replication.create_group(shard, &VOTERS)));
            (context, replication)
        });
        let mut cluster = Cluster { nodes, job_duration: Duration::ZERO };
        (0..500).for_each(|_| _ = cluster.run_round());

        let data = Bytes::from(vec![7; 1400]);
        cluster.job_duration = Duration::ZERO;
        let (start_time, mut applied_count) = (std::time::Instant::now(), 0);
        while applied_count < ENTRY_COUNT {
            shards.iter().for_each(|&shard| _ = cluster.nodes[0].1.propose(shard, 1, data.clone()).unwrap());
            applied_count += cluster.run_round();
        }
        let worker_duration = start_time.elapsed() - cluster.job_duration;
        println!("group_count={group_count} time_per_entry={:?}", worker_duration / applied_count);
    }
}
