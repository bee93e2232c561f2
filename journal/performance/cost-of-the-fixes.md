# What the fixes cost

## After 6d89d5c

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

## Release 0.5.0

Plain release builds of 0.4.0 (3436c0fc) and 0.5.0 (eb669b95) alternated three times on one idle 32-core AMD EPYC virtual machine, 0.4.0 first, with the servers on 9 cores.
Both ran under the script and the generator of eb669b95, and each run loaded new data. 0.4.0 skipped the step `15000:60`, which is above its saturation.

```bash
scripts/benchmark_main_job.py real --runs 1 --preload-seconds 45 --rates max:15,15000:60,max:12:evicted
scripts/benchmark_main_job.py wide --runs 1 --preload-seconds 30 --rates max:15,21000:25
```

**All three runs of 0.5.0 were killed at a timeout of 340 s, before the result of `wide` at 21,000/s.** So that step has no figure, and their counters on `wide` were not reconciled.
The timeout was too short: 0.4.0 needed 300 s, and the additional step takes 62 s. The measurement was not repeated. No completed step had a failed transaction, and no other reconciliation reported an error.

| Runs in order | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Duration, s | 301; 300; 299 | 340; 340; 340, all killed |
| CPU time measured by the host, s | 2,676; 2,598; 2,589 | 3,537; 3,409; 3,443 |
| Wait for the host's CPUs, s | 1.5; 0.8; 0.9 | 5.0; 3.7; 1.0 |

The last four columns are per transaction.

| Step | Version | Run | Transactions/s | p50, p99, ms | CPU time of stores + fronts, us | `busy`, us | Sets loaded, blocks | KB read, written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real` `max:15` | 0.4.0 | 1 | 12,054 | 28.9, 105.0 | 388 + 272 | 241 | 0.29, 20.7 | 0, 13 |
| `real` `max:15` | 0.4.0 | 2 | 11,888 | 30.3, 98.5 | 388 + 272 | 245 | 0.30, 21.5 | 0, 13 |
| `real` `max:15` | 0.4.0 | 3 | 11,794 | 30.7, 95.8 | 393 + 276 | 247 | 0.29, 21.0 | 0, 13 |
| `real` `max:15` | 0.5.0 | 1 | 23,797 | 16.1, 35.3 | 194 + 166 | 122 | 0.00, 1.4 | 0, 14 |
| `real` `max:15` | 0.5.0 | 2 | 26,366 | 14.2, 33.8 | 171 + 150 | 109 | 0.00, 1.5 | 0, 13 |
| `real` `max:15` | 0.5.0 | 3 | 29,182 | 12.3, 33.8 | 157 + 136 | 99 | 0.00, 1.5 | 0, 14 |
| `real` `max:12:evicted` | 0.4.0 | 1 | 4,862 | 71.2, 217.0 | 907 + 490 | 598 | 0.42, 32.6 | 161, 12 |
| `real` `max:12:evicted` | 0.4.0 | 2 | 4,968 | 66.8, 267.0 | 907 + 487 | 584 | 0.39, 31.3 | 158, 12 |
| `real` `max:12:evicted` | 0.4.0 | 3 | 5,083 | 69.6, 209.0 | 895 + 462 | 575 | 0.38, 32.2 | 158, 13 |
| `real` `max:12:evicted` | 0.5.0 | 1 | 21,544 | 16.2, 53.2 | 215 + 182 | 135 | 0.00, 1.7 | 14, 14 |
| `real` `max:12:evicted` | 0.5.0 | 2 | 20,115 | 18.5, 49.1 | 231 + 192 | 145 | 0.00, 1.7 | 14, 15 |
| `real` `max:12:evicted` | 0.5.0 | 3 | 22,985 | 15.7, 45.3 | 202 + 171 | 127 | 0.00, 1.8 | 14, 15 |
| `real` `15000:60` | 0.5.0 | 1 | 15,029 | 5.8, 12.8 | 282 + 266 | 178 | 0.00, 1.5 | 0, 14 |
| `real` `15000:60` | 0.5.0 | 2 | 15,016 | 6.6, 14.1 | 283 + 266 | 186 | 0.00, 1.5 | 0, 14 |
| `real` `15000:60` | 0.5.0 | 3 | 14,945 | 5.3, 11.2 | 277 + 267 | 175 | 0.00, 1.5 | 0, 15 |
| `wide` `max:15` | 0.4.0 | 1 | 29,909 | 28.0, 127.0 | 138 + 129 | 96 | 0.01, 0.8 | 1, 7 |
| `wide` `max:15` | 0.4.0 | 2 | 28,995 | 28.3, 124.0 | 140 + 131 | 99 | 0.01, 0.8 | 1, 7 |
| `wide` `max:15` | 0.4.0 | 3 | 27,008 | 32.0, 127.0 | 152 + 137 | 106 | 0.01, 0.7 | 1, 7 |
| `wide` `max:15` | 0.5.0 | 1 | 26,740 | 35.4, 95.4 | 136 + 143 | 108 | 0.01, 0.8 | 1, 7 |
| `wide` `max:15` | 0.5.0 | 2 | 25,265 | 35.6, 117.0 | 144 + 150 | 114 | 0.01, 0.8 | 1, 7 |
| `wide` `max:15` | 0.5.0 | 3 | 35,810 | 24.8, 101.0 | 106 + 110 | 81 | 0.01, 0.7 | 1, 7 |
| `wide` `21000:25` | 0.4.0 | 1 | 21,011 | 10.4, 44.1 | 193 + 190 | 137 | 0.00, 0.6 | 1, 8 |
| `wide` `21000:25` | 0.4.0 | 2 | 20,981 | 7.0, 25.3 | 191 + 190 | 138 | 0.00, 0.6 | 1, 8 |
| `wide` `21000:25` | 0.4.0 | 3 | 21,033 | 9.2, 39.5 | 188 + 190 | 138 | 0.00, 0.6 | 1, 8 |

### What the fixes cost

**No cost shows beyond the spread, on either shape.** That spread is wide: the fastest saturated run of 0.5.0 exceeds the slowest by 23% on `real` and by 42% on `wide`, so a cost of 10% could go unseen.
Its fastest run on both shapes was the one with the least wait for the host. Three runs do not show that the wait caused the difference.

0.4.0 also lacks the release's speed work, so the comparison with it gives the net effect: by medians, `real` is 2.2 times as fast cached and 4.3 times evicted, [partly because of its small budget](where-the-time-goes.md#after-the-checkpoints-stopped-looking-up-every-row).
On `wide`, the median is 8% lower, but the range of 0.5.0 contains that of 0.4.0.

The [earlier](where-the-time-goes.md#after) [plain builds](where-the-time-goes.md#real-after-the-fixes-of-the-limits) ran on other machines. Every range overlaps that of 0.5.0:

| | Earlier commit | Its runs | 0.5.0 | 0.4.0, then and now |
| --- | --- | --- | --- | --- |
| `real`, saturated, /s | e07f8cb2 | 26,707 to 30,203 | 23,797 to 29,182 | 11,352 to 12,648; 11,794 to 12,054 |
| `real`, p99 at 15,000/s, ms | e07f8cb2 | 11.8 to 12.2 | 11.2 to 14.1 | |
| `real`, evicted, /s | e07f8cb2 | 22,080 to 24,030 | 20,115 to 22,985 | 4,755 to 5,336; 4,862 to 5,083 |
| `wide`, saturated, /s | 92a443dc, on grown data | 25,045 to 29,079 | 25,265 to 35,810 | 25,802 to 29,788; 27,008 to 29,909 |

The evicted median is 10% below that of e07f8cb2, which these runs neither establish as a cost nor exclude. On `real`, 92a443dc predates the fix of the checkpoints' lookups:
it saturated at 19,108 to 21,043/s plain, and at 22,741 to 27,791/s optimized. The optimized build was not measured again.

| Goal | 0.5.0, plain |
| --- | --- |
| `real`: 24,000/s saturated | Met in two runs. The first missed it by 1%. |
| `real`: 15,000/s at p99 <= 25 ms | Met in all three |
| `real`, evicted: 12,000/s and at most 30 KB of reads | Met in all three |
| `wide`: 27,000/s at p99 <= 25 ms | Not met: that rate was not run, and two runs saturated below it. |
