//! The stored form of the log's records and of a checkpoint's metadata, in postcard encoding.
//!
//! Version 2 adds `StoredRecovery` to each membership, and version 3 `StoredStatuses`. Each has enum variants of its own,
//! so one decoder reads the records of all versions. In a checkpoint they follow a version byte after the fields of
//! version 1, which had none.

use crate::log::{Record, StateRecord};
use bytes::Bytes;
use hearthdb_base::{NodeId, RegionId, ShardId};
use hearthdb_protocol::replication::{
    Entry, Incarnation, LogPosition, Membership, QuorumOverride, Registration, SnapshotMetadata, VoterStatus,
};
use serde::{Deserialize, Serialize};

const CHECKPOINT_FORMAT_VERSION: u8 = 3;

/// The term and the index.
type StoredPosition = (u64, u64);
/// The region, the index and the worker.
type StoredShard = (u16, u32, u8);
/// Each voter that is not active, and whether it is suspended rather than excluded.
type StoredStatuses = Vec<(u64, bool)>;

#[derive(Serialize, Deserialize)]
pub(crate) enum StoredRecord {
    Entry {
        shard: StoredShard,
        index: u64,
        commit_index: u64,
        term: u64,
        data: Bytes,
        membership: StoredEntryMembership,
    },
    StateV1(StoredState),
    Time {
        unix_time_ms: i64,
    },
    StateV2(StoredState, StoredRecovery),
    StateV3(StoredState, StoredRecovery, StoredStatuses),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum StoredEntryMembership {
    None,
    V1(StoredMembers),
    V2(StoredMembers, StoredRecovery),
    V3(StoredMembers, StoredRecovery, StoredStatuses),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredState {
    shard: StoredShard,
    term: u64,
    has_voted: bool,
    has_data: bool,
    removal: Option<StoredPosition>,
    base_position: StoredPosition,
    base_members: StoredMembers,
    last_index: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMembers {
    position: StoredPosition,
    voters: Vec<u64>,
    learners: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredRecovery {
    /// The node, the incarnation and the position.
    registrations: Vec<(u64, u64, StoredPosition)>,
    /// The term and the surviving term.
    overrides: Vec<(u64, u64)>,
}

fn store_position(LogPosition { term, index }: LogPosition) -> StoredPosition {
    (term, index)
}

fn load_position((term, index): StoredPosition) -> LogPosition {
    LogPosition { term, index }
}

fn store_shard(ShardId { region, index, worker }: ShardId) -> StoredShard {
    (region.0, index, worker)
}

fn load_shard((region, index, worker): StoredShard) -> ShardId {
    ShardId { region: RegionId(region), index, worker }
}

fn store_membership(membership: &Membership) -> (StoredMembers, StoredRecovery, StoredStatuses) {
    let Membership { position, voters, inactive_voters, learners, registrations, overrides } = membership;
    let store_nodes = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect();
    let store_registration =
        |&Registration { node, incarnation, position }| (node.0, incarnation.0, store_position(position));
    let members = StoredMembers {
        position: store_position(*position),
        voters: store_nodes(voters),
        learners: store_nodes(learners),
    };
    let recovery = StoredRecovery {
        registrations: registrations.iter().map(store_registration).collect(),
        overrides: overrides.iter().map(|&QuorumOverride { term, surviving_term }| (term, surviving_term)).collect(),
    };
    let statuses = inactive_voters.iter().map(|&(node, status)| (node.0, status == VoterStatus::Suspended));
    (members, recovery, statuses.collect())
}

fn load_membership(members: StoredMembers, recovery: StoredRecovery, statuses: StoredStatuses) -> Membership {
    let StoredRecovery { registrations, overrides } = recovery;
    let load_status = |(node, is_suspended)| {
        (NodeId(node), if is_suspended { VoterStatus::Suspended } else { VoterStatus::Excluded })
    };
    let load_registration = |(node, incarnation, position)| Registration {
        node: NodeId(node),
        incarnation: Incarnation(incarnation),
        position: load_position(position),
    };
    Membership {
        position: load_position(members.position),
        voters: members.voters.into_iter().map(NodeId).collect(),
        inactive_voters: statuses.into_iter().map(load_status).collect(),
        learners: members.learners.into_iter().map(NodeId).collect(),
        registrations: registrations.into_iter().map(load_registration).collect(),
        overrides: overrides
            .into_iter()
            .map(|(term, surviving_term)| QuorumOverride { term, surviving_term })
            .collect(),
    }
}

fn load_state(state: StoredState, recovery: StoredRecovery, statuses: StoredStatuses) -> Record {
    let StoredState { shard, term, has_voted, has_data, removal, base_position, base_members, last_index } = state;
    let base = SnapshotMetadata {
        position: load_position(base_position),
        membership: load_membership(base_members, recovery, statuses),
    };
    let (shard, removal) = (load_shard(shard), removal.map(load_position));
    Record::State(Box::new(StateRecord { shard, term, has_voted, has_data, removal, base, last_index }))
}

impl From<Record> for StoredRecord {
    fn from(record: Record) -> Self {
        match record {
            Record::Entry { shard, index, commit_index, entry: Entry { term, data, membership } } => {
                let membership = match membership.as_deref().map(store_membership) {
                    Some((members, recovery, statuses)) => StoredEntryMembership::V3(members, recovery, statuses),
                    None => StoredEntryMembership::None,
                };
                Self::Entry { shard: store_shard(shard), index, commit_index, term, data, membership }
            }
            Record::State(state) => {
                let StateRecord { shard, term, has_voted, has_data, removal, base, last_index } = *state;
                let (base_members, recovery, statuses) = store_membership(&base.membership);
                let (shard, removal) = (store_shard(shard), removal.map(store_position));
                let base_position = store_position(base.position);
                let state =
                    StoredState { shard, term, has_voted, has_data, removal, base_position, base_members, last_index };
                Self::StateV3(state, recovery, statuses)
            }
            Record::Time { unix_time_ms } => Self::Time { unix_time_ms },
        }
    }
}

impl From<StoredRecord> for Record {
    fn from(record: StoredRecord) -> Self {
        match record {
            StoredRecord::Entry { shard, index, commit_index, term, data, membership } => {
                let membership = match membership {
                    StoredEntryMembership::None => None,
                    StoredEntryMembership::V1(members) => {
                        Some(load_membership(members, StoredRecovery::default(), Vec::new()))
                    }
                    StoredEntryMembership::V2(members, recovery) => {
                        Some(load_membership(members, recovery, Vec::new()))
                    }
                    StoredEntryMembership::V3(members, recovery, statuses) => {
                        Some(load_membership(members, recovery, statuses))
                    }
                };
                let entry = Entry { term, data, membership: membership.map(Box::new) };
                Self::Entry { shard: load_shard(shard), index, commit_index, entry }
            }
            StoredRecord::StateV1(state) => load_state(state, StoredRecovery::default(), Vec::new()),
            StoredRecord::StateV2(state, recovery) => load_state(state, recovery, Vec::new()),
            StoredRecord::StateV3(state, recovery, statuses) => load_state(state, recovery, statuses),
            StoredRecord::Time { unix_time_ms } => Self::Time { unix_time_ms },
        }
    }
}

/// Returns the form in which the storage engine keeps `metadata` with a checkpoint.
pub fn encode_snapshot_metadata(metadata: &SnapshotMetadata) -> Vec<u8> {
    let (members, recovery, statuses) = store_membership(&metadata.membership);
    let fields = (store_position(metadata.position), members, CHECKPOINT_FORMAT_VERSION, recovery, statuses);
    postcard::to_stdvec(&fields).expect("snapshot metadata is serializable")
}

pub fn decode_snapshot_metadata(encoded: &[u8]) -> Option<SnapshotMetadata> {
    let ((position, members), remainder) = postcard::take_from_bytes(encoded).ok()?;
    let (recovery, statuses) = match remainder.split_first() {
        None => Default::default(),
        Some((2, fields)) => (postcard::from_bytes(fields).ok()?, Vec::new()),
        Some((&CHECKPOINT_FORMAT_VERSION, fields)) => postcard::from_bytes(fields).ok()?,
        Some(_) => return None,
    };
    Some(SnapshotMetadata {
        position: load_position(position),
        membership: load_membership(members, recovery, statuses),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: &[u8] = &[1, 2, 2, 3, 0xac, 2, 1, 4];
    const RECOVERY: &[u8] = &[1, 3, 5, 6, 7, 1, 8, 9];
    const STATUSES: &[u8] = &[2, 3, 1, 0xac, 2, 0];
    const SHARD: ShardId = ShardId { region: RegionId(1), index: 2, worker: 200 };

    fn build_metadata(version: u8) -> SnapshotMetadata {
        let has_recovery = version >= 2;
        let statuses = [(NodeId(3), VoterStatus::Suspended), (NodeId(300), VoterStatus::Excluded)];
        let registration =
            Registration { node: NodeId(3), incarnation: Incarnation(5), position: load_position((6, 7)) };
        let membership = Membership {
            position: load_position((1, 2)),
            voters: [NodeId(3), NodeId(300)][..].into(),
            inactive_voters: if version >= 3 { statuses.into() } else { Vec::new() },
            learners: [NodeId(4)][..].into(),
            registrations: has_recovery.then_some(registration).into_iter().collect(),
            overrides: has_recovery.then_some(QuorumOverride { term: 8, surviving_term: 9 }).into_iter().collect(),
        };
        SnapshotMetadata { position: load_position((10, 11)), membership }
    }

    fn build_entry(membership: Option<Membership>) -> Record {
        let entry = Entry { term: 14, data: "x".into(), membership: membership.map(Box::new) };
        Record::Entry { shard: SHARD, index: 13, commit_index: 12, entry }
    }

    fn build_state(base: SnapshotMetadata) -> Record {
        let removal = Some(load_position((15, 16)));
        Record::State(Box::new(StateRecord {
            shard: SHARD,
            term: 14,
            has_voted: true,
            has_data: false,
            removal,
            base,
            last_index: 17,
        }))
    }

    #[test]
    fn match_the_golden_bytes_of_log_records() {
        let entry: &[u8] = &[0, 1, 2, 200, 13, 12, 14, 1, b'x'];
        let state = [&[1, 2, 200, 14, 1, 0, 1, 15, 16, 10, 11], MEMBERS, &[17]].concat();
        for (record, expected, is_current_version) in [
            (build_entry(None), [entry, &[0]].concat(), true),
            (build_entry(Some(build_metadata(1).membership)), [entry, &[1], MEMBERS].concat(), false),
            (build_entry(Some(build_metadata(2).membership)), [entry, &[2], MEMBERS, RECOVERY].concat(), false),
            (
                build_entry(Some(build_metadata(3).membership)),
                [entry, &[3], MEMBERS, RECOVERY, STATUSES].concat(),
                true,
            ),
            (build_state(build_metadata(1)), [&[1], &state[..]].concat(), false),
            (build_state(build_metadata(2)), [&[3], &state[..], RECOVERY].concat(), false),
            (build_state(build_metadata(3)), [&[4], &state[..], RECOVERY, STATUSES].concat(), true),
            (Record::Time { unix_time_ms: 64 }, vec![2, 0x80, 1], true),
        ] {
            assert_eq!(postcard::from_bytes::<Record>(&expected).unwrap(), record);
            assert!(!is_current_version || postcard::to_stdvec(&record).unwrap() == expected, "{record:?}");
        }
    }

    #[test]
    fn match_the_golden_bytes_of_checkpoint_metadata() {
        assert_eq!(decode_snapshot_metadata(&[&[10, 11], MEMBERS].concat()), Some(build_metadata(1)));
        assert_eq!(decode_snapshot_metadata(&[&[10, 11], MEMBERS, &[2], RECOVERY].concat()), Some(build_metadata(2)));
        let expected = [&[10, 11], MEMBERS, &[3], RECOVERY, STATUSES].concat();
        assert_eq!(encode_snapshot_metadata(&build_metadata(3)), expected);
        assert_eq!(decode_snapshot_metadata(&expected), Some(build_metadata(3)));
    }
}
