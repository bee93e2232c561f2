# One of two equal writes was dropped when the first one's front stopped or paused

- **Found by** a model-run test of the [previous fix](equal-writes-that-begin-a-session.md).
- **Symptom.** Asynchronous PyMongo sent two equal writes of one session through two fronts. The first front got SIGTERM
  1 s later, or paused for 1.5 s. Both writes were acknowledged, and one was stored.
- **Cause.** A front registered `Answered` 2 s after its reply, and the second attempt took 2.3 s of silence for a crash.
  A front that paused before its reply also acknowledged its write afterwards, without looking for later attempts.
- **Fix.** `Answered` follows after 500 ms, and a shutdown's drain waits for it. A write that has taken over 1 s reads the
  registry again, and is judged like a second attempt if another has arrived.
- **Cost.** For Node.js and asynchronous Python: a drain takes a round trip longer (2 s if a home is unreachable), and such a slow write takes
  one more round trip to its home. A retry gets 6 if the reply is lost and the front fails over 500 ms later, before it
  sees a disconnect. That bound was 2 s.
- **Test.** `tests/test_slow_first_attempts.py`, and the cases `slow_first_attempts.equal_writes_with_*`.
- **Second fix.** A model-run test of this change saw a stopping front hold new requests until those 500 ms had passed. It now
  registers its pending answers at once (`front_drains.short_timeout_during_drain`).
- **Open:** the first front crashes, or stalls for 2 s, within 500 ms of its reply. The registry then has an attempt and silence.
  It has the same if a crash loses the reply, and `async_retries.retry_after_front_crash` requires that retry to succeed.
  Only the client knows whether the reply has arrived, and its second request is the same in both cases. Registering `Answered`
  before the reply would end the loss, and give that retry 6. The pause test with `delay_s` 0 is an expected failure.
- **Not covered,** by reading: a slow write whose second read of the registry fails, or finds a higher `txnNumber`.
