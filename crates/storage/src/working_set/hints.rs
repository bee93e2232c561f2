//! Lets another replica load the working sets that this one has, from its own files.
//!
//! Hints hold only keys. A stale or wrong one therefore costs time and memory, and cannot change the result of a read.
//!
//! ```text
//! hints    = (keyspace: varint, contents: bytes)*
//! contents = 32 unused bytes, span*
//! span     = flags: u8, first_key: bytes, last_key: bytes if flags has IS_RANGE
//! ```

use super::rows::{MAX_ENTRY_COUNT, ResidentRows, Span};
use super::snapshot::ResidentSnapshot;
use crate::codec::{Decoder, put_bytes, put_varint};
use crate::{ExcerptBuilder, FormatError, KeyspaceId, ReadMode, ScanRange};
use bytes::Bytes;

/// Release 0.4.0 reads a range of keys that never age from them. Zeros are an empty one.
const UNUSED_BYTES: usize = 32;
const IS_RANGE: u8 = 1;
const HAS_EXCERPTS: u8 = 2;
/// Bounds the scan of a range that has grown since its description, or whose values the other replica has trimmed.
const MAX_SPAN_BYTES: usize = 256 << 10;

pub(super) fn append_hint(output: &mut Vec<u8>, keyspace: KeyspaceId, rows: &ResidentRows) {
    let mut contents = vec![0; UNUSED_BYTES];
    for Span { first_key, last_key, has_excerpts } in rows.iterate_spans() {
        let is_range = first_key != last_key;
        contents.push((u8::from(is_range) * IS_RANGE) | (u8::from(has_excerpts) * HAS_EXCERPTS));
        put_bytes(&mut contents, first_key);
        if is_range {
            put_bytes(&mut contents, last_key);
        }
    }
    put_varint(output, keyspace.0);
    put_bytes(output, &contents);
}

/// Returns each keyspace with the argument of `ResidentSnapshot::load_hint`.
pub(crate) fn split_hints(hints: &Bytes) -> Result<Vec<(KeyspaceId, Bytes)>, FormatError> {
    let (mut decoder, mut parts) = (Decoder::new(hints), Vec::new());
    while !decoder.is_empty() {
        parts.push((KeyspaceId(decoder.read_varint()?), hints.slice_ref(decoder.read_bytes()?)));
    }
    Ok(parts)
}

fn decode_span<'a>(decoder: &mut Decoder<'a>) -> Result<Span<'a>, FormatError> {
    let (flags, first_key) = (decoder.read_byte()?, decoder.read_bytes()?);
    let last_key = if flags & IS_RANGE == 0 { first_key } else { decoder.read_bytes()? };
    if last_key < first_key {
        return Err(FormatError(format!("a span is reversed: first_key={first_key:?} last_key={last_key:?}")));
    }
    Ok(Span { first_key, last_key, has_excerpts: flags & HAS_EXCERPTS != 0 })
}

impl ResidentSnapshot {
    /// Blocks. Stops at the first span that cannot be read or does not fit.
    pub fn load_hint(&self, contents: &[u8], build_excerpt: ExcerptBuilder) -> Result<(), FormatError> {
        let decoder = &mut Decoder::new(contents);
        decoder.read_slice(UNUSED_BYTES)?;
        while !decoder.is_empty() {
            if self.load_span(decode_span(decoder)?, build_excerpt).is_none() {
                return Ok(());
            }
        }
        Ok(())
    }

    fn load_span(&self, span: Span<'_>, build_excerpt: ExcerptBuilder) -> Option<()> {
        if self.working_set.fill_rows(0, |rows| rows.covers_span(span))? {
            return Some(());
        }
        if span.first_key == span.last_key {
            let value = crate::Snapshot::get(&self.layered, span.first_key, ReadMode::Blocking).ok()?;
            self.working_set.fill_rows(0, |rows| rows.add_row(span.first_key, value.as_deref(), self.version))?;
        } else {
            let (end, mut scanned_rows) = ([span.last_key, &[0]].concat(), Vec::new());
            let mut range = ScanRange { start: span.first_key, end: &end, is_reverse: false, limit: MAX_ENTRY_COUNT };
            if !self.layered.scan_prefix(range, MAX_SPAN_BYTES, ReadMode::Blocking, &mut scanned_rows).ok()? {
                range.limit = scanned_rows.len();
            }
            self.working_set.fill_rows(0, |rows| rows.add_scan(range, &scanned_rows, self.version).then_some(()))??;
        }
        if span.has_excerpts {
            self.working_set.fill_rows(0, |rows| rows.excerpt_span(span, build_excerpt))?;
        }
        Some(())
    }
}
