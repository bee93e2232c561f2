//! The `Context` that an event loop gives its worker.

use crate::clients::Clients;
use crate::clock;
use crate::inbox::{Command, Inbox};
use crate::job_pool::{JobPools, WORK_CLOCK};
use crate::peers::Peers;
use bytes::Bytes;
use hearthdb_base::cluster_version::ClusterVersion;
use hearthdb_base::{Address, Instant, Job, JobId, NodeId, WorkClock};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::node_report::NodeReport;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::{ConnectionId, Context, Environment};
use rand::RngCore;
use rand::rngs::ThreadRng;
use std::sync::Arc;
use std::time::Duration;

pub struct LoopContext {
    pub address: Address,
    pub clients: Clients,
    pub peers: Peers,
    /// The inbox of each worker of this node.
    pub inboxes: Arc<[Arc<Inbox>]>,
    pub job_pools: JobPools,
    pub last_job_id: JobId,
    pub max_client_count: usize,
    pub random_generator: ThreadRng,
    /// The work durations of the latest iterations, newest first, from `LoopProfile::finish_iteration`.
    pub iteration_durations: [Duration; 2],
}

impl LoopContext {
    pub fn get_inbox(&self) -> &Arc<Inbox> {
        &self.inboxes[usize::from(self.address.worker)]
    }
}

impl Environment for LoopContext {
    fn get_time(&self) -> Instant {
        clock::get_time()
    }

    fn get_unix_time_ms(&self) -> i64 {
        clock::get_unix_time_ms()
    }

    fn generate_random(&mut self) -> u64 {
        self.random_generator.next_u64()
    }
}

impl Context for LoopContext {
    fn get_address(&self) -> Address {
        self.address
    }

    /// An event waits for about one iteration. A single long one is a pause or a large request, and not a queue.
    fn get_queue_delay(&self) -> Duration {
        self.iteration_durations[0].min(self.iteration_durations[1])
    }

    fn get_work_clock(&self) -> Option<WorkClock> {
        Some(WORK_CLOCK)
    }

    fn set_preferred_peer(&mut self, node: Option<&NodeDescriptor>) {
        self.peers.set_preferred_peer(node);
    }

    fn get_announced_address(&self, node: NodeId) -> Option<String> {
        self.peers.get_announced_address(node)
    }

    fn is_unreachable(&self) -> bool {
        self.peers.is_unreachable()
    }

    fn list_node_reports(&self) -> Vec<NodeReport> {
        self.peers.get_node_state().list_reports()
    }

    fn finalize_cluster_version(&mut self, version: ClusterVersion) -> Result<(), String> {
        self.peers.get_node_state().finalize_version(version).map_err(|error| format!("{error:#}"))
    }

    fn register_peer(&mut self, node: &NodeDescriptor) {
        self.peers.register_peer(node);
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        if to.node != self.address.node {
            self.peers.send_message(to, message);
        } else if let Some(inbox) = self.inboxes.get(usize::from(to.worker)) {
            inbox.send_command(Command::DeliverMessage { from: self.address, message: Box::new(message.clone()) });
        }
    }

    fn spawn_job(&mut self, job: Job) -> JobId {
        self.last_job_id.0 += 1;
        self.job_pools.submit_job(self.last_job_id, job, self.get_inbox().clone());
        self.last_job_id
    }

    fn send_to_client(&mut self, connection: ConnectionId, data: &[u8]) {
        self.clients.send_data(connection, data);
    }

    fn send_parts_to_client(&mut self, connection: ConnectionId, parts: &[Bytes]) {
        self.clients.send_parts(connection, parts);
    }

    fn set_client_paused(&mut self, connection: ConnectionId, is_paused: bool) {
        self.clients.set_paused(connection, is_paused);
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.clients.close_client(connection);
    }

    fn abort_client(&mut self, connection: ConnectionId) {
        self.clients.abort_client(connection);
    }

    fn has_pending_disconnect(&self, connection: ConnectionId) -> bool {
        self.clients.has_client_closed(connection)
    }

    fn get_max_client_count(&self) -> usize {
        self.max_client_count
    }
}
