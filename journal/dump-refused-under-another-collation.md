# mongorestore exited with 0 after a unique index with another collation had refused documents

- **Found by:** A model-run test of the [fix of unknown collation origins](unknown-collation-origin.md).
- **Symptom:** `mongorestore --drop` restored 1 of 100 documents and exited with 0. The dump had a stale collation, or the target was an
  upgraded database with a `schemaError`.
- **Cause:** A schema's unique index outlasts `drop`, the documents arrive before the dump's indexes, and the tool continues after error 11000.
- **Fix:** The index records that it has refused a write of `mongorestore`. If the dump then has that index only with another collation, its
  `createIndexes` builds the other indexes and fails with 86. Unlike [a refused `drop`](drop-beside-an-unadopted-collation.md), that follows
  the documents of all collections. At first, it also failed [a later, complete restore](refusal-of-an-earlier-restore.md).
- **Tests:** `fail_a_restore_only_if_an_index_with_another_collation_has_refused_its_documents`, and the fault cases `unadopted_collations.exit_code_*`.
- **Cost:** One optional list in version 2 of the definitions. The tool builds no index of the remaining collections. Without `--drop`, the
  error also follows a document that both collations refuse.
- **Open:** The documents are still refused, so `stale_dump_into_collated_collection` and three Rust tests remain expected failures. Accepting
  them would need the declared constraint to be off until the dump's indexes arrive. With `--noIndexRestore`, or if an adoption replaces the
  index during the restore, only the tool's log reports them.
