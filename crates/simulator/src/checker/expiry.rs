//! Turns the expiry of each document into a write, which the dependency graph must place in the serial order.
//!
//! An expiring key is inserted once, and read only after that has been acknowledged. A missing document has therefore
//! expired, which counts as a last append of `TOMBSTONE`. That write starts once the clocks of a majority of a
//! shard's voters can have reached the document's last expiry date.

use crate::history::{Attempt, Lists, Operation, Value, is_expiring_key};

const TOMBSTONE: Value = -1;

/// `get_expiry_time` returns the earliest time at which the version that ends with a value may expire.
pub fn add_expiries(attempts: &mut Vec<Attempt>, final_lists: &mut Lists, get_expiry_time: impl Fn(Value) -> u64) {
    // Each transaction that writes an expiring key also writes a permanent one, and reads its own write.
    let mut last_versions = Lists::new();
    for attempt in attempts.iter().filter(|attempt| attempt.is_applied(final_lists)) {
        for operation in &attempt.operations {
            let Operation::Read(_, lists) = operation else { continue };
            for (key, values) in lists.iter().filter(|(key, _)| is_expiring_key(**key)) {
                if last_versions.get(key).is_none_or(|last| last.len() < values.len()) {
                    last_versions.insert(*key, values.clone());
                }
            }
        }
    }
    for (key, mut values) in last_versions {
        attempts.push(Attempt::from_background_write(get_expiry_time(values[values.len() - 1]), key, TOMBSTONE));
        values.push(TOMBSTONE);
        final_lists.insert(key, values);
    }
    for operation in attempts.iter_mut().flat_map(|attempt| &mut attempt.operations) {
        if let Operation::Read(predicate, lists) = operation
            && is_expiring_key(predicate.first_key)
            && lists.is_empty()
        {
            lists.extend(final_lists.get(&predicate.first_key).map(|values| (predicate.first_key, values.clone())));
        }
    }
}
