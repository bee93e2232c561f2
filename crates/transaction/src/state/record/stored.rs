//! The stored format of a database record: a version byte, and then postcard.
//!
//! | Version | Contents |
//! | --- | --- |
//! | 1 | `StoredRecord` |
//! | 2 | `StoredRecord`, `StoredRecovery` |
//! | 3 | `StoredRecord`, `StoredRecovery`, `Option<StoredRebalancingMove>` |
//! | 4 | The same, for a record with `is_staged`. Since cluster version 5 |
//! | 5 | The same as 3 and a `u64`, for a record with `erased_epoch`. Since cluster version 5 |

use super::{ActivatedCopy, DatabaseRecord, IncomingCopy, OwnershipState, encode_with_version};
use bytes::Bytes;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::MoveId;
use hearthdb_protocol::transfer::AttemptId;
use hearthdb_storage::KeyspaceId;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 3;
const STAGED_FORMAT_VERSION: u8 = 4;
const ERASED_FORMAT_VERSION: u8 = 5;

#[derive(Serialize, Deserialize)]
struct StoredRecord<'a> {
    name: &'a str,
    ownership_state: StoredOwnershipState,
    retired: Option<StoredCopy>,
    incoming: Option<StoredIncomingCopy>,
    last_attempt: Option<StoredAttempt>,
    last_cancelled_move: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredRecovery {
    last_abandoned_attempt: Option<StoredAttempt>,
    checked_override_term: u64,
    is_returned: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredRebalancingMove {
    move_id: u64,
    region: u16,
    shard_index: u32,
    worker: u8,
}

#[derive(Serialize, Deserialize)]
enum StoredOwnershipState {
    Absent,
    Serving(StoredCopy),
    Moved { region: u16, shard_index: u32, worker: u8, epoch: u64 },
    Dropped,
}

#[derive(Serialize, Deserialize)]
struct StoredCopy {
    epoch: u64,
    keyspace: u64,
    start_index: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredIncomingCopy {
    keyspace: u64,
    prepared_epoch: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct StoredAttempt {
    move_id: u64,
    source_term: u64,
    serial: u64,
}

impl From<ActivatedCopy> for StoredCopy {
    fn from(ActivatedCopy { epoch, keyspace, start_index }: ActivatedCopy) -> Self {
        Self { epoch, keyspace: keyspace.0, start_index }
    }
}

impl From<StoredCopy> for ActivatedCopy {
    fn from(StoredCopy { epoch, keyspace, start_index }: StoredCopy) -> Self {
        Self { epoch, keyspace: KeyspaceId(keyspace), start_index }
    }
}

impl From<AttemptId> for StoredAttempt {
    fn from(AttemptId { move_id, source_term, serial }: AttemptId) -> Self {
        Self { move_id: move_id.0, source_term, serial }
    }
}

impl From<StoredAttempt> for AttemptId {
    fn from(StoredAttempt { move_id, source_term, serial }: StoredAttempt) -> Self {
        Self { move_id: MoveId(move_id), source_term, serial }
    }
}

impl DatabaseRecord {
    pub fn encode_record(&self) -> Bytes {
        let record = StoredRecord {
            name: &self.name,
            ownership_state: match self.ownership_state {
                OwnershipState::Absent => StoredOwnershipState::Absent,
                OwnershipState::Serving(copy) => StoredOwnershipState::Serving(copy.into()),
                OwnershipState::Moved(Home { shard: ShardId { region, index, worker }, epoch }) => {
                    StoredOwnershipState::Moved { region: region.0, shard_index: index, worker, epoch }
                }
                OwnershipState::Dropped => StoredOwnershipState::Dropped,
            },
            retired: self.retired.map(Into::into),
            incoming: (self.incoming)
                .map(|copy| StoredIncomingCopy { keyspace: copy.keyspace.0, prepared_epoch: copy.prepared_epoch }),
            last_attempt: self.last_attempt.map(Into::into),
            last_cancelled_move: self.last_cancelled_move.0,
        };
        let recovery = StoredRecovery {
            last_abandoned_attempt: self.last_abandoned_attempt.map(Into::into),
            checked_override_term: self.checked_override_term,
            is_returned: self.is_returned,
        };
        let rebalancing_move = self.rebalancing_move.map(|(move_id, ShardId { region, index, worker })| {
            StoredRebalancingMove { move_id: move_id.0, region: region.0, shard_index: index, worker }
        });
        if let Some(epoch) = self.erased_epoch {
            debug_assert!(!self.is_staged, "a staged copy has never moved: erased_epoch={epoch}");
            return encode_with_version(ERASED_FORMAT_VERSION, &((record, recovery, rebalancing_move), epoch));
        }
        let version = if self.is_staged { STAGED_FORMAT_VERSION } else { FORMAT_VERSION };
        encode_with_version(version, &(record, recovery, rebalancing_move))
    }

    /// Returns the default for a missing value.
    pub fn decode_record(value: Option<&[u8]>) -> Result<Self, hearthdb_storage::ReadError> {
        super::decode_with(value, decode_stored_record)
    }
}

fn decode_stored_record(value: &[u8]) -> Option<DatabaseRecord> {
    let mut erased_epoch = None;
    let (record, recovery, rebalancing_move): (StoredRecord<'_>, StoredRecovery, _) = match value.split_first()? {
        (1, body) => (postcard::from_bytes(body).ok()?, StoredRecovery::default(), None),
        (2, body) => postcard::from_bytes(body).ok().map(|(record, recovery)| (record, recovery, None))?,
        (&FORMAT_VERSION | &STAGED_FORMAT_VERSION, body) => postcard::from_bytes(body).ok()?,
        (&ERASED_FORMAT_VERSION, body) => {
            let (fields, epoch) = postcard::from_bytes(body).ok()?;
            erased_epoch = Some(epoch);
            fields
        }
        _ => return None,
    };
    Some(DatabaseRecord {
        name: record.name.to_owned(),
        is_staged: value[0] == STAGED_FORMAT_VERSION,
        ownership_state: match record.ownership_state {
            StoredOwnershipState::Absent => OwnershipState::Absent,
            StoredOwnershipState::Serving(copy) => OwnershipState::Serving(copy.into()),
            StoredOwnershipState::Moved { region, shard_index, worker, epoch } => OwnershipState::Moved(Home {
                shard: ShardId { region: RegionId(region), index: shard_index, worker },
                epoch,
            }),
            StoredOwnershipState::Dropped => OwnershipState::Dropped,
        },
        retired: record.retired.map(Into::into),
        erased_epoch,
        incoming: (record.incoming)
            .map(|copy| IncomingCopy { keyspace: KeyspaceId(copy.keyspace), prepared_epoch: copy.prepared_epoch }),
        last_attempt: record.last_attempt.map(Into::into),
        last_cancelled_move: MoveId(record.last_cancelled_move),
        last_abandoned_attempt: recovery.last_abandoned_attempt.map(Into::into),
        checked_override_term: recovery.checked_override_term,
        is_returned: recovery.is_returned,
        rebalancing_move: rebalancing_move.map(|StoredRebalancingMove { move_id, region, shard_index, worker }| {
            (MoveId(move_id), ShardId { region: RegionId(region), index: shard_index, worker })
        }),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each ownership state with its encoding.
    fn list_ownership_states() -> [(OwnershipState, &'static [u8]); 4] {
        let copy = ActivatedCopy { epoch: 3, keyspace: KeyspaceId(300), start_index: 4 };
        let home = Home { shard: ShardId { region: RegionId(2), index: 130, worker: 200 }, epoch: 4 };
        [
            (OwnershipState::Absent, &[0]),
            (OwnershipState::Serving(copy), &[1, 3, 0xac, 2, 4]),
            (OwnershipState::Moved(home), &[2, 2, 0x82, 1, 200, 4]),
            (OwnershipState::Dropped, &[3]),
        ]
    }

    fn build_record(ownership_state: OwnershipState) -> DatabaseRecord {
        DatabaseRecord {
            name: "db".to_owned(),
            ownership_state,
            retired: Some(ActivatedCopy { epoch: 5, keyspace: KeyspaceId(6), start_index: 7 }),
            incoming: Some(IncomingCopy { keyspace: KeyspaceId(8), prepared_epoch: Some(9) }),
            last_attempt: Some(AttemptId { move_id: MoveId(10), source_term: 11, serial: 12 }),
            last_cancelled_move: MoveId(13),
            ..DatabaseRecord::default()
        }
    }

    #[test]
    fn match_the_golden_bytes_of_each_version() {
        for (ownership_state, ownership_state_bytes) in list_ownership_states() {
            let body = [b"\x02db", ownership_state_bytes, &[1, 5, 6, 7, 1, 8, 1, 9, 1, 10, 11, 12, 13]].concat();
            assert_eq!(decode_stored_record(&[&[1], &body[..]].concat()), Some(build_record(ownership_state)));

            let last_abandoned_attempt = Some(AttemptId { move_id: MoveId(14), source_term: 15, serial: 16 });
            let record = DatabaseRecord {
                last_abandoned_attempt,
                checked_override_term: 17,
                is_returned: true,
                ..build_record(ownership_state)
            };
            let body = [&body[..], &[1, 14, 15, 16, 17, 1]].concat();
            assert_eq!(decode_stored_record(&[&[2], &body[..]].concat()), Some(record.clone()));

            let target = ShardId { region: RegionId(19), index: 20, worker: 21 };
            let record = DatabaseRecord { rebalancing_move: Some((MoveId(18), target)), ..record };
            let expected = [&[3], &body[..], &[1, 18, 19, 20, 21]].concat();
            assert_eq!(record.encode_record(), expected);
            assert_eq!(decode_stored_record(&expected), Some(record.clone()));

            let erased = DatabaseRecord { erased_epoch: Some(22), ..record.clone() };
            assert_eq!(erased.encode_record(), [&[5], &expected[1..], &[22]].concat());
            assert_eq!(decode_stored_record(&erased.encode_record()), Some(erased));

            let (record, expected) = (DatabaseRecord { is_staged: true, ..record }, [&[4], &expected[1..]].concat());
            assert_eq!(record.encode_record(), expected);
            assert_eq!(decode_stored_record(&expected), Some(record));
        }
    }

    #[test]
    fn fuzz_database_records() {
        let seeds = list_ownership_states().map(|(ownership_state, _)| build_record(ownership_state).encode_record());
        hearthdb_fuzz::run_target(seeds, |input| {
            let Some(record) = decode_stored_record(input) else { return false };
            assert_eq!(decode_stored_record(&record.encode_record()), Some(record));
            true
        });
    }
}
