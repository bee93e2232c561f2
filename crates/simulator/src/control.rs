//! Clients that send control commands during faults, and check the promises about names and credentials.

mod names;
mod users;

use crate::driver::{Driver, get_integer};
use crate::executor::Simulation;
use crate::history::MoveRequest;
use crate::layout::{ADDED_REGION, Layout, REGION_NAMES, ROOT_USER};
use crate::network::SECOND;
use crate::workload::{COLLECTION, EXPIRING_COLLECTION};
use bson::{Document, doc};
use std::rc::Rc;

pub use names::{create_permanent_databases, erase_documents, recreate_databases};
pub use users::revoke_user;

pub const SCHEMA_NAME: &str = "journal";

pub fn choose_home_region(simulation: &Simulation) -> &'static str {
    let Layout { home_region_count, has_added_region, .. } = simulation.get_world().layout;
    if has_added_region && simulation.draw_bool(0.3) {
        return ADDED_REGION;
    }
    simulation.choose_value(&REGION_NAMES[..home_region_count])
}

pub fn create_root_driver(simulation: &Rc<Simulation>) -> Driver {
    Driver::new(simulation, simulation.choose_value(&REGION_NAMES), ROOT_USER)
}

/// Returns one of several schemas, so that applying it rebuilds the index that the workload reads.
pub fn build_apply_schema(simulation: &Simulation) -> Document {
    let direction = simulation.choose_value(&[1, -1]);
    let index = doc! {"key": {"key": 1, "length": direction}, "name": format!("by_key_{direction}")};
    let mut collections = doc! {COLLECTION: {"indexes": [index]}};
    if simulation.get_world().layout.has_ttl_index {
        let index = doc! {"key": {"expiresAt": 1}, "name": "by_expiry", "expireAfterSeconds": 0};
        collections.insert(EXPIRING_COLLECTION, doc! {"indexes": [index]});
    }
    doc! {"applySchema": SCHEMA_NAME, "collections": collections}
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Home {
    epoch: i64,
    region: String,
}

/// Returns the region of a database that is not moving.
pub async fn read_stationary_region(driver: &mut Driver, name: &str) -> Option<String> {
    let reply = driver.run_command("admin", &doc! {"describeDatabase": name}).await.ok()?;
    Some(parse_home(&reply).filter(|_| reply.get_str("state").is_ok_and(|state| state == "active"))?.region)
}

fn parse_home(reply: &Document) -> Option<Home> {
    Some(Home { epoch: get_integer(reply, "epoch")?, region: reply.get_str("region").ok()?.to_owned() })
}

/// Moves one of the workload's databases, cancels moves, compacts it and changes the schema.
pub async fn move_database(simulation: Rc<Simulation>, name: String, end_time: u64) {
    let mut driver = create_root_driver(&simulation);
    let (mut last_home, mut last_start_time) = (Home::default(), 0);
    while simulation.get_time() < end_time {
        simulation.sleep_up_to(2 * SECOND).await;
        let (start_time, region) = (simulation.get_time(), choose_home_region(&simulation));
        let command = match simulation.draw_number(0..11) {
            0 => build_apply_schema(&simulation),
            1 => doc! {"cancelMove": &name},
            2 => {
                if simulation.history.borrow().databases[&name].forbids_compaction {
                    continue;
                }
                simulation.history.borrow_mut().databases.get_mut(&name).unwrap().may_be_compacted = true;
                if driver.run_command(&name, &doc! {"compact": COLLECTION}).await.is_ok() {
                    simulation.count_event("Compacted");
                }
                continue;
            }
            kind => doc! {"moveDatabase": &name, "toRegion": region, "wait": kind > 5},
        };
        let edit_move_requests = |edit: &dyn Fn(&mut Vec<MoveRequest>)| {
            if command.contains_key("moveDatabase") {
                edit(&mut simulation.history.borrow_mut().databases.get_mut(&name).unwrap().move_requests);
            }
        };
        edit_move_requests(&|requests| requests.push(MoveRequest { region, start_time, end_time: u64::MAX }));
        let result = driver.run_command("admin", &command).await;
        if result.is_ok() {
            edit_move_requests(&|requests| requests.last_mut().unwrap().end_time = simulation.get_time());
        }
        if let Some(home) = result.ok().as_ref().and_then(parse_home) {
            assert!(
                home.epoch > last_home.epoch
                    || home == last_home
                    || simulation.history.borrow().may_have_lost_catalog_commit(last_start_time),
                "the home of {name} went from {last_home:?} to {home:?}"
            );
            if home.epoch > last_home.epoch.max(1) {
                simulation.count_event("Moved");
            }
            (last_home, last_start_time) = (home, start_time);
        }
    }
}
