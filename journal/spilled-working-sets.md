# Spilled working sets

## The problem

When the page cache does not hold the data, waking a database reads each of its runs: about 5 disk reads for 64 KB, and 14
for 4 MB. The goal was 1.5.

| Option | Why not, or why |
| --- | --- |
| Keep a database's recent rows in one extent | Not built. Each checkpoint would rewrite about ten times the changes, on three replicas. |
| Read a table of up to 128 KiB whole | 4.0 reads instead of 5.3, but 100 KB instead of 56, and nothing for large databases. |
| **The leader writes an evicted working set to a scratch file** | Chosen. It needs no stored format, no sync and no other replica. |

## Measurements

`storage_benchmark leader --databases 25000 --database-kb 64 --memory-mib 400 --log-mib 192 --cold-rate 10000 --rounds 3
--transactions 750000` counts the disk reads with a model of the page cache. The figures are per transaction, in the third
round of one run. With unlimited memory it makes 0.45 reads.

| Variant | Disk reads | Read, KB | Written with the checkpoints, KB |
| --- | --- | --- | --- |
| No spill | 2.56 | 39 | 3.1 |
| Whole sets | 1.61 | 42 | 26.8 |
| The smallest rows, up to 32 KiB | 1.68 | 34 | 15.1 |
| The same, up to 8 KiB | 2.88 | 43 | 5.5 |
| No spill, sets trimmed before eviction | 2.53 | 37 | 2.8 |
| **Trimmed sets** | 1.51 | 27 | 9.9 |

Two pairs of saturated runs on a `cold` cluster, with a budget of 640 MB and 40 to 45 s of load before them, are too short
to be in the steady state. The fronts do the same work in each, so their time shows how much the host varied.

| Variant | Transactions/s | Stores, us | Fronts, us |
| --- | --- | --- | --- |
| No spill | 10,900 | 360 | 207 |
| The smallest rows, up to 32 KiB, on a disturbed host | 11,800 | 328 | 202 |
| No spill, sets trimmed | 10,700 | 333 | 188 |
| Trimmed sets | 12,200 | 267 | 161 |

Relative to the fronts, the stores gain about 6% in both pairs.

A wake from a spill file is one read only if the transaction needs no large row. The ten newest entries still come from the
tables, so the goal is missed. With databases of 1 MB, a budget of 64 MiB and sets of up to 48 KiB, the reads only fell from
7.0 to 6.5, probably because the files were overwritten before most databases returned.

## Wrong guesses

- We expected sets of 10 to 20 KB. Whole ones wrote eight times as much as the checkpoints, and the design was nearly dropped.
- Choosing rows by size alone breaks the complete ranges between them. Dropping only large values, and keeping their keys,
  saved more reads for fewer bytes.
- Spilling was first enabled by the disk reads of the last seconds. Working well removed those reads, which disabled it.
