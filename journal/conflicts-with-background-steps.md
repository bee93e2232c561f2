# Background steps caused write conflicts

- **Found by** a model-run test of clients and tools.
- **Symptom.** After `drop` or `dropIndexes`, or during an index build, most transactions that repair does not cover failed with 112,
  even those of a database's only client on other collections.
- **Cause.** Each step stores its position in the definitions, which every statement reads.
- **Fix.** Such a commit compares the definitions that it read with the newest ones. They are no conflict if they differ only by
  progress, no build or statistics scan has passed a row that it writes, and it does not write them itself.
- **Test.** `crates/transaction/tests/leader/background_steps.rs`.
- **Cost.** Two lookups at such a commit.
- **Second fix.** The step that publishes an index still caused 112. A new index is now no conflict unless the transaction writes
  its collection, or has run a command that can report indexes. `tests/test_index_publication.py` shows it.
