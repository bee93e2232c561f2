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

At full size **no gain is shown** within 50 s of a restart, when first reads probably dominate. At 25,000/s there were 0.54 misses without
excerpts, and 0.42, 0.55 and 0.63 with them, on data that grew from run to run. On `cold` the workers took 265 us instead of 289, and the rate
stayed at 10,400/s. Excerpts stay for the first table's longer runs. A run of several minutes at full size has yet to confirm them.

## What remains in the worker's profile

| Part | Share |
| --- | --- |
| Misses: mostly whole documents that are edited, each of which searches every delta | About 11% |
| Applying entries, on three replicas | 6% |
| Prefetching a batch's state, which is where its CPU cache misses are counted | 6% |
| The allocator | 6% |
| `memmove`, with no caller above 0.6% | 7% |

Applying followers' entries on another thread would save at most 2%, so it was not built.
