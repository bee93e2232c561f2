//! Which logs this cluster has written. Clusters with one master key can share a URL, and also a `cluster_id`.
//!
//! A log's object `owner` has the nonces of the catalog's retained histories, which no other cluster has. The catalog
//! retains only the latest ones, so the object is rewritten when they change. A log without it counts as foreign.

use crate::crypto::Nonces;
use crate::error::Result;
use crate::layout::{OWNER_OBJECT, build_log_path};
use crate::object_store::{Bucket, PutMode};
use hearthdb_protocol::archive::LogId;
use std::collections::BTreeMap;

pub(crate) fn store_owner(bucket: &Bucket, nonces: &mut Nonces, log: LogId, history_nonces: &[u64]) -> Result {
    let object = bucket.seal_value(nonces, build_log_path(log, OWNER_OBJECT), &history_nonces);
    bucket.store.put_objects(vec![object], PutMode::Overwrite)
}

/// Returns those of `logs` that the cluster with `history_nonces` has written, with their stored nonces.
pub(crate) fn read_owned_logs(
    bucket: &Bucket,
    logs: &[LogId],
    history_nonces: &[u64],
) -> Result<BTreeMap<LogId, Vec<u64>>> {
    let paths = logs.iter().map(|log| build_log_path(*log, OWNER_OBJECT));
    let owners = logs.iter().zip(bucket.try_read_values::<Vec<u64>>(paths.collect())?);
    let owners = owners.filter_map(|(log, owner)| Some((*log, owner?.ok()?)));
    Ok(owners.filter(|(_, owner)| owner.iter().any(|nonce| history_nonces.contains(nonce))).collect())
}
