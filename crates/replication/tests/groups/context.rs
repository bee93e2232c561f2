//! A worker context that collects its messages and jobs.

use hearthdb_base::{Address, Instant, Job, JobId, NodeId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::replication::ReplicationMessage;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::{ConnectionId, Context, Environment};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub enum Output {
    Message(NodeId, ReplicationMessage),
    Job(JobId, Job),
}

pub struct TestContext {
    node: NodeId,
    pub now: Instant,
    random: SmallRng,
    job_count: u64,
    pub outputs: Vec<Output>,
}

impl TestContext {
    pub fn new(node: NodeId, now: Instant, seed: u64) -> Self {
        Self { node, now, random: SmallRng::seed_from_u64(seed), job_count: 0, outputs: Vec::new() }
    }
}

impl Environment for TestContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        (self.now.as_micros() / 1000) as i64
    }

    fn generate_random(&mut self) -> u64 {
        self.random.random()
    }
}

impl Context for TestContext {
    fn get_address(&self) -> Address {
        Address { node: self.node, worker: 0 }
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        let Message::Replication(batch) = message else { panic!("unexpected message: {message:?}") };
        self.outputs.push(Output::Message(to.node, batch.clone()));
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.job_count += 1;
        self.outputs.push(Output::Job(JobId(self.job_count), job));
        JobId(self.job_count)
    }

    fn register_peer(&mut self, _: &NodeDescriptor) {}
    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}
    fn close_client(&mut self, _: ConnectionId) {}
}
