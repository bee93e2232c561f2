# A mapper reran after a save and `socketTimeoutMS`

- **Found by** earlier model-run tests. It was a known issue.
- **Symptom.** The network lost a statement and its connection's close, and the rerun after the timeout omitted an earlier save.
- **Cause.** The abort arrived on an older connection, like the application's own.
- **Fix.** [No abort removes the mark](clients-02-abort-removes-the-mark.md), which also has the cost.
- **Test.** `test_abort_after_a_lost_request_keeps_the_mark`, and the fault `socket_timeout` of `test_transaction_is_atomic`.
