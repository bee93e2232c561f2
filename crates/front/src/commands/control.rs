//! The control commands, which the catalog or a region's placement shard responds.
//! `docs/reference/commands.md` describes them.

mod archive;
mod audit;
mod bulk;
mod databases;
mod late_commands;
mod listing;
mod nodes;
mod regions;
mod staging;
mod users;

pub use archive::find_last_drop;
pub use audit::find_control_command_name;
pub use late_commands::RequestOrigin;
pub use users::{build_role_array, build_user_description};

use super::parser::Command;
use crate::authorization::{require_admin_database, require_any_role};
use crate::connection::dispatch::ReplyFields;
use crate::connection::reply::ClientRequest;
use crate::failure::RequestKind;
use crate::worker::FrontWorker;
use crate::worker::continuation::Continuation;
use audit::AuditRecord;
use bson::rawdoc;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{self, CommandOrder, MAX_PAGE_ITEMS, Reply, Role, User};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Context;
use std::rc::Rc;
use std::sync::Arc;

/// Bounds the name of a user, schema, region or node.
const MAX_NAME_BYTES: usize = 256;

type Result<T = ()> = std::result::Result<T, CommandError>;
type Responder = Continuation<ReplyFields>;

pub struct ControlRequest<'a> {
    user: Arc<User>,
    client: ClientRequest,
    command: &'a Command<'a>,
    respond: Responder,
}

impl ControlRequest<'_> {
    fn require_root(&self) -> Result {
        self.require_any_role(&[])
    }

    /// Requires `root` or one of `roles`.
    fn require_any_role(&self, roles: &[Role]) -> Result {
        require_any_role(&self.user, roles, self.command.name)
    }
}

/// Authorizes and starts a command. It either returns an error or arranges for `respond` to be called.
pub type ControlHandler = fn(&mut FrontWorker, &mut dyn Context, ControlRequest<'_>) -> Result;

pub fn find_control_handler(name: &str) -> Option<(RequestKind, ControlHandler)> {
    use RequestKind::{Read, Write};
    Some(match name {
        "createDatabase" | "createDatabases" => (Write, databases::create_databases),
        "moveDatabase" | "moveDatabases" => (Write, databases::move_databases),
        "cancelMove" => (Write, databases::cancel_move),
        "dropDatabase" => (Write, databases::drop_database),
        "describeDatabase" => (Read, databases::describe_database),
        "stageDatabase" => (Write, staging::stage_database),
        "renewStagedDatabase" | "commitStagedDatabase" | "abortStagedDatabase" => {
            (Write, staging::change_staged_database)
        }
        "restoreDatabase" | "undropDatabase" => (Write, archive::restore_database),
        "eraseDatabase" => (Write, archive::erase_database),
        "describeArchives" => (Read, archive::describe_archives),
        "applySchema" => (Write, databases::apply_schema),
        "listDatabases" => (Read, listing::list_databases),
        "listMoves" => (Read, listing::list_moves),
        "listSchemas" => (Read, listing::list_schemas),
        "listSchemaFailures" => (Read, listing::list_schema_failures),
        "usersInfo" => (Read, listing::list_users),
        "createUser" => (Write, users::create_user),
        "createUsers" => (Write, users::create_users),
        "updateUser" => (Write, users::update_user),
        "grantRolesToUser" | "revokeRolesFromUser" => (Write, users::change_roles),
        "dropUser" => (Write, users::drop_user),
        "describeRegion" => (Read, regions::describe_region),
        "describeCatalog" => (Read, regions::describe_catalog),
        "describeCluster" => (Read, regions::describe_cluster),
        "describeNodes" => (Read, nodes::describe_nodes),
        "finalizeUpgrade" => (Write, nodes::finalize_upgrade),
        "listContendedDatabases" => (Read, regions::list_contended_databases),
        "addRegion" => (Write, regions::add_region),
        "removeRegion" => (Write, regions::remove_region),
        "addCatalogNode" => (Write, regions::add_catalog_node),
        "configureRegion" => (Write, regions::configure_region),
        "decommissionStore" => (Write, regions::decommission_store),
        _ => return None,
    })
}

impl FrontWorker {
    /// Returns the latest topology that the worker has learned from a directory, or else the one of its settings.
    pub fn get_topology(&self) -> &Topology {
        self.directory.get_topology()
    }

    /// The caller logs an error, with `prepare_rejection_record`.
    pub(crate) fn run_control_command(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: &Command<'_>,
        start_command: ControlHandler,
    ) -> Result {
        check_item_count(command)?;
        let audit_record = Rc::new(AuditRecord::new(&user, command)?);
        let start_record = audit_record.clone();
        self.mark_control_request(&request);
        // A command that the catalog has not answered outlives a request that has timed out.
        let memory_charge =
            self.find_connection(&request).and_then(|connection| connection.request.as_mut()?.memory_charge.take());
        let respond: Responder = Box::new(move |worker, context, result| {
            drop(memory_charge);
            audit_record.log_outcome(&result, &mut worker.directory);
            let result = result.map_err(|error| match worker.find_checked_request(&request) {
                Some(checked) => checked.add_labels(error),
                None => error.into(),
            });
            match worker.recheck_credential(&request).and(result) {
                Ok(fields) => worker.send_success(context, &request, fields),
                Err(failure) => worker.send_failure(context, &request, failure),
            }
        });
        if command.name != "dropDatabase" {
            require_admin_database(command.database, command.name)?;
        }
        self.start_origin_check(&request, command);
        start_command(self, context, ControlRequest { user, client: request, command, respond })?;
        if request.kind == RequestKind::Write || command.name == "usersInfo" {
            start_record.complete_arguments(command);
        }
        if request.kind == RequestKind::Write {
            start_record.log_start();
        }
        Ok(())
    }

    fn run_catalog_command(
        &mut self,
        context: &mut dyn Context,
        client: ClientRequest,
        command: catalog::Command,
        respond: Responder,
    ) {
        let receive: Continuation<Result<Reply>> =
            Box::new(|worker, context, result| respond(worker, context, result.and_then(build_reply_fields)));
        self.submit_catalog_command(context, client, command, receive);
    }

    /// Sends `command` to the catalog, unless its client has stopped waiting or lost its credential. The reply is never `Resubmit`.
    pub(crate) fn submit_catalog_command(
        &mut self,
        context: &mut dyn Context,
        client: ClientRequest,
        command: catalog::Command,
        receive: Continuation<Result<Reply>>,
    ) {
        let order = self.find_checked_request(&client).map(|checked| checked.order);
        self.submit_in_order(context, client, command, order, receive);
    }

    /// Each submission has an order that was obtained while the client was waiting, so none can follow a command that
    /// started after the client stopped waiting.
    fn submit_in_order(
        &mut self,
        context: &mut dyn Context,
        client: ClientRequest,
        command: catalog::Command,
        order: Option<CommandOrder>,
        receive: Continuation<Result<Reply>>,
    ) {
        if let Err(error) = self.check_next_step(context, &client) {
            return receive(self, context, Err(error));
        }
        let correlation_id = match order {
            Some(order) => self.directory.resubmit_command(self.now, order, command.clone()),
            None => self.directory.start_command(self.now, command.clone()),
        };
        self.continuations.await_directory_event(correlation_id, move |worker, context, result| match result {
            Ok(Reply::Resubmit(order)) => match (worker.now, worker.find_checked_request(&client)) {
                (now, Some(checked)) => {
                    let error = checked.reject_command(now, Some(order));
                    receive(worker, context, Err(error));
                }
                (_, None) => worker.submit_in_order(context, client, command, Some(order), receive),
            },
            result => receive(worker, context, result),
        });
    }

    /// Must precede each step of a command that changes anything, because a step can follow the authorization by any time.
    fn check_next_step(&mut self, context: &dyn Context, client: &ClientRequest) -> Result {
        // After a stall, a request and the end of its connection arrive together, but are delivered as separate events.
        if !self.is_client_waiting(client) || context.has_pending_disconnect(client.connection) {
            let message = "the client has stopped waiting, so the command is not sent";
            return Err(CommandError::new(ErrorCode::Interrupted, message));
        }
        self.recheck_credential(client).map_err(|failure| failure.error)
    }

    fn run_catalog_query(&mut self, query: catalog::Query, respond: Responder) {
        let correlation_id = self.directory.start_query(self.now, query);
        self.continuations.await_directory_event(correlation_id, |worker, context, result| {
            respond(worker, context, result.and_then(build_reply_fields));
        });
    }
}

/// Precedes all work per item, including the audit record.
fn check_item_count(command: &Command<'_>) -> Result {
    let max_count = if command.name == "usersInfo" { MAX_PAGE_ITEMS as usize } else { bulk::MAX_BULK_ITEMS };
    match command.body.get_array(command.name).is_ok_and(|items| items.into_iter().nth(max_count).is_some()) {
        true => {
            let message = format!("{} takes at most {max_count} items", command.name);
            Err(CommandError::new(ErrorCode::InvalidLength, message))
        }
        false => Ok(()),
    }
}

fn build_reply_fields(reply: Reply) -> ReplyFields {
    Ok(match reply {
        Reply::Done => rawdoc! {},
        Reply::Database(database) | Reply::MovePending { database, .. } => databases::build_description(&database),
        Reply::SchemaVersion(version) => rawdoc! { "version": version as i64 },
        Reply::Status(status) => regions::build_catalog_status(&status),
        _ => return Err(build_unexpected_reply_error()),
    })
}

fn build_unexpected_reply_error() -> CommandError {
    CommandError::new(ErrorCode::InternalError, "a node answered a control request with a reply of another type")
}

fn validate_name(kind: &str, name: &str) -> Result<String> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control) {
        return Ok(name.into());
    }
    let message = format!("a {kind} name must have 1 to {MAX_NAME_BYTES} bytes and no control characters");
    Err(CommandError::new(ErrorCode::BadValue, message))
}
