# Working sets

## The problem

With 100,000 active databases, most are used about once between two checkpoints. The result cache started after 16 reads
and was discarded at every checkpoint, so nearly every read went through the descriptor, the index and a block of each run.

## Designs

| Design | Why it lost, or what it costs |
| --- | --- |
| Merge the checkpoint's changes into a cache of stored rows | Not built. A read would still search the changes and the cache, and a job would touch every active database. |
| A copy-on-write set that holds all writes since an immutable base | Not built. Every open transaction would retain its own set, about 40 KB, and nothing could be trimmed without a new base. |
| **One mutable set per keyspace, whose entries carry versions** | Chosen. A snapshot uses the entries that are not newer than itself, and otherwise reads its own layers. The set is only a cache, so it can be trimmed, evicted or skipped at any time, and retains nothing for slow clients. |

Each entry also says whether the gap to the next one is empty, which answers short scans and uniqueness checks. A hit
earns the set one unit of credit and a new entry costs one, so random keys and bulk writes stop being copied.

## Measurements

The machine is a virtual one whose other cores were building. On it, one dependent CPU cache miss takes 180 to 250 ns, ten
independent ones 340 ns, and prefetching 4 KiB the same. The first touch of fresh memory takes 15 us per 4 KiB.

The first version made `wide` no faster: 22,200/s at 195 us of the stores' CPU time, against 21,400/s at 190 us, in single
runs after 25 and 15 s of load. We had expected 3 to 4 us for the reads. Hits took 15 us and misses 28.

The rows below are the workers' CPU time per transaction in `store_benchmark`, in consecutive measurements of 5 to 12 s.
The variants of a row ran side by side, where they agree within about 2%. Rows are not comparable with each other.

| Change | Before, us | After, us |
| --- | --- | --- |
| One buffer per set, copied out, instead of a reference-counted allocation per row | 156, 139, 142, 111 | 146, 131, 133, 110 |
| A 16-way search instead of a binary one on a prefetched array, and buffers sized to the allocator's classes | 121, 118, 117, 122, 128 | 125, 120, 118, 123, 127 |
| Aging every 4 KiB instead of every quarter | 115, 107, 111, 116 | 116, 102, 110, 114 |
| No neighbours for keys that are present | The same | 109, 109, 116, 117 |
| No pinned root blocks | The same | 122, 107, 113, 119 |
| A block cache of 1/128 of the budget, and the rest for working sets | The same | 100, 97, 105, 114 |
| Three times the memory | The same | 86, 85, 98, 112 |

The 16-way search gained nothing, and stayed because it prefetches 16 cache lines instead of 128.

## Wrong guesses

- **A working set is not 20 KB but 40 to 90.** The ten newest entries alone are 21 KB, although the application projects
  their text away. So 33,000 sets do not fit a budget of 2 GiB, and 7 to 12% of the transactions found theirs evicted.
- **It fills slowly.** Each of a user's 12 habits has its own end of the index, and a rarely used database gets a few
  transactions a minute. So a miss also loads up to 64 small neighbours on each side. In a 64 KB database that happens to
  be the whole index, and in a 4 MB database it is not.
- **Outcome records are a large part.** They are read by a random key, so they are loaded as a group and never age. After
  35 minutes a database has about 300. A table per shard and session would need no read and little memory, but a move
  must then carry its part, and a superseded outcome must still fence late duplicates. That was not built.

## Waiting for the disk

On `cold`, the read threads took 49% of the stores' CPU time, and switching threads about a third of that. A read with
`RWF_NOWAIT` that misses has already started the disk read. So the worker now runs the statement again 250 us later, up to
ten times, before it hands it to a thread. The first version did that for every `WouldBlock`, which also delayed reads that
wait for an index of large changes and not for the disk.

## Trimming, and what a snapshot shares

Measured as above, with 10,000 databases and a budget of 205 MB per store. Each group of rows ran side by side.

| Variant | Workers, us per transaction |
| --- | --- |
| Evict whole sets | 127, 116, 128, 138, 127, 115 |
| **First drop the values above 768 bytes, and evict eight rounds later** | 122, 115, 122, 130, 114, 105 |
| Also drop the small rows that have aged | 122, 113, 128, 137, 121, 108 |
| Trim, and prefetch all entries before a commit writes through | 116, 113, 127, 135, 118, 111 |
| | |
| Evict whole sets | 212, 191, 156, 124, 132, 165 |
| Trim at 400 bytes | 204, 190, 155, 122, 129, 162 |
| Evict 3 rounds after trimming | 210, 188, 151, 121, 127, 160 |
| Evict 32 rounds after trimming | 193, 186, 154, 120, 130, 166 |
| | |
| Trim | 129, 136, 174, 202, 211, 223 |
| And keep a descriptor of under 16 tables only in its snapshot | 122, 127, 155, 170, 182, 195 |
| **And likewise an index of under 64 changed rows** | 124, 125, 153, 178, 187, 195 |

Trimming gains 1 to 9%, and its parameters hardly matter. The private index gains no time. It stayed because the shared
ones count as unwritten changes, and a job had to free them.
