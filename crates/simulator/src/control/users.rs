//! Checks that a revoked user loses access everywhere, and for good.

use super::create_root_driver;
use crate::driver::Driver;
use crate::executor::Simulation;
use crate::layout::{PASSWORD, REGION_NAMES};
use crate::network::SECOND;
use crate::workload::COLLECTION;
use bson::doc;
use std::rc::Rc;

const REVOCATION_LIMIT: u64 = 10 * SECOND;
const USER_NOT_FOUND: i32 = 11;

/// Creates a user, connects it to every region, and drops it. Both commands are sent by `latest_time`.
pub async fn revoke_user(simulation: Rc<Simulation>, user: String, database: String, latest_time: u64) {
    let sleep_until_random_time = || simulation.sleep_up_to(latest_time.saturating_sub(simulation.get_time()) + 1);
    let mut root = create_root_driver(&simulation);
    if simulation.draw_bool(0.5) {
        sleep_until_random_time().await;
    }
    let create = doc! {"createUser": &user, "pwd": PASSWORD, "roles": [{"role": "read", "db": &database}]};
    if root.run_command("admin", &create).await.is_err() {
        return;
    }
    let find = doc! {"find": COLLECTION, "filter": {"_id": -9}};
    let mut drivers = REGION_NAMES.map(|region| Driver::new(&simulation, region, &user));
    for driver in &mut drivers {
        // The user may be unknown here yet. The driver then tries a new login below.
        let _ = driver.run_command(&database, &find).await;
    }
    sleep_until_random_time().await;
    loop {
        let start_time = simulation.get_time();
        if let Err(failure) = root.run_until_decided("admin", &doc! {"dropUser": &user}).await {
            assert_eq!(failure.get_code(), Some(USER_NOT_FOUND), "cannot drop {user}: {failure:?}");
        }
        simulation.sleep_for(REVOCATION_LIMIT).await;
        // The catalog may lose the drop. The operator then repeats it.
        if !simulation.history.borrow().may_have_lost_catalog_commit(start_time) {
            break;
        }
    }
    for driver in &mut drivers {
        assert!(driver.run_command(&database, &find).await.is_err(), "revoked {user} is still served");
    }
    simulation.count_event("Revoked");
}
