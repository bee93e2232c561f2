//! Remembers the writes that were rejected on a full disk, where no outcome record can be stored.
//!
//! Their clients were told that nothing was written, so a delayed duplicate must not run once space returns. The
//! leaders of later terms need not know, because such a write names its term.

use hearthdb_protocol::data::TransactionId;
use rustc_hash::FxHashSet;

/// At least this many of the latest rejections are remembered.
const GENERATION_LENGTH: usize = 100_000;

#[derive(Default)]
pub(crate) struct RejectedWrites {
    current: FxHashSet<TransactionId>,
    previous: FxHashSet<TransactionId>,
}

impl RejectedWrites {
    pub fn add_write(&mut self, id: TransactionId) {
        if self.current.len() == GENERATION_LENGTH {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(id);
    }

    pub fn contains_write(&self, id: TransactionId) -> bool {
        self.current.contains(&id) || self.previous.contains(&id)
    }
}
