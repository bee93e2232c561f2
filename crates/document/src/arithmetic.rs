//! Arithmetic on mixed numeric types. A result has the widest operand type: int, long, double, decimal.

use dec::Decimal128;

use crate::{Value, decimal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

impl Arithmetic {
    /// Combines two numbers. An int that overflows becomes a long, and a long becomes a double.
    pub fn apply(self, left: Value<'_>, right: Value<'_>) -> Value<'static> {
        if let (Some(left_integer), Some(right_integer)) = (left.as_integer(), right.as_integer()) {
            let result = match self {
                Self::Add => left_integer.checked_add(right_integer),
                Self::Subtract => left_integer.checked_sub(right_integer),
                Self::Multiply => left_integer.checked_mul(right_integer),
                Self::Divide => None,
                Self::Remainder => Some(left_integer.checked_rem(right_integer).unwrap_or(0)),
            };
            match (result, left, right) {
                (Some(result), Value::Int32(_), Value::Int32(_)) => return Value::from_integer(result),
                (Some(result), ..) => return Value::Int64(result),
                (None, ..) => {}
            }
        }
        if matches!(left, Value::Decimal(_)) || matches!(right, Value::Decimal(_)) {
            return decimal::to_value(self.apply_operator(decimal::from_number(left), decimal::from_number(right)));
        }
        Value::Double(self.apply_operator(left.to_f64().unwrap_or(f64::NAN), right.to_f64().unwrap_or(f64::NAN)))
    }

    fn apply_operator<T>(self, left: T, right: T) -> T
    where
        T: std::ops::Add<Output = T> + std::ops::Sub<Output = T> + std::ops::Mul<Output = T>,
        T: std::ops::Div<Output = T> + std::ops::Rem<Output = T>,
    {
        match self {
            Self::Add => left + right,
            Self::Subtract => left - right,
            Self::Multiply => left * right,
            Self::Divide => left / right,
            Self::Remainder => left % right,
        }
    }
}

/// The state of `$sum` and `$avg`. Integers are summed exactly, and doubles with error compensation.
#[derive(Clone, Default)]
pub(crate) struct Summation {
    count: i64,
    integer_total: i128,
    double_total: f64,
    compensation: f64,
    decimal_total: Option<Decimal128>,
    has_long: bool,
    has_double: bool,
}

impl Summation {
    /// Ignores a value that is not a number.
    #[inline]
    pub fn add_value(&mut self, value: Value<'_>) {
        match value {
            Value::Int32(number) => self.integer_total += i128::from(number),
            Value::Int64(number) => {
                self.integer_total += i128::from(number);
                self.has_long = true;
            }
            Value::Double(number) => {
                self.add_double(number);
                self.has_double = true;
            }
            Value::Decimal(_) => *self.decimal_total.get_or_insert(Decimal128::ZERO) += decimal::from_number(value),
            _ => return,
        }
        self.count += 1;
    }

    pub fn add_summation(&mut self, other: &Self) {
        self.count += other.count;
        self.integer_total += other.integer_total;
        self.add_double(other.double_total);
        self.compensation += other.compensation;
        self.decimal_total =
            self.decimal_total.into_iter().chain(other.decimal_total).reduce(|left, right| left + right);
        self.has_long |= other.has_long;
        self.has_double |= other.has_double;
    }

    fn add_double(&mut self, number: f64) {
        // Of two NaNs MongoDB keeps the first, but the compiler may swap the operands of an addition.
        if self.double_total.is_nan() {
            return;
        }
        let total = self.double_total + number;
        if total.is_finite() {
            let absorbed = total - self.double_total;
            self.compensation += (self.double_total - (total - absorbed)) + (number - absorbed);
        }
        self.double_total = total;
    }

    fn get_double_total(&self) -> f64 {
        let mut sum = self.clone();
        let rounded = self.integer_total as f64;
        sum.add_double(rounded);
        sum.add_double((self.integer_total - rounded as i128) as f64);
        sum.double_total + sum.compensation
    }

    pub fn get_total(&self) -> Value<'static> {
        if let Some(total) = self.decimal_total {
            let mut context = decimal::create_context();
            let mut total = total + context.from_i128(self.integer_total);
            for number in [self.double_total, self.compensation] {
                total += context.reduce(decimal::from_exact_double(number));
            }
            return decimal::to_value(total);
        }
        match i64::try_from(self.integer_total) {
            Ok(total) if !self.has_double && self.has_long => Value::Int64(total),
            Ok(total) if !self.has_double => Value::from_integer(total),
            _ => Value::Double(self.get_double_total()),
        }
    }

    pub fn has_decimal(&self) -> bool {
        self.decimal_total.is_some()
    }

    pub fn get_mean(&self) -> Value<'static> {
        if self.count == 0 { Value::Null } else { Arithmetic::Divide.apply(self.get_total(), self.count.into()) }
    }
}

/// The state of `$stdDevPop` and `$stdDevSamp`, in the numerically stable form that keeps deviations from the mean.
#[derive(Default)]
pub(crate) struct Moments {
    pub count: f64,
    pub mean: f64,
    pub squared_deviations: f64,
}

impl Moments {
    pub fn add_moments(&mut self, other: &Self) {
        let (difference, weight) = (other.mean - self.mean, other.count / (self.count + other.count).max(1.0));
        self.squared_deviations += other.squared_deviations + self.count * weight * difference * difference;
        self.mean += difference * weight;
        self.count += other.count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected signs are those of MongoDB 7.0. The differential tests ignore the sign of a NaN.
    #[test]
    fn keep_the_sign_of_the_first_nan() {
        let [positive, negative] = [1.0, -1.0].map(|sign| Value::Double(f64::NAN.copysign(sign)));
        let decimal_one = decimal::to_value(Decimal128::ONE);
        for (values, is_negative) in [
            ([positive, negative], false),
            ([negative, positive], true),
            ([negative, decimal_one], true),
            ([decimal_one, negative], true),
            ([positive, decimal_one], false),
            ([Value::Int32(1), negative], true),
        ] {
            let mut summation = Summation::default();
            values.iter().for_each(|value| summation.add_value(*value));
            for result in [summation.get_total(), summation.get_mean()] {
                let number = decimal::from_number(result);
                assert_eq!((number.is_nan(), number.is_signed()), (true, is_negative), "{values:?}");
            }
        }
    }
}
