//! Suspends a request until a timer, a directory lookup, a job or the revocation proof is ready.
//!
//! Each continuation belongs to a connection's one request in progress, so `max_connections` bounds their number.
//! A statement whose route is cached needs none.

use super::FrontWorker;
use crate::connection::reply::ClientRequest;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_catalog::{CorrelationId, DirectoryEvent};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Reply, Route, Schema, User};
use hearthdb_protocol::worker::Context;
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

/// Owns the closure of a job, which does nothing if this is dropped before it starts.
pub struct RequestJob {
    id: JobId,
    _closure: Arc<dyn Any>,
    build_cancelled_output: fn() -> JobOutput,
}

#[derive(Default)]
pub struct Continuations {
    directory_waiters: FxHashMap<CorrelationId, Continuation<DirectoryEvent>>,
    jobs: FxHashMap<JobId, Continuation<JobOutput>>,
    timers: BTreeMap<TimerId, Continuation<()>>,
    timer_count: u64,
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

    pub fn await_job<T: Send + 'static>(
        &mut self,
        context: &mut dyn Context,
        compute: impl FnOnce() -> T + Send + 'static,
        resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, T) + 'static,
    ) {
        self.await_job_of_class(context, JobClass::Query, compute, resume);
    }

    pub fn await_job_of_class<T: Send + 'static>(
        &mut self,
        context: &mut dyn Context,
        class: JobClass,
        compute: impl FnOnce() -> T + Send + 'static,
        resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, T) + 'static,
    ) -> JobId {
        let job = context.spawn_job(Job::new(class, compute));
        let downcast = |output: JobOutput| *output.downcast().expect("a job's output has the type of its closure");
        self.jobs.insert(job, Box::new(move |worker, context, output| resume(worker, context, downcast(output))));
        job
    }

    pub fn cancel_job(&mut self, job: RequestJob) {
        if let Some(resume) = self.jobs.remove(&job.id) {
            let output = (job.build_cancelled_output)();
            self.await_time(Instant::default(), |worker, context| resume(worker, context, output));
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
        self.timers.keys().map(|(time, _)| *time).take(1).chain(proof_deadline).min()
    }
}

fn build_cancelled_result<T>() -> Result<T, CommandError> {
    Err(CommandError::new(ErrorCode::MaxTimeMSExpired, "the request has ended before its job"))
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
    /// Like `Continuations::await_job`, but if `request` ends first, drops `compute` and resumes with an error.
    pub(crate) fn await_request_job<T: Send + 'static>(
        &mut self,
        context: &mut dyn Context,
        request: ClientRequest,
        compute: impl FnOnce() -> Result<T, CommandError> + Send + 'static,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Result<T, CommandError>) + 'static,
    ) {
        if self.find_connection(&request).is_none() {
            return resume(self, context, build_cancelled_result());
        }
        let closure = Arc::new(Mutex::new(Some(compute)));
        let weak_closure = Arc::downgrade(&closure);
        let compute = move || {
            let compute = weak_closure.upgrade().and_then(|closure| closure.lock().take());
            compute.map_or_else(build_cancelled_result, |compute| compute())
        };
        let id = self.continuations.await_job_of_class(context, JobClass::Query, compute, resume);
        if let Some(active) = self.find_connection(&request).and_then(|connection| connection.request.as_mut()) {
            let build_cancelled_output = || Box::new(build_cancelled_result::<T>()) as JobOutput;
            active.job = Some(RequestJob { id, _closure: closure, build_cancelled_output });
        }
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
        self.continuations.proof_deadline.take_if(|_| self.directory.has_revocation_proof(self.now));
        if !self.continuations.proof_waiters.is_empty() && !self.should_await_proof() {
            for continuation in std::mem::take(&mut self.continuations.proof_waiters) {
                continuation(self, context, ());
            }
        }
    }
}
