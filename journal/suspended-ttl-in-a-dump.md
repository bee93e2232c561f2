# A dump activated a suspended TTL

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** After a failed adoption had [suspended a TTL](longer-ttl-after-a-failed-adoption.md), `mongodump` and `mongorestore` exited with 0,
  and all 100 restored documents expired.
- **Cause:** `listIndexes` showed the duration, but not the suspension.
- **Fix:** `listIndexes` omits a suspended TTL unless the command has `markSchema`. A backup sends that option as false for the listing that it
  restores, so its presence decides. A suspended TTL no longer conflicts with a dump's index. `hearthdb restore` had the same mistake: it counted
  such a TTL as active when it checked whether another definition of the schema expires more documents.
- **Tests:** `omit_a_suspended_ttl_from_a_dump_and_accept_that_dump`, `report_a_schema_that_reactivates_a_suspended_ttl`, and the fault case
  `dumped_collations.dump_of_suspended_ttl`.
- **Cost:** A `mongodump` of that time lacks a duration that `collMod` lengthened. A backup has it.

**Later.** A model-run test of the later suspensions found that such a dump fails to restore, with 85 or 86, where the TTL is active
(`tests/faults/suspended_ttls.py`). Those suspensions stay, because they replace silent deletions. The dump [now has the duration](restore-of-a-dumped-suspension.md).
