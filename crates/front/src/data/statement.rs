//! Authorizes data commands, commits and aborts, and turns them into operations for a store.

use super::change_stream::{continue_stream, open_stream};
use super::operation::{Operation, Stage};
use super::recovery_token::RecoveryToken;
use crate::authorization::{is_reserved_database, require_admin_database, require_role};
use crate::commands::arguments::Arguments;
use crate::commands::parser::{Command, SessionNumber, TransactionRole};
use crate::connection::reply::ClientRequest;
use crate::connection::reply_memory::attach_charge;
use crate::failure::Failure;
use crate::origin::Origin;
use crate::session::coordinator::{CheckState, CommitRecord, SessionFailure};
use crate::session::table::{
    EndAction, HeldClaim, StatementStart, Transaction, Wait, WaitPosition, build_unknown_transaction_failure,
    derive_transaction_id, derive_version_1_key,
};
use crate::worker::{FrontWorker, generate_random_bytes};
use hearthdb_base::RegionId;
use hearthdb_document::{CommandError, Document, ErrorCode};
use hearthdb_protocol::catalog::{Role, STAGED_NAME_PREFIX, User, UserId};
use hearthdb_protocol::data::{DataOperation, RetryIdentity, SchemaHint, SessionKey, Statement, TransactionId};
use hearthdb_protocol::worker::Context;
use hearthdb_protocol::write_inquiry::Numbering;
use hearthdb_query::{CommandClass, classify_command, is_change_stream};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

enum SessionUse {
    /// Has the id from the driver for a retryable write and for the first statement of a transaction.
    New(Option<TransactionId>),
    Continued(Transaction),
}

/// The options of a command, such as `bypassDocumentValidation`, can raise its class but do not change this.
fn adds_data(command_name: &str) -> bool {
    classify_command(command_name, Document::EMPTY.as_bytes()) == Some(CommandClass::Write)
}

/// Returns the name of the database on which `command` runs, if `user` may run it there.
fn authorize_statement<'a>(
    user: &User,
    command: &'a Command<'_>,
    class: CommandClass,
) -> Result<&'a str, CommandError> {
    let mut database_name = command.database;
    if command.name == "renameCollection" {
        require_admin_database(command.database, command.name)?;
        let namespace: &str = Arguments(&command.body).get_required(command.name)?;
        database_name = namespace.split_once('.').map_or(namespace, |(database_name, _)| database_name);
    }
    if !is_reserved_database(database_name) {
        let role = match class {
            CommandClass::Read => Role::Read,
            CommandClass::Write | CommandClass::WriteExisting => Role::ReadWrite,
            CommandClass::Admin => Role::DbOwner,
        };
        require_role(user, role, database_name, command.name)?;
    } else if command.role.get_transaction().is_some() {
        let message = format!("Cannot run command against the '{database_name}' database in a transaction.");
        return Err(CommandError::new(ErrorCode::OperationNotSupportedInTransaction, message));
    } else if adds_data(command.name) {
        let message = format!("the database '{database_name}' is reserved and cannot hold data");
        return Err(CommandError::new(ErrorCode::InvalidNamespace, message));
    }
    Ok(database_name)
}

impl FrontWorker {
    /// `driver_id` is set for a retryable write and for the first statement of a transaction.
    pub(crate) fn start_statement(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        class: CommandClass,
        driver_id: Option<TransactionId>,
    ) -> Result<(), Failure> {
        match command.role {
            TransactionRole::Later(_) => self.continue_transaction(context, request, user, command, class, None),
            _ => self.run_statement(context, request, user, command, class, SessionUse::New(driver_id)),
        }
    }

    fn continue_transaction(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        class: CommandClass,
        position: Option<WaitPosition>,
    ) -> Result<(), Failure> {
        let number = command.role.get_transaction().expect("a later statement has a txnNumber");
        match self.sessions.start_statement(self.now, &user, number, request.arrival_time, position)? {
            StatementStart::Ready(transaction) => {
                transaction.claim.inspect(|claim| self.coordinator.refresh_claim(&self.router, claim, self.now));
                self.run_statement(context, request, user, command, class, SessionUse::Continued(transaction))
            }
            StatementStart::Wait(wait) => {
                self.await_transaction(
                    request,
                    user.id,
                    number,
                    command,
                    wait,
                    move |worker, context, command, position| {
                        worker.continue_transaction(context, request, user, command, class, position)
                    },
                );
                Ok(())
            }
        }
    }

    /// Calls `retry` after `wait`, unless the request has ended.
    fn await_transaction(
        &mut self,
        request: ClientRequest,
        user: UserId,
        number: SessionNumber,
        command: Command<'_>,
        Wait { position, delay }: Wait,
        retry: impl FnOnce(&mut Self, &mut dyn Context, Command<'_>, Option<WaitPosition>) -> Result<(), Failure> + 'static,
    ) {
        let command = command.detach();
        self.continuations.await_time(self.now + delay, move |worker, context| {
            if worker.find_connection(&request).is_none() {
                return worker.sessions.leave_queue(user, number, position);
            }
            let result = worker.recheck_credential(&request);
            if let Err(failure) =
                result.and_then(|()| command.attach(|command| retry(worker, context, command, position)))
            {
                worker.sessions.leave_queue(user, number, position);
                worker.send_failure(context, &request, failure);
            }
        });
    }

    fn run_statement(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        class: CommandClass,
        session_use: SessionUse,
    ) -> Result<(), Failure> {
        let (driver_id, transaction) = match session_use {
            SessionUse::New(driver_id) => (driver_id, None),
            SessionUse::Continued(transaction) => (None, Some(transaction)),
        };
        let database_name = authorize_statement(&user, &command, class)?;
        let (database_name, store) = match transaction {
            None => (database_name.into(), None),
            Some(Transaction { database_name: first_name, .. }) if *first_name != *database_name => {
                let message = format!(
                    "a transaction may use one database: it began on '{first_name}' and named '{database_name}'"
                );
                return Err(Failure::new(ErrorCode::OperationNotSupportedInTransaction, message));
            }
            Some(transaction) => (transaction.database_name, transaction.store),
        };
        if command.name == "aggregate" && is_change_stream(command.body.as_bytes()) {
            return open_stream(self, context, request, user, command);
        }
        let (cursor_id, cursor) = if command.name == "getMore" {
            let cursor_id = Arguments(&command.body).get_required("getMore")?;
            let mut cursor = self.shared.cursors.start_batch(&user, cursor_id, &command)?;
            if let Some(stream) = cursor.stream.take() {
                continue_stream(self, context, request, user, &command, (cursor, stream));
                return Ok(());
            }
            (cursor_id, Some(cursor))
        } else {
            ((context.generate_random() >> 1).max(1) as i64, None)
        };

        let Command { name, body, role, generic, .. } = command;
        let application_name =
            self.connections.get(&request.connection).and_then(|connection| connection.application_name.as_deref());
        // The store keeps the origin of a transaction's first statement.
        let origin = (store.is_none() || generic.comment.is_some()).then(|| Origin {
            user_name: &user.name,
            front_name: &self.shared.settings.node_name,
            application_name,
            session: generic.session,
            comment: generic.comment.as_deref(),
        });
        let origin = origin.map(|origin| origin.encode()).unwrap_or_default();
        let mut statement = Statement::new(body.into_bytes().into(), cursor_id, user.id, origin);
        let dump_write = super::dump_writes::DumpWrite::from_command(application_name, class, &statement.command);
        statement.needs_early_conflicts = request.driver.needs_early_conflicts;
        let uses_staged_name = database_name.starts_with(STAGED_NAME_PREFIX);
        statement.uses_staged_name = uses_staged_name;
        // A send queue or a wait can hold the command after its request has timed out.
        if let Some(charge) =
            self.find_connection(&request).and_then(|connection| connection.request.as_mut()?.memory_charge.take())
        {
            statement.command = attach_charge(statement.command, charge.into());
        }
        if let TransactionRole::RetryableWrite(number) = role {
            let version_1_session = derive_version_1_key(user.id, number.session);
            statement.retry_identity = Some(RetryIdentity {
                command_hash: xxh3_64(&statement.command),
                version_1_session,
                attempt: None,
                numbering: Numbering::Unknown,
                allows_repetition: false,
            });
        }
        let schema = SchemaHint::default();
        let is_empty =
            is_reserved_database(&database_name) || (matches!(role, TransactionRole::Later(_)) && store.is_none());
        let continued_cursor_id = cursor.as_ref().map(|_| cursor_id);
        let (action, route) = match (store, cursor, driver_id) {
            (Some(store), ..) => {
                let (id, handle, statement_index) = (store.id, store.handle, store.statement_count);
                (DataOperation::Continue { id, handle, statement_index, statement }, Some(store.route))
            }
            (_, Some(cursor), _) => {
                (DataOperation::GetMore { statement, position: cursor.position }, Some(cursor.route))
            }
            (.., Some(id)) if request.transaction.is_some() => (DataOperation::Begin { id, statement, schema }, None),
            _ if class == CommandClass::Read => (DataOperation::Read { statement, schema }, None),
            _ => {
                let id = driver_id.unwrap_or_else(|| self.take_internal_session(context));
                (DataOperation::Write { id, has_driver_id: driver_id.is_some(), statement, schema, term: 0 }, None)
            }
        };
        let mut operation = Operation::new(request, user, database_name, action, &generic);
        operation.continued_cursor_id = continued_cursor_id;
        operation.requires_database = matches!(name, "getLatestTimestamp" | "getRestoreSource") || uses_staged_name;
        operation.dump_write = dump_write;
        operation.adds_data = class != CommandClass::Read && (adds_data(name) || name == "aggregate");
        match route {
            Some(route) => self.advance_operation(context, operation.with_stage(Stage::Send(route))),
            None if is_empty => self.respond_as_empty_database(context, operation),
            None => self.advance_operation(context, operation),
        }
        Ok(())
    }

    pub(crate) fn end_transaction(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        is_commit: bool,
        position: Option<WaitPosition>,
    ) -> Result<(), Failure> {
        let TransactionRole::Later(number) = command.role else {
            let message = format!("{} must be run within a transaction", command.name);
            return Err(Failure::new(ErrorCode::InvalidOptions, message));
        };
        // A driver's next session object would reuse the `lsid`, and so need the same voters. It hides an abort's error.
        if !is_commit
            && request.driver.discards_session_after_error
            && self.find_topology_version().is_some()
            && self.sessions.update_attempt(user.id, number, |attempt| attempt.lacks_voters) == Some(true)
            && !self.sessions.may_have_committed(user.id, number)
        {
            self.sessions.abort_transaction(user.id, number);
            let message = "the transaction is aborted; discard its session, whose claims have no majority";
            return Err(self.add_outdated_version(Failure::new(ErrorCode::PrimarySteppedDown, message)));
        }
        let token = command.generic.recovery_token.map(RecoveryToken::decode).transpose()?;
        let token_handle = token.as_ref().map(|token| token.handle);
        match self.sessions.end_transaction(
            (self.now, request.arrival_time),
            &user,
            number,
            token_handle,
            is_commit,
            position,
        )? {
            EndAction::Wait(wait) => {
                self.await_transaction(
                    request,
                    user.id,
                    number,
                    command,
                    wait,
                    move |worker, context, command, position| {
                        worker.end_transaction(context, request, user, command, is_commit, position)
                    },
                );
            }
            EndAction::Verify(claim) => self.verify_claim(context, request, user, command, (number, claim)),
            EndAction::ReplyOk(committed_id) => {
                self.metrics.commits.increment(is_commit.into());
                if let Some(id) = committed_id {
                    let (coordinator, mut environment) = self.borrow_coordinator(context);
                    coordinator.record_commit(&mut environment, id);
                }
                self.send_empty_success(context, &request);
            }
            EndAction::SendCommit { database_name, store, is_repeated } => {
                let action = DataOperation::Commit {
                    id: store.id,
                    handle: store.handle,
                    statement_count: store.statement_count,
                };
                let mut operation = Operation::new(request, user, database_name, action, &command.generic);
                operation.delivery.may_have_applied = is_repeated;
                self.advance_operation(context, operation.with_stage(Stage::Send(store.route)));
            }
            EndAction::Recover => {
                let Some(token) = token else {
                    // The abort may have overtaken the first statement, which must not start the transaction later.
                    if !is_commit
                        && let Ok(Some(_)) =
                            self.sessions.advance_session(self.now, &user, number, Some(Arc::default()))
                    {
                        self.sessions.abort_transaction(user.id, number);
                    }
                    return Err(build_missing_token_failure(number, is_commit));
                };
                let mut id = derive_transaction_id(&user.name, number);
                if let Err(error) = require_role(&user, Role::Read, token.database_name, command.name) {
                    let is_own_token = token.session.is_none_or(|session| session == id.session);
                    // A rejection would tell the application that its transaction has not committed.
                    return Err(match is_commit && is_own_token && error.code == ErrorCode::Unauthorized {
                        true => Failure::for_lost_reply(request.kind, &error.message),
                        false => error.into(),
                    });
                }
                if token.session.is_none() {
                    id.session = derive_version_1_key(user.id, number.session);
                }
                let action = DataOperation::Recover { id, handle: token.handle };
                let mut operation = Operation::new(request, user, token.database_name.into(), action, &command.generic);
                operation.delivery.required_database = Some(token.database);
                (operation.is_abort, operation.delivery.may_have_applied) = (!is_commit, is_commit);
                self.recover_transaction(context, operation, id, token.read_only_region);
            }
        }
        Ok(())
    }

    /// Continues a commit, after aborting its transaction if another front may have seen one of its statements.
    fn verify_claim(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
        (number, claim): (SessionNumber, HeldClaim),
    ) {
        let (command, transaction, deadline) =
            (command.detach(), (user.id, number), self.get_request_deadline(&request));
        self.await_session_check(
            context,
            CheckState::default(),
            move |coordinator, environment, state| {
                coordinator.check_commit(environment, state, transaction, &claim, deadline)
            },
            move |worker, context, result| {
                if let Err(failure) = result {
                    worker.sessions.abort_transaction(user.id, number);
                    // The callback may have caught the error of a diverted statement, so the commit reports it too.
                    if let SessionFailure::Rejected(failure) = failure
                        && !worker.sessions.may_have_committed(user.id, number)
                    {
                        return worker.send_failure(context, &request, failure);
                    }
                }
                if worker.find_connection(&request).is_some() {
                    let result = worker.recheck_credential(&request).and_then(|()| {
                        command.attach(|command| worker.end_transaction(context, request, user, command, true, None))
                    });
                    result.unwrap_or_else(|failure| worker.send_failure(context, &request, failure));
                }
            },
        );
    }

    /// Routes `operation`, a `Recover` of the transaction `id`, unless a front has committed that without writes.
    /// `read_only_region` is from the `recoveryToken`, and so may not exist.
    fn recover_transaction(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        id: TransactionId,
        read_only_region: Option<RegionId>,
    ) {
        let Some(region) = read_only_region.filter(|_| !operation.is_abort) else {
            return self.advance_operation(context, operation);
        };
        let region = self.router.get_topology().get_region(region).map_or(self.shared.settings.region, |_| region);
        self.await_session_check(
            context,
            CheckState::default(),
            move |coordinator, environment, state| coordinator.find_commit(environment, state, id, region),
            move |worker, context, result| match result.unwrap_or(CommitRecord::Unknown) {
                CommitRecord::Committed => match worker.recheck_credential(&operation.request) {
                    Ok(()) => worker.send_empty_success(context, &operation.request),
                    Err(failure) => worker.fail_operation(context, &operation, failure),
                },
                record => {
                    operation.may_lack_outcome_record = record == CommitRecord::Unknown;
                    worker.advance_operation(context, operation);
                }
            },
        );
    }

    /// Reusing sessions keeps the number of outcome records in a database small.
    fn take_internal_session(&mut self, context: &mut dyn Context) -> TransactionId {
        match self.internal_sessions.pop() {
            Some(id) => TransactionId { number: id.number + 1, ..id },
            None => TransactionId { session: SessionKey(generate_random_bytes(context)), number: 1 },
        }
    }
}

fn build_missing_token_failure(number: SessionNumber, is_commit: bool) -> Failure {
    if is_commit {
        // The transaction may have committed through another front, so the driver must not run it again.
        let message =
            "this front does not know the transaction, and cannot recover its outcome without a recoveryToken";
        Failure::new(ErrorCode::from_number(50940), message)
    } else {
        build_unknown_transaction_failure(number)
    }
}
