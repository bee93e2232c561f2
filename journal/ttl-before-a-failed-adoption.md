# A restore applied the TTL of a version that its database could not adopt

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A version added a TTL index, and a unique index that a database violated. The database kept its 200 documents, but its
  restored copy had none, with exit code 0.
- **Cause:** The empty copy adopted the version first. The TTL deleted one duplicate before the other arrived, so no insert failed.
- **Fix:** If the schema has a TTL that the backup's database lacks, the restore copies all documents before the adoption.
- **Tests:** `test_restore_definitions.py::test_new_ttl_applies_only_if_the_restored_database_adopts_its_version`.
- **Cost:** Such a restore builds the backup's indexes too, and the new ones after the documents.
- **Remains,** without an attempt: A TTL that a version after the backup has shortened applies even if the database cannot adopt that
  version, because the adoption that follows later [would not shorten it](shortened-ttl-after-restore.md).
  `test_shorter_ttl_waits_for_the_adoption_after_a_restore` is expected to fail. A backup also does not record that
  [`mongorestore` has suspended a TTL](dump-of-a-changed-index.md), so its copy deletes at once what the database deletes after that hour.
