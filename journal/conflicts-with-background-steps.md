# Background steps caused write conflicts

- **Found by** a model-run test of clients and tools.
- **Symptom.** After `drop` or `dropIndexes`, or during an index build, most transactions that repair does not cover failed with 112,
  even those of a database's only client on other collections.
- **Cause.** Each step stores its position in the definitions, which every statement reads.
- **Fix.** Such a commit compares the definitions that it read with the newest ones. They are no conflict if they differ only by
  progress, no build or statistics scan has passed a row that it writes, and it does not write them itself.
- **Test.** `crates/transaction/tests/leader/background_steps.rs`.
- **Cost.** Two lookups at such a commit. The step that publishes an index changes the definitions, and still conflicts.
- **Open.** A lone client's transaction therefore fails with 112 if an index of another collection is published before its commit.
  It writes nothing, and can be retried. `tests/test_index_publication.py` shows it with `createIndexes`, as an expected failure.
