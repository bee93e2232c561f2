# The baseline

Commit `9af5a711e20b7a6f34665a1c179990a5e9f48410` is the first on which the main job ran end to end. It uses the shared
LSM tree and no tuning. On it, the PyMongo and Node.js tests of routing, isolation anomalies and SIGKILL passed, and the
generator used for PostgreSQL and MongoDB loaded, ran and verified 1,000 databases of 4 MB without a wrong answer.
The tag `baseline` is on `baf1999`, the first commit that also has the README, with the same storage engine. The figures
below are from `9af5a71`.

## Figures

An otherwise idle 32-core AMD EPYC virtual machine, release build. One region of 3 stores and 2 fronts with 2 threads
each, and 3 catalog nodes, share cores 0 to 8. Each row is one run unless it says otherwise.

```sh
hearthdb cluster start --dir d --regions us-east --cpus 0-8
taskset -c 10-29 hearthdb bench --dir d load
taskset -c 10-29 hearthdb bench --dir d run --seconds 8
taskset -c 10-29 hearthdb bench --dir d search --step-seconds 3 --warmup-seconds 1 --seconds 8
```

| Measurement | Result |
| --- | --- |
| Load of 1,000 databases | 39.7 s |
| Saturation, 800 connections | 25,612/s for 8 s, and 22,783/s for 3 s |
| Server CPU at saturation | 265 us per transaction: fronts 3.3 cores, stores 3.5 |
| Highest rate with p99 <= 25 ms | 5,339/s; p99 11.2, 11.3 and 21.8 ms in three runs of 8 s |
| p99 at 2,847, 5,695 and 11,391/s, 3 s each | 9.1, 28.5 and 55.3 ms |
| 200/s directly after the load | p50 25.6 ms, p99 911 ms |
| Disk use afterwards, three replicas | 9.9 GB |

The peers on the same kind of machine and the same cores, with three replicas and fsync, one run of 8 s per rate:

| | Highest rate tried with p99 <= 25 ms | Saturation | Server CPU there |
| --- | --- | --- | --- |
| PostgreSQL 18.6 | 7,500/s (p99 10.4 ms; no higher rate was tried) | 7,491/s | 980 us |
| MongoDB 7.0.34 | 1,800/s (2,400/s had 70.6 ms) | 3,387/s | 2,383 us |

PostgreSQL's saturation run came directly after its load, and understates it: a later open-loop run reached the same
rate with 6.7 of the 9 cores.

## What the figures say

The baseline saturates at three times PostgreSQL's rate, yet holds less than PostgreSQL under the latency limit. Stalls
of 100 ms and more set that limit, not throughput. They were not profiled, but two observations point to the LSM tree's
background work: they were worst directly after the load, and a cluster with 1.2 GB of data instead of 4 GB held
16,000/s at a p99 of 14 ms for 4 s. The search began about 25 s after the load, so a settled tree may hold more.

Saturation used only 6.8 of the 9 cores, and the four front threads were 83% busy.
