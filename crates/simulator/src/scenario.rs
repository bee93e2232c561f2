//! The course of one seed: start the cluster, run load and faults, wait for recovery, check the history.

use crate::Random;
use crate::checker::check_database;
use crate::control::{self, SCHEMA_NAME, choose_home_region, create_root_driver};
use crate::counters::Counters;
use crate::driver::{DATABASE_LOST, Driver, RECOVERY_TIMEOUT, get_integer};
use crate::erasure::check_erasure;
use crate::executor::Simulation;
use crate::faults::{Fault, draw_faults, inject_faults, list_spike_databases};
use crate::history::{DatabaseHistory, Exposure, Lists};
use crate::layout::{
    ADDED_REGION, REGION_NAMES, ROOT_USER, SHORT_ERASURE_DEADLINE_SECONDS, SHORT_OUTCOME_RETENTION_MS,
};
use crate::network::{MILLISECOND, SECOND};
use crate::node::compute_unix_time_ms;
use crate::replicas::compare_replicas;
use crate::workload::{COLLECTION, Client, EXPIRING_COLLECTION, Profile, parse_lists};
use crate::world::World;
use bson::{DateTime, Document, doc};
use hearthdb_base::planted_bug::{PlantedBug, set_planted_bug};
use rand::SeedableRng;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Mutex;

const LOAD_DURATION: u64 = 15 * SECOND;
/// Leaves time for load after the override has taken effect.
const OVERRIDE_LOAD_DURATION: u64 = 22 * SECOND;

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
}

/// Returns the violated promise, or the message of a node's panic.
pub fn run_seed(seed: u64, options: &RunOptions) -> Result<Report, String> {
    set_planted_bug(options.planted_bug);
    let run = || {
        let counters = Counters::default();
        let simulation = Simulation::new(World::new(Random::seed_from_u64(seed), counters.clone()));
        simulation.spawn_task(run_scenario(simulation.clone(), options.faults.clone()));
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

async fn run_scenario(simulation: Rc<Simulation>, mut faults: Vec<Fault>) {
    if faults.is_empty() {
        faults = draw_faults(&simulation);
    }
    let names = start_cluster(&simulation, &faults).await;
    let has_override = faults.iter().any(|fault| fault.is_override());
    let end_time = simulation.get_time() + if has_override { OVERRIDE_LOAD_DURATION } else { LOAD_DURATION };
    let has_ttl_index = simulation.get_world().layout.has_ttl_index;
    let outcome_retention_ms = simulation.get_world().layout.limits.outcome_retention_ms;
    let erasure_deadline_seconds = simulation.get_world().layout.storage.erasure_deadline_seconds;
    let profile = Profile {
        max_idle_time: simulation.choose_value(&[50, 150, 400]) * MILLISECOND,
        max_think_time: simulation.choose_value(&[2, 10, 60]) * MILLISECOND,
        max_padding_bytes: simulation.choose_value(&[10, 10, 2_000, 2_000, 40_000]),
        expiry_probability: if has_ttl_index { 0.7 } else { 0.0 },
        late_retry_probability: if outcome_retention_ms == SHORT_OUTCOME_RETENTION_MS { 0.5 } else { 0.02 },
    };
    for _ in 0..simulation.draw_number(4..10) {
        let region = if simulation.draw_bool(0.8) {
            choose_home_region(&simulation)
        } else {
            simulation.choose_value(&REGION_NAMES)
        };
        simulation.spawn_task(
            Client::new(Driver::new(&simulation, region, ROOT_USER), profile).run_until(names.clone(), end_time),
        );
    }
    for name in &names {
        simulation.spawn_task(control::move_database(simulation.clone(), name.clone(), end_time));
    }
    simulation.spawn_task(control::recreate_databases(simulation.clone(), end_time));
    // An override may lose the drops, and keeps the data of a database that the catalog has lost.
    let checks_erasure = erasure_deadline_seconds == SHORT_ERASURE_DEADLINE_SECONDS && !has_override;
    if checks_erasure {
        simulation.spawn_task(control::erase_documents(simulation.clone(), end_time));
    }
    if has_override {
        simulation.spawn_task(control::create_lasting_databases(simulation.clone(), end_time));
    }
    for index in 0..if has_override { 4 } else { 1 } {
        let (user, latest_time) = (format!("user_{index}"), end_time - 9 * SECOND);
        simulation.spawn_task(control::revoke_user(simulation.clone(), user, names[0].clone(), latest_time));
    }
    inject_faults(simulation.clone(), &faults, names, end_time).await;
    while simulation.get_unfinished_task_count() > 1 {
        simulation.sleep_for(100 * MILLISECOND).await;
    }

    simulation.get_world().replace_lost_stores();
    let mut driver = create_root_driver(&simulation);
    wait_for_recovery(&mut driver).await;
    let names = Vec::from_iter(simulation.history.borrow().databases.keys().cloned());
    for name in &names {
        verify_database(&mut driver, name).await;
    }
    compare_replicas(&simulation).await;
    if checks_erasure {
        check_erasure(&simulation, erasure_deadline_seconds).await;
        simulation.count_event("ErasureChecked");
    }
}

/// Checks that the database accepts writes, and that its final state and its history keep the promises.
async fn verify_database(driver: &mut Driver, name: &str) {
    let simulation = driver.simulation.clone();
    if let Err(failure) = driver.run_until_decided(name, &doc! {"insert": "other", "documents": [{}]}).await {
        let may_be_lost = simulation.history.borrow().determine_exposure(name) == Exposure::AllCommits;
        assert!(may_be_lost && failure.get_code() == Some(DATABASE_LOST), "{name} fails with {failure:?}");
        driver.run_until(name, &doc! {"dropDatabase": 1}, |_| true).await;
        return simulation.count_event("DatabaseLost");
    }
    let find = doc! {"find": COLLECTION, "projection": {"padding": 0}, "batchSize": i32::MAX};
    let (reply, mut final_lists) = (driver.run_until(name, &find, |_| true).await, Lists::new());
    parse_lists(reply.get_document("cursor").unwrap().get_array("firstBatch").unwrap(), &mut final_lists);
    let retention = simulation.get_world().layout.limits.outcome_retention_ms * MILLISECOND;
    if let Err(problem) =
        check_database(&simulation.history.borrow(), name, final_lists, retention, simulation.get_time())
    {
        panic!("database {name}: {problem}");
    }
    if simulation.get_world().layout.has_ttl_index {
        wait_for_expiry(driver, name).await;
    }
}

/// Waits until `database` has no document that has expired on every clock.
async fn wait_for_expiry(driver: &mut Driver, database: &str) {
    let min_offset_ms = driver.simulation.get_world().nodes.iter().map(|node| node.machine.clock_offset_ms).min();
    let date = DateTime::from_millis(compute_unix_time_ms(driver.simulation.get_time()) + min_offset_ms.unwrap());
    let count = doc! {"count": EXPIRING_COLLECTION, "query": {"expiresAt": {"$lt": date}}};
    driver.run_until(database, &count, |reply| get_integer(reply, "n") == Some(0)).await;
}

/// Returns the names of the workload's databases.
async fn start_cluster(simulation: &Rc<Simulation>, faults: &[Fault]) -> Vec<String> {
    let max_skew_ms = simulation.choose_value(&[0, 20, 500]);
    let node_count = simulation.get_world().nodes.len();
    for node in 0..node_count {
        simulation.shift_clock(node, simulation.draw_number(0..2 * max_skew_ms + 1) as i64 - max_skew_ms as i64);
    }
    REGION_NAMES.iter().for_each(|region| simulation.get_world().start_region(region));
    let replica_count = simulation.get_world().layout.replica_count;
    simulation.count_event(format!("RunsWith{replica_count}Replicas"));
    let mut driver = create_root_driver(simulation);
    wait_for_recovery(&mut driver).await;
    driver.run_until("admin", &control::build_apply_schema(simulation), |_| true).await;
    let names: Vec<_> = (0..simulation.draw_number(1..4)).map(|index| format!("journal_{index}")).collect();
    for name in &names {
        let first_region = choose_home_region(simulation);
        let command = doc! {"createDatabase": name, "region": first_region, "schema": SCHEMA_NAME};
        driver.run_until("admin", &command, |_| true).await;
        simulation
            .history
            .borrow_mut()
            .databases
            .insert(name.clone(), DatabaseHistory { first_region, ..Default::default() });
    }
    if faults.contains(&Fault::LoadSpike) {
        let names = Vec::from_iter(list_spike_databases());
        let command = doc! {"createDatabases": &names, "region": REGION_NAMES[0], "schema": SCHEMA_NAME};
        driver.run_until("admin", &command, |reply| list_documents(reply, "errors").next().is_none()).await;
        simulation.history.borrow_mut().databases.extend(
            names
                .into_iter()
                .map(|name| (name, DatabaseHistory { first_region: REGION_NAMES[0], ..Default::default() })),
        );
    }
    // A fault right after a create may make the name unknown for some seconds, which the workload does not expect.
    simulation.sleep_for(500 * MILLISECOND).await;
    names
}

fn list_documents<'a>(document: &'a Document, field: &str) -> impl Iterator<Item = &'a Document> + use<'a> {
    document.get_array(field).into_iter().flatten().filter_map(|item| item.as_document())
}

/// Waits until every node is ready, every shard has the configured number of healthy replicas, and every move has ended.
async fn wait_for_recovery(driver: &mut Driver) {
    let simulation = driver.simulation.clone();
    let deadline = simulation.get_time() + RECOVERY_TIMEOUT;
    let find_problem = || simulation.get_world().find_unready_node();
    while let Some(problem) = find_problem() {
        assert!(simulation.get_time() < deadline, "no recovery: {problem}");
        simulation.sleep_for(200 * MILLISECOND).await;
    }
    let fixed_replica_count = {
        let layout = &simulation.get_world().layout;
        (!layout.may_change_replica_count).then_some(layout.replica_count as usize)
    };
    let is_region_healthy = |reply: &Document| {
        let replica_count = get_integer(reply, "replicaCount").expect("a region has a replica count") as usize;
        let is_shard_healthy = |shard| {
            let states = Vec::from_iter(list_documents(shard, "replicas").map(|replica| replica.get_str("state").ok()));
            states == vec![Some("healthy"); replica_count]
        };
        fixed_replica_count.is_none_or(|count| count == replica_count)
            && list_documents(reply, "shards").next().is_some()
            && list_documents(reply, "shards").all(is_shard_healthy)
    };
    let added_region = simulation.get_world().layout.has_added_region.then_some(ADDED_REGION);
    for region in REGION_NAMES.into_iter().chain(added_region) {
        driver.run_until("admin", &doc! {"describeRegion": region}, is_region_healthy).await;
    }
    driver.run_until("admin", &doc! {"listMoves": 1}, |reply| list_documents(reply, "moves").next().is_none()).await;
}
