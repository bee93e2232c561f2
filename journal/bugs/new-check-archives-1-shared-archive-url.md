# A region restore deleted documents once the new cluster archives to the same URL

- **Found by** a model-run test of the fixes of restores. 0.4.0 has it too.
- **Symptom.** The source's last schema version had removed a TTL of an idle database. The restore exited with 0 and left 0 of 100 documents.
- **Cause,** by reading. `create_missing_schemas` took each schema from the newest catalog copy of any log. That is the target's own
  upload, which knows of no removed TTL.
- **Fix.** The restore follows the newest copy that differs from the target's schema or lists a retired TTL.
- **Cost,** by reading. With three generations of clusters at one URL, the oldest one's schema can make a restore ask for `--accept-ttl`.
- **Open.** The archive does not record which cluster wrote a log, so a target's copy with a retired TTL of its own still hides the source's.
- **Test.** `test_region_restore_keeps_documents_after_the_target_has_uploaded`.
