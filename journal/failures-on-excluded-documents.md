# A stage failed on a document that a later `$expr` or `$skip` excludes

- **Found by** model-run tests of the drivers and of the recent fixes.
- **Symptom.** Error 241 where MongoDB 7.0.34 answers: a `$set` before a `$match` with `$expr`, between `$unwind` and `$skip`, or before
  a `$skip` of a whole `$limit`, and a `$lookup`'s `let` before a `$match`.
- **Cause.** MongoDB moves the excluding stage first. HearthDB ignored only a projection's failure, and only for a plain condition.
- **Fix.** No stage moves. After a transform or a `$lookup` has failed, its input is discarded if every possible output would be:
  - A condition is false, and reads only fields that no stage up to it writes. `$$ROOT` and `$rand` disqualify an `$expr`.
  - A `$skip` has documents left to skip, and each stage up to it emits exactly one document. The counts of those stages advance.

  The scan also takes a `$skip` that reaches its limit, and then selects nothing.
- **Test.** `crates/query/tests/excluded_documents.rs`, `query_results.match_with_expression`, `empty_pages.conversion_with_skip_of_limit`,
  `late_skips.conversion_between_unwind_and_skip` and `late_skips.lookup_variable_before_match`.
- **Comparison.** 25,000 seeded random pipelines ran on MongoDB 7.0.34 and on the code before and after the fix. No two answers differed,
  and no answer became an error. Each of the 766 new answers equals MongoDB's with four different values in place of the failure.
  Errors where MongoDB answers fell from 778 to 88.
- **Cost.** None for a statement without an error. 76 of those pipelines now have an answer where MongoDB fails.
- **Open.** The search ends at `$unionWith`, `$skip` and `$limit`, and at the end of a nested pipeline, and it compares only top-level
  fields. Past a `$skip` or `$limit`, a discarded document changes which others pass. `late_skips.match_after_union` is an expected failure.
