# Borrowed rows for searches

Searches of 4 MB for several common words took 2.5 to 7 ms, against a goal of 2. In a profile of three words, about 40% of the store's
samples were in the storage scan. Two nested merges compared each row with every cursor twice, and then with the end of the range. Each row
became two `Bytes`, which is four atomic operations. A statement that runs for 1 ms also starts again on a query thread, so a search of
1.1 ms costs 2.1 ms.

| Option | Result |
| --- | --- |
| A third merge, only for searches | Not built. It would repeat the rules for tombstones and limits. |
| **One ordered queue of cursors, which lends its rows** | Kept. It replaces both merges, and compares with the range's end only in the last block. In one profile each of the main workload, the scan's share fell from about 0.4% to 0.2%. |
| **Keys of up to 16 bytes as integers** | Kept. Hashing and sorting the candidates then need no `memcmp`. |
| **Move to a query thread before over 1,000 fetches** | Kept. The worker would discard that work. |
| **Fetch in descending key order for a descending sort** | Kept. With dates that ascend, a sort with a limit had copied every document. |
| Test phrases on borrowed documents | Not built. The visitor runs inside the keyspace, so it cannot account for its work. |

These are milliseconds through PyMongo for one query that is repeated for half a second, from `quick` builds on three cores. Each cell has the
range of the medians of five alternating runs, and in parentheses the fastest query. The load average was 50 to 70 on 32 CPUs, which hid the gain of
each single change: an earlier build with the queue and the descending order was within the noise, except for the two searches of the newest 20.

| Search of 2,000 entries of 2 KB | Before | After |
| --- | --- | --- |
| A rare word | 0.5 to 1.1 (0.3) | 0.7 to 1.3 (0.3) |
| A common word | 0.6 to 1.3 (0.4) | 0.7 to 1.4 (0.4) |
| A common word without another | 1.0 to 2.1 (0.6) | 0.8 to 1.7 (0.4) |
| The count of a common word | 1.2 to 2.7 (0.7) | 1.2 to 2.0 (0.5) |
| The newest 20, with an index on the time | 1.0 to 2.3 (0.6) | 0.5 to 1.6 (0.4) |
| The same without that index | 3.7 to 6.2 (2.7) | 1.8 to 3.6 (1.4) |
| Two common words | 1.6 to 3.4 (0.9) | 0.9 to 2.6 (0.6) |
| Three common words | 2.2 to 4.6 (1.6) | 2.2 to 4.0 (1.0) |
| A phrase | 2.2 to 4.4 (1.4) | 1.1 to 3.1 (0.7) |
| An absent phrase of common words | 6.1 to 8.6 (4.7) | 5.3 to 6.3 (3.2) |

The goal is still missed for words that are in nearly every entry. `scripts/benchmark_queries.py` shows almost none of the gain. It runs a
MongoDB query between any two, which probably empties the CPU caches: there even one common word takes 1.8 to 2.0 ms.

The median for a rare word rose by about 0.2 ms in every run. The cause was not isolated, because the builds also differ in other changes. A likely one is
that borrowed scans bypass the working set, which kept short scans.

Wrong guess: removing the `Bytes` was expected to halve the time. It exposed the candidates' hash table, at 12% of the samples.

## A moving sum

`$map` with `$sum` of a `$slice` took 2.1 times as long as in MongoDB, because each element allocated and wrote an array. `$sum` and `$avg` now read
the slice in place: 20,000 elements went from 15 to 17 ms to 10 to 11, against MongoDB's 7.4. Other readers of a slice still get an array.

## Large writes, again

With prefaulted arenas, an upload of 40 MB took 442, 552 and 770 ms, against MongoDB's 452, 404 and 453. That is 13 to 20 times the time of 4 MB, where
MongoDB takes 6 to 9 times. In one profile, nearly half of all busy samples were still the kernel clearing new pages, most of them for the leader's query thread, whose
arena is not prefaulted. `oversize_threshold:0` changed nothing, [as before](../performance/driver-paths.md#the-worst-gap-is-still-open). An insert
could share the command's buffer, and so save one of that thread's two copies. That is not built.
