//! The common functions on decimals of ordinary size, in binary fixed-point arithmetic.
//!
//! It is many times faster than decimal arithmetic, and gives the same results: its absolute error is below 2^-158, and it
//! returns `None` if that could affect a result's 34 digits, or if the result may be exact.

use std::sync::LazyLock;

use ruint::aliases::{U256, U512};
use ruint::uint;

use crate::decimal::{self, Magnitude};

/// A non-negative number with `FRACTION_BITS` bits after the point.
type Fixed = U256;

const FRACTION_BITS: usize = 192;
const ONE: Fixed = Fixed::from_limbs([0, 0, 0, 1]);
const HALF_PI: Fixed = uint!(0x1_921F_B544_42D1_8469_898C_C517_01B8_39A2_5204_9C11_14CF_98E8_U256);
/// An operand is between 2 to the power of this number and its reciprocal.
const MAX_OPERAND_BITS: usize = 30;
/// A result is at least 2 to the power of minus this number, so its relative error is below 2^-138.
const MIN_RESULT_BITS: usize = 20;
/// In units of 2^-32 of the last digit, the least distance of a result from a number of 34 digits or a tie between two.
const ROUNDING_MARGIN: u32 = 1 << 12;

struct Constants {
    /// 1, 1/3, 1/5 and so on.
    odd_reciprocals: [Fixed; 60],
    inverse_factorials: [Fixed; 50],
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let mut inverse_factorial = ONE;
    Constants {
        odd_reciprocals: std::array::from_fn(|index| ONE / Fixed::from(2 * index + 1)),
        inverse_factorials: std::array::from_fn(|index| {
            inverse_factorial /= Fixed::from(index.max(1));
            inverse_factorial
        }),
    }
});
static LN_2: LazyLock<Fixed> = LazyLock::new(|| compute_reduced_logarithm(ONE << 1));
static LN_10: LazyLock<Fixed> = LazyLock::new(|| compute_logarithm(ONE * Fixed::from(10)).1);

fn multiply(left: Fixed, right: Fixed) -> Fixed {
    let product: U512 = left.widening_mul(right);
    (product >> FRACTION_BITS).wrapping_to()
}

fn divide(dividend: Fixed, divisor: Fixed) -> Fixed {
    ((U512::from(dividend) << FRACTION_BITS) / U512::from(divisor)).wrapping_to()
}

/// `number` is between 1 and 2.
fn compute_reduced_logarithm(number: Fixed) -> Fixed {
    let ratio = divide(number - ONE, number + ONE);
    let square = multiply(ratio, ratio);
    let sum = CONSTANTS.odd_reciprocals.iter().rfold(Fixed::ZERO, |sum, &factor| factor + multiply(sum, square));
    multiply(sum, ratio) << 1
}

/// Returns whether the logarithm is negative, and its absolute value.
fn compute_logarithm(number: Fixed) -> (bool, Fixed) {
    let (is_negative, shift) = (number < ONE, number.bit_len().abs_diff(FRACTION_BITS + 1));
    let reduced = compute_reduced_logarithm(if is_negative { number << shift } else { number >> shift });
    let offset = *LN_2 * Fixed::from(shift);
    (is_negative, if is_negative { offset.saturating_sub(reduced) } else { offset + reduced })
}

fn compute_exponential(number: Fixed) -> Fixed {
    let (shift, remainder) = number.div_rem(*LN_2);
    let sum = CONSTANTS.inverse_factorials.iter().rfold(Fixed::ZERO, |sum, &factor| factor + multiply(sum, remainder));
    sum << shift.to::<usize>()
}

/// Returns whether the sine is negative, and its absolute value.
fn compute_sine(angle: Fixed) -> (bool, Fixed) {
    let (quadrant, remainder) = angle.div_rem(HALF_PI);
    let reduced = if quadrant.bit(0) { HALF_PI - remainder } else { remainder };
    let (square, factors) = (multiply(reduced, reduced), CONSTANTS.inverse_factorials[1..].iter().step_by(2));
    let sum = factors.rfold(Fixed::ZERO, |sum, factor| factor.saturating_sub(multiply(sum, square)));
    (quadrant.bit(1), multiply(sum, reduced))
}

fn compute_square_root(number: Fixed) -> Fixed {
    // The estimate has 50 correct bits, and each step of Newton's method doubles them.
    let leading_root = ((number >> 96usize).to::<u128>() as f64).sqrt() * (1u64 << 60) as f64;
    let estimate = Fixed::from(leading_root as u128) << 84usize;
    (0..2).fold(estimate, |root, _| (root + divide(number, root)) >> 1)
}

fn convert_operand(operand: [u8; 16]) -> Option<Fixed> {
    let Magnitude { coefficient, exponent } = Magnitude::decode(operand).filter(|parts| parts.exponent.abs() < 48)?;
    let (number, scale) = (U512::from(coefficient) << FRACTION_BITS, compute_power_of_ten(exponent.unsigned_abs()));
    let number = if exponent < 0 { number / U512::from(scale) } else { number * U512::from(scale) };
    (number.bit_len().abs_diff(FRACTION_BITS) < MAX_OPERAND_BITS).then(|| number.wrapping_to())
}

fn compute_power_of_ten(exponent: u32) -> U256 {
    U256::from(10u128.pow(exponent / 2)) * U256::from(10u128.pow(exponent - exponent / 2))
}

fn is_precise(result: &Fixed) -> bool {
    result.bit_len() > FRACTION_BITS - MIN_RESULT_BITS
}

fn round_result(result: Fixed) -> Option<Magnitude> {
    // The factor makes the integer part of the least result positive.
    let leading_digits: u128 = (multiply(result, ONE * Fixed::from(10_000_000)) >> FRACTION_BITS).to();
    let digit_count = 40u32.checked_sub(leading_digits.checked_ilog10()?)?;
    let scaled: U512 = result.widening_mul(compute_power_of_ten(digit_count));
    let (coefficient, fraction) = ((scaled >> FRACTION_BITS).to::<u128>(), (scaled.as_limbs()[2] >> 32) as u32);
    let coefficient = coefficient + u128::from(fraction >> 31);
    let is_certain = (ROUNDING_MARGIN..(1 << 31) - ROUNDING_MARGIN).contains(&(fraction % (1 << 31)));
    (is_certain && coefficient.ilog10() == 33).then_some(Magnitude { coefficient, exponent: -(digit_count as i32) })
}

/// Applies the operator `name` to an `operand` within its domain.
pub(super) fn compute_function(name: &str, operand: [u8; 16]) -> Option<[u8; 16]> {
    let (is_negative, number) = (decimal::is_negative(operand), convert_operand(operand)?);
    let compute_signed_sine = || {
        let (is_sine_negative, sine) = compute_sine(number);
        (is_sine_negative != is_negative, sine)
    };
    let (is_result_negative, result) = match name {
        "$sqrt" => (false, compute_square_root(number)),
        "$ln" => compute_logarithm(number),
        "$log10" => {
            let (is_negative, logarithm) = compute_logarithm(number);
            (is_negative, divide(logarithm, *LN_10))
        }
        "$exp" if number < ONE * Fixed::from(20) => {
            let power = compute_exponential(number);
            (false, if is_negative { divide(ONE, power) } else { power })
        }
        "$sin" => compute_signed_sine(),
        "$cos" => compute_sine(number + HALF_PI),
        "$tan" => {
            let (sine, cosine) = (compute_signed_sine(), compute_sine(number + HALF_PI));
            (sine.0 != cosine.0, divide(sine.1, Some(cosine.1).filter(is_precise)?))
        }
        _ => return None,
    };
    Some(round_result(Some(result).filter(is_precise)?)?.encode(is_result_negative))
}
