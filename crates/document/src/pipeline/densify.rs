//! `$densify`. It emits its documents by partition, and within each in the order of its field.

use bytes::Bytes;

use super::parser::{parse_path, parse_path_list};
use super::{DocumentSink, finish_document};
use crate::arithmetic::Arithmetic;
use crate::expression::{TimeUnit, parse_named_arguments};
use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::path::{are_overlapping, follow_path, set_nested_field};
use crate::{CowValue, Document, OwnedValue, Result, Scope, Sorter, Value, compare_values, to_text};

const MAX_GENERATED_COUNT: usize = 500_000;

pub(super) struct Densify<'a> {
    path: &'a [u8],
    partition_paths: Vec<&'a [u8]>,
    step: Value<'a>,
    unit: Option<TimeUnit>,
    bounds: Bounds<'a>,
}

#[derive(Clone, Copy)]
enum Bounds<'a> {
    /// From the lowest value of all documents to the highest.
    Full,
    Partition,
    /// The upper one is exclusive.
    Explicit(Value<'a>, Value<'a>),
}

/// The state of one execution.
pub(super) struct DensifyInput<'s> {
    /// The documents with their partition keys.
    sorter: Sorter<'s, (KeyBuffer, Bytes)>,
    /// The lowest and the highest value.
    extremes: Option<[OwnedValue; 2]>,
}

impl<'s> DensifyInput<'s> {
    pub fn new(scope: &'s Scope<'s>) -> Self {
        Self { sorter: Sorter::new(scope.environment, usize::MAX), extremes: None }
    }
}

impl<'a> Densify<'a> {
    pub fn parse(operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let [path, range, partition_paths] =
            parse_named_arguments("$densify", operand, ["field", "range", "partitionByFields"], 2)?;
        let [step, bounds, unit] = parse_named_arguments("range", range, ["step", "bounds", "unit"], 2)?;
        let unit = (!unit.is_missing()).then(|| TimeUnit::parse(unit.require_str("unit")?)).transpose()?;
        if !step.to_f64().is_some_and(|step| step > 0.0) || (unit.is_some() && step.to_exact_integer().is_none()) {
            fail!(5733401, "the step of $densify must be a positive number, and an integer with a unit, but is {step}");
        }
        let (path, partition_paths) =
            (parse_path(path, "field")?, parse_path_list(partition_paths, "partitionByFields", scope)?);
        if partition_paths.iter().any(|other| are_overlapping(path, other)) {
            fail!(8993000, "partitionByFields of $densify cannot include its field '{}'", to_text(path));
        }
        let mut densify = Self { path, partition_paths, step, unit, bounds: Bounds::Full };
        densify.bounds = match bounds.iter_flattened().take(3).collect::<Vec<_>>()[..] {
            _ if bounds == "full".into() => Bounds::Full,
            _ if bounds == "partition".into() && !densify.partition_paths.is_empty() => Bounds::Partition,
            [lower, upper]
                if densify.is_valid_value(lower)
                    && densify.is_valid_value(upper)
                    && compare_values(lower, upper, None).is_le() =>
            {
                Bounds::Explicit(lower, upper)
            }
            _ => fail!(
                5733402,
                "the bounds of $densify must be 'full', 'partition' with partitionByFields, or two ascending numbers, or \
                 dates with a unit, but are {bounds}"
            ),
        };
        Ok(densify)
    }

    fn is_valid_value(&self, value: Value<'_>) -> bool {
        if self.unit.is_some() { matches!(value, Value::Date(_)) } else { value.to_f64().is_some_and(f64::is_finite) }
    }

    pub fn add_document(&self, input: &mut DensifyInput<'_>, document: Bytes, scope: &Scope<'_>) -> Result<()> {
        scope.environment.charge_work((1 + self.partition_paths.len()) * (20 + document.len() / 32))?;
        let mut partition_key = KeyBuffer::new();
        for path in &self.partition_paths {
            scope.append_key(&mut partition_key, follow_path(Document::new(&document), path).0, false)?;
        }
        let (value, mut key) = (follow_path(Document::new(&document), self.path).0, partition_key.clone());
        if !value.is_nullish() {
            if !self.is_valid_value(value) {
                fail!(
                    5733201,
                    "'{}' of $densify must be a finite number, or a date with a unit, but is {value}",
                    to_text(self.path)
                );
            }
            let [lowest, highest] =
                input.extremes.get_or_insert_with(|| [value.to_owned_value(), value.to_owned_value()]);
            if scope.compare_values(value, lowest.as_value())?.is_lt() {
                *lowest = value.to_owned_value();
            } else if scope.compare_values(value, highest.as_value())?.is_gt() {
                *highest = value.to_owned_value();
            }
        }
        scope.append_key(&mut key, value.replace_missing(Value::Null), false)?;
        let size_bytes = document.len() + measure_heap_bytes(&partition_key);
        input.sorter.push(key, (partition_key, crate::detach_document(document)), size_bytes)
    }

    pub fn emit_documents(
        &self,
        input: DensifyInput<'_>,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let (start, end) = match (self.bounds, &input.extremes) {
            (Bounds::Explicit(lower, upper), _) => (Some(lower), Some(upper)),
            (Bounds::Full, Some([lowest, highest])) => (Some(lowest.as_value()), Some(highest.as_value())),
            _ => (None, None),
        };
        let mut sorted = input.sorter.into_sorted()?.peekable();
        let has_equal_bounds =
            matches!(self.bounds, Bounds::Explicit(lower, upper) if scope.compare_values(lower, upper)?.is_eq());
        // Equal bounds stand for that one value.
        let excludes_end = matches!(self.bounds, Bounds::Explicit(..)) && !has_equal_bounds;
        let mut series = Series {
            densify: self,
            scope,
            template: Vec::new(),
            next_value: None,
            end,
            excludes_end,
            generated_count: 0,
        };
        // Explicit bounds are filled also without any input.
        let mut is_first = true;
        while std::mem::take(&mut is_first) || sorted.peek().is_some() {
            let (partition_key, first_document) = sorted.peek().cloned().unwrap_or_default();
            series.start_partition(Document::new(&first_document), start)?;
            let mut last_document = first_document;
            while let Some((_, document)) = sorted.next_if(|entry| entry.0 == partition_key) {
                scope.environment.charge_work(40 + document.len() / 32)?;
                let value = follow_path(Document::new(&document), self.path).0;
                if !(value.is_nullish() || series.generate_until(Some(value), sink)?) || !sink(document.clone())? {
                    return Ok(());
                }
                last_document = document;
            }
            // As in MongoDB, a partition that ends within one step of equal bounds does not get their value.
            let last_value = follow_path(Document::new(&last_document), self.path).0;
            let is_complete = match end.filter(|_| has_equal_bounds && !self.partition_paths.is_empty()) {
                Some(end) if !last_value.is_nullish() => scope.compare_values(self.add_step(last_value)?, end)?.is_ge(),
                _ => false,
            };
            if end.is_some() && !is_complete && !series.generate_until(None, sink)? {
                break;
            }
        }
        Ok(())
    }

    fn add_step(&self, value: Value<'_>) -> Result<Value<'static>> {
        Ok(match (self.unit, value) {
            (Some(unit), Value::Date(time_ms)) => Value::Date(unit.shift_time(
                time_ms,
                self.step.to_exact_integer().unwrap_or(1),
                &jiff::tz::TimeZone::UTC,
            )?),
            _ => Arithmetic::Add.apply(value, self.step),
        })
    }
}

/// The values that one partition must have.
struct Series<'s> {
    densify: &'s Densify<'s>,
    scope: &'s Scope<'s>,
    /// The fields of the partition.
    template: Vec<u8>,
    /// `None` until the first value of a partition that has its own bounds.
    next_value: Option<OwnedValue>,
    end: Option<Value<'s>>,
    excludes_end: bool,
    generated_count: usize,
}

impl Series<'_> {
    fn start_partition(&mut self, document: Document<'_>, start: Option<Value<'_>>) -> Result<()> {
        (self.template, self.next_value) = (Document::EMPTY.as_bytes().to_vec(), start.map(Value::to_owned_value));
        for path in &self.densify.partition_paths {
            self.scope.environment.prepare_copy(2 * (self.template.len() + document.as_bytes().len()))?;
            if let (value, None) = follow_path(document, path)
                && !value.is_missing()
            {
                self.template = set_nested_field(Document::new(&self.template), path, value);
            }
        }
        Ok(())
    }

    /// Emits the values below that of the next input document, or up to the end. Returns whether `sink` accepts more.
    fn generate_until(&mut self, input_value: Option<Value<'_>>, sink: &mut DocumentSink<'_>) -> Result<bool> {
        let Self { densify, scope, excludes_end, .. } = *self;
        let mut next_value =
            self.next_value.take().or(input_value.map(Value::to_owned_value)).unwrap_or(CowValue::NULL);
        loop {
            let value = next_value.as_value();
            let end_ordering = self.end.map(|end| scope.compare_values(value, end)).transpose()?;
            let input_ordering = input_value.map(|input| scope.compare_values(value, input)).transpose()?;
            let is_past_end =
                end_ordering.is_some_and(|ordering| ordering.is_gt() || (ordering.is_eq() && excludes_end));
            if is_past_end || input_ordering.is_some_and(|ordering| ordering.is_gt()) {
                self.next_value = Some(next_value);
                return Ok(true);
            }
            self.generated_count += usize::from(input_ordering.is_none_or(|ordering| ordering.is_lt()));
            if self.generated_count > MAX_GENERATED_COUNT {
                fail!(5897900, "$densify would generate more than {MAX_GENERATED_COUNT} documents");
            }
            scope.environment.prepare_copy(2 * self.template.len() + 1000)?;
            if input_ordering.is_none_or(|ordering| ordering.is_lt())
                && !sink(finish_document(set_nested_field(Document::new(&self.template), densify.path, value), scope)?)?
            {
                return Ok(false);
            }
            let following = densify.add_step(value)?;
            if scope.compare_values(following, value)?.is_le() {
                fail!(5897900, "the step {} of $densify is too small to change the value {value}", densify.step);
            }
            next_value = following.into();
        }
    }
}
