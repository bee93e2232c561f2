//! Charges what an open change stream or feed keeps on the front to its user.
//!
//! A stream lasts as long as its client uses it, so no request can wait for its memory. Streams therefore have their own
//! pool, and a request that exceeds the user's share of it fails.

use crate::connection::reply_memory::attach_charge;
use crate::failure::Failure;
use crate::fair_pool::{Account, Charge};
use crate::worker::FrontWorker;
use bytes::Bytes;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::UserId;

/// Covers a stream's entry in the cursor table, and its allocations of a fixed size.
const STREAM_OVERHEAD_BYTES: usize = 1024;

pub fn reserve_stream_memory(worker: &FrontWorker, user: UserId, size_bytes: usize) -> Result<Charge, Failure> {
    let pool = &worker.shared.stream_memory;
    pool.try_reserve(worker.now, Account::User(user), size_bytes).ok_or_else(|| {
        let message = format!(
            "the user's change streams exceed their share of the front's {} bytes for streams (max_request_memory_bytes); \
             close unused streams",
            pool.get_limit()
        );
        Failure::new(ErrorCode::ExceededMemoryLimit, message)
    })
}

/// Returns a copy of `command` that holds the charge for itself, for `other_bytes` and for the cursor. The request's
/// buffer is not kept, because its capacity includes the generic fields.
pub fn copy_stream_command(
    worker: &FrontWorker,
    user: UserId,
    command: &[u8],
    other_bytes: usize,
) -> Result<Bytes, Failure> {
    let charge = reserve_stream_memory(worker, user, STREAM_OVERHEAD_BYTES + command.len() + other_bytes)?;
    Ok(attach_charge(Bytes::copy_from_slice(command), charge.into()))
}
