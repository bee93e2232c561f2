//! `$setWindowFields`.

use std::ops::Range;

use bytes::Bytes;

use super::fill::{carry_last_values, interpolate_values};
use super::{DocumentSink, finish_document};
use crate::accumulator::{Accumulator, Function};
use crate::arithmetic::Arithmetic;
use crate::expression::{TimeUnit, parse_named_arguments};
use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::path::{follow_path, get_nested_field, set_nested_field, split_path, validate_field_path};
use crate::required_fields::PathVisitor;
use crate::{
    CowValue, Document, Expression, KeyField, KeyPattern, OwnedValue, Result, Scope, Sorter, Value, compare_values,
    to_text,
};

/// A document's entries in the lists of a partition: its bytes, its view, its window and its sort value.
const DOCUMENT_OVERHEAD_BYTES: usize = 96;

pub(super) struct WindowFields<'a> {
    partition_key: Expression<'a>,
    sort: KeyPattern<'a>,
    fields: Vec<(&'a [u8], WindowFunction<'a>)>,
}

pub(super) enum WindowFunction<'a> {
    DocumentNumber,
    Rank {
        is_dense: bool,
    },
    Shift {
        output: Expression<'a>,
        offset: isize,
        default: Expression<'a>,
    },
    /// `$locf`
    LastValue(Expression<'a>),
    /// `$linearFill`
    Interpolation(Expression<'a>),
    Accumulate(Box<Accumulator<'a>>, Window<'a>),
}

/// The offsets of a window's bounds from the current document. `None` is unbounded.
pub(super) enum Window<'a> {
    Documents([Option<i64>; 2]),
    /// Offsets in the value of the sort field: numbers, or amounts of a time unit.
    Range {
        offsets: [Option<Value<'a>>; 2],
        /// `current` is the document itself, whereas the offset 0 includes all documents with its value.
        is_current: [bool; 2],
        unit: Option<TimeUnit>,
    },
}

impl<'a> WindowFields<'a> {
    pub fn new(
        partition_key: Expression<'a>,
        sort: KeyPattern<'a>,
        fields: Vec<(&'a [u8], WindowFunction<'a>)>,
    ) -> Self {
        Self { partition_key, sort, fields }
    }

    pub fn parse(operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let [output, partition_key, sort] =
            parse_named_arguments("$setWindowFields", operand, ["output", "partitionBy", "sortBy"], 1)?;
        let sort = KeyPattern::parse_sort(sort.replace_missing(Document::EMPTY.into()).require_document("sortBy")?)?;
        let fields = output.require_document("output")?.iter().map(|(path, specification)| {
            validate_field_path(path)?;
            scope.environment.charge_syntax_node()?;
            Ok((path, WindowFunction::parse(specification.require_document(path)?, &sort, scope)?))
        });
        Ok(Self {
            partition_key: Expression::parse(partition_key, scope)?,
            fields: fields.collect::<Result<_>>()?,
            sort,
        })
    }

    /// See `Expression::visit_paths`.
    pub fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        Ok(self.partition_key.visit_paths(visit, scope)?
            && self.sort.visit_paths(visit)?
            && crate::filter::try_all(&self.fields, |(path, function)| {
                Ok(visit(path)?
                    && match function {
                        WindowFunction::Shift { output, .. }
                        | WindowFunction::LastValue(output)
                        | WindowFunction::Interpolation(output) => output.visit_paths(visit, scope)?,
                        WindowFunction::Accumulate(accumulator, _) => accumulator.visit_paths(visit, scope)?,
                        WindowFunction::DocumentNumber | WindowFunction::Rank { .. } => true,
                    })
            })?)
    }

    /// Returns the top-level field that decides a document's partition, if the stage does not change it.
    pub fn get_partition_field(&self) -> Option<&'a [u8]> {
        let name = self.partition_key.get_field_path().filter(|path| !path.contains(&b'.'))?;
        self.fields.iter().all(|field| split_path(field.0).0 != name).then_some(name)
    }

    /// Returns an order, and the number of input documents in that order that determine the first `output_count` results.
    pub fn find_input_prefix(&self, output_count: usize) -> Option<(KeyPattern<'a>, usize)> {
        let mut sort = self.sort.clone();
        if self.partition_key.reads_document() {
            sort.fields.insert(0, KeyField { path: self.get_partition_field()?, is_descending: false });
        }
        let lookahead = self.fields.iter().try_fold(0, |lookahead: i64, (_, function)| {
            Some(lookahead.max(match function {
                WindowFunction::DocumentNumber | WindowFunction::Rank { .. } | WindowFunction::LastValue(_) => 0,
                WindowFunction::Interpolation(_) => return None,
                WindowFunction::Shift { offset, .. } => *offset as i64,
                WindowFunction::Accumulate(_, Window::Documents([_, upper])) => (*upper)?,
                WindowFunction::Accumulate(_, Window::Range { is_current, .. }) => is_current[1].then_some(0)?,
            }))
        })?;
        let is_deterministic = self.partition_key.reads_document() || self.partition_key.is_infallible();
        let input_count = output_count.saturating_add(lookahead as usize);
        (is_deterministic && input_count < usize::MAX && sort.fields.len() <= KeyPattern::MAX_FIELD_COUNT)
            .then_some((sort, input_count))
    }

    pub fn add_document(
        &self,
        sorter: &mut Sorter<'_, (KeyBuffer, Bytes)>,
        document: Bytes,
        scope: &Scope<'_>,
    ) -> Result<()> {
        let partition_key = match self.partition_key.evaluate(Document::new(&document), scope)?.as_value() {
            value @ Value::Array(_) => fail!(TypeMismatch, "partitionBy must not be an array, but is {value}"),
            value => scope.encode_key(value.replace_missing(Value::Null))?,
        };
        let mut key = partition_key.clone();
        key.extend_from_slice(&self.sort.build_sort_key(Document::new(&document), scope)?);
        let size_bytes = document.len() + measure_heap_bytes(&partition_key);
        sorter.push(key, (partition_key, crate::detach_document(document)), size_bytes)
    }

    pub fn emit_partitions(
        &self,
        sorter: Sorter<'_, (KeyBuffer, Bytes)>,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let mut sorted = sorter.into_sorted()?.peekable();
        while let Some((partition_key, first_document)) = sorted.next() {
            let others = std::iter::from_fn(|| sorted.next_if(|entry| entry.0 == partition_key).map(|entry| entry.1));
            let (mut partition, mut memory) = (Vec::new(), scope.environment.create_reservation());
            for document in std::iter::once(first_document).chain(others) {
                memory.grow(DOCUMENT_OVERHEAD_BYTES + document.len())?;
                scope.environment.charge_work(40)?;
                partition.push(document);
            }
            if !self.emit_partition(&partition, scope, sink)? {
                break;
            }
        }
        Ok(())
    }

    fn emit_partition(&self, partition: &[Bytes], scope: &Scope<'_>, sink: &mut DocumentSink<'_>) -> Result<bool> {
        let documents: Vec<_> = partition.iter().map(|document| Document::new(document)).collect();
        let mut memory = scope.environment.create_reservation();
        // The values of each field are adjacent.
        let mut values = Vec::new();
        for (_, function) in &self.fields {
            function.compute_values(&documents, &self.sort, scope, &mut |value| {
                memory.grow(size_of::<OwnedValue>() + value.get_heap_bytes())?;
                scope.environment.charge_work(15 + value.get_heap_bytes() / 8)?;
                values.push(value);
                Ok(())
            })?;
        }
        crate::filter::try_all(partition.iter().enumerate(), |(index, document)| {
            let mut document = document.clone();
            for ((path, _), value) in self.fields.iter().zip(values.iter().skip(index).step_by(partition.len())) {
                scope.environment.prepare_copy(2 * document.len() + path.len() + value.get_heap_bytes())?;
                if follow_path(Document::new(&document), path).1.is_some() {
                    fail!(
                        NotImplemented,
                        "the window field '{}' leads through an array, which is not supported",
                        to_text(path)
                    );
                }
                document = finish_document(set_nested_field(Document::new(&document), path, value.as_value()), scope)?;
            }
            sink(document)
        })
    }
}

impl<'a> WindowFunction<'a> {
    pub fn create_interpolation(input: Expression<'a>, sort: &KeyPattern<'_>) -> Result<Self> {
        if sort.fields.len() != 1 {
            fail!(605001, "a linear fill needs a sortBy with exactly one field");
        }
        Ok(Self::Interpolation(input))
    }

    fn parse(specification: Document<'a>, sort: &KeyPattern<'_>, scope: &Scope<'_>) -> Result<Self> {
        let window = specification.get("window");
        let [(name, operand)] =
            specification.iter_named().filter(|field| field.0 != "window").take(2).collect::<Vec<_>>()[..]
        else {
            fail!(FailedToParse, "a window field needs exactly one function, but is {specification:?}");
        };
        match name {
            _ if Function::from_operator(name).is_some() => {
                Ok(Self::Accumulate(Box::new(Accumulator::parse(name, operand, scope)?), Window::parse(window, sort)?))
            }
            "$documentNumber" | "$rank" | "$denseRank" | "$shift" | "$locf" | "$linearFill" if !window.is_missing() => {
                fail!(FailedToParse, "{name} takes no window")
            }
            "$documentNumber" | "$rank" | "$denseRank" => {
                parse_named_arguments(name, operand, [], 0)?;
                if sort.fields.len() != 1 {
                    fail!(5371602, "{name} needs a sortBy with exactly one field");
                }
                Ok(if name == "$documentNumber" {
                    Self::DocumentNumber
                } else {
                    Self::Rank { is_dense: name == "$denseRank" }
                })
            }
            "$locf" => Expression::parse(operand, scope).map(Self::LastValue),
            "$linearFill" => Self::create_interpolation(Expression::parse(operand, scope)?, sort),
            "$shift" => {
                let [output, offset, default] = parse_named_arguments(name, operand, ["output", "by", "default"], 2)?;
                let Some(offset) = offset.to_exact_integer().filter(|_| !sort.fields.is_empty()) else {
                    fail!(FailedToParse, "$shift needs a sortBy and an integer 'by', but 'by' is {offset}");
                };
                let default = Expression::parse(default.replace_missing(Value::Null), scope)?;
                if default.reads_document() {
                    fail!(FailedToParse, "the default of $shift cannot refer to a field");
                }
                Ok(Self::Shift { output: Expression::parse(output, scope)?, offset: offset as isize, default })
            }
            _ => fail!(FailedToParse, "window function '{name}' is unknown or not supported"),
        }
    }

    /// Calls `emit_value` with the function's value for each document of a partition.
    fn compute_values(
        &self,
        documents: &[Document<'_>],
        sort: &KeyPattern<'_>,
        scope: &Scope<'_>,
        emit_value: &mut dyn FnMut(OwnedValue) -> Result<()>,
    ) -> Result<()> {
        match self {
            Self::DocumentNumber => (1..=documents.len()).try_for_each(|number| emit_value(number.into())),
            Self::Rank { is_dense } => {
                // MongoDB 7.0 compares the values, not the sort keys: null differs from a missing field.
                let (mut rank, mut previous_key, field) = (0, None, Expression::from_path(sort.fields[0].path));
                documents.iter().enumerate().try_for_each(|(index, &document)| {
                    let key = Some(scope.encode_key(field.evaluate(document, scope)?.as_value())?);
                    if key != previous_key {
                        (rank, previous_key) = (if *is_dense { rank + 1 } else { index + 1 }, key);
                    }
                    emit_value(rank.into())
                })
            }
            Self::Shift { output, offset, default } => (0..documents.len()).try_for_each(|index| {
                let document = index.checked_add_signed(*offset).and_then(|index| documents.get(index));
                let value = document.map_or(Ok(CowValue::MISSING), |&document| output.evaluate(document, scope))?;
                let default = default.evaluate(Document::EMPTY, scope)?;
                emit_value(value.as_value().replace_missing(default.as_value()).to_owned_value())
            }),
            Self::LastValue(input) => carry_last_values(input, documents, scope, emit_value),
            Self::Interpolation(input) => interpolate_values(input, sort.fields[0].path, documents, scope, emit_value),
            Self::Accumulate(accumulator, window) => accumulator.accumulate_windows(
                documents,
                &window.compute_ranges(documents, sort, scope)?,
                scope,
                emit_value,
            ),
        }
    }
}

impl<'a> Window<'a> {
    fn parse(specification: Value<'a>, sort: &KeyPattern<'_>) -> Result<Self> {
        let specification = specification.replace_missing(Document::EMPTY.into());
        let [documents, range, unit] =
            parse_named_arguments("window", specification, ["documents", "range", "unit"], 0)?;
        let bounds = match (documents, range, unit) {
            (Value::Missing, Value::Missing, Value::Missing) => return Ok(Self::Documents([None; 2])),
            (Value::Array(bounds), Value::Missing, Value::Missing) | (Value::Missing, Value::Array(bounds), _) => {
                bounds
            }
            _ => {
                fail!(FailedToParse, "a window needs an array in either 'documents' or 'range', but is {specification}")
            }
        };
        let allows_fraction = documents.is_missing() && unit.is_missing();
        let offsets = bounds.iter_values().take(3).map(|bound| match bound {
            Value::String(b"unbounded") => Some(None),
            Value::String(b"current") => Some(Some(Value::Int32(0))),
            _ => (bound.to_exact_integer().is_some() || (allows_fraction && bound.is_number())).then_some(Some(bound)),
        });
        let [Some(lower), Some(upper)] = offsets.collect::<Vec<_>>()[..] else {
            fail!(
                FailedToParse,
                "the window {specification} is not supported: it needs two bounds, each 'unbounded', 'current' or a number"
            );
        };
        if lower.zip(upper).is_some_and(|(lower, upper)| compare_values(lower, upper, None).is_gt()) {
            fail!(5339900, "the lower bound exceeds the upper bound in the window {specification}");
        }
        let has_offset = bounds.iter_values().any(Value::is_number);
        let counts_documents = range.is_missing() || (!has_offset && unit.is_missing());
        match &sort.fields[..] {
            [] if counts_documents && lower.or(upper).is_some() => fail!(5339901, "a bounded window needs a sortBy"),
            _ if counts_documents => Ok(Self::Documents([lower, upper].map(|offset| offset?.to_exact_integer()))),
            [field] if !field.is_descending => {
                let unit = (!unit.is_missing()).then(|| TimeUnit::parse(unit.require_str("unit")?)).transpose()?;
                let is_current = ["0", "1"].map(|index| bounds.get(index).as_str() == Some("current"));
                Ok(Self::Range { offsets: [lower, upper], is_current, unit })
            }
            _ => fail!(5339902, "a range window needs a sortBy with exactly one ascending field"),
        }
    }

    /// Returns the indexes in each document's window.
    fn compute_ranges(
        &self,
        documents: &[Document<'_>],
        sort: &KeyPattern<'_>,
        scope: &Scope<'_>,
    ) -> Result<Vec<Range<usize>>> {
        let count = documents.len();
        scope.environment.charge_work(5 * count)?;
        let ([lower, upper], is_current, unit) = match *self {
            Self::Range { offsets, is_current, unit } => (offsets, is_current, unit),
            Self::Documents([lower, upper]) => {
                let shift_index = |index: usize, offset: i64| index.saturating_add_signed(offset as isize).min(count);
                let (lower, upper) = (lower.unwrap_or(i64::MIN), upper.unwrap_or(i64::MAX));
                return Ok((0..count).map(|index| shift_index(index, lower)..shift_index(index + 1, upper)).collect());
            }
        };
        let path = sort.fields[0].path;
        let values = documents.iter().map(|&document| {
            scope
                .environment
                .charge_work(10 + document.as_bytes().len() / 32)
                .map(|()| get_nested_field(document, path))
        });
        let values = values.collect::<Result<Vec<_>>>()?;
        let ranges = values.iter().enumerate().map(|(index, &value)| {
            scope.environment.charge_work(100)?;
            let shift_value = |offset: Value<'_>| match (unit, value) {
                (None, _) if value.is_number() => Ok(Arithmetic::Add.apply(value, offset)),
                (Some(unit), Value::Date(time_ms)) => unit
                    .shift_time(time_ms, offset.to_exact_integer().unwrap_or(0), &jiff::tz::TimeZone::UTC)
                    .map(Value::Date),
                (None, _) => fail!(5429414, "a range window needs numbers in '{}', but found {value}", to_text(path)),
                (Some(_), _) => fail!(5429513, "a time window needs dates in '{}', but found {value}", to_text(path)),
            };
            let (lowest, highest) =
                (lower.map_or(Ok(Value::MinKey), shift_value)?, upper.map_or(Ok(Value::MaxKey), shift_value)?);
            let start = if is_current[0] { index } else { scope.count_preceding(&values, lowest, false)? };
            let end = if is_current[1] { index + 1 } else { scope.count_preceding(&values, highest, true)? };
            Ok(start..start.max(end))
        });
        ranges.collect()
    }
}
