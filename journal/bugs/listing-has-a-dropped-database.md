# Listings had a database whose drop took over 2 s

- **Found by** a model-run test of the region feed. It was [left open](streams-03-old-region-after-move-in.md).
- **Symptom.** A shard had applied a drop, and its response was lost. `describeDatabase` and `listDatabases` reported the database, also after the feed's notice.
- **Cause.** They waited for a drop for 2 s, and then returned the stored route.
- **Fix.** Such a drop is treated like [a move without an answer](listing-names-the-former-region.md). The query waits for up to 10 s while the region is
  reachable. Then `describeDatabase` fails with 133, and so does a listing whose filter selects the database. The error names it. The mark is
  the database's own region in the field of the other possible one, so no message changes.
- **Rejected.** Omitting the name would hide a database that may still serve, and whose name is taken.
- **Tests.** `a_listing_waits_for_a_slow_drop`, `queries_report_a_drop_whose_shard_stays_silent`, `test_listings_during_a_drop_on_a_silent_shard`.
- **Cost.** After a `dropDatabase` on a shard without a majority, full listings and backups fail until that shard returns or is replaced.
  A `prefix` or a `filter` that excludes the name works. A front of 0.4.0 ignores the mark.
