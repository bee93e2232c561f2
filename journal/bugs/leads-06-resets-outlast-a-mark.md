# Nine connection resets made Mongoose commit without its save

- **Found by** a model-run follow-up of suspected bugs.
- **Symptom.** With `readConcernLevel`, one reset after a save and 8 at the reruns' first statements let the tenth attempt commit
  without that save.
- **Cause.** A mark that another session object could have sent applied to only 8 numbers.
- **Fix.** The front [asks whose mark it is](clients-09-marks-in-a-shared-read-concern.md), so every mark applies to 16,384 numbers.
- **Second fix,** for Node.js before 7.2, which cannot be asked. A new session object and the tenth attempt send the same `lsid`, number
  and time, so the long range alone would refuse 16,384 transactions of new objects. But a refusal has a higher mark, which its object
  adopts. Once the connection's next request proves that the client has read it, the former mark can come with that `lsid` only from
  the shared read concern, and that front ignores it. This also ends the 7 refusals of new sessions after the reuse of an aborted one.
- **Rejected on paper.** A labelled error with a low time would make a new object overwrite the shared mark at its rerun. But it fails
  every transaction of a program without reruns.
- **Wrong guess.** A range of 1,024 seemed to outlast `withTransaction`. Version 6.21 has no backoff, and made 67 to 135 attempts a
  second through a local proxy. So 16,384 is only about the 120 s, and faster failures without any interruption could exceed it.
- **Test.** `test_rerun_after_repeated_resets`, with both versions, and `test_new_sessions_after_a_refused_one`. MikroORM's dependency
  provides version 6.
- **Cost.** As there. Before 7.2, a shared mark also matches another `lsid` with a chance of its `txnNumber` in 262,144, at most 1 in 16.
  Each match costs one refusal per front.
