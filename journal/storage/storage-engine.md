# The storage engine

The question was whether all databases of a shard should share one LSM tree, or each should be its own unit of storage.
Library measurements predicted 144 us per transaction for applying and compacting in a shared tree on three replicas, and
hundreds of milliseconds of CPU per move. Both were built. The per-database *image* engine won and the LSM engine was
removed; `6d09947` is the last commit that has it (`storage.engine=lsm`, and `--lsm` in the benchmark).

Unless stated otherwise, figures come from `cargo run --release -p hearthdb-runtime --example storage_benchmark`: one
engine on one thread with real files, 500 databases of 4 MB, a million Pulsewell transactions and a 1 GiB budget. The
machine was a 32-core AMD EPYC VM that was busy with other work, so the same binary varied by 60% between occasions. The
variants of each comparison therefore ran at the same time on separate cores, where identical binaries agreed within 10%.
Each figure is one run.

## The comparison

Both engines had the same upper half: changes coalesced in memory, sorted bulk writes and the result cache. That favours
the tree over the prediction, which inserted every row into a memtable.

| | Image | LSM |
| --- | --- | --- |
| Checkpoints and merges, CPU per transaction and replica | 5.0 us | 7.4 us, and 1.8 us left for later |
| Reads per transaction | 6.2 us | 9.9 us |
| Bytes written per byte applied, transactions | 0.85 | 0.74, and 0.18 left for later |
| Bytes written per byte applied, load | 0.59 | 1.53 |
| Load of one database, background CPU | 20 ms | 53 ms |
| Disk after the load / after the transactions | 1.23 / 1.84 GB | 1.30 / 1.71 GB |
| Export of one database | 2.7 ms | 27 ms |
| Ingest and drop of one database, per replica | 8.9 ms (2.5 in the best run) | 92 ms |
| A million databases of 1 KB: write each / read one | 7.1 / 7.4 us | 13.0 / 8.6 us |
| One keyspace of 4 million random keys: insert / look up | 1.7 / 2.0 us | 2.5 / 2.1 us |
| The same, bytes written per byte applied | 2.5 | 1.9 |
| Open | 1 ms | 6 to 238 ms |

The comparison on a running cluster (`scripts/benchmark_storage.py`, 600 databases, 9 cores) is not valid: the machine's
other load rose fivefold between the two runs, which must account for much of the tree's result of 5,000 transactions/s.
The image engine saturated at 36,100/s there, and a killed store was ready again in 0.4 s. The tree's only figures from an
idle machine are those of [the baseline](../performance/baseline.md), which lacks the later work on other layers too.

No cold run on that machine met the latency limit, and neither did the warm runs beside them. With the page cache
evicted continuously, one held 25,000/s where the warm runs reached 22,800 to 26,500. With a 256 MiB budget, which made
the data nine times a store's memory, one reached 15,000/s against 17,600. Two that directly followed a restart of every
store reached only 8,900 and 2,600/s. A profile of the second showed 128 read jobs per second and preempted virtual CPUs,
which points to the machine rather than to storage; the first was not profiled.

The wrong guess was that per-database files are what makes transactions cheap. Most of the predicted 144 us goes away
through coalescing and bulk writes, in either engine. What decided was everything else:

- A move costs a tenth as much.
- The tree has no non-blocking read, so a cold read stalls every database of the thread.
- A flipped bit in the tree's `current` file was never reported, and the simulator cannot run its file access.

The tree used 7% less disk after the transactions and wrote a quarter less for random keys. Neither pays for a second
engine.

## The shape of the image engine

These options were rejected by arithmetic, not built.

| Option | Why not |
| --- | --- |
| A file per database | A checkpoint of 50,000 changed databases would need 50,000 syncs. |
| One image and one delta per database | The catalog's keyspaces have gigabytes of random keys, so each fold would rewrite all of them. |
| A copy-on-write B-tree per database | The same write amplification for random keys, and scattered blocks make a move a random read. |
| A map of keyspaces in memory | Idle databases would cost memory and start-up time. |

So each keyspace is a small LSM tree of its own, whose tables are packed into shared segments. The price is that a drop
does not unlink anything by itself, and segments need collection. One job per shard does all writing, which removed the
need for locks and for reconciling concurrent compactions.

## Each change's gain

Times are microseconds per transaction. Nearly all read time turned out to be CPU cache misses, not decompression.

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| Own B+ tree with inline key prefixes instead of `imbl::OrdMap` | leader: apply, snapshot and reads | 21.9 | 16.7 |
| | follower: apply | 3.0 | 2.0 |
| Index rows at once where they are read, and in the checkpoint job elsewhere | leader: apply and snapshot | 3.5 | 2.2 |
| | follower: apply + job | 2.0 + 5.1 | 1.3 + 6.2 |
| Cache the results of reads | reads | 13.3 | 11.1 |
| Remember the gaps around absent keys | reads | 11.2 | 10.1 |
| Pin root blocks, and skip the index of one-block tables | reads, 60,000 databases of 16 KB | 18.3 | 15.0 |
| Prefetch a waking database's indexes | first transaction, nothing cached | 1,860 | 1,160 |
| Prefetch 32 keyspaces ahead in a checkpoint | waiting, 20,000 cold databases, 128 MiB | 24.9 | 5.3 |

The result cache cut scans from 8.2 to 3.8 but nearly doubled the cost of uniqueness checks: the scans had been keeping
the indexes in the CPU cache for them. The gaps recovered part of that.

## What did not help

| Attempt | Result |
| --- | --- |
| The C LZ4 library instead of `lz4_flex` | Job time 6.3 against 5.7, and 0.6% smaller files. |
| A size ratio of 4 between runs instead of 2 | 59% more bytes written, for reads that were 0.35 us faster. |
| Blocks of 4 KiB instead of 8 | 7% more disk. Equal with 500 databases, and 17% slower reads with 60,000. |
| Touching a block's first 15 probe keys before the binary search | Within the noise. |
| Allocating cached results from an arena | Within the noise. |

## Against the targets

| | Target | Measured, over the runs of the final code |
| --- | --- | --- |
| Apply per commit | 1 to 2 us | 1.5 us on a leader |
| With checkpoints and merges | 8 us | 7.2 to 7.8 us; 13 us with 60,000 active databases |
| Warm point read | 0.5 us | 0.53 to 0.59 us; 1.3 to 1.5 us for an absent key; 2.6 us with 60,000 active databases |
| Short scan | a few us | 2.7 to 3.0 us; 6.4 us with 60,000 active databases |
| Open a store of 20 GB | well under 1 s | 23 ms for 18 million databases, page cache evicted, log replay excluded |
| Memory per idle database | none | Writing those 18 million peaked at 182 MB, as one million did |

Merge costs grow with the length of a run as databases fold: two million transactions wrote 1.05 bytes per byte applied,
not 0.85. The floor for a replica is compressing and writing each new byte once. In profiles, LZ4 and the kernel's write
path are each about a third of the job's time, and most of the latter is the first touch of page-cache memory in the VM.

With many active databases, most are used about once between two checkpoints, so nothing coalesces and the first reads
after each checkpoint miss. That is the remaining gap.

## Tests

The model test runs random writes, moves, imports, removals, job orders, full disks and crashes. It passed 1,000 seeds.
Another test flips a bit in every byte of a small store.

The cursor of the B+ tree at first took a leaf for a branch after cutting its path at the end of a range; the benchmark
hit that before the tests ran. A known limit remains: deletes lower a database's estimated size only at the next
checkpoint, so a database at its size limit refuses inserts for up to 30 s after it is emptied.
