# Query execution

## Problem

A transaction has 120 us of CPU over all processes and about 3.5 statements, so a simple statement should take 1 to
2 us. Statements are re-executed at commit, so they must be deterministic. They run on a shard's thread, so their time
and memory must be bounded. Each row that they read can cause a conflict.

## Decisions

The alternatives in this table were rejected by reasoning; they were not built.

| Subject | Choice | Alternative, and why not |
| --- | --- | --- |
| Values | Raw BSON throughout. Filters and updates borrow from the command. | An owned document tree allocates per field. The price of raw arrays is that `$arrayElemAt` is linear. |
| Plans | Fixed selectivity estimates, computed for every statement | A plan cache: planning (`start_scan`, `build_candidate`, `append_ranges`) was 6% of the profile of a read by `_id`, and key encoding would remain. Trial runs would add reads, and so conflicts. |
| Documents | Stored under their `_id` | A record id keeps insertion order, but doubles the reads by `_id` and needs a counter on which inserts conflict. Generated ObjectIds carry milliseconds instead. |
| Counts and sizes | Scanned | Stored counters make all inserts conflict. |
| TTL | Reads hide expired documents; inserts delete some | A background task would wake 30 million idle databases. |
| Regular expressions | Automata, and backtracking under growing limits that are charged first | The `pcre2` crate gives no way to meter a search. |
| Limits | Each operation charges estimated time and reserves memory | A timer makes replies depend on the clock. |

## Measurements

`cargo run --release -p hearthdb-query --example time_statements`, on one core of an otherwise idle 32-core AMD EPYC
virtual machine; microseconds, as the range of the medians of three alternating runs. The times include an in-memory
B-tree as the keyspace. The machine switched between two speeds about 1.8 times apart, so small gains are not resolved.

| Statement | `79feadf` | `aee61f5` |
| --- | --- | --- |
| Find by `_id` | 1.42-1.74 | 0.87-1.69 |
| Find the newest by compound index | 1.46-2.83 | 1.44-2.76 |
| Find 10 by index, projected | 3.78-5.79 | 3.67-6.40 |
| Insert 150 B, with a unique index | 1.54-2.93 | 1.55-2.74 |
| `$set` by `_id` | 1.97-3.41 | 1.94-2.09 |
| Insert 1,000 | 1,244-1,970 | 1,240-1,315 |
| Filter 6,000 without an index | 535-584 | 513-533 |
| Sort 6,000 | 1,645-2,453 | 1,744-1,898 |
| `$group` into 6,000 groups | 3,320-5,055 | 2,933-3,237 |
| `$or` of 500 indexed branches | 12,508-21,208 | 311-435 |
| `$push` to an array of 10,000 | 164-326 | 159-224 |
| `$inc` in a document of 1 MiB | 32-36 | 32-36 |

The profiles of simple statements are flat: no function of these crates exceeds 4%, and the largest entries are the
keyspace's searches and `memcmp`.

Each change's own gain:

- **Exact unions:** 40 times for a long `$or`. Each fetched document was tested against every branch, which is quadratic.
- **Sliding windows** (before `79feadf`, on a shared machine): an average over 1,000 of 6,000 documents fell from
  408-455 ms to 3.7-6.2 ms. Each window was accumulated from its start; now suffix states are merged.
- **A hash table for groups:** about 10% with many groups, which is within the noise.
- **Searching field names a word at a time:** about 4% on scans, also within the noise. `find_field` was 16% of that
  profile, and the guess that its byte loop was most of it was wrong.
