# Covered queries

Every result of an index scan fetched its document, at 4 to 7 µs in random order against about 0.3 µs for the entry. A key cannot replace the
document: `1`, `1L` and `1.0` share a key, as do null and a missing field, and a key does not show the order of the fields.

## Where to keep the types

| Option | Verdict |
| --- | --- |
| A mask of the types seen, per index, in the definitions | Not built. The first value of each type would write the definitions, and so conflict with every open transaction of the database. One double among ints would end all covering. An older index needs a flag that its mask is unknown |
| Type bits at the end of the key | Not built. Uniqueness would become a range check, and every stored key would change |
| Cover only the types that a key determines | Not built. That excludes all numbers, and strings because of symbols |
| A header in the entry's value | Chosen. An entry describes itself, so an older one is simply fetched, and no index needs conversion |

The header has 2 bytes and one more per indexed field. Its tags are in the document's order. MongoDB returns a covered projection in the
index's order, and null for a missing field, so its answer depends on the plan. Here a program's results stay the same byte for byte, which
a property test checks, together with the conflict for each write that changes them.

A write that changes only a type or the order must now replace the entry. That includes a replacement that turns `_id: 1` into `_id: 1.0`.
A zero double is not covered, because the writer skips an index whose fields are `==`, and `0.0 == -0.0`. The statistics leave headers out,
because a deletion does not read the entry, and so cannot know whether it has one.

In a profile of the main workload with 2,000 databases, the functions that build and compare headers had under 0.1% of the servers' samples.
The CPU time per transaction varies by more than that between runs.

## Results

10,000 strings in an order unrelated to `_id`, from 100,000 documents, through PyMongo on a loaded machine: 12 to 13 ms covered, against
37 to 60 ms for a sum that fetches the same documents. MongoDB 7.0.34 takes 13 to 14 ms, and 46 to 52 ms.

## A wrong guess

Covering was expected to help the main workload, whose list of entries fetches bodies and discards them. That query is the exclusion
`{text: 0}`, and returns unindexed fields, so no index can cover it.
