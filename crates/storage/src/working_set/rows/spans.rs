//! Describes which keys a working set knows, without their values.

use super::{Entry, ResidentRows, RowState};
use crate::ExcerptBuilder;

/// Consecutive entries whose gaps are empty, or a single entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::working_set) struct Span<'a> {
    pub first_key: &'a [u8],
    pub last_key: &'a [u8],
    pub has_excerpts: bool,
}

impl ResidentRows {
    /// In ascending order.
    pub fn iterate_spans(&self) -> impl Iterator<Item = Span<'_>> {
        let get_key = |entry: &Entry| &self.data[entry.get_key_range()];
        let runs = self.entries.split_inclusive(|entry| !entry.is_gap_empty);
        runs.filter(|run| run.len() > 1 || run[0].state != RowState::Unknown).map(move |run| Span {
            first_key: get_key(&run[0]),
            last_key: get_key(&run[run.len() - 1]),
            has_excerpts: run.iter().any(|entry| entry.state == RowState::Excerpt),
        })
    }

    /// Returns whether loading `span` would add little or nothing.
    pub fn covers_span(&self, span: Span<'_>) -> bool {
        let (Ok(first), Ok(last)) = (self.find_entry(span.first_key), self.find_entry(span.last_key)) else {
            return false;
        };
        self.entries[first..last].iter().all(|entry| entry.is_gap_empty)
    }

    /// Replaces the large values in `span` by their excerpts.
    pub fn excerpt_span(&mut self, span: Span<'_>, build: ExcerptBuilder) {
        let start = self.find_entry(span.first_key).unwrap_or_else(|index| index);
        let end = self.find_entry(span.last_key).map_or_else(|index| index, |index| index + 1);
        self.build_excerpt = Some(build);
        for index in start..end {
            self.excerpt_large_value(index, build);
        }
    }
}
