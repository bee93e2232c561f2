//! The leader of the catalog shard.

use hearthdb_base::{JobId, JobOutput};
use hearthdb_protocol::catalog::ScramVerifier;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};

#[derive(Clone, Debug)]
pub struct CatalogSettings {
    /// The user that an empty catalog creates, with the root role.
    pub root_user_name: String,
    pub root_verifier: ScramVerifier,
    /// Further moves from one region to another stay queued.
    pub max_running_moves_per_region_pair: usize,
}

impl CatalogSettings {
    pub fn new(root_user_name: String, root_verifier: ScramVerifier) -> Self {
        Self { root_user_name, root_verifier, max_running_moves_per_region_pair: 1024 }
    }
}

pub struct CatalogService {}

impl CatalogService {
    pub fn new(_settings: CatalogSettings) -> Self {
        Self {}
    }
}

impl ShardService for CatalogService {
    fn handle_request(&mut self, _: &mut dyn LeaderContext, _: Caller, _: Request) {}
    fn handle_applied(&mut self, _: &mut dyn LeaderContext, _: ProposalId) {}
    fn handle_response(&mut self, _: &mut dyn LeaderContext, _: CallId, _: Result<Response, CallError>) {}
    fn handle_job(&mut self, _: &mut dyn LeaderContext, _: JobId, _: JobOutput) {}
    fn handle_timer(&mut self, _: &mut dyn LeaderContext) {}
    fn stop(self: Box<Self>) -> Vec<Caller> {
        Vec::new()
    }
}
