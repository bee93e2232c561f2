# A region restore deletes documents once the new cluster archives to the same URL

- **Found by** a model-run test of the fixes of restores. 0.4.0 has it too.
- **Symptom.** The source's last schema version had removed a TTL of an idle database. The restore exited with 0 and left 0 of 100 documents.
- **Cause,** by reading. `create_missing_schemas` takes each schema from the newest catalog copy of any log. That is the target's own
  upload, which knows of no removed TTL.
- **Open.** No fix was attempted. The schema could come from the copy of the cluster that wrote the database's log.
- **Test.** `test_region_restore_keeps_documents_after_the_target_has_uploaded` is an expected failure.
