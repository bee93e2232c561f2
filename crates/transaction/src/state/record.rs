//! What a shard durably knows about one database, and the encoding of this crate's stored values.
//!
//! A record is never deleted. After a move or a drop it stays as a tombstone, which redirects stale routes and makes
//! a delayed `Create` or transfer harmless.

mod stored;

use bytes::Bytes;
use hearthdb_base::{DatabaseId, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::MoveId;
use hearthdb_protocol::transfer::AttemptId;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Once;

/// The first byte of a value from `encode_value`. The remainder is postcard.
const FORMAT_VERSION: u8 = 1;

pub(crate) const RECORD_KEYSPACE: KeyspaceId = KeyspaceId(0);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum OwnershipState {
    #[default]
    Absent,
    Serving(ActivatedCopy),
    Moved(Home),
    Dropped,
}

/// The copy that serves, or served, one epoch of a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ActivatedCopy {
    pub epoch: u64,
    pub keyspace: KeyspaceId,
    /// The shard's applied index when the epoch began.
    pub start_index: u64,
}

/// A copy that a move is writing to this shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IncomingCopy {
    pub keyspace: KeyspaceId,
    /// Set once the copy is complete: the epoch at which it will serve if the source decides so.
    pub prepared_epoch: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DatabaseRecord {
    /// Empty while the shard holds no copy and no `erased_epoch`.
    pub name: String,
    /// The serving copy does not have `name` yet. It is false for a database that was staged before cluster version 5.
    pub is_staged: bool,
    pub ownership_state: OwnershipState,
    /// The copy that served before the latest move away, until the catalog releases it.
    pub retired: Option<ActivatedCopy>,
    /// The epoch of a retired copy that the shard has erased itself. Until the catalog releases it, it shows the move.
    pub erased_epoch: Option<u64>,
    /// The copy of `last_attempt`.
    pub incoming: Option<IncomingCopy>,
    /// The highest attempt to move the database to this shard.
    pub last_attempt: Option<AttemptId>,
    /// Moves up to this one, from or to this shard, make no further progress.
    pub last_cancelled_move: MoveId,
    /// The last attempt to move the database from this shard that froze writes and then resumed them.
    pub last_abandoned_attempt: Option<AttemptId>,
    /// The term of the last quorum override after which the record was compared with the catalog, or 0.
    pub checked_override_term: u64,
    /// The shard lost the copy of a decided move in a quorum override, and `ownership_state` names that move's source.
    pub is_returned: bool,
    /// The move of the serving copy to another shard of the region, and that shard, until the move has ended.
    pub rebalancing_move: Option<(MoveId, ShardId)>,
}

impl DatabaseRecord {
    pub fn build_dropped_record() -> Self {
        Self { ownership_state: OwnershipState::Dropped, ..Self::default() }
    }

    pub fn build_key(database: DatabaseId) -> [u8; 8] {
        database.0.to_be_bytes()
    }

    pub fn get_serving_copy(&self) -> Option<ActivatedCopy> {
        match self.ownership_state {
            OwnershipState::Serving(copy) => Some(copy),
            _ => None,
        }
    }

    /// Returns whether this record gives its name to the staged copy of `previous`.
    pub fn takes_name_after(&self, previous: &Self) -> bool {
        previous.is_staged && !self.is_staged && previous.get_serving_copy() == self.get_serving_copy()
    }

    /// Returns the epoch and the keyspace of the incoming copy if it is complete.
    pub fn get_prepared_copy(&self) -> Option<(u64, KeyspaceId)> {
        self.incoming.and_then(|copy| Some((copy.prepared_epoch?, copy.keyspace)))
    }

    /// Returns the copy that serves, or else the one that served last.
    pub fn get_activated_copy(&self) -> Option<ActivatedCopy> {
        self.get_serving_copy().or(self.retired)
    }

    /// Returns whether there is an incoming copy that is not complete.
    pub fn has_partial_copy(&self) -> bool {
        self.incoming.is_some_and(|copy| copy.prepared_epoch.is_none())
    }

    /// Returns the epoch of the retired copy and the database's later home, unless the database has come back.
    pub fn get_retired_move(&self) -> Option<(u64, Home)> {
        let OwnershipState::Moved(home) = self.ownership_state else { return None };
        Some((self.retired?.epoch, home))
    }

    /// Returns whether a move has left a copy that does not serve.
    pub fn has_unused_copy(&self) -> bool {
        self.incoming.is_some() || self.get_retired_move().is_some()
    }

    /// Deletes the retired copy, or the marker of its erasure, if `is_released` for its epoch.
    pub fn release_copy(&mut self, is_released: impl Fn(u64) -> bool) {
        self.retired.take_if(|copy| is_released(copy.epoch));
        self.erased_epoch.take_if(|epoch| is_released(*epoch));
    }

    /// Returns the newest home that the record knows. `own_shard` is the shard that stores the record.
    pub fn get_home(&self, own_shard: ShardId) -> Option<Home> {
        match self.ownership_state {
            OwnershipState::Serving(copy) => Some(Home { shard: own_shard, epoch: copy.epoch }),
            OwnershipState::Moved(home) => Some(home),
            OwnershipState::Absent | OwnershipState::Dropped => None,
        }
    }

    /// Makes the copy in `keyspace` serve `epoch`. Any other serving copy is dropped.
    pub fn activate_copy(&mut self, keyspace: KeyspaceId, epoch: u64, start_index: u64) {
        self.ownership_state = OwnershipState::Serving(ActivatedCopy { epoch, keyspace, start_index });
        self.incoming.take_if(|copy| copy.keyspace == keyspace);
        self.retired.take_if(|copy| copy.keyspace == keyspace);
        (self.is_returned, self.rebalancing_move) = (false, None);
    }

    /// Records that the database has moved to `home`, and keeps the serving copy until the catalog releases it.
    pub fn retire_copy(&mut self, home: Home) {
        self.retired = self.get_activated_copy();
        self.erased_epoch.take_if(|_| self.retired.is_some());
        (self.ownership_state, self.rebalancing_move) = (OwnershipState::Moved(home), None);
    }

    /// Stops the moves up to and including `move_id`.
    pub fn cancel_moves(&mut self, move_id: MoveId) {
        self.last_cancelled_move = self.last_cancelled_move.max(move_id);
        self.rebalancing_move.take_if(|(running_id, _)| *running_id <= move_id);
    }

    /// Returns whether the record holds a copy, and has not been compared with the catalog since the override.
    pub fn is_unchecked(&self, override_term: u64) -> bool {
        self.checked_override_term < override_term && !self.name.is_empty()
    }

    /// Returns the keyspaces that the record keeps alive.
    pub fn list_keyspaces(&self) -> impl Iterator<Item = KeyspaceId> {
        let copies = self.get_serving_copy().into_iter().chain(self.retired);
        copies.map(|copy| copy.keyspace).chain(self.incoming.map(|copy| copy.keyspace))
    }
}

pub(crate) struct RecordPage {
    pub records: Vec<(DatabaseId, DatabaseRecord)>,
    /// The first database of the next page. `None` on the last page.
    pub next_database: Option<DatabaseId>,
}

/// Reads up to `max_count` records from a snapshot of `RECORD_KEYSPACE`, starting at `first_database`.
/// Skips those that do not decode, so that the work on the other databases continues.
pub(crate) fn scan_records(
    snapshot: &dyn Snapshot,
    first_database: DatabaseId,
    max_count: usize,
    mode: ReadMode,
) -> Result<RecordPage, ReadError> {
    let (start, mut rows) = (DatabaseRecord::build_key(first_database), Vec::new());
    let range = ScanRange { start: &start, end: &[u8::MAX; 9], is_reverse: false, limit: max_count + 1 };
    snapshot.scan(range, mode, &mut rows)?;
    let parse_key =
        |key: &[u8]| DatabaseId(u64::from_be_bytes(key.try_into().expect("a record's key is a database id")));
    let records = rows
        .iter()
        .take(max_count)
        .filter_map(|(key, value)| Some((parse_key(key), DatabaseRecord::decode_record(Some(value)).ok()?)));
    Ok(RecordPage { records: records.collect(), next_database: rows.get(max_count).map(|(key, _)| parse_key(key)) })
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    encode_with_version(FORMAT_VERSION, value)
}

/// Returns the byte `version` followed by the postcard encoding of `value`.
pub(crate) fn encode_with_version(version: u8, value: &impl Serialize) -> Bytes {
    match postcard::to_slice(&(version, value), &mut [0; 512]) {
        Ok(encoded) => Bytes::copy_from_slice(encoded),
        Err(_too_long) => postcard::to_stdvec(&(version, value)).expect("postcard encodes every stored type").into(),
    }
}

/// Returns the default for a missing value.
pub(crate) fn decode_value<T: DeserializeOwned + Default>(value: Option<Bytes>) -> Result<T, ReadError> {
    decode_with(value.as_deref(), |value| postcard::from_bytes(value.strip_prefix(&[FORMAT_VERSION])?).ok())
}

/// Returns the default for a missing value. Storage has verified the checksum, so a value that `decode` rejects is the
/// same on every replica. Only the requests that need it fail, because a panic would stop each leader in turn.
pub(crate) fn decode_with<T: Default>(
    value: Option<&[u8]>,
    decode: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T, ReadError> {
    let Some(value) = value else { return Ok(T::default()) };
    decode(value).ok_or_else(|| {
        let reason = format!(
            "cannot decode a stored {}: version={:?} length={}",
            std::any::type_name::<T>(),
            value.first(),
            value.len()
        );
        // Waiting requests repeat the read many times per second.
        static FIRST_FAILURE: Once = Once::new();
        FIRST_FAILURE.call_once(|| tracing::error!("{reason}"));
        ReadError::Unavailable(reason)
    })
}
