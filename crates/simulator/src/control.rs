//! Clients that send control commands during faults, and check the promises about names and credentials.

use crate::driver::{Driver, Failure, get_integer};
use crate::executor::Simulation;
use crate::layout::{PASSWORD, REGION_NAMES, ROOT_USER};
use crate::network::{MILLISECOND, SECOND};
use crate::workload::{COLLECTION, EXPIRING_COLLECTION};
use bson::{Document, doc};
use std::rc::Rc;

pub const SCHEMA_NAME: &str = "journal";
const REVOCATION_LIMIT: u64 = 10 * SECOND;
const NAMESPACE_NOT_FOUND: i32 = 26;
const NAMESPACE_EXISTS: i32 = 48;

pub fn choose_home_region(simulation: &Simulation) -> &'static str {
    let home_region_count = simulation.get_world().layout.home_region_count;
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

/// Moves one of the workload's databases, cancels moves and changes the schema.
pub async fn move_database(simulation: Rc<Simulation>, name: String, end_time: u64) {
    let mut driver = create_root_driver(&simulation);
    let mut last_home = (0, String::new());
    while simulation.get_time() < end_time {
        simulation.sleep_up_to(2 * SECOND).await;
        let command = match simulation.draw_number(0..10) {
            0 => build_apply_schema(&simulation),
            1 => doc! {"cancelMove": &name},
            kind => doc! {"moveDatabase": &name, "toRegion": choose_home_region(&simulation), "wait": kind > 4},
        };
        if let Ok(reply) = driver.run_command("admin", &command).await
            && let Some(epoch) = get_integer(&reply, "epoch")
        {
            let home = (epoch, reply.get_str("region").unwrap().to_owned());
            assert!(home.0 > last_home.0 || home == last_home, "the home went from {last_home:?} to {home:?}");
            if home.0 > last_home.0.max(1) {
                simulation.count_event("Moved");
            }
            last_home = home;
        }
    }
}

/// Creates, writes, moves and drops one name repeatedly, through the fronts of all regions.
pub async fn recreate_databases(simulation: Rc<Simulation>, end_time: u64) {
    let mut drivers = REGION_NAMES.map(|region| Driver::new(&simulation, region, ROOT_USER));
    while simulation.get_time() < end_time {
        // A failed command may still take effect, so the name is given up.
        let name = format!("temporary_{}", simulation.get_time());
        while simulation.get_time() < end_time && run_database_lifetime(&simulation, &mut drivers, &name).await.is_ok()
        {
            simulation.count_event("Recreated");
        }
        simulation.sleep_for(300 * MILLISECOND).await;
    }
}

async fn run_database_lifetime(simulation: &Simulation, drivers: &mut [Driver], name: &str) -> Result<(), Failure> {
    let mut run_command = async |database: &str, command: Document| {
        let index = simulation.draw_number(0..drivers.len() as u64) as usize;
        drivers[index].run_command(database, &command).await
    };
    let created = run_command("admin", doc! {"createDatabase": name, "region": choose_home_region(simulation)}).await;
    created.inspect_err(|failure| assert_ne!(failure.get_code(), Some(NAMESPACE_EXISTS), "a dropped name is taken"))?;
    for expected_count in 0..2 {
        let reply = run_command(name, doc! {"find": COLLECTION}).await?;
        let documents = reply.get_document("cursor").unwrap().get_array("firstBatch").unwrap();
        assert_eq!(documents.len(), expected_count, "database {name} has the wrong documents");
        run_command(name, doc! {"insert": COLLECTION, "documents": [{}]}).await?;
        run_command("admin", doc! {"moveDatabase": name, "toRegion": choose_home_region(simulation), "wait": false})
            .await?;
        simulation.sleep_up_to(500 * MILLISECOND).await;
    }
    run_command(name, doc! {"dropDatabase": 1}).await?;
    let failure = run_command(name, doc! {"find": COLLECTION}).await.expect_err("a dropped database is served");
    if failure.get_code() == Some(NAMESPACE_NOT_FOUND) { Ok(()) } else { Err(failure) }
}

/// Drops a user that has a connection in every region, and checks that all of them lose access in time.
pub async fn revoke_user(simulation: Rc<Simulation>, database: String) {
    let (mut root, user) = (create_root_driver(&simulation), format!("user_{}", simulation.get_time()));
    let create = doc! {"createUser": &user, "pwd": PASSWORD, "roles": [{"role": "read", "db": &database}]};
    if root.run_command("admin", &create).await.is_err() {
        return;
    }
    let find = doc! {"find": COLLECTION, "filter": {"_id": -9}};
    let mut drivers = Vec::new();
    for mut driver in REGION_NAMES.map(|region| Driver::new(&simulation, region, &user)) {
        if driver.run_command(&database, &find).await.is_ok() {
            drivers.push(driver);
        }
    }
    simulation.sleep_up_to(3 * SECOND).await;
    if root.run_command("admin", &doc! {"dropUser": &user}).await.is_ok() {
        simulation.sleep_for(REVOCATION_LIMIT).await;
        for driver in &mut drivers {
            assert!(driver.run_command(&database, &find).await.is_err(), "revoked {user} is still served");
        }
        simulation.count_event("Revoked");
    }
}
