//! The log entry that gives a staged database its final name.
//!
//! The first request that proves the catalog's switch causes it: a statement under the final name, `TakeName`, a move or
//! `DropNamed`. The region feed records the entry, and the archive's stream and the change history start with it.
//!
//! # Invariants
//! - No statement under the final name precedes the entry, and none under a staged name commits after it.
//! - A staged database records no change history, and no stream can start before the entry.

use crate::archiving::ChangeDetails;
use crate::shard::Shard;
use crate::state::database::Database;
use crate::state::record::DatabaseRecord;
use crate::task::Blocked;

impl Database {
    /// Blocks until the database has its name. Does nothing unless it is staged.
    pub fn take_name(&mut self, shard: &mut Shard<'_>) -> Result<(), Blocked> {
        let Some(copy) = self.copy.as_mut().filter(|_| self.record.is_staged) else { return Ok(()) };
        let (keyspace, history_rows) = (copy.get_identity().keyspace, copy.prepare_naming(shard)?);
        let record = DatabaseRecord { is_staged: false, ..self.record.clone() };
        self.propose_record_with_rows(shard, record, ChangeDetails::default(), |batch| {
            history_rows.iter().for_each(|(key, value)| batch.put(keyspace, key, value));
        });
        Err(Blocked::Wait)
    }
}
