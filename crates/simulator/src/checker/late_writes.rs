//! Accounts for single writes that were delivered again after their outcome record had expired.
//!
//! Such a delivery is a new write. It becomes an attempt of its own, which starts when the retention ends, so the
//! dependency graph has a cycle if any client saw it earlier.

use crate::history::{Attempt, Lists, Operation, Outcome, Value};

/// Added to a value for each earlier occurrence in its list. Larger than any value that a client writes.
const REPETITION_OFFSET: Value = 1 << 32;

fn rename_repetitions(lists: &mut Lists) {
    for values in lists.values_mut() {
        for index in 1..values.len() {
            while values[..index].contains(&values[index]) {
                values[index] += REPETITION_OFFSET;
            }
        }
    }
}

/// `retention` and `end_time` are in microseconds.
pub fn add_late_writes(attempts: &mut Vec<Attempt>, final_lists: &mut Lists, retention: u64, end_time: u64) {
    let mut late_writes = Vec::new();
    for attempt in attempts.iter_mut().filter(|attempt| attempt.is_single_write) {
        let Operation::Append(key, value) = attempt.operations[0] else { continue };
        let start_time = attempt.start_time + retention;
        let applied_count = final_lists.get(&key).into_iter().flatten().filter(|item| **item == value).count();
        let first_late_index = usize::from(attempt.outcome != Outcome::Aborted);
        if applied_count <= first_late_index || start_time > end_time {
            continue;
        }
        late_writes.extend(
            (first_late_index..applied_count).map(|index| {
                Attempt::from_background_write(start_time, key, value + index as Value * REPETITION_OFFSET)
            }),
        );
        // The reply may be that of any delivery.
        attempt.operations.truncate(first_late_index);
    }
    if late_writes.is_empty() {
        return;
    }
    rename_repetitions(final_lists);
    for operation in attempts.iter_mut().flat_map(|attempt| &mut attempt.operations) {
        if let Operation::Read(_, lists) = operation {
            rename_repetitions(lists);
        }
    }
    attempts.extend(late_writes);
}
