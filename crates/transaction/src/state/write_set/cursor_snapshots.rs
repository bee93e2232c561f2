//! The index entries that a transaction has changed since it opened its cursors.
//!
//! An update can move an index entry across the position of a cursor, which would then repeat or skip the document. So
//! a cursor scans the entries as they were when it was opened.

use super::{MAX_INLINE_DROP_COUNT, WriteSet, compute_write_memory_bytes};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// Numbers the cursors of one transaction in the order of their opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CursorSerial(u64);

#[derive(Clone, Debug, Default)]
pub(super) struct CursorSnapshots {
    serials_by_cursor_id: BTreeMap<i64, CursorSerial>,
    open_serials: BTreeSet<CursorSerial>,
    last_serial: CursorSerial,
    /// The write to a key that the cursors up to this serial see, unless an entry with a lower serial covers them.
    /// `None` if the key had not been written.
    replaced_writes: BTreeMap<(Bytes, CursorSerial), Option<Option<Bytes>>>,
    memory_bytes: usize,
}

impl WriteSet {
    /// Does nothing if the cursor is open already.
    pub fn open_cursor(&mut self, cursor_id: i64) {
        let snapshots = &mut **self.cursor_snapshots.get_or_insert_default();
        snapshots.serials_by_cursor_id.entry(cursor_id).or_insert_with(|| {
            snapshots.last_serial.0 += 1;
            snapshots.open_serials.insert(snapshots.last_serial);
            snapshots.last_serial
        });
    }

    pub fn close_cursor(&mut self, cursor_id: i64) {
        self.cursor_snapshots.take_if(|snapshots| {
            if let Some(serial) = snapshots.serials_by_cursor_id.remove(&cursor_id) {
                snapshots.open_serials.remove(&serial);
            }
            snapshots.open_serials.is_empty()
        });
    }

    /// Returns `None` if the cursor can read the current writes.
    pub fn find_cursor_serial(&self, cursor_id: i64) -> Option<CursorSerial> {
        let snapshots = self.cursor_snapshots.as_ref().filter(|snapshots| !snapshots.replaced_writes.is_empty())?;
        snapshots.serials_by_cursor_id.get(&cursor_id).copied()
    }

    /// Must precede a write to `key`, if that may be an index entry's.
    #[inline]
    pub fn preserve_for_cursors(&mut self, key: &Bytes) {
        let Some(snapshots) = self.cursor_snapshots.as_deref_mut() else { return };
        let serial = *snapshots.open_serials.last().expect("the snapshots end with the last open cursor");
        // An entry with a higher serial, of a cursor that has been closed, covers the open cursors too.
        if snapshots.find_replaced_write(key, serial).is_none() {
            let current = self.entries.get(key);
            snapshots.memory_bytes += compute_write_memory_bytes(key, current.and_then(Option::as_ref));
            snapshots.replaced_writes.insert((key.clone(), serial), current.cloned());
        }
    }

    /// If `key` has changed since the cursor `serial` was opened, returns the write that it had then, if any.
    pub fn find_replaced_write(&self, key: &Bytes, serial: CursorSerial) -> Option<Option<&Option<Bytes>>> {
        self.cursor_snapshots.as_ref()?.find_replaced_write(key, serial)
    }
}

impl CursorSnapshots {
    fn find_replaced_write(&self, key: &Bytes, serial: CursorSerial) -> Option<Option<&Option<Bytes>>> {
        let ((next_key, _), write) = self.replaced_writes.range((key.clone(), serial)..).next()?;
        (next_key == key).then_some(write.as_ref())
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

impl Drop for CursorSnapshots {
    fn drop(&mut self) {
        if self.replaced_writes.len() + self.open_serials.len() > MAX_INLINE_DROP_COUNT {
            let serials = (std::mem::take(&mut self.serials_by_cursor_id), std::mem::take(&mut self.open_serials));
            hearthdb_base::drop_in_background((std::mem::take(&mut self.replaced_writes), serials));
        }
    }
}
