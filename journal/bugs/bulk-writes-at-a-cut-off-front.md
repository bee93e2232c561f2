# A cut-off front cleared PyMongo's pool, which truncated the waiting bulk writes

- **Found by** a model-run test of clients and connectors, with [the same loss at a drain](connections-during-a-drain.md).
- **Symptom.** With 1,000 writers, pools of 2 and one of two fronts cut off, 415 to 492 of 5,261 to 6,821 acknowledged mixed bulk writes
  lacked their update (4 runs). With 250 writers and 250 readers, 110 of 3,208 did, and 68 of 3,775 with the default pool of 100.
- **Cause.** Error 91 of a read or of the `hello` stream clears the pool. A waiting call is then retried with only its first request type.
- **Fix.** The front delays the clearing for PyMongo from 4.21. It first rejects requests with 13436, which ends the selection of the front and
  keeps the pool, and it holds the stream's error, so that the front stays unselectable. The waiters reach the front and are retried whole.
  The stream ends 500 ms after the last rejection, and at most 2 s after the start. From there the redirection is as before.
  The front does this only while some such driver has a stream, and never for a client on a function platform, which polls.
- **Steps.**

  | Variant | Truncated calls | Reads through a load balancer that has sent the monitor to the healthy front |
  |---|---|---|
  | Before | 415 to 492 | None fails |
  | 13436 for reads and retryable writes | 494 to 496 | All 136 fail: nothing clears the pool |
  | Also for writes that are not retryable | 0 in 12 runs, and 0 in 4 with readers | All 135 fail |
  | Also 91 on a kept connection after the revocation proof has expired | 0 | 1 of 119 fails |

  The wrong guess was that the waiters are retryable. PyMongo omits `txnNumber` if the front is unknown when the call gets its connection.
  The front held those writes, and they blocked the pool. Their retry needs the labels of an overload, so older versions are left as they were.
- **Test.** `tests/drivers/test_bulk_writes_at_a_cut_off_front.py`.
- **Cost.** The front cannot tell which client a stream belongs to, so a client without a stream on it keeps its pool too. Beside a streaming client,
  one with `serverMonitoringMode=poll` and one front fails a call for each connection in a pause of all stores: 8 of 1,635 reads, and none before.
  The load balancer's case is in the table; there 13436 also stops the client until its monitor's next reply, up to 10 s, now for a write too.
  With `retryWrites=false`, a write in those 2 s fails instead of being held.
- **Open.** If all fronts are cut off, as in a pause of all stores for 3.5 s, pools of 2 still lose 74 and 101 calls (122 before). The cause was
  not traced. Pools of 100 lost none in 2 runs (69 before). PyMongo before 4.21 and polling monitors remain exposed.

**Independent check.** A model-run test counted the applications of each write against its reported outcome, while one front was cut off or all
stores were paused for 2 to 7 s. It used PyMongo 4.21, synchronous and asynchronous, with one front and with two; `update_many`, `insert_many`,
single writes, mixed bulk writes, `$merge` and transactions; and pools of 2, `retryWrites=false`, polling and `timeoutMS`. In 89,614 calls of 7 runs,
no write was applied twice or applied after a rejection, no change stream lost or repeated an event, and no call hung (longest: 9.8 s, and 7.8 s before).
Mixed bulk writes with pools of 2 were still truncated when all of a client's fronts were cut off: 2 or 3 calls in a run, and 2 to 4 before.
The promise check with `isolate_front`, `cut_off_region` and `pause_front` kept all 30 promises that it exercised.

- More writes end with error 6 after a short outage, also with default options. By the code, a forwarded write that is not retryable now fails at the
  start of the redirection instead of being held. With one of two fronts cut off, 20 writes got 6, and none before. With all stores paused for 2 and
  2.5 s, 76 did, and 22 before. Each is one pair of runs.
- The fix depends on the client's speed. Its test passed 3 of 3 runs (478 to 498 truncated calls without the fix), but failed with 250 of 1,465 calls
  while four other clusters shared its 4 cores. The probable cause is the limit of 2 s.
