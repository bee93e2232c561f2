# One of two equal writes that began a PyMongo session was dropped

- **Found by** a model-run test of concurrent writes.
- **Symptom.** `asyncio.gather` of two equal writes as a session's first operations, both waiting for a connection: both
  succeeded, and one was stored.
- **Cause.** A front took a second attempt for a retry if the session had used every lower `txnNumber`. PyMongo allocates
  its server session lazily and then increments the number once, however many writes have begun, so it leaves no gap.
- **Fix.** Only Node.js keeps that rule. For asynchronous PyMongo and Motor the first attempt's connection decides.
  An attempt that counts as answered now refuses the second only after 250 ms, because a retry after a timeout overtook
  the disconnect in another region and got 6.
- **Cost.** Their retry takes 2.3 s after a front's crash. It reports an unknown outcome if the first front keeps running and
  has not seen the disconnect 250 ms after the retry, as in a one-sided reset: an equal write sends the same messages.
- **Test.** `tests/test_equal_writes.py`, `async_writes.equal_writes_in_new_session`, and `tests/faults/async_retries.py` for
  real retries. Two tests that repeated a write beside its open connection now name Node.js as their driver, and a
  third does so for its retry through another region.
- **Not covered.** Equal writes of these drivers if the first one's connection closes or its front fails. By reading, also if
  the first one is registered and its front then gets the store's reply over 300 ms later than the second one's.
- **Rejected.** `afterClusterTime` does not show that a write follows another of its session object: a concurrent read or
  `advance_operation_time` sets it too, and implicit sessions never do.
