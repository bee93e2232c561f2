//! Decodes a request, checks its credential and generic fields, and passes it to its handler.

use super::input_buffer::BufferedMessage;
use super::reply::{ClientRequest, build_revoked_failure};
use super::wire::ReplyHeader;
use super::{ActiveRequest, Login};
use crate::admission::user_queues::QueueKind;
use crate::authorization::{ADMIN_DATABASE, require_admin_database, require_monitor, require_role};
use crate::commands::activity::{self, ActivityHandler};
use crate::commands::control::{ControlHandler, find_control_command_name, find_control_handler};
use crate::commands::fail_point::InjectedFault;
use crate::commands::operation_listing::find_current_op_stage;
use crate::commands::parser::{Command, DetachedCommand, TransactionRole, find_transaction_role, is_hello};
use crate::compatibility::abort_notice::is_abort_notice;
use crate::compatibility::rerun_guard::{Action, SessionRequest};
use crate::data::concerns::{check_read_concern, check_write_concern};
use crate::data::recovery_token::RecoveryToken;
use crate::failure::{Failure, RequestKind};
use crate::fair_pool::Charge;
use crate::session::coordinator::CheckState;
use crate::worker::isolation::UNAVAILABLE_HEARTBEAT_DELAY;
use crate::worker::{FrontWorker, MISSING_PROOF_CAUSE};
use bson::raw::RawDocumentBuf;
use hearthdb_base::JobClass;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Role, User};
use hearthdb_protocol::worker::{ConnectionId, Context};
use hearthdb_query::{CommandClass, classify_command};
use std::sync::Arc;
use std::time::Duration;

/// A larger message is validated and copied by a job.
const MAX_INLINE_MESSAGE_BYTES: usize = 64 << 10;
/// Up to this size that job is short, and uses the read threads, so that it does not queue behind much larger messages.
const MAX_SHORT_JOB_MESSAGE_BYTES: usize = 1 << 20;
/// Bounds the work of a command that the worker's thread runs by itself. `endSessions` takes 10,000 ids of 40 bytes.
const MAX_LOCAL_COMMAND_BYTES: usize = 512 << 10;
/// The same for a control command of a user who administers no other users. A schema has up to 1 MiB.
const MAX_TENANT_CONTROL_COMMAND_BYTES: usize = 2 << 20;

/// The fields of a successful reply, other than `ok`.
pub type ReplyFields = Result<RawDocumentBuf, CommandError>;
type PublicHandler = fn(&mut FrontWorker, &mut dyn Context, &ClientRequest, &Command<'_>) -> ReplyFields;
type LocalHandler = fn(&mut FrontWorker, &mut dyn Context, &User, &Command<'_>) -> ReplyFields;

#[derive(Clone, Copy)]
enum Handler {
    /// Needs no authentication, and gets a response at once.
    Public(PublicHandler),
    SaslStart,
    SaslContinue,
    Authenticated(AuthenticatedHandler),
}

#[derive(Clone, Copy)]
enum AuthenticatedHandler {
    Statement(CommandClass),
    EndTransaction {
        is_commit: bool,
    },
    /// Gets an immediate response, for any user.
    Local(LocalHandler),
    /// Gets an immediate response, for a user who may monitor the cluster.
    LocalMonitor(LocalHandler),
    /// Gets an immediate response, for a `root` user.
    LocalRoot(LocalHandler),
    Activity(ActivityHandler),
    Control(RequestKind, ControlHandler),
}

fn find_handler(command: &Command<'_>, enable_test_commands: bool) -> Option<Handler> {
    use AuthenticatedHandler::{Activity, Control, EndTransaction, Local, LocalMonitor, LocalRoot, Statement};
    if find_current_op_stage(command).is_some() {
        return Some(Handler::Authenticated(Activity(activity::list_operations)));
    }
    if let Some(class) = classify_command(command.name, command.body.as_bytes()) {
        return Some(Handler::Authenticated(Statement(class)));
    }
    Some(match command.name {
        "hello" | "isMaster" | "ismaster" => Handler::Public(FrontWorker::run_hello),
        "saslStart" => Handler::SaslStart,
        "saslContinue" => Handler::SaslContinue,
        "logout" => Handler::Public(FrontWorker::run_logout),
        "ping" => Handler::Public(|_, _, _, _| Ok(RawDocumentBuf::new())),
        "buildInfo" | "buildinfo" => Handler::Public(FrontWorker::run_build_info),
        "connectionStatus" => Handler::Public(FrontWorker::run_connection_status),
        name => Handler::Authenticated(match name {
            "commitTransaction" => EndTransaction { is_commit: true },
            "abortTransaction" => EndTransaction { is_commit: false },
            "killCursors" => Local(FrontWorker::run_kill_cursors),
            "startSession" => Local(FrontWorker::run_start_session),
            "refreshSessions" => Local(FrontWorker::run_refresh_sessions),
            "endSessions" => Local(FrontWorker::run_end_sessions),
            "killSessions" => Local(FrontWorker::run_kill_sessions),
            "getParameter" => Local(FrontWorker::run_get_parameter),
            "getLog" => Local(FrontWorker::run_get_log),
            "killAllSessions" => LocalRoot(FrontWorker::run_kill_all_sessions),
            "getCmdLineOpts" => LocalMonitor(FrontWorker::run_get_options),
            "serverStatus" => LocalMonitor(FrontWorker::run_server_status),
            "currentOp" => Activity(activity::list_operations),
            "killOp" => Activity(activity::kill_operation),
            "listTopDatabases" => Activity(activity::list_top_databases),
            "configureFailPoint" if enable_test_commands => LocalRoot(FrontWorker::run_configure_fail_point),
            _ => find_control_handler(name).map(|(kind, handler)| Control(kind, handler))?,
        }),
    })
}

fn classify_request(handler: Handler, role: TransactionRole) -> RequestKind {
    let is_write = match handler {
        Handler::Authenticated(AuthenticatedHandler::EndTransaction { .. }) => return RequestKind::TransactionEnd,
        Handler::Authenticated(AuthenticatedHandler::Statement(class)) => class != CommandClass::Read,
        Handler::Authenticated(AuthenticatedHandler::Control(kind, _)) => kind == RequestKind::Write,
        _ => false,
    };
    match role {
        TransactionRole::First(_) => RequestKind::FirstStatement { is_write },
        TransactionRole::Later(_) => RequestKind::LaterStatement,
        TransactionRole::RetryableWrite(_) => RequestKind::RetryableWrite,
        TransactionRole::None if is_write => RequestKind::Write,
        TransactionRole::None => RequestKind::Read,
    }
}

fn classify_action(handler: AuthenticatedHandler, command: &Command<'_>) -> Action {
    match handler {
        AuthenticatedHandler::Statement(class) if class != CommandClass::Read => Action::Write,
        AuthenticatedHandler::EndTransaction { is_commit: false } => Action::Abort,
        AuthenticatedHandler::EndTransaction { is_commit: true } => {
            let token = command.generic.recovery_token.and_then(|token| RecoveryToken::decode(token).ok());
            Action::Commit { is_read_only: token.is_some_and(|token| token.read_only_region.is_some()) }
        }
        _ => Action::Read,
    }
}

struct ParseFailure {
    error: CommandError,
    control_command_name: Option<String>,
    role: TransactionRole,
}

fn parse_command(message: &[u8]) -> Result<Command<'_>, ParseFailure> {
    let build_failure = |error| ParseFailure {
        error,
        control_command_name: find_control_command_name(message),
        role: find_transaction_role(&[message]).unwrap_or_default(),
    };
    Command::parse(message).map_err(build_failure)
}

fn check_command_size(command: &Command<'_>, max_length: usize) -> Result<(), Failure> {
    match command.body.as_bytes().len() {
        length if length <= max_length => Ok(()),
        length => Err(Failure::new(
            ErrorCode::InvalidLength,
            format!("{} has {length} bytes, above its limit of {max_length}", command.name),
        )),
    }
}

/// Checks that the command may have a `txnNumber`. The store checks which statements a transaction may contain.
fn check_transaction_role(command: &Command<'_>, handler: AuthenticatedHandler) -> Result<(), Failure> {
    let name = command.name;
    match (command.role, handler) {
        (TransactionRole::RetryableWrite(_), _) => match name {
            "insert" | "update" | "delete" | "findAndModify" | "findandmodify" => Ok(()),
            _ => Err(Failure::new(ErrorCode::from_number(50768), format!("{name} is not a retryable write"))),
        },
        (TransactionRole::None, _)
        | (_, AuthenticatedHandler::Statement(_))
        | (TransactionRole::Later(_), AuthenticatedHandler::EndTransaction { .. }) => Ok(()),
        (TransactionRole::Later(_), _) if name == "killCursors" => Ok(()),
        _ => {
            let message = format!("Cannot run '{name}' in a multi-document transaction.");
            Err(Failure::new(ErrorCode::OperationNotSupportedInTransaction, message))
        }
    }
}

impl FrontWorker {
    pub(crate) fn start_request(&mut self, context: &mut dyn Context, id: ConnectionId, message: &[u8]) {
        if let Some(request) = self.register_request(context, id, message, None) {
            self.dispatch_parsed_command(context, request, parse_command(message));
        }
    }

    pub(crate) fn start_buffered_request(
        &mut self,
        context: &mut dyn Context,
        id: ConnectionId,
        message: BufferedMessage,
    ) {
        let BufferedMessage { blocks, charge } = message;
        let Some(request) = self.register_request(context, id, &blocks[0], charge) else { return };
        if let [message] = &blocks[..]
            && message.len() <= MAX_INLINE_MESSAGE_BYTES
        {
            return self.dispatch_parsed_command(context, request, parse_command(message));
        }
        let length = blocks.iter().map(|block| block.len()).sum();
        let class = if length <= MAX_SHORT_JOB_MESSAGE_BYTES { JobClass::Read } else { JobClass::Query };
        let parse_message = move || {
            let mut message = Vec::with_capacity(length);
            blocks.into_iter().for_each(|block| message.extend_from_slice(&block));
            parse_command(&message).map(Command::detach)
        };
        self.continuations.await_job_of_class(
            context,
            class,
            parse_message,
            move |worker, context, result| match result {
                Ok(command) => command.attach(|command| worker.dispatch_parsed_command(context, request, Ok(command))),
                Err(error) => worker.dispatch_parsed_command(context, request, Err(error)),
            },
        );
    }

    /// Makes the message that starts with `prefix` the connection's request in progress.
    pub(crate) fn register_request(
        &mut self,
        context: &mut dyn Context,
        id: ConnectionId,
        prefix: &[u8],
        memory_charge: Option<Charge>,
    ) -> Option<ClientRequest> {
        let (Some(header), Some(connection)) = (ReplyHeader::from_request(prefix), self.connections.get_mut(&id))
        else {
            self.close_connection(context, id, "unsupported_opcode");
            return None;
        };
        connection.request = Some(ActiveRequest {
            header,
            extra_fields: None,
            max_time_timer: None,
            memory_charge,
            job: None,
            checks: CheckState::default(),
            session_request: SessionRequest::default(),
            saved_documents: None,
        });
        if let Some(mark) = connection.refused_mark.take() {
            self.shared.ended_marks.insert_mark(*mark);
        }
        if let Some(checkout_time) = &connection.checkout_time {
            checkout_time.record_request(connection.last_reply_time);
        }
        connection.request_count += 1;
        connection.last_write_time_us = None;
        self.metrics.requests.increment(1);
        Some(ClientRequest {
            connection: id,
            serial: connection.request_count,
            arrival_time: self.now,
            kind: RequestKind::Read,
            driver: connection.driver,
            role: TransactionRole::None,
            transaction: None,
            commit_number: None,
            may_continue_stream: false,
        })
    }

    fn dispatch_parsed_command(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        result: Result<Command<'_>, ParseFailure>,
    ) {
        match result {
            Ok(command) => {
                command.role.get_transaction().inspect(|number| self.sessions.prefetch_session(number.session));
                let request = ClientRequest { role: command.role, ..request };
                self.dispatch_command(context, request, command, self.shared.settings.options.enable_test_commands)
            }
            Err(ParseFailure { error, control_command_name, role }) => {
                control_command_name.into_iter().for_each(|name| self.log_parse_failure(&request, name, &error));
                self.send_failure(context, &ClientRequest { role, ..request }, error.into());
            }
        }
    }

    fn dispatch_command(
        &mut self,
        context: &mut dyn Context,
        mut request: ClientRequest,
        command: Command<'_>,
        should_check_fail_point: bool,
    ) {
        let rejection_record = self.prepare_rejection_record(&request, &command);
        if let Err(failure) = self.try_dispatch_command(context, &mut request, command, should_check_fail_point) {
            rejection_record.inspect(|record| record.log_outcome(&Err(failure.error.clone()), &mut self.directory));
            let failure = match (request.kind, failure.error.code) {
                (RequestKind::RetryableWrite, ErrorCode::Unauthorized) => failure.mark_as_unwritten(),
                _ => failure,
            };
            self.send_failure(context, &request, failure);
        }
    }

    fn try_dispatch_command(
        &mut self,
        context: &mut dyn Context,
        request: &mut ClientRequest,
        command: Command<'_>,
        should_check_fail_point: bool,
    ) -> Result<(), Failure> {
        let name = command.name;
        let handler = find_handler(&command, self.shared.settings.options.enable_test_commands)
            .ok_or_else(|| Failure::new(ErrorCode::CommandNotFound, format!("no such command: '{name:.100}'")))?;
        request.kind = classify_request(handler, command.role);
        if !matches!(
            handler,
            Handler::Authenticated(AuthenticatedHandler::Statement(_) | AuthenticatedHandler::Control(..))
        ) {
            check_command_size(&command, MAX_LOCAL_COMMAND_BYTES)?;
        }
        if should_check_fail_point && let Some((delay, fault)) = self.trigger_fail_point(request, name) {
            self.inject_fault(*request, command.detach(), delay, fault);
            return Ok(());
        }
        if !is_hello(name) && self.should_await_proof() {
            let (request, command) = (*request, command.detach());
            self.continuations.await_proof(move |worker, context| {
                command.attach(|command| worker.dispatch_command(context, request, command, false));
            });
            return Ok(());
        }
        match handler {
            // As in MongoDB, such a command may run inside a transaction. It starts none.
            Handler::Public(_) | Handler::SaslStart | Handler::SaslContinue
                if matches!(command.role, TransactionRole::First(_)) =>
            {
                let message = format!("Cannot run '{name}' as the first statement of a multi-document transaction.");
                Err(Failure::new(ErrorCode::OperationNotSupportedInTransaction, message))
            }
            Handler::Public(_) if self.should_refuse_hello(request, &command) => {
                self.finish_request(request.connection);
                self.close_connection(context, request.connection, "shutdown");
                Ok(())
            }
            Handler::Public(run_command) => {
                if is_hello(name) && self.start_hello_stream(context, request, &command)? {
                    return Ok(());
                }
                if (is_hello(name) || name == "ping")
                    && let Some(active) =
                        self.find_connection(request).and_then(|connection| connection.request.as_mut())
                {
                    active.session_request.requests_clock_time = true;
                }
                let fields = run_command(self, context, request, &command)?;
                let lacks_proof = request.serial > 1 && !self.directory.has_revocation_proof(self.now);
                if is_hello(name) && (lacks_proof || self.isolation.is_isolated()) {
                    let request = *request;
                    self.continuations.await_time(self.now + UNAVAILABLE_HEARTBEAT_DELAY, move |worker, context| {
                        worker.send_success(context, &request, fields);
                    });
                } else {
                    self.send_success(context, request, fields);
                }
                Ok(())
            }
            Handler::SaslStart => self.run_sasl_start(context, *request, &command),
            Handler::SaslContinue => {
                self.run_sasl_continue(request, &command).map(|fields| self.send_success(context, request, fields))
            }
            Handler::Authenticated(handler) => self.run_authenticated_command(context, request, command, handler),
        }
    }

    fn run_authenticated_command(
        &mut self,
        context: &mut dyn Context,
        request: &mut ClientRequest,
        mut command: Command<'_>,
        handler: AuthenticatedHandler,
    ) -> Result<(), Failure> {
        if let AuthenticatedHandler::EndTransaction { is_commit: true } = handler {
            request.commit_number = command.role.get_transaction();
        }
        let user = self.get_authenticated_user(request, command.name)?;
        if let (Some(number), Some(cluster_time)) = (request.commit_number, command.generic.cluster_time)
            && is_abort_notice(cluster_time, number)
        {
            self.sessions.abort_transaction(user.id, number);
        }
        request.may_continue_stream = request.kind == RequestKind::Read
            && command.name == "getMore"
            && command.body.get_i64("getMore").is_ok_and(|id| !self.shared.cursors.has_query_cursor(user.id, id));
        let action = classify_action(handler, &command);
        let Some(session_request) = self.inspect_session_request(context, request, &command, action) else {
            return Ok(());
        };
        if self.defer_until_shutdown(request, user.id, &command) {
            let rejection_record = self.prepare_rejection_record(request, &command);
            rejection_record.inspect(|record| {
                record.log_outcome(&Err(Failure::for_shutdown(request.kind).error), &mut self.directory)
            });
            return Ok(());
        }
        // The session is advanced before any check, so that a rejected first statement leaves an aborted transaction.
        let id = match command.role {
            TransactionRole::First(number) => {
                self.sessions.advance_session(self.now, &user, number, Some(command.database.into()))?
            }
            TransactionRole::RetryableWrite(number) => self.sessions.advance_session(self.now, &user, number, None)?,
            TransactionRole::None | TransactionRole::Later(_) => None,
        };
        if request.kind != RequestKind::TransactionEnd {
            request.transaction = command.role.get_transaction().map(|number| (user.id, number));
        }
        self.admit_session_request(context, request, &command, session_request)?;
        if !self.directory.has_revocation_proof(self.now) {
            return Err(Failure::for_outage(request.kind, MISSING_PROOF_CAUSE));
        }
        check_transaction_role(&command, handler)?;
        self.apply_generic_fields(*request, &command)?;
        if let (TransactionRole::First(number), None) = (command.role, id) {
            (command.role, request.kind) = (TransactionRole::Later(number), RequestKind::LaterStatement);
        }
        match handler {
            AuthenticatedHandler::Statement(class) => self.start_statement(context, *request, user, command, class, id),
            AuthenticatedHandler::EndTransaction { is_commit } => {
                require_admin_database(command.database, command.name)?;
                self.end_transaction(context, *request, user, command, is_commit, None)
            }
            _ => self.admit_front_command(context, *request, user, command, handler),
        }
    }

    /// Runs a command that no store admits, after the user's earlier ones if those exceed its share.
    fn admit_front_command(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        handler: AuthenticatedHandler,
    ) -> Result<(), Failure> {
        let (kind, amount) = QueueKind::classify_command(&command);
        let queue = (user.id, kind);
        if let Some(permit) = self.continuations.user_queues.try_acquire(self.now, queue, amount) {
            return self.run_with_permit(context, &request, permit, |worker, context| {
                worker.run_front_command(context, &request, user, &command, handler)
            });
        }
        if let AuthenticatedHandler::Control(..) = handler {
            self.mark_control_request(&request);
        }
        let (rejection_record, command) = (self.prepare_rejection_record(&request, &command), command.detach());
        self.await_permit(context, request, (queue, amount), move |worker, context, permit| {
            let result = permit.map_err(Failure::from).and_then(|permit| {
                let user = worker.get_authenticated_user(&request, "")?;
                if !worker.directory.has_revocation_proof(worker.now) {
                    return Err(Failure::for_outage(request.kind, MISSING_PROOF_CAUSE));
                }
                worker.run_with_permit(context, &request, permit, |worker, context| {
                    command.attach(|command| worker.run_front_command(context, &request, user, &command, handler))
                })
            });
            if let Err(failure) = result {
                rejection_record
                    .inspect(|record| record.log_outcome(&Err(failure.error.clone()), &mut worker.directory));
                worker.send_failure(context, &request, failure);
            }
        });
        Ok(())
    }

    fn run_front_command(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        user: Arc<User>,
        command: &Command<'_>,
        handler: AuthenticatedHandler,
    ) -> Result<(), Failure> {
        let fields = match handler {
            AuthenticatedHandler::Statement(_) | AuthenticatedHandler::EndTransaction { .. } => {
                unreachable!("a store admits {}", command.name)
            }
            AuthenticatedHandler::Activity(start_command) => {
                require_admin_database(command.database, command.name)?;
                return start_command(self, context, *request, &user, command);
            }
            AuthenticatedHandler::Control(_, start_command) => {
                if !user.has_any_role(&[Role::UserAdmin, Role::Restore]) {
                    check_command_size(command, MAX_TENANT_CONTROL_COMMAND_BYTES)?;
                }
                return Ok(self.run_control_command(context, *request, user, command, start_command)?);
            }
            AuthenticatedHandler::Local(run_command) => run_command(self, context, &user, command)?,
            AuthenticatedHandler::LocalMonitor(run_command) => {
                require_monitor(&user, command.name)?;
                run_command(self, context, &user, command)?
            }
            AuthenticatedHandler::LocalRoot(run_command) => {
                require_role(&user, Role::Root, ADMIN_DATABASE, command.name)?;
                run_command(self, context, &user, command)?
            }
        };
        self.send_success(context, request, fields);
        Ok(())
    }

    fn get_authenticated_user(&mut self, request: &ClientRequest, command_name: &str) -> Result<Arc<User>, Failure> {
        match self.find_connection(request).map(|connection| (&connection.login, connection.revoked_user.clone())) {
            Some((Login::Active(user), _)) => Ok(user.clone()),
            Some((Login::Revoked, user)) => Err(match user.zip(request.commit_number) {
                Some((user, number)) if self.sessions.may_have_committed(user.id, number) => {
                    Failure::for_lost_reply(request.kind, &build_revoked_failure().error.message)
                }
                _ => build_revoked_failure(),
            }),
            _ => Err(Failure::new(ErrorCode::Unauthorized, format!("Command {command_name} requires authentication"))),
        }
    }

    fn apply_generic_fields(&mut self, request: ClientRequest, command: &Command<'_>) -> Result<(), CommandError> {
        check_read_concern(command)?;
        let extra_fields = check_write_concern(command)?;
        let max_time_ms = command.generic.max_time_ms;
        let timer = (max_time_ms > 0).then(|| {
            let deadline = request.arrival_time + Duration::from_millis(max_time_ms);
            self.continuations.await_time(deadline, move |worker, context| {
                worker.send_failure(context, &request, Failure::for_expired_time_limit(max_time_ms));
            })
        });
        if (timer.is_some() || extra_fields.is_some())
            && let Some(active) = self.find_connection(&request).and_then(|connection| connection.request.as_mut())
        {
            active.max_time_timer = timer;
            active.extra_fields = active.extra_fields.take().or(extra_fields);
        }
        Ok(())
    }

    fn trigger_fail_point(&self, request: &ClientRequest, command_name: &str) -> Option<(Duration, InjectedFault)> {
        let connection = self.connections.get(&request.connection);
        let application_name = connection.and_then(|connection| connection.application_name.as_deref());
        self.shared.fail_point.lock().trigger(command_name, application_name, request.kind)
    }

    fn inject_fault(
        &mut self,
        request: ClientRequest,
        command: DetachedCommand,
        delay: Duration,
        fault: InjectedFault,
    ) {
        self.continuations.await_time(self.now + delay, move |worker, context| match fault {
            InjectedFault::CloseConnection => {
                worker.finish_request(request.connection);
                worker.close_connection(context, request.connection, "fail_point");
            }
            InjectedFault::SendReply(reply) => worker.send_reply(context, &request, &reply, |_| {}),
            InjectedFault::RunCommand(extra_fields) => {
                if let Some(active) =
                    worker.find_connection(&request).and_then(|connection| connection.request.as_mut())
                {
                    active.extra_fields = extra_fields;
                }
                command.attach(|command| worker.dispatch_command(context, request, command, false));
            }
        });
    }
}
