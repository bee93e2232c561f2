# Evicting rows by their predicted hits

## The problem

On `real` a working set gets about 29 KB. It was evicted whole, after losing its large values, and kept whatever had been loaded
into it until then. We first counted what its bytes were, and which reads missed.

All figures here are per transaction, from 1,700 databases of 500 KB with the memory per database of `real`, in a `quick` build on four cores of a
busy machine. So the counts are reliable and the times are not. Outcome records were switched off, because they were leaving the sets anyway.

| Rows | Bytes in a set before, with 32 per entry | Misses | Blocks, with neighbours |
| --- | --- | --- | --- |
| The profile and the habits | 4,350 | 0.12 | 0.9 |
| The check-ins' index | 8,700 | 0.35 | 2.6 |
| Check-ins | 8,300 | 0.48 | 0.4 |
| The entries' index | 2,000 | 0.07 | 0.2 |
| Entries: excerpts and small ones, large ones | 2,100; 1,200 | 1.10 | 1.1 |
| Spare capacity | 3,700 | | |

Half of a set was neighbours and written rows that nothing read again. A scan of an index reads every run, so its misses cost the most.

## Options

| Option | Why it lost, or what it costs |
| --- | --- |
| Evict a row by its idle time, times its size | Not built. By calculation every inserted row then takes the same bytes times seconds, so the rows that are never read again keep half of the memory. |
| Fixed priorities by kind of row | Not built. They would fit one workload. |
| **Learn the hit rate of classes of rows, and the use rate of classes of sets** | Chosen. A row has too few hits for a prediction, but thousands of databases have the same collections and queries. |

A row stays if its predicted hits per round of the queue, times 32 KiB, reach its size. Less memory makes the queue turn faster, which lowers
every prediction, so no threshold needs a controller. A class without observations is predicted to be hit at once, which keeps a few of its rows and so observes it.

## Each change's own gain

After 100 to 200 transactions per database, on newly loaded data:

| Variant | Misses | Blocks | us in misses | us in eviction |
| --- | --- | --- | --- | --- |
| Before | 1.96 | 4.3 | 78 | 6 |
| Eviction by row, and less spare capacity | 0.62 | 1.4 | 25 | 7 |
| Neighbours as far as they are hit | 0.62 | 1.4 | 24 | 7 |
| The resident rows of a scan that missed count as hit | 0.61 | 1.3 | 24 | 7 |
