# A message that was rejected before parsing left its transaction open

- **Found by** a model's reading of the front's early refusals. Reproduced on the simulated runtime only.
- **Symptom.** A statement got 146 at `max_request_memory_bytes`, or 17 for its length, and its transaction still committed.
- **Cause.** `reject_input` wrote its reply without `send_failure`.
- **Fix.** If the received part names a transaction, the rejection goes through `send_failure`. The connection closes at once,
  so the reply is omitted if it must wait for the registry. 146 is also omitted if the unread remainder may name a transaction.
- **Test.** `abort_the_transaction_of_an_oversized_message`,
  `refuse_a_statement_at_the_memory_limit_only_if_its_transaction_is_aborted`.
- **Cost.** A network error replaces 146 for an incomplete message whose session fields come last, as with Node.js.
- **Not covered.** No front can abort for a statement whose session it has not read: after a network error or a failed login,
  or in an oversized message whose session fields have not arrived. A callback that catches such an error can commit the others.
