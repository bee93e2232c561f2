# The client reported a failed commit as successful

**Found.** A model's review of the code; a test against mock fronts confirmed it. `commit_transaction` returned `Ok`
when it was repeated after an error.

**Cause.** An unpinned session counted as having no statement, and every commit or abort unpins it.

**Fix.** The session tracks the transaction's state. A repeated commit asks the server again, and a commit after an
abort fails.

**Tests.** `never_report_a_failed_or_aborted_transaction_as_committed` in `crates/client/tests/retries.rs`.

**Cost.** None.
