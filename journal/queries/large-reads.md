# Shared `$unwind` outputs and read-ahead

Two kinds of query stayed far behind MongoDB after the [planner's changes](measured-plans.md): a `$unwind` whose later stages read a second
long array, and any query that fetches many documents through an index.

## `$unwind`

A document is one BSON buffer, so each output copied all other fields, and `$arrayElemAt` then walked the second array from its start.

| Option | Verdict |
| --- | --- |
| Documents as trees that share fields | Not built: every stage and operator reads BSON |
| Rewrite field references to a variable that holds the parent | Not built: it serves expressions, but no filter or sort |
| One buffer, in which the element is replaced | Chosen. No later stage changes, and one that keeps an output causes a copy, as before |

The buffer alone leaves three copies or walks per element, so each has a change of its own: array offsets that last for all outputs, a
`$set` that omits unread fields, and a first pass before a sort with a limit. Rejecting by key before the copy is not enough for that sort,
because a descending sort of an ascending array accepts every element.

## Fetches

`perf` put most of a fetch's 4 µs into finding its block and its row. A scanned row costs about a tenth of that. The entries of one indexed
value are in the order of `_id`, and an index on a date usually is, so a read now scans once 32 keys in a row have ascended or descended. A
scan of which less than an eighth is used makes the next one wait four times as long. Transactions and writes do not read ahead, because the
additional rows would cause conflicts.

## Results

Milliseconds through PyMongo on 100,000 documents (40 MB), or on one document with arrays of 20,000 elements. Each is the minimum of up to
15 runs, on three shared cores of a loaded machine. The ranges span two such measurements. "Before" is from earlier runs.

| Change | Query | Before | After | MongoDB 7.0.34 |
| --- | --- | --- | --- | --- |
| Shared buffer and offsets | `$unwind`, then `$arrayElemAt` on a second array | 6,554 | 25 to 29 | 30 to 43 |
| Shared buffer and first pass | `$unwind`, `$sort`, `$limit` of whole documents | 9,049 | 11 to 13 | 15 to 24 |
| Read-ahead | A filtered count over 30% of a date index | 109 | 26 to 29 | 50 to 57 |
| Read-ahead | 10,000 dates, projected from their index's range | 61 | 13 to 20 | 14 to 16 |
| Read-ahead | A common word's newest 20 entries, in 4 MB | 7.1 | 4.3 | 8.5 |
| One document per counted value | `$group` with `$sum: 1` on an indexed field | 240 | 33 to 40 | 54 to 97 |
| None | 10,000 fetches in random order | not measured | 59 to 75 | 26 to 59 |

## Not done

[Covered queries](covered-queries.md) and [a later entry](remaining-gaps.md) return to all three.

- **Fetches in random order** still take 5 to 7 µs. Covered projections would avoid some, but need the values' types in the index entries.
- **A search for several common words** reads all their entries: 2.6 ms for two, and 3.5 ms for three, in 4 MB. The profile's largest part
  is the storage scan. Stopping early needs a document's score for each word, which only tokenizing it again would give.
- **A second `$unwind`** copies the other fields once for each output of the first.
