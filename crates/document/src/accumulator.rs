//! Accumulators, which `$group`, `$setWindowFields` and the expressions of the same names share.

mod percentile_windows;
mod removable_state;
mod windows;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use crate::ValueSet;
use crate::Writer;
use crate::arithmetic::{Moments, Summation};
use crate::expression::{merge_fields, parse_named_arguments};
use crate::key_encoding::KeyBuffer;
use crate::path::follow_path;
use crate::percentile::{Percentiles, check_method};
use crate::required_fields::PathVisitor;
use crate::{
    ArrayWriter, CowValue, Document, Environment, Expression, KeyPattern, MemoryReservation, OwnedValue, Result, Scope,
    Value, measure_key_comparison,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Function {
    Sum,
    Average,
    /// Keeps the value that has this ordering relative to all others.
    Extreme(Ordering),
    First,
    Last,
    Push,
    AddToSet,
    MergeObjects,
    Deviation {
        is_sample: bool,
    },
    Percentile {
        is_median: bool,
    },
    /// Keeps `n` values from one end of an order.
    Select {
        order: Order,
        keeps_last: bool,
        returns_array: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    Arrival,
    Value,
    SortKey,
}

impl Function {
    pub fn from_operator(name: &str) -> Option<Self> {
        let select = |order, keeps_last| Self::Select { order, keeps_last, returns_array: name.ends_with('N') };
        Some(match name {
            "$sum" | "$count" => Self::Sum,
            "$avg" => Self::Average,
            "$min" => Self::Extreme(Ordering::Less),
            "$max" => Self::Extreme(Ordering::Greater),
            "$first" => Self::First,
            "$last" => Self::Last,
            "$push" => Self::Push,
            "$addToSet" => Self::AddToSet,
            "$mergeObjects" => Self::MergeObjects,
            "$stdDevPop" | "$stdDevSamp" => Self::Deviation { is_sample: name == "$stdDevSamp" },
            "$percentile" | "$median" => Self::Percentile { is_median: name == "$median" },
            "$firstN" | "$lastN" => select(Order::Arrival, name == "$lastN"),
            "$minN" | "$maxN" => select(Order::Value, name == "$maxN"),
            "$top" | "$topN" | "$bottom" | "$bottomN" => select(Order::SortKey, name.starts_with("$bottom")),
            _ => return None,
        })
    }
}

/// An accumulator with its arguments.
pub(crate) struct Accumulator<'a> {
    pub function: Function,
    input: Expression<'a>,
    /// `n`, or the `p` of `$percentile`.
    limit: Expression<'a>,
    sort: KeyPattern<'a>,
}

impl<'a> Accumulator<'a> {
    pub fn parse(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let Some(function) = Function::from_operator(name) else {
            fail!(15952, "accumulator '{name}' is unknown or not supported");
        };
        let (mut input, mut limit, mut sort) = (operand, Value::Int32(1), Document::EMPTY.into());
        match name {
            "$count" if operand == Document::EMPTY.into() => input = Value::Int32(1),
            "$count" => fail!(TypeMismatch, "$count takes no arguments, but got {operand}"),
            "$top" | "$bottom" => [input, sort] = parse_named_arguments(name, operand, ["output", "sortBy"], 2)?,
            "$topN" | "$bottomN" => {
                [input, sort, limit] = parse_named_arguments(name, operand, ["output", "sortBy", "n"], 3)?
            }
            "$median" | "$percentile" => {
                let method;
                [input, method, limit] = parse_named_arguments(name, operand, ["input", "method", "p"], 2)?;
                check_method(name, method)?;
                if limit.is_missing() != (name == "$median") {
                    fail!(FailedToParse, "$percentile needs the argument 'p', and $median cannot have it");
                }
            }
            _ if name.ends_with('N') => [input, limit] = parse_named_arguments(name, operand, ["input", "n"], 2)?,
            _ if operand.as_array().is_some() => fail!(40237, "The {name} accumulator is a unary operator"),
            _ => {}
        }
        let (input, limit) = (Expression::parse(input, scope)?, Expression::parse(limit, scope)?);
        Ok(Self { function, input, limit, sort: KeyPattern::parse_sort(sort.require_document("sortBy")?)? })
    }

    pub fn ignores_documents(&self) -> bool {
        self.input.is_constant() && self.sort.fields.is_empty()
    }

    /// See `Expression::visit_paths`.
    pub fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        Ok(self.input.visit_paths(visit, scope)? && self.sort.visit_paths(visit)?)
    }

    pub fn create_state<'s>(&self, group_key: Value<'_>, scope: &'s Scope<'s>) -> Result<AccumulatorState<'s>> {
        let limit = self.limit.evaluate(group_key.as_document().unwrap_or_default(), scope)?;
        AccumulatorState::new(self.function, limit.as_value(), scope)
    }

    /// Unlike `$sort`, it evaluates each path as an expression, which skips the elements that lack the field.
    fn build_sort_key(&self, document: Document<'_>, scope: &Scope<'_>) -> Result<KeyBuffer> {
        const NAMES: &[u8; KeyPattern::MAX_FIELD_COUNT] = b"abcdefghijklmnopqrstuvwxyzABCDEF";
        if self
            .sort
            .fields
            .iter()
            .all(|field| !field.path.contains(&b'.') || follow_path(document, field.path).1.is_none())
        {
            return self.sort.build_sort_key(document, scope);
        }
        let (mut values, mut sort, mut memory) =
            (Writer::default(), self.sort.clone(), scope.environment.create_reservation());
        for (field, name) in sort.fields.iter_mut().zip(NAMES.chunks(1)) {
            let expression = Expression::from_path(std::mem::replace(&mut field.path, name));
            let value = expression.evaluate(document, scope)?;
            memory.grow(value.as_value().get_payload_bytes())?;
            values.append(name, value.as_value());
        }
        sort.build_sort_key(values.into_value().as_document(), scope)
    }

    #[inline]
    pub fn add_document(&self, state: &mut AccumulatorState<'_>, document: Document<'_>) -> Result<()> {
        let scope = state.scope;
        scope.environment.charge_work(5)?;
        if let (Function::First, Partial::Single(Some(_))) = (self.function, &state.partial) {
            return Ok(());
        }
        let sort_key = (!self.sort.fields.is_empty()).then(|| self.build_sort_key(document, scope)).transpose()?;
        state.add_value(self.input.evaluate(document, scope)?.as_value(), sort_key)
    }
}

pub(crate) struct AccumulatorState<'s> {
    function: Function,
    partial: Partial<'s>,
    scope: &'s Scope<'s>,
    memory: MemoryReservation<'s>,
}

enum Partial<'s> {
    Sum(Summation),
    Single(Option<OwnedValue>),
    Array(ArrayWriter, ValueSet<'s>),
    Moments(Moments),
    Percentiles(Percentiles),
    /// The values by key and arrival number.
    Selection {
        values: BTreeMap<(KeyBuffer, u64), OwnedValue>,
        limit: usize,
        arrival_count: u64,
    },
}

impl<'s> AccumulatorState<'s> {
    pub fn new(function: Function, limit: Value<'_>, scope: &'s Scope<'s>) -> Result<Self> {
        let mut memory = scope.environment.create_reservation();
        scope.environment.charge_work(50)?;
        let partial = match function {
            Function::Sum | Function::Average => Partial::Sum(Summation::default()),
            Function::Extreme(_) | Function::First | Function::Last => Partial::Single(None),
            Function::Push | Function::AddToSet | Function::MergeObjects => {
                Partial::Array(ArrayWriter::default(), ValueSet::new(scope))
            }
            Function::Deviation { .. } => Partial::Moments(Moments::default()),
            Function::Percentile { is_median } => {
                memory.grow(4 * limit.get_payload_bytes())?;
                Partial::Percentiles(Percentiles::new((!is_median).then_some(limit), scope.environment)?)
            }
            Function::Select { .. } => match limit.to_exact_integer() {
                Some(limit @ 1..) => {
                    Partial::Selection { values: BTreeMap::new(), limit: limit as usize, arrival_count: 0 }
                }
                _ => fail!(5787908, "'n' must be a positive integer, but is {limit}"),
            },
        };
        // A B-tree allocates a whole node for its first entry.
        let has_tree = matches!(function, Function::AddToSet | Function::Select { .. });
        memory.grow(size_of::<Self>() + if has_tree { 1024 } else { 0 })?;
        Ok(Self { function, partial, scope, memory })
    }

    pub fn add_value(&mut self, value: Value<'_>, sort_key: Option<KeyBuffer>) -> Result<()> {
        let scope = self.scope;
        scope.environment.charge_work(if matches!(value, Value::Decimal(_)) {
            1000
        } else {
            15 + value.get_payload_bytes() / 8
        })?;
        match (&mut self.partial, self.function) {
            (Partial::Sum(sum), _) => sum.add_value(value),
            (_, Function::Extreme(_) | Function::MergeObjects | Function::Select { order: Order::Value, .. })
                if value.is_nullish() => {}
            (Partial::Single(Some(kept)), Function::Extreme(ordering))
                if scope.compare_values(value, kept.as_value())? != ordering => {}
            (Partial::Single(Some(_)), Function::First) => {}
            (Partial::Single(kept), _) => {
                self.memory.grow(value.get_payload_bytes())?;
                let replaced = kept.replace(value.to_owned_value());
                self.memory.shrink(replaced.map_or(0, |replaced| replaced.as_value().get_payload_bytes()));
            }
            (_, Function::MergeObjects) if value.as_document().is_none() => {
                fail!(40400, "$mergeObjects needs objects, but got {value}")
            }
            (Partial::Array(array, set), function) => {
                if !value.is_missing() && (function != Function::AddToSet || set.insert(value)?) {
                    self.memory.grow(24 + value.get_payload_bytes())?;
                    array.push(value);
                }
            }
            (Partial::Percentiles(percentiles), _) => {
                self.memory.grow(size_of::<f64>())?;
                percentiles.add_value(value);
            }
            (Partial::Moments(moments), _) => {
                if let Some(mean) = value.to_f64() {
                    moments.add_moments(&Moments { count: 1.0, mean, squared_deviations: 0.0 });
                }
            }
            (Partial::Selection { values, limit, arrival_count }, function) => {
                let key = match function {
                    Function::Select { order: Order::Value, .. } => scope.encode_key(value)?,
                    _ => sort_key.unwrap_or_default(),
                };
                let measure_entry = |key: &KeyBuffer, value: Value<'_>| 176 + key.len() + value.get_payload_bytes();
                scope.environment.charge_work(8 * measure_key_comparison(&key))?;
                self.memory.grow(measure_entry(&key, value))?;
                *arrival_count += 1;
                values.insert((key, *arrival_count), value.to_owned_value());
                if values.len() > *limit
                    && let keeps_last = matches!(function, Function::Select { keeps_last: true, .. })
                    && let Some(((key, _), evicted)) = if keeps_last { values.pop_first() } else { values.pop_last() }
                {
                    self.memory.shrink(measure_entry(&key, evicted.as_value()));
                }
            }
        }
        Ok(())
    }

    pub fn get_result(&self) -> Result<OwnedValue> {
        let environment = self.scope.environment;
        match &self.partial {
            Partial::Single(Some(kept)) => environment.prepare_copy(kept.get_heap_bytes())?,
            Partial::Array(array, _) => environment.prepare_copy(array.get_size_bytes())?,
            Partial::Sum(sum) if sum.has_decimal() => environment.charge_work(3000)?,
            _ => {}
        }
        let result = match (&self.partial, self.function) {
            (Partial::Sum(sum), Function::Sum) => sum.get_total().into(),
            (Partial::Sum(sum), _) => sum.get_mean().into(),
            (Partial::Single(kept), _) => kept.clone().unwrap_or(CowValue::NULL),
            (Partial::Array(documents, _), Function::MergeObjects) => {
                let documents = documents.iter_values().filter_map(Value::as_document);
                merge_fields(documents.flat_map(Document::iter).map(Ok), self.scope)?
            }
            (Partial::Array(array, _), _) => array.clone().into_value(),
            (Partial::Moments(Moments { count, squared_deviations, .. }), function) => {
                let divisor = count - f64::from(function == Function::Deviation { is_sample: true });
                if divisor > 0.0 { (squared_deviations / divisor).sqrt().into() } else { CowValue::NULL }
            }
            (Partial::Percentiles(percentiles), _) => percentiles.compute_result(environment)?,
            (Partial::Selection { values, .. }, function) => {
                build_selection(function, values.values().map(CowValue::as_value), environment)?
            }
        };
        finish_result(result, environment)
    }
}

/// `values` are the selected ones, in ascending order.
fn build_selection<'v>(
    function: Function,
    mut values: impl DoubleEndedIterator<Item = Value<'v>>,
    environment: &Environment<'_>,
) -> Result<OwnedValue> {
    match function {
        Function::Select { returns_array: false, .. } => {
            environment.convert_to_owned(values.next().unwrap_or(Value::Null).into())
        }
        Function::Select { order: Order::Value, keeps_last: true, .. } => environment.build_array(values.rev()),
        _ => environment.build_array(values),
    }
}

fn finish_result(result: OwnedValue, environment: &Environment<'_>) -> Result<OwnedValue> {
    environment.check_computed_value(result.as_value())?;
    Ok(if result.as_value().is_missing() { CowValue::NULL } else { result })
}
