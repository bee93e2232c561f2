//! Lets the stores of the front's region detect that fronts cannot reach them.

use super::FrontWorker;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::store::{FRONT_HEARTBEAT_INTERVAL, StoreMessage};
use hearthdb_protocol::worker::Context;
use std::collections::BTreeSet;

impl FrontWorker {
    pub(super) fn send_store_heartbeats(&mut self, context: &mut dyn Context) {
        if self.next_heartbeat_time.is_none_or(|time| self.now < time) || !is_version_5_active() {
            return;
        }
        self.next_heartbeat_time = Some(self.now + FRONT_HEARTBEAT_INTERVAL);
        let Some(map) = self.router.get_region_map(self.shared.settings.region) else { return };
        for address in BTreeSet::from_iter(map.iterate_replica_addresses()) {
            context.send_message(address, &Message::Store(StoreMessage::FrontHeartbeat));
        }
    }
}
