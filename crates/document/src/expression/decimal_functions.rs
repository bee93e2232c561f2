//! Powers, logarithms and trigonometry on decimals. They are computed with 60 digits, and then rounded to 34.

mod fixed_point;

use dec::{Context, Decimal};

use super::operator::Call;
use crate::{OwnedValue, Result, Value, decimal};

const PRECISION: usize = 60;
type Number = Decimal<{ PRECISION / 3 }>;
type NumberContext = Context<Number>;

const PI: &str = "3.14159265358979323846264338327950288419716939937510582097494";
/// The sum is half of pi. The product of each part with a count of quarter turns up to `MAX_ANGLE` is exact.
const QUARTER_TURN_PARTS: [&str; 3] = [
    "1.5707963267948966192313216916397514420",
    "0.98584699687552910487472296153908203143e-37",
    "0.10449931401741267105853399107404325664e-75",
];
/// Reducing a larger angle would leave fewer than 34 correct digits.
const MAX_ANGLE: f64 = 1e20;
/// Enough for each series to converge to `PRECISION` digits.
const TERM_COUNT: i32 = 44;
const FUNCTION_WORK_NS: usize = 250_000;
const FIXED_POINT_WORK_NS: usize = 2_000;

struct Calculator(NumberContext);

impl Calculator {
    fn new(precision: usize) -> Self {
        let mut context = NumberContext::default();
        let limits = [
            context.set_precision(precision).is_ok(),
            context.set_max_exponent(9999).is_ok(),
            context.set_min_exponent(-9999).is_ok(),
        ];
        assert_eq!(limits, [true; 3], "precision={precision} is valid for `Number`");
        Self(context)
    }

    fn parse_number(&mut self, text: &str) -> Number {
        self.0.parse(text).unwrap_or(Number::nan())
    }

    fn apply(&mut self, operation: fn(&mut NumberContext, &mut Number), mut number: Number) -> Number {
        operation(&mut self.0, &mut number);
        number
    }

    fn combine(
        &mut self,
        operation: fn(&mut NumberContext, &mut Number, &Number),
        mut left: Number,
        right: impl Into<Number>,
    ) -> Number {
        operation(&mut self.0, &mut left, &right.into());
        left
    }

    /// Sums the Taylor series of the sine, or of the cosine.
    fn compute_sine(&mut self, angle: Number, is_cosine: bool) -> Number {
        // The remainder of an angle near a zero of the function has all its digits only with a longer pi.
        let parts = QUARTER_TURN_PARTS.map(|part| self.parse_number(part));
        let turn_count = self.combine(NumberContext::div_integer, angle, parts[0]);
        let rest = self.combine(NumberContext::rem, angle, parts[0]);
        let doubled_rest = self.combine(NumberContext::mul, rest, 2);
        let rounding = self.combine(NumberContext::div_integer, doubled_rest, parts[0]);
        let turn_count = self.combine(NumberContext::add, turn_count, rounding);
        let angle = parts.into_iter().filter(|_| !turn_count.is_zero()).fold(angle, |angle, part| {
            let product = self.combine(NumberContext::mul, part, turn_count);
            self.combine(NumberContext::sub, angle, product)
        });
        let quadrant = self.combine(NumberContext::rem, turn_count, 4);
        let quadrant =
            ((-3..=3).find(|count| quadrant == Number::from(*count)).unwrap_or(0) + i32::from(is_cosine)).rem_euclid(4);
        let is_cosine = quadrant % 2 == 1;
        let square = self.combine(NumberContext::mul, angle, angle);
        let mut term = if is_cosine { 1.into() } else { angle };
        let mut sum = term;
        for index in 1..TERM_COUNT {
            let power = 2 * index + i32::from(!is_cosine);
            term = self.combine(NumberContext::mul, term, square);
            term = self.combine(NumberContext::div, term, -power * (power - 1));
            sum = self.combine(NumberContext::add, sum, term);
        }
        if quadrant < 2 { sum } else { self.apply(NumberContext::neg, sum) }
    }

    /// The library has no power of a negative base to an infinite exponent, or to an integer beyond 1999999997.
    fn compute_power(&mut self, base: Number, exponent: Number) -> Number {
        if exponent.is_zero() || (base == 1.into() && exponent.is_nan()) {
            return 1.into();
        }
        let (power, magnitude) =
            (self.combine(NumberContext::pow, base, exponent), self.apply(NumberContext::abs, base));
        // The remainder is NaN for an exponent that is infinite, or so large that it is even.
        let parity = self.combine(NumberContext::rem, exponent, 2);
        let is_odd = self.apply(NumberContext::abs, parity) == 1.into();
        let is_integer = is_odd || parity.is_zero() || parity.is_nan();
        if !power.is_nan() || !(is_integer || base.is_infinite()) {
            return power;
        }
        let power = self.combine(NumberContext::pow, magnitude, exponent);
        if is_odd { self.apply(NumberContext::neg, power) } else { power }
    }

    /// Returns the angle of the point (`x`, `y`).
    fn compute_angle(&mut self, y: Number, mut x: Number) -> Number {
        const HALVING_COUNT: u32 = 3;
        let is_left = x.is_negative();
        x = self.apply(NumberContext::abs, x);
        // Adding its length to a vector's `x` halves its angle, which makes the series converge quickly.
        for _ in 0..HALVING_COUNT {
            let (x_square, y_square) = (self.combine(NumberContext::mul, x, x), self.combine(NumberContext::mul, y, y));
            let square = self.combine(NumberContext::add, x_square, y_square);
            let length = self.apply(NumberContext::sqrt, square);
            x = self.combine(NumberContext::add, x, length);
        }
        let mut power = if y.is_zero() { y } else { self.combine(NumberContext::div, y, x) };
        let square = self.combine(NumberContext::mul, power, power);
        let mut sum = power;
        for index in 1..TERM_COUNT {
            power = self.combine(NumberContext::mul, power, square);
            let term = self.combine(NumberContext::div, power, (2 * index + 1) * if index % 2 == 0 { 1 } else { -1 });
            sum = self.combine(NumberContext::add, sum, term);
        }
        let angle = self.combine(NumberContext::mul, sum, 1 << HALVING_COUNT);
        let half_turn = self.parse_number(&format!("{}{PI}", if y.is_negative() { "-" } else { "" }));
        if is_left { self.combine(NumberContext::sub, half_turn, angle) } else { angle }
    }

    fn compute_function(&mut self, name: &str, first: Number, second: Number) -> Number {
        let pi = self.parse_number(PI);
        match name {
            "$sqrt" => self.apply(NumberContext::sqrt, first),
            "$exp" => self.apply(NumberContext::exp, first),
            "$ln" => self.apply(NumberContext::ln, first),
            "$log10" => self.apply(NumberContext::log10, first),
            "$pow" => self.compute_power(first, second),
            "$sin" | "$cos" => self.compute_sine(first, name == "$cos"),
            "$atan" => self.compute_angle(first, 1.into()),
            "$atan2" if second.is_nan() => second,
            "$atan2" => self.compute_angle(first, second),
            "$asin" | "$acos" => {
                let square = self.combine(NumberContext::mul, first, first);
                let other_square = self.combine(NumberContext::sub, 1.into(), square);
                let other = self.apply(NumberContext::sqrt, other_square);
                if name == "$asin" { self.compute_angle(first, other) } else { self.compute_angle(other, first) }
            }
            _ => {
                let (dividend, divisor) = match name {
                    "$log" => (self.apply(NumberContext::ln, first), self.apply(NumberContext::ln, second)),
                    "$tan" => (self.compute_sine(first, false), self.compute_sine(first, true)),
                    "$degreesToRadians" => (self.combine(NumberContext::mul, first, pi), 180.into()),
                    _ => (self.combine(NumberContext::mul, first, 180), pi),
                };
                self.combine(NumberContext::div, dividend, divisor)
            }
        }
    }
}

/// Applies the operator to its numeric operands, which are within its domain.
pub(super) fn apply_decimal_function(call: &Call<'_>) -> Result<OwnedValue> {
    call.scope.environment.charge_work(FIXED_POINT_WORK_NS)?;
    if let Value::Decimal(operand) = call.get(0)
        && let Some(result) = fixed_point::compute_function(call.name, operand)
    {
        return Ok(Value::Decimal(result).into());
    }
    call.scope.environment.charge_work(FUNCTION_WORK_NS)?;
    let mut calculator = Calculator::new(PRECISION);
    let [first, second] = [0, 1].map(|index| {
        calculator.parse_number(&decimal::from_number(call.get(index).replace_missing(0.into())).to_string())
    });
    let is_unreducible = matches!(call.name, "$sin" | "$cos" | "$tan")
        && call.get(0).to_f64().is_some_and(|angle| angle.abs() > MAX_ANGLE);
    let is_extreme = |number: Number| number.is_infinite() || (!number.is_zero() && number.exponent().abs() > 4000);
    if is_unreducible || (matches!(call.name, "$atan" | "$atan2") && (is_extreme(first) || is_extreme(second))) {
        fail!(NotImplemented, "{} does not support a decimal of this magnitude; convert it with $toDouble", call.name);
    }
    let result = calculator.compute_function(call.name, first, second);
    let mut rounded = decimal::parse_decimal(&result.to_string()).unwrap_or(dec::Decimal128::NAN);
    if rounded.is_zero() || call.name == "$log" {
        rounded = decimal::create_context().reduce(rounded);
    }
    let value: Value<'static> = decimal::to_value(rounded);
    Ok(value.into())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn compute_the_same_results_in_fixed_point_arithmetic() {
        let (random, mut result_count) = (&mut StdRng::seed_from_u64(1), 0);
        let near_cases = ["1", "4", "100", "1.000001", "0.9999999999", "3.141592", "1.5707963", "6.283185307179586"];
        let random_cases = (0..1000).map(|_| {
            let coefficient = random.random::<u128>() >> random.random_range(16..128);
            format!("{coefficient}E{}", random.random_range(-11..11) - coefficient.max(1).ilog10() as i32)
        });
        for text in random_cases.chain(near_cases.map(String::from)) {
            let signed_names = ["$exp", "$sin", "$cos", "$tan"].map(|name| [(name, ""), (name, "-")]);
            for (name, sign) in
                ["$sqrt", "$ln", "$log10"].map(|name| (name, "")).iter().chain(signed_names.as_flattened())
            {
                let (text, mut calculator) = (format!("{sign}{text}"), Calculator::new(PRECISION));
                let Value::Decimal(operand) = decimal::to_value(decimal::parse_decimal(&text).unwrap()) else {
                    panic!()
                };
                let Some(actual) = fixed_point::compute_function(name, operand) else { continue };
                let number = calculator.parse_number(&text);
                let expected = decimal::parse_decimal(&calculator.compute_function(name, number, 0.into()).to_string());
                assert_eq!(Value::Decimal(actual), decimal::to_value(expected.unwrap()), "{name} of {text}");
                result_count += 1;
            }
        }
        assert!(result_count > 7000, "result_count={result_count}");
    }
}
