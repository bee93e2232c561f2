//! The leader of a region's directory shard.

use hearthdb_base::{JobId, JobOutput};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};

#[derive(Default)]
pub struct DirectoryService {}

impl ShardService for DirectoryService {
    fn handle_request(&mut self, _: &mut dyn LeaderContext, _: Caller, _: Request) {}
    fn handle_applied(&mut self, _: &mut dyn LeaderContext, _: ProposalId) {}
    fn handle_response(&mut self, _: &mut dyn LeaderContext, _: CallId, _: Result<Response, CallError>) {}
    fn handle_job(&mut self, _: &mut dyn LeaderContext, _: JobId, _: JobOutput) {}
    fn handle_timer(&mut self, _: &mut dyn LeaderContext) {}
    fn stop(self: Box<Self>) -> Vec<Caller> {
        Vec::new()
    }
}
