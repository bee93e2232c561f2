# A full archive stayed full, and kept dropped databases

**Found by.** A model-run test of suspected bugs.

**Symptom.** Nothing expired while uploads failed, although that would have freed the space.

**Cause.** The archiver ran the expiry only after a successful upload.

**Fix.** It runs regardless, continues after a failed partition, and reports its failure as the state `failing`. It keeps the base image
that the log's last uploaded state needs, which an outage longer than the retention could have lost. Unchanged: an open log's segments go
only after a new head, and `eraseDatabase` fails with 6 while the drop cannot be uploaded. Deleting a key without a tombstone was rejected,
because a former leader could then upload it again after a successful reply.

**Test.** `tests/archive/test_expiry_faults.py`.

**Cost.** An archive that forbids deletions is now `failing` once something expires. Each job also reads the manifest and all heads.
