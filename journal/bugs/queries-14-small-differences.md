# `$densify`, `$top` and decimal functions differed from MongoDB

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** Equal bounds of `$densify` gave no document. `$top` took an array element without the sorted field for null. A
  negative decimal to a huge or infinite power was NaN, `$atan2(0, NaN)` was 0, and the sine of pi had 25 correct digits.
  Hungarian stems differ.
- **Cause:** The upper bound was always exclusive. `sortBy` used the keys of `$sort`. The decimal library has no such powers, and pi had 60
  digits.
- **Fix:** Equal bounds are one value. A path through an array is evaluated as an expression. The sign of a power is computed apart, and an
  angle is reduced by 113 digits of pi. The Hungarian stems are the better ones, so the manual lists the difference.
- **Test:** The cases in `test_mongodb_differences.py` and `test_top_order.py`, and `listed/analytics.txt`.
- **Cost:** None.
