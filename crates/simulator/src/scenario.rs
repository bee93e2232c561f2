//! The course of one seed: start the cluster, run load and faults, wait for recovery, check the history.

use crate::Random;
use crate::archive;
use crate::change_stream::watch_database;
use crate::control::{self, SCHEMA_NAME, choose_home_region, create_root_driver};
use crate::counters::Counters;
use crate::driver::{Driver, list_documents};
use crate::erasure::{check_erasure, compute_upload_delay};
use crate::executor::Simulation;
use crate::faults::{Fault, draw_faults, inject_faults, list_spike_databases, prepare_region_removal};
use crate::feed::{drain_feeds, follow_feed};
use crate::history::DatabaseHistory;
use crate::layout::{REGION_NAMES, ROOT_USER, SHORT_ERASURE_DEADLINE_SECONDS, SHORT_OUTCOME_RETENTION_MS};
use crate::monitor::monitor_replicas;
use crate::network::{MILLISECOND, SECOND};
use crate::operator::run_init;
use crate::region_copies::run_region_copies;
use crate::replicas::compare_replicas;
use crate::verification::{verify_database, wait_for_recovery};
use crate::workload::{Client, Profile};
use crate::world::World;
use bson::doc;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_base::planted_bug::{PlantedBug, set_planted_bug};
use hearthdb_store::InitRequest;
use rand::SeedableRng;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Mutex;

const LOAD_DURATION: u64 = 15 * SECOND;
/// Leaves time for load after a quorum override has taken effect.
const LOAD_DURATION_WITH_LOSS: u64 = 22 * SECOND;
/// Covers a slow job's completion delay of up to 1 s, and the commits of the writes that have waited for the job.
const SLOW_JOB_COMPLETION_TIME: u64 = 2 * SECOND;

/// What happened in a run that passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Covers every message and reply, and their times.
    pub trace_hash: u64,
    /// How often each fault and each result occurred, and the totals of some metrics.
    pub counts: BTreeMap<String, u64>,
}

/// What a run takes from its caller instead of its seed.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Empty lets the seed choose.
    pub faults: Vec<Fault>,
    pub planted_bug: Option<PlantedBug>,
    /// Backs every region up continuously, with outages of the object store, and checks restores.
    pub has_archive: bool,
    /// Runs the scenario of `region_copies.rs` instead of the workload and the faults.
    pub copies_regions: bool,
}

/// Returns the violated promise, or the message of a node's panic.
pub fn run_seed(seed: u64, options: &RunOptions) -> Result<Report, String> {
    set_planted_bug(options.planted_bug);
    set_thread_version(SUPPORTED_VERSIONS.max);
    let run = || {
        let counters = Counters::default();
        let simulation = Simulation::new(World::new(Random::seed_from_u64(seed), counters.clone()));
        simulation.spawn_task(run_scenario(simulation.clone(), options.clone()));
        metrics::with_local_recorder(&counters, || simulation.run_tasks());
        let trace_hash = simulation.get_world().network.get_trace_hash();
        let mut counts = simulation.history.take().counts;
        counts.extend(counters.list_values());
        Report { trace_hash, counts }
    };
    std::panic::catch_unwind(run).map_err(|payload| match payload.downcast::<String>() {
        Ok(message) => *message,
        Err(payload) => payload.downcast_ref::<&str>().copied().unwrap_or("a panic without a message").to_owned(),
    })
}

/// Runs `seeds` on all cores, and calls `handle_result` for each as it ends.
#[expect(clippy::disallowed_methods, reason = "each seed runs on one thread")]
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    options: &RunOptions,
    handle_result: impl FnMut(u64, Result<Report, String>) + Send,
) {
    let (seeds, handle_result) = (Mutex::new(seeds), Mutex::new(handle_result));
    let take_seed = || seeds.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let result = run_seed(seed, options);
                    handle_result.lock().unwrap()(seed, result);
                }
            });
        }
    });
}

async fn run_scenario(
    simulation: Rc<Simulation>,
    RunOptions { mut faults, has_archive, copies_regions, .. }: RunOptions,
) {
    if copies_regions {
        return run_region_copies(simulation).await;
    }
    if faults.is_empty() {
        faults = draw_faults(&simulation);
    }
    let object_store = has_archive.then(|| archive::create_object_store(&simulation));
    let mut driver = start_cluster(&simulation).await;
    let names = create_databases(&mut driver, &faults).await;
    if faults.contains(&Fault::RemoveRegion) {
        prepare_region_removal(&simulation, &faults).await;
    }
    let has_loss = faults.iter().any(|fault| fault.loses_commits());
    let end_time = simulation.get_time() + if has_loss { LOAD_DURATION_WITH_LOSS } else { LOAD_DURATION };
    let erasure_deadline_seconds = simulation.get_world().layout.storage.erasure_deadline_seconds;
    let checks_erasure = erasure_deadline_seconds == SHORT_ERASURE_DEADLINE_SECONDS;

    if checks_erasure || has_archive {
        let deadline = checks_erasure.then(|| erasure_deadline_seconds * SECOND + compute_upload_delay(&simulation));
        simulation.spawn_monitor(monitor_replicas(simulation.clone(), deadline));
    }
    if let Some(object_store) = object_store {
        archive::start_archive_clients(&simulation, object_store, &names, end_time);
    }
    start_data_clients(&simulation, &names, end_time);
    start_control_clients(&simulation, &names, has_loss, end_time);
    // After a short retention of outcomes, a network duplicate may insert a deleted document again.
    let has_short_retention = simulation.get_world().layout.limits.outcome_retention_ms == SHORT_OUTCOME_RETENTION_MS;
    if checks_erasure && !has_short_retention {
        simulation.spawn_task(control::erase_documents(simulation.clone(), end_time));
    }
    inject_faults(simulation.clone(), &faults, names, end_time).await;
    while simulation.get_unfinished_task_count() > 1 {
        simulation.sleep_for(100 * MILLISECOND).await;
    }

    simulation.get_world().restart_lost_nodes();
    driver.close_connection();
    // A write that is still in flight could change the final state after it has been read.
    let last_arrival_time = simulation.get_world().network.last_late_arrival_time;
    simulation.sleep_for(last_arrival_time.saturating_sub(simulation.get_time())).await;
    wait_for_recovery(&mut driver).await;
    wait_for_slow_jobs(&simulation).await;
    drain_feeds(&mut driver).await;
    let names = Vec::from_iter(simulation.history.borrow().databases.keys().cloned());
    for name in &names {
        verify_database(&mut driver, name).await;
    }
    compare_replicas(&simulation).await;
    if checks_erasure {
        check_erasure(&driver, &names, erasure_deadline_seconds).await;
        simulation.count_event("ErasureChecked");
    }
}

/// A job keeps its delay of up to 100 s after `Fault::SlowDisk` has ended. It may execute a write whose client has timed
/// out, which must not commit after the final state has been read.
async fn wait_for_slow_jobs(simulation: &Rc<Simulation>) {
    let last_job_time = simulation.get_world().nodes.iter().map(|node| node.machine.last_slow_job_time.get()).max();
    let end_time = last_job_time.unwrap_or(0) + SLOW_JOB_COMPLETION_TIME;
    if let Some(delay) = end_time.checked_sub(simulation.get_time()) {
        simulation.sleep_for(delay).await;
    }
}

/// Returns a driver of the root user.
pub(crate) async fn start_cluster(simulation: &Rc<Simulation>) -> Driver {
    let max_skew_ms = simulation.choose_value(&[0, 20, 500]);
    let node_count = simulation.get_world().nodes.len();
    for node in 0..node_count {
        simulation.shift_clock(node, simulation.draw_number(0..2 * max_skew_ms + 1) as i64 - max_skew_ms as i64);
    }
    REGION_NAMES.iter().for_each(|region| simulation.get_world().start_region(region));
    run_init(simulation, InitRequest::Cluster { awaits_announcements: false }).await;
    let replica_count = simulation.get_world().layout.replica_count;
    let min_replica_count = if simulation.get_world().layout.may_change_replica_count { 3 } else { replica_count };
    simulation.history.borrow_mut().min_majority_count = min_replica_count as usize / 2 + 1;
    simulation.count_event(format!("RunsWith{replica_count}Replicas"));
    let mut driver = create_root_driver(simulation);
    wait_for_recovery(&mut driver).await;
    driver
}

/// Returns the names of the databases that the workload uses and moves.
async fn create_databases(driver: &mut Driver, faults: &[Fault]) -> Vec<String> {
    let simulation = driver.simulation.clone();
    driver.run_until("admin", &control::build_apply_schema(&simulation), |_| true).await;
    let mut create_in_region = async |names: Vec<String>, first_region| {
        let command = doc! {"createDatabases": &names, "region": first_region, "schema": SCHEMA_NAME};
        driver.run_until("admin", &command, |reply| list_documents(reply, "errors").next().is_none()).await;
        let histories = names.into_iter().map(|name| (name, DatabaseHistory { first_region, ..Default::default() }));
        simulation.history.borrow_mut().databases.extend(histories);
    };
    let names = Vec::from_iter((0..simulation.draw_number(1..4)).map(|index| format!("journal_{index}")));
    for name in &names {
        create_in_region(vec![name.clone()], choose_home_region(&simulation)).await;
    }
    if faults.contains(&Fault::LoadSpike) {
        create_in_region(list_spike_databases().collect(), REGION_NAMES[0]).await;
    }
    // A fault right after a create may make the name unknown for some seconds, which the workload does not expect.
    simulation.sleep_for(500 * MILLISECOND).await;
    names
}

fn start_data_clients(simulation: &Rc<Simulation>, names: &[String], end_time: u64) {
    let has_ttl_index = simulation.get_world().layout.has_ttl_index;
    let outcome_retention_ms = simulation.get_world().layout.limits.outcome_retention_ms;
    let profile = Profile {
        max_idle_time: simulation.choose_value(&[50, 150, 400]) * MILLISECOND,
        max_think_time: simulation.choose_value(&[2, 10, 60]) * MILLISECOND,
        max_padding_bytes: simulation.choose_value(&[10, 10, 2_000, 2_000, 40_000]),
        expiry_probability: if has_ttl_index { 0.7 } else { 0.0 },
        late_retry_probability: if outcome_retention_ms == SHORT_OUTCOME_RETENTION_MS { 0.8 } else { 0.02 },
    };
    for _ in 0..simulation.draw_number(4..10) {
        let is_local = simulation.draw_bool(0.8);
        let region = if is_local { choose_home_region(simulation) } else { simulation.choose_value(&REGION_NAMES) };
        let client = Client::new(Driver::new(simulation, region, ROOT_USER), profile);
        simulation.spawn_task(client.run_until(names.to_vec(), end_time));
    }
    for _ in 0..simulation.choose_value(&[0, 0, 1, 2]) {
        let driver = Driver::new(simulation, simulation.choose_value(&REGION_NAMES), ROOT_USER);
        simulation.spawn_task(follow_feed(driver, end_time));
    }
    for name in names.iter().filter(|_| simulation.draw_bool(0.5)) {
        let forbids_compaction = simulation.draw_bool(0.7);
        simulation.history.borrow_mut().databases.get_mut(name).unwrap().forbids_compaction = forbids_compaction;
        for _ in 0..simulation.draw_number(1..3) {
            let driver = Driver::new(simulation, simulation.choose_value(&REGION_NAMES), ROOT_USER);
            simulation.spawn_task(watch_database(driver, name.clone(), end_time));
        }
    }
}

/// With `has_loss`, more names and users are created, so that some are among the lost commits.
fn start_control_clients(simulation: &Rc<Simulation>, names: &[String], has_loss: bool, end_time: u64) {
    for name in names {
        simulation.spawn_task(control::move_database(simulation.clone(), name.clone(), end_time));
    }
    simulation.spawn_task(control::recreate_databases(simulation.clone(), end_time));
    if has_loss {
        simulation.spawn_task(control::create_permanent_databases(simulation.clone(), end_time));
    }
    for index in 0..if has_loss { 4 } else { 1 } {
        let (user, latest_time) = (format!("user_{index}"), end_time - 9 * SECOND);
        simulation.spawn_task(control::revoke_user(simulation.clone(), user, names[0].clone(), latest_time));
    }
}
