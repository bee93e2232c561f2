# Searches, long arrays and decimals

`scripts/benchmark_queries.py` showed four kinds of query far behind MongoDB or the goal of 2 ms for a search of 4 MB. Its times are
medians through PyMongo, from the `quick` build on three cores of a machine with a load average of 20 to 37. Repeated runs differ by up to a
half, so only larger changes are evidence.

| Change | Query | Before, ms | After, ms | MongoDB 7.0.34 |
| --- | --- | --- | --- | --- |
| Detached fields | `$unwind` of 20,000, `$set`, then a read of a second array | 5,085 | 23 to 28 | 5,818 to 6,522 |
| | The same with `$lookup`, and with a second `$unwind` | 5,044 and 3,139 | 38 to 53, and 34 to 42 | About 6,500 |
| Fixed-point functions | `$sqrt`, `$ln` and `$sin` of 10,000 decimals | 148, 1,969 and 687 | 38, 53 and 43 | 35 to 40 |
| Charging by elements read | `$map` of 20,000 with `$arrayElemAt`, and with `$slice` | 12 and 23 | 9.6 and 20 | 4.0 and 7.2 |
| Operands without calls, and direct sums | The same | 9.6 and 20 | 7.8 and 15 | |
| Exclusions first | A common word without another, in 4 MB | 4.4 | 2.4 | 100 |
| A sort from an index | The newest 20 with a common word | 5.4 | 1.9 | 9 |
| No sort, and compact candidates | The count of a common word | 3.0 | 1.9 | 9 |
| Compact candidates | Two and three common words | 4.4 and 5.2 | 4.0 and 4.5 | 18 and 30 |
| Early termination | The same | 4.0 and 4.5 | 2.5 and 4.4 | |
| Fetches in key order, and one pass to fold | An absent phrase | 14 | 7.4 | 25 |

## Fields beside an unwound array

The [shared buffer](large-reads.md) helps only until a stage builds a new document. Binding the large field to a variable fails at a `$sort`,
whose documents come from several parents. So the document carries a handle, and a stage before each reader puts the field back, at the
start of a buffer that it reuses. A sort with a limit ends this, because the fields of discarded parents would stay in memory.

## Decimals

The time went into 60-digit arithmetic in `dec`. Binary fixed-point numbers with 192 fractional bits, from `ruint`, need about 25 to 60
multiplications per function. A result near a rounding boundary, which includes every exact one, still takes the old path, so none changes.
`ruint`'s `std` feature added 1,100 lines of optional crates to the lock file, and is off.

## Searches

Early termination is Fagin's algorithm without random access. It was expected to halve the reads, and does so only if some documents are
clearly best: a rare and a common word read 167 rows instead of 1,007. For words in nearly every entry the scores are close together, and
three such words showed no gain. Their cost is the storage scan, at 0.3 to 0.5 µs per entry on the test machine.

The words of a phrase cannot narrow its candidates. A phrase is a substring, so its first and last words may be parts of others, and a
document may be stemmed in another language. Positions in the index would not change that. An absent phrase thus reads all 4 MB.

Wrong guess: the candidates' hash table was a quarter of the profile, but replacing it changed little that a client can measure.

## GridFS uploads

An upload of 40 MB took 1,879 ms against MongoDB's 193 ms, and had seemed slower than under abacb91. It was not: one comparison gave 39 and
1,263 ms at 4 and 40 MB, against 185 and 1,597 ms for abacb91. Three replicas had been compared with one. 74% of the stores' CPU time was
the kernel clearing pages (`init_pages_in_batches`, `post_alloc_hook`), for memory that a new process touches for the first time. Memory for
4 MB is reused, and so the time grows faster than the file. A MongoDB replica set shows the same: 36 to 81 ms and 348 to 848 ms in three runs, against
32 to 36 ms and 528 to 1,322 ms here. The ratios at 40 MB were 1.4, 1.6 and 3.0. Nothing was changed; fewer copies of a large write on its
way through the front, the log and the replicas would be the next step.

## On an idle machine

The first release build on an idle host (32 cores, servers on 9) refuted the guess that only the busy machine missed the goal. Beside MongoDB, three
common words took 3.3 ms and an absent phrase 3.4. Alone they took 2.3 and 2.7, because the other server no longer evicted the CPU caches
between runs. That build had the first two changes below. Their own figures are the stores' CPU time on the busy machine, two runs each.

| Change | Query | Before, ms | After, ms |
| --- | --- | --- | --- |
| Folding by runs of ASCII, with a table of base characters | An absent phrase, where each entry has one `’` | 19 and 24 | 7.7 and 11 |
| | The same in Cyrillic | 358 and 419 | 58 and 92 |
| An early move to a query thread, and one pass over ASCII | An absent phrase | 4.3 and 6.0 | 3.5 and 5.3, within the noise |
| Case and diacritics in one pass | Cyrillic | 58 and 92 | 46 and 55 |

**Why three words varied between 1.2 and 2.3 ms.** A database earns inline time for a quarter of the elapsed time. A search in a loop spent that
on the worker, exceeded it, and started again on a query thread. So a search that may fetch all its candidates, or that has three terms, now
moves there at its 500th candidate. The rule for three terms, and the longer rounds of their merge, came after the idle run, and the busy machine could not resolve their gain.

| Attempt | Result |
| --- | --- |
| Moving every search at its 700th entry | Simpler, but a word without another and the newest 20 then took 2.2 ms of CPU time instead of 1.0. They fit on the worker. |
| Narrowing a phrase by its inner words | Not built. Stemming precedes the removal of diacritics, so `walkéd` matches the phrase `walked` and has another term. |
| Scanning the collection instead of the entries | Not built. It saves about 0.6 ms, but only if no document matches, since any match needs its score. |
| `oversize_threshold:0` in jemalloc, for large replies and uploads | No change, [as before](../performance/driver-paths.md). |

An absent phrase spends about a third of its time on the text, where the loop waits for memory, and a quarter each on the entries and the fetches.

**The large writes do not grow faster than their data.** The table ran each three times: 12 MB fit in memory that was resident already and
caused no checkpoint, and 120 MB did neither. These are medians in ms per MB on the idle host, each size in a new cluster:

| | 40 of 4 MB | 4 of 40 MB | 2 of 160 MB |
| --- | --- | --- | --- |
| GridFS upload | 13.0 | 11.9 | 11.6 |
| `insertMany` | 14.1 | 16.2 | 16.3 |

With three runs each, the same build had 42 and 921 ms for the upload (MongoDB 58 and 752), and 57 and 1,025 ms for `insertMany` (121 and 1,462).
The table now writes the same total at both sizes. A write of 40 MB also raised a front's peak memory by 159 MB, because the command's buffer lacked
space for the array's indexes and was reallocated. It is now 119 MB. The leader needs 150 MB.
