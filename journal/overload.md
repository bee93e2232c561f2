# Overload

[front.md](front.md) records how the admission controller was chosen. This entry measures three kinds of overload
against it, and records one that it does not handle.

Commit `7adaf9c`, `quick` profile, 2,000 databases of 100 KB, a steady load of 14,000/s. The servers had 9 cores and the
generator 5 cores of a 32-core AMD EPYC virtual machine whose other cores and disk were in use. Saturation was 30,500 to
33,200/s. Each figure is one run; `scripts/benchmark_scenarios.py overload journals` runs these scenarios.

## A burst of 100,000 arrivals a second

| Second | Before | Burst 1 | Burst 2 | Burst 3 | After 1 | After 2 | After 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commits | 13,830 | 34,325 | 34,311 | 24,456 | 18,053 | 13,918 | 14,075 |
| p99, ms | 15.5 | | | | 197 | 19.9 | 17.4 |

The burst averaged 31,000/s, and latency recovered within 2 s. We did not find the cause of the dip in its third second.
With 1,600 connections nearly all excess arrivals expired in the generator, as they would in a driver's pool, so this run
hardly exercises refusals. The runs in [front.md](front.md), with up to 10,000 connections, do.

## One abusive database

500 connections scan one database in a closed loop. It completed 4,758 scans a second with a p99 of 1.1 s and 1.13
attempts each, while the other databases kept their rate at a p99 of 21.9 ms. On the baseline the same scans ran at
33,613/s and raised the others' p99 to 168 ms. That difference was already there before time slices were added (19.1 ms
without and 21.8 ms with them, beside 12,000/s), and we did not isolate its cause.

## Many busy databases: not solved

100 `append` journals with 150 writers each keep the region saturated. The region commits about 30,000/s, but the
bystanders get only 3,301 of their 14,000/s, at a mean of 235 ms, which includes up to 100 ms in the generator's queue.

| Guess | Observation |
| --- | --- |
| Admission refuses the bystanders | No: they needed 1.02 attempts per commit, and the writers 1.84. |
| Commits queue for the disk | Not mainly: three reads and a read-only commit in an open transaction took 69 ms. |
| The delay target of 5 ms is too high | At 2 ms the bystanders got 5,503/s, and saturation was 4% lower. |

A trace of the controller showed sampled delays of 3 to 19 ms around its target, while clients saw about 17 ms per
request: the sample excludes the wait in the front's client sockets. Transactions also move in convoys, with 0 to 174
ending in one interval. Tokens are withdrawn in proportion to that count, so almost none are withdrawn in slow intervals in
which few end.

Admission is fair, but once admitted, every request waits in the same saturated event loops, and a bystander makes 4.55
of them. The next thing to try is a much lower delay target for databases with many recent arrivals, so that they alone
leave the fronts some idle time.
