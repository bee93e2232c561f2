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
three such words showed no gain. Their cost is the storage scan, at 0.3 to 0.5 µs per entry on this machine.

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
