//! Checks a session's requests against what other fronts have registered about it.
//!
//! # Invariants
//! - A transaction does not commit after another front has answered one of its statements.
//! - The rerun of an object mapper's transaction knows the writes of the aborted attempts, or the driver starts none.
//! - All attempts of a retryable write reach one database, even if its name passes to another.
//! - Two equal, concurrent writes with one `txnNumber`, of which the store runs one, are not both acknowledged.

use super::FrontWorker;
use super::continuation::split_continuation;
use super::forwarding::Operation;
use super::reply::ClientRequest;
use crate::command::{Command, SessionNumber};
use crate::failure::{Failure, RequestKind};
use crate::sessions::{Attempt, derive_transaction_id, derive_write_id};
use hearthdb_base::{DatabaseId, RegionId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::User;
use hearthdb_protocol::data::{DataOperation, TransactionId};
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord};
use hearthdb_protocol::worker::Context;
use std::sync::Arc;
use std::time::Duration;

/// After this many consecutive transactions of a session were started on two fronts, a retry is unlikely to help.
const MAX_SPLIT_COUNT: u8 = 5;
/// An error reply waits this long for the registration of its transaction's abort.
const ABORT_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);
const SILENT_REGISTRY_CAUSE: &str = "no majority of a region's stores has registered the session";
/// A driver closes a connection before it retries that connection's write, and a front sees that within this time.
const DISCONNECT_DELAY: Duration = Duration::from_millis(200);

/// What a write of a driver that `reuses_numbers` must still do once it has succeeded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DuplicateCheck {
    None,
    /// Register `Answered`.
    Announce {
        id: TransactionId,
        attempt: u64,
    },
    /// Also wait for the `Answered` of a recent attempt, which would show that this one is not its retry.
    Compare {
        id: TransactionId,
        attempt: u64,
    },
}

/// Decides whether the front that registered `owner` may run the transaction `id`, and updates its `attempt`.
fn judge_start(attempt: &mut Attempt, id: TransactionId, owner: u64, record: &SessionRecord) -> Result<(), Failure> {
    let get_split_count = |fact: &SessionFact| {
        if let SessionFact::FollowsAbort { split_count } = fact { Some(*split_count) } else { None }
    };
    let split_count = record.facts.iter().filter_map(get_split_count).max();
    attempt.owner = None;
    attempt.split_count = if record.id.number == id.number {
        attempt.split_count = attempt.split_count.max(split_count.unwrap_or(0));
        attempt.writes.load_requirements(&record.facts);
        if is_sole_owner(id, owner, record) {
            attempt.owner = Some(owner);
            return Ok(());
        }
        attempt.split_count.saturating_add(1)
    } else {
        split_count.filter(|_| record.id.number == id.number + 1).ok_or_else(|| {
            let message = format!("txnNumber {} is less than one that the session has used", id.number);
            Failure::new(ErrorCode::TransactionTooOld, message)
        })?
    };
    let message = "the transaction was aborted: its statements did not all pass through one front; await its first \
                   statement before sending others, and make a load balancer keep each client on one front";
    Err(match attempt.split_count {
        ..MAX_SPLIT_COUNT => Failure::for_aborted_transaction(ErrorCode::NoSuchTransaction, message),
        _ => Failure::new(ErrorCode::ConflictingOperationInProgress, message),
    })
}

fn is_sole_owner(id: TransactionId, own: u64, record: &SessionRecord) -> bool {
    record.id == id && !record.facts.iter().any(|fact| matches!(fact, SessionFact::Started { owner } if *owner != own))
}

fn has_other_answer(record: &SessionRecord, id: TransactionId, own: u64) -> bool {
    record.id == id
        && record.facts.iter().any(|fact| matches!(fact, SessionFact::Answered { attempt } if *attempt != own))
}

impl FrontWorker {
    /// Calls `resume` if no other front has seen the transaction, of which `operation` is the first statement.
    pub(super) fn register_transaction(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        let (&DataOperation::Begin { id, .. }, false) = (&operation.action, operation.request.driver.is_sequential)
        else {
            return resume(self, context, operation);
        };
        let (region, owner) = (self.shared.settings.region, *operation.local_owner.insert(context.generate_random()));
        self.register_start(context, operation, region, id, owner, |worker, context, operation, result| match result {
            Ok(()) => resume(worker, context, operation),
            Err(failure) => worker.fail_operation(context, &operation, failure),
        });
    }

    /// Registers in `region` that the first statement `operation` has started the transaction `id`.
    pub(super) fn register_start(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        region: RegionId,
        id: TransactionId,
        owner: u64,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>, Result<(), Failure>) + 'static,
    ) {
        let record = SessionRecord { id, facts: vec![SessionFact::Started { owner }] };
        self.register_in_region(
            context,
            region,
            record,
            self.get_deadline(&operation),
            move |worker, context, record| {
                let (Some(record), Some((user, number))) = (record, operation.request.transaction) else {
                    return worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE);
                };
                let result =
                    worker.sessions.update_attempt(user, number, |attempt| judge_start(attempt, id, owner, &record));
                resume(worker, context, operation, result.unwrap_or(Ok(())));
            },
        );
    }

    /// Runs `commitTransaction`, after aborting the transaction if another front has seen one of its statements.
    pub(super) fn start_commit(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: Arc<User>,
        command: Command<'_>,
    ) -> Result<(), Failure> {
        let number = command.role.get_transaction();
        let Some((number, (owner, home_region))) =
            number.and_then(|number| Some((number, self.sessions.get_open_owner(user.id, number)?)))
        else {
            return self.end_transaction(context, request, user, command, true, None);
        };
        let (id, command) = (derive_transaction_id(&user.name, number), command.detach());
        let own_region = self.shared.settings.region;
        let regions =
            Vec::from_iter(home_region.filter(|region| *region != own_region).into_iter().chain([own_region]));
        let parts = split_continuation(regions.len(), move |worker, context, records: Vec<Option<SessionRecord>>| {
            let is_split =
                |record: SessionRecord| record.id.number <= id.number + 1 && !is_sole_owner(id, owner, &record);
            if records.into_iter().any(|record| record.is_none_or(is_split)) {
                worker.sessions.abort_transaction(user.id, number);
            }
            if worker.find_connection(&request).is_none() {
                return;
            }
            let result = worker.recheck_credential(&request).and_then(|()| {
                command.attach(|command| worker.end_transaction(context, request, user, command, true, None))
            });
            result.unwrap_or_else(|failure| worker.send_failure(context, &request, failure));
        });
        for (region, part) in regions.into_iter().zip(parts) {
            let record = SessionRecord { id, facts: Vec::new() };
            self.register_in_region(context, region, record, self.get_request_deadline(&request), part);
        }
        Ok(())
    }

    /// Sends `failure`, with which the transaction `number` has ended, once the other fronts can learn of that.
    pub(super) fn register_abort(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        user: &User,
        number: SessionNumber,
        failure: Failure,
    ) {
        let needs_requirements = request.driver.mapper.is_some() && failure.is_transient();
        let (owner, split_count, requirements) = self
            .sessions
            .update_attempt(user.id, number, |attempt| {
                let requirements = needs_requirements.then(|| attempt.writes.list_requirements()).flatten();
                (attempt.owner, attempt.split_count, requirements)
            })
            .unwrap_or_default();
        // No other front can commit a transaction that this one has registered.
        if owner.is_some() && !needs_requirements {
            return self.send_error_reply(context, &request, failure);
        }
        let has_requirements = requirements.is_some();
        let facts = requirements.into_iter().flatten().chain([SessionFact::FollowsAbort { split_count }]).collect();
        let id = derive_transaction_id(&user.name, SessionNumber { number: number.number + 1, ..number });
        let deadline = self.now + ABORT_REGISTRATION_TIMEOUT;
        self.register_session(context, SessionRecord { id, facts }, deadline, move |worker, context, record| {
            let is_rerun_safe = !needs_requirements || (has_requirements && record.is_some());
            worker.send_error_reply(context, &request, if is_rerun_safe { failure } else { failure.forbid_rerun() });
        });
    }

    /// Registers that a retryable write is about to reach `database`, or that its name has none. Tells `resume` whether
    /// an earlier attempt was sent elsewhere, so that its outcome record cannot be found.
    pub(super) fn register_write(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        database: Option<DatabaseId>,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>, bool) + 'static,
    ) {
        let DataOperation::Write { id, has_driver_id: true, statement, .. } = &operation.action else {
            return resume(self, context, operation, false);
        };
        let (id, own_attempt) = (derive_write_id(*id, &operation.database_name), statement.cursor_id as u64);
        let build_fact = move |attempt| database.map(|database| SessionFact::Sent { attempt, database });
        let record = SessionRecord { id, facts: build_fact(own_attempt).into_iter().collect() };
        self.register_session(context, record, self.get_deadline(&operation), move |worker, context, record| {
            let Some(record) = record else {
                return worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE);
            };
            let was_sent_elsewhere = record.id == id
                && record.facts.iter().any(|fact| {
                    matches!(*fact, SessionFact::Sent { attempt, .. } if attempt != own_attempt
                        && build_fact(attempt).is_none_or(|fact| record.facts.binary_search(&fact).is_err()))
                });
            if operation.request.driver.reuses_numbers {
                let has_recent_attempt = !has_other_answer(&record, id, own_attempt)
                    && record
                        .facts
                        .iter()
                        .any(|fact| matches!(*fact, SessionFact::Sent { attempt, .. } if attempt != own_attempt));
                operation.duplicate_check = match has_recent_attempt {
                    true => DuplicateCheck::Compare { id, attempt: own_attempt },
                    false => DuplicateCheck::Announce { id, attempt: own_attempt },
                };
            }
            resume(worker, context, operation, was_sent_elsewhere);
        });
    }

    /// Calls `resume` unless the reply that `operation` has received may be that of an equal, concurrent write.
    pub(super) fn check_duplicate_write(
        &mut self,
        context: &mut dyn Context,
        mut operation: Box<Operation>,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        let check = std::mem::replace(&mut operation.duplicate_check, DuplicateCheck::None);
        let request = operation.request;
        let (DuplicateCheck::Announce { id, attempt } | DuplicateCheck::Compare { id, attempt }, true) =
            (check, self.is_client_waiting(&request))
        else {
            return resume(self, context, operation);
        };
        self.continuations.await_time(self.now + DISCONNECT_DELAY, move |worker, context| {
            if worker.connections.get(&request.connection).is_some_and(|connection| !connection.is_closed)
                && !context.has_pending_disconnect(request.connection)
            {
                let record = SessionRecord { id, facts: vec![SessionFact::Answered { attempt }] };
                worker.register_session(context, record, worker.now + DISCONNECT_DELAY, |_, _, _| {});
            }
        });
        if matches!(check, DuplicateCheck::Announce { .. }) {
            return resume(self, context, operation);
        }
        self.continuations.await_time(self.now + 2 * DISCONNECT_DELAY, move |worker, context| {
            let (record, deadline) = (SessionRecord { id, facts: Vec::new() }, worker.get_deadline(&operation));
            worker.register_session(context, record, deadline, move |worker, context, record| match record {
                None => worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE),
                // A session that waits for this retry takes no later number.
                Some(record) if record.id != id || has_other_answer(&record, id, attempt) => {
                    let cause = format!(
                        "equal writes have txnNumber {}, and one of them was applied; a session takes one write at a time",
                        id.number
                    );
                    worker.fail_operation(context, &operation, Failure::for_lost_reply(RequestKind::Write, &cause));
                }
                Some(_) => resume(worker, context, operation),
            });
        });
    }
}
