//! Migration waves: databases move between two regions at a fixed rate while they are written.
//!
//! During each move and once after it, a client of the old region increments a counter in the database. Each reply
//! must continue the sequence, and the new region must then return the last value, so a write that was lost, applied
//! twice or applied at the old home is an incorrect result. The slowest write of each move is recorded as
//! `write_pause`.

use crate::arguments::MigrationArguments;
use crate::context::{Task, ThreadContext};
use crate::error::{Result, check_range};
use crate::statements::{Statements, build_find_by_id};
use crate::target::ClusterFile;
use anyhow::{Context, ensure};
use bson::rawdoc;
use futures_util::future::try_join_all;
use hearthdb_client::{Client, Session, reply::get_integer};
use std::cell::Cell;
use std::time::{Duration, Instant};

const COUNTER_COLLECTION: &str = "move_counter";
/// There are enough concurrent tasks to keep the rate while a move takes this long.
const MAX_MEAN_MOVE_SECONDS: usize = 4;
const MIN_TASK_COUNT: usize = 16;

pub fn count_moving_databases(arguments: &MigrationArguments, database_count: usize) -> usize {
    arguments.moves_per_minute.map_or(0, |_| arguments.moving_databases.unwrap_or(database_count.div_ceil(2)))
}

struct RegionSession<'a> {
    region: &'a str,
    session: Session,
}

struct MovingDatabase {
    name: String,
    is_at_home: bool,
    /// The `_id` of the counter, which differs between runs.
    counter_id: i64,
    /// Bounds on the counter. They differ only while the outcome of a write is unknown.
    min_value: i64,
    max_value: i64,
}

impl MovingDatabase {
    fn check_counter(&self, value: Option<i64>) -> Result<i64> {
        check_range(&self.name, "counter of a moving database", value, self.min_value..=self.max_value)
    }

    async fn increment_counter(&mut self, session: &mut Session) -> Result<()> {
        let command = rawdoc! {
            "findAndModify": COUNTER_COLLECTION, "query": {"_id": self.counter_id}, "update": {"$inc": {"value": 1i64}},
            "upsert": true, "new": true,
        };
        self.max_value += 1;
        let reply = session.run_retryable_write(&self.name, &command).await?;
        self.min_value += 1;
        let value = reply.get_document("value").ok().and_then(|counter| get_integer(counter, "value"));
        self.min_value = self.check_counter(value)?;
        Ok(())
    }
}

pub async fn create_tasks<'a>(context: &'a ThreadContext<'a>) -> anyhow::Result<Vec<Task<'a>>> {
    let (run, arguments) = (context.run, &context.run.arguments.migration);
    let Some((moves_per_minute, other_region)) = arguments.moves_per_minute.zip(arguments.move_to.as_deref()) else {
        return Ok(Vec::new());
    };
    let home_region = run.target.region.as_deref().context("--moves-per-minute requires --region or --dir")?;
    ensure!(home_region != other_region, "--move-to must differ from the home region {home_region:?}");
    let other_uri = match &run.target.cluster_directory {
        Some(directory) => ClusterFile::read_from(directory)?.get_uri(other_region)?,
        None => arguments.move_to_uri.clone().context("--move-to requires --move-to-uri or --dir")?,
    };
    let other_client = Client::connect_with_options(run.target.parse_uri(&other_uri)?).await?;
    let moving_count = count_moving_databases(arguments, run.table.dataset.database_count);
    let task_count = (moves_per_minute as usize * MAX_MEAN_MOVE_SECONDS / 60).max(MIN_TASK_COUNT).min(moving_count);
    let move_interval = Duration::from_secs(60) / moves_per_minute;
    let create_task = async |task_index: usize| {
        let databases = (task_index..moving_count).step_by(task_count).map(|offset| {
            // Using the model includes the database in the final reconciliation.
            let mut lease = run.table.try_lease(run.steady_database_count + offset).expect("one task owns each index");
            let name = lease.get_name_and_model().0.into();
            MovingDatabase { name, is_at_home: true, counter_id: rand::random(), min_value: 0, max_value: 0 }
        });
        let home = RegionSession { region: home_region, session: context.open_session().await? };
        let mut other = RegionSession { region: other_region, session: other_client.start_session() };
        other.session.acquire_connection().await?;
        let offsets = (task_index as u32..).step_by(task_count).map(move |move_index| move_interval * move_index);
        anyhow::Ok(Box::pin(run_moves(context, databases.collect(), offsets, home, other)) as Task)
    };
    // Each connection to the other region takes several round trips to open.
    try_join_all(context.list_task_indexes(task_count).map(create_task)).await
}

async fn send_move(session: &mut Session, database: &str, region: &str) -> Result<()> {
    session.run_command("admin", &rawdoc! {"moveDatabase": database, "toRegion": region}).await?;
    Ok(())
}

/// Moves `databases` in round-robin order at `offsets` from the start of the run, and returns them all home afterwards.
async fn run_moves<'a>(
    context: &ThreadContext<'_>,
    mut databases: Vec<MovingDatabase>,
    offsets: impl Iterator<Item = Duration>,
    mut home: RegionSession<'a>,
    mut other: RegionSession<'a>,
) -> Result<()> {
    for (offset, index) in offsets.zip((0..databases.len()).cycle()) {
        let scheduled = context.run.get_start() + offset;
        if scheduled.max(Instant::now()) >= context.run.get_window().end {
            break;
        }
        context.timer.sleep_until(scheduled).await;
        let database = &mut databases[index];
        let (source, destination) = if database.is_at_home { (&mut home, &mut other) } else { (&mut other, &mut home) };
        measure_move(context, scheduled, database, &mut source.session, destination).await?;
    }
    context.timer.sleep_until(context.run.get_window().end).await;
    for database in databases.iter().filter(|database| !database.is_at_home) {
        send_move(&mut home.session, &database.name, home.region).await?;
    }
    Ok(())
}

async fn measure_move(
    context: &ThreadContext<'_>,
    scheduled: Instant,
    database: &mut MovingDatabase,
    source_session: &mut Session,
    destination: &mut RegionSession<'_>,
) -> Result<()> {
    let name = database.name.clone();
    let has_returned = Cell::new(false);
    let run_move = async {
        let operation = async |session: &mut Session| send_move(session, &name, destination.region).await;
        let result = context.measure_operation("moves", scheduled, &mut destination.session, operation).await;
        has_returned.set(true);
        result
    };
    let run_writes = async {
        let write_interval = Duration::from_millis(context.run.arguments.migration.write_interval_ms.into());
        let mut max_latency = Duration::ZERO;
        loop {
            let (is_last, start) = (has_returned.get(), Instant::now());
            let operation = async |session: &mut Session| database.increment_counter(session).await;
            context.measure_operation("writes_during_moves", start, source_session, operation).await?;
            max_latency = max_latency.max(start.elapsed());
            if is_last {
                return Ok(max_latency);
            }
            context.timer.sleep_until(start + write_interval).await;
        }
    };
    let (has_moved, write_pause) = tokio::try_join!(run_move, run_writes)?;
    database.is_at_home ^= has_moved;
    context.record_duration("write_pause", write_pause);

    let attempt = async |session: &mut Session| {
        let command = build_find_by_id(COUNTER_COLLECTION, database.counter_id);
        let value = Statements { session, database: &name }.read_integer(&command, "value").await?;
        database.check_counter(value.or(Some(0))).map(drop)
    };
    let operation = async |session: &mut Session| session.with_transaction(attempt).await;
    context.measure_operation("reads_after_moves", Instant::now(), &mut destination.session, operation).await.map(drop)
}
