//! Starts the moves between two shards of a region that its placement requests.
//!
//! Such a *rebalancing move* is in its database's list like any other, with the home's region as its target region.
//!
//! # Invariants
//! - It has no queue row: it starts at once, as the only operation of its database, or it is rejected.
//! - It yields to clients. A move, a drop or a restore cancels it, and the reply to a command does not wait for it.
//! - A request names the home that its sender saw, so a delayed one never takes a database from a later home.

use super::Catalog;
use super::commands::build_rejection;
use super::moves::Database;
use super::state::Blocked;
use super::tasks::Step;
use super::waiters::{Condition, Outcome};
use hearthdb_base::ShardId;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Entry, EntryKey, RebalancingMove, Reply};
use hearthdb_protocol::service::{LeaderContext, WritePressure};

impl Catalog {
    /// Returns an outcome that waits for the end of the move.
    pub(super) fn start_rebalancing_move(
        &mut self,
        context: &mut dyn LeaderContext,
        request: &RebalancingMove,
    ) -> Result<Outcome, Blocked> {
        let RebalancingMove { ref name, database: id, source, target } = *request;
        let reject_move = |reason: &str| {
            let message = format!("database {name:?} does not move to shard {target}: {reason}");
            Ok(Outcome::from_rejection(build_rejection(ErrorCode::ConflictingOperationInProgress, message)))
        };
        let Some(mut database) = self.read_database(context, name)?.filter(|database| database.route.database == id)
        else {
            return reject_move("it is staged or dropped");
        };
        let route = database.route.clone();
        let move_id = match self.tasks.find_task(id).map(|task| &task.step) {
            _ if route.home.shard == target => return Ok(Outcome::new(Reply::Done, [])),
            _ if route.home != source => return reject_move("it has another home"),
            Some(&Step::Move { move_id, target: running_target }) if running_target == target => move_id,
            None if database.get_first_move().is_none() => {
                if let Some(reason) = self.explain_rejection(context, &database, target) {
                    return reject_move(reason);
                }
                let move_id = self.append_move(&mut database, target.region, true);
                // From this change in the directories, a catalog on old disks can tell that it has lost the move.
                self.state.publish_entry(EntryKey::Route(name.clone()), Some(Entry::Route(route)));
                self.tasks.start_task(&mut self.state, name, id, source, Step::Move { move_id, target });
                move_id
            }
            _ => return reject_move("it has another operation"),
        };
        Ok(Outcome::new(Reply::Done, [Condition::MoveEnded { move_id, is_cancelling: false }]))
    }

    fn explain_rejection(
        &self,
        context: &dyn LeaderContext,
        database: &Database,
        target: ShardId,
    ) -> Option<&'static str> {
        let (metadata, source) = (&self.state.metadata, database.route.home.shard);
        let creation_sequence = metadata.history.get_creation_sequence(database.route.database);
        if source.region != target.region || !self.regions.is_open_shard(target) {
            Some("that shard takes no databases of its region")
        } else if [source, target].into_iter().any(|shard| self.lost_shards.is_fenced(shard)) {
            Some("a shard is fenced")
        } else if metadata.topology.draining_regions.contains(&source.region) {
            Some("the region is draining")
        } else if !metadata.unscanned_regions.is_empty() {
            Some("the catalog is searching for moves that it has lost")
        } else if !self.regions.is_responsive(source.region, context.get_time())
            || self.regions.get_sequences(source.region).names < creation_sequence
        {
            Some("the region's directory lags")
        } else if context.get_write_pressure() != WritePressure::None
            || self.tasks.get_move_count((source.region, source.region)) >= self.max_running_moves_per_region_pair
        {
            Some("the catalog is busy")
        } else {
            None
        }
    }

    /// Makes way for a client's operation. The move stays in the list until its source has decided.
    pub(super) fn cancel_rebalancing_move(&mut self, context: &mut dyn LeaderContext, database: &mut Database) {
        let is_running = self.tasks.find_task(database.route.database).is_some_and(|task| task.get_move().is_some());
        if is_running && database.is_only_rebalancing() {
            let cause =
                build_rejection(ErrorCode::Interrupted, format!("a client has changed database {:?}", database.name));
            self.cancel_moves(context, database, None, &cause);
        }
    }
}
