//! The start of a key as two integers, which compare without following a pointer.

pub(crate) const PREFIX_BYTES: usize = 32;

/// The first 31 bytes of a key, padded with zeros, then its length up to 32. Only longer keys can tie.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct KeyPrefix(u128, u128);

impl KeyPrefix {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let (mut halves, length) = ([[0; PREFIX_BYTES / 2]; 2], key.len().min(PREFIX_BYTES));
        halves.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
        halves.as_flattened_mut()[PREFIX_BYTES - 1] = length as u8;
        Self(u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }

    /// Has no branch to mispredict.
    #[inline]
    pub fn is_less(&self, other: &Self) -> bool {
        (self.0 < other.0) | ((self.0 == other.0) & (self.1 < other.1))
    }
}
