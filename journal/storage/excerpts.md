# Excerpts of large documents

## The problem

A store's worker is the first thread to saturate. Its profile on `wide` is flat, except that reads which miss the working set take
about 17% of it. [Half of the misses](disk-reads.md#which-reads-miss) were documents that a list shows without their text: a set drops
its large values first when memory is short, and the next list then reads all of them again.

## Options

| Option | Why it lost, or what it costs |
| --- | --- |
| Answer the list from its index | An exclusion returns fields that no index has. |
| Store large fields in rows of their own | Not built. It changes the stored format, and every read of a whole document becomes several. |
| Drop large values later | Not built. Ten documents are 21 KB, and a set has about 40 KB on average. The budget is already full. |
| **Keep the small fields in the working set** | Chosen. Nothing stored changes, and an excerpt is only a cache entry. |

Storage knows nothing of BSON, so a read passes the function that builds an excerpt, and a test of whether one suffices. A set
remembers that function, and converts its large values when it is trimmed. Otherwise each inserted document would miss once.

`MinKey` marks an omitted value, so an excerpt is a valid document with all names in their order, and the projection runs unchanged.
Scans of the primary index, residual filters, sorts in memory and pipelines still read whole documents.

## Measurements

20,000 databases with a fifth of the budget, saturated, on three shared cores. One run each:

| | Misses per transaction | Block reads | Seconds of load before |
| --- | --- | --- | --- |
| Before | 1.06; 1.25 | 1.23; 1.40 | 25; 90 |
| After | 0.70; 0.54 | 1.09; 0.58 | 40; 60, on newly loaded data |
| After, while the sets still fill | 0.95; 1.18 | 1.27; 1.37 | 20, at two thirds of the rate |

At full size no gain showed within 50 s of a restart, when first reads probably dominate. At 25,000/s there were 0.54 misses without
excerpts, and 0.42, 0.55 and 0.63 with them, on data that grew from run to run. On `cold` the workers took 265 us instead of 289, and the rate
stayed at 10,400/s.

Separate runs differ by more than the gain, so a later build gave excerpts to half of the databases, by a hash of the keyspace, and timed
the misses of each half. It had 4,000 databases and a budget of 86 MB, which is the ratio of `wide`, and ran at 3,150/s in the `dev` profile on four shared
cores. The half with excerpts had 6% more transactions. Each figure is doubled, so that it is per transaction:

| Seconds | Point misses without, with | us in all misses without, with |
| --- | --- | --- |
| 0 to 26 | 0.69, 0.62 | 15.4, 15.6 |
| 26 to 52 | 0.79, 0.38 | 19.5, 14.8 |
| 52 to 78 | 0.80, 0.39 | 21.4, 17.3 |
| 78 to 104 | 0.87, 0.44 | 21.3, 17.5 |
| 104 to 130 | 0.91, 0.50 | 25.8, 22.8 |

Excerpts halve the misses, but only after about 20 transactions per database, which takes over a minute at full size. That would explain
the runs above. The time falls far less, by 3 to 5 of the 105 us of the workers' request step, probably because a list's misses shared their
blocks. The cost of building excerpts when a set is trimmed is not in these figures; all trimming and eviction took 1 to 2 us.

The same comparison at full size, in a release build on 9 cores of an idle machine, confirms that, so **excerpts stay**. It is one cluster under four loads in turn:

| Part | Point misses without, with | us in all misses without, with |
| --- | --- | --- |
| The first 27 s of saturation | 0.69, 0.87 | 8.6, 10.0 |
| The next 27 s | 0.67, 0.43 | 8.1, 6.8 |
| 25,700/s, in the fourth minute | 0.79, 0.35 | 12.4, 9.0 |
| 25,700/s, in the fifth | 0.80, 0.37 | 14.1, 10.6 |

That is about 3.4 us of the 85 that the stores' workers take at saturation. The stores peaked at 2,067 to 2,174 MiB with a budget of 2,048.

## What remains in the worker's profile

| Part | Share |
| --- | --- |
| Misses: mostly whole documents that are edited, each of which searches every delta | About 11% |
| Applying entries, on three replicas | 6% |
| Prefetching a batch's state, which is where its CPU cache misses are counted | 6% |
| The allocator | 6% |
| `memmove`, with no caller above 0.6% | 7% |

Applying followers' entries on another thread would save at most 2%, so it was not built.
