//! The commands that set up a connection: `hello` and the SASL exchange.

use super::Login;
use super::dispatch::ReplyFields;
use super::hello_stream::TopologyVersion;
use super::reply::{ClientRequest, build_binary};
use super::scram::{Challenge, ClientFirstMessage, MECHANISM};
use super::wire::MAX_MESSAGE_BYTES;
use crate::commands::arguments::Arguments;
use crate::commands::parser::{Command, MAX_WRITE_BATCH_SIZE};
use crate::compatibility::driver::{DriverProperties, LoginRetry};
use crate::failure::{Failure, RequestKind};
use crate::fair_pool::Account;
use crate::worker::{FrontWorker, SharedState, generate_random_bytes};
use bson::raw::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr};
use bson::{DateTime, rawdoc};
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::User;
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use hearthdb_protocol::worker::Context;
use std::sync::Arc;

/// The wire version of MongoDB 7.0.
const MAX_WIRE_VERSION: i32 = 21;
const MAX_APPLICATION_NAME_BYTES: usize = 128;
const MAX_SASL_PAYLOAD_BYTES: usize = 2048;

/// A login in progress.
pub struct Conversation {
    pub user: Arc<User>,
    /// `None` once the proof is verified and only the client's final, empty message is outstanding.
    challenge: Option<Challenge>,
    skips_empty_exchange: bool,
}

struct SaslStart {
    message: ClientFirstMessage,
    skips_empty_exchange: bool,
}

impl SaslStart {
    fn parse(command: &RawDocument) -> Result<Self, CommandError> {
        let arguments = Arguments(command);
        let mechanism: &str = arguments.get_required("mechanism")?;
        if mechanism != MECHANISM {
            let message = format!("the mechanism '{mechanism:.100}' is not supported; use {MECHANISM}");
            return Err(CommandError::new(ErrorCode::MechanismUnavailable, message));
        }
        let payload: &[u8] = arguments.get_required("payload")?;
        let message = Some(payload).filter(|payload| payload.len() <= MAX_SASL_PAYLOAD_BYTES);
        let options = command.get_document("options");
        Ok(Self {
            message: message.and_then(ClientFirstMessage::parse).ok_or_else(build_authentication_error)?,
            skips_empty_exchange: options.and_then(|options| options.get_bool("skipEmptyExchange")).unwrap_or(false),
        })
    }
}

fn build_authentication_error() -> CommandError {
    CommandError::new(ErrorCode::AuthenticationFailed, "Authentication failed.")
}

/// Records a temporary refusal, and returns its error.
///
/// The driver reports this error as that of its request, which may be the retry of an applied write or commit.
fn refuse_login(shared: &SharedState, now: Instant, driver: DriverProperties, cause: &str) -> Failure {
    *shared.login_refusal_time.lock() = Some(now);
    match driver.login_retry {
        LoginRetry::Safe => Failure::for_lost_reply(RequestKind::RetryableWrite, cause),
        LoginRetry::UnsafeByLabel => Failure::for_lost_reply(RequestKind::Write, cause),
        // A commit with this code has an unknown result too, and no write is retried.
        LoginRetry::UnsafeByCode => {
            Failure::new(ErrorCode::MaxTimeMSExpired, Failure::for_lost_reply(RequestKind::Write, cause).error.message)
        }
    }
}

fn build_sasl_reply(payload: &str, is_done: bool) -> RawDocumentBuf {
    rawdoc! { "conversationId": 1, "done": is_done, "payload": build_binary(payload) }
}

impl FrontWorker {
    /// Returns the fields that every reply to `hello` has.
    pub(super) fn build_hello_fields(
        &self,
        context: &dyn Context,
        connection_id: i32,
        is_legacy_command: bool,
        version: Option<TopologyVersion>,
    ) -> RawDocumentBuf {
        let mut reply = rawdoc! {
            "helloOk": true,
            "maxBsonObjectSize": self.get_max_document_bytes(),
            "maxMessageSizeBytes": MAX_MESSAGE_BYTES as i32,
            "maxWriteBatchSize": MAX_WRITE_BATCH_SIZE as i32,
            "localTime": DateTime::from_millis(context.get_unix_time_ms()),
            "logicalSessionTimeoutMinutes": SESSION_TIMEOUT_MINUTES as i32,
            "connectionId": connection_id,
            "minWireVersion": 0,
            "maxWireVersion": MAX_WIRE_VERSION,
        };
        let options = &self.shared.settings.options;
        match options.replica_set.as_deref().zip(options.replica_set_address.as_deref()) {
            None => reply.append(cstr!("msg"), "isdbgrid"),
            Some((name, address)) => {
                let member = rawdoc! {
                    "setName": name, "setVersion": 1, "hosts": [address], "primary": address, "me": address, "secondary": false,
                    "lastWrite": { "lastWriteDate": DateTime::from_millis(context.get_unix_time_ms()) },
                };
                member.iter().flatten().for_each(|(name, value)| reply.append(name, value));
            }
        }
        reply.append(if is_legacy_command { cstr!("ismaster") } else { cstr!("isWritablePrimary") }, true);
        if let Some(version) = version {
            reply.append(cstr!("topologyVersion"), version.build_document());
        }
        reply
    }

    pub(crate) fn run_hello(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        command: &Command<'_>,
    ) -> ReplyFields {
        let connection_id = self.find_connection(request).map_or(0, |connection| connection.number);
        let mut reply =
            self.build_hello_fields(context, connection_id, command.name != "hello", self.find_topology_version());
        if command.body.get_str("saslSupportedMechs").is_ok() {
            reply.append(cstr!("saslSupportedMechs"), RawArrayBuf::from_iter([MECHANISM]));
        }
        let application = command.body.get_document("client").and_then(|client| client.get_document("application"));
        if let Ok(name) = application.and_then(|application| application.get_str("name"))
            && let Some(connection) = self.find_connection(request).filter(|_| name.len() <= MAX_APPLICATION_NAME_BYTES)
        {
            connection.application_name = Some(name.into());
        }
        if let Some(driver) = DriverProperties::from_handshake(&command.body)
            && let Some(connection) = self.find_connection(request)
        {
            connection.driver = driver;
        }
        // `hello` never waits. If the user is not cached the field is omitted, and the driver sends `saslStart`.
        if let Ok(Ok(start)) = command.body.get_document("speculativeAuthenticate").map(SaslStart::parse)
            && let Some(user) = self.directory.get_cached_user(&start.message.user_name)
        {
            reply.append(cstr!("speculativeAuthenticate"), self.start_conversation(context, request, &start, user));
        }
        Ok(reply)
    }

    pub(crate) fn get_max_document_bytes(&self) -> i32 {
        self.shared.settings.limits.max_document_bytes.min(MAX_MESSAGE_BYTES) as i32
    }

    pub(crate) fn run_sasl_start(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        command: &Command<'_>,
    ) -> Result<(), Failure> {
        let start = SaslStart::parse(&command.body)?;
        let user_name = start.message.user_name.clone();
        let send_challenge = move |worker: &mut Self, context: &mut dyn Context, result| match result {
            Ok(Some(user)) => {
                let reply = worker.start_conversation(context, &request, &start, user);
                worker.send_success(context, &request, reply);
            }
            Ok(None) => {
                let failure = Failure::from(build_authentication_error());
                worker.send_failure(context, &request, failure)
            }
            Err(CommandError { message, .. }) => {
                let failure = refuse_login(&worker.shared, worker.now, request.driver, &message);
                worker.send_failure(context, &request, failure)
            }
        };
        match self.directory.get_cached_user(&user_name) {
            Some(user) => send_challenge(self, context, Ok(Some(user))),
            None => self.continuations.await_directory_event(self.directory.resolve_user(&user_name), send_challenge),
        }
        Ok(())
    }

    fn start_conversation(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        start: &SaslStart,
        user: Arc<User>,
    ) -> RawDocumentBuf {
        let (challenge, payload) =
            start.message.create_challenge(&user.verifier, &generate_random_bytes::<24>(context));
        if let Some(connection) = self.find_connection(request) {
            let skips_empty_exchange = start.skips_empty_exchange;
            connection.conversation =
                Some(Box::new(Conversation { user, challenge: Some(challenge), skips_empty_exchange }));
        }
        build_sasl_reply(&payload, false)
    }

    /// A login succeeds without the revocation proof, because a failed one makes the driver drop its pool. It gives
    /// access to nothing until the proof returns.
    pub(crate) fn run_sasl_continue(
        &mut self,
        request: &ClientRequest,
        command: &Command<'_>,
    ) -> Result<RawDocumentBuf, Failure> {
        let (now, login_pool, shared) = (self.now, self.logins.clone(), self.shared.clone());
        let has_proof = self.directory.has_revocation_proof(now);
        let connection = self.find_connection(request).ok_or_else(build_authentication_error)?;
        let mut conversation = connection.conversation.take().ok_or_else(build_authentication_error)?;
        let mut payload = String::new();
        if let Some(challenge) = conversation.challenge.take() {
            let response = Arguments(&command.body).get_required("payload")?;
            payload =
                challenge.verify_response(&conversation.user.verifier, response).ok_or_else(|| match has_proof {
                    true => build_authentication_error().into(),
                    // The password may have changed.
                    false => refuse_login(&shared, now, request.driver, crate::worker::MISSING_PROOF_CAUSE),
                })?;
            if !conversation.skips_empty_exchange {
                connection.conversation = Some(conversation);
                return Ok(build_sasl_reply(&payload, false));
            }
        }
        (connection.login, connection.login_charge) = (Login::None, None);
        let charge = login_pool.try_reserve(now, Account::User(conversation.user.id), 1).ok_or_else(|| {
            let message = format!("the user has reached its share of max_connections of {}", login_pool.get_limit());
            let failure = refuse_login(&shared, now, request.driver, &message);
            match request.driver.is_sequential {
                // `hearthdb-client` waits for a connection at this code, and takes the unknown outcome from the label.
                true => Failure { error: CommandError::new(ErrorCode::ExceededMemoryLimit, message), ..failure },
                false => failure,
            }
        })?;
        (connection.login, connection.login_charge) = (Login::Active(conversation.user), Some(charge));
        Ok(build_sasl_reply(&payload, true))
    }

    pub(crate) fn run_logout(&mut self, _: &mut dyn Context, request: &ClientRequest, _: &Command<'_>) -> ReplyFields {
        if let Some(connection) = self.find_connection(request) {
            (connection.login, connection.login_charge) = (Login::None, None);
        }
        Ok(RawDocumentBuf::new())
    }
}
