//! `$percentile` and `$median`. They are exact, which MongoDB's method `approximate` allows.

use crate::{CowValue, Environment, OwnedValue, Result, Value};

pub(crate) fn check_method(name: &str, method: Value<'_>) -> Result<()> {
    if method.as_str() != Some("approximate") {
        fail!(BadValue, "the method {method} of {name} is unknown or not supported; use \"approximate\"");
    }
    Ok(())
}

/// Percentiles ignore NaN, and a value that is no number.
pub(crate) fn convert_input(value: Value<'_>) -> Option<f64> {
    value.to_f64().filter(|number| !number.is_nan())
}

pub(crate) struct Percentiles {
    /// `None` for the median.
    fractions: Option<Vec<f64>>,
    numbers: Vec<f64>,
}

impl Percentiles {
    /// `fractions` is the argument `p`, or `None` for the median.
    pub fn new(fractions: Option<Value<'_>>, environment: &Environment<'_>) -> Result<Self> {
        let parse_fractions = |list: Value<'_>| {
            environment.prepare_copy(8 * list.get_payload_bytes())?;
            let fractions = list.as_array().filter(|array| !array.is_empty()).and_then(|array| {
                array.iter_values().map(|value| value.to_f64().filter(|number| (0.0..=1.0).contains(number))).collect()
            });
            fractions.ok_or_else(|| {
                build_error!(7750301, "'p' of $percentile must be an array of numbers from 0 to 1, but is {list}")
            })
        };
        Ok(Self { fractions: fractions.map(parse_fractions).transpose()?, numbers: Vec::new() })
    }

    pub fn add_value(&mut self, value: Value<'_>) {
        self.numbers.extend(convert_input(value));
    }

    pub fn compute_result(&self, environment: &Environment<'_>) -> Result<OwnedValue> {
        let mut memory = environment.create_reservation();
        memory.grow(size_of_val(&self.numbers[..]))?;
        let mut numbers = self.numbers.clone();
        environment.sort_items(&mut numbers, |_| 3, f64::total_cmp)?;
        self.select_numbers(numbers.len(), |rank| numbers[rank], environment)
    }

    /// Returns the result for `count` numbers, which `get_number` returns by their index in ascending order.
    pub fn select_numbers(
        &self,
        count: usize,
        get_number: impl Fn(usize) -> f64,
        environment: &Environment<'_>,
    ) -> Result<OwnedValue> {
        let select_number = |fraction: f64| {
            let rank = ((fraction * count as f64).ceil() as usize).saturating_sub(1);
            if rank < count { get_number(rank).into() } else { Value::Null }
        };
        match &self.fractions {
            Some(fractions) => environment.build_array(fractions.iter().map(|&fraction| select_number(fraction))),
            None => Ok(CowValue::Borrowed(select_number(0.5))),
        }
    }
}
