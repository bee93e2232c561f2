# What the fixes after 6d89d5c cost

Three alternating runs each of 6d89d5c and c4b2039, which has the earlier fixes, in release builds on one
32-core AMD EPYC virtual machine. The servers had 9 cores. Nothing was tuned. Each cell has the runs in order.

| | 6d89d5c | c4b2039 |
| --- | --- | --- |
| Wait for the host's CPUs, s | 1.1, 23.9, 19.9 | 1.0, 6.4, 3.0 |
| `wide` saturated: transactions/s | 26,271, 23,918, 25,194 | 24,090, 20,220, 26,312 |
| `wide` saturated: CPU time, us | 287, 303, 285 | 290, 342, 262 |
| `wide` at 15,000/s: CPU time, us | 388, 440, 437 | 413, 450, 388 |
| `wide` at 15,000/s: p99, ms | 15.9, 1,020 (975 timeouts), 22.3 | 21.0, 153, 20.1 |
| Node.js transactions/s | 12,719, 9,812, 10,313 | 10,229, 9,321, 10,306 |
| Node.js transactions: CPU time, us | 382, 482, 462 | 444, 500, 432 |
| Node.js retryable updates/s | 32,681, 30,696, 31,149 | 20,088, 19,554, 20,366 |
| Node.js retryable updates: p50, ms | 1.94, 2.03, 2.01 | 3.10, 3.18, 3.07 |
| Node.js retryable updates: CPU time, us | 134, 142, 140 | 197, 212, 192 |

`wide` was `scripts/benchmark_main_job.py wide --rates max,15000 --runs 1 --seconds 30 --preload-seconds 40`, which is
shorter than the default. Its generator is exempt from the session registry, so a second load used the Node.js driver: a
closed loop of 64 sessions in 8 processes, each on its own database, for 15 s. A transaction was one find and one update.
That script is not in the repository, and it did not saturate the servers.

Retryable updates are 36% slower and take 41% more CPU time, probably because of the registry's round trip. The other
differences are within the spread, but the host disturbed 6d89d5c more. In the only quiet pair, the first, `wide` lost
8% and Node.js transactions 20%.

The same `wide` command on 7e0bd1d, which has most of the later fixes, again in three alternating runs. The host was quiet.

| | 6d89d5c | 7e0bd1d |
| --- | --- | --- |
| Wait for the host's CPUs, s | 4.1, 1.5, 1.0 | 0.8, 1.5, 1.8 |
| Saturated: transactions/s | 25,921, 25,592, 25,940 | 23,860, 20,889, 20,093 |
| Saturated: CPU time, us | 283, 281, 271 | 293, 329, 347 |
| Saturated: p99, ms | 105, 102, 114 | 151, 160, 185 |
| Saturated: maximum latency, ms | 2,040, 2,300, 2,340 | 289, 293, 320 |
| At 15,000/s: CPU time, us | 407, 413, 417 | 405, 430, 435 |
| At 15,000/s: p99, ms | 18.2, 18.6, 19.9 | 21.0, 32.3, 30.2 |

The median saturated rate is 19% lower, and the p99 at 15,000/s exceeded 25 ms in two of the three runs. No transaction failed.

The same on f08dda6:

| | 6d89d5c | f08dda6 |
| --- | --- | --- |
| Wait for the host's CPUs, s | 1.6, 1.0, 0.8 | 0.9, 1.2, 1.8 |
| Saturated: transactions/s | 25,307, 28,496, 26,992 | 22,176, 23,897, 23,590 |
| Saturated: CPU time, us | 299, 255, 265 | 312, 289, 294 |
| Saturated: p99, ms | 108, 95, 116 | 161, 161, 159 |
| Saturated: maximum latency, ms | 2,310, 2,090, 2,240 | 264, 303, 276 |
| At 15,000/s: CPU time, us | 411, 406, 399 | 429, 408, 440 |
| At 15,000/s: p99, ms | 18.5, 18.5, 18.7 | 30.9, 22.5, 38.8 |

The median saturated rate is 13% lower, and the p99 at 15,000/s exceeded 25 ms in two of the three runs. No transaction failed.

The same on 2b7f2a0, which has all fixes:

| | 6d89d5c | 2b7f2a0 |
| --- | --- | --- |
| Wait for the host's CPUs, s | 1.3, 0.9, 2.2 | 1.5, 0.9, 2.1 |
| Saturated: transactions/s | 25,922, 27,908, 27,933 | 21,484, 21,666, 24,096 |
| Saturated: CPU time, us | 292, 261, 259 | 325, 320, 289 |
| Saturated: p99, ms | 97, 95, 95 | 146, 150, 143 |
| Saturated: maximum latency, ms | 2,080, 2,250, 2,290 | 282, 254, 310 |
| At 15,000/s: CPU time, us | 421, 401, 415 | 415, 426, 429 |
| At 15,000/s: p99, ms | 17.7, 17.2, 17.7 | 21.9, 30.0, 26.6 |

The median saturated rate is 22% lower, and the p99 at 15,000/s exceeded 25 ms in two of the three runs. No transaction failed.

## After the cheaper session checks

Commit 950b2f7 has [fewer session checks](../../docs/internals/architecture.md#the-session-registry). It alternated with abacb91 on `wide`, three
runs each, with the [same method](../../docs/operations/performance.md#method) but steps of 15 s. Each cell lists the runs in order.

| Version | Saturated | Server CPU time each | p50 at 8,000/s | p99 at 8,000/s |
| --- | --- | --- | --- | --- |
| abacb91 | 15,757; 15,514; 15,699 | 415; 417; 399 us | 11.4; 12.4; 11.3 ms | 30; 41; 23 ms |
| 950b2f7 | 20,222; 16,335; 15,232 | 315; 379; 404 us | 7.0; 7.4; 8.7 ms | 21; 95; 209 ms |

The p50 is lower in every run. The saturation rates overlap, so they show no gain. Each version met the limit of 25 ms at 8,000/s in only
one run, and 950b2f7 had the two worst p99 values. Whether the code or the host caused those is unknown. No lower rate was run.
