# `$toLower` omitted the sign of a NaN

- **Found by** a model-run comparison with MongoDB 7.0.34.
- **Symptom.** `$toLower`, `$toUpper`, `$substrBytes` and `$strcasecmp` converted a negative NaN to `nan`. MongoDB gives `-nan`.
- **Cause.** Rust formats every NaN without a sign.
- **Fix.** The implicit conversion of a double keeps the sign. `$toString` gives `NaN` in both systems.
- **Test.** `keep_the_sign_of_nan_in_an_implicit_conversion`. NaNs from nine arithmetic operators have the same text as in MongoDB on x86-64.
- **Cost.** None.
- **Remaining difference.** `$toDouble` of the decimal `-NaN` gives a NaN without a sign, and a negative one in MongoDB. They compare as equal.
