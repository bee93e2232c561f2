//! Drains and removes a region that holds a database in use, and in some seeds a catalog node.

use super::{Fault, Injector, SPIKE_PROFILE, start_added_region};
use crate::control::{SCHEMA_NAME, create_root_driver};
use crate::driver::{Driver, RECOVERY_TIMEOUT, list_documents};
use crate::executor::Simulation;
use crate::history::{DatabaseHistory, MoveRequest};
use crate::layout::{ADDED_REGION, REGION_NAMES, ROOT_USER};
use crate::network::{MILLISECOND, SECOND};
use crate::workload::{Client, Profile};
use bson::{Document, doc};
use hearthdb_protocol::topology::{NodeRole, REMOVED_REGION_REASON};
use std::rc::Rc;

const DATABASE_NAME: &str = "leaving";
/// A catalog that has lost commits removes no region for this long.
const LOST_MOVE_SCAN_DURATION: u64 = 250 * SECOND;

/// Adds the region before the first fault, so that the removal overlaps with the others.
pub async fn prepare_region_removal(simulation: &Rc<Simulation>, faults: &[Fault]) {
    start_added_region(simulation).await;
    let mut driver = create_root_driver(simulation);
    let create = doc! {"createDatabase": DATABASE_NAME, "region": ADDED_REGION, "schema": SCHEMA_NAME};
    driver.run_until("admin", &create, |_| true).await;
    let history = DatabaseHistory { first_region: ADDED_REGION, ..Default::default() };
    simulation.history.borrow_mut().databases.insert(DATABASE_NAME.to_owned(), history);
    // These faults destroy a majority of exactly three catalog nodes.
    if !faults.iter().any(|fault| matches!(fault, Fault::OverrideCatalog | Fault::ReplaceCatalogDisks)) {
        let node = simulation.get_world().start_added_catalog_node();
        let command = doc! {"addCatalogNode": node.name, "region": node.region, "address": node.peer_address};
        driver.run_until("admin", &command, |_| true).await;
    }
    simulation.sleep_for(500 * MILLISECOND).await;
}

impl Injector {
    pub(super) async fn remove_region(&self, target_region: &'static str) {
        let simulation = &self.simulation;
        let driver = Driver::new(simulation, simulation.choose_value(&REGION_NAMES), ROOT_USER);
        let client = Client::new(driver, Profile { max_idle_time: 100 * MILLISECOND, ..SPIKE_PROFILE });
        simulation.spawn_task(client.run_until(vec![DATABASE_NAME.to_owned()], self.end_time));
        let request = MoveRequest { region: target_region, start_time: simulation.get_time(), end_time: u64::MAX };
        simulation.history.borrow_mut().databases.get_mut(DATABASE_NAME).unwrap().move_requests.push(request);

        let mut driver = create_root_driver(simulation);
        // The catalog may lose the drain or the move, so the operator repeats all steps until the last succeeds.
        loop {
            for command in [
                doc! {"configureRegion": ADDED_REGION, "draining": true},
                doc! {"moveDatabase": DATABASE_NAME, "toRegion": target_region},
            ] {
                _ = driver.run_command("admin", &command).await;
            }
            let Err(failure) = driver.run_command("admin", &doc! {"removeRegion": ADDED_REGION}).await else { break };
            let has_loss = simulation.history.borrow().may_have_lost_commit(0);
            let deadline = self.end_time + RECOVERY_TIMEOUT + if has_loss { LOST_MOVE_SCAN_DURATION } else { 0 };
            assert!(simulation.get_time() < deadline, "the region is not removed: {failure:?}");
            simulation.sleep_for(SECOND).await;
        }
        self.wait_for_exits().await;
        // As in `status --check`. `replicas` omits a former catalog node that still votes.
        let is_in_region = |replica: &Document| replica.get_str("node").unwrap().starts_with(ADDED_REGION);
        let has_left = |reply: &Document| {
            reply.get_str("waitingFor").is_err() && !list_documents(reply, "replicas").any(is_in_region)
        };
        driver.run_until("admin", &doc! {"describeCatalog": 1}, has_left).await;
        simulation.get_world().destroy_added_region();
    }

    /// Waits until each store and front of the region has exited because of the removal.
    async fn wait_for_exits(&self) {
        let simulation = &self.simulation;
        let deadline = simulation.get_time().max(self.end_time) + RECOVERY_TIMEOUT;
        let mut nodes = (simulation.get_world())
            .find_nodes(|node| node.descriptor.region == ADDED_REGION && node.descriptor.role != NodeRole::Catalog);
        while let Some(&node) = nodes.first() {
            assert!(simulation.get_time() < deadline, "{} of the removed region has not exited", self.get_name(node));
            simulation.sleep_for(100 * MILLISECOND).await;
            nodes.retain(|node| !simulation.get_world().nodes[*node].last_exit_reason.ends_with(REMOVED_REGION_REASON));
        }
    }
}
