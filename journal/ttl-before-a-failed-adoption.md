# A restore applied the TTL of a version that its database could not adopt

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A version added a TTL index, and a unique index that a database violated. The database kept its 200 documents, but its
  restored copy had none, with exit code 0.
- **Cause:** The empty copy adopted the version first. The TTL deleted one duplicate before the other arrived, so no insert failed.
- **Fix:** If the schema has a TTL that the backup's database lacks, the restore copies all documents before the adoption.
- **Second symptom:** A TTL that a version after the backup had shortened applied even if the database could not adopt that version.
- **Its cause:** The restore shortened the TTL itself, because [a first adoption shortens none](shortened-ttl-after-restore.md).
- **Its fix:** The restore copies the documents first here too, and stores the backup's schema version with the collection. The adoption
  that succeeds shortens each TTL that has changed since that version.
- **Tests:** `maintenance.restore_with_unadopted_ttl`, and in `test_restore_definitions.py`
  `test_new_ttl_applies_only_if_the_restored_database_adopts_its_version` and `test_shorter_ttl_waits_for_the_adoption_after_a_restore`.
- **Cost:** Such a restore builds the backup's indexes too, and the new ones after the documents. A schema that the restore creates starts
  at version 1, so a TTL that was shortened while the backup ran stays longer in the databases that were read before.
