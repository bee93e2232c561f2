# The dump of a suspended TTL failed to restore

- **Found by:** A model-run test of the suspensions of declared TTLs.
- **Symptom:** Where the TTL was active, `mongorestore` inserted the documents and failed with 85 or 86. A longer TTL of the source was lost.
- **Cause:** [The listing omitted the duration](suspended-ttl-in-a-dump.md), so the dump's index seemed to keep its documents forever.
- **Fix:** The listing has the duration as `suspendedExpireAfterSeconds`, which gives no new index a TTL. For a `dbOwner`, the restore compares
  it with the schema's TTL like an active one. It also suspends that TTL if the target has an unadopted version, or if another
  collation [could exclude documents from its filter](dumped-suspension-in-an-older-schema.md).
- **Tests:** `restore_the_duration_and_the_suspension_of_a_dumped_ttl`, `create_no_ttl_from_the_listing_of_a_suspended_one`, and the fault cases
  `suspended_ttls.dump_*`.
- **Cost:** `listIndexes` has a field that MongoDB lacks during a suspension. A TTL that the restore suspends deletes nothing until the next adoption.
- **Limit:** Without `dbOwner` the restore still fails, because no other role may suspend or lengthen a schema's TTL.
