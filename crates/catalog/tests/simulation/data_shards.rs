//! A model of all data shards, which tracks every copy of every database.

use hearthdb_base::{DatabaseId, RegionId, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{
    DatabaseStatus, LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId, UnusedCopy, UnusedCopyKind,
};
use hearthdb_protocol::transfer::AttemptId;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub struct DatabaseModel {
    /// The shard of each epoch.
    shards: Vec<ShardId>,
    name: String,
    is_dropped: bool,
    last_cancelled_move: MoveId,
    unreleased_epochs: Vec<u64>,
    partial_copies: BTreeMap<MoveId, ShardId>,
}

impl DatabaseModel {
    pub fn get_home(&self) -> Option<Home> {
        let shard = *self.shards.last().filter(|_| !self.is_dropped)?;
        Some(Home { shard, epoch: self.shards.len() as u64 })
    }

    pub fn has_unused_copy(&self) -> bool {
        !self.unreleased_epochs.is_empty() || !self.partial_copies.is_empty()
    }
}

#[derive(Default)]
pub struct DataShards {
    pub databases: BTreeMap<DatabaseId, DatabaseModel>,
    /// A catalog that has lost commits may address a database that has moved, is dropped, or was never created.
    pub accepts_stale_homes: bool,
}

impl DataShards {
    /// Returns a page of 20 databases.
    fn list_unused_copies(&self, shard: ShardId, first_database: DatabaseId) -> LifecycleResponse {
        let mut databases = self.databases.range(first_database..);
        let mut copies = Vec::new();
        for (&database, model) in databases.by_ref().take(20) {
            let build_copy = |kind| UnusedCopy { database, name: model.name.clone(), kind };
            for &epoch in model.unreleased_epochs.iter().filter(|epoch| model.shards[**epoch as usize - 1] == shard) {
                let home = Home { shard: model.shards[epoch as usize], epoch: epoch + 1 };
                copies.push(build_copy(UnusedCopyKind::Retired { epoch, home }));
            }
            let arrived_home = model.get_home().filter(|home| home.shard == shard && home.epoch > 1);
            copies.extend(arrived_home.map(|home| build_copy(UnusedCopyKind::Arrived { epoch: home.epoch })));
            let partial_copies = model.partial_copies.iter().filter(|(_, target)| **target == shard);
            copies.extend(partial_copies.map(|(move_id, _)| build_copy(UnusedCopyKind::Incoming(*move_id))));
        }
        LifecycleResponse::UnusedCopies { copies, next_database: databases.next().map(|(database, _)| *database) }
    }

    pub fn handle_request(
        &mut self,
        shard: ShardId,
        request: LifecycleRequest,
        can_finish_copy: impl FnOnce(RegionId) -> bool,
    ) -> LifecycleResponse {
        use LifecycleOperation::{CancelMove, CompleteMove, Create, Discard, Drop, Move, Release};
        if matches!(request.operation, LifecycleOperation::ListUnusedCopies) {
            return self.list_unused_copies(shard, request.database);
        }
        if let LifecycleOperation::Describe { .. } = request.operation {
            return match self.databases.get(&request.database).and_then(DatabaseModel::get_home) {
                Some(home) if home.shard != shard => LifecycleResponse::Moved(home),
                Some(_) => LifecycleResponse::Described(DatabaseStatus { schema_version: 0, schema_error: None }),
                None => LifecycleResponse::NotHere,
            };
        }
        let database = self.databases.entry(request.database).or_default();
        if self.accepts_stale_homes && matches!(request.operation, Drop | Move { .. } | CancelMove { .. }) {
            let Some(home) = database.get_home() else {
                database.is_dropped = true;
                return LifecycleResponse::NotHere;
            };
            if matches!(request.operation, Drop) && home.shard != shard {
                return LifecycleResponse::Moved(home);
            }
        }
        if let Move { source_epoch: epoch, .. }
        | CancelMove { source_epoch: epoch, .. }
        | Release { source_epoch: epoch }
        | CompleteMove { epoch, .. } = request.operation
        {
            assert_eq!(database.shards[epoch as usize - 1], shard, "misrouted {request:?}");
        }
        match request.operation {
            Create { name } if database.shards.is_empty() => (database.shards, database.name) = (vec![shard], name),
            Create { name } => {
                assert_eq!((database.shards[0], &database.name), (shard, &name), "a database id was reused");
            }
            Drop => {
                assert_eq!(database.shards.last(), Some(&shard), "a drop was sent to an old home");
                database.is_dropped = true;
            }
            Move { move_id, .. } if move_id <= database.last_cancelled_move => return LifecycleResponse::NotHere,
            Move { source_epoch, .. } | CancelMove { source_epoch, .. }
                if source_epoch < database.shards.len() as u64 =>
            {
                let home = Home { shard: database.shards[source_epoch as usize], epoch: source_epoch + 1 };
                return LifecycleResponse::Moved(home);
            }
            Move { move_id, source_epoch, target } => {
                assert!(!database.is_dropped, "a database was dropped while its move was undecided");
                if !can_finish_copy(target.region) {
                    database.partial_copies.insert(move_id, target);
                    let attempt_bound = AttemptId { move_id, source_term: 1, serial: 1 };
                    return LifecycleResponse::Moving { reason: "copying".to_owned(), attempt_bound };
                }
                database.partial_copies.remove(&move_id);
                database.unreleased_epochs.push(source_epoch);
                database.shards.push(target);
                return LifecycleResponse::Moved(database.get_home().unwrap());
            }
            CancelMove { move_id, .. } => database.last_cancelled_move = database.last_cancelled_move.max(move_id),
            Release { source_epoch } => {
                assert!(source_epoch < database.shards.len() as u64, "the serving copy was released");
                database.unreleased_epochs.retain(|epoch| *epoch != source_epoch);
            }
            Discard { move_id } => database.partial_copies.retain(|id, target| (*id, *target) != (move_id, shard)),
            LifecycleOperation::ResolveMove { source_epoch, attempts } => {
                if let Some(home) = database.get_home().filter(|home| home.shard == shard && home.epoch > source_epoch)
                {
                    return LifecycleResponse::Moved(home);
                }
                if attempts.end.source_term == u64::MAX {
                    database.partial_copies.retain(|_, target| *target != shard);
                }
            }
            _ => {}
        }
        LifecycleResponse::Done
    }
}
