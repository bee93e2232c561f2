//! The messages through which fronts agree on the one front that runs a transaction.
//!
//! Each shard of a region is also a *partition* of the region's sessions. A front *claims* a transaction at a majority
//! of its partition's voters, which keep the claim in memory. Two majorities intersect, so at most one claim is granted.
//! No leader or log is involved.

use crate::data::{SessionKey, TransactionId};
use crate::region_map::RegionMapDelta;
use crate::write_inquiry::InquiryMessage;
use hearthdb_base::{RegionId, ShardId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SessionMessage {
    Requests(RequestBatch),
    Results(ResultBatch),
    CopyRequest(CopyRequest),
    CopyPage(Box<CopyPage>),
    Inquiry(Box<InquiryMessage>),
    /// Tells the front that holds this claim that a `Notify` has aborted it, so that its commit needs a `Verify`.
    LeaseRevocation(ClaimOwner),
    /// A `CopyRequest` for only the sessions of the partition with this index and of its descendants. From cluster version 5.
    /// With the version of the requester's previous map, a store that has been no voter since then responds too, and the
    /// `CopyPage::coverage` of a partial copy refers only to the requests that its source has received since then.
    SubtreeCopyRequest(CopyRequest, u32, Option<u64>),
}

/// Identifies one start of a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimOwner {
    /// Random for each process of a front.
    #[serde(with = "postcard::fixint::le")]
    pub front: u32,
    #[serde(with = "postcard::fixint::le")]
    pub serial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionAction {
    /// With `tracks_region`, also reports and updates the region that has last used the session.
    Claim { tracks_region: bool },
    /// Checks whether a granted claim still holds. It delays the claim's expiry, but never creates one.
    Verify,
    /// Makes every later `Claim` and `Verify` of the transaction fail.
    Abort,
    /// Tells a region that the sender's region now uses the session. `is_complete` is set for the sender's own region,
    /// if all others have confirmed the notice.
    Notify { is_complete: bool },
    /// Records a commit without writes, which leaves no outcome record.
    RecordCommit,
    /// Requests that record.
    FindCommit,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionRequest {
    /// Returned in the `SessionResult`. A request without it has none.
    pub token: Option<u64>,
    pub id: TransactionId,
    pub owner: ClaimOwner,
    pub action: SessionAction,
}

/// The requests of one iteration of a front's worker, for one worker of a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestBatch {
    pub origin: RegionId,
    /// The version of the sender's map of the recipient's region.
    pub map_version: u64,
    pub requests: Vec<SessionRequest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimStatus {
    /// The sender holds the claim. For `Abort`, no other front can hold it. For `FindCommit`, the transaction is known.
    Granted,
    /// The transaction is aborted. For `Abort`, another front may hold its claim.
    Conflict,
    /// The session has a transaction with a higher `txnNumber`.
    Superseded,
    Committed,
    Missing,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionResult {
    pub token: u64,
    /// The index of the session's partition, if the store is one of its voters.
    pub partition: Option<u32>,
    pub status: ClaimStatus,
    /// The consecutive transactions of the session, up to this one, that have reached two fronts.
    pub split_count: u8,
    /// The store has lost no request about the session that it, or a voter that it replaces, has responded in this
    /// time.
    pub coverage_ms: u32,
    /// The store is copying the partition's records, so `status` and `coverage_ms` may still improve.
    pub is_recovering: bool,
    pub last_region: Option<RegionId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultBatch {
    pub region: RegionId,
    /// The changes after `RequestBatch::map_version` and the version of the store's map, so that a front counts neither a
    /// former voter nor one that knows only former voters. Release 0.4.0 sets it only if there are changes.
    pub map_delta: Option<Box<RegionMapDelta>>,
    /// The time since another store last began to copy this worker's records. That copy lacks later requests.
    pub snapshot_age: Option<Duration>,
    pub results: Vec<SessionResult>,
}

/// An index in the snapshot that the source of a copy has made. With an unknown `snapshot_id`, the first one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyPosition {
    pub snapshot_id: u64,
    pub index: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    /// Random. The source makes a new snapshot for each value.
    pub recovery_id: u64,
    pub source: ShardId,
    /// The source responds only once its map has this version.
    pub map_version: u64,
    /// After a change of voters, a voter responds before it has the records of the former ones.
    pub accepts_partial_copy: bool,
    pub position: CopyPosition,
}

/// A session's transaction with the highest `txnNumber`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimRecord {
    pub number: u64,
    /// The sender of the first request about `number`.
    pub owner: ClaimOwner,
    pub is_aborted: bool,
    pub is_committed: bool,
    /// A second front has sent a request about `number`.
    pub is_split: bool,
    /// The `SessionResult::split_count` of the previous `txnNumber`.
    pub previous_split_count: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CopiedRecord {
    Claim(ClaimRecord),
    /// `region` has started the session's transaction `number`.
    Notice {
        number: u64,
        region: RegionId,
        remaining_validity: Duration,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyPage {
    pub request: CopyRequest,
    pub records: Vec<(SessionKey, CopiedRecord)>,
    pub next_position: Option<CopyPosition>,
    /// The snapshot lacks no claim from this long before the page was sent until it was made.
    pub coverage: Duration,
    /// `coverage` applies only to the requests that the source has received as a voter, not to those of former voters.
    pub is_partial: bool,
}
