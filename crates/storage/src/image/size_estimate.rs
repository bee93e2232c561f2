//! Tracks the live bytes of a keyspace between the merges that measure them exactly.

use crate::error::Result;
use crate::layer::NewRows;
use crate::resources::Sizes;
use crate::table::merge::visit_merged_rows;
use bytes::Bytes;
use std::ops::ControlFlow;

const ROWS_PER_SAMPLE: usize = 64;
/// Changes below this fraction of their keyspace hardly affect its estimate.
const MIN_SAMPLED_CHANGE_DIVISOR: u64 = 64;

/// Selects evenly spaced rows among either the puts or the deletes.
#[derive(Default)]
struct Sample {
    row_count: usize,
    sample_count: usize,
    visited_row_count: usize,
    selected_count: usize,
    replaced_bytes: usize,
}

impl Sample {
    fn select_next_row(&mut self) -> bool {
        let is_selected = self.selected_count < self.sample_count
            && self.visited_row_count == (2 * self.selected_count + 1) * self.row_count / (2 * self.sample_count);
        self.visited_row_count += 1;
        self.selected_count += usize::from(is_selected);
        is_selected
    }
}

/// A small memory budget lowers `merge_step_bytes` and makes checkpoints frequent, so that it would look up every put
/// of keyspaces that the standard budget never samples. For those, it samples only large changes.
fn should_sample_puts(size_bytes: u64, changed_bytes: u64, sizes: &Sizes) -> bool {
    size_bytes >= Sizes::for_standard_tables().merge_step_bytes
        || (size_bytes >= sizes.merge_step_bytes && changed_bytes >= size_bytes / MIN_SAMPLED_CHANGE_DIVISOR)
}

/// Estimates the size of a keyspace of `size_bytes` after `rows` are written to it.
///
/// Writes do not read, so the sizes of the replaced rows are unknown, and `get_value` looks up a sample of them. Unless it
/// `should_sample_puts`, overwrites count as inserts, which spares the many small databases that read.
pub(super) fn estimate_new_size_bytes(
    size_bytes: u64,
    rows: NewRows<'_>,
    sizes: &Sizes,
    get_value: impl Fn(&[u8]) -> Result<Option<Bytes>>,
) -> Result<u64> {
    let changed_bytes = rows.get_size_bytes();
    let are_puts_sampled = should_sample_puts(size_bytes, changed_bytes, sizes);
    if !are_puts_sampled && rows.older_layers.is_empty() && rows.newest_rows.iter().all(|row| row.value.is_some()) {
        return Ok(size_bytes + changed_bytes);
    }
    let min_sample_count = if size_bytes >= sizes.merge_step_bytes { 64 } else { 2 };
    let (mut added_bytes, mut puts, mut deletes) = (0, Sample::default(), Sample::default());
    let _ = visit_merged_rows(rows.open_merge_inputs()?, |key, value| {
        match value {
            Some(value) => {
                added_bytes += (key.len() + value.len()) as u64;
                puts.row_count += usize::from(are_puts_sampled);
            }
            None => deletes.row_count += 1,
        }
        Ok(ControlFlow::Continue(()))
    })?;
    if size_bytes == 0 || puts.row_count + deletes.row_count == 0 {
        return Ok(size_bytes + added_bytes);
    }
    for sample in [&mut puts, &mut deletes] {
        sample.sample_count = (sample.row_count / ROWS_PER_SAMPLE).max(min_sample_count).min(sample.row_count);
    }
    let _ = visit_merged_rows(rows.open_merge_inputs()?, |key, value| {
        let sample = if value.is_some() { &mut puts } else { &mut deletes };
        if sample.select_next_row() {
            sample.replaced_bytes += get_value(key)?.map_or(0, |value| key.len() + value.len());
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let extrapolate = |sample: Sample| (sample.replaced_bytes * sample.row_count / sample.sample_count.max(1)) as u64;
    Ok(size_bytes.saturating_sub(extrapolate(puts) + extrapolate(deletes)) + added_bytes)
}
