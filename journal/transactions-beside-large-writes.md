# A user's large writes delayed its small transactions

- **Found by** a model-run test of the ordering of statements. It was a regression of
  [the order at the memory limit](overtaken-statement-at-the-memory-limit.md), and in no release.
- **Symptom.** Beside 250 writers of 1.5 MB to another region, the same user's local transactions took up to 5.6 s. With 450
  writers of 3 MB they took up to 30 s, and some got 251.
- **Cause.** A statement waited for every earlier message of its user that waited for memory, because any could be a statement.
- **Fix.** It no longer waits for one that is known to belong to no transaction. PyMongo sends a write's command before its
  documents, so the first read shows that. Node.js sends the session's fields last, so the front peeks at the remainder in
  the kernel, once per message.
- **Test.** `wait_for_an_unread_message_only_if_it_may_be_or_precede_a_statement`,
  `wait_for_a_message_at_the_memory_limit_only_if_its_remainder_may_name_a_transaction`,
  `order_limits.transactions_beside_remote_uploads`, `order_limits.node_transactions_beside_remote_uploads`.
- **Cost.** One temporary, uncharged copy of each waiting message, on the worker's thread. A worker starts no further one
  after 8 MiB within 25 ms.
- **Still open.** Statements still wait for large statements of other transactions, for large writes with `w: 0`, and with
  TLS for messages whose session fields come last (`order_limits.node_transactions_beside_remote_tls_uploads`). A record cannot
  be decrypted without consuming it, and a consumed message needs the memory that it waits for. Rejected without an
  implementation:
  - The client's address does not identify a client behind a load balancer or NAT.
  - A shorter timeout only turns the wait into 251, and each rerun meets the same queue.
  - Running the statement anyway restores the wrong order.
