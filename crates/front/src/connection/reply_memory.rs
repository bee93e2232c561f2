//! Charges large replies to their databases from their arrival until the client has read them.
//!
//! The size of a reply is unknown until it arrives. One that exceeds its database's share is discarded, as if it were
//! lost, and the operation is sent again once that much memory is reserved. So a waiting reply occupies no memory on
//! any node.

use crate::admission::CONTROL_INTERVAL;
use crate::data::operation::Operation;
use crate::failure::Failure;
use crate::fair_pool::{Account, Charge};
use crate::worker::FrontWorker;
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::worker::Context;
use std::sync::{Arc, Weak};

/// A smaller reply is copied, and normally fits in the socket's buffer.
pub const MIN_CHARGED_REPLY_BYTES: usize = 64 << 10;

/// A connection's view of a charged reply that the driver may still hold.
pub struct UnsentReply {
    charge: Weak<Charge>,
    pub send_time: Instant,
}

struct ChargedBytes {
    bytes: Bytes,
    _charge: Arc<Charge>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns `bytes` with `charge` attached, which ends when they are dropped.
pub fn attach_charge(bytes: Bytes, charge: Arc<Charge>) -> Bytes {
    Bytes::from_owner(ChargedBytes { bytes, _charge: charge })
}

impl UnsentReply {
    /// Also returns `bytes` with `charge` attached.
    pub fn new(now: Instant, bytes: Bytes, charge: Charge) -> (Self, Bytes) {
        let charge = Arc::new(charge);
        let reply = Self { charge: Arc::downgrade(&charge), send_time: now };
        (reply, attach_charge(bytes, charge))
    }

    /// Returns `None` once the reply is sent.
    pub fn get_account(&self) -> Option<Account> {
        self.charge.upgrade().map(|charge| charge.get_account())
    }
}

/// Returns whether `operation` now has a charge for a reply of `length` bytes.
pub fn reserve_reply_memory(worker: &FrontWorker, operation: &mut Operation, route: &Route, length: usize) -> bool {
    // A repeated read can return slightly more than the discarded reply.
    match operation.reply_charge.take() {
        Some(mut charge) if length <= 2 * charge.get_amount() => {
            charge.set_amount(length);
            operation.reply_charge = Some(charge);
        }
        previous_charge => {
            drop(previous_charge);
            let account = Account::Database(operation.user.id, route.database);
            operation.reply_charge = worker.shared.reply_memory.try_reserve(worker.now, account, length);
        }
    }
    operation.reply_charge.is_some()
}

pub fn await_reply_memory(worker: &mut FrontWorker, mut operation: Box<Operation>, route: Route, length: usize) {
    worker.continuations.await_time(worker.now + CONTROL_INTERVAL, move |worker, context: &mut dyn Context| {
        if !worker.is_client_waiting(&operation.request) || worker.now >= worker.get_deadline(&operation) {
            let cause = format!(
                "the reply of {length} bytes exceeds the database's share of max_reply_memory_bytes of {}, because its \
                 clients do not read their replies",
                worker.shared.reply_memory.get_limit()
            );
            let failure = match operation.request.kind {
                kind if kind.has_durable_effect() => Failure::for_lost_reply(kind, &cause),
                _ => Failure::new(ErrorCode::ExceededMemoryLimit, cause),
            };
            worker.fail_operation(context, &operation, failure);
        } else if reserve_reply_memory(worker, &mut operation, &route, length) {
            worker.send_operation(context, operation, route);
        } else {
            await_reply_memory(worker, operation, route, length);
        }
    });
}
