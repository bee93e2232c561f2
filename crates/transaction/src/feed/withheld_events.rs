//! Selects the commits that a read reports as `historyLost`, although the `eraser` has not replaced them yet.

use super::stored::{ERASURE_PREFIX, Erasure, STATE_KEYSPACE, build_erasure_key, decode_key_time};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::catalog::NamesPosition;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_storage::{ReadError, ReadMode, ScanRange, Snapshot};
use rustc_hash::FxHashMap;
use std::sync::Arc;

const MAX_SCANNED_ERASURE_COUNT: usize = 1024;
/// An erasure is overdue after this fraction of the deadline. The eraser takes two fifths unless the shard lacks a quorum.
const OVERDUE_DIVISOR: u32 = 2;

pub(super) struct WithheldEvents {
    erasures: Arc<dyn Snapshot>,
    grant_position: NamesPosition,
    /// An erasure that was requested before this expiry time is overdue.
    min_request_time_ms: i64,
}

impl WithheldEvents {
    pub fn new(context: &mut dyn LeaderContext, limits: &Limits, grant_position: NamesPosition) -> Self {
        let max_age_ms = (limits.erasure_deadline / OVERDUE_DIVISOR).as_millis() as i64;
        let min_request_time_ms = context.get_expiry_time_ms().saturating_sub(max_age_ms);
        Self { erasures: context.get_snapshot(STATE_KEYSPACE), grant_position, min_request_time_ms }
    }

    /// Returns whether `database` was created or staged before the reader's grants.
    pub fn precedes_grants(&self, database: DatabaseId) -> bool {
        database.0 < self.grant_position.0
    }

    /// Returns, by database, the time up to which its commits from `start_time` on are withheld.
    ///
    /// The grant positions and the request times of the erasures increase with their keys, so these are the first ones.
    pub fn list_databases(&self, start_time: CommitTime) -> Result<FxHashMap<DatabaseId, CommitTime>, ReadError> {
        let (mut databases, mut start, mut limit) = (FxHashMap::default(), build_erasure_key(start_time), 1);
        loop {
            let (range, mut rows) =
                (ScanRange { start: &start, end: &[ERASURE_PREFIX + 1], is_reverse: false, limit }, vec![]);
            self.erasures.scan(range, ReadMode::Blocking, &mut rows)?;
            for (key, value) in &rows {
                let (erasure, time) = (Erasure::decode_erasure(value)?, decode_key_time(key));
                let is_overdue = erasure.request_time_ms < Some(self.min_request_time_ms);
                match (is_overdue, erasure.grant_position < self.grant_position) {
                    (false, false) => return Ok(databases),
                    (false, true) if !self.precedes_grants(DatabaseId(erasure.database)) => {}
                    _ => _ = databases.insert(DatabaseId(erasure.database), time),
                }
                start = build_erasure_key(time.get_successor());
            }
            if rows.len() < limit {
                return Ok(databases);
            }
            limit = (4 * limit).min(MAX_SCANNED_ERASURE_COUNT);
        }
    }
}
