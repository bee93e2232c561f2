//! Decimal128: decodes BSON's binary integer encoding, and converts to and from the `dec` crate for arithmetic.

use std::cmp::Ordering;

use dec::{Context, Decimal128};

use crate::Value;

/// The absolute value of a finite decimal: `coefficient * 10^exponent`.
#[derive(Clone, Copy)]
pub(crate) struct Magnitude {
    pub coefficient: u128,
    pub exponent: i32,
}

const DIGIT_COUNT: u32 = 34;
const EXPONENT_BIAS: i32 = 6176;
/// The largest that both `u64` and `f64` represent exactly.
const MAX_EXACT_POWER_OF_TEN: i32 = 19;

impl Magnitude {
    /// Returns `None` for NaN and the infinities.
    pub fn decode(bytes: [u8; 16]) -> Option<Self> {
        let bits = u128::from_le_bytes(bytes);
        if (bits >> 123) & 0xF == 0xF {
            return None;
        }
        let coefficient = bits & ((1 << 113) - 1);
        // IEEE 754 reads a coefficient of more than 34 digits as zero.
        let is_canonical = (bits >> 125) & 3 != 3 && coefficient < 10u128.pow(DIGIT_COUNT);
        let exponent = ((bits >> 113) & 0x3FFF) as i32 - EXPONENT_BIAS;
        Some(Self { coefficient: if is_canonical { coefficient } else { 0 }, exponent })
    }

    /// The inverse of `decode`.
    pub fn encode(self, is_negative: bool) -> [u8; 16] {
        ((u128::from(is_negative) << 127) | (((self.exponent + EXPONENT_BIAS) as u128) << 113) | self.coefficient)
            .to_le_bytes()
    }

    /// Rounds a double to 34 digits. Returns `None` for NaN and the infinities.
    pub fn from_f64(number: f64) -> Option<Self> {
        let text = format!("{:.33e}", number.abs());
        let (digits, exponent) = text.split_once('e')?;
        Some(Self { coefficient: digits.replace('.', "").parse().ok()?, exponent: exponent.parse::<i32>().ok()? - 33 })
    }

    /// Returns the nearest double and how this compares with it, if the coefficient and the power of ten are exact
    /// doubles, as for most amounts. Unless the two are equal, they then differ within their first 33 digits.
    pub fn divide_to_f64(self) -> Option<(f64, Ordering)> {
        if self.coefficient >= 1 << f64::MANTISSA_DIGITS || !(-MAX_EXACT_POWER_OF_TEN..=0).contains(&self.exponent) {
            return None;
        }
        let (dividend, divisor) = (self.coefficient as u64 as f64, 10u64.pow(self.exponent.unsigned_abs()) as f64);
        let nearest = dividend / divisor;
        // A fused multiply-add rounds only once, so it keeps the sign of the remainder.
        Some((nearest, (-nearest).mul_add(divisor, dividend).partial_cmp(&0.0)?))
    }

    /// Returns the integer part, if it fits, and whether there is a fraction.
    pub fn split_integer(self) -> Option<(u64, bool)> {
        let scale = 10u128.checked_pow(self.exponent.unsigned_abs());
        let (integer, fraction) = match scale {
            _ if self.coefficient == 0 => (0, 0),
            _ if self.exponent >= 0 => (self.coefficient.checked_mul(scale?)?, 0),
            Some(scale) => (self.coefficient / scale, self.coefficient % scale),
            None => (0, self.coefficient),
        };
        Some((integer.try_into().ok()?, fraction != 0))
    }

    /// Returns a biased exponent and a 34-digit coefficient, which order like the magnitudes.
    pub fn normalize(self) -> (u16, u128) {
        let Some(logarithm) = self.coefficient.checked_ilog10() else { return (0, 0) };
        let exponent = self.exponent + EXPONENT_BIAS + logarithm as i32;
        (exponent as u16, self.coefficient * 10u128.pow(DIGIT_COUNT - 1 - logarithm))
    }
}

pub(crate) fn is_negative(bytes: [u8; 16]) -> bool {
    bytes[15] & 0x80 != 0
}

/// Returns the integer part, if it fits, and whether there is a fraction.
pub(crate) fn to_integer(bytes: [u8; 16]) -> Option<(i64, bool)> {
    let (magnitude, has_fraction) = Magnitude::decode(bytes)?.split_integer()?;
    let integer = if is_negative(bytes) { -i128::from(magnitude) } else { magnitude.into() };
    Some((integer.try_into().ok()?, has_fraction))
}

pub(crate) fn format_decimal(bytes: [u8; 16]) -> String {
    let value = Value::Decimal(bytes);
    if value.is_nan() { "NaN".to_owned() } else { from_number(value).to_string() }
}

fn format_scientific(bytes: [u8; 16]) -> String {
    let sign = if is_negative(bytes) { "-" } else { "" };
    match Magnitude::decode(bytes) {
        Some(Magnitude { coefficient, exponent }) => format!("{sign}{coefficient}E{exponent}"),
        None if Value::Decimal(bytes).is_nan() => format!("{sign}NaN"),
        None => format!("{sign}Infinity"),
    }
}

pub(crate) fn to_f64(bytes: [u8; 16]) -> f64 {
    match Magnitude::decode(bytes).and_then(Magnitude::divide_to_f64) {
        Some((nearest, _)) if is_negative(bytes) => -nearest,
        Some((nearest, _)) => nearest,
        None => format_scientific(bytes).parse().unwrap_or(f64::NAN),
    }
}

pub(crate) fn create_context() -> Context<Decimal128> {
    Context::default()
}

pub(crate) fn parse_decimal(text: &str) -> Option<Decimal128> {
    create_context().parse(text).ok()
}

/// Like `parse_decimal`, but rejects overflow, underflow, signaling NaNs and NaNs with a payload.
pub(crate) fn parse_representable_decimal(text: &str) -> Option<Decimal128> {
    let mut context = create_context();
    let number = context.parse(text).ok()?;
    let is_plain = !number.is_nan() || text.trim_start_matches(['+', '-']).eq_ignore_ascii_case("nan");
    (is_plain && !context.status().overflow() && !context.status().underflow()).then_some(number)
}

/// Converts a number of any type. Like MongoDB, it gives a double 15 significant digits.
pub(crate) fn from_number(value: Value<'_>) -> Decimal128 {
    match value {
        Value::Decimal(bytes) => parse_decimal(&format_scientific(bytes)),
        Value::Double(number) if number.is_nan() && number.is_sign_negative() => parse_decimal("-NaN"),
        Value::Double(number) if number == 0.0 || !number.is_finite() => parse_decimal(&number.to_string()),
        Value::Double(number) => parse_decimal(&format!("{number:.14e}")),
        _ => value.as_integer().map(Decimal128::from),
    }
    .unwrap_or(Decimal128::NAN)
}

pub(crate) fn is_signaling_nan(value: Value<'_>) -> bool {
    matches!(value, Value::Decimal(bytes) if bytes[15] & 0x7E == 0x7E)
}

pub(crate) fn to_value(number: Decimal128) -> Value<'static> {
    let sign = u128::from(number.is_signed()) << 127;
    let bits = if number.is_nan() {
        sign | (0x7C << 120)
    } else if number.is_infinite() {
        sign | (0x78 << 120)
    } else {
        let magnitude = Magnitude { coefficient: number.coefficient().unsigned_abs(), exponent: number.exponent() };
        return Value::Decimal(magnitude.encode(number.is_signed()));
    };
    Value::Decimal(bits.to_le_bytes())
}

/// Converts a double with all 34 digits.
pub(crate) fn from_exact_double(number: f64) -> Decimal128 {
    match number.is_nan() {
        true => from_number(Value::Double(number)),
        false => parse_decimal(&format!("{number:.33e}")).unwrap_or(Decimal128::NAN),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    /// Stored keys depend on both results.
    #[test]
    fn divide_to_the_same_double_as_the_text_conversion() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let coefficient = u128::from(random.random::<u64>() >> random.random_range(11..64));
            let magnitude = Magnitude { coefficient, exponent: random.random_range(-MAX_EXACT_POWER_OF_TEN..=0) };
            let text = format!("{coefficient}E{}", magnitude.exponent);
            let nearest = text.parse().unwrap();
            let ordering = magnitude.normalize().cmp(&Magnitude::from_f64(nearest).unwrap().normalize());
            assert_eq!(magnitude.divide_to_f64(), Some((nearest, ordering)), "{text}");
        }
    }
}
