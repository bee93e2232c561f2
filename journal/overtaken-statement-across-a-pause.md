# A statement overtook an earlier one after a pause of the front

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** After a pause of 1.2 s, a read missed its transaction's earlier insert of 4 MB.
- **Cause.** A request waited 1 s for earlier input, and then ran anyway.
- **Fix.** It waits 15 s, and then aborts its transaction with 251.
- **Test.** `keep_the_position_of_a_statement_across_a_pause_of_the_front`,
  `abort_a_transaction_whose_earlier_message_stays_unread`, `arrival_order.order_across_front_pause`.
- **Cost.** A stalled worker delays the transactions on the front's other workers for that long, whatever their `maxTimeMS`.
