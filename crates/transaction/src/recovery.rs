//! Corrects a record that may have missed lifecycle operations, given what the catalog knows of its database.

use crate::state::record::{DatabaseRecord, OwnershipState};
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::DatabaseLocation;
use hearthdb_protocol::data::Home;

/// `location` is `None` for a dropped database. `start_index` is the applied index of `own_shard`.
pub(crate) fn reconcile_record(
    mut record: DatabaseRecord,
    location: Option<&DatabaseLocation>,
    own_shard: ShardId,
    start_index: u64,
) -> DatabaseRecord {
    let Some(&DatabaseLocation { home, last_ended_move, activating_source, .. }) = location else {
        return DatabaseRecord::build_dropped_record();
    };
    // A record can also be ahead of the catalog, which learns of a move after its source and its target.
    let is_outdated = match record.ownership_state {
        // The override may have committed a decision that the lost leaders had replaced with a move to another shard.
        OwnershipState::Moved(known) => known.epoch <= home.epoch && known != home,
        _ => record.get_home(own_shard).is_none_or(|known| known.epoch < home.epoch),
    };
    if is_outdated {
        let prepared = record.get_prepared_copy().filter(|(epoch, _)| *epoch <= home.epoch);
        if home.shard != own_shard {
            record.retire_copy(home);
        } else if let Some((_, keyspace)) = prepared.filter(|(epoch, _)| *epoch == home.epoch) {
            record.activate_copy(keyspace, home.epoch, start_index);
        } else {
            // The database has left and come back in the lost entries. An older copy lacks the latest commits, like
            // any other database of the shard. It serves unless the source of the move still has a complete copy.
            let serving = record.get_serving_copy().map(|copy| copy.keyspace);
            let outdated = serving.or(prepared.map(|(_, keyspace)| keyspace)).filter(|_| activating_source.is_none());
            match outdated.or(record.retired.map(|copy| copy.keyspace)) {
                Some(keyspace) => record.activate_copy(keyspace, home.epoch, start_index),
                None => record.ownership_state = OwnershipState::Absent,
            }
        }
    }
    // The requests that would delete these copies may be among the lost entries.
    record.cancel_moves(last_ended_move);
    if record.last_attempt.is_some_and(|attempt| attempt.move_id <= last_ended_move) {
        record.incoming = None;
    }
    record.release_copy(|epoch| epoch < home.epoch && activating_source != Some(Home { shard: own_shard, epoch }));
    record
}
