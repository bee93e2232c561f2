# The front's cost per transaction

## The problem

With the Node.js handshake, a front's user code took about 80 us per transaction plus the session claims, and the goal was 15 plus 3.
**It was missed.** The changes below took 17 to 19% off. In a profile no function had more than 4% of a front's time, and the samples
were on first loads: the kernel's work on the sockets evicts a request's state between any two of its steps.

## Method

The same binary varied by 50% within a minute. So one front of each build ran on the same stores, under one generator, and `perf`
sampled them together. Each front had two threads, in the `quick` profile, with 4,000 databases of 64 KB and 1,200 connections, on four cores of a
busy machine. The figures are us of user time per transaction in three intervals, with the runtime and the allocator.

| Change | Before | After |
| --- | --- | --- |
| A session cache per worker | 64.0, 73.9, 95.8 | 61.4, 69.9, 91.1 |
| That, boxed calls, and completions in prefetched batches | 112.7, 129.8, 134.1 | 107.6, 125.2, 127.3 |
| On top of those, replies without temporary buffers, and counters per flush | 107.6, 125.2, 127.3 | 98.2, 117.1, 117.6 |
| All three, with both fronts on one saturated core | 60.9, 58.5, 57.2 | 50.7, 47.8, 46.5 |
| Field names validated by words, and a prefetch of the session's slot | 40.9, 33.5, 28.9 | 40.4, 33.7, 28.2 |

The second row shows no gain beyond the first. Its fronts ran three iterations per transaction, so they had no batches, and it was not
timed alone in the fourth row's setting. Of the last row we kept the validation, whose share of the profile fell from 0.61% to 0.38%. The
prefetch guessed the session from the connection, which a driver's pool defeats.

The third row was a surprise: a `SmallVec` that grew one byte at a time, and errors that the `bson` crate allocates for absent fields, cost
more than the session table.

## Other paths

The Node.js driver with 200 concurrent operations on one front thread, per request, in one interval of 3 s. Nothing stands out, except that
an iteration with one request pays a socket write for each message.

| Requests | User, us | Kernel, us | Messages sent | Iterations |
| --- | --- | --- | --- | --- |
| `findOne` | 13.4 | 80.3 | 2.30 | 2.06 |
| Retryable `updateOne` | 17.3 | 37.2 | 1.00 | 0.73 |
| A transaction with a read and an insert | 20.7 | 53.8 | 2.37 | 1.04 |
| The same with Mongoose's handshake | 22.1 | 54.3 | 2.58 | 1.06 |

## Stalls

Found by reading, and not timed. Every 250 ms a worker visited all its connections; it now visits those with buffered input, unless
memory or connections are scarce. A worker's route cache was one table of up to 500,000 entries, which rehashed at once. So did a
store's table of claims after each rotation. A sweep still visits 1/256 of the sessions, which is 4,000 at `max_sessions`.

## What remains

Copies of the 304-byte message between the socket and the router; the first loads of a connection, a call and a session slot, each behind
a hash table; and five or six allocations per statement, counted from the code. Each is 1 to 3 us per transaction. The kernel takes twice the user time.
