//! Predicts how many uses of a working set pass until a read needs one of its entries.
//!
//! One entry has too few hits for that. But the keyspaces of an engine tend to have the same collections and queries, so
//! the prediction is the observed hit rate of all entries of the same class. A class is the first byte of the key, what
//! the entry holds, where it came from, how often it was hit, and for how long it has been idle.
//!
//! A class without recent observations is predicted to be hit at once. So a few of its entries stay, and are observed.

use super::neighbours::{NEIGHBOUR_CLASS_COUNT, NeighbourHits};
use super::rate::RateEstimate;

/// First bytes that are equal modulo this share their classes.
pub(super) const KEY_GROUP_COUNT: usize = 64;
const CONTENT_COUNT: usize = 4;
const HISTORY_COUNT: usize = FIRST_NEIGHBOUR as usize + NEIGHBOUR_CLASS_COUNT;
const MAX_IDLE_USE_COUNT: u16 = 511;
/// Each covers twice as many idle uses as the one before.
const IDLE_CLASS_COUNT: usize = 9;
const GROUP_CLASS_COUNT: usize = CONTENT_COUNT * HISTORY_COUNT * IDLE_CLASS_COUNT;
/// An entry records only whether it was hit between two sweeps. After more uses than this, that says little about its rate.
pub(super) const MAX_OBSERVED_USE_COUNT: u16 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    LargeValue,
    SmallValue,
    Excerpt,
    Key,
}

pub(super) fn get_key_group(first_byte: u8) -> usize {
    usize::from(first_byte) % KEY_GROUP_COUNT
}

#[derive(Clone, Copy)]
pub(super) enum Origin {
    /// A read missed it.
    Read,
    Write,
    /// It bounds the range of a scan.
    Bound,
    /// A read missed another key. Has the result of `get_neighbour_class`.
    Neighbour(u8),
}

/// The past of an entry's content.
///
/// | Bits | Meaning |
/// | --- | --- |
/// | 0 to 3 | One of the histories below, which count the sweeps that found a hit |
/// | 4 to 6 | The flags below |
/// | 7 to 15 | The uses of the set since the last sweep that found a hit |
#[derive(Clone, Copy)]
pub(super) struct Usage(u16);

const READ: u16 = 0;
const WRITTEN: u16 = 1;
const BOUND: u16 = 2;
/// A sweep has evicted the value, and no read had needed only the remainder.
const REMAINDER: u16 = 3;
const HIT_ONCE: u16 = 4;
const WRITTEN_AND_HIT_ONCE: u16 = 5;
const HIT_TWICE: u16 = 6;
const HIT_OFTEN: u16 = 7;
/// Followed by the other classes of neighbours without a hit.
const FIRST_NEIGHBOUR: u16 = 8;
const HISTORY_MASK: u16 = 0xF;
const _: () = assert!(HISTORY_COUNT == HISTORY_MASK as usize + 1);
/// No sweep has visited the entry.
const IS_NEW: u16 = 1 << 4;
/// Since the last sweep.
const HAS_HIT: u16 = 1 << 5;
/// Some read has needed only the key or an excerpt.
const HAS_PARTIAL_HIT: u16 = 1 << 6;
const IDLE_USE_COUNT_SHIFT: u32 = 7;

impl Usage {
    pub fn new(origin: Origin) -> Self {
        let history = match origin {
            Origin::Read => READ,
            Origin::Write => WRITTEN,
            Origin::Bound => BOUND,
            Origin::Neighbour(class) => FIRST_NEIGHBOUR + u16::from(class),
        };
        Self(history | IS_NEW)
    }

    fn get_neighbour_class(self) -> Option<u8> {
        (self.0 & HISTORY_MASK).checked_sub(FIRST_NEIGHBOUR).map(|class| class as u8)
    }

    pub fn record_hit(&mut self) {
        self.0 |= HAS_HIT;
    }

    pub fn record_partial_hit(&mut self) {
        self.0 |= HAS_PARTIAL_HIT;
    }

    /// Returns the usage of what remains after a sweep has evicted the value.
    pub fn derive_remainder(self) -> Self {
        match self.get_neighbour_class() {
            Some(_) => self,
            None if self.0 & HAS_PARTIAL_HIT != 0 => Self(HIT_ONCE | HAS_PARTIAL_HIT),
            None => Self(REMAINDER),
        }
    }

    /// Ends an interval between two sweeps, in which the set had `use_count` uses.
    fn end_interval(self, use_count: u16) -> Self {
        let (mut history, mut idle_use_count) = (self.0 & HISTORY_MASK, 0);
        if self.0 & HAS_HIT != 0 {
            history = match history {
                WRITTEN => WRITTEN_AND_HIT_ONCE,
                HIT_ONCE | WRITTEN_AND_HIT_ONCE => HIT_TWICE,
                HIT_TWICE | HIT_OFTEN => HIT_OFTEN,
                _ => HIT_ONCE,
            };
        } else if self.0 & HAS_PARTIAL_HIT != 0 && history >= FIRST_NEIGHBOUR {
            history = READ;
        } else if self.0 & IS_NEW == 0 {
            idle_use_count = (self.0 >> IDLE_USE_COUNT_SHIFT).saturating_add(use_count).min(MAX_IDLE_USE_COUNT);
        }
        Self(history | (self.0 & HAS_PARTIAL_HIT) | (idle_use_count << IDLE_USE_COUNT_SHIFT))
    }

    fn get_class(self, first_byte: u8, content: Content) -> usize {
        let group = get_key_group(first_byte) * CONTENT_COUNT + content as usize;
        let history = group * HISTORY_COUNT + usize::from(self.0 & HISTORY_MASK);
        history * IDLE_CLASS_COUNT + ((self.0 >> IDLE_USE_COUNT_SHIFT) | 1).ilog2() as usize
    }
}

#[derive(Default)]
pub(super) struct HitRates {
    /// By class, in hits per use of the set. It has the key groups up to the highest observed one.
    estimates: Vec<RateEstimate>,
    pub neighbour_hits: NeighbourHits,
}

impl HitRates {
    /// Learns from the interval since the previous sweep, in which the set had `use_count` uses, and begins the next one.
    #[inline]
    pub fn observe_entry(&mut self, first_byte: u8, content: Content, usage: &mut Usage, use_count: u16) {
        if usage.0 & IS_NEW == 0 && (1..=MAX_OBSERVED_USE_COUNT).contains(&use_count) {
            let class = usage.get_class(first_byte, content);
            if class >= self.estimates.len() {
                self.estimates.resize((class + 1).next_multiple_of(GROUP_CLASS_COUNT), RateEstimate::default());
            }
            // On average, the first hit is in the middle of the interval.
            let (hit_count, exposure) =
                if usage.0 & HAS_HIT != 0 { (1.0, use_count / 2 + 1) } else { (0.0, use_count) };
            self.estimates[class].add_observation(hit_count, exposure.into());
        }
        if let Some(class) = usage.get_neighbour_class() {
            let has_hit = usage.0 & (HAS_HIT | HAS_PARTIAL_HIT) != 0;
            self.neighbour_hits.observe_neighbour(first_byte, class, usage.0 & IS_NEW != 0, has_hit);
        }
        *usage = usage.end_interval(use_count);
    }

    /// Returns the uses of the set per hit of the entry.
    #[inline]
    pub fn predict_hit_interval(&self, first_byte: u8, content: Content, usage: Usage) -> f32 {
        self.estimates.get(usage.get_class(first_byte, content)).map_or(1.0, |estimate| estimate.estimate_interval(1.0))
    }

    pub fn decay_observations(&mut self) {
        self.estimates.iter_mut().for_each(RateEstimate::decay_observations);
        self.neighbour_hits.decay_observations();
    }
}
