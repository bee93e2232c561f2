# A statement overtook one that waited for memory

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** While other uploads filled the user's share of the request memory, a read missed its transaction's earlier
  insert of 1.5 MB.
- **Cause.** A message that waited for memory had no position in the order.
- **Fix.** It has one once the kernel holds all of it, which edge-triggered events of the paused socket report. The user's
  first such message may exceed the share, one at a time per size class, so the wait depends on no stalled upload and
  cannot deadlock with the requests behind it.
- **Test.** `read_an_earlier_statement_although_stalled_uploads_fill_the_memory_share`,
  `report_each_arrival_at_a_paused_client_once`, `arrival_order.order_at_request_memory_limit`.
- **Cost.** A message's session is unknown until it is read. So at its share a user's transactions wait for that user's
  earlier complete messages, except with Rust and synchronous PyMongo, and fail with 251 after 15 s. With TLS, an upload
  that stalls within its last 16 KiB counts as complete until it is read or evicted. Beside 200 concurrent requests of 1.5 MB at a
  limit of 96 MB, the same user's small transaction took about 0.5 s instead of 9 ms, and none failed.
