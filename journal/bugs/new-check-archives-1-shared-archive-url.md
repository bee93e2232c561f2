# A region restore deleted documents once the new cluster archives to the same URL

- **Found by** a model-run test of the fixes of restores. 0.4.0 has it too.
- **Symptom.** The source's last schema version had removed a TTL of an idle database. The restore exited with 0 and left 0 of 100 documents.
- **Cause,** by reading. `create_missing_schemas` took each schema from the newest catalog copy of any log. That is the target's own
  upload, which knows of no removed TTL.
- **First fix.** The restore followed the newest copy that differs from the target's schema or lists a retired TTL. A target's copy with a
  retired TTL of its own still hid the source's, and `--with-users` took the target's users.
- **Fix.** Each database follows the newest copy of the cluster that its log's object `owner` names as the writer. A takeover keeps that
  writer. For a log of 0.4.0, the first fix still applies, with the target's own copies last. The users come from the same order.
- **A second bug.** For one upload interval after `configureRegion`, the target's own logs made the restore report missing first copies.
- **Cost.** One read per log. A cluster that restores with `--with-users` from the URL that it shares with a lost one gets that one's users, however long ago it was lost.
- **Test.** `test_region_restore_keeps_documents_after_the_target_has_uploaded`, and `tests/archive/test_archive_owners.py`.
