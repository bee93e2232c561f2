//! A scenario without faults, in which consumers copy a region as the manual describes, beside moves, drops and restores.
//!
//! Each consumer must end equal to its region, and a user that is created after a drop must read no dropped document.

use crate::control::create_root_driver;
use crate::driver::{Driver, list_documents};
use crate::executor::Simulation;
use crate::layout::{PASSWORD, REGION_NAMES};
use crate::network::{MILLISECOND, SECOND};
use crate::workload::COLLECTION;
use bson::{Document, doc};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

const DATABASE_COUNT: usize = 6;
const CONSUMER_COUNT: usize = 12;
const LOAD_DURATION: u64 = 4 * SECOND;
/// A feed without events for this long has caught up.
const IDLE_DURATION: u64 = 2 * SECOND;

/// The `_id`s of the documents, by database name.
type RegionCopy = BTreeMap<String, BTreeSet<i64>>;

async fn run_required_command(driver: &mut Driver, database: &str, command: Document) -> Document {
    driver.run_until(database, &command, |_| true).await
}

/// Returns the first reply's `cursor`.
async fn open_feed(driver: &mut Driver, mut options: Document) -> Document {
    options.insert("allChangesForCluster", true);
    let command = doc! {"aggregate": 1, "pipeline": [{"$changeStream": options}], "cursor": {"batchSize": 0}};
    run_required_command(driver, "admin", command).await.get_document("cursor").unwrap().clone()
}

async fn read_events(driver: &mut Driver, cursor: &Document) -> Vec<Document> {
    let command = doc! {"getMore": cursor.get("id"), "collection": "$cmd.aggregate", "maxTimeMS": 500};
    let reply = driver.run_command("admin", &command).await.expect("no fault ends a feed");
    list_documents(reply.get_document("cursor").unwrap(), "nextBatch").cloned().collect()
}

fn find_inserted_id(event: &Document) -> Option<i64> {
    event.get_document("fullDocument").ok()?.get_i64("_id").ok()
}

async fn load_database(driver: &mut Driver, copy: &mut RegionCopy, name: &str) {
    if let Ok(reply) = driver.run_until_decided(name, &doc! {"distinct": COLLECTION, "key": "_id"}).await {
        copy.insert(name.to_owned(), reply.get_array("values").unwrap().iter().filter_map(|id| id.as_i64()).collect());
    }
}

async fn load_region(driver: &mut Driver, region: &str) -> RegionCopy {
    let (listing, mut copy) =
        (run_required_command(driver, "admin", doc! {"listDatabases": 1}).await, RegionCopy::new());
    for entry in list_documents(&listing, "databases").filter(|entry| entry.get_str("region").unwrap() == region) {
        load_database(driver, &mut copy, entry.get_str("name").unwrap()).await;
    }
    copy
}

async fn copy_region(simulation: Rc<Simulation>, writer_count: Rc<Cell<usize>>) {
    simulation.sleep_up_to(LOAD_DURATION).await;
    let (mut driver, region) = (create_root_driver(&simulation), simulation.choose_value(&REGION_NAMES));
    let mut feed_driver = driver.clone_settings();
    let cursor = open_feed(&mut feed_driver, doc! {"region": region}).await;
    let (mut copy, mut last_activity_time) = (load_region(&mut driver, region).await, simulation.get_time());
    while simulation.get_time() < last_activity_time + IDLE_DURATION {
        let events = read_events(&mut feed_driver, &cursor).await;
        for event in &events {
            let name = event.get_document("ns").unwrap().get_str("db").unwrap();
            if let Some(id) = find_inserted_id(event) {
                copy.entry(name.to_owned()).or_default().insert(id);
                continue;
            }
            copy.remove(name);
            let description = driver.run_until_decided("admin", &doc! {"describeDatabase": name}).await;
            if description.is_ok_and(|description| description.get_str("region").unwrap() == region) {
                load_database(&mut driver, &mut copy, name).await;
            }
        }
        if !events.is_empty() || writer_count.get() > 0 {
            last_activity_time = simulation.get_time();
        }
    }
    let mut copies = [copy, load_region(&mut driver, region).await];
    // The creation of a database has no event.
    copies.iter_mut().for_each(|copy| copy.retain(|_, ids| !ids.is_empty()));
    assert_eq!(copies[0], copies[1], "a consumer's copy differs from region {region}");
    simulation.count_event("RegionCopied");
}

/// Creates a user for `name`, whose feed from `token` must have only the documents from `min_id` on.
async fn check_new_owner(simulation: Rc<Simulation>, name: String, token: Document, min_id: i64) {
    let (user, mut root) = (format!("{name}_{min_id}"), create_root_driver(&simulation));
    let pattern = format!("{name}{}", simulation.choose_value(&["", "*"]));
    let command = doc! {"createUser": &user, "pwd": PASSWORD, "roles": [{"role": "read", "db": pattern}]};
    run_required_command(&mut root, "admin", command).await;
    let mut driver = Driver::new(&simulation, simulation.choose_value(&REGION_NAMES), &user);
    let (cursor, end_time) =
        (open_feed(&mut driver, doc! {"resumeAfter": token}).await, simulation.get_time() + SECOND);
    while simulation.get_time() < end_time {
        for id in read_events(&mut driver, &cursor).await.iter().filter_map(find_inserted_id) {
            assert!(id >= min_id, "user {user} has read a document of a dropped database: id={id}");
        }
    }
    simulation.count_event("NewOwnerChecked");
}

async fn change_database(simulation: Rc<Simulation>, name: String, token: Document, writer_count: Rc<Cell<usize>>) {
    let (mut driver, end_time) = (create_root_driver(&simulation), simulation.get_time() + LOAD_DURATION);
    let build_insert = |id: i64| doc! {"insert": COLLECTION, "documents": [{"_id": id}]};
    for id in (0..).take_while(|_| simulation.get_time() < end_time) {
        let region = simulation.choose_value(&REGION_NAMES);
        let action_index = if id == 0 { 0 } else { simulation.draw_number(0..5) };
        if action_index == 0 {
            if id > 0 {
                run_required_command(&mut driver, &name, doc! {"dropDatabase": 1}).await;
            }
            run_required_command(&mut driver, "admin", doc! {"createDatabase": &name, "region": region}).await;
        } else if action_index == 1 {
            let command = doc! {"stageDatabase": &name, "region": region, "replace": true};
            let reply = run_required_command(&mut driver, "admin", command).await;
            let staged_name = reply.get_str("stagedName").unwrap();
            run_required_command(&mut driver, staged_name, build_insert(id)).await;
            run_required_command(&mut driver, "admin", doc! {"commitStagedDatabase": staged_name}).await;
        } else {
            run_required_command(&mut driver, "admin", doc! {"moveDatabase": &name, "toRegion": region}).await;
        }
        if action_index <= 1 {
            simulation.spawn_task(check_new_owner(simulation.clone(), name.clone(), token.clone(), id));
        }
        // A database that arrives without a later event is known only through the listing or `moveIn`.
        if action_index == 0 || (action_index > 1 && simulation.draw_bool(0.3)) {
            run_required_command(&mut driver, &name, build_insert(id)).await;
        }
        simulation.sleep_up_to(200 * MILLISECOND).await;
    }
    writer_count.update(|count| count - 1);
}

pub async fn run_region_copies(simulation: Rc<Simulation>) {
    let mut driver = crate::scenario::start_cluster(&simulation).await;
    let token = open_feed(&mut driver, doc! {}).await.get_document("postBatchResumeToken").unwrap().clone();
    let writer_count = Rc::new(Cell::new(DATABASE_COUNT));
    for name in (0..DATABASE_COUNT).map(|index| format!("copied_{index}")) {
        simulation.spawn_task(change_database(simulation.clone(), name, token.clone(), writer_count.clone()));
    }
    for _ in 0..CONSUMER_COUNT {
        simulation.spawn_task(copy_region(simulation.clone(), writer_count.clone()));
    }
}
