//! Sends a statement of an open transaction through another front, as a load balancer can.

use super::{COLLECTION, Client};
use crate::driver::Failure;
use crate::history::Key;
use crate::network::SECOND;
use bson::doc;

impl Client {
    /// Returns whether the other front has responded, after which the transaction must not commit.
    ///
    /// The statement names a missing database, so that no leader sees both parts.
    pub(super) async fn divert_statement(&mut self, key: Key) -> bool {
        let (simulation, mut driver) = (self.driver.simulation.clone(), self.driver.clone_settings());
        driver.fronts.retain(|front| Some(*front) != self.driver.get_front());
        if driver.fronts.is_empty() {
            return false;
        }
        driver.socket_timeout = 5 * SECOND;
        let mut command = doc! {"find": COLLECTION, "filter": {"_id": key}};
        command.extend(self.fields.clone());
        // An unknown driver can mark every statement as the first.
        if simulation.draw_bool(0.7) {
            command.insert("startTransaction", true);
        }
        let result = driver.run_command("diverted", &command).await;
        driver.close_connection();
        match result {
            Ok(_) => true,
            // A front that is partitioned from the registry cannot register the abort, and its error says so.
            Err(Failure::Reply(reply)) => !reply.get_str("errmsg").unwrap().contains("have not registered the abort"),
            Err(Failure::NotSent | Failure::NoReply) => false,
        }
    }
}
