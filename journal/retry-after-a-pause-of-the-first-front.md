# A correct retry got error 6 after a pause of the first attempt's front

- **Found by** a model-run test of the [fix for asynchronous PyMongo](equal-writes-that-begin-a-session.md), which caused it.
- **Symptom.** A front paused for 4 s during a write. After `socketTimeoutMS` of 3 s, the retry through another front reported an
  unknown outcome. The write was stored once.
- **Cause.** The resumed front registered the disconnect over 250 ms after the retry, so it counted as an idle timeout.
- **Fix.** A disconnect before the reply is registered as `Rejected`, since that attempt is never acknowledged. A write that has
  taken over 250 ms checks its socket before the reply, because the store's answer can be handled before the disconnect.
  A waiting attempt succeeds at any time once all others are `Rejected`.
- **Cost.** One system call for such a write of Node.js or asynchronous Python.
- **Test.** `test_retry_succeeds_if_the_paused_front_resumes_during_it`, `slow_first_attempts.retry_after_pause_of_front`.
