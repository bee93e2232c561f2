# Listings named the former region of a move that the catalog could not probe

- **Found by** a model-run test of the region feed. It was [left open](streams-03-old-region-after-move-in.md).
- **Symptom.** The catalog reached neither the source of a decided move nor the target region, and `describeDatabase` and `listDatabases` named the source.
  With a reachable target region and two silent shards, they timed out.
- **Cause.** The stored home was the fallback, because a refusal of every listing would also stop those that an operator needs.
- **Fix.** The catalog rejects `DescribeDatabase` with 133. In a listing it marks the item with the other possible region, in a field that listings left
  empty, so no message changes. The front evaluates the filter for both homes, and refuses only if the reply would differ. The command line
  sends `--region` as a filter. Silent shards are awaited for 10 s.
- **Rejected.** `region: null` would let a consumer that compares regions skip the database without an error.
- **Tests.** `test_listings_during_a_move_between_silent_regions`, and two in `decided_move_tests.rs`.
- **Cost.** During that double fault, a full listing, a backup of all regions, and a `restoreDatabase` of that name fail. A front of 0.4.0 ignores the mark.
- A listing also had [a database whose drop was slow](listing-has-a-dropped-database.md).
