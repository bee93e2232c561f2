# Bugs: queries

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## One collated string ran for minutes

- **Found by** a model-run test of the queries.
- **Symptom.** Inserting 500,000 times U+0F71 under a collated index kept a query thread and its memory after `maxTimeMS` and
  after `dropDatabase`, so another database's sort timed out.
- **Cause.** The collator's time is quadratic in the length of a run of combining marks, and the call was charged as linear. Other
  marks do the same after a contraction or a number.
- **Fix.** The squares of the runs are charged before the call, which moves it off the worker thread. Above the equivalent of one
  run of 8,192 marks it fails with error 2. The keys of a stored document are exempt, so that it can be corrected or deleted.
- **Second cause.** A model-run check of that fix found that a comparison is also quadratic in a common prefix of digits, of Thai
  vowels or of Hungarian digraphs. Strings with a common prefix of 256 bytes are now compared by their sort keys.
- **Test.** `crates/query/tests/unusual_values.rs`.
- **Cost.** One more pass over collated text that is not ASCII. One call can still take half a second. A collated query fails if it
  must compare a string above the limit, and so does the restore of one in a collated index.

## A cursor in a transaction repeated or skipped documents

- **Found by** model-run tests of the transactions and the drivers.
- **Symptom.** A loop that raised the indexed price of each result got 251 results for 150 documents. Lowering the price of a
  later document skipped it.
- **Cause.** `getMore` resumed its index scan over the transaction's current writes, in which entries had crossed its position.
- **Fix.** While a cursor is open, the write set keeps the index entries that later statements replace. The cursor scans the
  entries of its opening, fetches the current documents, and tests the filter again. Remembering the returned documents was
  rejected: it prevents no skip, and limits a cursor to about a million results.
- **Test.** `tests/test_own_writes.py`.
- **Cost.** About 150 bytes of the transaction's memory per index entry written beside an open cursor. A cursor on a secondary
  index no longer returns documents that its transaction inserts after opening it.

## An equal replacement without `_id` reported no modification

- **Found by:** A model-run test of the drivers.
- **Symptom:** `replace_one({_id: 1}, {k: 10})` on `{_id: 1, k: 10}` had a `modified_count` of 0. MongoDB 7 reports 1.
- **Cause:** The comparison used the result, with `_id` added, instead of the replacement as it was sent.
- **Fix:** It uses the replacement, as it already did for pipelines.
- **Test:** `count_an_equal_replacement_as_modified_unless_its_bytes_are_equal`.
- **Cost:** Such a replacement is now a write.

## A failed `updateMany` or `deleteMany` committed in part

- **Found by** model-run tests of the queries, the transactions and the drivers.
- **Symptom.** An `updateMany` that a validator stopped reported `nModified: 0` and kept its first changes. A `deleteMany` of
  1.4 million documents reported `n: 0` with error 146, deleted most of them, and left one without its unique index entry.
- **Cause.** The command kept all writes whenever the error was a write error. A deletion removes one index's entries before it
  reserves memory for the next index's keys, so it could also stop inside a document.
- **Fix.** Outside a transaction, each entry of `update` and `delete` starts at a savepoint. A failure restores the writes, the
  definitions and the statistics, and the other entries are kept. In a transaction, a failure aborts everything as before.
- **Stored damage.** It affects one document per `delete` that returned write error 146. Nothing marks that document, so the
  upgrade does not look for it. The changelog has the steps that rebuild the indexes.
  `tests/test_index_repair.py` follows them on data directories that 6d89d5c has damaged.
- **Tests.** `crates/query/tests/failed_entries.rs` and `tests/test_own_writes.py`. The differential test had recorded MongoDB's
  partial updates; its connection now reverts them, and `indexed_writes.txt` was recorded again from MongoDB with the same commands.
- **Cost.** From a batch's second writing entry on, one more lookup and about 70 bytes per written row.

## A `$set` failed on a document that a later `$match` excludes

- **Found by** a model-run test of the drivers.
- **Symptom.** `$set` with `$toInt`, then `$unwind` or `$lookup`, then `$match` failed with 241. MongoDB 7.0.34 applies the
  condition first, and returns the other documents.
- **Cause.** The [search for a condition that excludes the document](#three-query-results-that-differed-from-mongodb) ended at those stages.
- **Fix.** It continues past them, for conditions on top-level fields that they do not write.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.match_after_unwind`.
- **Cost.** None for a statement without an error.
- **Follow-up.** [Conditions with `$expr`](#a-stage-failed-on-a-document-that-a-later-expr-or-skip-excludes).

## A stage failed on a document that a later `$expr` or `$skip` excludes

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

## An interrupted pipeline kept a store's worker thread busy

- **Found by** a model-run test of the [fix for excluded documents](#a-stage-failed-on-a-document-that-a-later-expr-or-skip-excludes).
- **Symptom.** A large `$unwind`, a costly `$set` and a stage that excludes its results still ran 37 s after `maxTimeMS` had expired.
  Three such pipelines made another database's insert time out. No release has the bug.
- **Cause.** The pipeline discarded the interruption like any other error on an excluded document. The failed report had reset the
  count of unreported work, so the next report fell into the same `$set`, and was discarded too.
- **Fix.** After a failed report, every charge of work fails. That covers each caller that discards an error.
- **Test.** `end_an_interrupted_pipeline_whose_later_stage_excludes_every_document`, and `tests/faults/pipeline_work.py`.
- **Cost.** None.

## A pipeline without a sort or group could not return over 100 MiB

- **Found by** a model-run test of the drivers.
- **Symptom.** `$set` and then `$skip` failed with 146 on 120 MB of results, which MongoDB 7.0.34 streams.
- **Cause.** A cursor keeps only its scan's position between batches. A pipeline with other state, such as the count of a `$skip`,
  runs to its end at once, and its results count toward the statement's memory.
- **Fix.** A `$skip` or `$limit` after leading projections or replacements becomes part of the scan.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.large_result_with_late_skip`.
- **Cost.** None. As in MongoDB, those stages no longer run on the skipped documents.
- **Follow-up.** [`$unionWith`, and a `$skip` or `$limit` after other stages](#a-pipeline-with-unionwith-or-a-late-skip-or-limit-could-not-return-over-100-mib).

## A pipeline with `$unionWith` or a late `$skip` or `$limit` could not return over 100 MiB

- **Found by** a model-run test of the drivers.
- **Symptom.** Error 146 on 120 MB of results, which MongoDB 7.0.34 streams.
- **Cause.** A cursor [kept only one scan's position](#a-pipeline-without-a-sort-or-group-could-not-return-over-100-mib), so such a pipeline ran to its end at once.
- **Fix.** Outside a transaction, the cursor also keeps the count of each `$skip` and `$limit`, and which `$unionWith` it reads. These are
  the whole state of a pipeline that holds no documents, and all batches read one snapshot, so the results are the same.
- **Test.** `crates/query/tests/pipeline_streams.rs`, `query_results.large_result_with_union`, `late_skips.snapshot_of_streamed_union`, and
  the [random comparison](#a-stage-failed-on-a-document-that-a-later-expr-or-skip-excludes), which used batch sizes from 0 to 100.
- **Cost.** As in other streamed pipelines, an expression's error can arrive with a later batch.
- **Regression.** A model-run test of this fix found that a `$lookup` without an index rebuilt its table for each batch: 9 s instead of
  0.2 s for 200 batches. Such a stream now pauses only after 1/32 of the memory limit, 3 MiB of results.
  `scan_the_collection_of_an_unindexed_lookup_once_for_small_batches` and `pipeline_work.unindexed_join_in_small_batches` show it.
- **Open.** A transaction still computes the whole result at once. A resumed scan sees the transaction's later writes, so a loop that moves
  documents into the collection of its `$unionWith` would read them twice, where it is correct today.
  `late_skips.large_union_in_transaction` is an expected failure.

## A cursor's last batch could not be repeated

- **Found by** model-run tests of the drivers, of transactions and under stress.
- **Symptom.** At the reply memory limit a last `getMore` failed with 43.
- **Cause.** The front discards such a reply and asks again, but the store had removed the cursor.
- **Fix.** The store frees the snapshot but keeps the batch, charged, until the front kills the cursor.
- **Test.** `read_one_snapshot_despite_writes_and_resends`, which had expected the 43.
- **Cost.** One more message per cursor.

## The generated `_id`s of consecutive upserts were out of order

- **Found by** a model-run test of the drivers.
- **Symptom.** A sort by `_id` had 245 to 733 inversions in 2,000 upserts of one client. MongoDB 7.0.34 had none.
- **Cause.** Below the milliseconds, each statement started its counter at a random value.
- **Fix.** A store thread numbers its statements within each millisecond, and 12 bits of the id hold that number. It is part of the
  statement's context, so a repeated execution generates the same ids.
- **Test.** `crates/transaction/tests/leader/isolation.rs`, `query_results.order_of_generated_ids`.
- **Cost.** An id has 41 random bits, where it had 53.
- **Not covered.** As in MongoDB, the order follows the wall clock, which can step back or differ on the next leader.

## The positional operator selected the wrong element

- **Found by** a model-run comparison of queries with MongoDB 7.0.
- **Symptom.** `{"entries.day": 30, $or: [{owner: "bob"}, {editors: "bob"}]}` and `{"entries.day": {$gte: 25, $lt: 35}}`
  updated and projected the entry of day 10 through `entries.$`.
- **Cause.** Every condition that matched an element of any array overwrote the position, so the last one in written order won.
- **Fix.** `crates/document/src/filter/position.rs` uses only the conditions on the array before the `$`, and selects the first
  element that satisfies all of them. If there is none, MongoDB's order of conditions decides. Another array's position counts
  only if the filter has no condition on this array, and never for a nested array.
- **Test.** `crates/query/tests/positional.rs`.
- **Cost.** One more pass over an array with several conditions. MongoDB can select an element that fails one of the
  conditions although another satisfies all; copying that was rejected, because it overwrites the wrong element.

## Three query results that differed from MongoDB

- **Found by** a model-run test of clients and tools.
- **Tests.** `crates/query/tests/differential/listed/edge_cases.txt` and `crates/query/tests/unusual_values.rs`.
- **Cost.** None for a statement without an error.

| Symptom | Cause and fix |
| --- | --- |
| `findAndModify` with `new: true` and a positional projection returned another element than it had updated. | The filter was matched against the updated document. The combination now fails with error 2, before any write. |
| An `$expr`, or a `$set` stage, failed on a document that a later condition excludes. | Conditions ran in written order, and MongoDB runs those on fields first. After such an error, the later conditions on unchanged fields now decide. |
| `distinct` failed with 10334 at half the limit. | Each element counted as 25 bytes. The encoded reply is now measured. |

MongoDB also moves a `$limit` between the two stages ahead of the `$set`. That happens here [only after leading projections](#a-pipeline-without-a-sort-or-group-could-not-return-over-100-mib).

## Variants of the known faults in expiry, the size limit and answers

The fixes for these faults passed their own cases. Other inputs of the same kinds, on real clusters, found five more.

| Input | Fault | Fix |
| --- | --- | --- |
| 150 documents of 1,500 index entries of 4 KB each expire together | A step was charged one entry per index, so it took all documents. Two stores passed 4 GB and were killed. | Each removed entry is charged. The deletion took 16 s. |
| `$currentDate` timestamps before and after a backup and restore within one second | They went back: the copy lacks the row of the latest timestamp. | The counter starts from the millisecond. Raising it to the greatest restored value was rejected, because a document can hold any timestamp. |
| An index build that reaches the size limit | Its entries counted until it was abandoned a minute later, while `dbStats` showed free space. | The rejection drops the builds. A check inside each step would have read the statistics, and so conflicted with every write. |
| `maxTimeMS` on a slow pattern | The store took the cancellation for a resend, because both have the request's call id. The unit tests sent it with a new id. | Cancellations are recognized first. A cluster test covers the whole path. |
| `$push` with `$slice` or `$sort`, `$unset` of a null element, arithmetic on NaN | `nModified` was 0 and the validator did not run. The differential test had masked the field. | Operations say whether they always count. The mask is gone. |

### Field order across stages

MongoDB 7.0.34 has no rule to copy. `[$unset a, $set a]` puts `a` last, but the same two stages after an unrelated
`$set` keep its position. Its tracker closes such differences between its engines as intended (SERVER-70234). We keep
one rule: a field that is missing is appended.

### Instructions

Metering had made ordinary statements slower. These are instruction counts of one statement of `time_statements` under
callgrind, in a build with one codegen unit. They include the in-memory keyspace.

| Statement | 0.1.0 | With metering | Now | What changed |
| --- | --- | --- | --- | --- |
| find by `_id` | 7,316 | 7,871 | 7,253 | An encoder for integer keys, no copy of the key's prefix, a cheaper command name, inlining |
| `$set` by `_id` | 14,900 | 15,887 | 14,964 | The same, and shortcuts for an equal `_id` and for paths with different first letters |
| insert 150 B | 13,881 | 15,083 | 13,604 | One pass finds `_id` and timestamps |
| upsert | 18,514 | 19,812 | 18,900 | |
| scan 6,000 | 5.05 M | 5.31 M | 5.16 M | Value sizes come from a table |
| regex 6,000 | 8.28 M | 11.20 M | 7.36 M | A short text without a byte that PCRE2 reports as required skips the set-up of a match, about 600 instructions |
| sort 6,000 | 15.96 M | 19.03 M | 15.58 M | 16-byte abbreviated keys are sorted in place of 104-byte entries |

The changes were measured in two groups, not one by one. A pattern that starts and ends with classes gains nothing from
the required bytes. A count through an index still takes 7% more than in 0.1.0, and a group by week 11%.

Wrong guess: fewer instructions would make the sort as fast as before. It still took 1.3 times as long, probably from
mispredicted branches in the merges of runs of 512. Abbreviated keys are now estimated at 3 ns per comparison, so one call
of the standard library sorts up to about 6,000 of them. The instruction counts above precede that change.

| Best of 12 alternating runs, us (the worst were up to 1.8 times that) | 0.1.0 | Now |
| --- | --- | --- |
| find by `_id` | 0.62 | 0.63 |
| `$set` by `_id` | 1.35 | 1.32 |
| insert 150 B | 0.94 | 0.94 |
| upsert | 1.62 | 1.58 |
| scan 6,000 | 414 | 423 |
| regex 6,000 | 587 | 578 |
| sort 6,000 | 1,193 | 1,122 |

### Left

- Memoization sees no state inside a repeated character, so `^(a+)+$` is quadratic: 1 s on 5,000 characters in a
  development build.
- The steps that start the statistics change the definitions. A transaction that has run `getMore` cannot be repaired,
  so it gets a write conflict then: 4 of 189 in one run, and none of the other transactions or writes.

## `$toLower` omitted the sign of a NaN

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

## `$sum` of a negative NaN and a decimal loses the sign

This bug is open. No fix was attempted.

- **Found by** a model-run comparison with MongoDB 7.0.34.
- **Symptom.** `$sum` of a negative double NaN and the decimal 1 is a positive decimal NaN. MongoDB's is negative.
- **Cause,** by reading: `Summation::get_total` converts the total of the doubles with `decimal::from_exact_double`, which formats it
  as text. Rust formats every NaN without a sign.
- **Test.** `open_issues.sum_of_negative_nan_and_decimal`, an expected failure.

## A regular expression of the documented size was refused

- **Found by** a model-run check of the documented limits.
- **Symptom.** A pattern of 32,762 to 32,764 bytes failed with 2, as did a shorter one with options.
- **Cause.** The limit was 32,761 bytes for the pattern and its options together.
- **Fix.** It is 32,764 bytes for each.
- **Test.** `accept_a_regular_expression_of_the_documented_size`.
- **Cost.** None. MongoDB 7.0.34 refuses patterns of this size, so the manual is the reference here.
- **Refuted lead.** A `comment` of 70 kB passes the limit of 64 KiB on generic fields. That limit bounds what a front retains, and it
  retains only the start of a comment. MongoDB 7.0.34 accepts that comment too, and a refusal would break working programs. The manual
  now names the exception.

## A `$skip` after a `$limit` stayed out of the scan

- **Found by** a model-run test of the recent fixes.
- **Symptom.** `[$limit, $skip]` failed with 146 on 120 MB. `[$limit, $set, $skip]` failed with 241 on the skipped document.
  MongoDB 7 answers both.
- **Cause.** The [scan took a `$skip`](#a-pipeline-without-a-sort-or-group-could-not-return-over-100-mib) only while it had no limit.
- **Fix.** It also takes a `$skip` below its limit, and subtracts it from the limit.
- **Test.** `crates/query/tests/unusual_values.rs`, `late_skips.conversion_between_limit_and_skip`,
  `late_skips.large_result_with_skip_after_limit`.
- **Cost.** Such a cursor now reads batch by batch, so it can show its transaction's later writes, as that of a `find` does.
- **Follow-up.** [A `$skip` after `$unwind`, and a `$match` after `$lookup`](#a-stage-failed-on-a-document-that-a-later-expr-or-skip-excludes).

## Small differences from MongoDB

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

## A sparse multikey index missed matches of null

- **Found by** a model-run comparison of queries with MongoDB 7.0.
- **Symptom.** With a sparse index on `lines.carrier`, a filter for orders with one shipped line and one line without a carrier
  found nothing. Updates and deletions missed the same documents.
- **Cause.** One condition made the index eligible and another gave the bounds `[null]`, but an array element without the
  indexed fields has no entry.
- **Fix.** The planner takes no bounds that include null from a multikey field of a sparse index. Stored indexes are unchanged.
- **Test.** `crates/query/tests/sparse_indexes.rs`.
- **Cost.** Such a query reads the bounds of its other condition, or the whole index.

## `$toString` of a double differed from MongoDB in the last digit

- **Found by** a model-run test of the drivers.
- **Symptom.** "69.53262329101563", where MongoDB 7.0.34 returns "69.53262329101562". Both identify the same double.
- **Cause.** Rust's shortest formatting rounds an exact tie away from zero, and MongoDB's rounds it to even.
- **Fix.** A long result is formatted again with the same number of digits, which rounds to even. That text is used if it
  identifies the same double.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.double_to_string_tie`.
- **Cost.** Such a number is formatted up to four times. A string that an earlier release computed and stored keeps its last digit.

## A shift into a repeated hour chose the wrong occurrence

- **Found by:** a model-run comparison with MongoDB 7.0, in Dublin and Casablanca.
- **Cause:** `$dateAdd` kept the start date's offset. MongoDB keeps whether the start date is in daylight saving time. We first blamed
  only negative daylight saving, but 886 of 43,875 shifts around the transitions of 275 zones differed, also where a standard offset changed.
- **Fix:** one rule for all operators, and a table of the four negative periods, because the bundled data marks the other half of the year.
- **Result:** of 50,205 inputs in 293 zones, each with 15 expressions, 6 differ. All are skipped local times of 2007-03-11 in
  `America/Indiana/Winamac`, whose clocks advanced by two hours. MongoDB resolves 02:00 to 02:59 with the offset before that gap, as
  everywhere, but 03:00 to 03:59 with the one after it. The likely cause is that the zone's last listed transition is an hour later than that
  of the recurring rule which follows it. That hour is now an exception, and `edge_cases.txt` compares it.

## A search ignored the stop words of a document's language

- **Found by** the differential test with new seeds: 1 difference in 40 seeds, and after its fix 6 in 200.
- **Symptom.** `-will` did not exclude a German document with `will`, and a case-sensitive search for `run will` did not match `will RUN` in one.
- **Cause.** The index lacks a document's stop words, and its tokens for the sensitive comparison lacked them too. MongoDB tests negated and
  sensitive words against all the words of the document.
- **Fix.** That comparison keeps stop words. If a negated term is a stop word in some language, the candidates are fetched, and their strings in
  that language are tokenized. 400 seeds then had no difference.
- **Open.** Only the term itself is looked up in the lists. Their stems would need 3,500 calls of the stemmers before the first search.
- **Test.** `crates/query/tests/differential/listed/text.txt`.
