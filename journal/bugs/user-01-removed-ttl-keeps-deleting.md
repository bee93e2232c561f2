# A TTL that the schema had removed kept deleting

- **Found by:** A model-run test from the view of an application team.
- **Symptom:** The application repeated a new TTL index while its database was still on the previous version, during a slow or failed
  adoption. The next version removed the TTL, and the database kept the index.
- **Cause:** `createIndexes` recognizes a repetition only among the adopted indexes, so the index became the database's own. An adoption
  kept that owner.
- **Fix:** A version that declares an own TTL index takes it over, from the first step of its adoption. That alone misses a database that
  never runs a step of that version after the repetition, so the stored schema also lists its removed and changed TTL indexes with their
  versions. Comparing `createIndexes` with the pending version was rejected: a leader does not keep that definition, and an index that
  predates a skipped version would still stay. Decoding gives a TTL index with both owners to the schema. An index that 0.4.0 has already
  left after the removal cannot be recognized: the database and the catalog have the same bytes as after a deliberate `createIndexes` under
  the removing version, and stopping every own TTL would break correct programs. The upgrade steps have the two versions that remove it from
  every database.
- **Test:** `test_removed_ttl_stops_after_its_repetition`, `test_removed_ttl_stops_after_a_slow_adoption`, and the seeded
  `crates/query/tests/schema_histories.rs`.
- **Cost:** Format 3 of the stored schema has a list of at most 256 KiB. A database that skips a version from before the finalization
  is not covered. An own TTL index ends with its declaration,
  also if it was created first.

## Why no fix recognizes an index that 0.4.0 has left

Two programs run under 0.4.0, with the same timing. Version 1 has no index. Version 2 fails to be adopted because of a unique index. The application then runs
`createIndexes` with the TTL index `retention`, and version 3 again has no index. In the first program version 2 also declares `retention`, so the index should end.
In the second it declares another index in its place, whose aborted build takes the same id, so `retention` is the database's own, and the released manual promises that it keeps deleting.

1. The programs differ only in the definition of version 2.
2. The catalog and the directories keep one `Schema { version, collections }` per name, which version 3 has replaced. A failure's record has the versions and
   the reason, which names the unique index in both.
3. The database never adopted version 2. In both, `createIndexes` found no such index among the adopted ones, and stored the same definition as the database's own.

So the upgraded cluster has the same rows in both, and treats them alike. Old log segments, backups and archives may hold version 2, but need not exist.
Dropping or suspending the index breaks the second program, whose expired documents would be kept and returned. Only the operator knows which one ran,
and the upgrade step lets them say so.
