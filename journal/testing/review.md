# Bugs that small transactions and short faults do not reach

The simulator and the promise check run small transactions. This review read the request path for what happens with
large values, long statements and long outages, and tried the suspicions with PyMongo on local clusters. The machine had
a load average above 200 on 32 cores, so no time here is a benchmark.

## Fixed

| Bug | Evidence | Fix | Test |
| --- | --- | --- | --- |
| Each resend of a slow read or single write executed it again. | One aggregation occupied both query threads of its database. | A leader drops a delivery whose call already runs. | `execute_a_resent_write_once` |
| Nothing stopped a statement. | After four aggregations with `maxTimeMS: 200` in two databases, a count of 20,000 documents in a third timed out at 5 s. | The router sends `Cancel` at a call's deadline, or when a reader disconnects. A statement also ends after 10 s without a resend, at a move or drop, and with the term. `query_threads` went from 4 to 16, so that two databases cannot occupy all. The count now takes 0.05 s. | `interrupt_running_and_queued_reads` |
| Repair moved a `$currentDate` field backwards. | The later commit stored a date 1 s before that of the earlier one. | Statements that name the clock run at the time of the repair. | `repair_current_date_with_the_time_of_the_commit` |
| Heartbeats queued behind a large append, so followers elected another leader for every shard of the thread. | Read in the code after 60 MB transactions needed 3 to 8 attempts. CPU starvation may explain those attempts too. | While a large append is in flight, the bulk channel carries a copy of each heartbeat. | `keep_leadership_while_a_large_entry_blocks_the_channel` |
| Each front thread detected a region's outage only while it had a slow call there. | The promise check saw requests held 13 s into an outage, between immediate refusals. | Every router queries one store of each region twice a second. | `detect_an_outage_before_the_first_call` |
| Once all founders of a region were replaced, a node without a cached view never found the region. | In the promise check, a new store waited for over 3 minutes. | Routers exchange the topology with the catalog and the other regions. | `test_replaced_founders.py` |
| One database above `max_worker_transaction_bytes` aborted the older transactions of all others. | Read in the code. | Eviction spares databases below the mean. | `keep_the_transactions_of_a_small_database_at_the_memory_limit` |
| The retry of a write prefetched its recorded reply forever if the reply exceeded a shard of the block cache. | Read in the code: 16 MiB is too large from 4 store threads on. | The task uses the value that the job read. | `repeat_a_reply_that_is_too_large_for_the_cache` |

Two designs were wrong. Answering a cancelled write with an error would record that error as its outcome, and the
driver's retry would never execute; so a cancelled request is dropped like a lost message. Repairing every statement at
the current time changes the `_id` that an upsert generates, and so its reply.

## Tried without finding a bug

- 60 MB transactions with each store killed 0.2 s into a commit, and a move of 360 MB under writes: no lost or repeated
  write, and a longest write of 1.3 s during the move.
- Five stores: two killed at once, then each store and each catalog node wiped in turn.
- A whole region stopped with SIGSTOP for over 65 s, just after ten moves out of it were queued.
- Upserts, unique indexes, a new unique index, a dropped collection and a re-created database under open transactions.
- Writes and other databases through `explain`, `$out`, `$merge`, `$unionWith` and `renameCollection` without the role.

## Open

- Deleted rows count toward `max_database_bytes` until the next checkpoint. With a limit of 300 MB, only 19 MiB fitted
  10 s after everything was deleted.
- A front kept 1 GB of resident memory for at least 30 s after 30 concurrent reads and 16 concurrent writes of 15 MiB.
- A leader transfer for balance does not wait for cursors, nor for transactions older than 1 s.
