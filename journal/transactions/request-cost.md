# The cost of a request at the leader

## Problem

On `wide`, the stores' own code took about 80 us and 130 allocations per transaction, against a goal of 23 us. A database kept its
whole state and a timer for 3 s after each use. A typical one is used every 7 s, so most transactions then read its record, schema
state and size again. Every statement read the definitions, and every activation forecast the next expiry, which took 8 us without any
TTL index. The rest of the profile was flat: hundreds of other requests run between two statements, so even an open transaction has left
the CPU cache.

## Method

All figures are from the `quick` profile on 4 cores of a virtual machine whose other cores were compiling. One binary varies by 30% from
one minute to the next, so two clusters ran side by side, saturated, with 10,000 databases of 64 KB. They overcommit those cores, so their
times are about twice those of a quiet host. Each pair ran once unless stated.

A temporary program also drove one `DataService` and its engine without sockets: 10,000 databases, 256 interleaved transactions of the
same mix, and 8 KB of unrelated memory traffic per request. It alternated the variants every 400 transactions.

## Changes

| Change | Measured, in us per transaction | Before | After |
| --- | --- | --- | --- |
| Remember the parsed definitions | Store workers, three intervals, overloaded at a fixed rate | 240, 247, 242 | 222, 230, 235 |
| Summaries, together with that | Samples in the `transaction` crate | 35.9 | 21.3 |
| Copy small retained values instead of sharing them | Samples in `bytes`; all user code outside storage | 9.4; 130 | 5.8; 126 |
| Prefetch a batch's state | Without sockets, medians for batches of 1, 4 and 16 | 48.9, 59.0, 38.6 | 45.1, 51.3, 34.4 |
| | Store workers of the two clusters | 293 | 291 |
| Poll the disk on the worker | Workers + read threads, 4,000 databases evicted four times a second, two runs | 324 + 100, 383 + 117 | 322 + under 2, 384 + under 2 |
| | The same at 1,200 transactions/s | 526 + 62 | 552 + under 2 |

The second row's "after" also had a fix that keeps reads from a tmpfs on the worker, which saves some of this crate's time too. Three
smaller changes were not timed alone: reads no longer record the sizes of values, two counters of a database are allocated on demand, and
a log entry reserves twice the size of its predecessor. A sweep's step now spreads its visits, which by the code took over 1 ms at once.

Without sockets a transaction now takes 34 to 55 us and 48 allocations. Of those samples, 43% are in storage, 33% in `transaction`, and 15%
in `query` and `document`. No function outside storage has 2%. **The goal is not confirmed:** that excludes decoding, replication, the
session registry and the followers.

**Summaries.** A database's state is dropped with its last transaction. The summary includes the CPU budget, or else a tenant could renew
its credit by ending each request. It refers to the definitions weakly, so that the query cache's bound holds. It remembers that the
database is live only for as long as the full state did, because a catalog that loses commits may stage it again. The function that decides
names every field of `ServingCopy`, so a new field does not compile until someone has thought about it.

**Prefetching** needs a batch. The worker collects consecutive data requests itself, and runs them before any other event, so the order of
events is unchanged and the simulator runs the same code. It gained nothing on the overcommitted cores. We kept it for its 8 to 13% on a
core of its own.

**Disk polls.** A read with `RWF_NOWAIT` that misses has already started the disk read. Polls would only add 2.5 ms on a slow disk, or on a
file system without that flag, so a worker stops after 16 failures in a row and then tries with one task in 61. A first statement that polls
has opened its transaction, so it must skip the checks for new work: it would otherwise wait for a leader transfer that waits for it.

## What we did not build

| Idea | Why not |
| --- | --- |
| Begin a transaction without reading its outcome record | That read rejects an old `txnNumber`, and only read-only transactions could omit it. The working set answers it from memory. |
| Cache plans | The planner's functions have about 1% of the samples. |
| Keep a hash of each reply for repair | Recording statements has about 2% of the samples, and serializability would rest on the hash. |
| Record the read of the definitions once per transaction | Repair and rollback rely on the positions in the read set, and the entry costs a few nanoseconds. |
