# A store bounded waiting requests only by count

- **Found by** a model-run stress test.
- **Symptom.** 224 updates of 15 MB through 14 fronts took the leader past 3 GiB.
- **Cause.** A database could have 4,096 tasks of any size, and no total counted their commands.
- **Fix.** A command above 4 KiB is charged to its database and its store until its task ends. Beyond their limits a new request gets
  462, and a later statement aborts its transaction with 251.
- **Test.** `crates/transaction/tests/leader/waiting_requests.rs`.
- **Cost.** Fronts resend the refused commands.
