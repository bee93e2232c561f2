//! Starts a service whose state must first be read from disk, and holds requests until then.

use hearthdb_base::{Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};
use hearthdb_storage::ReadError;
use std::time::Duration;

/// Further requests are dropped, and their callers resend them.
const MAX_HELD_REQUESTS: usize = 65_536;
const LOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

pub trait ServiceLoader {
    type StoredState: Send + 'static;

    /// Returns a blocking function that reads the applied state.
    fn prepare_load(
        &self,
        context: &mut dyn LeaderContext,
    ) -> impl FnOnce() -> Result<Self::StoredState, ReadError> + Send + 'static;

    fn build_service(&self, context: &mut dyn LeaderContext, stored: Self::StoredState) -> Box<dyn ShardService>;
}

#[derive(Default)]
pub struct LoadingService<L> {
    pub loader: L,
    held_requests: Vec<(Caller, Request)>,
    is_loading: bool,
    service: Option<Box<dyn ShardService>>,
}

impl<L> LoadingService<L> {
    pub fn new(loader: L) -> Self {
        Self { loader, held_requests: Vec::new(), is_loading: false, service: None }
    }
}

impl<L: ServiceLoader> ShardService for LoadingService<L> {
    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        if let Some(service) = &mut self.service {
            service.handle_request(context, caller, request);
        } else if self.held_requests.len() < MAX_HELD_REQUESTS {
            self.held_requests.push((caller, request));
        }
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId) {
        if let Some(service) = &mut self.service {
            service.handle_applied(context, proposal);
        }
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        if let Some(service) = &mut self.service {
            service.handle_response(context, call, result);
        }
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        if let Some(service) = &mut self.service {
            return service.handle_job(context, job, output);
        }
        self.is_loading = false;
        match *output.downcast::<Result<L::StoredState, ReadError>>().expect("the only job is the load") {
            Ok(stored) => {
                let service = self.service.insert(self.loader.build_service(context, stored));
                service.handle_timer(context);
                for (caller, request) in std::mem::take(&mut self.held_requests) {
                    service.handle_request(context, caller, request);
                }
            }
            Err(error) => {
                tracing::error!(shard = %context.get_shard(), %error, "cannot load the shard's state");
                context.set_timer(context.get_time() + LOAD_RETRY_DELAY);
            }
        }
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        if let Some(service) = &mut self.service {
            service.handle_timer(context);
        } else if !std::mem::replace(&mut self.is_loading, true) {
            let job = Job::new(JobClass::Read, self.loader.prepare_load(context));
            context.spawn_job(job);
        }
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        match self.service {
            Some(service) => service.stop(),
            None => self.held_requests.into_iter().map(|(caller, _)| caller).collect(),
        }
    }
}
