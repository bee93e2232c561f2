# The dump of a suspended TTL lost its documents under an older definition

- **Found by:** A model-run test of the [restore of a dumped suspension](restore-of-a-dumped-suspension.md).
- **Symptom:** The source's unadopted version removed the collation of a partial TTL. In a target whose newest definition still had it,
  `mongorestore` exited with 0, and the TTL deleted 100 of 100 documents that the source keeps.
- **Cause:** `reconcile_suspensions` assumed that a target without an unadopted version has the source's newest one. A dump names no version.
- **Fix:** The target's TTL stays active only if no other collation can exclude a document from its filter.
- **Tests:** `restore_the_duration_and_the_suspension_of_a_dumped_ttl`, and the fault case `dump_exit_codes.suspended_dump_into_older_definition`.
- **Cost:** A collated TTL with a string in its filter deletes nothing until the next version, also if the target has the source's newest one.
  The cases `suspended_ttls.dump_of_suspended_*` therefore apply a version before they count the documents under the active TTL.
