//! Tells the retry of a write from an equal, concurrent write to which a driver has given the same `txnNumber`.
//!
//! A store runs one of them and replays its reply. If the driver increments the session's `txnNumber` for each write,
//! two writes share a number only if a lower one is unused. Unless the other attempts got errors, a later one is therefore
//! - a retry if the session has such a driver and has used every lower number,
//! - refused if it has skipped the previous number,
//! - otherwise acknowledged only if the other attempts have ended with a disconnect, or their front has failed.
//!
//! Attempts through fronts of two regions meet in the registry of the database's home. A redirected attempt is
//! registered at each home.
//!
//! Such a driver also gives a retry the session's current number, which a concurrent write may have raised. A store refuses
//! that retry if it has the other write's record. `check_renumbered_retry` covers a write to another database.

use super::checks::SILENT_REGISTRY_CAUSE;
use super::table::derive_numbering_id;
use crate::commands::parser::SessionNumber;
use crate::data::forwarding::Operation;
use crate::failure::{Failure, RequestKind};
use crate::worker::FrontWorker;
use crate::worker::continuation::{Continuation, split_continuation};
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::data::{DataOperation, TransactionId};
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord};
use hearthdb_protocol::worker::{ConnectionId, Context};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// A write counts as answered if its connection stays open for this long. A crash within this time may have lost the reply.
const ANSWER_DELAY: Duration = Duration::from_millis(500);
/// The `Answered` of a slower write may come after a later attempt has taken its front for failed.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(1);
/// A running front registers the end of an attempt within this time.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A front that has registered nothing this long after `DISCONNECT_TIMEOUT` has failed.
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(300);
/// A driver closes the connection before it retries. A disconnect that comes this much later may be an idle timeout.
const MAX_FAILURE_DELAY: Duration = Duration::from_millis(250);
/// A write does not depend on its database's former home, so its reply waits at most this long for that registry.
const FORMER_HOME_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct WriteAttempt {
    pub id: TransactionId,
    pub attempt: u64,
    /// The database's shard, if it is in another region than the front.
    pub remote_home: Option<ShardId>,
}

pub struct DuplicateCheck {
    write: WriteAttempt,
    /// The answer of the registry of the front's region.
    local_record: SessionRecord,
    home_registration: Option<Rc<Cell<HomeRegistration>>>,
    former_homes: Vec<FormerHome>,
}

/// A remote home to which the write was routed earlier. Another attempt may have run there before the database moved.
struct FormerHome {
    shard: ShardId,
    registration: Rc<Cell<HomeRegistration>>,
}

/// The records of a write and of its session's numbers at a remote home. `None` stands for a missing answer.
type HomeRecords = Vec<Option<SessionRecord>>;

/// Runs in parallel with its write, so that it adds no round trip between the regions.
#[derive(Default)]
enum HomeRegistration {
    #[default]
    Running,
    Awaited(Continuation<HomeRecords>),
    Finished(HomeRecords),
}

impl WriteAttempt {
    /// Returns the write's record and that of its session's numbers.
    fn split_home_records(self, records: HomeRecords) -> (Option<SessionRecord>, Option<SessionRecord>) {
        let (mut write_records, mut numbering_records): (Vec<_>, Vec<_>) =
            records.into_iter().flatten().partition(|record| record.id.session == self.id.session);
        (write_records.pop(), numbering_records.pop())
    }

    fn has_attempt_outside(self, record: &SessionRecord, known_record: &SessionRecord) -> bool {
        self.list_other_attempts(record).any(|other| {
            !known_record
                .facts
                .iter()
                .any(|fact| matches!(*fact, SessionFact::Sent { attempt, .. } if attempt == other))
        })
    }

    /// Lists the other attempts that the client may take for acknowledged.
    fn list_other_attempts(self, record: &SessionRecord) -> impl Iterator<Item = u64> {
        let get_attempt =
            |fact: &SessionFact| if let SessionFact::Sent { attempt, .. } = *fact { Some(attempt) } else { None };
        record
            .facts
            .iter()
            .filter_map(get_attempt)
            .filter(move |&attempt| attempt != self.attempt && !has_fact(record, SessionFact::Rejected { attempt }))
    }

    fn has_other_attempt(self, record: &SessionRecord) -> bool {
        // The record of a higher number has replaced the attempts of this one.
        record.id != self.id || self.list_other_attempts(record).next().is_some()
    }

    fn has_other_answer(self, record: &SessionRecord) -> bool {
        self.list_other_attempts(record).any(|attempt| {
            has_fact(record, SessionFact::Answered { attempt }) && !has_fact(record, SessionFact::Failed { attempt })
        })
    }

    fn have_others_failed(self, record: &SessionRecord) -> bool {
        self.list_other_attempts(record).all(|attempt| has_fact(record, SessionFact::Failed { attempt }))
    }
}

/// A write whose `Answered` is due at `time`.
pub struct PendingAnswer {
    time: Instant,
    connection: ConnectionId,
    write: WriteAttempt,
}

fn has_fact(record: &SessionRecord, fact: SessionFact) -> bool {
    record.facts.binary_search(&fact).is_ok()
}

/// Returns `None` unless `operation` is a retryable write of a driver that can reuse its `txnNumber`.
pub fn get_command_hash(operation: &Operation) -> Option<u64> {
    let identity = operation.action.get_statement()?.retry_identity;
    identity.filter(|_| operation.request.driver.reuses_numbers).map(|identity| identity.command_hash)
}

fn build_database_fact(operation: &Operation) -> SessionFact {
    SessionFact::UsedInDatabase { hash: xxh3_64(operation.database_name.as_bytes()) }
}

impl FrontWorker {
    /// Calls `resume` unless the write with `record` may be a retry that has the number of a write to another database.
    pub(crate) fn check_renumbered_retry(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        record: &SessionRecord,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        if !get_command_hash(&operation).is_some_and(|hash| has_fact(record, SessionFact::FollowsCommand { hash })) {
            return resume(self, context, operation);
        }
        let numbering = self.build_numbering_record(&operation).expect("a retryable write has a txnNumber");
        let (id, deadline) = (numbering.id, self.get_deadline(&operation));
        let follows_failure = has_fact(record, SessionFact::FollowsFailure);
        self.register_session(context, numbering, deadline, move |worker, context, numbering| {
            let Some(numbering) = numbering else {
                return worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE);
            };
            let own_fact = build_database_fact(&operation);
            let is_other_database =
                |fact: &SessionFact| matches!(fact, SessionFact::UsedInDatabase { .. }) && *fact != own_fact;
            let is_superseded = numbering.id != id;
            let is_shared = is_superseded || numbering.facts.iter().any(is_other_database);
            // A front that has crashed registers no failure.
            let implies_retry = !is_superseded
                && operation.request.driver.increments_for_each_write
                && has_fact(&numbering, SessionFact::FollowsAllNumbers);
            if is_shared && (follows_failure || implies_retry) {
                // No driver retries this refusal. Registered as a failure, it would refuse the next equal write too.
                if let Some(connection) = worker.find_connection(&operation.request) {
                    connection.last_write = None;
                }
                worker.fail_operation(context, &operation, build_reused_number_failure(id));
            } else {
                resume(worker, context, operation);
            }
        });
    }

    /// `record` is the registry's answer to the `Sent` of `write`.
    pub(crate) fn start_duplicate_check(
        &mut self,
        context: &mut dyn Context,
        operation: &mut Operation,
        write: WriteAttempt,
        record: &SessionRecord,
    ) {
        let (request, previous_check) = (operation.request, operation.duplicate_check.take());
        let Some(connection) = self.find_connection(&request).filter(|_| request.driver.reuses_numbers) else { return };
        connection.last_write = Some(write);
        if connection.is_closed {
            return self.report_disconnect(request.connection);
        }
        let home_registration =
            write.remote_home.map(|shard| self.register_write_at_home(context, operation, shard, record.clone()));
        let mut former_homes = Vec::new();
        if let Some(check) = previous_check {
            let home = check.write.remote_home.zip(check.home_registration);
            former_homes = check.former_homes;
            former_homes.extend(home.map(|(shard, registration)| FormerHome { shard, registration }));
            former_homes.retain(|former| write.remote_home.is_none_or(|home| home.region != former.shard.region));
        }
        operation.duplicate_check =
            Some(DuplicateCheck { write, local_record: record.clone(), home_registration, former_homes });
    }

    /// Called before each delivery of `operation` to `shard`, which a redirect may have changed since its registration.
    pub(crate) fn redirect_duplicate_check(
        &mut self,
        context: &mut dyn Context,
        operation: &mut Operation,
        shard: ShardId,
    ) {
        let remote_home = Some(shard).filter(|shard| shard.region != self.shared.settings.region);
        if let Some(check) = operation.duplicate_check.as_ref().filter(|check| check.write.remote_home != remote_home) {
            let (write, record) = (WriteAttempt { remote_home, ..check.write }, check.local_record.clone());
            self.start_duplicate_check(context, operation, write, &record);
        }
    }

    /// Copies this region's `record` of the write `operation`, and that of its session's numbers, to the region of `home`.
    fn register_write_at_home(
        &mut self,
        context: &mut dyn Context,
        operation: &Operation,
        home: ShardId,
        record: SessionRecord,
    ) -> Rc<Cell<HomeRegistration>> {
        let registration = Rc::<Cell<HomeRegistration>>::default();
        let (state, deadline) = (registration.clone(), self.get_deadline(operation));
        let parts = split_continuation(2, move |worker, context, records: HomeRecords| match state.take() {
            HomeRegistration::Awaited(resume) => resume(worker, context, records),
            _ => state.set(HomeRegistration::Finished(records)),
        });
        let numbering = self.build_numbering_record(operation).expect("a write with a duplicate check has a txnNumber");
        let mut parts = parts.into_iter();
        let [write_part, numbering_part] = std::array::from_fn(|_| parts.next().expect("the continuation has 2 parts"));
        self.register_in_region(context, home, record, deadline, write_part);
        self.register_session(context, numbering.clone(), deadline, move |worker, context, record| {
            worker.register_in_region(context, home, record.unwrap_or(numbering), deadline, numbering_part);
        });
        registration
    }

    /// Called when the connection's latest request is answered with an error, or can no longer be answered.
    pub(crate) fn report_failed_write(&mut self, connection: ConnectionId) {
        self.report_write_end(connection, |attempt| SessionFact::Rejected { attempt });
    }

    pub(crate) fn report_disconnect(&mut self, connection: ConnectionId) {
        // A disconnect before the reply is no idle timeout, so it counts however late it is registered.
        match self.connections.get(&connection).is_some_and(|connection| connection.request.is_some()) {
            true => self.report_failed_write(connection),
            false => self.report_write_end(connection, |attempt| SessionFact::Failed { attempt }),
        }
    }

    fn report_write_end(&mut self, connection: ConnectionId, build_fact: fn(u64) -> SessionFact) {
        if let Some(write) = self.connections.get_mut(&connection).and_then(|connection| connection.last_write.take()) {
            self.continuations.await_time(self.now, move |worker, context| {
                worker.announce_write_end(context, write, build_fact(write.attempt));
            });
        }
    }

    fn announce_write_end(&mut self, context: &mut dyn Context, write: WriteAttempt, fact: SessionFact) {
        let local_shard = ShardId::for_directory(self.shared.settings.region);
        for shard in std::iter::once(local_shard).chain(write.remote_home) {
            let record = SessionRecord { id: write.id, facts: vec![fact] };
            self.pending_write_end_count += 1;
            self.register_in_region(context, shard, record, self.now + DISCONNECT_TIMEOUT, |worker, _, _| {
                worker.pending_write_end_count -= 1;
            });
        }
    }

    /// Registers `Answered` for the writes whose `ANSWER_DELAY` has passed, or for all of them in a stopping front.
    pub(crate) fn announce_answers(&mut self, context: &mut dyn Context) {
        while let Some(PendingAnswer { connection, write, .. }) =
            self.pending_answers.pop_front_if(|answer| answer.time <= self.now || self.shutdown.is_some())
        {
            // A closed connection has either carried a later request, or registered `Failed`, which takes precedence.
            if self.connections.get(&connection).is_none_or(|connection| connection.is_closed)
                || !context.has_pending_disconnect(connection)
            {
                self.announce_write_end(context, write, SessionFact::Answered { attempt: write.attempt });
            }
        }
    }

    /// Calls `resume` unless the reply that `operation` has received may be that of an equal, concurrent write.
    pub(crate) fn finish_duplicate_check(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        DuplicateCheck { write, local_record, home_registration, former_homes }: DuplicateCheck,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        // The delay includes the time for which the reply is held: an earlier `Answered` can only refuse other attempts.
        let time = self.now + ANSWER_DELAY;
        self.pending_answers.push_back(PendingAnswer { time, connection: operation.request.connection, write });
        self.continuations.await_time(time, Self::announce_answers);
        let bind_record = move |known_record| {
            move |worker: &mut Self, context: &mut dyn Context, operation| {
                worker.check_former_homes(context, operation, write, known_record, former_homes, Box::new(resume));
            }
        };
        let Some(registration) = home_registration else {
            return match write.has_other_attempt(&local_record) {
                true => self.judge_later_attempt(context, operation, write, None, bind_record(local_record)),
                false => bind_record(local_record)(self, context, operation),
            };
        };
        let judge_records = move |worker: &mut Self, context: &mut dyn Context, records: HomeRecords| {
            let (home_record, home_numbering) = write.split_home_records(records);
            let resume = bind_record(home_record.as_ref().unwrap_or(&local_record).clone());
            if home_record.as_ref().is_some_and(|record| !write.has_other_attempt(record)) {
                return resume(worker, context, operation);
            }
            // The end of an attempt of this region reaches its own registry without the delay between the regions.
            let has_remote_attempt = home_record.is_none_or(|record| write.has_attempt_outside(&record, &local_record));
            let write = WriteAttempt { remote_home: write.remote_home.filter(|_| has_remote_attempt), ..write };
            worker.judge_later_attempt(context, operation, write, home_numbering, resume);
        };
        self.await_home_records(context, &registration, Box::new(judge_records));
    }

    fn await_home_records(
        &mut self,
        context: &mut dyn Context,
        registration: &Cell<HomeRegistration>,
        resume: Continuation<HomeRecords>,
    ) {
        match registration.take() {
            HomeRegistration::Finished(records) => resume(self, context, records),
            _ => registration.set(HomeRegistration::Awaited(resume)),
        }
    }

    /// Judges `write` against the attempts that `former_homes` list and `known_record` does not.
    fn check_former_homes(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        write: WriteAttempt,
        known_record: SessionRecord,
        mut former_homes: Vec<FormerHome>,
        resume: Continuation<Box<Operation>>,
    ) {
        let Some(FormerHome { shard, registration }) = former_homes.pop() else {
            return self.check_slow_write(context, operation, write, known_record, resume);
        };
        let judge_records = move |worker: &mut Self, context: &mut dyn Context, records: HomeRecords| {
            let (record, numbering) = write.split_home_records(records);
            let has_unknown_attempt =
                record.is_some_and(|record| record.id == write.id && write.has_attempt_outside(&record, &known_record));
            let check_next_home = move |worker: &mut Self, context: &mut dyn Context, operation| {
                worker.check_former_homes(context, operation, write, known_record, former_homes, resume);
            };
            if !has_unknown_attempt {
                return check_next_home(worker, context, operation);
            }
            let write = WriteAttempt { remote_home: Some(shard), ..write };
            worker.judge_later_attempt(context, operation, write, numbering, check_next_home);
        };
        self.await_home_records(context, &registration, Box::new(judge_records));
        self.continuations.await_time(self.now + FORMER_HOME_TIMEOUT, move |worker, context| {
            if let HomeRegistration::Awaited(resume) = registration.take() {
                resume(worker, context, HomeRecords::new());
            }
        });
    }

    /// Judges `write` against the attempts that have arrived since `known_record`, if they may have stopped waiting for it.
    fn check_slow_write(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        write: WriteAttempt,
        known_record: SessionRecord,
        resume: Continuation<Box<Operation>>,
    ) {
        let request = operation.request;
        let duration = self.now - request.arrival_time;
        // After a pause, the store's reply can be handled before the client's disconnect.
        if duration > MAX_FAILURE_DELAY
            && self.find_connection(&request).is_some()
            && context.has_pending_disconnect(request.connection)
        {
            self.report_failed_write(request.connection);
            return resume(self, context, operation);
        }
        if duration <= SLOW_WRITE_DURATION {
            return resume(self, context, operation);
        }
        let shard = write.remote_home.unwrap_or(ShardId::for_directory(self.shared.settings.region));
        let deadline = self.get_deadline(&operation).min(self.now + DISCONNECT_TIMEOUT);
        self.register_in_region(context, shard, known_record.clone(), deadline, move |worker, context, record| {
            match record
                .is_some_and(|record| record.id == write.id && write.has_attempt_outside(&record, &known_record))
            {
                true => worker.judge_later_attempt(context, operation, write, None, resume),
                false => resume(worker, context, operation),
            }
        });
    }

    /// Applies the rules of this module to `write`, which may not be the only attempt with its `txnNumber`.
    fn judge_later_attempt(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        write: WriteAttempt,
        home_numbering: Option<SessionRecord>,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        let mut record =
            self.build_numbering_record(&operation).expect("a write with a duplicate check has a txnNumber");
        let id = record.id;
        home_numbering.into_iter().for_each(|other| record.merge_record(other));
        self.register_session(context, record, self.now + DISCONNECT_TIMEOUT, move |worker, context, record| {
            let facts = record.filter(|record| record.id == id).map(|record| record.facts).unwrap_or_default();
            let follows_all_numbers = facts.contains(&SessionFact::FollowsAllNumbers);
            if follows_all_numbers && operation.request.driver.increments_for_each_write {
                resume(worker, context, operation);
            } else if follows_all_numbers || facts.contains(&SessionFact::FollowsUsedNumber) {
                worker.await_other_attempts(context, operation, write, worker.now, resume);
            } else {
                worker.fail_operation(context, &operation, build_reused_number_failure(write.id));
            }
        });
    }

    /// Registers the `txnNumber` of `operation` as used, whatever its outcome will be.
    pub(crate) fn register_used_number(&mut self, context: &mut dyn Context, operation: &Operation) {
        if let Some(record) = self.build_numbering_record(operation) {
            self.register_session(context, record, self.now + DISCONNECT_TIMEOUT, |_, _, _| {});
        }
    }

    /// Returns `None` unless `operation` takes a `txnNumber` from a driver that can reuse it.
    fn build_numbering_record(&mut self, operation: &Operation) -> Option<SessionRecord> {
        let (DataOperation::Begin { id, .. } | DataOperation::Write { id, has_driver_id: true, .. }) = operation.action
        else {
            return None;
        };
        let session = operation.session.filter(|_| operation.request.driver.reuses_numbers)?;
        let mut facts = vec![SessionFact::UsedNumber, build_database_fact(operation)];
        // The stores may have restarted since the previous number.
        if self.sessions.has_previous_number(operation.user.id, SessionNumber { session, number: id.number }) {
            facts.push(SessionFact::FollowsUsedNumber);
        }
        facts.extend((id.number == 1).then_some(SessionFact::FollowsAllNumbers));
        Some(SessionRecord { id: derive_numbering_id(id), facts })
    }

    fn await_other_attempts(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        write: WriteAttempt,
        start_time: Instant,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        let (record, deadline) = (SessionRecord { id: write.id, facts: Vec::new() }, self.get_deadline(&operation));
        let is_late = self.now - start_time > MAX_FAILURE_DELAY;
        let end_time = start_time + DISCONNECT_TIMEOUT + REGISTRATION_TIMEOUT;
        let shard = write.remote_home.unwrap_or(ShardId::for_directory(self.shared.settings.region));
        self.register_in_region(context, shard, record, deadline, move |worker, context, record| {
            // A session that waits for a retry takes no later number.
            let record = record.filter(|record| record.id == write.id);
            // After a timeout, the retry can overtake the disconnect of an attempt that has `Answered`.
            let is_refused = |record: &SessionRecord| {
                is_late
                    && write.has_other_attempt(record)
                    && (write.has_other_answer(record) || write.have_others_failed(record))
            };
            match record.filter(|record| !is_refused(record)) {
                None => worker.fail_operation(context, &operation, build_reused_number_failure(write.id)),
                Some(record) if write.have_others_failed(&record) || worker.now >= end_time => {
                    resume(worker, context, operation);
                }
                Some(_) => {
                    worker.continuations.await_time(worker.now + POLL_INTERVAL, move |worker, context| {
                        worker.await_other_attempts(context, operation, write, start_time, resume);
                    });
                }
            }
        });
    }

    pub(crate) fn announce_fact(&mut self, context: &mut dyn Context, id: TransactionId, fact: SessionFact) {
        self.register_session(
            context,
            SessionRecord { id, facts: vec![fact] },
            self.now + DISCONNECT_TIMEOUT,
            |_, _, _| {},
        );
    }
}

/// The outcome is unknown, because the other write may be an earlier attempt of this one.
pub fn build_reused_number_failure(id: TransactionId) -> Failure {
    let cause = format!(
        "txnNumber {} may belong to another write too: the session has sent two writes at once, or this write is a retry \
         that has changed arguments or follows an unregistered txnNumber",
        id.number
    );
    Failure::for_lost_reply(RequestKind::Write, &cause)
}
