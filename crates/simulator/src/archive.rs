//! Continuous backup under faults: outages of the object store, and restores to random times.
//!
//! Each restore joins the history as a read-only transaction, so it must be a snapshot in the serial order. The events of
//! a change stream have the exact times of the commits, and so determine which snapshot it must be.

use crate::control::create_root_driver;
use crate::driver::{Driver, Failure};
use crate::executor::Simulation;
use crate::history::{Attempt, Exposure, Key, Lists, Operation, Outcome, Predicate};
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

const FINAL_RESTORE_COUNT: usize = 6;
/// The codes for a time that the archive does not have.
const REJECTION_CODES: [i32; 2] = [26, 246];
/// The error of a corrupt or missing object, which no fault of the simulator can explain.
const CORRUPTION_MESSAGE: &str = "is damaged";
/// Covers the clock skew, and the lead of commit times.
const TIME_MARGIN_MS: i64 = 1500;
/// A leader whose clock has jumped by no more keeps it.
const MAX_LEADER_LEAD_MS: i64 = 1000;
const ARCHIVE_URL: &str = "s3://bucket";

pub struct RestoreRecord {
    time_ms: i64,
    /// When the copy had been read.
    end_time: u64,
    lists: Lists,
    /// Every shard had uploaded everything. Otherwise the source of a move may have responded for the first moments of
    /// its target, whose clock can be behind.
    is_final: bool,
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
    for region in REGION_NAMES {
        let mut driver = create_root_driver(simulation);
        let command =
            doc! {"configureRegion": region, "archive": {"url": ARCHIVE_URL, "retentionSeconds": retention_seconds}};
        simulation.spawn_task(async move { drop(driver.run_until("admin", &command, |_| true).await) });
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
        simulation.count_event("ArchiveOutage");
        simulation.sleep_up_to(simulation.choose_value(&[200 * MILLISECOND, 4 * SECOND])).await;
        object_store.set_outage(None);
    }
}

/// Returns the lists of `name` at `time_ms`, or `None` after a rejection or a fault.
async fn read_restored_lists(driver: &mut Driver, name: &str, time_ms: i64, is_final: bool) -> Option<Lists> {
    let simulation = driver.simulation.clone();
    let copy_name = format!("copy_{}", simulation.draw_number(0..u64::MAX));
    let command = doc! {"restoreDatabase": name, "atTime": DateTime::from_millis(time_ms), "as": &copy_name, "region": REGION_NAMES[0]};
    if let Err(failure) = driver.run_command("admin", &command).await {
        if let Failure::Reply(reply) = &failure {
            assert!(!reply.get_str("errmsg").unwrap().contains(CORRUPTION_MESSAGE), "{command} fails with {failure:?}");
        }
        let is_rejected = failure.get_code().is_some_and(|code| REJECTION_CODES.contains(&code));
        simulation.count_event(if is_rejected { "ArchiveRefused" } else { "ArchiveRestoreFailed" });
        if is_rejected && is_final {
            check_refusal(driver, name, time_ms, &format!("{failure:?}")).await;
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
    if let Some(lists) = read_restored_lists(driver, name, time_ms, is_final).await {
        let (end_time, mut history) = (driver.simulation.get_time(), driver.simulation.history.borrow_mut());
        history.databases.get_mut(name).unwrap().restores.push(RestoreRecord { time_ms, end_time, lists, is_final });
    }
}

/// Returns whether any log has been replaced, which the archive records with a marker.
fn has_recorded_gap(simulation: &Simulation) -> bool {
    let factory = simulation.get_world().layout.archive.as_ref().expect("the run has an archive").factory.clone();
    REGION_NAMES.iter().any(|region| {
        let paths = factory.open_store(ARCHIVE_URL, region).and_then(|store| store.list_objects("logs"));
        paths.expect("the outages have ended").iter().any(|path| path.ends_with("/closed"))
    })
}

/// Panics if `error`, the refusal of a restore to `time_ms`, lies within the reported window but in no gap. A database that
/// has moved can have one without a record, after a failover before its first base image.
async fn check_refusal(driver: &mut Driver, name: &str, time_ms: i64, error: &str) {
    let description = driver.run_until("admin", &doc! {"describeDatabase": name}, |_| true).await;
    let get_time_ms = |field| description.get_datetime(field).ok().map(|time| time.timestamp_millis());
    let window = get_time_ms("earliestRestoreTime").zip(get_time_ms("latestRestoreTime"));
    let margin_ms = TIME_MARGIN_MS + MAX_LEADER_LEAD_MS;
    let is_in_window = window.is_some_and(|(first_ms, last_ms)| (first_ms + margin_ms..last_ms).contains(&time_ms));
    let has_moved = description.get_i64("epoch").unwrap() > 1;
    assert!(
        !is_in_window || has_recorded_gap(&driver.simulation) || has_moved,
        "the restore of {name} to {time_ms} is refused outside a gap: {error}; {description}"
    );
}

/// Restores `name` to more times, and adds all its restores to its attempts.
pub async fn verify_restores(driver: &mut Driver, name: &str, final_lists: &Lists) {
    let simulation = driver.simulation.clone();
    let (has_wrong_clock, margin_ms) = {
        let history = simulation.history.borrow();
        let margin_ms = TIME_MARGIN_MS + if history.count_wrong_clocks() > 0 { MAX_LEADER_LEAD_MS } else { 0 };
        (history.exceeds_clock_model(), margin_ms)
    };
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
    for _ in 0..FINAL_RESTORE_COUNT {
        let attempts = &simulation.history.borrow().databases[name]
            .attempts
            .iter()
            .map(|attempt| attempt.end_time)
            .collect::<Vec<_>>();
        let time_ms = compute_unix_time_ms(if attempts.is_empty() { 0 } else { simulation.choose_value(attempts) });
        record_restore(driver, name, time_ms, is_archived && !has_wrong_clock).await;
    }

    let mut history = simulation.history.borrow_mut();
    // The archive can have commits that a quorum override has lost, and a copy can lose its own.
    let may_differ = history.determine_exposure(name) != Exposure::None
        || history.find_store_loss().is_some_and(|loss| loss.region == Some(REGION_NAMES[0]));
    let database = history.databases.get_mut(name).unwrap();
    database.restores.retain(|_| !may_differ);
    let predicate = Predicate { first_key: 0, last_key: database.last_value + 10, min_length: 1 };
    let convert_time = |time_ms: i64| (time_ms - compute_unix_time_ms(0)).max(0) as u64 * MILLISECOND;
    for RestoreRecord { time_ms, end_time, lists, .. } in &database.restores {
        // A commit gets its time when it is proposed, and an outage can hide it from reads for any time after that. So a
        // read after `time_ms` may lack a restored commit, but no restored commit has started later.
        let max_start_time = if has_wrong_clock { u64::MAX } else { convert_time(time_ms + margin_ms) };
        let later_attempts = database.attempts.iter().filter(|attempt| attempt.start_time > max_start_time);
        for operation in later_attempts.flat_map(|attempt| &attempt.operations) {
            if let Operation::Append(key, value) = operation {
                let is_restored = lists.get(key).is_some_and(|values| values.contains(value));
                assert!(!is_restored, "the restore of {name} to {time_ms} has a later append: key={key} value={value}");
            }
        }
        database.attempts.push(Attempt {
            start_time: if has_wrong_clock { 0 } else { convert_time(time_ms - margin_ms) },
            end_time: max_start_time.max(*end_time),
            operations: vec![Operation::Read(predicate, lists.clone())],
            outcome: Outcome::Committed,
            is_single_write: false,
            has_commit_request: false,
        });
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
