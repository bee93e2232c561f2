//! The pinned states of one database, and the memory of the replaced versions that only they retain.

use crate::resources::Charge;
use hearthdb_base::cpu_cache::prefetch_memory;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

#[derive(Default)]
struct PinnedState {
    pin_count: usize,
    /// The bytes of the replaced versions that no later pinned state sees, by the sequence number that wrote them.
    version_bytes: BTreeMap<u64, usize>,
}

struct PinnedStates {
    by_sequence: BTreeMap<u64, PinnedState>,
    memory: Charge,
}

#[derive(Clone)]
pub(super) struct Pins(Rc<RefCell<PinnedStates>>);

impl Pins {
    pub fn new(memory: Charge) -> Self {
        Self(Rc::new(RefCell::new(PinnedStates { by_sequence: BTreeMap::new(), memory })))
    }

    pub fn prefetch_states(&self) {
        prefetch_memory(&*self.0);
    }

    pub fn create_pin(&self, sequence: u64) -> Pin {
        self.0.borrow_mut().by_sequence.entry(sequence).or_default().pin_count += 1;
        Pin { sequence, pins: self.clone() }
    }

    pub fn get_oldest_sequence(&self) -> Option<u64> {
        self.0.borrow().by_sequence.keys().next().copied()
    }

    pub fn get_version_bytes(&self) -> usize {
        self.0.borrow().memory.get_amount()
    }

    /// Charges a version for as long as one of the states `visible_in` is pinned. They must get no new pins.
    pub fn charge_version(&self, visible_in: Range<u64>, size_bytes: usize) {
        let PinnedStates { by_sequence, memory } = &mut *self.0.borrow_mut();
        if let Some((_, state)) = by_sequence.range_mut(visible_in.clone()).next_back() {
            *state.version_bytes.entry(visible_in.start).or_default() += size_bytes;
            memory.set_amount(memory.get_amount() + size_bytes);
        }
    }
}

/// Keeps the history that validates reads of the state after the commit with this sequence number.
pub(crate) struct Pin {
    pub(super) sequence: u64,
    pins: Pins,
}

impl Pin {
    /// Returns whether no pin of the database has an earlier state.
    pub fn is_oldest(&self) -> bool {
        self.pins.get_oldest_sequence() == Some(self.sequence)
    }
}

impl Clone for Pin {
    fn clone(&self) -> Self {
        self.pins.create_pin(self.sequence)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let PinnedStates { by_sequence, memory } = &mut *self.pins.0.borrow_mut();
        let state = by_sequence.get_mut(&self.sequence).expect("a pin's state is pinned");
        state.pin_count -= 1;
        if state.pin_count > 0 {
            return;
        }
        let mut released = std::mem::take(&mut state.version_bytes);
        by_sequence.remove(&self.sequence);
        if released.is_empty() {
            return;
        }
        if let Some((previous_sequence, previous)) = by_sequence.range_mut(..self.sequence).next_back() {
            let invisible = released.split_off(&(previous_sequence + 1));
            let mut visible = std::mem::replace(&mut released, invisible);
            // Moving the smaller map keeps the release of many pins from taking quadratic time.
            if visible.len() > previous.version_bytes.len() {
                std::mem::swap(&mut visible, &mut previous.version_bytes);
            }
            visible
                .into_iter()
                .for_each(|(sequence, bytes)| *previous.version_bytes.entry(sequence).or_default() += bytes);
        }
        memory.set_amount(memory.get_amount() - released.values().sum::<usize>());
    }
}
