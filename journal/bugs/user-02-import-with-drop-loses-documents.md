# `mongoimport --drop` lost documents and exited with 0

- **Found by:** A model-run test from the view of an application team.
- **Symptom:** An import of a collection's own export stored 5 of 10 documents, because the declared validator outlasted the drop.
- **Cause:** The front refused only `mongorestore`.
- **Fix:** It also refuses the `drop` of `mongoimport` if the newest version declares a validator or an index for the collection. Other
  clients see each refused document as an error.
- **Test:** `test_import_with_drop_keeps_the_exported_documents`.
- **Cost:** Such an import needs `--mode=upsert`.
