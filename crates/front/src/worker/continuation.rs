//! Suspends a request until a timer, a directory lookup, a job, a permit or the revocation proof is ready.
//!
//! Each continuation belongs to a connection's one request in progress, so `max_connections` bounds their number.
//! A statement whose route is cached needs none.

use super::FrontWorker;
use crate::admission::user_queues::{Permit, QueueId, UserQueues, WaiterId};
use crate::connection::Login;
use crate::connection::reply::ClientRequest;
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_catalog::{CorrelationId, DirectoryEvent};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Query, Reply, Route, Schema, User};
use hearthdb_protocol::worker::{ConnectionId, Context};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// A front that has just started or resumed obtains a proof within this time. After it, requests are rejected at once.
const PROOF_TIMEOUT: Duration = Duration::from_millis(500);

pub type Continuation<T> = Box<dyn FnOnce(&mut FrontWorker, &mut dyn Context, T)>;
pub type TimerId = (Instant, u64);

/// The jobs, the catalog query, and the permit or the wait for one, that end with a request.
#[derive(Default)]
pub struct RequestJob {
    jobs: Vec<OwnedJob>,
    query: Option<CorrelationId>,
    permit_waiter: Option<WaiterId>,
    permit: Option<Permit>,
    is_control: bool,
}

/// Owns the closure of a job, which does nothing if this is dropped before it starts.
struct OwnedJob {
    id: JobId,
    _closure: Arc<dyn Any>,
    build_cancelled_output: fn(CommandError) -> JobOutput,
}

#[derive(Default)]
pub struct Continuations {
    directory_waiters: FxHashMap<CorrelationId, Continuation<DirectoryEvent>>,
    jobs: FxHashMap<JobId, Continuation<JobOutput>>,
    timers: BTreeMap<TimerId, Continuation<()>>,
    timer_count: u64,
    pub user_queues: UserQueues<Continuation<Result<Permit, CommandError>>>,
    /// Each lasts until its query's event, also if the request has ended.
    query_permits: FxHashMap<CorrelationId, Permit>,
    proof_waiters: Vec<Continuation<()>>,
    /// Set when a request first finds the proof missing, and cleared when the proof returns.
    proof_deadline: Option<Instant>,
}

/// The value that the event for a `CorrelationId` carries.
pub trait DirectoryEventValue: Sized {
    fn from_event(event: DirectoryEvent) -> Result<Self, CommandError>;
}

macro_rules! implement_directory_event_value {
    ($($variant:ident => $value:ty),*) => {$(
        impl DirectoryEventValue for $value {
            fn from_event(event: DirectoryEvent) -> Result<Self, CommandError> {
                let DirectoryEvent::$variant { result, .. } = event else {
                    unreachable!("expected {}, received {event:?}", stringify!($variant))
                };
                result
            }
        }
    )*};
}

implement_directory_event_value! {
    RouteResolved => Option<Route>, UserResolved => Option<Arc<User>>, SchemaResolved => Option<Schema>, Completed => Reply
}

impl Continuations {
    pub fn await_directory_event<T: DirectoryEventValue>(
        &mut self,
        correlation_id: CorrelationId,
        resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<T, CommandError>) + 'static,
    ) {
        self.directory_waiters
            .insert(correlation_id, Box::new(|worker, context, event| resume(worker, context, T::from_event(event))));
    }

    pub fn await_job_of_class<T: Send + 'static>(
        &mut self,
        context: &mut dyn Context,
        class: JobClass,
        compute: impl FnOnce() -> T + Send + 'static,
        resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, T) + 'static,
    ) -> JobId {
        self.spawn_job(context, Job::new(class, compute), resume)
    }

    /// The output of `job` must have the type `T`.
    fn spawn_job<T: 'static>(
        &mut self,
        context: &mut dyn Context,
        job: Job,
        resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, T) + 'static,
    ) -> JobId {
        let job = context.spawn_job(job);
        let downcast = |output: JobOutput| *output.downcast().expect("a job's output has the type of its closure");
        self.jobs.insert(job, Box::new(move |worker, context, output| resume(worker, context, downcast(output))));
        job
    }

    /// Called when the request that owns `job` ends.
    pub fn cancel_job(&mut self, job: RequestJob) {
        self.fail_job(job, &build_cancellation_error());
    }

    /// Resumes each part of `job` that has not completed with `error`, at the next flush.
    fn fail_job(&mut self, RequestJob { jobs, query, permit_waiter, .. }: RequestJob, error: &CommandError) {
        if let Some(resume) = permit_waiter.and_then(|id| self.user_queues.remove_waiter(id)) {
            let result = Err(error.clone());
            self.await_time(Instant::default(), |worker, context| resume(worker, context, result));
        }
        for job in jobs {
            if let Some(resume) = self.jobs.remove(&job.id) {
                let output = (job.build_cancelled_output)(error.clone());
                self.await_time(Instant::default(), |worker, context| resume(worker, context, output));
            }
        }
        if let Some((correlation_id, resume)) = query.and_then(|id| self.directory_waiters.remove_entry(&id)) {
            let event = DirectoryEvent::Completed { correlation_id, result: Err(error.clone()) };
            self.await_time(Instant::default(), |worker, context| resume(worker, context, event));
        }
    }

    pub fn await_time(
        &mut self,
        time: Instant,
        resume: impl FnOnce(&mut FrontWorker, &mut dyn Context) + 'static,
    ) -> TimerId {
        self.timer_count += 1;
        self.timers.insert((time, self.timer_count), Box::new(|worker, context, ()| resume(worker, context)));
        (time, self.timer_count)
    }

    pub fn cancel_timer(&mut self, timer: TimerId) {
        self.timers.remove(&timer);
    }

    /// `resume` runs when `FrontWorker::should_await_proof` has become false.
    pub fn await_proof(&mut self, resume: impl FnOnce(&mut FrontWorker, &mut dyn Context) + 'static) {
        self.proof_waiters.push(Box::new(|worker, context, ()| resume(worker, context)));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let proof_deadline = self.proof_deadline.filter(|_| !self.proof_waiters.is_empty());
        self.timers
            .keys()
            .map(|(time, _)| *time)
            .take(1)
            .chain(proof_deadline)
            .chain(self.user_queues.get_deadline())
            .min()
    }
}

fn build_cancellation_error() -> CommandError {
    CommandError::new(ErrorCode::MaxTimeMSExpired, "the request has ended before its job")
}

/// Returns `count` continuations, at least one. When all have run, `finish` receives their values in that order.
pub fn split_continuation<T: 'static>(
    count: usize,
    finish: impl FnOnce(&mut FrontWorker, &mut dyn Context, Vec<T>) + 'static,
) -> Vec<Continuation<T>> {
    assert!(count > 0, "split_continuation requires count > 0");
    let state = Rc::new((RefCell::new(BTreeMap::new()), finish));
    let create_part = |index| -> Continuation<T> {
        let state = state.clone();
        Box::new(move |worker, context, value| {
            state.0.borrow_mut().insert(index, value);
            if let Some((values, finish)) = Rc::into_inner(state) {
                finish(worker, context, values.into_inner().into_values().collect());
            }
        })
    };
    (0..count).map(create_part).collect()
}

impl FrontWorker {
    /// Runs `compute` in the query pool, which shares its threads equally between users. If `request` ends first, drops
    /// `compute` and resumes with an error.
    pub(crate) fn await_request_job<T: Send + 'static>(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        compute: impl FnOnce() -> Result<T, CommandError> + Send + 'static,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Result<T, CommandError>) + 'static,
    ) {
        let Some(connection) = self.find_connection(&request) else {
            return resume(self, context, Err(build_cancellation_error()));
        };
        // The pool only compares owners, and no job of a front has a database as its owner.
        let owner = connection.get_session_user().map(|user| DatabaseId(user.id.0));
        let closure = Arc::new(Mutex::new(Some(compute)));
        let weak_closure = Arc::downgrade(&closure);
        let mut job = Job::new(JobClass::Query, move || {
            let compute = weak_closure.upgrade().and_then(|closure| closure.lock().take());
            compute.map_or_else(|| Err(build_cancellation_error()), |compute| compute())
        });
        job.owner = owner;
        let id = self.continuations.spawn_job(context, job, resume);
        let build_cancelled_output = |error| Box::new(Err::<T, CommandError>(error)) as JobOutput;
        let request_job = self.find_request_job(&request).expect("the request was found above");
        request_job.jobs.push(OwnedJob { id, _closure: closure, build_cancelled_output });
    }

    /// Resumes with a permit for `amount`, at once if `queue` has one. If `request` ends first, resumes with an error.
    pub(crate) fn await_permit(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        (queue, amount): (QueueId, usize),
        resume: impl FnOnce(&mut Self, &mut dyn Context, Result<Permit, CommandError>) + 'static,
    ) {
        if self.find_connection(&request).is_none() {
            return resume(self, context, Err(build_cancellation_error()));
        }
        if let Some(permit) = self.continuations.user_queues.try_acquire(self.now, queue, amount) {
            return resume(self, context, Ok(permit));
        }
        let id = self.continuations.user_queues.add_waiter(queue, amount, Box::new(resume));
        self.find_request_job(&request).expect("the request was found above").permit_waiter = Some(id);
    }

    /// Gives `permit` to `request`, calls `run`, and delays the permit's queue in proportion to the duration of that.
    pub(crate) fn run_with_permit<T>(
        &mut self,
        context: &mut dyn Context,
        request: &ClientRequest,
        permit: Permit,
        run: impl FnOnce(&mut Self, &mut dyn Context) -> T,
    ) -> T {
        let (queue, start_time) = (permit.queue, context.get_time());
        if let Some(job) = self.find_request_job(request) {
            job.permit = Some(permit);
        }
        let output = run(self, context);
        self.continuations.user_queues.charge_time(queue, start_time, context.get_time());
        output
    }

    /// Returns the permit of `request`, for work that continues after a timeout.
    pub(crate) fn take_permit(&mut self, request: &ClientRequest) -> Option<Permit> {
        self.find_request_job(request)?.permit.take()
    }

    /// Sends `query` to the catalog. If `request` ends first, resumes with an error. A request has one query at a time.
    pub(crate) fn await_request_query(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        (query, permit): (Query, Permit),
        resume: impl FnOnce(&mut Self, &mut dyn Context, Result<Reply, CommandError>) + 'static,
    ) {
        if self.find_connection(&request).is_none() {
            return resume(self, context, Err(build_cancellation_error()));
        }
        let correlation_id = self.directory.start_query(self.now, query);
        self.continuations.await_directory_event(correlation_id, resume);
        self.continuations.query_permits.insert(correlation_id, permit);
        self.find_request_job(&request).expect("the request was found above").query = Some(correlation_id);
    }

    fn find_request_job(&mut self, request: &ClientRequest) -> Option<&mut RequestJob> {
        Some(self.find_connection(request)?.request.as_mut()?.job.get_or_insert_default())
    }

    /// Cancels the jobs and the query of a control command whose client has closed `id` or has lost its credential.
    pub(crate) fn cancel_abandoned_job(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let (code, cause) = match connection.login {
            Login::Revoked => (ErrorCode::Unauthorized, "the credential is revoked"),
            _ if connection.is_closed => (ErrorCode::Interrupted, "the client has stopped waiting"),
            _ => return,
        };
        if let Some(job) = connection.request.as_mut().and_then(|active| active.job.take_if(|job| job.is_control)) {
            self.continuations.fail_job(job, &CommandError::new(code, format!("{cause}, so the command is not sent")));
        }
    }

    /// Makes `cancel_abandoned_job` apply to `request`. A write to a database continues without its client.
    pub(crate) fn mark_control_request(&mut self, request: &ClientRequest) {
        self.find_request_job(request).into_iter().for_each(|job| job.is_control = true);
    }

    /// Returns whether the revocation proof is missing, but for so short a time that a request should wait for it.
    pub(crate) fn should_await_proof(&mut self) -> bool {
        !self.directory.has_revocation_proof(self.now)
            && self.now < *self.continuations.proof_deadline.get_or_insert(self.now + PROOF_TIMEOUT)
    }

    pub(crate) fn resume_directory_waiter(
        &mut self,
        context: &mut dyn Context,
        correlation_id: CorrelationId,
        event: DirectoryEvent,
    ) {
        self.continuations.query_permits.remove(&correlation_id);
        if let Some(continuation) = self.continuations.directory_waiters.remove(&correlation_id) {
            continuation(self, context, event);
        }
    }

    pub(crate) fn resume_job(&mut self, context: &mut dyn Context, job: JobId, output: JobOutput) {
        if let Some(continuation) = self.continuations.jobs.remove(&job) {
            continuation(self, context, output);
        }
    }

    pub(crate) fn resume_due_continuations(&mut self, context: &mut dyn Context) {
        while let Some(entry) = self.continuations.timers.first_entry().filter(|entry| entry.key().0 <= self.now) {
            entry.remove()(self, context, ());
        }
        for (resume, permit) in self.continuations.user_queues.poll_waiters(self.now) {
            resume(self, context, Ok(permit));
        }
        self.continuations.proof_deadline.take_if(|_| self.directory.has_revocation_proof(self.now));
        if !self.continuations.proof_waiters.is_empty() && !self.should_await_proof() {
            for continuation in std::mem::take(&mut self.continuations.proof_waiters) {
                continuation(self, context, ());
            }
        }
    }
}
