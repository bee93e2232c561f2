//! Moves a database between the leaders of two shards, while it serves.
//!
//! 1. The source sends a snapshot in chunks, then the changes since. The target replicates large snapshots as
//!    files, outside its log.
//! 2. When few changes remain, it freezes writes and sends the rest with a seal.
//! 3. The target stores that on a quorum and responds with "prepared".
//! 4. The source proposes the record "moved". That log entry is the decision.
//! 5. The target serves once a request names its new epoch, which only the applied decision reveals.
//!
//! # Invariants
//! - The leader that froze writes proposes the decision, in the same term, with no commit in between. So the freeze
//!   needs no log entry: a later leader either has the decision, or knows that the attempt can never be decided.
//! - An attempt that is not prepared within `FREEZE_TIMEOUT` is discarded, and therefore never decided.
//! - No commit follows a freeze in its term unless the log first records the attempt as abandoned. After a quorum
//!   override, that shows whether the target's copy holds every surviving commit.
//! - Each attempt writes to a keyspace of its own at the target, and a higher attempt deletes the lower one's.
//! - A database with a partial copy stays active at the target, which deletes that copy once its attempt is
//!   unresponsive.
//! - Otherwise only the source knows that a copy will never serve. The catalog relays that, in case their link has failed.

mod attempt;
mod full_replication;
mod incoming_queue;
mod link_check;
mod queue;
mod source;
mod target;
mod unused_copy;
mod write_pause;

pub(crate) use attempt::{compute_next_epoch, create_transfer_window};
use bytes::Bytes;
pub(crate) use full_replication::FullReplication;
use hearthdb_protocol::transfer::TransferPart;
pub(crate) use incoming_queue::IncomingQueue;
pub(crate) use queue::MoveQueue;
pub(crate) use source::OutgoingMove;
pub(crate) use target::IncomingMove;
pub(crate) use unused_copy::{UnusedCopyLag, UnusedCopyWait};
pub(crate) use write_pause::limit_optional_wait;

fn list_fields(part: &TransferPart) -> impl Iterator<Item = Option<&Bytes>> {
    let changes = part.changes.iter().flat_map(|(key, value)| [Some(key), value.as_ref()]);
    std::iter::once(part.chunk.as_ref()).chain(changes)
}

fn extend_checksum(checksum: u32, part: &TransferPart) -> u32 {
    list_fields(part).enumerate().fold(checksum, |checksum, (index, field)| {
        let length = field.map_or(u64::MAX, |bytes| bytes.len() as u64);
        let contents = field.map_or(&[][..], |bytes| bytes);
        // A chunk ends with its own checksum, which the target verifies.
        let start = if index == 0 { contents.len().saturating_sub(size_of::<u32>()) } else { 0 };
        crc32c::crc32c_append(crc32c::crc32c_append(checksum, &length.to_le_bytes()), &contents[start..])
    })
}
