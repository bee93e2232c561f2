//! Requests that create, drop and move a database, sent by the catalog to the leaders of data shards.
//!
//! The catalog runs one operation per database at a time, and repeats each step until it gets a response. Data shards
//! call the catalog only after a quorum override.
//!
//! - A move: `Move` at the source until `Moved`; `CompleteMove` at the target, and the new home in the catalog; `Release`
//!   at the source.
//! - A cancellation: `CancelMove` at the source. On `Moved`, finish the move. On `Done`, `Discard` at the target.
//! - A switch: `TakeName` at the staged database, once its route is durable under the final name.
//! - A drop: `Drop` or `DropNamed`. After `Dropped`, `InheritSessions` at a staged database that takes the name, and `DeleteSessions`.
//!
//! `Release` and `Discard` only free space. They stay safe however late they arrive, so the next operation on the
//! database need not wait for them.

use crate::catalog::Rejection;
use crate::data::Home;
use crate::dropped_sessions::DroppedSessions;
use crate::transfer::AttemptId;
use hearthdb_base::{DatabaseId, ShardId};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// Positive, and higher for each later move of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MoveId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LifecycleRequest {
    pub database: DatabaseId,
    pub operation: LifecycleOperation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LifecycleOperation {
    /// Creates the database at epoch 1, unless the shard has seen its id before. `name` can be a staged name.
    Create {
        name: String,
    },
    /// Returns `Moved`, and without effect, if the database has left the shard.
    Drop,
    /// Returns `Moved`, or with `Moving` after about a second.
    Move {
        move_id: MoveId,
        source_epoch: u64,
        target: ShardId,
    },
    CancelMove {
        move_id: MoveId,
        source_epoch: u64,
    },
    /// From the source, so that the target serves without waiting for the catalog.
    Activate {
        epoch: u64,
    },
    /// Like `Activate`. A target that has lost its copy in a quorum override responds with `Moved` instead, and names
    /// `source` at a later epoch, where the copy that has not been released serves again.
    CompleteMove {
        epoch: u64,
        source: Home,
    },
    /// From a source that may have lost its decision in a quorum override. The target activates a copy that one of
    /// `attempts` has prepared. It responds with `Moved` if it has served an epoch after `source_epoch`. Otherwise it
    /// rejects the attempts before the end of `attempts` from then on, and responds with `Done`.
    ///
    /// The catalog relays each `attempt_bound` as an empty range, which deletes the copy of an abandoned attempt.
    ResolveMove {
        source_epoch: u64,
        attempts: Range<AttemptId>,
    },
    /// Deletes the copy that served `source_epoch`.
    Release {
        source_epoch: u64,
    },
    /// Deletes what the target received for a cancelled move.
    Discard {
        move_id: MoveId,
    },
    Describe {
        epoch: u64,
    },
    /// Lists the unused copies in one page of the shard's records, which starts at the request's database id.
    /// Returns `UnusedCopies`.
    ListUnusedCopies,
    /// Returns `Done` if the shard still has the copy that served `epoch` before a move, or else with `NotHere`.
    FindRetiredCopy {
        epoch: u64,
    },
    /// `Create` and `InheritSessions` in one log entry.
    CreateSuccessor {
        name: String,
        sessions: Arc<DroppedSessions>,
    },
    /// Makes the database respond to a retry of the writes in `sessions` with an unknown outcome.
    InheritSessions {
        sessions: Arc<DroppedSessions>,
    },
    /// Deletes the sessions of `LifecycleResponse::Dropped`, which the catalog has stored.
    DeleteSessions,
    /// Since cluster version 5. Like `CreateSuccessor`. A database with a staged `name` stays staged until `TakeName`.
    CreateWithSchema {
        name: String,
        schema: Option<Arc<str>>,
        sessions: Arc<DroppedSessions>,
    },
    /// Since cluster version 5. Gives a staged database its final name, unless another request has.
    TakeName,
    /// Since cluster version 5. `TakeName` and then `Drop`. `successor` is the staged database that replaces this one.
    DropNamed {
        successor: Option<DatabaseId>,
        /// That of the route, for an archive that has yet to publish the database. A catalog failover can lose it.
        schema: Option<Arc<str>>,
    },
}

impl LifecycleOperation {
    /// Returns whether the catalog sends it only for a database that has its final name.
    pub fn proves_name(&self) -> bool {
        matches!(self, Self::TakeName | Self::DropNamed { .. } | Self::Move { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LifecycleResponse {
    Done,
    /// The move is undecided; `reason` says what it waits for.
    Moving {
        reason: String,
        /// No attempt has this id, and none with a lower one will ever be decided.
        attempt_bound: AttemptId,
    },
    /// Like `Moving`, but the attempts have failed for so long that a client should not wait for more of them.
    MoveBlocked(Rejection),
    Moved(Home),
    NotHere,
    Described(DatabaseStatus),
    UnusedCopies {
        copies: Vec<UnusedCopy>,
        /// The start of the next page. `None` on the last page.
        next_database: Option<DatabaseId>,
    },
    /// Responds to `Drop` in place of `Done` if the database had unexpired outcome records.
    Dropped(Arc<DroppedSessions>),
}

/// A copy whose move the catalog may not have ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnusedCopy {
    pub database: DatabaseId,
    pub name: String,
    pub kind: UnusedCopyKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnusedCopyKind {
    /// It served `epoch`, and awaits `Release`. `home` is the newest one that the shard knows.
    Retired { epoch: u64, home: Home },
    /// The shard is the target of this move, and awaits `CompleteMove` or `Discard`.
    Incoming(MoveId),
    /// It arrived by a move and serves this epoch. If the catalog and the source have both lost that move, no route uses it.
    Arrived { epoch: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseStatus {
    /// The version of the schema that the database has adopted.
    pub schema_version: u64,
    /// Why the database could not adopt a newer version.
    pub schema_error: Option<String>,
}
