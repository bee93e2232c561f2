//! The hybrid clock reading that identifies a commit within its database.

use serde::{Deserialize, Serialize};

const COUNTER_BITS: u32 = 18;
/// The counter, and the two bits in which a front marks the `operationTime` of an object mapper's session.
const LOW_BITS: u32 = COUNTER_BITS + 2;
const LOW_MASK: u64 = (1 << LOW_BITS) - 1;
/// No commit or read has this counter.
const INEXACT_COUNTER: u64 = (1 << COUNTER_BITS) - 1;
/// The counters from here on are those of `to_undated`.
const FIRST_UNDATED_COUNTER: u64 = 1 << (COUNTER_BITS - 1);
const MILLISECOND_SHIFT: u32 = 22;

/// The bits of a BSON timestamp: 32 for the seconds, 10 for the milliseconds, and a counter whose bits 18 and 19 are 0.
/// The default, 0, stands for an unknown time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitTime(pub u64);

impl CommitTime {
    /// Returns the first time of the millisecond.
    pub fn from_unix_ms(unix_time_ms: i64) -> Self {
        let time_ms = unix_time_ms.clamp(0, i64::from(u32::MAX) * 1000) as u64;
        Self((time_ms / 1000) << u32::BITS | (time_ms % 1000) << MILLISECOND_SHIFT)
    }

    pub fn to_unix_ms(self) -> i64 {
        (self.0 >> u32::BITS) as i64 * 1000 + i64::from(self.0 as u32 >> MILLISECOND_SHIFT).min(999)
    }

    /// Returns the least time above this one.
    pub fn get_successor(self) -> Self {
        let next = self.0.saturating_add(1);
        Self(if next & LOW_MASK >= INEXACT_COUNTER { (next | LOW_MASK).saturating_add(1) } else { next })
    }

    /// Returns the least time from `self` on that `is_undated`.
    pub fn to_undated(self) -> Self {
        Self(self.0.max(self.0 & !LOW_MASK | FIRST_UNDATED_COUNTER))
    }

    /// Returns whether the commit may have happened at any later real time, because its shard's clocks disagreed.
    pub fn is_undated(self) -> bool {
        (FIRST_UNDATED_COUNTER..INEXACT_COUNTER).contains(&(self.0 & LOW_MASK))
    }

    /// Returns whether the commit at this time has provably happened before a clock or a reply gave `start_time`.
    /// An undated `start_time` is that of another commit, and so needs no clock.
    pub fn is_known_to_precede(self, start_time: Self) -> bool {
        self < start_time && (!self.is_undated() || start_time.is_undated())
    }

    /// Returns a time without a mark that `is_inexact`. It is at least `self`, unless that has a mark.
    pub fn to_inexact(self) -> Self {
        Self(self.0 & !LOW_MASK | INEXACT_COUNTER)
    }

    /// Returns whether a front has chosen this time to order a session's marks, so that it can be later than commits which
    /// follow its request. The result is false for a time that a client has derived by subtracting 1.
    pub fn is_inexact(self) -> bool {
        (INEXACT_COUNTER..LOW_MASK).contains(&(self.0 & LOW_MASK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skip_mark_bits_and_carry_into_the_next_millisecond() {
        let start = CommitTime::from_unix_ms(1_800_000_000_123);
        let mut time = start;
        for _ in 0..4 * INEXACT_COUNTER {
            assert_eq!(time.to_unix_ms(), 1_800_000_000_123);
            let next = time.get_successor();
            assert!(next > time && next.0 & (3 << COUNTER_BITS) == 0, "time={time:?}");
            assert!(!next.is_inexact() && next.to_inexact() > next && next.to_inexact().is_inexact(), "time={time:?}");
            time = next;
        }
        assert_eq!(time, CommitTime::from_unix_ms(1_800_000_000_124));
    }
}
