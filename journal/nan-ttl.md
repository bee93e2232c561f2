# `collMod` with a TTL of NaN deleted documents

- **Found by:** A model-run test of the queries.
- **Symptom:** The index got a TTL of 0, and deleted every document with a past date. MongoDB 7 does the same.
- **Cause:** The conversion to an integer turned NaN into 0.
- **Fix:** The command fails with 72. `createIndexes` and `applySchema` already refused NaN.
- **Test:** `test_schema_ttl.py::test_coll_mod_refuses_a_ttl_of_nan`.
- **Cost:** None.
