//! What evaluation needs besides a document: time, randomness, variables, and the accounts of work and memory.
//!
//! # Invariants
//! - Until a statement has announced a blocking call, it reports work about every millisecond or more often. Loops
//!   report as they go. A single pass over a value may report once, because the value is small: a statement announces
//!   a blocking call before it reads a large command or row, holds much memory, or charges much work in one piece.
//! - After that, only single passes over a value run without a report, so it can still be cancelled.
//! - Memory is reserved before it is allocated. A buffer that grows by doubling is counted by its length.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;

use crate::collation::count_combining_mark_pairs;
use crate::comparison::compare_metered;
use crate::expression::{ArrayOffsets, RepeatedBytes};
use crate::key_encoding::{KeyBuffer, append_integer_key, append_key_metered};
use crate::{Collation, MAX_COMMAND_DEPTH, RegexCache, Result, TextScore, Value};

/// Work is reported to the meter once this much has accumulated.
pub(crate) const WORK_REPORT_INTERVAL_NS: usize = 20_000;
/// Work that is charged in one piece and estimated to take longer is a blocking call.
const MAX_NONBLOCKING_WORK_NS: usize = 300_000;
/// Beyond this, growing or freeing a statement's buffers can take a millisecond, so all of it is a blocking call.
const MAX_NONBLOCKING_MEMORY_BYTES: usize = 2 << 20;

/// Collating one run of this many combining marks can take half a second, in a call that cannot be interrupted.
const MAX_COMBINING_RUN_LENGTH: usize = 8192;
const COMBINING_MARK_PAIR_NS: usize = 7;

/// A statement with a larger command, or that reads a larger row, is a blocking call.
pub const MAX_NONBLOCKING_INPUT_BYTES: usize = 256 << 10;
/// A statement may use this much memory without a reservation.
pub const UNRESERVED_MEMORY_BYTES: usize = 256 << 10;

/// The owner of the thread and the memory that a statement uses. An error from any method stops the statement.
pub trait ResourceMeter {
    /// Accounts for an estimated `duration_ns` of CPU time.
    fn charge_work_ns(&self, duration_ns: u64) -> Result<()>;

    /// Precedes work that cannot be interrupted and may take more than a millisecond.
    fn begin_blocking_call(&self) -> Result<()>;

    /// Raises the statement's reservation to `total_bytes`.
    fn reserve_memory(&self, total_bytes: usize) -> Result<()>;
}

/// A function that receives work in microseconds, for a caller that is not on an event loop and limits only work.
impl<F: Fn(u64) -> Result<()>> ResourceMeter for F {
    fn charge_work_ns(&self, duration_ns: u64) -> Result<()> {
        self(duration_ns / 1000)
    }

    fn begin_blocking_call(&self) -> Result<()> {
        Ok(())
    }

    fn reserve_memory(&self, _total_bytes: usize) -> Result<()> {
        Ok(())
    }
}

/// The state of one statement.
pub struct Environment<'a> {
    now_ms: i64,
    is_time_disputed: bool,
    /// That of the document that is being filtered or pushed through a pipeline. A stage that holds documents restores it.
    pub text_score: Cell<TextScore>,
    /// That of the document that the scan of a `Filter::Near` is pushing into a pipeline.
    pub geo_distance: Cell<f64>,
    /// See `Pipeline::run_nested`.
    pub(crate) nested_stage_count: Cell<usize>,
    pub(crate) repeated_bytes: RefCell<RepeatedBytes>,
    pub(crate) regex_cache: &'a RefCell<RegexCache>,
    meter: &'a dyn ResourceMeter,
    unreported_work_ns: Cell<usize>,
    reported_work_ns: Cell<u64>,
    max_memory_bytes: usize,
    /// The memory that the meter has granted, within the limit.
    granted_memory_bytes: Cell<usize>,
    /// The sum of the `MemoryReservation`s, `retained_memory_bytes` and `reply_memory_bytes`.
    used_memory_bytes: Cell<usize>,
    retained_memory_bytes: Cell<usize>,
    /// The part of `used_memory_bytes` that does not count toward `max_memory_bytes`.
    reply_memory_bytes: Cell<usize>,
    is_blocking: Cell<bool>,
    is_parsing_stored_definitions: Cell<bool>,
    is_encoding_stored_keys: Cell<bool>,
    has_clock_dependency: Cell<bool>,
    random_state: Cell<u64>,
    object_id_counter: Cell<Option<u64>>,
    timestamp_source: Option<&'a dyn Fn() -> Result<u64>>,
}

impl<'a> Environment<'a> {
    #[inline]
    pub fn new(
        now_ms: i64,
        random_seed: u64,
        max_memory_bytes: usize,
        regex_cache: &'a RefCell<RegexCache>,
        meter: &'a dyn ResourceMeter,
    ) -> Self {
        Self {
            now_ms,
            is_time_disputed: false,
            text_score: Cell::default(),
            geo_distance: Cell::default(),
            nested_stage_count: Cell::new(0),
            repeated_bytes: RefCell::default(),
            regex_cache,
            meter,
            unreported_work_ns: Cell::new(0),
            reported_work_ns: Cell::new(0),
            max_memory_bytes,
            granted_memory_bytes: Cell::new(max_memory_bytes.min(UNRESERVED_MEMORY_BYTES)),
            used_memory_bytes: Cell::new(0),
            retained_memory_bytes: Cell::new(0),
            reply_memory_bytes: Cell::new(0),
            is_blocking: Cell::new(false),
            is_parsing_stored_definitions: Cell::new(false),
            is_encoding_stored_keys: Cell::new(false),
            has_clock_dependency: Cell::new(false),
            random_state: Cell::new(random_seed),
            object_id_counter: Cell::new(None),
            timestamp_source: None,
        }
    }

    /// Allows updates that generate timestamps.
    #[inline]
    pub fn with_timestamp_source(self, source: &'a dyn Fn() -> Result<u64>) -> Self {
        Self { timestamp_source: Some(source), ..self }
    }

    /// With `is_time_disputed`, everything that needs the current date fails.
    #[inline]
    pub fn with_disputed_time(self, is_time_disputed: bool) -> Self {
        Self { is_time_disputed, ..self }
    }

    pub(crate) fn get_current_date(&self) -> Result<Value<'static>> {
        if self.is_time_disputed {
            fail!(
                OperationFailed,
                "the current date is unknown, because the clocks of the shard's voters disagree; correct them, or start \
                 the missing voter"
            );
        }
        Ok(Value::Date(self.now_ms))
    }

    /// Returns a timestamp above all earlier ones of the database.
    pub fn generate_timestamp(&self) -> Result<Value<'static>> {
        let Some(source) = self.timestamp_source else { fail!(InternalError, "timestamp_source is not set") };
        self.record_clock_dependency();
        self.get_current_date()?;
        source().map(Value::Timestamp)
    }

    /// Accounts for an estimated `duration_ns` of CPU time. It must precede the work, unless that is short.
    #[inline]
    pub fn charge_work(&self, duration_ns: usize) -> Result<()> {
        let total_ns = self.unreported_work_ns.get().saturating_add(duration_ns);
        if total_ns < WORK_REPORT_INTERVAL_NS {
            self.unreported_work_ns.set(total_ns);
            return Ok(());
        }
        self.report_work(total_ns)
    }

    #[cold]
    #[inline(never)]
    fn report_work(&self, duration_ns: usize) -> Result<()> {
        // After an interruption every charge is reported and fails, so a caller that discards one error still stops.
        self.unreported_work_ns.set(WORK_REPORT_INTERVAL_NS);
        self.check_blocking_duration(duration_ns)?;
        self.meter.charge_work_ns(duration_ns as u64)?;
        self.unreported_work_ns.set(0);
        self.reported_work_ns.update(|total_ns| total_ns.saturating_add(duration_ns as u64));
        Ok(())
    }

    /// Returns the statement's estimated work, which lags by less than `WORK_REPORT_INTERVAL_NS`.
    pub fn get_reported_work_ns(&self) -> u64 {
        self.reported_work_ns.get()
    }

    /// Precedes work that may run for `duration_ns` without a report.
    #[inline]
    pub fn check_blocking_duration(&self, duration_ns: usize) -> Result<()> {
        if duration_ns > MAX_NONBLOCKING_WORK_NS { self.begin_blocking_call() } else { Ok(()) }
    }

    /// Precedes work that may run for more than a millisecond without a report.
    #[cold]
    pub fn begin_blocking_call(&self) -> Result<()> {
        if !self.is_blocking.get() {
            self.meter.begin_blocking_call()?;
            self.is_blocking.set(true);
        }
        Ok(())
    }

    /// Runs `parse` on definitions that were checked before they were stored, possibly under older rules.
    pub fn parse_stored_definitions<T>(&self, parse: impl FnOnce() -> T) -> T {
        let (was_parsing, had_clock_dependency) =
            (self.is_parsing_stored_definitions.replace(true), self.has_clock_dependency.get());
        let result = parse();
        self.is_parsing_stored_definitions.set(was_parsing);
        // A validator's `$$NOW` is not the command's.
        self.has_clock_dependency.set(had_clock_dependency);
        result
    }

    pub fn is_parsing_stored_definitions(&self) -> bool {
        self.is_parsing_stored_definitions.get()
    }

    /// Runs `encode` without `MAX_COMBINING_RUN_LENGTH`, so that a document stored before that limit can be changed.
    #[inline]
    pub fn encode_stored_keys<T>(&self, encode: impl FnOnce() -> T) -> T {
        let was_encoding = self.is_encoding_stored_keys.replace(true);
        let result = encode();
        self.is_encoding_stored_keys.set(was_encoding);
        result
    }

    /// Accounts for the part of collating `text` that is not linear in its length.
    fn charge_combining_marks(&self, text: &[u8]) -> Result<()> {
        let pair_count = count_combining_mark_pairs(text);
        if pair_count > MAX_COMBINING_RUN_LENGTH.pow(2) && !self.is_encoding_stored_keys.get() {
            fail!(
                BadValue,
                "cannot collate a string whose combining marks equal a run of {}; the limit is {MAX_COMBINING_RUN_LENGTH}",
                pair_count.isqrt()
            );
        }
        self.charge_work(COMBINING_MARK_PAIR_NS * pair_count)
    }

    /// Runs `function` with the random numbers that follow from `seed`.
    pub fn run_with_seed<T>(&self, seed: u64, function: impl FnOnce() -> T) -> T {
        let state = self.random_state.replace(seed);
        let result = function();
        self.random_state.set(state);
        result
    }

    /// Notes that a specification uses the current time.
    pub fn record_clock_dependency(&self) {
        self.has_clock_dependency.set(true);
    }

    /// Returns whether a specification that was parsed since the last call uses the current time.
    #[inline]
    pub fn take_clock_dependency(&self) -> bool {
        self.has_clock_dependency.take()
    }

    /// Fails if `additional_bytes` on top of the reserved memory would exceed the limit.
    #[inline]
    pub fn check_memory(&self, additional_bytes: usize) -> Result<()> {
        let total_bytes = self.used_memory_bytes.get().saturating_add(additional_bytes);
        if total_bytes <= self.granted_memory_bytes.get() { Ok(()) } else { self.extend_grant(total_bytes) }
    }

    #[cold]
    fn extend_grant(&self, total_bytes: usize) -> Result<()> {
        let max_bytes = self.max_memory_bytes.saturating_add(self.reply_memory_bytes.get());
        if total_bytes > max_bytes {
            fail!(
                ExceededMemoryLimit,
                "the statement's intermediate results exceed max_memory_bytes={}; add an index, a filter or a limit",
                self.max_memory_bytes
            );
        }
        if total_bytes > MAX_NONBLOCKING_MEMORY_BYTES {
            self.begin_blocking_call()?;
        }
        // The margin keeps the number of calls logarithmic.
        let granted_bytes = max_bytes.min(total_bytes + UNRESERVED_MEMORY_BYTES.max(total_bytes / 8));
        if granted_bytes > UNRESERVED_MEMORY_BYTES {
            self.meter.reserve_memory(granted_bytes)?;
        }
        self.granted_memory_bytes.set(granted_bytes);
        Ok(())
    }

    /// Counts `size_bytes` toward the memory limit until the enclosing `run_scoped` returns.
    #[inline]
    pub fn retain_memory(&self, size_bytes: usize) -> Result<()> {
        self.check_memory(size_bytes)?;
        self.used_memory_bytes.update(|used_bytes| used_bytes + size_bytes);
        self.retained_memory_bytes.update(|retained_bytes| retained_bytes + size_bytes);
        Ok(())
    }

    /// Reserves memory for a part of the reply, whose size has its own limit, until the statement ends.
    #[inline]
    pub fn reserve_reply_memory(&self, size_bytes: usize) -> Result<()> {
        self.reply_memory_bytes.update(|reply_bytes| reply_bytes + size_bytes);
        self.used_memory_bytes.update(|used_bytes| used_bytes + size_bytes);
        self.check_memory(0)
    }

    /// Returns how much more memory the statement's own limit allows.
    pub fn get_available_memory_bytes(&self) -> usize {
        self.max_memory_bytes.saturating_sub(self.used_memory_bytes.get() - self.reply_memory_bytes.get())
    }

    /// Accounts for parsing one node of a specification, which can be much larger in memory than in the command.
    #[inline]
    pub(crate) fn charge_syntax_node(&self) -> Result<()> {
        self.retain_memory(128)?;
        self.charge_work(100)
    }

    /// Runs `function`, and then releases the memory that it has retained.
    #[inline]
    pub fn run_scoped<T>(&self, function: impl FnOnce() -> T) -> T {
        let retained_bytes = self.retained_memory_bytes.get();
        let result = function();
        let released_bytes = self.retained_memory_bytes.replace(retained_bytes) - retained_bytes;
        self.used_memory_bytes.update(|used_bytes| used_bytes - released_bytes);
        result
    }

    /// Accounts for a newly built value, and checks that its size and depth are safe to process further.
    pub(crate) fn check_computed_value(&self, value: Value<'_>) -> Result<()> {
        self.check_memory(value.get_payload_bytes())?;
        self.charge_work(30 + value.get_payload_bytes() / 2)?;
        if value.as_container().is_some_and(|container| container.exceeds_depth(MAX_COMMAND_DEPTH)) {
            fail!(Overflow, "a computed value exceeds the nesting depth limit of {MAX_COMMAND_DEPTH} levels");
        }
        Ok(())
    }

    pub fn get_used_memory_bytes(&self) -> usize {
        self.used_memory_bytes.get()
    }

    #[inline]
    pub fn create_reservation(&self) -> MemoryReservation<'_> {
        MemoryReservation { environment: self, size_bytes: 0 }
    }

    /// Returns the next output of a SplitMix64 generator, whose state is one word and needs no set-up per statement.
    pub fn generate_random(&self) -> u64 {
        let state = self.random_state.get().wrapping_add(0x9E37_79B9_7F4A_7C15);
        self.random_state.set(state);
        let mixed = (state ^ (state >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ (mixed >> 31)
    }

    /// Returns 32 bits of seconds, 10 bits of milliseconds, 12 bits of `index_in_millisecond` and a 42-bit counter that
    /// starts at a random value, so that `_id` order follows insertion order.
    pub fn generate_object_id(&self, time_ms: i64, index_in_millisecond: u16) -> Value<'static> {
        let index_bits = u64::from(index_in_millisecond.min(0xFFF)) << 42;
        let counter = self.object_id_counter.get().unwrap_or_else(|| index_bits | (self.generate_random() >> 23));
        self.object_id_counter.set(Some(counter + 1));
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&((time_ms / 1000) as u32).to_be_bytes());
        bytes[4..].copy_from_slice(&(((time_ms as u64 % 1000) << 54) | counter).to_be_bytes());
        Value::ObjectId(bytes)
    }
}

/// Memory that counts toward the statement's limit until the reservation is dropped.
pub struct MemoryReservation<'a> {
    environment: &'a Environment<'a>,
    size_bytes: usize,
}

impl MemoryReservation<'_> {
    #[inline]
    pub fn grow(&mut self, size_bytes: usize) -> Result<()> {
        self.environment.check_memory(size_bytes)?;
        self.size_bytes += size_bytes;
        self.environment.used_memory_bytes.update(|used_bytes| used_bytes + size_bytes);
        Ok(())
    }

    #[inline]
    pub fn resize(&mut self, size_bytes: usize) -> Result<()> {
        self.shrink(self.size_bytes.saturating_sub(size_bytes));
        self.grow(size_bytes - self.size_bytes)
    }

    #[inline]
    pub fn shrink(&mut self, size_bytes: usize) {
        self.size_bytes -= size_bytes;
        self.environment.used_memory_bytes.update(|used_bytes| used_bytes - size_bytes);
    }
}

impl Drop for MemoryReservation<'_> {
    #[inline]
    fn drop(&mut self) {
        self.shrink(self.size_bytes);
    }
}

/// A variable's name and value.
pub type Variable<'a> = (&'a [u8], crate::CowValue<'a>);

/// The collation and the variables in effect. A specification must be evaluated with the collation and the variable
/// names that it was parsed with.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub environment: &'a Environment<'a>,
    pub collation: Option<&'a Collation>,
    /// The documents are those of a collection with a `2dsphere` index, which has accepted their polygons. Releases up to
    /// 0.4.0 did so with the rings in any order.
    pub has_indexed_polygons: bool,
    variables: &'a [Variable<'a>],
    /// Set in the scope that encloses the iterations of a loop over an array.
    array_offsets: Option<&'a ArrayOffsets>,
    parent: Option<&'a Scope<'a>>,
}

impl<'a> Scope<'a> {
    #[inline]
    pub fn new(
        environment: &'a Environment<'a>,
        collation: Option<&'a Collation>,
        variables: &'a [Variable<'a>],
    ) -> Self {
        Self { environment, collation, has_indexed_polygons: false, variables, array_offsets: None, parent: None }
    }

    pub fn with_variables(&'a self, variables: &'a [Variable<'a>]) -> Self {
        Self { variables, array_offsets: None, parent: Some(self), ..*self }
    }

    pub(crate) fn with_array_offsets(&'a self, offsets: &'a ArrayOffsets) -> Self {
        Self { array_offsets: Some(offsets), ..self.with_variables(&[]) }
    }

    /// Returns the offsets of the outermost loop during which the variable, or else the document, stays the same.
    pub(crate) fn find_array_offsets(&self, variable_name: Option<&[u8]>) -> Option<&'a ArrayOffsets> {
        std::iter::successors(Some(self), |scope| scope.parent)
            .take_while(|scope| variable_name.is_none_or(|name| scope.variables.iter().all(|other| other.0 != name)))
            .filter_map(|scope| scope.array_offsets)
            .last()
    }

    #[inline(always)]
    pub(crate) fn find_variable(&self, name: &[u8]) -> Result<Option<Value<'a>>> {
        for scope in std::iter::successors(Some(self), |scope| scope.parent) {
            self.environment.charge_work(2 + scope.variables.len() * (2 + name.len() / 16))?;
            if let Some((_, value)) = scope.variables.iter().rfind(|variable| variable.0 == name) {
                return Ok(Some(value.as_value()));
            }
        }
        Ok(None)
    }

    /// Accounts for comparing or encoding `value`, without its elements. `other_bytes` are allocated meanwhile.
    #[inline]
    fn charge_scalar(&self, value: Value<'_>, other_bytes: usize) -> Result<()> {
        let size_bytes = match (value, self.collation) {
            (Value::String(text) | Value::Symbol(text), Some(_)) => {
                self.environment.charge_work(100 + 30 * text.len())?;
                // The collator buffers 8 bytes per collation element, and a character can expand to 18 of them.
                text.len()
                    * if text.is_ascii() { 16 } else { self.environment.charge_combining_marks(text).map(|()| 64)? }
            }
            // A decimal is converted to a double and back through text.
            (Value::Decimal(_), _) => return self.environment.charge_work(1000),
            (Value::Document(_) | Value::Array(_), _) => 0,
            _ => value.get_payload_bytes(),
        };
        self.environment.charge_work(15 + size_bytes / 2)?;
        self.environment.check_memory(other_bytes + size_bytes)
    }

    #[inline]
    pub fn compare_values(&self, left: Value<'_>, right: Value<'_>) -> Result<Ordering> {
        if let (Some(left), Some(right)) = (left.as_integer(), right.as_integer()) {
            return self.environment.charge_work(5).map(|()| left.cmp(&right));
        }
        compare_metered(left, right, self.collation, &|left, right, name_bytes| match (left, right) {
            (Value::Decimal(_), _) | (_, Value::Decimal(_)) => self.environment.charge_work(2000),
            (Value::Document(_) | Value::Array(_), _) => self.environment.charge_work(10 + name_bytes / 4),
            _ if self.collation.is_some() => self.charge_scalar(left, 0).and(self.charge_scalar(right, 0)),
            _ => self
                .environment
                .charge_work(10 + name_bytes / 4 + left.get_payload_bytes().min(right.get_payload_bytes()) / 16),
        })
    }

    /// Like `key_encoding::append_key`, with the scope's collation.
    #[inline]
    pub fn append_key(&self, key: &mut KeyBuffer, value: Value<'_>, is_descending: bool) -> Result<()> {
        if let Some(number) = value.as_integer() {
            append_integer_key(key, number, is_descending);
            return self.environment.charge_work(15);
        }
        append_key_metered(key, value, is_descending, self.collation, &|value, name_bytes, key_bytes| {
            self.environment.charge_work(name_bytes)?;
            self.charge_scalar(value, key_bytes + name_bytes)
        })
    }

    pub fn encode_key(&self, value: Value<'_>) -> Result<KeyBuffer> {
        let mut key = KeyBuffer::new();
        self.append_key(&mut key, value, false).map(|()| key)
    }

    /// Returns the number of the sorted `values` that are less than `value`, or not greater if `includes_equal`.
    pub(crate) fn count_preceding(
        &self,
        values: &[Value<'_>],
        value: Value<'_>,
        includes_equal: bool,
    ) -> Result<usize> {
        let mut range = 0..values.len();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            let ordering = self.compare_values(values[middle], value)?;
            range = if ordering.is_lt() || (includes_equal && ordering.is_eq()) {
                middle + 1..range.end
            } else {
                range.start..middle
            };
        }
        Ok(range.start)
    }
}
