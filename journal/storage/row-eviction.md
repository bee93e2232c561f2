# Evicting rows by their predicted hits

## The problem

On `real` a working set gets about 29 KB. It was evicted whole, after losing its large values, and kept whatever had been loaded
into it until then. We first counted what its bytes were, and which reads missed.

All figures here are per transaction, from 1,700 databases of 500 KB with the memory per database of `real`, in a `quick` build on four cores of a
busy machine. So the counts are reliable and the times are not. Outcome records were switched off, because they were leaving the sets anyway,
except in the last section.

| Rows | Bytes in a set before, with 32 per entry | Misses | Blocks, with neighbours |
| --- | --- | --- | --- |
| The profile and the habits | 4,350 | 0.16 | 1.1 |
| The check-ins' index | 8,700 | 0.35 | 2.6 |
| Check-ins | 8,300 | 0.48 | 0.4 |
| The entries' index | 2,000 | 0.07 | 0.2 |
| Entries: excerpts and small ones, large ones | 2,100; 1,200 | 1.10 | 1.1 |
| Spare capacity | 3,700 | | |

Over half of a set was check-ins and their index, of which a transaction mostly needs the newest 12. Those still missed,
because they left with the set. A scan of an index reads every run, so its misses cost the most.

## Options

| Option | Why it lost, or what it costs |
| --- | --- |
| Evict a row by its idle time, times its size | Not built. By calculation every inserted row then takes the same bytes times seconds, so the rows that are never read again keep half of the memory. |
| Fixed priorities by kind of row | Not built. They would fit one workload. |
| **Learn the hit rate of classes of rows, and the use rate of classes of sets** | Chosen. A row has too few hits for a prediction, but thousands of databases have the same collections and queries. |

A row stays if its predicted hits per round of the queue, times 32 KiB, reach its size. Less memory makes the queue turn faster, which lowers
every prediction, so no threshold needs a controller. A class without observations is predicted to be hit at once, which keeps a few of its rows and so observes it.

## Each change's own gain

Each variant adds to the one before. One run each, on newly loaded data, from about the 50th to the 150th transaction per database:

| Variant | Misses | Blocks | us in misses | us in eviction |
| --- | --- | --- | --- | --- |
| Before | 2.03 | 4.5 | 78 | 6 |
| Eviction by row, and less spare capacity | 0.62 | 1.4 | 25 | 7 |
| Neighbours only as far as they are hit | 0.62 | 1.4 | 23 | 7 |
| The resident rows of a scan that missed count as hit | 0.66 | 1.4 | 26 | 8 |
| Large sets skip visits, and rows stay while memory is free | 0.61 | 1.3 | 24 | 7 |

So the first change has nearly all of the gain. The learned limit cut the time for the neighbours of an index scan from about 50 to 10 us, which
lets every miss afford them. The third change shows later: the index's blocks fell from 0.40 to 0.26 in the next 15 s. Before it, one evicted entry made the
other six of a scan look unused.

Two more changes came later. Loading no neighbours on a side where the set knows the next key took the blocks from 1.47 to 1.26, at a fixed rate. A written
row outside the known gaps, such as an outcome record, gets no entry. That spares moving all entries twice, but its gain was not measured.

## What did not help, and wrong guesses

| Trial | Result |
| --- | --- |
| No neighbours at all | 3.4 blocks instead of 1.3. Without them no gap is known, so each insert's uniqueness check misses. |
| 12 KiB per hit instead of 32 | Half the visits of the queue, but 1.7 blocks, and only 2 us less in eviction. |
| 2.5 times the minimum of the block cache | 1.25 blocks instead of 1.26. |
| Checkpoints at 30% of the budget instead of 20% | Sets of 24 KB instead of 28, but 1.16 blocks, and 37 us of background time instead of 47. Not kept: it leaves too little room below the limit at which writes wait. It would also gain nothing at 2 GiB per worker, where 320 MiB and 30 s start the checkpoints. |
| Entries of 16 bytes, and less rounding of buffers | Not built. Entries are a quarter of a set and spare capacity an eighth, but the two rows above show that 3 KB hardly matter now. |

We had guessed that eviction would become cheaper. It takes about as long as before: there are fewer visits, but a sweep reads every entry, and is about 2% of a worker.

## The result

With the new outcome records and the reads of single blocks in both builds. One run each:

| Shape | Before: sets loaded, misses, blocks | After | Workers' CPU time before, after, us |
| --- | --- | --- | --- |
| As above, saturated | 0.08, 2.12, 5.2 | 0.00, 0.62, 1.2 | 171, 146 |
| The same, files evicted | 5.2 blocks, 30 KB from disk | 1.1 blocks, 15 KB | 295, 187 |
| Visits of 50 transactions, 1,500 active databases of 100 KB | 0.07, 1.58, 2.5 | 0.02, 1.15, 1.9 | 253, 269 |
| 3,000 databases of 64 KB, Zipf 0.8, with the memory of `wide`: the first 12 s | 0.08, 1.46, 1.03 | 0.08, 1.44, 1.03 | 271, 262 |
| The same, the third 12 s | 0.01, 0.34, 0.54 | 0.00, 0.26, 0.47 | 247, 228 |

The last three rows ran with twice as many runnable threads as cores, so their times show nothing. An earlier pair on the Zipf shape began before the leaders had
settled, and was worse for the first 30 s: 1.49 and 0.66 blocks instead of 1.29 and 0.58.

The misses that remain are the seven whole entries and the older check-ins of a weekly review, and edited entries. A returning user also pays one scan of every run
for each habit, which no policy of the sets avoids.
