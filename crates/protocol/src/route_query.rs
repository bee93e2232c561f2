//! Looks up routes at any worker of any store that has a replica of its region's directory.
//!
//! A response is as good as a cached route: it was committed, and may be stale. It never shows that a name is unknown.

use crate::catalog::{FeedSequences, HistoryTag, Route};
use hearthdb_base::RegionId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteQuery {
    /// Unique across restarts of the sender.
    pub id: u64,
    pub region: RegionId,
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteReply {
    pub id: u64,
    /// `None` if the store has no usable replica of the directory, or is overloaded.
    pub routes: Option<Box<ReplicaRoutes>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaRoutes {
    pub history: HistoryTag,
    /// The replica has the control feed up to `control`. Each route was written at or before `names`.
    pub sequences: FeedSequences,
    /// One for each name, in order.
    pub routes: Vec<Option<Route>>,
}
