# A `$skip` after a `$limit` stayed out of the scan

- **Found by** a model-run test of the recent fixes.
- **Symptom.** `[$limit, $skip]` failed with 146 on 120 MB. `[$limit, $set, $skip]` failed with 241 on the skipped document.
  MongoDB 7 answers both.
- **Cause.** The [scan took a `$skip`](large-result-with-a-late-skip.md) only while it had no limit.
- **Fix.** It also takes a `$skip` below its limit, and subtracts it from the limit.
- **Test.** `crates/query/tests/unusual_values.rs`, `late_skips.conversion_between_limit_and_skip`,
  `late_skips.large_result_with_skip_after_limit`.
- **Cost.** Such a cursor now reads batch by batch, so it can show its transaction's later writes, as that of a `find` does.
- **Follow-up.** [A `$skip` after `$unwind`, and a `$match` after `$lookup`](failures-on-excluded-documents.md).
