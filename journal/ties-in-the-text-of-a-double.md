# `$toString` of a double differed from MongoDB in the last digit

- **Found by** a model-run test of the drivers.
- **Symptom.** "69.53262329101563", where MongoDB 7.0.34 returns "69.53262329101562". Both identify the same double.
- **Cause.** Rust's shortest formatting rounds an exact tie away from zero, and MongoDB's rounds it to even.
- **Fix.** A long result is formatted again with the same number of digits, which rounds to even. That text is used if it
  identifies the same double.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.double_to_string_tie`.
- **Cost.** Such a number is formatted up to four times. A string that an earlier release computed and stored keeps its last digit.
