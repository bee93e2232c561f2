# Measurements of release 0.1.0

Every run that preceded the release, with the worse ones. [The manual](../../docs/operations/performance.md) has the current figures.
Two later findings qualify these: PostgreSQL reached 10,350/s on a quiet host, and the working set of the cold run below
fits in memory.

On 9 cores, with three replicas, fsync and authentication, the [Pulsewell workload](../../docs/operations/benchmark.md) gives:

| | HearthDB | PostgreSQL 18.6 | MongoDB 7.0.34 | Goal |
| --- | --- | --- | --- | --- |
| Highest throughput, transactions/s | 39,300 to 45,500 | 8,400 | 3,400 | |
| Server CPU per transaction there | 158 to 192 us | 940 us | 2,380 us | 120 us: missed |
| Highest rate with p99 <= 25 ms for 5 to 8 s | 29,000/s | 7,500/s, in one of two runs | 1,800/s | |
| The same for 60 s | 23,000/s, in one of three runs | not measured | not measured | 65,000/s: missed |
| The same for 10 minutes | none shown; 23,000/s failed | not measured | not measured | 65,000/s: missed |

![p99 latency against offered load](latency.svg)

## Method

The machine is an otherwise idle 32-core AMD EPYC virtual machine with one virtual disk, on a host that has other tenants.
All server processes share cores 0 to 8, with default settings. The data is 1,000 databases of 4 MB. Every answer is
checked, and none was wrong. Latency includes about 2 ms of think time. The build is `--release`, of commit `82dd59e`.

```sh
hearthdb cluster start --dir data --regions us-east --cpus 0-8   # in another terminal
bench="taskset -c 10-29 hearthdb bench --dir data"
$bench load
$bench run --threads 7 --seconds 6                               # saturation
$bench run --threads 7 --seconds 60 --rate 23000 --connections 960
```

The peers ran on the same kind of machine and cores, with three replicas and fsync, shared tables or collections, 64 or 96
connections, and a separate generator of the same workload. PostgreSQL was serializable; MongoDB has snapshot isolation.

## The main workload

Three rounds alternated with the tag `baseline`. *Host wait* is the time that the virtual CPUs waited for the host during
HearthDB's whole round. It may explain the slow runs, but they were not repeated on a quiet host.

| Round | Host wait | Saturation | CPU per transaction | `baseline` | 23,000/s for 60 s: p50, p99 | Seconds with p99 > 25 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 s | 39,283/s | 192 us | 25,589/s, 265 us | 9.7, 22.8 ms | 6 |
| 2, with three regions on the 9 cores | 27 s | 41,673/s | 175 us | 22,250/s, 219 us | 10.5, 42 ms | 16 |
| 3 | 77 s | 45,475/s | 158 us | 21,695/s, 262 us | 9.8, 129 ms | 5 |

Round 3 continued for 10 minutes at 23,000/s: p50 10.7 ms, p99 763 ms, 152 of 600 seconds above the limit, and 0.15% of
the transactions failed. The three replicas grew to 34 GB. Even on a quiet host, a few transactions take about 0.8 s, for
an unknown reason.

One run of 5 s per rate, in round 1:

| Offered per second | 200 | 2,000 | 10,000 | 20,000 | 23,000 | 26,000 | 29,000 | 32,000 | 35,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p50, ms | 4.0 | 4.3 | 5.5 | 8.8 | 9.9 | 10.8 | 11.6 | 12.6 | 14.2 |
| p99, ms | 12.6 | 8.1 | 10.9 | 17.9 | 18.9 | 23.8 | 23.1 | 29.4 | 38.9 |
| CPU per transaction, us | 1,847 | 1,045 | 493 | 281 | 260 | 234 | 221 | 215 | 207 |

At light load, p50 is about 1.5 ms above think time plus one log sync. The goal is 1 ms.

PostgreSQL had a p99 of 10.4 ms at 7,500/s on a quiet host. In a second series, with 39 s of host wait, it fell behind at
7,500, 8,500 and 9,500/s, and committed at most 8,390/s. The plot shows the first series, and 8,500/s from the second.

### The generator is not the limit

Its 7 threads used at most 5.9 cores, and in the table above started 99% of the transactions within 0.4 ms of their
schedule. More threads lower the result, because on one machine the servers pay for waking them. In round 2:

| Generator | Saturation | Server CPU per transaction |
| --- | --- | --- |
| `--threads 7` | 41,673/s | 175 us |
| `--threads 20`, the default on 20 cores | 32,829/s | 225 us |
| `--threads 10 --poll-interval-us 150` | 39,903/s | 185 us |

### Roofline

| Per transaction | Alone | In the saturated cluster |
| --- | --- | --- |
| 4.55 round trips through the event loop and loopback TCP | 47 to 64 us | Fronts: 86 to 94 us, about 73% of it in the kernel |
| 0.8 commits applied, checkpointed and merged on three replicas | 17 to 19 us | Stores: 73 to 102 us, with queries, validation and the log |
| Sum | 64 to 83 us, or 108,000 to 141,000/s | 158 to 192 us |

The left column omits query execution, so it is an upper bound on throughput. The cluster reaches about a third of it.
The three store threads saturate first. Their profile is flat and is led by pointer loads, copies and allocation.

## Cold data, restarts, moves and failover

Single runs on the same kind of machine. All but failover used `--front-threads 3`.

| Measurement | Result |
| --- | --- |
| `scripts/benchmark_storage.py`: 8 GB per store in 660 MB of memory, page cache evicted every 0.25 s | Saturation at 29,200/s and 280 us; p99 18.3 ms at 15,000/s for 10 s |
| Transactions on idle databases | Mean 5.7 ms, against 4.3 ms warm |
| Restart of a store with 6 GB | 0.3 to 0.5 s in five of six; 4.6 s directly after the load |
| `scripts/benchmark_control.py moves`, 4 MB each | 99 to 122 a second, at 35 ms of CPU and 16 to 20 MB written each |
| `--moves-per-minute 40000`, 64 KB each, beside 15,000/s | All succeeded; longest write pause 174 ms; bystander p99 29.4 ms, which misses the limit |
| `--failover kill` at 16,100/s | No failures; slowest transaction 91 ms; p99 of 34 and 53 ms in two seconds after the store's return |
| `--failover isolate` at 16,100/s | No failures; slowest transaction 941 ms, and 787 ms among bystanders; p99 of 98 ms in one later second |

## Measured only on a busy machine

These used the `quick` profile and earlier commits, beside other work. Treat them as approximate.

| Measurement | Result | Commands and details |
| --- | --- | --- |
| `--tls` | About 27 us more per transaction, at the fronts | [Event loop](event-loop.md) |
| 150 writers append to one journal | 17,600 commits/s alone (goal: 24,000), 1.0 attempts each | [Abort storms](../transactions/abort-storms.md) |
| 150 writers read, modify and write one counter | About 200 commits/s, 2.0 attempts each, no starved writer | [Abort storms](../transactions/abort-storms.md) |
| 1,600 slow transactions a second | Saturation unchanged | [Slow clients](../front/slow-clients.md) |
| 14,000/s offered beside 100 busy journals | Bystanders commit 5,300 to 9,700/s. Their p99 limit and the recovery from overload are not confirmed. | [Overload](../front/overload.md) |
| 30 million empty databases | Created at 34,800/s; 8.1 GB on all 12 replicas; saturation 2% lower | [Thirty million databases](thirty-million-databases.md) |
| 85 other command shapes through PyMongo | Faster than MongoDB in 48. Single and bulk writes take 0.14 to 0.73 of its time, small reads 0.6 to 3.6, large replies 1.4 to 2.2, and a first `estimatedDocumentCount` 34. | [Other shapes](other-shapes.md) |

## Eight regions on separate machines

52 shared cloud machines of 8 cores, with 60 to 150 ms between regions. One region has 9 stores and a third of the load;
the others have 3 each. A store has 3 threads on 6 cores. Each of 22 generator machines runs a front on 3 cores, so stores
and fronts have 246 cores. All figures are single runs of `hearthdb bench` with
[several generators](../../docs/operations/benchmark.md#several-generators), without TLS and with `runtime.max_batch_interval_us = 2000`. Every
reply was checked and none was wrong; the final reconciliation was skipped.

**Scaled down:** the 2 million active databases start at 16 KB, not 4 MB. Only the 4,400 moving ones have 4 MB.

The machines' traffic passes through user-space tunnels, and their speeds differ by up to a factor of two. A round trip
inside a region takes 1.5 to 4.0 ms when idle. The workload's round trips and think times over a bare TCP echo have a p99
of 20 to 47 ms, 33 ms for the median pair, so **the 25 ms goal is below this network's floor**.

| Run | Commits/s | Failed | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 300,000/s for 5 minutes, load shedding off | 299,593 | 0.13%, all on one generator | 63 | 1,070; 190 without that generator |
| The same with one store of the large region killed and replaced | 296,529 | 1.2% | 77 | failed; 115 to 277 at 13 of the other regions' 14 generators |
| Closed loop for 15 s | 450,181 | 0 | 124 | 1,720 |
| 30,000/s for 10 s | 30,013 | 0 | 21 | 87 |
| The same through a front on another machine | 30,030 | 0 | 50 | 743 |

The first two rows are of commit `7b68a8f`; the other rows and the next table are of `3405836`. At 300,000/s,
sampled stores with 4 threads had them about half busy, and their single-threaded tunnels 50 to 80% busy. The peak was
not profiled.

The next run offers 300,000/s, 40,000 moves a minute, 15,000 slow transactions a second and one `rmw` journal per region.
It commits 227,659/s and completes 10,200 moves a minute, so it **misses the goal**. More than 1% of the arrivals time out
in most seconds, so the table gives thousands of commits per second instead of a p99.

| Second | 15 | 22 | 25 | 30 | 35 | 38 | 46 | 50 | 55 | 62 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The large region; a store is killed at 21 s | 96 | 69 | 11 | 0 | 0 | 37 | 25 | 7 | 56 | 23 |
| A region cut off from 36 to 51 s | 26 | 28 | 27 | 29 | 28 | 28 | 0 | 0 | 28 | 24 |
| The other six | 156 | 154 | 157 | 156 | 156 | 154 | 161 | 155 | 160 | 157 |

Writes to moving databases paused for up to 53 s in that run, and for up to 5 s in an overloaded run without faults.

| One region: stores with 1 thread and 3 replicas, as many generators | 3 | 6 | 12 |
| --- | --- | --- | --- |
| Saturation, commits/s (`quick` profile, commit `edf7003`) | 31,310 | 54,160 | 111,954 |
| Efficiency | | 86% | 89% |

A fourth store that joined under 8,000/s took 5 of 18 leaders, and no transaction failed. Stores with 15 to 16 GB were
ready 1.4 to 2.4 s after all nodes were killed.

### Sizing

These are **extrapolations** from the runs above, for 30 million databases of 4 MB and three replicas.

| Resource | Basis | Pulsewell | 100 million databases, 1,000,000/s |
| --- | --- | --- | --- |
| Front cores | 137 us per transaction, 60% busy | 70 | 230 |
| Store cores | 180 served 300,000/s with no room for a failure | 270 | 900 |
| Disk | 2.6 MB per database and replica, half full | 470 TB | 1,560 TB |
| Stores with 8 TB each | | 60 | 195 |
| Links between regions | 667 moves a second of 2.6 MB | 1.7 GB/s | The same per move |
| Disk writes of those moves | 16 to 20 MB each | 12 GB/s in all | The same per move |

Disk space, not CPU time, sets the number of stores. The catalog is one Raft group, so its rate of creates and moves does
not grow with the cluster, and every region's directory holds all names.

## Against 6d89d5c

Three alternating runs of `wide` on one idle machine showed no gain in 6d89d5c, and a loss that is within their spread.

| | 0.1.0 | 6d89d5c |
| --- | --- | --- |
| Saturated: transactions/s | 26,100 to 30,700 | 23,500 to 27,300 |
| Saturated: CPU time | 236 to 286 us | 260 to 302 us |
| At 15,000/s: CPU time | 360 to 398 us | 386 to 406 us |
| At 15,000/s: p99 | 15.0 to 28.2 ms | 16.9 to 21.2 ms |
