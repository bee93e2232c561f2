//! The checks that follow the last fault.

use crate::archive::verify_restores;
use crate::change_stream::verify_streams;
use crate::checker::check_database;
use crate::driver::{DATABASE_LOST, Driver, RECOVERY_TIMEOUT, get_integer, list_documents};
use crate::feed::check_feeds;
use crate::history::{Exposure, Lists};
use crate::layout::{ADDED_REGION, REGION_NAMES};
use crate::network::MILLISECOND;
use crate::node::compute_unix_time_ms;
use crate::workload::{COLLECTION, EXPIRING_COLLECTION, parse_lists};
use bson::{DateTime, Document, doc};

/// Waits until every node is ready, every shard has the configured number of healthy replicas, and no move runs.
pub async fn wait_for_recovery(driver: &mut Driver) {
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
    wait_for_moves(driver).await;
}

/// No database leaves a shard whose commit times lead. Only a majority of wrong clocks may cause that, and the operator
/// then cancels the move.
async fn wait_for_moves(driver: &mut Driver) {
    let may_have_lead = {
        let history = driver.simulation.history.borrow();
        // Right commit times also lead a majority that is behind.
        history.may_have_wrong_clock_majority(10_000)
            || (history.find_store_loss().is_some() && history.exceeds_clock_model())
    };
    let is_blocked = |entry: &Document| {
        may_have_lead && entry.get_str("reason").is_ok_and(|reason| reason.contains("a wrong clock"))
    };
    let deadline = driver.simulation.get_time() + RECOVERY_TIMEOUT;
    loop {
        // Other moves can be queued behind a blocked one.
        let is_decided = |reply: &Document| {
            list_documents(reply, "moves").next().is_none() || list_documents(reply, "moves").any(is_blocked)
        };
        let reply = driver.run_until("admin", &doc! {"listMoves": 1}, is_decided).await;
        let Some(entry) = list_documents(&reply, "moves").find(|entry| is_blocked(entry)) else { return };
        assert!(driver.simulation.get_time() < deadline, "no recovery: the move is not cancelled: {entry}");
        let name = entry.get_str("database").unwrap();
        if let Ok(reply) = driver.run_until_decided("admin", &doc! {"cancelMove": name}).await {
            driver.simulation.history.borrow_mut().record_cancelled_move(name, reply.get_str("region").unwrap());
        }
        driver.simulation.count_event("BlockedMoveCancelled");
    }
}

/// Checks that the database accepts writes, and that its final state and its history keep the promises.
pub async fn verify_database(driver: &mut Driver, name: &str) {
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
    // A load spike has hundreds of equal databases.
    if simulation.get_world().layout.archive.is_some() && name.starts_with("journal") {
        verify_restores(driver, name, &final_lists).await;
    }
    verify_streams(driver, name, &final_lists).await;
    if let Err(problem) = check_feeds(&simulation.history.borrow(), name, &final_lists) {
        panic!("feed of {name}: {problem}");
    }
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
