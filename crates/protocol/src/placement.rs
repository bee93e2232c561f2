//! Requests to a region's placement shard.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementRequest {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementResponse {}
