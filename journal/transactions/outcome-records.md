# Outcome records that no ordinary request reads

## Problem

Up to cluster version 4, a database packs its records into 256 root buckets. Every first statement and every write read one by a random key, so the
working set pinned all of them, and loaded them from every run whenever it was loaded itself. A bucket never lost its last record. On the `real` shape they
took 17 to 21 KB of the 29 KB that a set gets, and sets lasted about three transactions.

## Options

Only the first and the last were built. The others were rejected by calculation or by a counterexample.

| Option | Result |
| --- | --- |
| 16 root buckets | A prototype gained 19 to 23%. Memory still grows with the live sessions, and each commit rewrites up to 24 records. |
| Transactions read nothing, and trust the session registry | A delayed transaction could replace the record of a later write, whose retry would run again. The store would no longer answer 225. |
| Append-only chunks in the order of time | No record replaces another, so a database with 7,000 commits/s keeps 600 MB for 35 minutes. A retry searches all chunks. |
| A Bloom filter of sessions per database | 400 sessions with 720 transactions per database repeat in 55% of them, and each repetition reads. |
| A hash and a number per session and database | 4 bytes each, so 6 KB for 1,500 sessions. It follows the history of the database again. |
| **A row per session, and one table of the highest numbers per worker** | Memory follows the sessions, not the sessions times the databases. Responses are unchanged. |

A `txnNumber` rises across all databases of a session. So a number above the worker's highest recorded one has no record in any of its databases. The table
is complete for a database after one scan of its records, which its summary remembers.

Three kinds of record also matter to a higher number: one with a large reply, which its successor deletes; one with an attempt, which an equal command
must find; and one in a bucket. They enter a Bloom filter of the database, at about 2 bytes each. So do new sessions once the table is full, which keeps
clients with one session per request from causing a reset every few seconds.

Rows need tombstones, which buckets avoided. A pass deletes them in separate commits of up to 512 rows. The sweep leaves an idle database with fewer
alone, because a deletion makes the next purge rewrite it. Buckets are not converted: all active databases would write 15 KB each at the finalization.

## Counts

`quick` builds on a busy machine, one run each, so only the counts are reliable. `real` with 800 databases of 500 KB, 400 new sessions every 15 s, 3 stores
and the fronts on 3 cores. Storage is unchanged, and still adds each written record to the working set. Values are per transaction.

| Transactions per database | Sets loaded, before | After | Blocks read, before | After |
| --- | --- | --- | --- | --- |
| About 220 | 0.25 | 0.11 | 12.1 | 7.4 |
| About 450 | 0.45 | 0.11 | 19.8 | 8.8 |
| About 570 | 0.54 | 0.11 | 23.1 | 9.2 |
| Evicted, after 565 and 850 | 0.49 | 0.12 | 29.1, and 175 KB from disk | 7.6, and 66 KB |

The last row flatters the change by about a fifth: in the faster run, blocks had just fallen from 9.3 to 7.6, probably because older runs were merged.
In the third row, the workers used 347 us before and 188 us after.

Single writes of asynchronous PyMongo, whose records have attempts. Three steps of 19,200 writes with 640 new sessions each, both builds at the same time:

| Databases | Workers, us, before | After | Applied bytes on three replicas, before | After |
| --- | --- | --- | --- | --- |
| 1 | 142, 164, 164 | 139, 159, 153 | 1,007 to 1,749 | 376 to 404 |
| 200 | 201, 243, 239 | 209, 222, 222 | 426 to 629 | 379 to 427 |

These later runs also have the cheaper block reads of the same release, so they do not isolate this change:

| Case | Before | After |
| --- | --- | --- |
| `real` with 600 databases before the finalization, at 1,500/s: workers, us; blocks | 429, 431, 432; 13.6 to 15.6 | 456, 441, 436; 10.9 to 14.3 |
| Single writes of 6,400 sessions to one database without an index: workers, us; misses of the working set | 161, 153; 5.7 | 147, 131; 1.6 |
| `visits` with 2,000 databases of 200 KB: sets loaded; blocks | 0.18 to 0.24; 8.6 to 10.8 | 0.11 to 0.12; 6.0 to 7.0 |

## Costs

- A worker has a table of up to 2 MiB, outside the budget. A summary is charged 80 bytes more, and about 500 more with 290 records that have attempts.
- A database that is activated without a summary scans its records: about 35 bytes per commit of the last 45 minutes, and their tombstones. After a restart, `perf` showed
  170 us per database with about 300 records, cold blocks included. `visits` compresses time, so its returning users still have a summary, and the scan had no sample there.
- Until the finalization, every request reads its bucket, and nothing pins the buckets. The workers took 1 to 6% longer.
- An erasure of replies and a drop scan one row per session instead of one per bucket.

## Wrong guesses

- The pass first repeated its scan on the worker's thread after a job had filled the cache. That never succeeds across more than 4,096 tombstones, which the
  previous pass can leave. It now takes the job's keys, and reads those rows again.
- After 35 minutes in a term, a leader could skip the scan, since all unexpired records are its own. But a blind write would then orphan the large reply of an expired record,
  which no erasure would find.
