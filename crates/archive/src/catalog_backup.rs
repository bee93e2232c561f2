//! The schemas and users of a cluster, which the restore of a region needs besides its databases.

use hearthdb_protocol::archive::{LogId, RegionArchive};
use hearthdb_protocol::catalog::{Schema, User};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogBackup {
    pub schemas: Vec<(String, Schema)>,
    /// Only a placeholder if they are in pages (`user_pages`).
    pub users: Vec<Arc<User>>,
    /// That from which it was read.
    #[serde(skip)]
    pub(crate) log: Option<LogId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SchemaBackup {
    /// Each definition is a whole `StoredSchema`.
    pub schemas: Vec<(String, Schema)>,
    /// Those of all regions.
    pub archives: Vec<RegionArchive>,
    /// The region's data shards, each of which writes one log.
    pub shard_count: usize,
}
