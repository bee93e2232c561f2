//! Variable-length integers, length-prefixed byte strings and checksums, from which the stored formats are built.

use crate::FormatError;

/// Appends `value` as LEB128.
pub(crate) fn put_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

pub(crate) fn put_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Appends the CRC-32C of `output[start..]`.
pub(crate) fn append_checksum(output: &mut Vec<u8>, start: usize) {
    let checksum = compute_checksum(&output[start..]);
    output.extend(checksum.to_le_bytes());
}

/// Returns the bytes that precede the checksum.
pub(crate) fn verify_checksum(bytes: &[u8]) -> Result<&[u8], FormatError> {
    let (payload, trailer) = bytes.split_last_chunk().ok_or_else(describe_truncation)?;
    let (expected, actual) = (u32::from_le_bytes(*trailer), compute_checksum(payload));
    // libFuzzer cannot produce nested checksums.
    if expected != actual && !cfg!(fuzzing) {
        return Err(FormatError(format!("checksum mismatch: expected={expected:08x} actual={actual:08x}")));
    }
    Ok(payload)
}

/// Serializes a small record that is not on a hot path.
pub(crate) fn append_record(output: Vec<u8>, record: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(record, output).expect("records have known lengths")
}

pub(crate) fn decode_record<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    decode_record_prefix(bytes).map(|(record, _)| record)
}

/// Also returns the bytes that follow the record.
pub(crate) fn decode_record_prefix<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), FormatError> {
    postcard::take_from_bytes(bytes).map_err(|error| FormatError(format!("malformed record: {error}")))
}

#[cold]
pub(crate) fn describe_truncation() -> FormatError {
    FormatError("a field extends beyond the end of its record".into())
}

pub(crate) struct Decoder<'a> {
    remainder: &'a [u8],
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remainder: bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.remainder.is_empty()
    }

    pub fn get_remainder(&self) -> &'a [u8] {
        self.remainder
    }

    /// Accepts the versions from 1 to `newest`.
    pub fn check_version(&mut self, format_name: &str, newest: u8) -> Result<(), FormatError> {
        match self.read_byte()? {
            actual if (1..=newest).contains(&actual) => Ok(()),
            actual => Err(FormatError(format!("unknown {format_name} version: newest={newest} actual={actual}"))),
        }
    }

    #[inline]
    pub fn read_byte(&mut self) -> Result<u8, FormatError> {
        self.remainder.split_off_first().copied().ok_or_else(describe_truncation)
    }

    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, FormatError> {
        let (mut value, mut shift) = (0, 0);
        while shift < u64::BITS {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
            shift += 7;
        }
        Err(describe_truncation())
    }

    #[inline]
    pub fn read_slice(&mut self, length: usize) -> Result<&'a [u8], FormatError> {
        self.remainder.split_off(..length).ok_or_else(describe_truncation)
    }

    #[inline]
    pub fn read_bytes(&mut self) -> Result<&'a [u8], FormatError> {
        let length = self.read_varint()?;
        self.read_slice(length as usize)
    }
}
