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
  of 62 ms. HearthDB had 50 and 122 ms. The median round trip was 1.7 ms without load, and 5.2 ms with it.

## With relayed messages

Commit 4f8723d9, which also has admission at the store and automatic rebalancing. The layout was that of the third row, on new machines.
Each cluster ran three closed loops of 20 s in a row, and then passed `verify`. No transaction failed. The clusters of 3, 6 and 12 stores
ran at the same time. The costs are per transaction, in the first loop.

| Stores | Transactions/s | CPU us: stores, fronts | Messages: stores, fronts | Socket writes: stores, fronts | Syncs |
| --- | --- | --- | --- | --- | --- |
| 3 | 47,700; 44,900; 44,600 | 149, 179 | 7.0, 7.3 | 0.3, 1.9 | 0.02 |
| 3 | 48,100; 45,400; 41,200 | 150, 179 | 6.5, 6.7 | 0.4, 1.4 | 0.03 |
| 6 | 86,000; 69,100; 76,500 | 161, 195 | 8.2, 8.6 | 0.4, 2.8 | 0.02 |
| 12 | 137,200; 128,800; 118,700 | 192, 244 | 11.0, 11.4 | 0.9, 5.4 | 0.03 |
| 24 | 119,000; 103,400; 117,800 | 428, 507 | 16.0, 15.8 | 6.8, 11.7 | 0.27 |

The answer is no: 6 stores keep 85% of linear throughput, 12 keep 71%, and 24 keep 33% and are slower than 12.

- The socket writes count only those between nodes. With 24 stores a front made 33,000 to 67,000 a second, and the one tunnel thread that
  we sampled was 99% busy, while the workers were busy for about two thirds of the time. So packets were the limit, not a thread of ours.
- That feeds on itself. Workers that wait for the network have short iterations, so each write carries one message, which costs more packets.
  Relaying combines only what one thread sends in one iteration.
- A front sends 16 messages per transaction once none are shared: about 4.6 statements, a probe for each and the hedges of late ones, and
  the claims. Probes through the leader, which has few peers and all fronts' reads, would remove a third or more. So would less frequent
  writes while a connection's round trip is several milliseconds. The latter is [now built](write-spacing.md).
- We expected relaying to raise the figure for 12 stores, and it did not show: 156,700 before, on other hosts. Old and new never ran on the
  same machines, whose speeds differ by up to 2 times.
- With 24 stores, admission refused first statements in the second and third loop, which the generator retried.

## With write spacing

The figures in [Write spacing](write-spacing.md) are those of a prototype, and lack 6 stores. Does the final version keep 75% of linear throughput at 6, 12
and 24 stores, on the same machines?

Commit 5fe2c676, in the layout above. The 24 stores ran first. Then the clusters of 12, 6 and 3 ran at the same time, each on a part of the same machines. Each
ran three closed loops of 20 s, and then passed `verify`. No transaction failed. The costs are those of the first loop.

| Stores | Transactions/s | Share of linear | CPU us: stores, fronts | Messages: stores, fronts | Socket writes: stores, fronts | Syncs |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 41,800; 40,600; 38,900 | | 165, 200 | 8.2, 8.6 | 0.3, 1.9 | 0.03 |
| 6 | 81,200; 73,900; 70,600 | 93% | 163, 203 | 9.5, 9.9 | 0.4, 2.5 | 0.03 |
| 12 | 129,700; 119,500; 114,500 | 74.9% | 195, 263 | 12.5, 13.0 | 0.7, 3.2 | 0.03 |
| 24 | 261,800; 254,700; 235,000 | 77% | 197, 257 | 12.8, 13.4 | 0.9, 3.1 | 0.04 |

So 6 and 24 stores do, and 12 miss by a tenth of a point, which is far less than the noise. The cost per transaction no longer grows from 12 to 24 stores.

- One of the 12 stores lost 32% of its time to other guests, and admission rejected 1.1 million first statements in that cluster, which the generators retried.
  Its slowest transaction took 23 s. We suspect that this store set the rate of the closed loop, but did not record the figures by store.
- The prototype reached 278,000/s on 24 stores with 1.9 writes per transaction, against 3.1 here. It also counted a busy worker's delay as part of the round trip,
  had half the databases, and ran on other machines. We did not separate those.
- Every cluster slowed down by 7 to 13% over its three loops. We do not know why.
