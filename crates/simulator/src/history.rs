//! What clients have sent and observed.
//!
//! Each key holds a list to which transactions append unique values. The final list therefore gives the order of the
//! key's versions, and each read names the version that it saw.

use std::collections::BTreeMap;

pub type Key = i64;
pub type Value = i64;
/// A missing key holds the empty list.
pub type Lists = BTreeMap<Key, Vec<Value>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Predicate {
    pub first_key: Key,
    pub last_key: Key,
    /// At least 1.
    pub min_length: usize,
}

#[derive(Clone, Debug)]
pub enum Operation {
    Append(Key, Value),
    /// The result claims to have every list that satisfies the predicate.
    Read(Predicate, Lists),
}

/// One run of a transaction's callback, or one command outside a transaction.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub start_time: u64,
    pub end_time: u64,
    pub operations: Vec<Operation>,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct DatabaseHistory {
    pub attempts: Vec<Attempt>,
    pub last_value: Value,
}

#[derive(Default)]
pub struct History {
    pub databases: BTreeMap<String, DatabaseHistory>,
    /// How often each fault and each kind of result has occurred.
    pub counts: BTreeMap<String, u64>,
}
