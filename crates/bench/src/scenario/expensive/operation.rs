//! One expensive operation, which is a pure function of its seed and the settings.

use super::{patterns, pipelines, reads, validators, writes};
use crate::arguments::{ExpensiveArguments, ExpensiveKind};
use bson::{Document, RawDocumentBuf, doc};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::fmt::{self, Write};

pub const SCRATCH_COLLECTION: &str = "scratch";
/// The length at which the description of a command is truncated.
const MAX_DESCRIPTION_BYTES: usize = 400;
const MAX_DESCRIBED_STEP_COUNT: usize = 8;

#[derive(Debug, PartialEq)]
pub enum Step {
    /// Sends a command, and reads its cursor to the end.
    Run(RawDocumentBuf),
    /// Sends a command, and neither reads nor closes its cursor.
    OpenCursor(RawDocumentBuf),
    StartTransaction,
    CommitTransaction,
    AbortTransaction,
}

#[derive(Debug, PartialEq)]
pub struct Operation {
    pub kind: ExpensiveKind,
    pub steps: Vec<Step>,
    /// The number of sessions that run `steps` at the same time.
    pub session_count: usize,
    /// Whether `steps` run in the client's own database, where no concurrent `drop` makes them conflict.
    pub uses_scratch_database: bool,
    /// The sessions close their connections after this time, without waiting for a reply.
    pub disconnect_after_ms: Option<u64>,
    /// The start of the first commands, for the log.
    pub descriptions: Vec<String>,
}

pub fn get_kind(seed: u64) -> ExpensiveKind {
    let kinds = ExpensiveKind::value_variants();
    kinds[(seed % kinds.len() as u64) as usize]
}

pub fn generate_operation(seed: u64, arguments: &ExpensiveArguments) -> Operation {
    let kind = get_kind(seed);
    let operation = Operation {
        kind,
        steps: Vec::new(),
        session_count: 1,
        uses_scratch_database: false,
        disconnect_after_ms: None,
        descriptions: Vec::new(),
    };
    let mut builder = Builder { rng: StdRng::seed_from_u64(seed), arguments, operation };
    match kind {
        ExpensiveKind::Patterns => patterns::add_search(&mut builder),
        ExpensiveKind::Pipelines => pipelines::add_pipeline(&mut builder),
        ExpensiveKind::Filters => reads::add_filter(&mut builder),
        ExpensiveKind::Arrays => writes::add_array_update(&mut builder),
        ExpensiveKind::Deletions => writes::add_own_deletions(&mut builder),
        ExpensiveKind::Documents => reads::add_large_documents(&mut builder),
        ExpensiveKind::Commits => writes::add_large_commit(&mut builder),
        ExpensiveKind::Cursors => reads::add_abandoned_cursors(&mut builder),
        ExpensiveKind::Validators => validators::add_validated_writes(&mut builder),
    }
    if builder.rng.random_bool(0.05) {
        builder.operation.disconnect_after_ms = Some(builder.rng.random_range(1..500));
    }
    builder.operation
}

pub struct Builder<'a> {
    pub rng: StdRng,
    pub arguments: &'a ExpensiveArguments,
    operation: Operation,
}

impl Builder<'_> {
    pub fn choose_index(&mut self, count: u32) -> u32 {
        self.rng.random_range(0..count)
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())].clone()
    }

    /// Returns a count between 1% of `max_count` and all of it. The logarithm is uniform, so every magnitude occurs.
    pub fn sample_count(&mut self, max_count: usize) -> i32 {
        (max_count as f64 * 100f64.powf(-self.rng.random::<f64>())).ceil() as i32
    }

    /// As `sample_count`, for an amount of data, to which `--expensive-size-percent` applies.
    pub fn sample_size(&mut self, max_size: usize) -> i32 {
        // Limits are most often crossed at the largest size, so a quarter of the samples have it.
        let max_size = self.arguments.scale_size(max_size);
        if self.rng.random_bool(0.25) { max_size as i32 } else { self.sample_count(max_size) }
    }

    /// With a probability of one in three, runs the operation on up to `max_session_count` sessions at once.
    pub fn sample_session_count(&mut self, max_session_count: usize) {
        if self.rng.random_ratio(1, 3) {
            self.operation.session_count = self.sample_size(max_session_count) as usize;
        }
    }

    pub fn add_step(&mut self, step: Step) {
        if !matches!(step, Step::Run(_) | Step::OpenCursor(_)) {
            self.add_description(format_args!("{step:?}"));
        }
        self.operation.steps.push(step);
    }

    pub fn add_description(&mut self, description: impl fmt::Display) {
        if self.operation.descriptions.len() < MAX_DESCRIBED_STEP_COUNT {
            let mut text = TruncatedText(String::new());
            // The error only reports the truncation.
            let _ = write!(text, "{description}");
            self.operation.descriptions.push(text.0);
        }
    }

    pub fn encode_command(&mut self, mut command: Document) -> RawDocumentBuf {
        let max_time_ms = self.arguments.max_time_ms as usize;
        let time_ms = if self.rng.random_bool(0.2) { self.sample_count(max_time_ms) } else { max_time_ms as i32 };
        command.insert("maxTimeMS", time_ms);
        self.add_description(&command);
        RawDocumentBuf::try_from(command).expect("no generated field name contains a null byte")
    }

    pub fn add_command(&mut self, command: Document) {
        let command = self.encode_command(command);
        self.add_step(Step::Run(command));
    }

    pub fn add_aggregate(&mut self, collection: &str, pipeline: Vec<Document>) {
        self.add_command(doc! {"aggregate": collection, "pipeline": pipeline, "cursor": {}});
    }

    /// Selects the client's scratch database, and removes what its previous operation has left there.
    pub fn drop_scratch_collection(&mut self) {
        self.operation.uses_scratch_database = true;
        self.add_command(doc! {"drop": SCRATCH_COLLECTION});
    }

    pub fn insert_scratch_document(&mut self, document: Document) {
        self.add_command(doc! {"insert": SCRATCH_COLLECTION, "documents": [document]});
    }
}

struct TruncatedText(String);

impl Write for TruncatedText {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let length = text.floor_char_boundary(MAX_DESCRIPTION_BYTES - self.0.len());
        self.0.push_str(&text[..length]);
        if length == text.len() { Ok(()) } else { Err(fmt::Error) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RunArguments, get_default_arguments};
    use std::collections::BTreeSet;

    #[test]
    fn generate_distinct_operations_that_replay_from_their_seeds() {
        let arguments = ExpensiveArguments { size_percent: 1, ..get_default_arguments::<RunArguments>().expensive };
        let mut descriptions = BTreeSet::new();
        for seed in 0..450 {
            let operation = generate_operation(seed, &arguments);
            assert!(operation == generate_operation(seed, &arguments), "seed={seed}");
            assert!(!operation.steps.is_empty() && operation.session_count > 0, "seed={seed}");
            descriptions.insert(operation.descriptions);
        }
        assert!(descriptions.len() > 350, "distinct_count={}", descriptions.len());
    }
}
