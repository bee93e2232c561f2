# Slow writers of one document ended the order of retries on all others

- **Found by** a model-run test of the fix for [full pools](queued-retries-fill-the-pool.md), before its release.
- **Symptom.** Ten writers took 400 ms for each transaction on one document. Twenty writers of another document, with 20 ms, then needed up to
  33 attempts and 8.2 s. Before that fix they needed 3 attempts and 1.9 s.
- **Cause.** The slow writers' slots all expired, which suspended every queue of the database.
- **Fix.** A suspension omits a queue for about 1 s after each holder that has finished in time. A full pool delays the holders of all queues
  that its client uses, so those are still suspended together. The twenty writers need 3 attempts and 1.2 s. With 60 writers of three documents
  and a pool of 5 for each of two fronts, the rate was 194/s, and 183/s without this fix. Each is one run of 8 or 10 s on an overloaded machine.
- **Test.** `keep_the_order_of_timely_retries_beside_a_suspended_queue`.
- **Open.** A document whose contention starts or pauses during a suspension has no order until its end. The slow writers themselves needed up to
  25 attempts instead of 9, at the same rate. `test_attempts_of_slow_writers` is an expected failure.
