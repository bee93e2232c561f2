# Two costs that only a small memory budget had

## The problem

On `real` the background threads took 105 to 123 us per transaction, and 270 to 310 with evicted files. With databases of 500 KB they took half of the first figure.
The `memory` thread took 12 to 19 us. We profiled the stores with the new [outcome records](../transactions/outcome-records.md), [row eviction](row-eviction.md) and
[single-block reads](miss-cost.md) together.

`benchmark_main_job.py real --scale 0.3 --database-kb 1400`: 600 databases and a budget of 9 MB, `quick` builds, on four cores of an overloaded machine.
The counts are reliable. The times vary by about 10%, which the fronts' unchanged work shows. The full shape was not run.

## The causes

**Checkpoints looked up every row that they wrote.** The size estimate of a keyspace reads the replaced rows of at least 64 puts per checkpoint, once the keyspace has
`merge_step_bytes`. That is 16 MiB with the standard budget, but an eighth of a small one: 3.8 MB on `real`, just below its databases. A checkpoint has far fewer than
64 rows of each. So it read about 10 blocks per transaction, one at a time and through the workers' block cache. Earlier measurements with 500 KB were below the threshold.

**The `memory` thread purged all the time.** A store has about 55 MB resident whatever its budget, so it never got below its threshold. It also refreshed the allocator's
statistics whenever the resident size moved by 1/64 of the budget, which was 140 KB.

## Each change's gain

Both changes make a small budget behave like the standard one. Neither changes a decision at 128 MiB per worker or more, so they cost and gain nothing on `wide`.

1. Below 16 MiB, a keyspace samples its puts only if the changes are at least 1/64 of it. Otherwise overwrites count as inserts, as they do with the standard budget.
2. The `memory` thread treats a budget below 128 MiB as 128 MiB, like the limit on the caches.

One cluster, restarted for each row, saturated for 12 s and then evicted for 8 s. It ages from row to row. Per transaction, with the evicted value second:

| Run | Changes | Blocks | Disk reads, evicted | Background, us | `memory`, us | Workers, us | Fronts, us | Page faults/s | Peak of a store, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | None | 12.3, 12.2 | 8.5, of 53 KB | 173, 319 | 17, 18 | 196, 281 | 141, 164 | 24,700 | 64 |
| 2 | The first | 2.6, 2.6 | 2.1, of 22 KB | 122, 133 | 15, 17 | 198, 264 | 144, 161 | 25,000 | 68 |
| 1 | Both | 2.4, 2.1 | 1.8, of 19 KB | 95, 120 | Too small to be listed | 180, 230 | 136, 150 | 500 | 69 |
| 4 | Both | 2.8, 2.4 | 2.0, of 22 KB | 111, 144 | The same | 195, 272 | 145, 172 | 1,100 | 74 |

On younger data at 2,000/s with evicted files, the first change took the disk reads from 7.8 to 1.6, and the background threads from 369 to 119 us.
The workers' gain is within the noise. The second change costs 5 to 10 MB of resident memory.

## What remains

In % of each thread's samples, with both changes and the page cache. Inlined code counts for its caller.

| Workers | % | Background | % |
| --- | --- | --- | --- |
| Kernel | 27 | Kernel | 44 |
| Transactions, queries and documents | 19 | LZ4 | 12.5 |
| `memmove`, the allocator and `Bytes` | 11 | `memmove`, the allocator and `Bytes` | 13 |
| Replication, event loop, protocol and store | 11 | Merging, blocks and varints | 10 |
| Working sets, without eviction | 4.7 | Planning, and accounting for tables | 4.7 |
| Tables, the block cache and varints | 5.4 | Decoding and encoding descriptors | 2.6 |
| Eviction | 2.0 | Checksums | 1.7 |
| Applying and indexing changes | 2.1 | | |
| Decoding descriptors | 0.6 | | |

**Wrong guess:** we expected descriptors, indexes of unwritten changes or eviction to be worth a change in the workers. The whole engine is about a sixth of their time, and no
function of it exceeds 2%. So the engine alone cannot bring a worker to 125 us. With evicted files a worker takes 50 to 75 us more.

## Not built

A keyspace above 16 MiB still looks up 64 puts per checkpoint, or all if there are fewer. That matters if tens of thousands of such databases are active.

| Option | Why not |
| --- | --- |
| Sample one put in 64 however few there are, and extrapolate | One overwritten large document would subtract 64 times its size. An estimate that is too low lets a database pass its size limit, and starts a full merge. |
| Count small changes as inserts at any size | Large documents that shrink one at a time would keep their disk space until the periodic purge. |
| Look up the rows when their deltas are compressed | It keeps the accuracy, but must know which deltas of earlier releases were already counted. |
