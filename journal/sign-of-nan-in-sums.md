# `$sum` of a negative NaN and a decimal loses the sign

This bug is open. No fix was attempted.

- **Found by** a model-run comparison with MongoDB 7.0.34.
- **Symptom.** `$sum` of a negative double NaN and the decimal 1 is a positive decimal NaN. MongoDB's is negative.
- **Cause,** by reading: `Summation::get_total` converts the total of the doubles with `decimal::from_exact_double`, which formats it
  as text. Rust formats every NaN without a sign.
- **Test.** `open_issues.sum_of_negative_nan_and_decimal`, an expected failure.
