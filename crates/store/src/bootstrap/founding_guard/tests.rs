use crate::{StoreMemory, StoreSettings, StoreWorker};
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{Address, Instant, Job, JobId, MemoryFileSystem, RegionId, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::{RegionMap, RegionMapDelta, ShardRecord, Versioned};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_protocol::worker::{ConnectionId, Context, Environment, Event, Worker};
use std::sync::Arc;
use std::time::Duration;

const REGION: RegionId = RegionId(1);

fn build_node(name: &str, role: NodeRole) -> NodeDescriptor {
    let [name, region, zone, peer_address] = [name, "us-east", name, name].map(str::to_owned);
    NodeDescriptor { name, role, region, zone, peer_address }
}

fn get_store_address(name: &str) -> Address {
    Address { node: build_node(name, NodeRole::Store).get_id(), worker: 0 }
}

#[derive(Default)]
struct MockContext {
    now: Instant,
    sent_map: Option<RegionMap>,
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

    fn send_message(&mut self, _: Address, message: &Message) {
        if let Message::MapReply { delta, .. } = message {
            self.sent_map = Some(delta.changes.clone());
        }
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

/// A store that is no founder, and whose calls are never answered.
struct TestStore {
    worker: StoreWorker,
    context: MockContext,
}

impl TestStore {
    fn open_store(disk: &Arc<MemoryFileSystem>) -> Self {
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

    fn deliver_message(&mut self, message: Message) {
        self.worker.handle_event(&mut self.context, Event::Message { from: get_store_address("founder"), message });
    }

    /// Returns once the store has written its files.
    fn deliver_map(&mut self, changes: RegionMap) {
        let delta = Box::new(RegionMapDelta { base_version: 0, changes });
        self.deliver_message(Message::MapReply { region: REGION, delta });
        for _ in 0..50 {
            self.context.now = self.context.now + Duration::from_millis(100);
            self.worker.flush(&mut self.context);
            for (job, work) in std::mem::take(&mut self.context.jobs) {
                self.worker.handle_event(&mut self.context, Event::JobCompleted { job, output: work.run() });
            }
        }
    }

    fn query_map(&mut self) -> RegionMap {
        self.deliver_message(Message::MapQuery { region: REGION, known_version: 0 });
        self.context.sent_map.take().unwrap()
    }
}

fn build_map(founding_id: Option<u64>, version: u64) -> RegionMap {
    let record = ShardRecord { target: [get_store_address("founder").node][..].into(), ..ShardRecord::default() };
    let shards = [(ShardId::for_placement(REGION), Versioned { version, record })].into();
    RegionMap { founding_id, version, shards, ..RegionMap::default() }
}

#[test]
fn send_a_cached_map_with_its_founding_id_after_a_restart() {
    let disk = Arc::new(MemoryFileSystem::new(1));
    TestStore::open_store(&disk).deliver_map(build_map(Some(7), 9));
    assert_eq!(TestStore::open_store(&disk).query_map(), build_map(Some(7), 9));
}

#[test]
fn accept_a_newer_map_only_with_the_own_founding_id() {
    for (founding_id, expected_version) in [(Some(7), 9), (Some(8), 1), (None, 1)] {
        let mut store = TestStore::open_store(&Arc::new(MemoryFileSystem::new(1)));
        store.deliver_map(build_map(Some(7), 1));
        store.deliver_map(build_map(founding_id, 9));
        assert_eq!(store.query_map(), build_map(Some(7), expected_version), "founding_id={founding_id:?}");
    }
}

#[test]
fn take_a_missing_founding_id_for_an_upgrade_only_without_the_marker() {
    for (file_names, expected_map) in
        [(&["founding-id"][..], build_map(Some(7), 9)), (&["founding-id", "founding-id.marker"], build_map(Some(0), 1))]
    {
        let disk = Arc::new(MemoryFileSystem::new(1));
        TestStore::open_store(&disk).deliver_map(build_map(Some(7), 1));
        for file_name in file_names {
            disk.remove_file(&format!("worker-0/{file_name}")).unwrap();
        }
        let mut store = TestStore::open_store(&disk);
        store.deliver_map(build_map(Some(7), 9));
        assert_eq!(store.query_map(), expected_map, "file_names={file_names:?}");
    }
}
