//! Reads of one data shard's part of the region feed.

use crate::catalog::{NamesPosition, RoleGrant, UserId};
use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId, RegionId, ShardId};
use serde::{Deserialize, Serialize};

/// Follows all records of a shard before `time`, and the first `offset` bytes of the events of the record at `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedPosition {
    pub time: CommitTime,
    pub offset: u32,
}

impl FeedPosition {
    pub fn from_time(time: CommitTime) -> Self {
        Self { time, offset: 0 }
    }
}

/// Where a read starts. Each read subscribes to its databases, but only the first two make an idle shard record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedStart {
    /// After all applied commits.
    Now,
    /// Fails unless the shard has recorded every commit of the readable databases from this position on.
    Complete(FeedPosition),
    /// The shard was recording when the consumer obtained this position, which can precede the start of recording.
    Continued(FeedPosition),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedRequest {
    Read(Box<FeedRead>),
    /// From a new shard. Returns  `Subscribed`.
    CheckSubscription,
    /// Since cluster version 5. Like `Read`, for roles that were granted up to this position. It has `historyLost` for
    /// the commits of a database that may have been dropped before then.
    ReadWithGrantPosition(Box<FeedRead>, NamesPosition),
    /// Since cluster version 5. Returns `Erased` once the shard has none of the database's earlier events.
    Erase(DatabaseId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedRead {
    /// The consumer's `aggregate`.
    pub command: Bytes,
    pub user: UserId,
    pub roles: Vec<RoleGrant>,
    /// `None` if the consumer reads all regions.
    pub region: Option<RegionId>,
    pub start: FeedStart,
    pub max_event_count: u32,
    /// The last event may exceed this.
    pub max_bytes: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedResponse {
    Batch(Box<FeedBatch>),
    /// The read would fail again.
    Failed {
        code: i32,
        message: String,
    },
    /// The read may succeed later.
    Unavailable,
    /// The patterns of the databases that the shard records.
    Subscribed(Vec<String>),
    Erased,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedBatch {
    pub items: Vec<FeedItem>,
    /// The documents of the items, concatenated. Their `_id` is a placeholder.
    pub documents: Bytes,
    /// Every record before it is in `items`, or is filtered out.
    pub end: FeedPosition,
    /// All applied records are earlier, and no other record ever will be.
    pub watermark: CommitTime,
    /// The term of the shard's last quorum override, or 0.
    pub override_term: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FeedItem {
    /// The position after the item.
    pub position: FeedPosition,
    pub kind: FeedItemKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedItemKind {
    Event {
        size_bytes: u32,
    },
    /// A database starts to serve on this shard, so its events on other shards must be delivered first.
    Barrier {
        source: Option<ShardId>,
    },
}
