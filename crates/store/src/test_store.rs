//! One store worker on an in-memory disk, for tests that play the part of its peers.

use crate::{StoreMemory, StoreSettings, StoreWorker};
use hearthdb_base::{Address, Instant, Job, JobId, MemoryFileSystem, RegionId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_protocol::worker::{ConnectionId, Context, Environment, Event, Worker};
use std::sync::Arc;
use std::time::Duration;

pub const REGION: RegionId = RegionId(1);

fn build_node(name: &str, role: NodeRole) -> NodeDescriptor {
    let [name, region, zone, peer_address] = [name, "us-east", name, name].map(str::to_owned);
    NodeDescriptor { name, role, region, zone, peer_address }
}

pub fn get_store_address(name: &str) -> Address {
    Address { node: build_node(name, NodeRole::Store).get_id(), worker: 0 }
}

#[derive(Default)]
struct MockContext {
    now: Instant,
    sent_messages: Vec<(Address, Message)>,
    jobs: Vec<(JobId, Job)>,
    counter: u64,
}

impl Environment for MockContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        0
    }

    fn generate_random(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }
}

impl Context for MockContext {
    fn get_address(&self) -> Address {
        get_store_address("joined")
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        self.sent_messages.push((to, message.clone()));
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        let id = JobId(self.generate_random());
        self.jobs.push((id, job));
        id
    }

    fn register_peer(&mut self, _: &NodeDescriptor) {}
    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}
    fn close_client(&mut self, _: ConnectionId) {}
}

/// A store that is not an initial member, and whose calls never get a response.
pub struct TestStore {
    worker: StoreWorker,
    context: MockContext,
}

impl TestStore {
    pub fn open_store(disk: &Arc<MemoryFileSystem>) -> Self {
        let stores = vec![build_node("founder", NodeRole::Store)];
        let settings = StoreSettings {
            node: build_node("joined", NodeRole::Store),
            topology: Topology {
                version: 0,
                catalog_nodes: vec![build_node("catalog", NodeRole::Catalog)],
                regions: vec![RegionDescriptor { id: REGION, name: "us-east".into(), stores }],
                ..Topology::default()
            },
            cluster_id: "test".into(),
            worker_count: 1,
            limits: Default::default(),
            admission: Default::default(),
            storage: Default::default(),
            memory: StoreMemory::new(1 << 30),
            archive: None,
            unwritten_bytes: Default::default(),
            link_meter: Default::default(),
            route_view: Default::default(),
            map_cache: Default::default(),
            placement: Default::default(),
            log: Default::default(),
            catalog: None,
            loss_declaration: Default::default(),
            allows_sole_voters: false,
        };
        let mut context = MockContext::default();
        Self { worker: StoreWorker::open(settings, disk.clone(), &mut context).unwrap(), context }
    }

    pub fn deliver_message(&mut self, sender_name: &str, message: Message) {
        self.worker.handle_event(&mut self.context, Event::Message { from: get_store_address(sender_name), message });
    }

    /// Flushes the worker and runs its jobs `step_count` times.
    pub fn advance_time(&mut self, step_count: u32, step: Duration) {
        for _ in 0..step_count {
            self.context.now = self.context.now + step;
            self.worker.flush(&mut self.context);
            for (job, work) in std::mem::take(&mut self.context.jobs) {
                self.worker.handle_event(&mut self.context, Event::JobCompleted { job, output: work.run() });
            }
        }
    }

    pub fn take_sent_messages(&mut self) -> Vec<(Address, Message)> {
        std::mem::take(&mut self.context.sent_messages)
    }
}
