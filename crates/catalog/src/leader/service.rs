//! The catalog's settings, and the service of one term: first the recovery, then the catalog.

use super::loader::CatalogLoader;
use super::recovery::Recovery;
use super::state::Metadata;
use crate::startup::LoadingService;
use hearthdb_base::{JobId, JobOutput};
use hearthdb_protocol::catalog::ScramVerifier;
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};

#[derive(Clone, Debug)]
pub struct CatalogSettings {
    /// The user that a new cluster starts with, with the root role.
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

pub struct CatalogService {
    recovery: Option<Recovery>,
    /// Holds the requests, and gets its first timer event, which starts the load, when the recovery has finished.
    catalog: LoadingService<CatalogLoader>,
}

impl CatalogService {
    pub fn new(settings: CatalogSettings) -> Self {
        Self {
            recovery: Some(Recovery::default()),
            catalog: LoadingService::new(CatalogLoader { settings, metadata: Metadata::default() }),
        }
    }
}

impl ShardService for CatalogService {
    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        self.catalog.handle_request(context, caller, request);
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId) {
        let Some(recovery) = &mut self.recovery else { return self.catalog.handle_applied(context, proposal) };
        recovery.handle_applied(context, proposal);
        if let Some(recovery) = self.recovery.take_if(|recovery| recovery.is_finished()) {
            self.catalog.loader.metadata = recovery.into_metadata();
            self.catalog.handle_timer(context);
        }
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        match &mut self.recovery {
            Some(recovery) => recovery.handle_response(context, call, result.ok()),
            None => self.catalog.handle_response(context, call, result),
        }
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        match &mut self.recovery {
            Some(recovery) => recovery.handle_job(context, output),
            None => self.catalog.handle_job(context, job, output),
        }
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        match &mut self.recovery {
            Some(recovery) => recovery.handle_timer(context),
            None => self.catalog.handle_timer(context),
        }
    }

    fn explain_wait(&self) -> Option<String> {
        self.recovery.as_ref().map(Recovery::explain_wait)
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        Box::new(self.catalog).stop()
    }
}
