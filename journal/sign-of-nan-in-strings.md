# `$toLower` omitted the sign of a NaN

- **Found by** a model-run comparison with MongoDB 7.0.34.
- **Symptom.** `$toLower`, `$toUpper`, `$substrBytes` and `$strcasecmp` converted a negative NaN to `nan`. MongoDB gives `-nan`.
- **Cause.** Rust formats every NaN without a sign.
- **Fix.** The implicit conversion of a double keeps the sign. `$toString` gives `NaN` in both systems.
- **Test.** `keep_the_sign_of_nan_in_an_implicit_conversion`. NaNs from nine arithmetic operators have the same text as in MongoDB on x86-64.
- **Cost.** None.
- **The same loss elsewhere.** `$round` and `$trunc` to other places than 0, and every conversion to or from a decimal, dropped the sign too.
  They now keep it: `keep_the_sign_of_nan_in_rounding_and_decimal_conversions`.
- **Remaining differences,** in a comparison of 25 expressions on 10 non-finite values. A signaling decimal NaN counts as a quiet one, where MongoDB's
  `$toDouble` fails and its `$toDecimal` and `$abs` keep it. `$ceil` and `$floor` of the decimal `-Infinity` return it, where MongoDB gives NaN.
