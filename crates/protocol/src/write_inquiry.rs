//! The messages through which a front queries other fronts about the attempts of a retryable write.
//!
//! Some drivers give concurrent writes of a session one `txnNumber`. An outcome record names the attempt that has run,
//! but only that attempt's front knows whether its client had a reason to retry. Fronts accept no connections, so the
//! voters of a directory shard relay these messages.

use crate::catalog::UserId;
use crate::data::{SessionKey, TransactionId};
use hearthdb_base::{Address, RegionId};
use serde::{Deserialize, Serialize};

/// Identifies one request of a client. Outcome records store its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteAttempt {
    /// Random for each start of a front's worker.
    #[serde(with = "postcard::fixint::le")]
    pub worker: u64,
    pub region: RegionId,
    pub connection: u64,
    /// A reading of the worker's monotonic clock, which differs between any two of its attempts.
    pub time_us: u64,
}

/// Which lower `txnNumber`s a session is known to have used. Outcome records store its encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Numbering {
    #[default]
    Unknown,
    FollowsPrevious,
    /// Every number from 1 on.
    FollowsAll,
}

impl Numbering {
    /// Returns what the use of `known_number`, which has this numbering, shows about `number`.
    pub fn derive_numbering(self, known_number: u64, number: u64) -> Self {
        match number.checked_sub(known_number) {
            _ if number == 1 => Self::FollowsAll,
            Some(0) => self,
            Some(1) => self.max(Self::FollowsPrevious),
            _ => Self::Unknown,
        }
    }
}

/// An attempt only advances to later variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AttemptState {
    /// The attempt's front is unresponsive, and may have failed before its reply.
    Unknown,
    /// The connection is open, so the client has the reply or still waits for it.
    Open,
    /// The connection has carried a later request, so the client has the reply.
    Replied,
    /// The connection was closed after the reply, which the client may not have received.
    Disconnected,
    /// The reply was an error, or the connection was closed before it.
    Rejected,
}

/// Subscribes a worker to a relay, and substitutes for its responses if it becomes unresponsive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerHeartbeat {
    pub worker: u64,
    /// Equal for the workers of one process.
    pub front: u32,
    pub region: RegionId,
    /// The attempts up to this `time_us` are at least `Open`, apart from `exceptions`.
    pub watermark_us: u64,
    pub exceptions: Vec<(u64, AttemptState)>,
    /// The sessions that have written to another database while the reply to their previous write through this front
    /// may have been outstanding. The front's crash would cause a retry with that number, and erase the record of it.
    pub database_switches: Vec<(SessionKey, NumberUse)>,
    /// Later switches wait for the next periodic heartbeat, so a crash can lose them.
    pub defers_switches: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquirer {
    pub attempt: WriteAttempt,
    pub number: u64,
    /// The inquirer has received the stored reply of the subject.
    pub is_replay: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub inquirer: Inquirer,
    /// The attempt that the outcome record names.
    pub subject: WriteAttempt,
    pub id: TransactionId,
    pub user: UserId,
    /// The driver's `lsid`.
    pub session_id: u128,
    /// Also queries all other fronts of the relay's region which numbers they have received.
    pub is_broadcast: bool,
}

/// The highest `txnNumber` of a session that a front has received.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NumberUse {
    pub number: u64,
    pub numbering: Numbering,
    /// The XXH3 of the database's name, or 0 if `number` has named several.
    pub database_hash: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InquiryResponse {
    pub inquirer: WriteAttempt,
    pub worker: u64,
    pub states: Vec<(WriteAttempt, AttemptState)>,
    pub number_use: Option<NumberUse>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayReport {
    pub inquirer: WriteAttempt,
    pub region: RegionId,
    pub subject: WriteAttempt,
    /// From the last heartbeat of the subject's worker.
    pub subject_state: AttemptState,
    /// From the session's last entry in `WorkerHeartbeat::database_switches`.
    pub number_use: Option<NumberUse>,
    /// The last heartbeat of a worker of the subject's front has `defers_switches`, so `number_use` may be outdated.
    pub defers_switches: bool,
    /// Those of the same subject.
    pub other_inquirers: Vec<Inquirer>,
    /// The recipients of a broadcast.
    pub broadcast_workers: Option<Vec<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InquiryMessage {
    Heartbeat(WorkerHeartbeat),
    /// From the inquirer to a relay, which responds with `Report`.
    Inquiry(Inquiry),
    Report(RelayReport),
    /// From the relay to a front, which responds with `Response`.
    Forwarded {
        sender: Address,
        inquiry: Inquiry,
        attempts: Vec<WriteAttempt>,
    },
    /// The relay passes it on to `recipient`.
    Response {
        recipient: Address,
        response: InquiryResponse,
    },
}
