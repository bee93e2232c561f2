//! A `LeaderContext` for tests, which counts proposals and calls.

use hearthdb_base::{Instant, Job, JobId, RegionId, ShardId};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId, WritePressure};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Environment;
use hearthdb_storage::{KeyspaceId, Snapshot, WriteBatch};
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct RecordingContext {
    pub now: Instant,
    pub writes: WriteBatch,
    pub proposal_count: u64,
    /// The id of a call is its number, from 1.
    pub call_count: u64,
    pub topology: Topology,
}

impl Environment for RecordingContext {
    fn get_time(&self) -> Instant {
        self.now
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
        unreachable!("no test reads a snapshot")
    }

    fn extend_proposal(&mut self) -> (ProposalId, &mut WriteBatch) {
        self.proposal_count += 1;
        (ProposalId(self.proposal_count), &mut self.writes)
    }

    fn send_response(&mut self, _: Caller, _: Response) {}

    fn send_unconfirmed_response(&mut self, _: Caller, _: Response) {}

    fn start_call(&mut self, _: ShardId, _: Request, _: Duration) -> CallId {
        self.call_count += 1;
        CallId(self.call_count)
    }

    fn spawn_job(&mut self, _: Job) -> JobId {
        unreachable!("no test spawns a job")
    }

    fn set_timer(&mut self, _: Instant) {}

    fn get_topology(&self) -> &Topology {
        &self.topology
    }

    fn update_topology(&mut self, _: &Topology) {}
}
