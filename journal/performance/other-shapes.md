# Other shapes

## Problem

Only Pulsewell's transactions had been timed through a cluster. The goal is that no other command is slower than on
MongoDB. `scripts/benchmark_shapes.py` times them through PyMongo beside a three-member MongoDB 7.0 replica set with
majority, journaled writes. In its first run HearthDB was faster in 57 of 85 shapes, and up to 225 times slower in others.
Drops and index builds were also single transactions, so they failed above 64 MiB of writes.

**The goal is not met.** The largest gaps are closed, except one; the rest are listed below.

## Changes

Ratios of HearthDB's time to MongoDB's, on 400 MB. See the caveat under [Measurements](#measurements).

| Shape | Before | After | Change |
| --- | --- | --- | --- |
| `dbStats`; `estimatedDocumentCount` | 225; 89 | 1.15; 0.95 | After one long scan the database stores its totals. Each statement writes its changes to a row of its own, without reading, so writers do not conflict. |
| `dropIndexes`; `drop` | 208; 171 | 0.61; 2.36 | The command removes the definition, and later commits delete the rows. |
| `distinct` on an indexed field | 19 | 0.23 | It seeks past the entries of each value. |
| Unique; multikey index build | 0.94; 0.86 | 1.49; 1.10 | Commits of about 10,000 entries. That is slower, but works at any size and survives failovers and moves. |

Rejected by reasoning, and not built:

- **Totals in every database.** Every commit of the main workload would write one more row, for commands that it never runs.
- **A range deletion in storage.** Snapshots, merges, conflict detection and moves would all need range tombstones.
- **Letting writers maintain an unfinished index for all documents.** Deleting a duplicate that the build has not reached
  would delete the other document's unique entry. Writers maintain it only below the build's position.

## What is still slower

| Shape | Ratio | Cause |
| --- | --- | --- |
| The first `estimatedDocumentCount` | 3 at 4 MB, 34 at 400 MB | It scans. So does the first `dbStats`. |
| Small reads, one at a time | 0.6 to 1.6 in run A, 0.6 to 3.6 in run B | Presumably the hop from front to store and the term probe: the ratio grew with the cost of a wake-up. |
| Replies of 1 to 15 MB | 1.4 to 2.2 | The front receives a whole reply before it sends any of it. Copies and checksums lead the profile. |
| Index builds on 400 MB | 1.1 to 1.5 | A step starts only once the previous one is applied. |
| `drop` of 400 MB | 2.4 | Not profiled. It runs while the rows of the index dropped before it are being deleted. |

## Wrong guesses

- A burst of 500 finds first measured 7 times slower than MongoDB. The benchmark was at fault: Python's garbage collector
  ran in timed sections, and the driver had two connection pools for HearthDB and one for MongoDB.

## Measurements

Both runs were on a shared 32-core virtual machine, with the two systems taking turns on the same cores.

- **A**, before the changes: one run, a release build, 9 server cores.
- **B**, after them: three runs, a `quick` build, 7 server cores. The hypervisor withheld about 25% of the CPU time, and
  small commands took about 7 times longer than in A on both systems. Compare ratios, not times, and repeat B on an idle machine.

| Shape | A, ms: HearthDB / MongoDB | B, HearthDB: median (range) | B, MongoDB | B, ratio |
| --- | --- | --- | --- | --- |
| insertOne | 1.15 / 3.38 | 9.81 (6.93-11.59) | 17 (14-20) | 0.59 |
| findOne by _id | 0.51 / 0.41 | 2.86 (2.19-3.38) | 2.84 (2.06-3.32) | 1.01 |
| findOne by index | 0.49 / 0.33 | 3.24 (1.68-4.03) | 2.83 (2.42-3.04) | 1.15 |
| updateOne | 1.32 / 3.12 | 7.72 (7.12-17.61) | 18 (17-18) | 0.43 |
| findOneAndUpdate | 1.28 / 3.53 | 11 (9-16) | 19 (19-20) | 0.54 |
| deleteOne | 1.24 / 3.41 | 13 (7-13) | 19 (17-24) | 0.69 |
| Upsert | 1.30 / 3.37 | 11 (7-11) | 21 (18-23) | 0.55 |
| listIndexes | 0.59 / 0.41 | 3.08 (2.52-4.20) | 2.61 (1.66-3.53) | 1.18 |
| Insert 50,000 of 100 B, 2 indexes | 958 / 1,129 | 1,180 (810-1,513) | 2,625 (2,396-2,883) | 0.45 |
| updateMany of 50,000 | 296 / 1,458 | 516 (393-746) | 2,769 (2,506-3,097) | 0.19 |
| 5,000 upserts in bulk | 144 / 362 | 107 (92-128) | 761 (586-915) | 0.14 |
| deleteMany of 50,000 | 282 / 1,046 | 578 (562-620) | 2,684 (2,279-3,171) | 0.22 |
| Dequeue after those deletions | 3.48 / 11 | 15 (12-18) | 29 (28-35) | 0.52 |
| Array of 10,000: $push | 1.99 / 4.90 | 9.88 (7.41-14.05) | 20 (20-23) | 0.50 |
| Array of 10,000: $addToSet | 2.11 / 6.17 | 10 (9-13) | 22 (17-27) | 0.46 |
| Array of 10,000: $pull | 2.08 / 5.93 | 10 (10-12) | 23 (21-28) | 0.46 |
| Array of 10,000: match | 0.79 / 0.97 | 3.24 (2.91-4.36) | 4.08 (3.73-4.74) | 0.79 |
| Indexed array of 1,000: insert | 3.14 / 8.59 | 13 (11-14) | 32 (29-34) | 0.41 |
| Indexed array of 1,000: $push | 1.79 / 3.58 | 9.54 (9.05-11.14) | 19 (19-22) | 0.50 |
| Indexed array of 1,000: match | 0.45 / 0.46 | 4.01 (3.47-4.22) | 2.30 (2.26-3.42) | 1.74 |
| Document of 1 MB, text: insert | 7.98 / 15 | 23 (22-30) | 48 (39-54) | 0.49 |
| Document of 1 MB, text: find | 3.26 / 1.65 | 11 (10-13) | 7.96 (5.89-9.55) | 1.41 |
| Document of 1 MB, text: $inc | 3.91 / 3.81 | 26 (17-27) | 33 (23-37) | 0.81 |
| Document of 1 MB, text: find one field | 0.47 / 0.45 | 4.63 (2.82-6.12) | 2.48 (2.18-5.20) | 1.87 |
| Document of 15 MB, random: insert | 78 / 418 | 265 (176-465) | 425 (315-495) | 0.62 |
| Document of 15 MB, random: find | 92 / 62 | 84 (80-114) | 52 (50-71) | 1.63 |
| Document of 15 MB, random: $inc | 91 / 70 | 110 (100-174) | 114 (98-120) | 0.96 |
| Document of 15 MB, random: find one field | 0.92 / 2.57 | 4.99 (4.72-9.80) | 8.25 (8.03-8.27) | 0.61 |
| 1 KB: load | 1.28 / 3.74 | 14 (10-17) | 25 (20-31) | 0.54 |
| 1 KB: unindexed find | 0.39 / 0.34 | 3.74 (2.89-7.34) | 3.19 (1.97-3.98) | 1.17 |
| 1 KB: unindexed sort, limit 1 | 0.33 / 0.40 | 4.40 (3.50-6.33) | 2.27 (1.44-3.72) | 1.93 |
| 1 KB: unindexed count in arrays | 0.36 / 0.41 | 4.65 (3.64-5.39) | 2.42 (1.03-3.75) | 1.92 |
| 1 KB: regular expression | 0.33 / 0.53 | 4.16 (3.17-5.48) | 1.77 (1.67-4.41) | 2.35 |
| 1 KB: $group | 0.34 / 0.59 | 3.77 (3.26-8.35) | 2.32 (1.38-4.63) | 1.63 |
| 1 KB: countDocuments | 0.34 / 0.46 | 5.22 (4.29-5.94) | 1.45 (1.36-3.20) | 3.59 |
| 1 KB: first estimatedDocumentCount | 0.40 / 0.43 | 3.07 (2.94-12.03) | 1.21 (0.86-2.82) | 2.54 |
| 1 KB: read all | 0.58 / 0.92 | 4.54 (2.68-5.08) | 1.28 (1.17-4.92) | 3.54 |
| 1 KB: build a unique index | 1.52 / 56 | 15 (14-17) | 299 (247-300) | 0.05 |
| 1 KB: build a multikey index | 1.24 / 29 | 14 (7-19) | 215 (163-276) | 0.07 |
| 1 KB: indexed count | 0.32 / 0.51 | 4.08 (2.78-4.45) | 2.73 (1.28-4.83) | 1.49 |
| 1 KB: indexed distinct | 0.34 / 0.41 | 4.47 (3.99-5.71) | 1.92 (1.04-3.87) | 2.33 |
| 1 KB: indexed find | 0.38 / 0.48 | 4.32 (3.03-5.24) | 1.77 (1.42-3.43) | 2.44 |
| 1 KB: dropIndexes | 1.33 / 4.32 | 12 (3-13) | 25 (18-36) | 0.48 |
| 1 KB: estimatedDocumentCount | 0.35 / 0.29 | 2.62 (1.88-3.99) | 1.82 (1.78-2.10) | 1.44 |
| 1 KB: dbStats | 0.41 / 0.27 | 3.23 (2.67-4.86) | 3.19 (1.58-3.39) | 1.01 |
| 1 KB: drop | 1.40 / 4.56 | 9.91 (4.25-14.89) | 34 (19-42) | 0.29 |
| 4 MB: load | 36 / 68 | 89 (79-131) | 189 (179-321) | 0.47 |
| 4 MB: unindexed find | 1.59 / 2.95 | 8.32 (7.51-8.43) | 6.36 (5.59-6.46) | 1.31 |
| 4 MB: unindexed sort, limit 1 | 1.70 / 2.46 | 8.36 (7.20-8.56) | 7.08 (5.74-7.62) | 1.18 |
| 4 MB: unindexed count in arrays | 2.10 / 3.22 | 8.70 (8.16-9.17) | 8.58 (8.57-9.17) | 1.01 |
| 4 MB: regular expression | 1.91 / 12 | 6.75 (6.14-6.97) | 23 (23-24) | 0.29 |
| 4 MB: $group | 2.58 / 5.27 | 8.83 (6.62-9.94) | 12 (9-13) | 0.75 |
| 4 MB: countDocuments | 1.13 / 2.96 | 5.74 (4.80-6.08) | 5.64 (5.14-5.88) | 1.02 |
| 4 MB: first estimatedDocumentCount | 1.24 / 0.50 | 5.64 (4.35-9.40) | 1.72 (1.37-2.18) | 3.29 |
| 4 MB: read all | 40 / 21 | 89 (65-93) | 40 (32-40) | 2.22 |
| 4 MB: build a unique index | 12 / 44 | 26 (21-27) | 165 (152-179) | 0.16 |
| 4 MB: build a multikey index | 18 / 45 | 69 (50-92) | 164 (149-170) | 0.42 |
| 4 MB: indexed count | 0.56 / 0.66 | 3.47 (2.54-3.68) | 4.59 (3.45-4.71) | 0.75 |
| 4 MB: indexed distinct | 2.90 / 0.65 | 4.40 (3.59-4.50) | 2.44 (1.44-3.44) | 1.80 |
| 4 MB: indexed find | 0.50 / 0.50 | 3.33 (2.50-4.77) | 2.32 (2.13-3.64) | 1.43 |
| 4 MB: dropIndexes | 9.86 / 4.48 | 8.13 (4.69-12.57) | 12 (11-15) | 0.70 |
| 4 MB: estimatedDocumentCount | 0.92 / 0.41 | 3.88 (2.99-6.19) | 2.38 (1.23-2.85) | 1.63 |
| 4 MB: dbStats | 1.37 / 0.40 | 4.43 (3.57-4.84) | 1.82 (0.95-2.89) | 2.43 |
| 4 MB: drop | 13 / 5.01 | 12 (11-24) | 30 (10-37) | 0.41 |
| 500 connections: open | 911 / 1,496 | 2,888 (2,551-2,889) | 3,799 (3,314-4,378) | 0.76 |
| 500 connections: burst of inserts | 199 / 125 | 361 (234-364) | 325 (311-335) | 1.11 |
| 500 connections: burst of finds | 895 / 126 | 280 (261-345) | 378 (368-611) | 0.74 |
| 400 MB: load | 7,396 / 6,959 | 9,689 (6,791-13,084) | 13,270 (13,122-13,317) | 0.73 |
| 400 MB: unindexed find | 256 / 584 | 350 (203-495) | 565 (391-707) | 0.62 |
| 400 MB: unindexed sort, limit 1 | 152 / 278 | 237 (224-413) | 401 (326-423) | 0.59 |
| 400 MB: unindexed count in arrays | 180 / 375 | 301 (272-307) | 540 (507-580) | 0.56 |
| 400 MB: regular expression | 215 / 1,594 | 242 (210-255) | 2,041 (1,941-2,053) | 0.12 |
| 400 MB: $group | 252 / 512 | 302 (264-304) | 753 (689-755) | 0.40 |
| 400 MB: countDocuments | 62 / 263 | 103 (91-335) | 336 (321-337) | 0.31 |
| 400 MB: first estimatedDocumentCount | 53 / 0.64 | 99 (97-376) | 2.92 (2.03-3.32) | 33.84 |
| 400 MB: read all | 2,507 / 3,026 | 3,488 (3,488-3,723) | 3,308 (3,077-3,340) | 1.05 |
| 400 MB: build a unique index | 1,598 / 1,706 | 2,790 (2,739-3,296) | 1,866 (1,500-1,874) | 1.49 |
| 400 MB: build a multikey index | 2,437 / 2,837 | 4,002 (3,536-4,025) | 3,629 (3,541-3,840) | 1.10 |
| 400 MB: indexed count | 4.83 / 21 | 8.57 (7.66-8.77) | 31 (28-129) | 0.28 |
| 400 MB: indexed distinct | 187 / 9.88 | 3.04 (2.75-6.64) | 13 (4-18) | 0.23 |
| 400 MB: indexed find | 0.46 / 0.63 | 2.55 (1.19-2.71) | 3.27 (2.23-3.84) | 0.78 |
| 400 MB: dropIndexes | 911 / 4.37 | 9.06 (4.09-10.84) | 15 (11-21) | 0.61 |
| 400 MB: estimatedDocumentCount | 69 / 0.78 | 1.83 (1.50-4.55) | 1.93 (1.24-3.46) | 0.95 |
| 400 MB: dbStats | 112 / 0.50 | 1.97 (1.10-2.03) | 1.71 (1.03-2.72) | 1.15 |
| 400 MB: drop | 745 / 4.36 | 31 (11-32) | 13 (11-19) | 2.36 |

The group of 10,000 connections has no result, and its present form has not run to the end. Opening them one at a time
exceeded the script's timeout, and opening all at once failed against MongoDB with a closed connection.
