# Working sets

## The problem

With 100,000 active databases, most are used about once between two checkpoints. The result cache started after 16 reads
and was discarded at every checkpoint, so nearly every read went through the descriptor, the index and a block of each run.
Storage reads took 89 us per transaction.

## Designs

| Design | Why it lost, or what it costs |
| --- | --- |
| Merge the checkpoint's changes into a cache of stored rows | Not built. A read would still search the changes and the cache, and a job would touch every active database. |
| A copy-on-write set that holds all writes since an immutable base | Not built. Every open transaction would retain its own set, and nothing could be trimmed without a new base. |
| **One mutable set per keyspace, whose entries carry versions** | Chosen. A snapshot uses the entries that are not newer than itself, and otherwise reads its own layers. The set is only a cache, so it can be trimmed, evicted or skipped at any time. |
| Also writing evicted sets to scratch files | Built in a prototype, and left out: 6% on `cold`, for a second kind of file to erase. |

Each entry also says whether the gap to the next one is empty, which answers short scans and uniqueness checks. A hit
earns the set one unit of credit and a new entry costs one, so random keys and bulk writes stop being copied.

## Measurements

Working sets alone took the stores' workers from 276 to 223 us per transaction at saturation, and from 388 to 330 us at 60%
of it. [The cost of checkpoints](checkpoint-cost.md) has the method. The next table compares the engine before both changes
with the one after, which also has jemalloc and cached definitions. Saturated, at a tenth of the size, two runs each:

| Shape | Before: transactions/s | After | Before: us of all servers | After |
| --- | --- | --- | --- | --- |
| `warm` | 6,075; 6,189 | 6,623; 6,698 | 428; 424 | 394; 377 |
| `cold` | 3,679; 3,433 | 6,335; 4,935 | 778; 811 | 417; 556 |

At full size, `wide` has 0.5 to 0.8 misses per transaction, and the engine's own functions are 15% of the stores' profile,
about 30 us, without `memmove`. The goal of 8 us is missed. `cold` saturates at 10,600 to 11,000/s. There a worker submits the
disk reads itself, and then hands the statement to a thread that waits for them.

A store's peak resident size was 1.0 times its budget on `wide` and 1.06 on `cold`. Without the allocator's measurement it was
1.9 times a budget of 205 MiB, and with it 1.1.

## What did not help, and wrong guesses

- **Large values in their own allocations** have no shown gain: 231 us against 220, in single runs with other changes between
  them. They stayed because copying a set's buffer was 2.5% of the profile before. No such profile was taken after.
- **A working set is not 20 KB but 35 to 90.** The ten newest entries alone are 21 KB, although the application projects
  their text away. Dropping values above 768 bytes before evicting a set gained 1 to 9% in the prototype.
- **It fills slowly.** A rarely used database gets a few transactions a minute. So a miss also loads up to 64 small neighbours
  on each side. In a 64 KB database that happens to be the whole index, and in a 4 MB database it is not.
- **Outcome records are read by a random key,** so they are loaded as a group and never age.
- **A 16-way search** gained nothing over a binary one in the prototype. It stayed because it prefetches fewer cache lines.
- **The queue aged by at least one set per second,** so a node with one database trimmed it after one idle second. Only a test
  through the whole engine showed that.
- **Indexing at most 2,048 changed rows on a worker** made a point read after one ordinary commit wait for a job. The bound is 8,192.
- **Reading the allocator's statistics** every 50 ms took about 1% of a core. It now follows changes of the resident size.
