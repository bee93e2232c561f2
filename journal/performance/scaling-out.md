# One region on 3 to 24 separate stores

## The question

Does a region with 3 replicas keep 75% of linear throughput from 3 to 24 stores, and pass 150,000 transactions/s? If not, which cost
per transaction grows: socket writes, log syncs, or one thread's load? One machine cannot answer that. With all nodes on shared cores,
the load per node falls as nodes are added, which itself shrinks the batches.

## The first runs

Commit e102117 with TLS, 3 replicas, 2 threads per store, and 20,000 databases of 64 KB per store. Beside each store there was one machine of
8 cores with a front and a generator of 3 threads each. All are closed loops of 15 or 20 s, one run each. The machines were virtual, and
their packets passed through a tunnel in user space, which shares their cores.

| Store machines | Connections per generator | 3 stores | 6 | 12 | 24 |
| --- | --- | --- | --- | --- | --- |
| 4 cores | 1,500 | 28,000 | 41,300 | 69,000 | |
| 4 cores | 3,000 | | 47,700 | 80,300 | |
| 6 cores, on other hosts | 3,000 | 36,700; 40,800 | 94,500 | 156,700 | No figure |

- We first blamed the first two rows on batching, because a front's socket writes rose from 5.0 to 9.7 per transaction. But the workers
  were descheduled for a third of their busy time, beside a tunnel that took 1.5 of the 4 cores. The third row changed the hosts too.
- With 4 store threads on 4 cores, 3 stores reached 24,900.
- The run with 24 stores was lost: three generators needed more than the 8 s that the script allowed for opening their connections. The
  default is now 15 s. While the other 21 ran, the tunnel's thread was 97 to 99% busy on both machines that we sampled.
- The latency limit cannot be tested there. At 15,000/s on 3 stores, the workload's round trips over bare TCP had a p50 of 32 ms and a p99
  of 62 ms. HearthDB had 50 and 122 ms.
