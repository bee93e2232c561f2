# Stored replies had no limit

- **Found by** a model-run review of the size limit, and reproduced by a model-run test.
- **Symptom.** `findAndModify` in many sessions made a database of 20 MB use 1.1 GiB. At 1 GiB all its replies were erased, so another
  user's retry got "unknown".
- **Cause.** Replies count toward no size, and the only bound discarded them.
- **Fix.** They have their own limit: `max_database_bytes`, at least 128 MiB. A write whose reply finds it reached fails with 14031
  and changes nothing. Replies up to 16 KiB get another quarter, and those up to 512 bytes always pass. No reply is erased early.
  The leader keeps an upper bound and measures only at the limit, so no stored format changes.
- **Failed attempt.** Rejecting on the bound refused reused sessions from 75% of the limit, as a model-run check showed.
- **Test.** `crates/transaction/tests/leader/stored_replies.rs`.
- **Cost.** At the limit, a database's single writes wait for a scan of its replies every 10 s. The users of one database share the limit.
