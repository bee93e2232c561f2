//! Counts large replies until the runtime has written their last byte to a socket.
//!
//! The counts are per front, so that a front that has stopped reading delays no request of another front.

use super::lock_mutex;
use bytes::Bytes;
use hearthdb_base::NodeId;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

/// A smaller reply is copied to its connection's buffer at once.
const MIN_COUNTED_REPLY_BYTES: usize = 32 << 10;
/// A database starts no statement for a front to which it has more unsent bytes.
const MAX_DATABASE_BACKLOG_BYTES: usize = 16 << 20;
/// No statement of several megabytes starts for a front whose unsent bytes exceed this part of the memory budget.
const FRONT_BACKLOG_DIVISOR: usize = 16;

/// The unsent bytes of all databases to each front.
pub(crate) struct ReplyTotals {
    max_front_bytes: usize,
    counters: Mutex<BTreeMap<NodeId, Arc<AtomicUsize>>>,
}

impl ReplyTotals {
    pub fn new(memory_budget_bytes: usize) -> Self {
        Self { max_front_bytes: memory_budget_bytes / FRONT_BACKLOG_DIVISOR, counters: Mutex::default() }
    }

    pub fn get_backlog(&self, front: NodeId) -> FrontBacklog {
        let unsent_bytes = lock_mutex(&self.counters).entry(front).or_default().clone();
        FrontBacklog { unsent_bytes, max_bytes: self.max_front_bytes }
    }

    pub fn get_unsent_bytes(&self) -> usize {
        lock_mutex(&self.counters).values().map(|counter| counter.load(Ordering::Relaxed)).sum()
    }
}

pub(crate) struct FrontBacklog {
    unsent_bytes: Arc<AtomicUsize>,
    max_bytes: usize,
}

impl FrontBacklog {
    pub fn is_full(&self) -> bool {
        self.unsent_bytes.load(Ordering::Relaxed) > self.max_bytes
    }
}

/// The unsent bytes of one database to each front.
#[derive(Default)]
pub(crate) struct UnsentReplies(Vec<(NodeId, Arc<AtomicUsize>)>);

impl UnsentReplies {
    /// Makes a large `reply` count until its last clone is dropped.
    #[inline]
    pub fn charge_reply(&mut self, totals: &ReplyTotals, front: NodeId, reply: &mut Bytes) {
        if reply.len() < MIN_COUNTED_REPLY_BYTES {
            return;
        }
        let index = self.0.iter().position(|(node, _)| *node == front).unwrap_or_else(|| {
            self.0.push((front, Arc::default()));
            self.0.len() - 1
        });
        let counters = [self.0[index].1.clone(), totals.get_backlog(front).unsent_bytes];
        for counter in &counters {
            counter.fetch_add(reply.len(), Ordering::Relaxed);
        }
        *reply = Bytes::from_owner(ChargedReply { reply: std::mem::take(reply), counters });
    }

    #[inline]
    pub fn is_backlogged(&self, front: NodeId) -> bool {
        self.0.iter().any(|(node, bytes)| *node == front && bytes.load(Ordering::Relaxed) > MAX_DATABASE_BACKLOG_BYTES)
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.0.iter().map(|(_, bytes)| bytes.load(Ordering::Relaxed)).sum()
    }
}

struct ChargedReply {
    reply: Bytes,
    counters: [Arc<AtomicUsize>; 2],
}

impl AsRef<[u8]> for ChargedReply {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Drop for ChargedReply {
    fn drop(&mut self) {
        for counter in &self.counters {
            counter.fetch_sub(self.reply.len(), Ordering::Relaxed);
        }
    }
}
