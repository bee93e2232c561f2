//! Sends control commands and queries to the catalog until they complete or time out.
//!
//! # Invariants
//! - Every delivery of a command that the catalog could execute has the same `CommandId`.
//! - An error says that a command was not executed only if no delivery of it can take effect.

use super::caches::Caches;
use super::{CorrelationId, DirectoryEvent, StartCall};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{
    CatalogRequest, CatalogResponse, Command, CommandId, CommandOrder, DatabaseDescription, Query, Reply, UserChange,
};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::CallError;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// Long enough for the catalog to elect a leader across regions.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds a command that the catalog keeps responding with `Pending`. Waiting for a queued move has no such bound.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_OPERATIONS: usize = 131_072;

enum Step {
    QueryCatalog(CatalogRequest),
    /// Queries the database's home which schema version it has adopted.
    QueryHome(Box<DatabaseDescription>),
}

struct Operation {
    correlation_id: CorrelationId,
    step: Step,
    deadline: Instant,
    may_have_executed: bool,
}

pub struct Commands {
    client_id: u64,
    ready_operations: Vec<Operation>,
    delayed_operations: VecDeque<(Instant, Operation)>,
    sent_operations: FxHashMap<CallId, Operation>,
}

impl Commands {
    pub fn new(client_id: u64) -> Self {
        Self {
            client_id,
            ready_operations: Vec::new(),
            delayed_operations: VecDeque::new(),
            sent_operations: FxHashMap::default(),
        }
    }

    pub fn start_command(
        &mut self,
        now: Instant,
        correlation_id: CorrelationId,
        generation: u64,
        order: CommandOrder,
        command: Command,
    ) {
        let id = CommandId { generation, client: self.client_id, serial: correlation_id.0 };
        self.start_operation(
            now,
            correlation_id,
            CatalogRequest::Command { id, order, history: Default::default(), command },
        );
    }

    pub fn start_query(&mut self, now: Instant, correlation_id: CorrelationId, query: Query) {
        self.start_operation(now, correlation_id, CatalogRequest::Query(query));
    }

    fn start_operation(&mut self, now: Instant, correlation_id: CorrelationId, request: CatalogRequest) {
        let step = Step::QueryCatalog(request);
        self.ready_operations.push(Operation {
            correlation_id,
            step,
            deadline: now + COMMAND_TIMEOUT,
            may_have_executed: false,
        });
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.sent_operations.contains_key(&call)
    }

    pub fn flush(&mut self, now: Instant, caches: &mut Caches, start_call: &mut StartCall<'_>) -> Option<Instant> {
        while let Some((_, operation)) = self.delayed_operations.pop_front_if(|(time, _)| *time <= now) {
            self.ready_operations.push(operation);
        }
        for mut operation in self.ready_operations.drain(..) {
            if let Step::QueryCatalog(CatalogRequest::Command { history, .. }) = &mut operation.step {
                *history = caches.history.start;
            }
            let operation_count = self.sent_operations.len() + self.delayed_operations.len();
            // The front bounds the changes of existing users separately, so that no other command blocks a revocation.
            let is_user_change = matches!(&operation.step, Step::QueryCatalog(CatalogRequest::Command {
                command: Command::ChangeUser { change, .. }, ..
            }) if !matches!(change, UserChange::Create { .. }));
            if operation_count >= MAX_OPERATIONS && !operation.may_have_executed && !is_user_change {
                let message = format!("more than {MAX_OPERATIONS} control commands are in progress on this front");
                let result = Err(CommandError::new(ErrorCode::IngressRequestRateLimitExceeded, message));
                caches.events.push_back(DirectoryEvent::Completed { correlation_id: operation.correlation_id, result });
                continue;
            }
            let call = match &operation.step {
                Step::QueryCatalog(request) => {
                    let request = match request.clone() {
                        CatalogRequest::Query(query) if is_version_5_active() => {
                            CatalogRequest::QueryInHistory { history: caches.history.start, query }
                        }
                        request => request,
                    };
                    start_call(ShardId::CATALOG, Request::Catalog(request), CALL_TIMEOUT)
                }
                Step::QueryHome(description) => {
                    let route = &description.route;
                    let operation = LifecycleOperation::Describe { epoch: route.home.epoch };
                    let request = LifecycleRequest { database: route.database, operation };
                    start_call(route.home.shard, Request::Lifecycle(request), DESCRIBE_TIMEOUT)
                }
            };
            self.sent_operations.insert(call, operation);
        }
        self.delayed_operations.front().map(|(time, _)| *time)
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        call: CallId,
        result: Result<Response, CallError>,
        caches: &mut Caches,
    ) {
        let Some(mut operation) = self.sent_operations.remove(&call) else { return };
        let result = match (&mut operation.step, result) {
            (Step::QueryHome(description), result) => {
                if let Ok(Response::Lifecycle(LifecycleResponse::Described(status))) = result {
                    description.status = Some(status);
                }
                Ok(Reply::Database(description.clone()))
            }
            (Step::QueryCatalog(request), Ok(Response::Catalog(CatalogResponse::Completed(Ok(reply))))) => {
                update_caches(caches, request, &reply);
                if let Some(step) = find_next_step(request, &reply) {
                    return self.ready_operations.push(Operation { step, may_have_executed: true, ..operation });
                }
                Ok(reply)
            }
            (_, Ok(Response::Catalog(CatalogResponse::Completed(Err(rejection))))) => {
                Err(CommandError::new(ErrorCode::from_number(rejection.code), rejection.message))
            }
            (Step::QueryCatalog(request), Ok(Response::Catalog(CatalogResponse::Pending { reason }))) => {
                if now < operation.deadline || matches!(request, CatalogRequest::AwaitMove { .. }) {
                    operation.may_have_executed = true;
                    return self.delayed_operations.push_back((now + RETRY_DELAY, operation));
                }
                let message = format!("the command exceeded {COMMAND_TIMEOUT:?} and may still take effect: {reason}");
                Err(CommandError::new(ErrorCode::ExceededTimeLimit, message))
            }
            (
                Step::QueryCatalog(CatalogRequest::Command { id, .. }),
                Ok(Response::Catalog(CatalogResponse::GenerationExpired { current_generation })),
            ) if id.generation == 0 => {
                id.generation = current_generation;
                return self.ready_operations.push(operation);
            }
            (Step::QueryCatalog(request), result) => {
                let was_sent = !matches!(result, Err(CallError::NotSent));
                Err(build_unavailable_error(request, operation.may_have_executed || was_sent))
            }
        };
        caches.events.push_back(DirectoryEvent::Completed { correlation_id: operation.correlation_id, result });
    }
}

fn find_next_step(request: &CatalogRequest, reply: &Reply) -> Option<Step> {
    match (request, reply) {
        (CatalogRequest::Command { command, .. }, Reply::MovePending { move_id, database })
            if !matches!(command, Command::MoveDatabase { should_wait: false, .. }) =>
        {
            Some(Step::QueryCatalog(CatalogRequest::AwaitMove {
                name: database.name.clone(),
                move_id: *move_id,
                is_cancelling: matches!(command, Command::CancelMove { .. }),
            }))
        }
        (CatalogRequest::Query(_), Reply::Database(description)) if description.route.schema.is_some() => {
            Some(Step::QueryHome(description.clone()))
        }
        _ => None,
    }
}

/// A schema is never cached from a reply, which can be older than changes of the control feed that the client skipped.
fn update_caches(caches: &mut Caches, request: &CatalogRequest, reply: &Reply) {
    let command = if let CatalogRequest::Command { command, .. } = request { Some(command) } else { None };
    match (command, reply) {
        // Caching every created route would let a bulk create evict the routes of the active databases.
        (_, Reply::Database(description)) if caches.routes.get_route(&description.name).is_some() => {
            caches.merge_route(&description.name, description.route.clone());
        }
        (Some(Command::DropDatabase { name } | Command::AbortStagedDatabase { staged_name: name }), Reply::Done) => {
            caches.routes.remove_route(name);
        }
        _ => {}
    }
}

fn build_unavailable_error(request: &CatalogRequest, was_sent: bool) -> CommandError {
    let (code, consequence) = match request {
        CatalogRequest::AwaitMove { .. } => (ErrorCode::HostUnreachable, "the move is queued and may still complete"),
        CatalogRequest::Command { id, .. } if was_sent && id.generation != 0 => {
            (ErrorCode::HostUnreachable, "the command may still take effect")
        }
        _ => (ErrorCode::FailedToSatisfyReadPreference, "the command was not executed"),
    };
    CommandError::new(code, format!("the catalog is unavailable: {consequence}"))
}
