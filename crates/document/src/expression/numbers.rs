//! Arithmetic, comparison and boolean operators.

use std::cmp::Ordering;

use dec::{Decimal128, Rounding};

use super::arrays::iter_slice;
use super::decimal_functions::apply_decimal_function;
use super::operator::{BINARY, Call, Operator, Signature, UNARY, VARIADIC, propagate_null};
use crate::accumulator::{AccumulatorState, Function};
use crate::arithmetic::{Arithmetic, Summation};
use crate::percentile::check_method;
use crate::{CowValue, Element, OwnedValue, Result, Value, decimal};

const TYPE_MISMATCH: i32 = 14;
const NOT_A_NUMBER: i32 = 28765;
const OUTSIDE_DOMAIN: i32 = 50989;

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$ne", BINARY, |call| Ok(call.scope.compare_values(call.get(0), call.get(1))?.is_ne().into())),
    Operator::new("$cmp", BINARY, |call| Ok((call.scope.compare_values(call.get(0), call.get(1))? as i32).into())),
    Operator::new("$not", UNARY, |call| Ok((!call.get(0).is_truthy()).into())),
    Operator::new("$add", Signature::UntilNull, add_values),
    Operator::new("$subtract", BINARY, subtract_values),
    Operator::new("$multiply", Signature::UntilNull, multiply_numbers),
    Operator::new("$divide", BINARY, |call| divide_numbers(call, Arithmetic::Divide, TYPE_MISMATCH, 2)),
    Operator::new("$mod", BINARY, |call| {
        divide_numbers(call, Arithmetic::Remainder, 16611, if has_decimal(call) { 5733415 } else { 16610 })
    }),
    Operator::new("$abs", UNARY, compute_absolute_value),
    Operator::new("$ceil", UNARY, |call| round_number(call, Rounding::Ceiling, NOT_A_NUMBER)),
    Operator::new("$floor", UNARY, |call| round_number(call, Rounding::Floor, NOT_A_NUMBER)),
    Operator::new("$round", Signature::Positional(1, 2), |call| round_number(call, Rounding::HalfEven, 51081)),
    Operator::new("$trunc", Signature::Positional(1, 2), |call| round_number(call, Rounding::Down, 51081)),
    Operator::new("$pow", BINARY, compute_power),
    Operator::new("$log", BINARY, compute_logarithm),
    Operator::new("$sqrt", UNARY, |call| apply_function(call, f64::sqrt, |number| number >= 0.0, 28714)),
    Operator::new("$ln", UNARY, |call| apply_function(call, f64::ln, |number| number > 0.0, 28766)),
    Operator::new("$log10", UNARY, |call| apply_function(call, f64::log10, |number| number > 0.0, 28761)),
    Operator::new("$exp", UNARY, |call| apply_total_function(call, f64::exp)),
    Operator::new("$sin", UNARY, |call| apply_function(call, f64::sin, f64::is_finite, OUTSIDE_DOMAIN)),
    Operator::new("$cos", UNARY, |call| apply_function(call, f64::cos, f64::is_finite, OUTSIDE_DOMAIN)),
    Operator::new("$tan", UNARY, |call| apply_function(call, f64::tan, f64::is_finite, OUTSIDE_DOMAIN)),
    Operator::new("$asin", UNARY, |call| apply_function(call, f64::asin, |number| number.abs() <= 1.0, OUTSIDE_DOMAIN)),
    Operator::new("$acos", UNARY, |call| apply_function(call, f64::acos, |number| number.abs() <= 1.0, OUTSIDE_DOMAIN)),
    Operator::new("$atan", UNARY, |call| apply_total_function(call, f64::atan)),
    Operator::new("$atan2", BINARY, |call| {
        propagate_null!(call, [0, 1]);
        let angle = get_double(call, 0, 51044)?.atan2(get_double(call, 1, 51045)?);
        if has_decimal(call) { apply_decimal_function(call) } else { Ok(angle.into()) }
    }),
    Operator::new("$degreesToRadians", UNARY, |call| apply_total_function(call, f64::to_radians)),
    Operator::new("$radiansToDegrees", UNARY, |call| apply_total_function(call, f64::to_degrees)),
    Operator::new("$rand", Signature::Named(&[], 0), |call| {
        Ok(((call.scope.environment.generate_random() >> 11) as f64 / (1u64 << 53) as f64).into())
    }),
    Operator::new("$bitAnd", Signature::UntilNull, |call| combine_bits(call, -1, |left, right| left & right)),
    Operator::new("$bitOr", Signature::UntilNull, |call| combine_bits(call, 0, |left, right| left | right)),
    Operator::new("$bitXor", Signature::UntilNull, |call| combine_bits(call, 0, |left, right| left ^ right)),
    Operator::new("$bitNot", UNARY, |call| combine_bits(call, -1, |left, right| left ^ right)),
    Operator::new("$median", Signature::Named(&["input", "method"], 2), compute_percentiles),
    Operator::new("$percentile", Signature::Named(&["input", "method", "p"], 3), compute_percentiles),
    Operator::new("$sum", VARIADIC, |call| Ok(sum_operands(call)?.get_total().into())),
    Operator::new("$avg", VARIADIC, |call| Ok(sum_operands(call)?.get_mean().into())),
    Operator::new("$min", VARIADIC, accumulate_operands),
    Operator::new("$max", VARIADIC, accumulate_operands),
    Operator::new("$stdDevPop", VARIADIC, accumulate_operands),
    Operator::new("$stdDevSamp", VARIADIC, accumulate_operands),
];

/// Applies the accumulator of the operator's name to the operands, or to the elements of the only operand.
pub(super) fn accumulate_operands(call: &Call<'_>) -> Result<OwnedValue> {
    match call.values.len() {
        1 => accumulate_values(call, call.get(0).iter_flattened(), Value::Missing),
        _ => accumulate_values(call, call.iter_values(), Value::Missing),
    }
}

/// `$sum` and `$avg` of a `$slice`, without building that array, as a moving sum or average would for each element. They have the
/// operands of `$slice`, and so its name in their errors.
static SLICE_ACCUMULATORS: [Operator; 2] = [
    Operator::new("$slice", Signature::ArrayAccess(2, 3), |call| Ok(sum_slice(call)?.get_total().into())),
    Operator::new("$slice", Signature::ArrayAccess(2, 3), |call| Ok(sum_slice(call)?.get_mean().into())),
];

/// Returns an operator that equals `outer` applied to the result of `inner`, and takes the operands of `inner`.
pub(super) fn fuse_operators(outer: &Operator, inner: &Operator) -> Option<&'static Operator> {
    let is_fused = SLICE_ACCUMULATORS.iter().any(|fused| std::ptr::eq(fused, inner));
    match (outer.name, inner.name, is_fused) {
        ("$sum", "$slice", false) => Some(&SLICE_ACCUMULATORS[0]),
        ("$avg", "$slice", false) => Some(&SLICE_ACCUMULATORS[1]),
        _ => None,
    }
}

fn sum_slice(call: &Call<'_>) -> Result<Summation> {
    iter_slice(call)?.map_or(Ok(Summation::default()), |elements| sum_values(call, elements.map(Element::get_value)))
}

/// Like `accumulate_operands`, but faster for the short arrays that the body of a loop often sums.
fn sum_operands(call: &Call<'_>) -> Result<Summation> {
    match (call.values.len(), call.get(0)) {
        (1, Value::Array(array)) => sum_values(call, array.iter_values()),
        _ => sum_values(call, call.iter_values()),
    }
}

#[inline(always)]
fn sum_values<'v>(call: &Call<'_>, values: impl Iterator<Item = Value<'v>>) -> Result<Summation> {
    let (environment, mut sum) = (call.scope.environment, Summation::default());
    for value in values {
        sum.add_value(value);
        environment.charge_work(if matches!(value, Value::Decimal(_)) { 1000 } else { 10 })?;
    }
    environment.charge_work(if sum.has_decimal() { 3000 } else { 0 }).map(|()| sum)
}

pub(super) fn accumulate_values<'v>(
    call: &Call<'_>,
    mut values: impl Iterator<Item = Value<'v>>,
    limit: Value<'_>,
) -> Result<OwnedValue> {
    let Some(function) = Function::from_operator(call.name) else {
        fail!(InternalError, "{} is not an accumulator", call.name)
    };
    let mut state = AccumulatorState::new(function, limit, call.scope)?;
    values.try_for_each(|value| state.add_value(value, None))?;
    state.get_result()
}

fn compute_percentiles(call: &Call<'_>) -> Result<OwnedValue> {
    check_method(call.name, call.get(1))?;
    accumulate_values(call, call.get(0).iter_flattened(), call.get(2))
}

fn combine_bits(call: &Call<'_>, initial_bits: i64, combine: fn(i64, i64) -> i64) -> Result<OwnedValue> {
    let get_bits = |index| {
        call.get(index).as_integer().ok_or_else(|| call.build_operand_error(index, TYPE_MISMATCH, "an int or a long"))
    };
    let Some(operands) = call.collect_until_null(get_bits)? else { return Ok(CowValue::NULL) };
    Ok(narrow_result(call, operands.into_iter().fold(initial_bits, combine).into()).into())
}

fn add_values(call: &Call<'_>) -> Result<OwnedValue> {
    let mut total = Value::Int32(0);
    for (index, value) in call.iter_values().enumerate() {
        total = match (total, value) {
            _ if value.is_nullish() => Value::Null,
            (Value::Date(_), Value::Date(_)) => fail!(16612, "only one date allowed in an $add expression"),
            (_, Value::Date(time_ms)) => shift_date(time_ms, Arithmetic::Add, total)?,
            (Value::Date(time_ms), _) => shift_date(time_ms, Arithmetic::Add, call.get_number(index, TYPE_MISMATCH)?)?,
            _ => Arithmetic::Add.apply(total, call.get_number(index, TYPE_MISMATCH)?),
        };
    }
    Ok(narrow_result(call, total).into())
}

/// The result of ints is an int if it fits, even if an intermediate result did not.
fn narrow_result(call: &Call<'_>, result: Value<'static>) -> Value<'static> {
    match result {
        Value::Int64(number) if call.iter_values().all(|value| matches!(value, Value::Int32(_))) => {
            Value::from_integer(number)
        }
        _ => result,
    }
}

fn shift_date(time_ms: i64, arithmetic: Arithmetic, offset: Value<'_>) -> Result<Value<'static>> {
    let offset_ms = match offset {
        Value::Double(number) => Value::Double(number.round()),
        Value::Decimal(_) => decimal::to_value(round_decimal(decimal::from_number(offset), 0, Rounding::HalfEven)),
        _ => offset,
    };
    match offset_ms.to_truncated_integer().map(|offset_ms| arithmetic.apply(time_ms.into(), offset_ms.into())) {
        Some(Value::Int64(time_ms)) => Ok(Value::Date(time_ms)),
        _ => fail!(Overflow, "shifting the date {time_ms} by {offset} ms overflows"),
    }
}

fn subtract_values(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0, 1]);
    Ok(CowValue::Borrowed(match (call.get(0), call.get(1)) {
        (Value::Date(left), Value::Date(right)) => Value::Int64(left.wrapping_sub(right)),
        (Value::Date(time_ms), _) => shift_date(time_ms, Arithmetic::Subtract, call.get_number(1, TYPE_MISMATCH)?)?,
        _ => Arithmetic::Subtract.apply(call.get_number(0, TYPE_MISMATCH)?, call.get_number(1, TYPE_MISMATCH)?),
    }))
}

fn multiply_numbers(call: &Call<'_>) -> Result<OwnedValue> {
    let has_double = call.iter_values().any(|value| matches!(value, Value::Double(_)));
    let mut product = if has_double && !has_decimal(call) { Value::Double(1.0) } else { Value::Int32(1) };
    for index in 0..call.values.len() {
        propagate_null!(call, [index]);
        product = Arithmetic::Multiply.apply(product, call.get_number(index, TYPE_MISMATCH)?);
    }
    Ok(narrow_result(call, product).into())
}

fn has_decimal(call: &Call<'_>) -> bool {
    call.iter_values().any(|value| matches!(value, Value::Decimal(_)))
}

fn divide_numbers(call: &Call<'_>, arithmetic: Arithmetic, type_code: i32, zero_code: i32) -> Result<OwnedValue> {
    propagate_null!(call, [0, 1]);
    let (dividend, mut divisor) = (call.get_number(0, type_code)?, call.get_number(1, type_code)?);
    call.check_operand(divisor.is_truthy(), 1, zero_code, "nonzero")?;
    // The remainder of an integer is an integer unless the divisor has a fraction.
    if let (Some(_), Value::Double(_)) = (dividend.as_integer(), divisor) {
        divisor = divisor.to_exact_integer().and_then(|integer| integer.try_into().ok()).map_or(divisor, Value::Int32);
    }
    let result = arithmetic.apply(dividend, divisor);
    let is_finite = |number: Value<'_>| decimal::from_number(number).is_finite();
    if matches!(result, Value::Decimal(_)) && result.is_nan() && is_finite(dividend) && is_finite(divisor) {
        fail!(NotImplemented, "{} does not support decimals whose quotient has more than 34 digits", call.name);
    }
    Ok(result.into())
}

fn compute_absolute_value(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    Ok(CowValue::Borrowed(match call.get_number(0, NOT_A_NUMBER)? {
        Value::Int32(number) => Value::from_integer(i64::from(number).abs()),
        Value::Int64(i64::MIN) => fail!(28680, "the absolute value of {} overflows", i64::MIN),
        Value::Int64(number) => Value::Int64(number.abs()),
        Value::Double(number) => Value::Double(number.abs()),
        Value::Decimal(bytes) if Value::Decimal(bytes).is_nan() => {
            Value::Decimal((u128::from_le_bytes(bytes) & (u128::MAX >> 1)).to_le_bytes())
        }
        number => decimal::to_value(decimal::create_context().abs(decimal::from_number(number))),
    }))
}

/// Rounds to `places` decimal places. A number with too many digits for that is already rounded.
fn round_decimal(number: Decimal128, places: i64, rounding: Rounding) -> Decimal128 {
    let mut context = decimal::create_context();
    context.set_rounding(rounding);
    let quantum = context.scaleb(Decimal128::ONE, Decimal128::from(-places));
    Some(context.quantize(number, quantum)).filter(|rounded| !rounded.is_nan()).unwrap_or(number)
}

fn round_number(call: &Call<'_>, rounding: Rounding, type_code: i32) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let number = call.get_number(0, type_code)?;
    propagate_null!(call, [1]);
    let places =
        call.get_optional(1).map_or(Ok(0), |_| call.get_number(1, 16004).and_then(|_| call.get_integer(1, 51082)))?;
    call.check_operand((-20..=100).contains(&places), 1, 51083, "between -20 and 100")?;
    // Rounding a double to decimal places goes through its exact decimal expansion.
    call.scope.environment.charge_work(if places == 0 { 0 } else { 1000 })?;
    let round = |number| decimal::to_value(round_decimal(number, places, rounding));
    Ok(CowValue::Borrowed(match (number, rounding) {
        (Value::Int32(_) | Value::Int64(_), _) if places >= 0 => return Ok(number.to_owned_value()),
        (Value::Double(number), _) if number.is_nan() => number.into(),
        (Value::Double(number), Rounding::Ceiling) => number.ceil().into(),
        (Value::Double(number), Rounding::Floor) => number.floor().into(),
        (Value::Double(number), Rounding::Down) if places == 0 => number.trunc().into(),
        (Value::Double(number), Rounding::HalfEven) if places == 0 => number.round_ties_even().into(),
        // Formatting rounds the exact binary value, with ties to even.
        (Value::Double(number), Rounding::HalfEven) if places > 0 => {
            format!("{number:.0$}", places as usize).parse().unwrap_or(number).into()
        }
        (Value::Double(number), _) => round(decimal::from_exact_double(number)).to_f64().unwrap_or(number).into(),
        (Value::Decimal(_), _) => round(decimal::from_number(number)),
        _ => match (round(decimal::from_number(number)).to_exact_integer(), number) {
            (Some(rounded), Value::Int32(_)) => Value::from_integer(rounded),
            (Some(rounded), _) => Value::Int64(rounded),
            (None, _) => fail!(51080, "rounding {number} to {places} places overflows"),
        },
    }))
}

/// Returns the operand for checking the domain. A decimal stays on its side of 0 and of 1, and stays finite.
fn get_double(call: &Call<'_>, index: usize, type_code: i32) -> Result<f64> {
    let value = call.get_number(index, type_code)?;
    let number = value.to_f64().unwrap_or(f64::NAN);
    if !matches!(value, Value::Decimal(_)) || !decimal::from_number(value).is_finite() {
        return Ok(number);
    }
    Ok(match call.scope.compare_values(value, number.into())? {
        Ordering::Less if number <= 0.0 || number == 1.0 || number.is_infinite() => number.next_down(),
        Ordering::Greater if number >= 0.0 || number == -1.0 || number.is_infinite() => number.next_up(),
        _ => number,
    }
    .clamp(f64::MIN, f64::MAX))
}

fn apply_total_function(call: &Call<'_>, function: fn(f64) -> f64) -> Result<OwnedValue> {
    apply_function(call, function, |_| true, OUTSIDE_DOMAIN)
}

fn apply_function(
    call: &Call<'_>,
    function: fn(f64) -> f64,
    is_in_domain: fn(f64) -> bool,
    domain_code: i32,
) -> Result<OwnedValue> {
    propagate_null!(call, [0]);
    let number = get_double(call, 0, NOT_A_NUMBER)?;
    call.check_operand(number.is_nan() || is_in_domain(number), 0, domain_code, "in the function's domain")?;
    if has_decimal(call) { apply_decimal_function(call) } else { Ok(function(number).into()) }
}

fn compute_logarithm(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0, 1]);
    let (number, base) = (get_double(call, 0, 28756)?, get_double(call, 1, 28757)?);
    call.check_operand(number > 0.0 || number.is_nan(), 0, 28758, "positive")?;
    call.check_operand((base > 0.0 && base != 1.0) || base.is_nan(), 1, 28759, "positive and not 1")?;
    if has_decimal(call) { apply_decimal_function(call) } else { Ok((number.ln() / base.ln()).into()) }
}

fn compute_power(call: &Call<'_>) -> Result<OwnedValue> {
    propagate_null!(call, [0, 1]);
    let (base, exponent) = (get_double(call, 0, 28762)?, get_double(call, 1, 28763)?);
    call.check_operand(!(base == 0.0 && exponent < 0.0), 1, 28764, "non-negative for a base of 0")?;
    if has_decimal(call) {
        return apply_decimal_function(call);
    }
    let exact_power = match (call.get(0).as_integer(), call.get(1).as_integer()) {
        (Some(base @ (1 | -1)), Some(exponent)) => Some(if exponent % 2 == 0 { 1 } else { base }),
        (Some(0), Some(1..)) => Some(0),
        (Some(base), Some(exponent)) => u32::try_from(exponent).ok().and_then(|exponent| base.checked_pow(exponent)),
        _ => None,
    };
    Ok(CowValue::Borrowed(match (exact_power, call.get(0), call.get(1)) {
        (Some(power), Value::Int32(_), Value::Int32(_)) => Value::from_integer(power),
        (Some(power), ..) => Value::Int64(power),
        (None, ..) => Value::Double(base.powf(exponent)),
    }))
}
