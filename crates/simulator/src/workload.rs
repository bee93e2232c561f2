//! Clients that run transactions, retryable writes and reads, retry as drivers do, and record their attempts.

mod expiry;
mod late_retry;
mod split_transaction;

use crate::driver::{DATABASE_LOST, Driver, Failure};
use crate::history::{Attempt, Exposure, Key, Lists, Operation, Outcome, Predicate, Value};
use crate::network::{MILLISECOND, SECOND};
use bson::{Bson, Document, Uuid, doc};

pub use expiry::EXPIRING_COLLECTION;

pub const COLLECTION: &str = "lists";
/// Clients use a window of this many keys, which slides, so that inserts into scanned ranges never end.
const KEY_WINDOW: u64 = 5;
const APPENDS_PER_KEY: Value = 6;
/// The share of transactions of which one statement reaches another front.
const SPLIT_PROBABILITY: f64 = 0.04;
const MAX_RESEND_COUNT: u32 = 8;
/// The failures that faults may cause. Any other code is a bug.
const EXPECTED_CODES: &[i32] = &[6, 43, 91, 112, 133, 251, 462, 11601, 14031];
/// The response to the commit of a transaction without writes that no front remembers. The checker takes it for an
/// abort.
const UNRECORDED_COMMIT: i32 = 50940;
/// The reply to a successful abort, after which PyMongo discards a session whose claims have no majority.
const DISCARDED_SESSION: i32 = 189;

/// The shape of one seed's load.
#[derive(Clone, Copy)]
pub struct Profile {
    pub max_idle_time: u64,
    pub max_think_time: u64,
    pub max_padding_bytes: u64,
    /// The share of transactions that use the collection with a TTL index.
    pub expiry_probability: f64,
    /// The share of writes and commits that are sent again much later, from a session that is not used otherwise.
    pub late_retry_probability: f64,
}

pub struct Client {
    driver: Driver,
    profile: Profile,
    database: String,
    session_id: Document,
    transaction_number: i64,
    /// The session fields of the next command.
    fields: Document,
    recovery_token: Option<Bson>,
    /// Whether the last transaction that reached its commit has no writes.
    is_commit_read_only: bool,
}

pub fn parse_lists<'a>(documents: impl IntoIterator<Item = &'a Bson>, lists: &mut Lists) {
    for document in documents.into_iter().map(|item| item.as_document().unwrap()) {
        let values: Vec<_> =
            document.get_array("values").unwrap().iter().map(|value| value.as_i64().unwrap()).collect();
        assert_eq!(document.get_i32("length").unwrap() as usize, values.len(), "torn document: {document}");
        assert!(lists.insert(document.get_i64("_id").unwrap(), values).is_none(), "repeated document: {document}");
    }
}

fn draw_session_id(driver: &Driver) -> Document {
    doc! {"id": Uuid::from_bytes(driver.simulation.draw_bytes())}
}

impl Client {
    pub fn new(mut driver: Driver, profile: Profile) -> Self {
        driver.socket_timeout = driver.simulation.choose_value(&[400 * MILLISECOND, 2 * SECOND, 10 * SECOND]);
        driver.needs_early_conflicts = driver.simulation.draw_bool(0.5);
        let (database, session_id) = (String::new(), draw_session_id(&driver));
        Self {
            driver,
            profile,
            database,
            session_id,
            transaction_number: 0,
            fields: doc! {},
            recovery_token: None,
            is_commit_read_only: false,
        }
    }

    /// Uses one of the databases `names` at a time.
    pub async fn run_until(mut self, names: Vec<String>, end_time: u64) {
        let simulation = self.driver.simulation.clone();
        let mut is_retry = false;
        while simulation.get_time() < end_time {
            if !is_retry {
                simulation.sleep_up_to(self.profile.max_idle_time).await;
                if self.database.is_empty() || simulation.draw_bool(0.1) {
                    self.database.clone_from(&names[simulation.draw_number(0..names.len() as u64) as usize]);
                }
            }
            let (start_time, mut operations) = (simulation.get_time(), Vec::new());
            self.fields = doc! {"lsid": &self.session_id};
            let kind = if is_retry { u64::MAX } else { simulation.draw_number(0..10) };
            let (is_single_write, mut has_commit_request) = (kind < 2, false);
            let outcome = match kind {
                _ if is_single_write => self.run_retryable_write(&mut operations).await,
                2 | 3 => self
                    .read_lists(self.draw_key(), &mut operations)
                    .await
                    .map_or(Outcome::Aborted, |()| Outcome::Committed),
                _ => {
                    let commit_outcome = self.run_transaction(&mut operations).await;
                    has_commit_request = commit_outcome.is_some();
                    commit_outcome.unwrap_or(Outcome::Aborted)
                }
            };
            is_retry = outcome == Outcome::Aborted && simulation.draw_bool(0.6);
            self.record_attempt(Attempt {
                start_time,
                end_time: simulation.get_time(),
                operations,
                outcome,
                is_single_write,
                has_commit_request,
            });
        }
    }

    fn record_attempt(&self, attempt: Attempt) {
        let simulation = &self.driver.simulation;
        simulation.count_event(format!("{:?}", attempt.outcome));
        simulation.history.borrow_mut().databases.get_mut(&self.database).unwrap().attempts.push(attempt);
    }

    fn allocate_value(&self) -> Value {
        let mut history = self.driver.simulation.history.borrow_mut();
        let database = history.databases.get_mut(&self.database).unwrap();
        database.last_value += 1;
        database.last_value
    }

    async fn send_command(&mut self, mut command: Document) -> Result<Document, Failure> {
        let is_admin = command.contains_key("commitTransaction") || command.contains_key("abortTransaction");
        command.extend(self.fields.clone());
        command
            .extend(self.recovery_token.clone().filter(|_| is_admin).map(|token| ("recoveryToken".to_owned(), token)));
        self.fields.remove("startTransaction");
        let result = self.driver.run_command(if is_admin { "admin" } else { &self.database }, &command).await;
        match &result {
            Ok(reply) => self.recovery_token = reply.get("recoveryToken").cloned().or(self.recovery_token.take()),
            Err(failure) => {
                let is_expected = |code| match code {
                    UNRECORDED_COMMIT => {
                        command.contains_key("commitTransaction")
                            && self.is_commit_read_only
                            && failure.has_label("TransientTransactionError")
                    }
                    DISCARDED_SESSION => command.contains_key("abortTransaction"),
                    _ => self.is_error_expected(code) || self.is_expiry_disputed(failure),
                };
                assert!(failure.get_code().is_none_or(is_expected), "unexpected {failure:?}");
                if self.driver.simulation.draw_bool(0.1) {
                    self.driver.close_connection();
                }
            }
        }
        result
    }

    fn is_error_expected(&self, code: i32) -> bool {
        let history = self.driver.simulation.history.borrow();
        EXPECTED_CODES.contains(&code)
            || (code == DATABASE_LOST && history.determine_exposure(&self.database) == Exposure::AllCommits)
    }

    fn draw_key(&self) -> Key {
        let simulation = &self.driver.simulation;
        simulation.history.borrow().databases[&self.database].last_value / APPENDS_PER_KEY
            + simulation.draw_number(0..KEY_WINDOW) as Key
    }

    /// Records an append, and returns its command: a blind update, or one that also returns the new list.
    fn build_append(&self, operations: &mut Vec<Operation>) -> Document {
        let (simulation, key, value) = (&self.driver.simulation, self.draw_key(), self.allocate_value());
        operations.push(Operation::Append(key, value));
        let padding = "x".repeat(simulation.draw_number(0..self.profile.max_padding_bytes) as usize);
        let update = doc! {"$push": {"values": value}, "$inc": {"length": 1}, "$set": {"key": key, "padding": padding}};
        if simulation.draw_bool(0.8) {
            return doc! {"update": COLLECTION, "updates": [{"q": {"_id": key}, "upsert": true, "u": update}]};
        }
        doc! {
            "findAndModify": COLLECTION, "query": {"_id": key}, "upsert": true, "new": true, "fields": {"padding": 0},
            "update": update,
        }
    }

    async fn read_lists(&mut self, first_key: Key, operations: &mut Vec<Operation>) -> Result<(), Failure> {
        let simulation = &self.driver.simulation;
        let mut predicate = Predicate::for_key(first_key);
        let mut command = doc! {"find": COLLECTION, "filter": {"_id": first_key}, "projection": {"padding": 0}};
        if simulation.draw_bool(0.5) {
            (predicate.first_key, predicate.last_key) =
                (first_key - 1, first_key + simulation.draw_number(0..4) as Key);
            let range = doc! {"$gte": predicate.first_key, "$lte": predicate.last_key};
            predicate.min_length = simulation.choose_value(&[1, 1, 2, 3]);
            // The primary key, or a secondary index.
            let field = simulation.choose_value(&["_id", "key"]);
            command.insert("filter", doc! {field: range, "length": {"$gte": predicate.min_length as i32}});
            command.insert("sort", doc! {field: simulation.choose_value(&[1, -1])});
            command.insert("batchSize", simulation.choose_value(&[1, 100, 100, 100]));
        }
        let (mut lists, mut batch_name) = (Lists::new(), "firstBatch");
        loop {
            let reply = self.send_command(command).await?;
            let cursor = reply.get_document("cursor").unwrap();
            parse_lists(cursor.get_array(batch_name).unwrap(), &mut lists);
            match cursor.get_i64("id").unwrap() {
                0 => break,
                id => {
                    (command, batch_name) =
                        (doc! {"getMore": id, "collection": COLLECTION, "batchSize": 2}, "nextBatch")
                }
            }
        }
        operations.push(Operation::Read(predicate, lists));
        Ok(())
    }

    async fn run_retryable_write(&mut self, operations: &mut Vec<Operation>) -> Outcome {
        self.transaction_number += 1;
        self.fields.insert("txnNumber", self.transaction_number);
        let (start_time, command) = (self.driver.simulation.get_time(), self.build_append(operations));
        let (outcome, reply) = self.send_until_decided(&command).await;
        operations.extend(reply.as_ref().and_then(parse_modified_list));
        self.plan_late_retry(command, start_time, outcome, operations);
        outcome
    }

    /// Returns `None` if it sends no commit.
    async fn run_transaction(&mut self, operations: &mut Vec<Operation>) -> Option<Outcome> {
        let simulation = self.driver.simulation.clone();
        (self.transaction_number, self.recovery_token) = (self.transaction_number + 1, None);
        self.fields.extend(doc! {"txnNumber": self.transaction_number, "autocommit": false, "startTransaction": true});
        let start_time = simulation.get_time();
        let inserted_key = match self.run_statements(operations).await {
            Ok(inserted_key) if simulation.draw_bool(0.95) => inserted_key,
            _ => {
                if simulation.draw_bool(0.7) {
                    // Drivers ignore the result.
                    let _ = self.send_command(doc! {"abortTransaction": 1}).await;
                }
                return None;
            }
        };
        self.is_commit_read_only = !operations.iter().any(|operation| matches!(operation, Operation::Append(..)));
        let is_split = simulation.draw_bool(SPLIT_PROBABILITY) && self.divert_statement(self.draw_key()).await;
        let command = doc! {"commitTransaction": 1};
        let outcome = self.send_until_decided(&command).await.0;
        if is_split {
            simulation.count_event("SplitTransaction");
            assert_ne!(
                outcome,
                Outcome::Committed,
                "a transaction has committed after another front answered a statement"
            );
        }
        if outcome == Outcome::Committed {
            simulation
                .history
                .borrow_mut()
                .databases
                .get_mut(&self.database)
                .unwrap()
                .expiring_keys
                .extend(inserted_key);
        }
        self.plan_late_retry(command, start_time, outcome, operations);
        Some(outcome)
    }

    /// Returns the expiring key that the transaction inserts.
    async fn run_statements(&mut self, operations: &mut Vec<Operation>) -> Result<Option<Key>, Failure> {
        let simulation = self.driver.simulation.clone();
        let expiring_keys = simulation.draw_bool(self.profile.expiry_probability).then(|| self.list_recent_keys());
        if let Some(keys) = expiring_keys.as_ref().filter(|_| simulation.draw_bool(0.7)) {
            self.read_expiring_keys(keys, operations).await?;
            self.wait_for_think_time().await;
        }
        let mut has_append = false;
        for _ in 0..simulation.draw_number(1..5) {
            if simulation.draw_bool(0.5) {
                self.read_lists(self.draw_key(), operations).await?;
            } else {
                let command = self.build_append(operations);
                operations.extend(parse_modified_list(&self.send_command(command).await?));
                has_append = true;
            }
            self.wait_for_think_time().await;
        }
        // Only a permanent append shows afterwards whether a transaction with an unknown outcome was applied.
        let Some(keys) = expiring_keys.filter(|_| has_append) else { return Ok(None) };
        let key = keys.get(simulation.draw_number(0..keys.len() as u64 + 1) as usize);
        self.write_expiring_key(key.copied(), operations).await
    }

    async fn wait_for_think_time(&self) {
        let simulation = &self.driver.simulation;
        simulation.sleep_up_to(if simulation.draw_bool(0.01) { 2 * SECOND } else { self.profile.max_think_time }).await;
    }

    /// Resends a commit or a retryable write, through any front, while its outcome is unknown.
    async fn send_until_decided(&mut self, command: &Document) -> (Outcome, Option<Document>) {
        let mut outcome = Outcome::Aborted;
        for _ in 0..MAX_RESEND_COUNT {
            match self.send_command(command.clone()).await {
                Ok(reply) => return (Outcome::Committed, Some(reply)),
                Err(failure) if failure.has_label("TransientTransactionError") => return (Outcome::Aborted, None),
                Err(failure) if failure.is_indeterminate() => outcome = Outcome::Unknown,
                Err(_) if outcome == Outcome::Aborted => break,
                Err(_) => self.driver.simulation.sleep_up_to(500 * MILLISECOND).await,
            }
            self.driver.close_connection();
        }
        (outcome, None)
    }
}

/// Returns the read that a `findAndModify` reply amounts to.
fn parse_modified_list(reply: &Document) -> Option<Operation> {
    let mut lists = Lists::new();
    parse_lists(reply.get("value").filter(|value| **value != Bson::Null), &mut lists);
    let key = *lists.keys().next()?;
    Some(Operation::Read(Predicate::for_key(key), lists))
}
