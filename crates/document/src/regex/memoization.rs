//! Makes a backtracking match polynomial, so that a pattern such as `^(a+)+$` gets its result instead of an error.
//!
//! Whether the rest of a pattern matches usually depends only on the offsets in the pattern and in the text. A match
//! that reaches such a state for the second time has already failed from there, so its callout can backtrack at once.

use crate::{Environment, MemoryReservation, Result};

/// Returns true only if the two offsets are the whole state. Backreferences, recursion, conditions, assertions, atomic
/// groups and verbs add to it, and a counted group has several copies at one offset. It does not apply to option `x`.
pub(super) fn is_memoizable(pattern: &str) -> bool {
    let is_plain_group = |rest: &str| {
        let is_named =
            |prefix| rest.strip_prefix(prefix).is_some_and(|name: &str| name.starts_with(char::is_alphabetic));
        rest.trim_start_matches(['i', 'm', 's', '-']).starts_with([':', ')']) || is_named("<") || is_named("P<")
    };
    let is_plain_escape = |pair: &[u8]| !matches!(pair, [b'\\', b'1'..=b'9' | b'g' | b'k' | b'E']);
    !["(*", "){", "++", "*+", "?+", "}+"].iter().any(|marker| pattern.contains(marker))
        && pattern.split("(?").skip(1).all(is_plain_group)
        && pattern.as_bytes().windows(2).all(is_plain_escape)
}

/// A bit for each pair of an offset in the pattern and one in the text.
pub(super) struct VisitedStates<'a> {
    bits: Vec<u8>,
    row_length: usize,
    _memory: MemoryReservation<'a>,
}

impl<'a> VisitedStates<'a> {
    pub fn measure_bytes(pattern_bytes: usize, text_bytes: usize) -> usize {
        ((pattern_bytes + 1) * (text_bytes + 1)).div_ceil(8)
    }

    pub fn new(pattern_bytes: usize, text_bytes: usize, environment: &'a Environment<'a>) -> Result<Self> {
        let (size_bytes, mut memory) =
            (Self::measure_bytes(pattern_bytes, text_bytes), environment.create_reservation());
        memory.grow(size_bytes)?;
        environment.charge_work(size_bytes / 8)?;
        Ok(Self { bits: vec![0; size_bytes], row_length: text_bytes + 1, _memory: memory })
    }

    /// Returns whether the state is new.
    #[inline]
    pub fn insert(&mut self, pattern_offset: usize, text_offset: usize) -> bool {
        let index = pattern_offset * self.row_length + text_offset;
        let (byte, mask) = (&mut self.bits[index / 8], 1 << (index % 8));
        std::mem::replace(byte, *byte | mask) & mask == 0
    }
}
