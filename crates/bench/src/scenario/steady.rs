//! The steady load: the Pulsewell transaction mix on personal databases.
//!
//! The connections of a thread take arrivals from one Poisson schedule, which does not depend on replies. Latency
//! starts at the scheduled time, so it includes the wait for a connection and for an idle database.

use super::failover::Failover;
use crate::context::{RunContext, Task, ThreadContext, sample_arrival_gap};
use crate::error::Result;
use crate::model_table::Lease;
use crate::statements::Statements;
use crate::transactions::{check_read, list_reads, send_writes};
use crate::verify::resolve_outcome;
use hearthdb_client::Session;
use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

pub const STEADY_SERIES: &str = "steady";
/// The steady load's transactions on the databases whose leader fails.
const AFFECTED_SERIES: &str = "failed_over";
const MIN_CONNECTION_COUNT: usize = 64;
const SATURATION_CONNECTION_COUNT: usize = 1024;
const EVENT_CONNECTION_COUNT: usize = 8192;

pub fn count_connections(run: &RunContext) -> usize {
    let default_count = match run.arguments.rate {
        Some(0) => return 0,
        // Transactions that wait for a failed or overloaded store must not exhaust the connections of the others.
        Some(_) if run.arguments.event.get_event_seconds().is_some() => EVENT_CONNECTION_COUNT,
        Some(rate) => (rate as usize * 30 / 1000 + 4 * run.target.thread_count).max(MIN_CONNECTION_COUNT),
        None => SATURATION_CONNECTION_COUNT,
    };
    run.arguments.connections.unwrap_or(default_count.min((run.distribution.active_count * 4).div_ceil(5)))
}

struct Schedule {
    /// This thread's fraction of the arrivals.
    share: f64,
    previous_arrival: Cell<Option<Instant>>,
}

impl Schedule {
    /// Returns the next arrival, or the current time in a closed loop.
    fn take_arrival(&self, run: &RunContext) -> Instant {
        let Some(mut rate) = run.arguments.rate else { return Instant::now() };
        let previous = self.previous_arrival.get().unwrap_or(run.get_start());
        if let Some((burst_rate, event)) = run.arguments.event.burst_rate.zip(run.arguments.event.get_event_seconds())
            && (run.get_time(event.start)..run.get_time(event.end)).contains(&previous)
        {
            rate = burst_rate;
        }
        let arrival = previous + sample_arrival_gap(f64::from(rate) * self.share);
        self.previous_arrival.set(Some(arrival));
        arrival
    }
}

pub async fn create_tasks<'a>(context: &'a ThreadContext<'a>, failover: Option<&'a Failover>) -> Result<Vec<Task<'a>>> {
    let connection_count = count_connections(context.run);
    let indexes = context.list_task_indexes(connection_count);
    let share = indexes.len() as f64 / connection_count as f64;
    let schedule = Rc::new(Schedule { share, previous_arrival: Cell::new(None) });
    let mut tasks: Vec<Task> = Vec::new();
    for _ in indexes {
        tasks.push(Box::pin(run_client(context, failover, schedule.clone(), context.open_session().await?)));
    }
    Ok(tasks)
}

async fn run_client(
    context: &ThreadContext<'_>,
    failover: Option<&Failover>,
    schedule: Rc<Schedule>,
    mut session: Session,
) -> Result<()> {
    let end = context.run.get_window().end;
    let queue_timeout = Duration::from_millis(context.run.arguments.queue_timeout_ms.into());
    loop {
        let scheduled = schedule.take_arrival(context.run);
        if scheduled >= end {
            // Closing connections costs server CPU, so it must not happen during the measurement.
            context.timer.sleep_until(end + Duration::from_millis(100)).await;
            return Ok(());
        }
        if scheduled > Instant::now() {
            context.timer.sleep_until(scheduled).await;
            context.record_duration("scheduling_lag", scheduled.elapsed());
        } else if context.run.arguments.rate.is_some() {
            context.add_count("arrivals_without_idle_connection", 1);
            if scheduled.elapsed() > queue_timeout {
                context.record_outcome(STEADY_SERIES, scheduled, &mut session, Some("QueueTimeout"));
                continue;
            }
        }
        let lease = context.draw_database().await;
        let is_affected = failover.is_some_and(|failover| failover.is_affected(lease.index));
        let series = if is_affected { AFFECTED_SERIES } else { STEADY_SERIES };
        let operation = async |session: &mut Session| run_transaction(context, session, lease).await;
        context.measure_operation(series, scheduled, &mut session, operation).await?;
    }
}

async fn run_transaction(context: &ThreadContext<'_>, session: &mut Session, mut lease: Lease<'_>) -> Result<()> {
    let (database, model) = lease.get_name_and_model();
    resolve_outcome(session, database, model).await?;
    let transaction = model.sample_transaction(&mut rand::rng());
    model.unresolved = Some(transaction);
    let attempt = async |session: &mut Session| {
        let mut statements = Statements { session, database };
        for read in list_reads(transaction) {
            check_read(&mut statements, model, read).await?;
            context.wait_think_time(statements.session).await;
        }
        send_writes(&mut statements, model, transaction).await
    };
    session.with_transaction(attempt).await?;
    model.apply_transaction(transaction);
    Ok(())
}
