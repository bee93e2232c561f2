//! The order of an operator's changes.

use super::*;
use hearthdb_base::{Address, ShardId};
use hearthdb_protocol::service::WritePressure;
use hearthdb_protocol::topology::{NodeRole, Topology};
use hearthdb_protocol::worker::Environment;
use hearthdb_storage::{KeyspaceId, Snapshot, WriteBatch};
use std::sync::Arc;

#[derive(Default)]
struct RecordingContext {
    writes: WriteBatch,
    proposal_count: u64,
}

impl Environment for RecordingContext {
    fn get_time(&self) -> Instant {
        Instant::default()
    }

    fn get_unix_time_ms(&self) -> i64 {
        0
    }

    fn generate_random(&mut self) -> u64 {
        0
    }
}

impl LeaderContext for RecordingContext {
    fn get_shard(&self) -> ShardId {
        ShardId::for_placement(RegionId(1))
    }

    fn get_term(&self) -> u64 {
        1
    }

    fn get_applied_index(&self) -> u64 {
        0
    }

    fn get_write_pressure(&self) -> WritePressure {
        WritePressure::None
    }

    fn get_snapshot(&mut self, _: KeyspaceId) -> Arc<dyn Snapshot> {
        unreachable!("a change reads no snapshot")
    }

    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch) {
        self.proposal_count += 1;
        (ProposalId(self.proposal_count), &mut self.writes)
    }

    fn send_response(&mut self, _: Caller, _: Response) {}

    fn send_unconfirmed_response(&mut self, _: Caller, _: Response) {}

    fn start_call(&mut self, _: ShardId, _: Request, _: Duration) -> CallId {
        unreachable!("a change starts no call")
    }

    fn spawn_job(&mut self, _: Job) -> JobId {
        unreachable!("a change spawns no job")
    }

    fn set_timer(&mut self, _: Instant) {}

    fn get_topology(&self) -> &Topology {
        unreachable!("a change reads no topology")
    }

    fn update_topology(&mut self, _: &Topology) {}
}

#[test]
fn a_duplicate_of_a_refused_change_does_not_run_later() {
    let mut service = PlacementService::new(RegionId(1), PlacementSettings::default(), Instant::default());
    let config = RegionConfig {
        replica_count: 3,
        is_replica_count_fixed: true,
        min_replica_count: 3,
        founding_id: 1,
        worker_count: 1,
        min_shard_count: 1,
    };
    service.state.insert_record(Record::Config(config));
    service.liveness.advance_time(Instant::default() + 2 * HEARTBEAT_INTERVAL);
    let mut context = RecordingContext::default();
    let mut send_change = |service: &mut PlacementService, reservation| {
        let change = Box::new(PlacementRequest::SetDecommissioned { store: "store".into(), is_decommissioned: false });
        let caller = Caller { address: Address { node: NodeId(1), worker: 0 }, call: CallId(1) };
        service.dispatch_request(&mut context, caller, PlacementRequest::ChangeInOrder { reservation, change });
        context.proposal_count
    };
    assert_eq!(send_change(&mut service, (1, 1)), 0);

    let [name, region, zone, peer_address] = ["store"; 4].map(str::to_owned);
    let node = NodeDescriptor { name, role: NodeRole::Store, region, zone, peer_address };
    service.state.insert_record(Record::Store(StoreRecord { node, is_decommissioned: true }));
    assert_eq!(send_change(&mut service, (1, 1)), 0);
    assert_eq!(send_change(&mut service, (1, 2)), 1);
}
