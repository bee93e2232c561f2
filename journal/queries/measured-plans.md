# Measured plans and rewritten pipelines

## Problem

The planner ranked indexes by fixed selectivities: 1% for an equality, 30% for a bound. So an index on `archived: false` beat a range
with 20 results. Negations, `$type` and `$expr` gave no bounds, and pipelines ran in the order in which they were written. Inputs modelled on
15 public reports from users of similar databases showed this, and one `$unwind` and `$sort` on a 113 kB document failed with 146.

## Options for choosing an index

| Option | Why not, or why |
| --- | --- |
| Histograms or counters in the database | Every writer would change them, and so conflict with every other. A 64 KB database would also pay for them |
| A plan cache, as in MongoDB | A statement would depend on its thread's history, and a repair could get another order of results. A cached plan is also wrong for other values of the same shape |
| Reading competing indexes in turns | Chosen. It has no state, and costs a multiple of the winner's index entries. A plan that reads only results skips it, as all reads of the main workload do |

The trial's reads are in the read set. Leaving them out would be serializable too, but a re-execution could then choose another plan for
unchanged reads. A loser reads at most about twice the winner's entries, and a conflict on them is repaired without an abort.

## Results

Milliseconds through PyMongo on 100,000 documents (40 MB) with eight indexes, the minimum of up to 15 runs. Three replicas, MongoDB 7.0.34
and the client shared three cores of a loaded machine. Each row depends on the one change that it names.

| Change | Query | Before | After | MongoDB |
| --- | --- | --- | --- | --- |
| Trial | A flag and a range of 20 | 567 | 0.7 | 0.6 |
| Trial | The latest 5 with a common value | 633 | 0.8 | 0.5 |
| Trial | A narrow range, sorted by another index | 350 | 0.9 | 0.6 |
| Trial | 50 updates by a common value and a time | over 10,000 | 7.7 | 4.3 |
| A candidate per array condition | `$all` with a common first tag | 558 | 0.6 | 0.5 |
| Ordered union | A page boundary in `$or` | 402 | 0.7 | 0.8 |
| Complement bounds | `$ne` of the common value | 32 | 1.0 | 0.7 |
| Flat-array flag | `$elemMatch` with two bounds | 497 | 0.5 | 0.6 |
| `$expr` bounds | 7 lookups of a date range | 571 | 2.9 | 4.3 |
| Moved conditions | `$set`, then `$match` | 111 | 0.5 | 0.6 |
| Selection in a join | The latest 2 of each of 7 | 755 | 0.7 | 1.3 |
| Shared subquery | An uncorrelated `$group` for 7 | 412 | 58 | 157 |
| Seeking past a group | `$first` of 7 groups | 655 | 0.9 | 0.7 |
| Limited window input | A moving average, limit 20 | 226 | 0.9 | 18 |
| Pruned fields | `$unwind` of 20,000, then `$sort` | error 146 | 11 | 25 |
| Array offsets | `$map` with `$arrayElemAt` over 20,000 | 1,332 | 13 | 3.4 |

## Wrong guesses

- **An index is never much worse than a collection scan.** A fetch took 5 µs at 40 MB, and a scanned document 0.5 µs. So complement bounds
  slowed a `$ne` that matches nearly everything from 51 to 493 ms (MongoDB: 181). Racing the collection scan would cost as much as running
  it, and read every document. The entries outside the bounds now stand in for it: if they end first, the collection is scanned.
- **Both bounds of an `$elemMatch` always hold for one key.** Not for `{r: [{due: [1, 10]}]}`. The index must know whether a path ever led
  through two arrays. Two spare bits of the multikey mask say so. They are set with the index's first array, so an older index without arrays
  needs no rebuild, and one with arrays keeps a single bound.

## Not done

- **Covered projections.** A key does not tell `1` from `1.0`, or null from a missing field, so the document is fetched.
