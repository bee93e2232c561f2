# A transaction committed in part after a revoked connection had refused a statement

- **Found by** a model-run check of request histories.
- **Symptom.** After the removal of an unrelated role, a Node.js pool had a revoked and a new connection. One of two concurrent
  statements got 13, the callback caught the error, and the other statement committed.
- **Cause.** A failure aborted its transaction only on a connection with an active login.
- **Fix.** A revoked connection keeps its former user for that purpose. It closes after any failed statement of a transaction,
  so it aborts at most one, and only under its own user name. An unauthenticated connection aborts none.
- **Test.** `abort_only_the_own_users_transaction_from_a_revoked_connection`.
- **Cost.** The refusal waits for the registration of the abort. The registry identifies a session by the user's name, so the
  abort also applies to a user that was dropped and created again, [except with the Rust driver](caught-errors-that-abort-nothing.md).
