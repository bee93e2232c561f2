# A backup saved a database under its predecessor's schema

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A database was dropped and created with another schema after `backup --all` had listed it. After the
  restore, the old schema's TTL index deleted its documents.
- **Cause:** The backup took the schema and the region from the listing.
- **Fix:** It describes the database between two statements of the snapshot's transaction. If the name has another
  database by then, the second statement fails and the read starts again.
- **Tests:** `test_restore_definitions.py::test_databases_change_between_the_listing_and_their_snapshots`.
- **Cost:** One catalog read per database.
