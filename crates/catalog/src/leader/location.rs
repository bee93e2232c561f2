//! Tells a data shard that may have lost commits where one of its databases lives.

use super::Catalog;
use super::commands::build_rejection;
use super::moves::Database;
use super::state::Blocked;
use super::tasks::{Step, Task};
use super::waiters::Outcome;
use hearthdb_base::DatabaseId;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{DatabaseLocation, Reply, build_recovered_name};
use hearthdb_protocol::lifecycle::MoveId;
use hearthdb_protocol::service::LeaderContext;

impl Catalog {
    /// Finds database `id` under `name`, which its shard has stored, or under the name that a recovery has given it.
    pub(super) fn find_named_database(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        id: DatabaseId,
    ) -> Result<Option<Database>, Blocked> {
        for name in [name, &build_recovered_name(name, id)] {
            let database = self.read_database(context, name)?.filter(|database| database.route.database == id);
            if database.is_some() {
                return Ok(database);
            }
        }
        Ok(None)
    }

    /// `name` is the one that the shard has stored, which is not the key of a staged or recovered database's route.
    pub(super) fn locate_database(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        id: DatabaseId,
    ) -> Result<Outcome, Blocked> {
        let task = self.tasks.find_task(id).cloned();
        let other_name = task.as_ref().map(|task| task.name.clone()).or_else(|| self.find_staged_name(id));
        let mut database = None;
        for name in other_name.as_deref().into_iter().chain([name]) {
            if database.is_none() {
                database = self.find_named_database(context, name, id)?;
            }
        }
        let Some(database) = database.filter(|_| !matches!(task, Some(Task { step: Step::Drop, .. }))) else {
            if task.is_none() && !self.state.metadata.history.has_created_database(id) {
                let message = format!("the catalog has lost the creation of database {name:?}");
                return Ok(Outcome::from_rejection(build_rejection(ErrorCode::NamespaceNotFound, message)));
            }
            // The merge of a lost switch deletes the staged name before it gives the database its final one.
            if task.is_none() && self.regions.iterate_divergence_merges().next().is_some() {
                return Err(Blocked::Temporarily("the catalog is merging changes that it had lost".to_owned()));
            }
            return Ok(Outcome::new(Reply::Location(None), []));
        };
        if let Some(source) = self.find_unread_source(database.route.home.shard.region) {
            let message = format!("the catalog has lost commits too, and has not yet read {source}");
            return Ok(Outcome::from_rejection(build_rejection(ErrorCode::FailedToSatisfyReadPreference, message)));
        }
        let location = DatabaseLocation {
            home: database.route.home,
            running_move: task.as_ref().and_then(Task::get_move),
            last_ended_move: MoveId(database.get_first_move().map_or(self.state.metadata.last_move_id, |id| id.0 - 1)),
            activating_source: task
                .as_ref()
                .and_then(|task| if let Step::Activate { source } = task.step { Some(source) } else { None }),
            has_unread_shard: self.has_unread_shard(database.route.home.shard.region),
        };
        if let Some(task) = task.filter(|task| task.get_move().is_some()) {
            // A response of the shard's lost leader may still be in flight. Storing the task again discards it.
            self.tasks.put_task(&mut self.state, task);
        }
        Ok(Outcome::new(Reply::Location(Some(location)), []))
    }
}
