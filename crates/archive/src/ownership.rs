//! Which cluster has written a log, and which may delete from it. Clusters with one master key can share a URL, and also
//! a `cluster_id`.
//!
//! A cluster is identified by the nonces of its catalog's retained histories, which no other cluster has. The catalog
//! retains only the latest ones, so a log's object `owner` is rewritten when they change. The stores also know the
//! permanent nonces of `Entry::ArchiveOwner`, by which they recognize a log that has missed those updates. A log that has ended before
//! cluster version 5 has none.

use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::{OWNER_OBJECT, build_log_path};
use crate::object_store::{Bucket, PutMode};
use crate::retention::{list_logs, read_log_objects, split_results};
use hearthdb_protocol::archive::LogId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Owner {
    /// Empty if the log had no owner at its takeover.
    writer_nonces: Vec<u64>,
    /// Those of the latest cluster that has taken the archive over.
    successor_nonces: Vec<u64>,
}

fn is_same_cluster(left_nonces: &[u64], right_nonces: &[u64]) -> bool {
    left_nonces.iter().any(|nonce| right_nonces.contains(nonce))
}

fn store_owners(bucket: &Bucket, nonces: &mut Nonces, owners: impl Iterator<Item = (LogId, Owner)>) -> Result {
    let objects = owners.map(|(log, owner)| bucket.seal_value(nonces, build_log_path(log, OWNER_OBJECT), &owner));
    bucket.store.put_objects(objects.collect(), PutMode::Overwrite)
}

/// Records that the cluster with `history_nonces` has written `logs`.
pub(crate) fn store_writer(bucket: &Bucket, nonces: &mut Nonces, logs: &[LogId], history_nonces: &[u64]) -> Result {
    let owner = Owner { writer_nonces: history_nonces.to_vec(), successor_nonces: Vec::new() };
    store_owners(bucket, nonces, logs.iter().map(|log| (*log, owner.clone())))
}

/// Makes the cluster with `history_nonces` an owner of every log.
pub(crate) fn take_over_logs(bucket: &Bucket, nonces: &mut Nonces, history_nonces: &[u64]) -> Result {
    let logs = list_logs(bucket)?;
    let owners = LogOwners::read_owners(bucket, &logs)?;
    let unowned_logs = logs.into_iter().filter(|log| !owners.is_owned(*log, history_nonces));
    let build_owner = |log| Owner {
        writer_nonces: owners.find_writer(log).unwrap_or_default().to_vec(),
        successor_nonces: history_nonces.to_vec(),
    };
    store_owners(bucket, nonces, unowned_logs.map(|log| (log, build_owner(log))))
}

/// The objects `owner` of some logs.
#[derive(Default)]
pub(crate) struct LogOwners {
    owners: BTreeMap<LogId, Owner>,
    damaged_owners: BTreeMap<LogId, ArchiveError>,
}

impl LogOwners {
    pub fn read_owners(bucket: &Bucket, logs: &[LogId]) -> Result<Self> {
        let (owners, damaged_owners) = split_results(read_log_objects(bucket, logs, OWNER_OBJECT)?);
        Ok(Self { owners, damaged_owners })
    }

    pub fn find_writer(&self, log: LogId) -> Option<&[u64]> {
        self.owners.get(&log).map(|owner| &owner.writer_nonces[..]).filter(|nonces| !nonces.is_empty())
    }

    /// Returns whether the cluster with `history_nonces` has written `log`, or `None` if its writer is unknown.
    pub fn is_written_by(&self, log: LogId, history_nonces: &[u64]) -> Option<bool> {
        self.find_writer(log).map(|writer_nonces| is_same_cluster(writer_nonces, history_nonces))
    }

    /// Returns whether one cluster is known to have written both logs.
    pub fn has_same_writer(&self, log: LogId, other_log: LogId) -> bool {
        self.find_writer(other_log).and_then(|writer_nonces| self.is_written_by(log, writer_nonces)) == Some(true)
    }

    /// Returns whether the cluster with `history_nonces` has written `log`, or taken it over.
    pub fn is_owned(&self, log: LogId, history_nonces: &[u64]) -> bool {
        self.owners.get(&log).is_some_and(|Owner { writer_nonces, successor_nonces }| {
            is_same_cluster(writer_nonces, history_nonces) || is_same_cluster(successor_nonces, history_nonces)
        })
    }

    /// Returns whether `log` has the object, which may be damaged.
    pub fn has_owner(&self, log: LogId) -> bool {
        self.owners.contains_key(&log) || self.damaged_owners.contains_key(&log)
    }

    pub fn find_damage(&self) -> Option<&ArchiveError> {
        self.damaged_owners.values().next()
    }

    /// Replaces the cluster's earlier nonces, before its catalog stops retaining them.
    pub fn renew_owners(&self, bucket: &Bucket, nonces: &mut Nonces, history_nonces: &[u64]) -> Result {
        let renew_nonces = |stored_nonces: &[u64]| match is_same_cluster(stored_nonces, history_nonces) {
            true => history_nonces.to_vec(),
            false => stored_nonces.to_vec(),
        };
        let renewed_owners = self.owners.iter().filter_map(|(log, owner)| {
            let renewed = Owner {
                writer_nonces: renew_nonces(&owner.writer_nonces),
                successor_nonces: renew_nonces(&owner.successor_nonces),
            };
            (renewed != *owner).then_some((*log, renewed))
        });
        store_owners(bucket, nonces, renewed_owners)
    }
}
