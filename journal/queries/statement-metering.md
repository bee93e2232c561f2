# Work and memory inside a statement

The caller can read a clock, cancel, or refuse memory only when the statement calls it. Many loops charged their work
afterwards or in one piece (sorts, `required`, set comparisons), or not at all (`$and` of constants, decimals inside
compared arrays). Several buffers were checked against the limit one at a time, so their sum was not.

## Options

1. **Make every pass interruptible**, including `Document::get` and `memcpy`. That puts a fallible call into the
   innermost loops of every small statement. Not built.
2. **Meter what repeats, and bound what does not.** Chosen. Loops, sorts, comparisons and key encoding report as they go.
   A single pass may report once, because on an event loop its input is small: a command or a row above 256 KiB, more
   than 2 MiB of memory, or one charge above 300 us announces a blocking call first, and the statement moves to a thread.

The memory threshold also covers what no loop shows: growing a hash table, and freeing a large B-tree.

A comparator that starts to return `Equal` after an interrupt would have been the shortest interruptible sort, but the
standard library may panic on an inconsistent order. Long sorts merge runs by index instead.

## Numbers

`crates/query/tests/resources.rs`, `quick` profile, on cores shared with builds, with 2,000 to 700,000 elements:

| | Longest time without a report |
| --- | --- |
| Before a blocking call | 2.6 ms and 1.1 ms once each; all others below 0.6 ms |
| After it | 250 ms, at 700,000 elements |

The test asserts that peak allocation stays within twice the reservation, since a buffer that doubles is reserved by its
length. Its first run found three places above that: a document that an update had built but not yet written, the
rewriter's initial capacity, and `dependencies`.

`time_statements`, best of nine alternating runs, in us. Single runs varied by 50%, and the new build also has the
replacement of empty timestamps.

| Statement | Before | After |
| --- | --- | --- |
| find by `_id` | 0.65 | 0.75 |
| insert 150 B | 1.20 | 1.16 |
| `$set` by `_id` | 1.44 | 1.53 |
| upsert | 1.78 | 1.95 |
| scan 6,000 | 433 | 459 |
| sort 6,000 | 1,165 | 1,566 |

The profile of the small statements shows no single cause; [later changes](bugs.md#instructions)
won the time back. `$push` to 1,000 indexed elements takes half as long, because
the old and the new keys are now merged instead of searched.

## Wrong guesses

- Counting the reply toward the statement's limit broke streaming under a small limit. It is reserved, but extends the limit.
- Listing the elements for `$reverseArray` takes twice the array's size. Once counted, that would have refused arrays
  that used to work, so it reverses in chunks.
- `$facet` could not stream while each stage ran its input as a closure. Stages now have explicit states.
