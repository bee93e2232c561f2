# Variants of the known faults in expiry, the size limit and answers

The fixes for these faults passed their own cases. Other inputs of the same kinds, on real clusters, found five more.

| Input | Fault | Fix |
| --- | --- | --- |
| 150 documents of 1,500 index entries of 4 KB each expire together | A step was charged one entry per index, so it took all documents. Two stores passed 4 GB and were killed. | Each removed entry is charged. The deletion took 16 s. |
| `$currentDate` timestamps before and after a backup and restore within one second | They went back: the copy lacks the row of the latest timestamp. | The counter starts from the millisecond. Raising it to the greatest restored value was rejected, because a document can hold any timestamp. |
| An index build that reaches the size limit | Its entries counted until it was abandoned a minute later, while `dbStats` showed free space. | The rejection drops the builds. A check inside each step would have read the statistics, and so conflicted with every write. |
| `maxTimeMS` on a slow pattern | The store took the cancellation for a resend, because both have the request's call id. The unit tests sent it with a new id. | Cancellations are recognized first. A cluster test covers the whole path. |
| `$push` with `$slice` or `$sort`, `$unset` of a null element, arithmetic on NaN | `nModified` was 0 and the validator did not run. The differential test had masked the field. | Operations say whether they always count. The mask is gone. |

## Field order across stages

MongoDB 7.0.34 has no rule to copy. `[$unset a, $set a]` puts `a` last, but the same two stages after an unrelated
`$set` keep its position. Its tracker closes such differences between its engines as intended (SERVER-70234). We keep
one rule: a field that is missing is appended.

## Instructions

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

## Left

- Memoization sees no state inside a repeated character, so `^(a+)+$` is quadratic: 1 s on 5,000 characters in a
  development build.
- The steps that start the statistics change the definitions. A transaction that has run `getMore` cannot be repaired,
  so it gets a write conflict then: 4 of 189 in one run, and none of the other transactions or writes.
