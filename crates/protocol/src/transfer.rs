//! Requests that copy a moving database from its source shard to its target shard.

use crate::lifecycle::MoveId;
use bytes::Bytes;
use hearthdb_base::DatabaseId;
use serde::{Deserialize, Serialize};

/// Orders the attempts to move one database. The target keeps only the copy of the highest attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    pub move_id: MoveId,
    pub source_term: u64,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferRequest {
    pub database: DatabaseId,
    pub attempt: AttemptId,
    /// The target stores the parts of an attempt in order. Part 0 allocates the copy.
    pub part_index: u32,
    pub part: TransferPart,
}

impl TransferRequest {
    pub fn is_bulk(&self) -> bool {
        self.part.seal.is_none()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransferPart {
    /// The database's name, in part 0.
    pub name: Option<String>,
    /// The next chunk of the source's snapshot.
    pub chunk: Option<Bytes>,
    /// No chunk follows, so the target stores those that it has buffered. Changes and the seal must come later.
    pub is_last_chunk: bool,
    /// Keys written since that snapshot; `None` deletes.
    pub changes: Vec<(Bytes, Option<Bytes>)>,
    /// Present in the last part, which the source sends after it has frozen writes.
    pub seal: Option<Box<TransferSeal>>,
}

impl TransferPart {
    /// Returns whether the part only shows that its attempt still runs.
    pub fn is_heartbeat(&self) -> bool {
        self.name.is_none() && self.chunk.is_none() && self.changes.is_empty() && self.seal.is_none()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferSeal {
    /// The epoch at which the copy will serve.
    pub epoch: u64,
    /// CRC-32C over all parts.
    pub checksum: u32,
    /// No commit or read of the database at the source has a later time.
    pub time: hearthdb_base::CommitTime,
    pub source: hearthdb_base::ShardId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferResponse {
    /// The part and all earlier ones are on a quorum of the target's disks, except that chunks before the last may only
    /// be in its leader's memory. For the last part this means "prepared".
    Stored,
    /// The target has no disk space, or has held the part for long; send the part again later.
    Busy,
    /// The attempt is superseded, cancelled or corrupt.
    Rejected,
}
