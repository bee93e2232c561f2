# `$densify` with equal bounds added a document to a partition

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** With the bounds `[2, 2]` and the step 1, a partition with only the value 1 got a 2, unlike in MongoDB 7.0.
- **Cause:** MongoDB completes a partition only if its last value plus the step is below the upper bound. The first guess, that it never
  does with equal bounds, failed the comparison.
- **Fix:** Equal bounds follow that rule. The same test reported another order of the `on` fields in a document that `$merge` inserts. That
  is no defect: MongoDB's order varies between runs of one command.
- **Test:** `listed/analytics.txt`, recorded from MongoDB.
- **Cost:** None.
