# Polling, the thread layout, and one hot store

At 8,000 transactions/s the median took 7 ms, of which 2 ms are think time and 0.5 ms a sync. PostgreSQL takes 4.6 ms. The
workers were mostly idle, but a transaction passes through an event loop over twenty times, and each pass paid for waking a
halted virtual CPU or for the [batch interval](event-loop.md).

All figures are from 32-core AMD EPYC virtual machines with the servers on 9 cores, real syncs, and a generator with the Node.js
handshake. Each is one step of 3 to 8 s, and a cell is p50/p99 in ms. Variants of one row were switched at run time in one cluster.
Saturation of one layout varied from 29,000 to 34,000/s between steps, so only large differences mean anything.

## Polling

One thread per store, and two fronts of two threads.

| Data and rate | Batch interval | Polling while the CPU is the thread's own | Always polling |
| --- | --- | --- | --- |
| 5,000 databases, 8,000/s | 6.6/12.6 | 4.1/8.5 | 4.5/10.4 |
| 40,000 databases, 22,300/s | 15.3/66 | 8.0/44 | |
| The same with two threads per store, 21,900/s | 16.7/49 | 9.7/43 | 12.1/169 |
| The same, 8,000/s | 6.9/14.5 | 7.1/15.6 | |

With ten workers on nine CPUs, always polling made the tail worse: a runnable thread waits for another's whole time slice, while
a blocked one preempts it. Yielding after every iteration gave a p99 of 43 to 84 ms there. So a worker reads from `schedstat` how
long it waits for its CPU, and polls only while that is short. The thresholds of 10% and 20% were chosen, not tuned.

The cost is CPU time at partial load: about 920 us per transaction at 8,000/s, against 600.

## Other changes

| Change | Its own gain |
| --- | --- |
| A leader proposes while its own log write runs or waits | 4.5/11.5 to 4.2/8.8 at 8,000/s, with a fixed interval of 150 us; 8.0/44 to 6.6/19 at 22,300/s, with 300 us. The interval is now a quarter of that between syncs. |
| `crc-fast` for frames | Checksums took 0.8% of the profile before, and 0.8% after, partly in the storage engine. Not shown. |
| Prefetching ready clients, and counting sent messages once per iteration | Not timed. Those functions had about 1% of the profile. |
| `send` in place of `writev` for TLS records | Not timed. `writev` had 1% of the profile. TLS then cost 15%, 22% and 5% of the saturated rate in three pairs of runs. |

## What was not kept

| Attempt | Result |
| --- | --- |
| No spacing of syncs | 4.2/9.4 at 8,000/s, the same as overlapping the proposals, but it [costs CPU time](../replication/shared-log.md) under load. |
| Pinning the workers, and the other threads to the two remaining CPUs | On `warm` at 31,500/s: 26.6 and 29.3 ms of p99, against 25.0 and 31.3. On many small databases it had the best step twice (14.6 against 44, and 23.5 against 100 and 164), but one store was at its limit then, and pinning only the workers had one of the worst. Unpinned polling workers wait for a CPU about 1% of the time. It would also confine disk reads and long statements to two CPUs. Worth repeating with even load. |
| Two threads per store | 29,000 to 34,000/s saturated on 40,000 databases, against 31,000 to 32,000, and a median of 6.6 to 7.1 ms at 8,000/s, because the workers share CPUs. On 100,000 databases it reached 34,251/s against 22,792, but the host disturbed the second run. |
| Three threads per store | 20,000 to 27,000/s. |
| Two threads per store, and three fronts of one thread | 23,000 to 32,000/s, and a median of 6.1 ms at 8,000/s. |
| Reno in place of BBR | 34,608 against 31,160/s in one cluster, and 29,983 against 34,382 in another. |

A node still starts one worker per CPU. A store with fewer threads than its region began with exits, so a lower default would
stop existing stores at their upgrade.

## One store saturated first

We suspected checkpoints, slow syncs and page faults. But a step had at most 8 syncs above 5 ms, and its p99 followed the number of long
iterations in which a store was computing. The busy time of each worker showed the cause: in every cluster the third store was the busiest.
With one thread each it was 96 to 100% busy under high load, and the others 78 to 93%. At 8,000/s on `warm` it was 75% against 41 and 45%.

Leaders and databases were spread evenly. But the catalog assigned shards in a fixed order, so every third database had the same
leader, and the generator's busiest databases are those with a multiple of three as their number. In a run on 800 databases, that store
made 59% of the commits. An application that creates three databases per user would see the same. Starting each round of assignments one shard later
gave the three stores 32%, 33% and 35%. That still fails for every 18th database, so a round now starts at a hash of its number. All figures above precede that change.

Balancing still counts leaders and ignores their load.
