# A replica's copy started again for ever beside heavy writes

- **Found by** reading the code, during the fix of [the catch-up](limits-04-restarted-store-never-catches-up.md).
- **Symptom.** If a worker wrote over 8 GiB of log during a snapshot's transfer, the entries after the snapshot were gone at its end, and another transfer followed.
- **Cause.** The retention had a fixed size. It also fell to 1 GiB if the receiver was silent for 750 ms, and was 1 GiB on the followers, so a pause or a leader change had the same effect.
- **Fix.** The log that is written during a transfer does not count against the retention, on every member, until the catch-up has ended. That catch-up slows commits down. The receiver may be silent for 12 s.
- **Not chosen.** Delaying commits during the transfer cannot bound the log, because most of a worker's log belongs to shards that other stores lead.
- **Test.** `keep_the_log_of_a_transfer_beyond_the_retention`, at small sizes. No test writes 8 GiB.
- **Cost.** Disk space for that log, and one open file per 16 MiB of it.
- **Open.** A disk that reaches its margin for moves gives that log up, and the copy starts again. So does a leader change during a catch-up of over 1 GiB.
