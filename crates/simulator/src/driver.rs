//! A client's authenticated connection to one front at a time.

use crate::executor::Simulation;
use crate::layout::PASSWORD;
use crate::network::{MILLISECOND, NodeIndex, SECOND, WorkerEvent};
use bson::{Bson, Document, RawDocument, RawDocumentBuf, rawdoc};
use hearthdb_client::scram::ScramClient;
use hearthdb_client::{Credentials, wire};
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::ConnectionId;
use std::fmt;
use std::rc::Rc;

/// Once the faults have ended, the cluster must do anything that it is queried within this time.
pub const RECOVERY_TIMEOUT: u64 = 120 * SECOND;

/// The error of a database that only the lost nodes of a quorum override held.
pub const DATABASE_LOST: i32 = 96;
const UNAUTHORIZED: i32 = 13;
const REVOCATION_MESSAGE: &str = "the credential of this connection has been revoked";
pub const REAUTHENTICATION_REQUIRED: i32 = 391;

pub enum Failure {
    /// No connection could be authenticated, so the command has not run.
    NotSent,
    /// The connection was lost or timed out after the command was sent.
    NoReply,
    Reply(Document),
}

impl fmt::Debug for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotSent => formatter.write_str("no connection"),
            Self::NoReply => formatter.write_str("no reply"),
            Self::Reply(reply) => {
                let [code, message, labels] =
                    ["code", "errmsg", "errorLabels"].map(|field| reply.get(field).unwrap_or(&Bson::Null));
                write!(formatter, "error {code} {message} labels={labels}")
            }
        }
    }
}

impl Failure {
    pub fn get_code(&self) -> Option<i32> {
        let Self::Reply(reply) = self else { return None };
        reply.get_i32("code").ok()
    }

    pub fn has_label(&self, label: &str) -> bool {
        let Self::Reply(reply) = self else { return false };
        reply.get_array("errorLabels").is_ok_and(|labels| labels.iter().any(|item| item.as_str() == Some(label)))
    }

    /// Returns whether a fault may cause this failure, and no front can still start the command.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::NotSent) || matches!(self.get_code(), Some(6 | 50 | 91 | 133 | 262 | 462 | 11601 | 14031))
    }

    /// Returns whether the documented meaning of this failure allows the command to take effect.
    pub fn is_indeterminate(&self) -> bool {
        matches!(self, Self::NoReply) || matches!(self.get_code(), Some(6 | 50 | 262 | 11601))
    }
}

pub fn get_integer(document: &Document, field: &str) -> Option<i64> {
    document.get(field).and_then(|value| value.as_i64().or(value.as_i32().map(i64::from)))
}

pub fn list_documents<'a>(document: &'a Document, field: &str) -> impl Iterator<Item = &'a Document> + use<'a> {
    document.get_array(field).into_iter().flatten().filter_map(|item| item.as_document())
}

pub struct Driver {
    pub simulation: Rc<Simulation>,
    pub socket_timeout: u64,
    pub fronts: Vec<NodeIndex>,
    /// Tells the front that the client resends a command after `REAUTHENTICATION_REQUIRED`.
    pub resends_commands: bool,
    /// Names a library that gets its conflicts at the statement.
    pub needs_early_conflicts: bool,
    credentials: Credentials,
    connection: Option<ConnectionId>,
    last_front: Option<NodeIndex>,
}

impl Driver {
    pub fn new(simulation: &Rc<Simulation>, region: &str, user: &str) -> Self {
        let fronts = simulation
            .get_world()
            .find_nodes(|node| node.descriptor.role == NodeRole::Front && node.descriptor.region == region);
        Self {
            simulation: simulation.clone(),
            socket_timeout: 20 * SECOND,
            fronts,
            resends_commands: false,
            needs_early_conflicts: false,
            credentials: Credentials { user: user.into(), password: PASSWORD.into() },
            connection: None,
            last_front: None,
        }
    }

    /// Returns a driver with the same settings and no connection.
    pub fn clone_settings(&self) -> Self {
        let (simulation, fronts, credentials) =
            (self.simulation.clone(), self.fronts.clone(), self.credentials.clone());
        Self { simulation, fronts, credentials, connection: None, ..*self }
    }

    /// Returns the front of the latest connection.
    pub fn get_front(&self) -> Option<NodeIndex> {
        self.last_front
    }

    /// Makes the next command choose a front again.
    pub fn close_connection(&mut self) {
        if let Some(id) = self.connection.take() {
            let mut world = self.simulation.get_world();
            world.send_client_event(id, WorkerEvent::ClientDisconnected(id));
            world.connections.remove(&id);
        }
    }

    pub async fn run_command(&mut self, database: &str, command: &Document) -> Result<Document, Failure> {
        if self.connection.is_none() && self.connect_to_front().await.is_none() {
            self.close_connection();
            self.simulation.sleep_up_to(200 * MILLISECOND).await;
            return Err(Failure::NotSent);
        }
        tracing::debug!(database, "request {:.400}", command.to_string());
        let Some(reply) = self.exchange_message(database, &RawDocumentBuf::try_from(command).unwrap()).await else {
            tracing::debug!("no reply");
            self.close_connection();
            return Err(Failure::NoReply);
        };
        let reply = Document::try_from(reply).expect("a reply is valid BSON");
        tracing::debug!("reply {:.600}", reply.to_string());
        assert!(!reply.contains_key("writeErrors"), "unexpected write error: {reply}");
        if reply.get_f64("ok").is_ok_and(|ok| ok == 1.0) {
            return Ok(reply);
        }
        self.simulation.count_event(format!("Error{}", reply.get_i32("code").expect("an error has a code")));
        // A front whose directory followed a lost history of the catalog closes its connections, whoever their user is.
        let has_catalog_loss = self.simulation.history.borrow().may_have_lost_catalog_commit(0);
        let is_revoked = reply.get_str("errmsg").is_ok_and(|message| message == REVOCATION_MESSAGE);
        if has_catalog_loss && is_revoked && reply.get_i32("code").is_ok_and(|code| code == UNAUTHORIZED) {
            self.close_connection();
            return Err(Failure::NotSent);
        }
        Err(Failure::Reply(reply))
    }

    /// Repeats an idempotent command until `is_expected` accepts its reply. Panics after `RECOVERY_TIMEOUT`.
    pub async fn run_until(
        &mut self,
        database: &str,
        command: &Document,
        is_expected: impl Fn(&Document) -> bool,
    ) -> Document {
        let deadline = self.simulation.get_time() + RECOVERY_TIMEOUT;
        loop {
            let last_result = match self.run_command(database, command).await {
                Ok(reply) if is_expected(&reply) => return reply,
                Ok(reply) | Err(Failure::Reply(reply)) => reply.to_string(),
                Err(failure) => format!("{failure:?}"),
            };
            assert!(self.simulation.get_time() < deadline, "no recovery: command={command} result={last_result}");
            self.simulation.sleep_for(300 * MILLISECOND).await;
        }
    }

    /// Repeats an idempotent command while it fails transiently. Panics after `RECOVERY_TIMEOUT`.
    pub async fn run_until_decided(&mut self, database: &str, command: &Document) -> Result<Document, Failure> {
        let deadline = self.simulation.get_time() + RECOVERY_TIMEOUT;
        loop {
            match self.run_command(database, command).await {
                Err(failure) if failure.is_transient() || matches!(failure, Failure::NoReply) => {
                    assert!(
                        self.simulation.get_time() < deadline,
                        "no recovery: {command} on {database} fails with {failure:?}"
                    );
                }
                result => return result,
            }
            self.simulation.sleep_for(300 * MILLISECOND).await;
        }
    }

    async fn connect_to_front(&mut self) -> Option<()> {
        let front = self.simulation.choose_value(&self.fronts);
        self.last_front = Some(front);
        self.connection = self.simulation.get_world().open_connection(front, self.simulation.get_current_task());
        if self.resends_commands || self.needs_early_conflicts {
            let name = if self.resends_commands { "hearthdb-client" } else { "PyMongo|Motor" };
            let hello = rawdoc! {"hello": 1, "client": {"driver": {"name": name, "version": "0.1"}}};
            self.exchange_message("admin", &hello).await?;
        }
        let mut scram = ScramClient::new(&self.credentials, self.simulation.draw_number(0..u64::MAX).to_string());
        let reply = self.exchange_message("admin", &scram.build_start_command()).await?;
        let command = {
            let mut key_caches = self.simulation.key_caches.borrow_mut();
            scram.handle_start_reply(&reply, key_caches.entry(self.credentials.user.clone()).or_default()).ok()?
        };
        scram.verify_final_reply(&self.exchange_message("admin", &command).await?).ok()
    }

    async fn exchange_message(&self, database: &str, command: &RawDocument) -> Option<RawDocumentBuf> {
        let (id, mut request) = (self.connection?, Vec::new());
        wire::encode_request(&mut request, 1, &[command, &rawdoc! {"$db": database}]);
        self.simulation.get_world().send_client_event(id, WorkerEvent::ClientData(id, request));
        let reply = self.simulation.wait_until(self.socket_timeout, |world| {
            let Some(connection) = world.connections.get_mut(&id) else { return Some(None) };
            let body = wire::decode_reply(&connection.received).expect("a reply is well formed")?.body.to_owned();
            connection.received.clear();
            Some(Some(body))
        });
        reply.await.flatten()
    }
}
