//! Statements on a collection with a TTL index. `checker/expiry.rs` states what they must observe.

use super::{Client, parse_lists, parse_modified_list};
use crate::driver::Failure;
use crate::history::{Key, Lists, Operation, Predicate};
use crate::node::compute_unix_time_ms;
use bson::{DateTime, Document, doc};

pub const EXPIRING_COLLECTION: &str = "holds";
/// Clients use this many of the latest keys.
const RECENT_KEY_COUNT: usize = 3;
/// Its code, 96, has other causes too.
const DISPUTED_EXPIRY_MESSAGE: &str = r#"it is unknown whether documents of collection "holds" have expired"#;

impl Client {
    /// Returns whether `failure` is the refusal to decide an expiry at a disputed time, and a store's clock has jumped.
    pub(super) fn is_expiry_disputed(&self, failure: &Failure) -> bool {
        let Failure::Reply(reply) = failure else { return false };
        reply.get_str("errmsg").is_ok_and(|message| message.starts_with(DISPUTED_EXPIRY_MESSAGE))
            && self.driver.simulation.history.borrow().count_wrong_clocks() > 0
    }

    /// Returns the latest expiring keys whose inserts have been acknowledged.
    pub(super) fn list_recent_keys(&self) -> Vec<Key> {
        let history = self.driver.simulation.history.borrow();
        history.databases[&self.database].expiring_keys.iter().rev().take(RECENT_KEY_COUNT).copied().collect()
    }

    pub(super) async fn read_expiring_keys(
        &mut self,
        keys: &[Key],
        operations: &mut Vec<Operation>,
    ) -> Result<(), Failure> {
        let filter = match self.driver.simulation.draw_bool(0.7) {
            true => doc! {"_id": {"$in": keys}},
            false => doc! {"expiresAt": {"$gt": DateTime::from_millis(0)}},
        };
        let reply =
            self.send_command(doc! {"find": EXPIRING_COLLECTION, "filter": filter, "batchSize": i32::MAX}).await?;
        let mut lists = Lists::new();
        parse_lists(reply.get_document("cursor").unwrap().get_array("firstBatch").unwrap(), &mut lists);
        let build_read =
            |key: &Key| Operation::Read(Predicate::for_key(*key), Lists::from_iter(lists.remove_entry(key)));
        operations.extend(keys.iter().map(build_read));
        Ok(())
    }

    /// Sets a new expiry date on `key` unless it has expired, or inserts a new key. Returns the inserted key.
    pub(super) async fn write_expiring_key(
        &mut self,
        key: Option<Key>,
        operations: &mut Vec<Operation>,
    ) -> Result<Option<Key>, Failure> {
        let (value, update) = self.build_renewal();
        let (is_insert, key) = (key.is_none(), key.unwrap_or(-1 - value));
        let command = doc! {
            "findAndModify": EXPIRING_COLLECTION, "query": {"_id": key}, "upsert": is_insert, "new": true, "update": update,
        };
        match parse_modified_list(&self.send_command(command).await?) {
            Some(read) => operations.extend([Operation::Append(key, value), read]),
            None => operations.push(Operation::Read(Predicate::for_key(key), Lists::new())),
        }
        Ok(is_insert.then_some(key))
    }

    fn build_renewal(&self) -> (i64, Document) {
        let simulation = &self.driver.simulation;
        let lifetime = simulation.draw_number(0..4 * (self.profile.max_idle_time + self.profile.max_think_time));
        let date_ms = compute_unix_time_ms(simulation.get_time() + lifetime);
        let value = self.allocate_value();
        simulation
            .history
            .borrow_mut()
            .databases
            .get_mut(&self.database)
            .unwrap()
            .expiry_dates_ms
            .insert(value, date_ms);
        let date = DateTime::from_millis(date_ms);
        (value, doc! {"$push": {"values": value}, "$inc": {"length": 1}, "$set": {"expiresAt": date}})
    }
}
