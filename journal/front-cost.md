# The fronts' CPU time, pacing and the thread layout

The goal was 65 us of front CPU time per transaction, from 130, and a p99 of 25 ms at 50,000 transactions/s on 9 cores.
Both were missed. Saturated fronts take 63 to 88 us while the host is fast, and up to 140 us while it is slow. Under the same
generator, `f3f6b10` takes 96 us on `wide` and the new fronts 87; [main-job-speed.md](main-job-speed.md) has that comparison.
On `wide`, no run met the latency limit above 21,000/s.

## Noise

The machines are 32-core AMD EPYC virtual machines. The same binary saturated at 60,400/s and 31,400/s within a minute,
with little steal time. The generator's CPU time per transaction moves with it, from 88 to 161 us, so it serves as a gauge
of the host, and is given below as `g`. Two methods gave usable comparisons: running the variants at once on different
threads, and switching them every second within one run. Unless stated, builds have no LTO, and the data is 5,000 to
20,000 databases of 16 KB.

## The roofline

`examples/socket_benchmark.rs` in the runtime crate reads and writes 500 bytes per request on 400 loopback connections.
Four runs on a busy machine, in us per request:

| epoll, level-triggered | Edge-triggered | Edge-triggered, Reno | io_uring |
| --- | --- | --- | --- |
| 13.5 to 14.1 | 13.0 to 14.3 | 12.9 to 13.7 | 13.4 to 14.2 |

At 4.55 round trips that is about 60 us per transaction, when the real front took 86 to 100. The io_uring variant has multishot
receives, provided buffers, registered files, deferred task work and batched sends, so we kept epoll. The profile is flat
across the TCP stack, and a send includes the client's receive path. We infer cache misses; there are no hardware counters.

## What helped

| Change | Its own gain |
| --- | --- |
| The generator polls every 100 us | Fronts 99 to 86 us when saturated, 133 to 122 us at 25,000/s; one run each. This is a change of method, not of the server. |
| A session cache per worker, and prefetching for a batch | The prefetching, on one thread of each front and not on the other: 17% and 15% less time in the front's own code, which is 2 to 3% of the thread. The session table's share of the profile had been 4.3%; the cache was not timed alone. |
| Pacing by requests, up to 500 us | See below. |
| One route cache per front | Not timed. By the Zipf distribution, about a tenth of the transactions on 100,000 databases missed a thread's own cache after a minute, at one more round trip each. |
| Counters updated once per flush, boxed calls | Not timed. |

The new log line for long iterations at once showed stalls of 9 to 40 ms in trivial steps. The first touch of a fresh huge
page takes 6 to 10 ms on these machines; see [resident-memory.md](resident-memory.md).

## Pacing

At 30,000/s the six store threads used 3.2 cores, and at 59,000/s 3.4. Their event rate was too low to start the pacer, so
an iteration lasted 0.12 ms and was mostly fixed cost. The pacer now counts requests, not events. With the interval switched
every second at 28,000/s (78% of saturation), medians of six seconds:

| Interval, us | Front cores | Store worker cores | p50, ms | p99, ms (worst second) |
| --- | --- | --- | --- | --- |
| 100 | 3.32 | 3.37 | 14.2 | 41 (116) |
| 300 | 3.26 | 3.28 | 14.8 | 33 (74) |
| 500 | 2.99 | 3.00 | 16.4 | 31 (45) |
| 800 | 2.85 | 2.69 | 17.8 | 34 (64) |

That run reached the full interval at 24,000 requests/s per thread. The default reaches 500 us only at 48,000, to spare
latency at half of the peak. With that ramp, on `wide`, maxima of 150, 500 and 900 us differed by at most 10% in CPU time,
and their p99 had no consistent order. So the gain of the default is small, and not proven there.

## Layout

`wide` after 34 s of saturation, release build, two fronts, one run per row on an otherwise idle machine.

| Threads per store, per front | Saturation | Fronts, stores, `g` in us | p99 at a rate |
| --- | --- | --- | --- |
| 1, 3 | 28,800 and 30,400/s | 119, 130, 145 | 24 ms at 18,000/s, 59 ms at 24,000/s |
| 2, 2 | 48,500 and 47,800/s | 75, 106, 109 | 60 ms at 30,000/s, 44 ms at 42,000/s |
| 2, 2, syncs every 0.5 ms | 49,100 and 43,700/s | 80, 119, 115 | 29 ms at 30,000/s, 172 ms at 42,000/s |
| 2, 2, syncs every 4 ms | 46,200 and 49,100/s | 73, 102, 105 | 32 ms at 27,000/s, 90 ms at 39,000/s |
| 3, 2 | 48,300 and 41,800/s | 72, 135, 111 | 49 ms at 30,000/s, 135 ms at 42,000/s |

The runs of (1, 2), (2, 3) and a first one of (2, 2) lost 1.4 to 3 cores to the host, and saturated at 23,400, 22,700 and
13,700/s. The first row's host was slower too; scaled by `g` it would be 40,000/s, with its three store workers full.
So the local cluster takes two threads per store where it has 3 CPUs for each. The evidence is thin: on a busy machine with
40,000 databases, one thread won four of five saturated pairs, and on small data it costs less CPU time.

With two threads, 30,000/s already uses 7.9 of the 9 cores, because a transaction costs 260 us there against 180 us at
saturation. That leaves little for bursts and checkpoints, and is the largest gap that remains. Each iteration writes to
every peer thread, so fewer and larger writes between nodes are the next thing to try.

## What did not help

| Attempt | Result |
| --- | --- |
| Reading all ready sockets before handling any, and edge-triggered clients (commit `410ec2e`) | 1.475 cores without, 1.478 with, on the two threads of the same fronts |
| Reusing the most recent connection, in the socket benchmark | Within the noise |
| A scheduler slice of 100 us for log threads | Their wait for a CPU fell by half to three quarters, but p50 and p99 did not |
| Slices of 0.3 or 1 ms, or `SCHED_BATCH`, for workers | No gain |
| Pinning each front thread | Up to 5% at saturation. p50 and p99 were better in some runs and much worse in others, always so with three threads per front |
| 3 threads per front | About 15% more front CPU time, relative to `g` |
