//! Lists and kills the operations of clients.

use crate::scheduler::TaskStatus;
use crate::serving::{ServingCopy, Transaction};
use crate::state::database::Database;
use crate::task::Cancellation;
use bytes::Bytes;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_document::{Document, ErrorCode, Value};
use hearthdb_protocol::activity::{OperationReport, OperationState, TransactionReport};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::data::{DataOperation, DataResponse, TransactionId};
use hearthdb_protocol::service::Caller;
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_REPORT_LENGTH: usize = 1000;
const MAX_NAME_BYTES: usize = 255;
/// An operation's id is the term followed by this many bits of its serial number.
const SERIAL_BITS: u32 = 40;
/// Longer than a front resends one request without a response in between.
const KILLED_REQUEST_RETENTION: Duration = Duration::from_secs(10);

/// The requests whose resends must not run, with the time of their latest response.
#[derive(Default)]
pub(crate) struct KilledRequests(BTreeMap<Caller, Instant>);

impl KilledRequests {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_request(&self, caller: Caller) -> bool {
        self.0.contains_key(&caller)
    }

    /// Returns the request's response.
    pub fn add_request(&mut self, caller: Caller, now: Instant) -> DataResponse {
        self.0.insert(caller, now);
        let message = "the operation was interrupted by killOp".to_owned();
        DataResponse::Rejected { code: ErrorCode::Interrupted.get_number(), message }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|_, responded_at| now - *responded_at < KILLED_REQUEST_RETENTION);
    }
}

pub(crate) struct KillRequest {
    pub caller: Caller,
    pub id: u64,
    /// If set, only this user's operation is killed.
    pub user: Option<UserId>,
    /// The operation's database, once it is certain to end without effect.
    pub killed_in: Option<DatabaseId>,
}

/// A client's request that the scheduler keeps, or an open transaction without one.
struct Operation<'a> {
    id: u64,
    copy: &'a ServingCopy,
    user: UserId,
    origin: &'a Bytes,
    started_at: Instant,
    status: Option<TaskStatus<'a>>,
    transaction: Option<(TransactionId, &'a Transaction)>,
}

fn build_operation_id(term: u64, serial: u64) -> u64 {
    (term << SERIAL_BITS | (serial % (1 << SERIAL_BITS))) & i64::MAX as u64
}

fn decode_name(name: &[u8]) -> String {
    String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]).into_owned()
}

impl Operation<'_> {
    fn build_report(self, now: Instant) -> OperationReport {
        let mut report = OperationReport {
            id: self.id,
            database_name: self.copy.get_name().to_owned(),
            origin: self.origin.clone(),
            command_name: String::new(),
            collection_name: String::new(),
            command_shape: String::new(),
            transaction: self.transaction.map(|(id, open)| TransactionReport {
                number: id.number,
                open_us: (now - open.started_at).as_micros() as u64,
            }),
            state: OperationState::Idle,
            duration_us: (now - self.started_at).as_micros() as u64,
            memory_bytes: self.transaction.map_or(0, |(_, open)| open.memory.get_amount()) as u64,
            plan_summary: None,
        };
        let Some(status) = self.status else { return report };
        (report.state, report.plan_summary) = (status.state, status.plan_summary);
        report.memory_bytes += status.memory_bytes as u64;
        let Some(statement) = status.task.get_data_operation().and_then(DataOperation::get_statement) else {
            report.command_name = "commitTransaction".to_owned();
            return report;
        };
        let command = Document::new(&statement.command);
        if let Some((name, argument)) = command.iter().next() {
            report.command_name = decode_name(name);
            if let (Value::String(name), _) | (_, Value::String(name)) = (argument, command.get("collection")) {
                report.collection_name = decode_name(name);
            }
        }
        report.command_shape = hearthdb_query::format_command_shape(&statement.command);
        report
    }
}

/// Returns the oldest operations of `databases`.
pub(crate) fn list_operations<'a>(
    databases: impl Iterator<Item = &'a Database>,
    user: Option<UserId>,
    includes_idle: bool,
    max_count: u32,
    term: u64,
    now: Instant,
) -> Vec<OperationReport> {
    let mut operations: Vec<_> =
        databases.flat_map(|database| database.collect_operations(user, includes_idle, term)).collect();
    operations.sort_unstable_by_key(|operation| (operation.started_at, operation.id));
    operations.truncate(MAX_REPORT_LENGTH.min(max_count as usize));
    operations.into_iter().map(|operation| operation.build_report(now)).collect()
}

impl Database {
    /// Kills the operations that `requests` name, and returns the number of operations that it has examined.
    /// `requests` must be sorted by id.
    pub fn kill_operations(
        &mut self,
        requests: &mut [KillRequest],
        database: DatabaseId,
        term: u64,
        now: Instant,
    ) -> usize {
        let operations = self.collect_operations(None, true, term);
        let (operation_count, mut tasks, mut transactions) = (operations.len(), Vec::new(), Vec::new());
        for operation in operations {
            let first_index = requests.partition_point(|request| request.id < operation.id);
            let matching = requests[first_index..].iter_mut().take_while(|request| request.id == operation.id);
            for request in matching.filter(|request| request.user.is_none_or(|user| user == operation.user)) {
                match operation.status.as_ref().map(|status| status.task) {
                    // Until a write has looked for its outcome record, it may be the retry of one that has committed.
                    Some(task)
                        if matches!(task.get_data_operation(), Some(DataOperation::Write { .. }))
                            && !task.progress.has_executed =>
                    {
                        continue;
                    }
                    Some(task) => tasks.push(task.progress.id),
                    None => transactions.extend(operation.transaction.map(|(id, open)| (id, open.handle))),
                }
                request.killed_in = Some(database);
            }
        }
        tasks.into_iter().for_each(|task| self.scheduler.cancel_task(task, Cancellation::Killed, now));
        for (id, handle) in transactions {
            self.copy.as_mut().expect("the operation has a copy").close_transaction(id, handle);
        }
        operation_count
    }

    fn collect_operations(&self, user: Option<UserId>, includes_idle: bool, term: u64) -> Vec<Operation<'_>> {
        let Some(copy) = self.get_copy() else { return Vec::new() };
        let describe_task = |status| -> Option<Operation<'_>> {
            let TaskStatus { task, .. } = status;
            let operation = task.get_data_operation()?;
            let transaction = copy.find_transaction_of(operation);
            let (user, origin) = match operation.get_statement() {
                Some(statement) if statement.origin.is_empty() => {
                    (statement.user, transaction.map_or(&statement.origin, |(_, open)| &open.origin))
                }
                Some(statement) => (statement.user, &statement.origin),
                None if matches!(operation, DataOperation::Commit { .. }) => {
                    transaction.map(|(_, open)| (open.user, &open.origin))?
                }
                None => return None,
            };
            let (id, started_at) = (build_operation_id(term, task.progress.id.0), task.progress.timer.received_at);
            Some(Operation { id, copy, user, origin, started_at, status: Some(status), transaction })
        };
        let mut operations: Vec<_> = self.scheduler.list_tasks().filter_map(describe_task).collect();
        if includes_idle {
            let busy_serials: rustc_hash::FxHashSet<_> =
                operations.iter().filter_map(|operation| Some(operation.transaction?.1.handle.serial)).collect();
            let idle = copy.list_transactions().filter(|(_, open)| !busy_serials.contains(&open.handle.serial));
            operations.extend(idle.map(|(id, open)| Operation {
                id: build_operation_id(term, open.handle.serial),
                copy,
                user: open.user,
                origin: &open.origin,
                started_at: open.started_at,
                status: None,
                transaction: Some((id, open)),
            }));
        }
        operations.retain(|operation| user.is_none_or(|user| user == operation.user));
        operations
    }
}
