# Collations that never change

## Problem

`drop` of a declared collection removed its collation and kept its indexes. Each index then had to know whether it had inherited its
collation, which release 6d89d5c had not stored. The fixes added a stored origin, a lookup of the schema for an unknown origin, and three kinds of
suspended TTL for the cases that stayed ambiguous. Three known issues remained. A suspension also ended with any changed definition, and the
TTL then deleted the documents that it had protected.

## Options

| Option | Result |
| --- | --- |
| More origins and suspensions | Each earlier fix had added a case. Not tried again. |
| `drop` keeps the collation, and each adoption derives an index's collation from the declaration and the collection | Simplest. But an index that has outlasted its collection's collation under 6d89d5c changes at any later version or restore. A TTL filter such as `{state: {$lt: "b"}}` then matches `"Published"`, and deletes it. |
| As before, and an existing index keeps its collation unless the declaration names one | Chosen. An index that 6d89d5c left is correct by this rule, and needs no migration. |

The chosen rule needs `applySchema` to refuse a version that only omits a collation. Otherwise old databases would keep it and new ones would lack it.

## What the first design missed

- **Skipped versions.** A database can skip the version that removed an index, or adopt an omission that an earlier release accepted. Its TTL would keep a
  case-insensitive collation, and delete documents that the current version keeps. The stored schema already records which version last changed each
  TTL, so a changed TTL gets its collation anew. A unique index at first kept the old one, and refused valid documents in exactly the idle databases. The same list
  now also has the version that added each other index without a declared collation.
- **"A suspended TTL becomes no TTL."** The next adoption would add the declared TTL again, which is the hazard that the change was meant to remove. A stored
  suspension, and a hold of `mongorestore`, instead become the maximum duration. The existing rule for longer TTLs keeps that until a version changes the index's TTL,
  and listings, dumps and backups carry it without a field of their own.
- **The maximum is only 68 years.** It would still delete Go's zero time, of the year 1, so 2147483647 now means no expiry.

## Cost

`create` can no longer give a collation to an empty declared collection. A database whose TTL was suspended keeps its documents until the operator changes that TTL,
where a hold would have ended within an hour.
