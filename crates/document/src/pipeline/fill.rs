//! `$fill`, which is a window stage for its methods and then a transform for its values, and the window functions
//! `$locf` and `$linearFill`.

use bytes::Bytes;

use super::parser::parse_path_list;
use super::window::{WindowFields, WindowFunction};
use super::{Stage, Transform, finish_document};
use crate::arithmetic::Arithmetic;
use crate::expression::parse_named_arguments;
use crate::path::{follow_path, get_nested_field, set_nested_field, validate_field_path};
use crate::{CowValue, Document, Expression, KeyPattern, OwnedValue, Result, Scope, Value, to_text};

/// Paths with the values that replace null or a missing field.
pub(super) type Defaults<'a> = Vec<(&'a [u8], Expression<'a>)>;

pub(super) fn parse_fill<'a>(
    operand: Value<'a>,
    scope: &Scope<'_>,
) -> Result<impl Iterator<Item = Stage<'a>> + use<'a>> {
    let [output, sort, partition_key, partition_paths] =
        parse_named_arguments("$fill", operand, ["output", "sortBy", "partitionBy", "partitionByFields"], 1)?;
    let sort = KeyPattern::parse_sort(sort.replace_missing(Document::EMPTY.into()).require_document("sortBy")?)?;
    let partition_key = match (partition_key, partition_paths) {
        (_, Value::Missing) => Expression::parse(partition_key, scope)?,
        (Value::Missing, _) => Expression::from_paths(parse_path_list(partition_paths, "partitionByFields", scope)?),
        _ => fail!(6050204, "$fill cannot have both 'partitionBy' and 'partitionByFields'"),
    };
    let (mut fields, mut defaults) = (Vec::new(), Vec::new());
    for (path, specification) in output.require_document("output")?.iter() {
        validate_field_path(path)?;
        scope.environment.charge_syntax_node()?;
        match specification.as_document().and_then(Document::get_only_field) {
            Some(("value", value)) => defaults.push((path, Expression::parse(value, scope)?)),
            Some(("method", Value::String(b"locf"))) => {
                fields.push((path, WindowFunction::LastValue(Expression::from_path(path))))
            }
            Some(("method", Value::String(b"linear"))) => {
                fields.push((path, WindowFunction::create_interpolation(Expression::from_path(path), &sort)?))
            }
            _ => fail!(
                6050202,
                "'{}' of $fill does not support {specification}; it needs a 'value' or the 'method' locf or linear",
                to_text(path)
            ),
        }
    }
    let window = (!fields.is_empty()).then(|| Stage::Window(Box::new(WindowFields::new(partition_key, sort, fields))));
    Ok(window.into_iter().chain((!defaults.is_empty()).then_some(Stage::Transform(Transform::Fill(defaults)))))
}

pub(super) fn apply_defaults(defaults: &Defaults<'_>, input: &Bytes, scope: &Scope<'_>) -> Result<Bytes> {
    let (mut output, mut memory) = (input.clone(), scope.environment.create_reservation());
    for (path, default) in defaults {
        scope.environment.charge_work(20 + input.len() / 32)?;
        match follow_path(Document::new(input), path) {
            (_, Some(_)) => {
                fail!(NotImplemented, "'{}' of $fill leads through an array, which is not supported", to_text(path))
            }
            (value, None) if value.is_nullish() => {
                let value = default.evaluate(Document::new(input), scope)?;
                memory.resize(input.len() + output.len())?;
                scope.environment.prepare_copy(2 * (output.len() + value.as_value().get_payload_bytes()))?;
                output = finish_document(set_nested_field(Document::new(&output), path, value.as_value()), scope)?;
            }
            _ => {}
        }
    }
    Ok(output)
}

pub(super) fn carry_last_values(
    input: &Expression<'_>,
    documents: &[Document<'_>],
    scope: &Scope<'_>,
    emit_value: &mut dyn FnMut(OwnedValue) -> Result<()>,
) -> Result<()> {
    let mut last_value = CowValue::NULL;
    for &document in documents {
        let value = input.evaluate(document, scope)?;
        if !value.as_value().is_nullish() {
            last_value = value;
        }
        emit_value(scope.environment.convert_to_owned(last_value.as_value().into())?)?;
    }
    Ok(())
}

/// Replaces each null between two numbers by interpolating over the field at `sort_path`.
pub(super) fn interpolate_values(
    input: &Expression<'_>,
    sort_path: &[u8],
    documents: &[Document<'_>],
    scope: &Scope<'_>,
    emit_value: &mut dyn FnMut(OwnedValue) -> Result<()>,
) -> Result<()> {
    let get_position = |index: usize| match get_nested_field(documents[index], sort_path) {
        Value::Date(time_ms) => Ok(Value::Int64(time_ms)),
        value if value.is_number() => Ok(value),
        value => {
            fail!(TypeMismatch, "a linear fill needs numbers or dates in '{}', but found {value}", to_text(sort_path))
        }
    };
    // The latest number, with the index of its document.
    let mut previous: Option<(usize, CowValue<'_>)> = None;
    for (index, &document) in documents.iter().enumerate() {
        scope.environment.charge_work(100 + document.as_bytes().len() / 8)?;
        let (position, number) = (get_position(index)?, input.evaluate(document, scope)?);
        if index > 0 && scope.compare_values(position, get_position(index - 1)?)?.is_eq() {
            fail!(6050106, "a linear fill needs distinct values in '{}', but {position} repeats", to_text(sort_path));
        }
        match number.as_value() {
            value if value.is_nullish() => continue,
            value if !value.is_number() => fail!(TypeMismatch, "a linear fill needs numbers, but found {value}"),
            _ => {}
        }
        for gap_index in previous.as_ref().map_or(0, |previous| previous.0 + 1)..index {
            scope.environment.charge_work(500)?;
            let Some((start_index, start)) = &previous else {
                emit_value(CowValue::NULL)?;
                continue;
            };
            let (start, start_position) = (start.as_value(), get_position(*start_index)?);
            let rise = Arithmetic::Subtract.apply(number.as_value(), start);
            let slope = Arithmetic::Divide.apply(rise, Arithmetic::Subtract.apply(position, start_position));
            let distance = Arithmetic::Subtract.apply(get_position(gap_index)?, start_position);
            emit_value(Arithmetic::Add.apply(start, Arithmetic::Multiply.apply(distance, slope)).into())?;
        }
        emit_value(number.as_value().to_owned_value())?;
        previous = Some((index, number));
    }
    (previous.map_or(0, |previous| previous.0 + 1)..documents.len()).try_for_each(|_| emit_value(CowValue::NULL))
}
