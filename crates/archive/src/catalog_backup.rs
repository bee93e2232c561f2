//! The schemas and users of a cluster, which the restore of a region needs besides its databases.

use hearthdb_protocol::catalog::{Schema, User};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogBackup {
    pub schemas: Vec<(String, Schema)>,
    pub users: Vec<Arc<User>>,
}
