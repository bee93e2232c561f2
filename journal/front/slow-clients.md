# Slow clients

A store that keeps every version since its oldest open snapshot needs memory in proportion to the whole region's write
rate. In HearthDB a snapshot belongs to one database and retains only the values that it can see.
`tests/test_slow_clients.py` checks this: after ten rewrites of five documents in each of two databases, one open
snapshot accounts for five old versions.

The runs below use `hearthdb bench run --slow-rate` on commit `7adaf9c`, `quick` profile, on a 32-core AMD EPYC virtual
machine that also ran builds. Each was made once. In all of them, every late read matched its first snapshot, and no slow
transaction failed unless a document that it had read had changed.

## Memory

1,000 databases of 200 KB. The figures are sums over the three stores.

| Run | Open transactions | `hearthdb_old_version_bytes` | `hearthdb_transaction_bytes` |
| --- | --- | --- | --- |
| 1,900/s and 100 slow/s for 10 minutes, sampled each minute | 1,098 to 1,238 | 27, 43, 41, 41, 45, 34, 40, 45, 44, 41 MiB | 2.0 to 2.2 MiB |
| 1,000/s and 5,000 slow/s of 10 to 50 s, after 26 s | 114,935 | 28 MiB | 204 MiB |
| 15 s after that run, in which 13,182 clients vanished | 0 | 0 | 0 |

Half of the open transactions in the first row are abandoned ones: a tenth of the clients vanish, and each of those holds
its snapshot for the full 60 s. Lower `limits.max_transaction_duration_ms` to reduce that.

The version metric is an estimate from the sizes of the writes. The stores' resident memory rose from 0.8 to 2.3 GiB
during the 10 minutes. That is within their storage budget of 2 GiB each, and about the volume written, but the run was
too short to show it level off. With 114,935 open transactions, the stores held 1.8 GiB and the fronts 172 MiB.

These two runs shared their cores with builds, so they say nothing about latency: 4% of the steady arrivals of the long
one timed out in the generator's queue.

## Throughput

2,000 databases of 100 KB, with the servers on 9 reserved cores, for 4 s each.

| Steady load | Slow transactions/s | Steady commits/s | Steady p99 |
| --- | --- | --- | --- |
| 600 connections, closed loop | 0 (before and after the next row) | 30,529 and 31,319 | 52 and 46 ms |
| 600 connections, closed loop | 1,600 | 31,485 | 45 ms |
| 13,300/s | 700 | 13,317 | 23.2 ms |

Making 5% of the transactions slow costs no measurable throughput.
