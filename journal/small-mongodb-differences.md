# Small differences from MongoDB

- **Found by** a model-run comparison of queries with MongoDB 7.0.
- **Tests.** `crates/query/tests/differential/listed/edge_cases.txt`, recorded from MongoDB, and `crates/query/tests/unusual_values.rs`.
- **Cost.** None. Index keys are unchanged.

| Symptom | Cause and fix |
| --- | --- |
| An update created `08`, `09` and `10` as 10, 08, 09. | Every number sorted as "0". Names that start with 1 to 9 now sort by length, and all others bytewise. |
| A repeated hour in Santiago or Hobart resolved to its second occurrence. | MongoDB's choice depends on the zone's daylight saving state in 1970. The same rule now applies. |
| A sort by `t.0` put `{t: [[]]}` last. | The sort used the index's key for that element. It now uses undefined. |
| `$slice` applied inside directly nested arrays. | It shared the traversal of inclusions. It now has no effect there. |
| A validator whose `$expr` failed gave that error, even for an invalid document at level `moderate`. | The error was passed on. It now counts as a violation, 121. |
| A pipeline that only unset `_id` had `nModified` 0. | The comparison followed the restoring of `_id`. It now precedes it. |
