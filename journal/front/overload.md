# Overload

[front.md](front.md) records the first two admission controllers. The next three sections measure the second, which
limited transactions in progress with tokens. [The last](#the-current-controller) describes its replacement.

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

## Many busy databases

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
of them.

## The current controller

The token controller also failed between cloud machines. A store round trip takes 3 to 6 ms there, so it exceeded its
target and refused transactions while the stores were far from saturated. Commit `affa50a` changed four things together.

| Change | Reason |
| --- | --- |
| The signal is the duration of event loop iterations, on the front and on the leader | It contains no network delay, and it includes the wait in client sockets. We rejected subtracting the minimum round trip, which leaves the jitter. |
| A limit on the rate replaces the tokens | It does not depend on how many transactions end in an interval, or on those that a retry queue holds. |
| Databases with concurrent requests have a target of 0.5 ms, the others of 3 ms | Admitted requests share first-in, first-out loops, so only short loops protect bystanders. Arrival rates cannot tell the classes apart: one of 100 journals gets about the rate of the busiest personal database. |
| A full queue refuses on arrival | A refusal no longer waits for 75 to 100 ms. |

### In the model

`crates/admission/src/tests.rs` runs the controller against one modelled event loop in virtual time. It asserts:

| Scenario | Result |
| --- | --- |
| Three times the capacity, round trips of 0.5 or 6 ms | At least 90% of the capacity in every second. After the first second, over 99% of the refusals are immediate. Latency is normal from 1 s after the load ends. |
| 60% load, round trips of 6 ms, no delivery for 40 of every 200 ms | No refusal. |
| 50% load beside 100 databases with 10 or 150 writers | Every bystander finishes within 8 ms. The 100 get at least 25% of the capacity, and their commit counts differ by at most 2. |
| One database with 1,000 writers | At least 95% of the capacity alone, and 10 to 25% beside an overload. |

### On a cluster

**The limit of 25 ms is not confirmed.** During all runs the host took 5 to 35% of the machine's CPU time away. The steady
load alone had a p99 of 69 ms or more, with either controller, against 15.5 ms earlier. So these runs compare throughput
only, roughly. They used release builds, 9 server cores, 5 generator cores and 5,000 databases of 16 KB, for 3 s each.

| Commits per second | Tokens | Rate limit |
| --- | --- | --- |
| Saturation, 1,024 connections | 23,070 and 23,349 | 20,547, 26,898 and 24,871 |
| Bystanders, 14,000 offered, beside 100 `append` journals of 20 writers | 4,700 and 4,770 | 8,610, 9,700 and 5,310 |
| Those journals | 19,089 and 20,160 | 8,706, 9,980 and 6,304 |
| Bystanders, 14,000 offered, beside one `append` journal of 150 writers | 7,887, 13,896 and 13,886 | 14,154, 14,224 and 7,418 |
| That journal | 2,664, 5,284 and 6,777 | 3,809, 4,292 and 1,778 |

The last run of each cell kept its data in memory (tmpfs), to test the guess that the disk caused the noise. It did not
help: in the rate limit's run, the steady load alone reached only 8,071/s.

- Targets of 0.3 and 1 ms gave the bystanders of the 100 journals 10,870 and 8,712/s. That is within the noise, so the
  default of 0.5 ms is an estimate.
- The journals kept up to 10,000/s while the bystanders missed their rate. The signal is the shorter of two consecutive
  iterations, which ignores stolen time by design, but may also underestimate a queue that comes in bursts. We could not
  separate the two.
- **Failure.** The first version refused a concurrent database once a request had waited for 1 s. 100 journals of 150
  writers then drew 19,000 refusals a second and needed 2.4 to 3.7 attempts per commit. With a limit of 5 s they needed
  1.001. A request that has waited is checked for a revoked credential before it is sent.
- The signal does not include waits for job threads or the disk. An overload of cold reads therefore lengthens latency
  without refusals by the front. We did not measure that case.
