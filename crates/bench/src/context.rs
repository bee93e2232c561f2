//! What the client tasks of a run share: the schedule, the models, and each thread's timer and measurement.

use crate::RunArguments;
use crate::distribution::DatabaseDistribution;
use crate::error::{Error, Result};
use crate::histogram::add_counts;
use crate::measurement::{Measurement, Name};
use crate::model_table::{Lease, ModelTable};
use crate::target::Target;
use crate::timer::Timer;
use hearthdb_client::{Client, RetryDelay, Session};
use rand::Rng;
use rand_distr::Exp1;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

const THINK_TIME: Duration = Duration::from_millis(1);
/// An operation that is still running this long after the measurement is cancelled and counts as failed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// After this many draws of busy databases, a task sleeps before it draws again.
const MAX_CONSECUTIVE_DRAWS: usize = 256;
pub const LEASE_RETRY_INTERVAL: Duration = Duration::from_millis(1);

pub type Task<'a> = futures_util::future::LocalBoxFuture<'a, Result<()>>;

/// Samples the time between two Poisson arrivals.
pub fn sample_arrival_gap(rate_per_second: f64) -> Duration {
    Duration::from_secs_f64(rand::rng().sample::<f64, _>(Exp1) / rate_per_second)
}

pub struct RunContext<'a> {
    pub target: &'a Target,
    pub arguments: &'a RunArguments,
    pub table: &'a ModelTable,
    /// The steady load and the slow clients use the databases below this index, and other scenarios the rest.
    pub steady_database_count: usize,
    pub distribution: DatabaseDistribution,
    /// The start of the warmup. It is set once all connections are open, before any task is polled.
    pub start: OnceLock<Instant>,
}

impl RunContext<'_> {
    pub fn get_start(&self) -> Instant {
        *self.start.get().expect("tasks are polled only after the start time is set")
    }

    /// Returns the time at which `second` of the measurement starts.
    pub fn get_time(&self, second: u32) -> Instant {
        self.get_start() + Duration::from_secs(u64::from(self.arguments.warmup_seconds) + u64::from(second))
    }

    pub fn get_window(&self) -> Range<Instant> {
        self.get_time(0)..self.get_time(self.arguments.seconds)
    }

    /// Returns the time at which an operation that was scheduled at `scheduled` is cancelled.
    pub fn get_drain_deadline(&self, scheduled: Instant) -> Instant {
        self.get_window().end.max(scheduled) + DRAIN_TIMEOUT
    }

    pub fn is_running(&self) -> bool {
        Instant::now() < self.get_window().end
    }
}

pub struct ThreadContext<'a> {
    pub run: &'a RunContext<'a>,
    pub thread_index: usize,
    pub client: Client,
    pub timer: Timer,
    pub measurement: RefCell<Measurement>,
}

impl ThreadContext<'_> {
    /// Returns this thread's share of the indexes below `task_count`.
    pub fn list_task_indexes(&self, task_count: usize) -> impl ExactSizeIterator<Item = usize> + use<> {
        (self.thread_index..task_count).step_by(self.run.target.thread_count)
    }

    pub async fn open_session(&self) -> Result<Session> {
        let mut session = self.client.start_session();
        if self.run.arguments.immediate_retry {
            session.set_retry_delay(RetryDelay::Immediate);
        }
        session.acquire_connection().await?;
        Ok(session)
    }

    pub async fn sleep_for(&self, duration: Duration) {
        self.timer.sleep_until(Instant::now() + duration).await;
    }

    pub async fn wait_think_time(&self, session: &mut Session) {
        if self.run.arguments.share_connections {
            session.release_connection();
        }
        let start = Instant::now();
        self.timer.sleep_until(start + THINK_TIME).await;
        self.record_duration("think_time", start.elapsed());
    }

    /// Draws from the distribution until it finds a database without a transaction in flight.
    pub async fn draw_database(&self) -> Lease<'_> {
        let window_start = self.run.distribution.advance_window();
        let try_draw = |_| self.run.table.try_lease(self.run.distribution.sample_index(window_start, &mut rand::rng()));
        loop {
            if let Some(lease) = (0..MAX_CONSECUTIVE_DRAWS).find_map(try_draw) {
                return lease;
            }
            self.sleep_for(LEASE_RETRY_INTERVAL).await;
        }
    }

    fn is_warming_up(&self) -> bool {
        Instant::now() < self.run.get_time(0)
    }

    pub fn record_duration(&self, name: &'static str, duration: Duration) {
        if !self.is_warming_up() {
            self.measurement.borrow_mut().durations.entry(name.into()).or_default().record_latency(duration);
        }
    }

    pub fn add_count(&self, name: impl Into<Name>, count: u64) {
        if !self.is_warming_up() {
            *self.measurement.borrow_mut().counters.entry(name.into()).or_default() += count;
        }
    }

    /// Records an operation that ends now. One that overlaps the end of the warmup counts, so starvation is visible.
    pub fn record_outcome(&self, name: &'static str, scheduled: Instant, session: &mut Session, failure: Option<&str>) {
        let (now, window) = (Instant::now(), self.run.get_window());
        let retry_counts = session.take_retry_counts();
        if now < window.start {
            return;
        }
        let last_second = self.run.arguments.seconds - 1;
        let get_second =
            |time: Instant| (time.saturating_duration_since(window.start).as_secs() as u32).min(last_second);
        let mut measurement = self.measurement.borrow_mut();
        let series = measurement.series.entry(name.into()).or_default();
        add_counts(&mut series.retry_counts, &retry_counts);
        let latencies = &mut series.seconds.entry(get_second(scheduled)).or_default().latencies;
        if let Some(reason) = failure {
            latencies.record_failure();
            *series.failure_counts.entry(reason.into()).or_default() += 1;
        } else {
            latencies.record_latency(now - scheduled);
            series.seconds.entry(get_second(now)).or_default().commit_count += u64::from(now < window.end);
        }
    }

    /// Runs `operation`, records its latency from `scheduled` in the series `name`, and returns whether it succeeded.
    /// Only an incorrect result is returned as an error.
    pub async fn measure_operation(
        &self,
        name: &'static str,
        scheduled: Instant,
        session: &mut Session,
        operation: impl AsyncFnOnce(&mut Session) -> Result<()>,
    ) -> Result<bool> {
        let deadline = self.run.get_drain_deadline(scheduled);
        let failure = match tokio::time::timeout_at(deadline.into(), operation(session)).await {
            Ok(Ok(())) => None,
            Ok(Err(Error::Request(error))) => Some(error.get_name().to_owned()),
            Ok(Err(incorrect_result)) => return Err(incorrect_result),
            Err(_elapsed) => Some("Unfinished".to_owned()),
        };
        self.record_outcome(name, scheduled, session, failure.as_deref());
        Ok(failure.is_none())
    }
}
