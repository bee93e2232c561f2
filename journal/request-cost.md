# The cost of a request above the storage engine

## Problem

With 33,000 active databases per thread, the three store workers took about 130 us per transaction of `wide`. About half
of it was outside the engine. The goal for that part, with the sockets and the log threads, was 35 us. **It was missed**:
the last cluster profiles show 41 and 50 us in user code, 11 and 13 us in system calls, and 5 to 8 us on the log threads.

All figures are from the `quick` profile on a 32-core AMD EPYC virtual machine whose other cores were compiling. The same
binary varies by 30% from one minute to the next, so only runs side by side are comparable, and those agree within
about 3%. A dependent cache miss takes about 200 ns there.

## Where the time went

The workers run about 80,000 instructions per transaction outside the engine, about 40% of them in the query layer. The
time was in single loads instead: the first use of the database's state, of the transaction, and of each reference count.
Hundreds of other requests run between two statements, so even an open transaction has left the CPU cache.

## Changes

`store_benchmark --databases 10000` with 20,000 or 25,000 transactions/s offered, each change side by side with its parent, once.
The figures are the workers' us per transaction, engine included, in the last three of five intervals.

| Change | Before | After |
| --- | --- | --- |
| Prefetch a batch's database and transaction state, one level of pointers at a time | 87.9, 78.9, 91.0 | 79.5, 73.6, 86.1 |
| Copy small retained values instead of sharing them; reserve log entries; fewer timers | 86.8, 96.8, 87.9 | 81.2, 87.3, 81.0 |
| Prefetch the batch's working sets too | 84.2, 92.6, 81.6 | 81.8, 89.5, 80.1 |
| Remember the parsed definitions, instead of reading their row in each statement | 69.6, 93.1, 84.2 | 66.4, 89.2, 78.3 |
| Plan `{_id: value}` directly; encode outcome records on the stack | 53.9, 73.1, 72.7 | 51.8, 70.9, 71.2 |
| Reuse the buffer of a log frame (the log threads' time) | 9.5, 14.4, 12.6 | 8.6, 13.3, 11.9 |

The last three of the workers' rows are close to the noise.

**Summaries** came first, and were not timed by themselves. A database kept 1.7 KB of state and three timers for 3 s after
each use, and then read its record, schema state, definitions and size again. Now that state is dropped with the last
transaction, and a summary replaces it. The summary includes the CPU budget, or else a tenant could renew its credit by
ending each request. It refers to the definitions weakly, so that the query cache's bound holds. A database stays active
if it is contended, near its size limit, about to expire a document, or busy enough to appear in usage reports.

**Proposals during a write.** A commit waited for the leader's running sync, and then for a follower's. With 3,000
databases and no think time, p50 in ms, three intervals side by side:

| Transactions/s, sync | Before | After |
| --- | --- | --- |
| 3,000, 0.8 ms | 5.0, 5.0, 4.9 | 4.6, 4.6, 4.7 |
| 30,000, 3 ms | 22.0, 15.0, 16.4 | 19.7, 14.8, 15.3 |

At the low rate it costs 6% more messages, and the workers' time changed by -2% to +6%.

## Other shapes

The workers' us per operation with 10,000 databases, side by side, three intervals. "Before" has none of these changes
and the earlier engine and allocator, so the table shows the sum of all.

| Workload | Before | After |
| --- | --- | --- |
| `pulsewell` | 115, 121, 111 | 64, 67, 73 |
| `random-keys` | 52, 58, 56 | 41, 45, 41 |
| `upserts` | 201, 208, 174 | 160, 190, 127 |
| `deletes` | 237, 276, 233 | 146, 173, 133 |
| `overwrites` | 67, 47, 39 | 44, 31, 29 |
| `hot-database` | 37, 38, 45 | 32, 36, 37 |
| `large-documents` | 495, 402, 422 | 583, 440, 305 |

The first two intervals of `large-documents` are worse, with many long iterations, probably because the heap was growing.
Their background jobs took 372 and 465 us instead of 654 and 617.

## Long iterations

In a saturated profile, every run of samples that stayed in one function for 3 ms or more was the kernel clearing a fresh
huge page, for up to 11 ms. The server now keeps a reserve of touched pages. The benchmark does not, so it still
shows such iterations. A shard now also fires at most 256 timers per iteration.

## What did not help

Boxing a database's record and captured changes, and prefetching a quarter less of its state: 79.9, 79.4, 79.7 and
76.9 us, against 81.3, 79.5, 78.9 and 76.8. We reverted it.

## What we did not build

| Idea | Why not |
| --- | --- |
| Write outcome records without reading them | The read at a transaction's start is what rejects an old `txnNumber`, and rewriting a bucket is what expires records. The read takes 0.5 us per transaction, and loading the buckets of woken databases up to 3 us. |
| Drop a record once its session has moved on | A late retry would get "unknown" instead of "committed". |
| 64 buckets instead of 256 | An estimated third of their memory, for a format change and larger commits. |
| Keep a hash of each reply for repair | An estimated 1.5 us, but serializability would rest on the hash. |
| Cache plans | After the `_id` path, planning is at most about 1 us per transaction. |
| Propose in every iteration | By calculation, 0.4 ms less per commit for 4 us more per transaction, which a shorter `max_sync_interval_us` also offers. |

## Wrong guesses

- We expected clock reads, metering and parsing to matter. Clock reads are 0.5 us per transaction, and no function of
  the query layer is above 0.8 us.
- Reading a reference count early, to prefetch it, still waited for memory (0.8 us). Copying the value removed the count.
- Prefetching is not free: it takes 4 to 6 us, because the hash lookups of its first step still wait for memory.
