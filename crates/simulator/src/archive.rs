//! Continuous backup under faults: outages of the object store, and restores to random times.
//!
//! Each restore joins the history as a read-only transaction, so it must be a snapshot in the serial order. The events of
//! a change stream have the exact times of the commits, and so determine which snapshot it must be.

mod gaps;
mod overrides;

use crate::control::create_root_driver;
use crate::driver::{Driver, Failure};
use crate::executor::Simulation;
use crate::history::{Attempt, Key, Lists, Operation, Outcome, Predicate};
use crate::layout::REGION_NAMES;
use crate::network::{MILLISECOND, SECOND};
use crate::node::compute_unix_time_ms;
use crate::workload::{COLLECTION, parse_lists};
use bson::{DateTime, Timestamp, doc};
use hearthdb_archive::{ArchiveSettings, MemoryObjectStore, derive_master_key};
use hearthdb_base::CommitTime;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use gaps::ArchiveHistory;

const FINAL_RESTORE_COUNT: usize = 6;
/// Of the times that were restored during the faults, this many are restored again.
const REPEATED_RESTORE_COUNT: usize = 2;
/// The codes for a time that the archive does not have.
const REJECTION_CODES: [i32; 2] = [26, 246];
/// The error of a corrupt or missing object has both parts. No fault of the simulator can explain it, unlike a damaged replica.
const CORRUPTION_MESSAGE_PARTS: [&str; 2] = ["object", "is damaged"];
/// Covers the clock skew, and the lead of commit times.
const TIME_MARGIN_MS: i64 = 1500;
/// A leader whose clock has jumped by no more keeps it.
const MAX_LEADER_LEAD_MS: i64 = 1000;
const ARCHIVE_URL: &str = "s3://bucket";

pub struct RestoreRecord {
    time_ms: i64,
    start_time: u64,
    /// When the copy had been read.
    end_time: u64,
    lists: Lists,
    /// Every shard had uploaded everything. Otherwise the source of a move may have responded for the first moments of
    /// its target, whose clock can be behind.
    is_final: bool,
}

/// Returns the time of the simulation at which a correct clock reads `time_ms`.
fn convert_to_time(time_ms: i64) -> u64 {
    (time_ms - compute_unix_time_ms(0)).max(0) as u64 * MILLISECOND
}

/// Returns by how much a commit time can differ from a correct clock, within the fault model.
fn compute_margin_ms(simulation: &Simulation) -> i64 {
    TIME_MARGIN_MS + if simulation.history.borrow().count_wrong_clocks() > 0 { MAX_LEADER_LEAD_MS } else { 0 }
}

/// Must precede the start of the stores.
pub fn create_object_store(simulation: &Simulation) -> MemoryObjectStore {
    let object_store = MemoryObjectStore::default();
    let settings = ArchiveSettings {
        factory: Arc::new(object_store.clone()),
        master_key: Some(derive_master_key("simulated")),
        upload_interval: Duration::from_millis(simulation.choose_value(&[50, 500, 3000])),
        max_spool_bytes: simulation.choose_value(&[20 << 10, 1 << 30, 1 << 30, 1 << 30]),
    };
    simulation.get_world().layout.archive = Some(settings);
    object_store
}

pub fn start_archive_clients(
    simulation: &Rc<Simulation>,
    object_store: MemoryObjectStore,
    names: &[String],
    end_time: u64,
) {
    let retention_seconds = simulation.choose_value(&[8, 1_000_000, 1_000_000]);
    simulation.history.borrow_mut().archive.retention = retention_seconds as u64 * SECOND;
    simulation.spawn_monitor(gaps::record_key_times(simulation.clone()));
    for region in REGION_NAMES {
        let mut driver = create_root_driver(simulation);
        let command =
            doc! {"configureRegion": region, "archive": {"url": ARCHIVE_URL, "retentionSeconds": retention_seconds}};
        simulation.spawn_task(async move {
            driver.run_until("admin", &command, |_| true).await;
            driver.simulation.history.borrow_mut().archive.configured_time = driver.simulation.get_time();
        });
    }
    if simulation.draw_bool(0.6) {
        simulation.spawn_task(inject_outages(simulation.clone(), object_store, end_time));
    }
    for name in names {
        let (mut driver, name) = (create_root_driver(simulation), name.clone());
        simulation.spawn_task(async move {
            while driver.simulation.get_time() < end_time {
                driver.simulation.sleep_up_to(4 * SECOND).await;
                let age_ms = driver.simulation.draw_number(0..6000) as i64;
                let time_ms = compute_unix_time_ms(driver.simulation.get_time()) - age_ms;
                record_restore(&mut driver, &name, time_ms, false).await;
            }
        });
    }
}

async fn inject_outages(simulation: Rc<Simulation>, object_store: MemoryObjectStore, end_time: u64) {
    while simulation.get_time() < end_time {
        simulation.sleep_up_to(6 * SECOND).await;
        object_store.set_outage(Some(simulation.draw_number(0..30)));
        simulation.history.borrow_mut().archive.has_outage = true;
        simulation.count_event("ArchiveOutage");
        simulation.sleep_up_to(simulation.choose_value(&[200 * MILLISECOND, 4 * SECOND])).await;
        object_store.set_outage(None);
        simulation.history.borrow_mut().archive.has_outage = false;
    }
}

/// Returns the lists of `name` at `time_ms`, or `None` after a rejection or a fault.
async fn read_restored_lists(driver: &mut Driver, name: &str, time_ms: i64, is_final: bool) -> Option<Lists> {
    let simulation = driver.simulation.clone();
    let copy_name = format!("copy_{}", simulation.draw_number(0..u64::MAX));
    let command = doc! {"restoreDatabase": name, "atTime": DateTime::from_millis(time_ms), "as": &copy_name, "region": REGION_NAMES[0]};
    if let Err(failure) = driver.run_command("admin", &command).await {
        if let Failure::Reply(reply) = &failure {
            let message = reply.get_str("errmsg").unwrap();
            let is_corrupt = CORRUPTION_MESSAGE_PARTS.iter().all(|part| message.contains(part));
            assert!(!is_corrupt, "{command} fails with {failure:?}");
        }
        let is_rejected = failure.get_code().is_some_and(|code| REJECTION_CODES.contains(&code));
        simulation.count_event(if is_rejected { "ArchiveRefused" } else { "ArchiveRestoreFailed" });
        if is_final {
            assert!(is_rejected, "{command} fails after the faults with {failure:?}");
            check_refusal(&simulation, name, time_ms, &format!("{failure:?}"));
        }
        return None;
    }
    // The secondary index must agree with the documents.
    let filter = if simulation.draw_bool(0.5) {
        doc! {"key": {"$gte": 0}}
    } else {
        doc! {}
    };
    let find = doc! {"find": COLLECTION, "filter": filter, "projection": {"padding": 0}, "batchSize": i32::MAX};
    let (result, mut lists) = (driver.run_command(&copy_name, &find).await, Lists::new());
    let result = result.ok()?;
    let documents = result.get_document("cursor").unwrap().get_array("firstBatch").unwrap();
    parse_lists(documents, &mut lists);
    // A copy that stays behind does no harm.
    let is_dropped = driver.run_command(&copy_name, &doc! {"dropDatabase": 1}).await.is_ok();
    if is_dropped
        && simulation.draw_bool(0.3)
        && driver.run_command("admin", &doc! {"undropDatabase": &copy_name}).await.is_ok()
        && let Ok(reply) = driver.run_command(&copy_name, &find).await
        && !simulation.history.borrow().may_have_lost_commit(0)
    {
        let mut undropped_lists = Lists::new();
        parse_lists(reply.get_document("cursor").unwrap().get_array("firstBatch").unwrap(), &mut undropped_lists);
        assert_eq!(undropped_lists, lists, "the undrop of {copy_name}");
        simulation.count_event("ArchiveUndropped");
    }
    simulation.count_event("ArchiveRestored");
    Some(lists)
}

async fn record_restore(driver: &mut Driver, name: &str, time_ms: i64, is_final: bool) {
    let start_time = driver.simulation.get_time();
    let lists = read_restored_lists(driver, name, time_ms, is_final).await;
    let (end_time, mut history) = (driver.simulation.get_time(), driver.simulation.history.borrow_mut());
    let database = history.databases.get_mut(name).unwrap();
    match lists {
        Some(lists) => database.restores.push(RestoreRecord { time_ms, start_time, end_time, lists, is_final }),
        None => database.unrestored_times_ms.push(time_ms),
    }
}

/// Panics unless `error`, the refusal of a restore to `time_ms` after the faults, has a documented cause.
fn check_refusal(simulation: &Simulation, name: &str, time_ms: i64, error: &str) {
    let was_restored =
        simulation.history.borrow().databases[name].restores.iter().any(|other| other.time_ms == time_ms);
    let (time, margin) = (convert_to_time(time_ms), compute_margin_ms(simulation) as u64 * MILLISECOND);
    match gaps::explain_refusal(simulation, name, (time, margin), error, was_restored) {
        Ok(cause) => simulation.count_event(format!("ArchiveRefused:{cause}")),
        Err(details) => panic!("the restore of {name} to {time_ms} is refused outside a gap: {error}; {details}"),
    }
}

/// Restores `name` to more times, and adds all its restores to its attempts.
pub async fn verify_restores(driver: &mut Driver, name: &str, final_lists: &Lists) {
    let simulation = driver.simulation.clone();
    let (has_wrong_clock, margin_ms) =
        (simulation.history.borrow().exceeds_clock_model(), compute_margin_ms(&simulation));
    let description = driver.run_until("admin", &doc! {"describeDatabase": name}, |_| true).await;
    let is_archived = REGION_NAMES.contains(&description.get_str("region").unwrap());
    if is_archived && !has_wrong_clock {
        let min_time_ms = compute_unix_time_ms(simulation.get_time()) + margin_ms;
        let is_recent = |reply: &bson::Document| {
            reply.get_datetime("latestRestoreTime").is_ok_and(|time| time.timestamp_millis() >= min_time_ms)
        };
        let reply = driver.run_until("admin", &doc! {"describeDatabase": name}, is_recent).await;
        let lists = read_restored_lists(
            driver,
            name,
            reply.get_datetime("latestRestoreTime").unwrap().timestamp_millis(),
            true,
        )
        .await;
        assert_eq!(lists.as_ref(), Some(final_lists), "the restore of {name} to its latestRestoreTime");
        simulation.count_event("ArchiveLatestChecked");
    }
    let repeated_times_ms = {
        let database = &simulation.history.borrow().databases[name];
        let restored_times_ms = database.restores.iter().map(|restore| restore.time_ms);
        Vec::from_iter(restored_times_ms.take(REPEATED_RESTORE_COUNT).chain(database.unrestored_times_ms.clone()))
    };
    if is_archived && !has_wrong_clock {
        for time_ms in repeated_times_ms {
            record_restore(driver, name, time_ms, true).await;
        }
    }
    for _ in 0..FINAL_RESTORE_COUNT {
        let attempts = &simulation.history.borrow().databases[name]
            .attempts
            .iter()
            .map(|attempt| attempt.end_time)
            .collect::<Vec<_>>();
        let time_ms = compute_unix_time_ms(if attempts.is_empty() { 0 } else { simulation.choose_value(attempts) });
        record_restore(driver, name, time_ms, is_archived && !has_wrong_clock).await;
    }

    let restores = std::mem::take(&mut simulation.history.borrow_mut().databases.get_mut(name).unwrap().restores);
    for restore in restores {
        add_restore(&simulation, name, restore);
    }
}

/// Checks `restore` as far as an override allows, and adds it to the attempts if it belongs to the final history.
fn add_restore(simulation: &Simulation, name: &str, mut restore: RestoreRecord) {
    let (time_ms, margin_ms) = (restore.time_ms, compute_margin_ms(simulation));
    let mut history = simulation.history.borrow_mut();
    // A commit gets its time when it is proposed, and an outage can hide it from reads for any time after that. So a
    // read after `time_ms` may lack a restored commit, but no restored commit has started later.
    let (start_time, max_start_time) = match history.exceeds_clock_model() {
        true => (0, u64::MAX),
        false => (convert_to_time(time_ms - margin_ms), convert_to_time(time_ms + margin_ms)),
    };
    let database = &history.databases[name];
    let later_attempts = database.attempts.iter().filter(|attempt| attempt.start_time > max_start_time);
    for (key, value) in later_attempts.flat_map(Attempt::list_appends) {
        let is_restored = restore.lists.get(&key).is_some_and(|values| values.contains(&value));
        assert!(!is_restored, "the restore of {name} to {time_ms} has a later append: key={key} value={value}");
    }
    let predicate = Predicate { first_key: 0, last_key: database.last_value + 10, min_length: 1 };
    let mut attempt = Attempt {
        start_time,
        end_time: max_start_time.max(restore.end_time),
        operations: vec![Operation::Read(predicate, restore.lists.clone())],
        outcome: Outcome::Committed,
        is_single_write: false,
        has_commit_request: false,
    };
    if overrides::check_restore(&mut history, name, &mut restore, &mut attempt) {
        let database = history.databases.get_mut(name).unwrap();
        database.attempts.push(attempt);
        database.restores.push(restore);
    }
}

/// `events` has the commit time, the key and the list index of appends to `name`.
pub fn check_restore_times(simulation: &Simulation, name: &str, events: impl Iterator<Item = (Timestamp, Key, usize)>) {
    let mut has_checked = false;
    for (time, key, index) in events {
        let commit_ms = CommitTime(u64::from(time.time) << 32 | u64::from(time.increment)).to_unix_ms();
        for RestoreRecord { time_ms, lists, is_final, .. } in &simulation.history.borrow().databases[name].restores {
            let is_restored = lists.get(&key).is_some_and(|values| index < values.len());
            assert!(
                is_restored == (commit_ms <= *time_ms) || !(is_restored || *is_final),
                "the restore of {name} to {time_ms}: key={key} index={index} commit_ms={commit_ms} is_restored={is_restored}"
            );
            has_checked |= is_final;
        }
    }
    if has_checked {
        simulation.count_event("ArchiveTimeChecked");
    }
}
