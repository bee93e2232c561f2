//! Tells a new session object from a rerun, for a driver that shares `afterClusterTime` between its sessions and cannot
//! resend a first statement.
//!
//! Both send the same `lsid` and write mark. The refusal of such a request has a higher mark, which its session object
//! adopts, and an `lsid` belongs to one object at a time. So once the client has read that refusal, the former mark can
//! come with that `lsid` only from the shared read concern. The connection's next request proves the reading.

use crate::commands::parser::SessionId;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// The set is cleared at this length. Each forgotten mark causes at most one more refusal.
const MAX_MARK_COUNT: usize = 1 << 14;

/// An `lsid`, and the bits of a write mark.
pub type SessionMark = (SessionId, u64);

/// The marks that no session object with their `lsid` has any more.
#[derive(Default)]
pub struct EndedMarks {
    marks: Mutex<FxHashSet<SessionMark>>,
}

impl EndedMarks {
    pub fn contains_mark(&self, mark: SessionMark) -> bool {
        self.marks.lock().contains(&mark)
    }

    pub fn insert_mark(&self, mark: SessionMark) {
        let mut marks = self.marks.lock();
        if marks.len() == MAX_MARK_COUNT {
            marks.clear();
        }
        marks.insert(mark);
    }
}
