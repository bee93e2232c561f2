# One busy journal stopped the writes of every database

**Finder.** A model-run benchmark: beside 150 appending writers, the other databases' p99 exceeded 50 ms in 2 of 10 runs.

**Symptom.** Single seconds had a p99 of 40 to 153 ms. The longest iterations handled about 500 requests, which was the effect and not the cause.

**Cause.** The journal filled the memory for unwritten changes, at whose bound all writes wait for the end of a checkpoint. A trace of a sole store showed a worker
that was idle for 100 to 400 ms at `Pressure::Overloaded`, and then worked off the queue. The journal got there in two ways:

1. It wrote 40 MB/s, and a shard has one checkpoint job at a time, which was slower on a busy CPU.
2. One read that missed its working set copied all of its unwritten rows into an index. That added 41 and 25 MB within 100 ms, to a bound of 143 MB.

**Fix.**

1. Above 7/8 of the bound, a database has one commit in flight, and waits 1 us per byte by which its last commit exceeded 16 KiB. Followers stop applying there,
   because the journal's leader does not know their memory. So the rest is left to the small commits of the shards that a store leads.
2. Beyond 8 MiB in one keyspace, each row reserves its part of the index when it is written.

A sole store on one core, with a budget of 300 MB on tmpfs and 3,500 transactions/s beside the journal. The variants took turns, for four runs of 12 s each.
The machine was busy, so that a second's p99 was 30 to 100 ms without any stall. The counts are the evidence.

| Variant | Samples at `Overloaded`, of 570 in each of two clusters | p99 of the worst second of each run, ms |
| --- | --- | --- |
| Before | 6, 32 | 296, 137, 320, 234 |
| Fix 1 alone, in an earlier series in which the unchanged build had 4 and 13 | 3, 7 | 156, 93, 77, 263 |
| Fix 2 alone | 2, 44 | 119, 96, 196, 254 |
| Both | **0, 0** | 84, 75, 168, 82 |

**Not shown:** that the two slow runs on the idle machine had this cause, and the gain of the followers' part. Three stores on four cores did not stall before the fix either.

**Wrong guesses.** We suspected the admission limiter, whose rate winds up to twice the writers' demand. But its proportional term cuts them at once. We then blamed the disk, and the stalls stayed on tmpfs.

**Tests.** `propose_one_commit_per_database_while_memory_is_low` and `delay_a_commit_by_the_size_of_its_predecessor_while_memory_is_low` in `crates/transaction`, and
`reading_many_unwritten_rows_of_one_keyspace_raises_no_pressure` in `crates/storage`.

**Cost.** A database with over 8 MiB of small commits between checkpoints gets up to twice as many checkpoints. Its writers start to wait an eighth earlier, and so does the count
of 3 s after which stalled checkpoints make a store hand over its shards. On aged databases with a budget of 16 MB, fix 1 changed the saturated rate by -10 to +11% in eight paired intervals, 0% on average.
