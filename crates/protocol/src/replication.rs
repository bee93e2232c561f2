//! Messages between the replicas of Raft groups.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationMessage {}
