# One document with `__v` ended the retries of a plain Node.js program

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** After any read of such a document, the connection's transactions got an unlabelled 112 at a conflict after a write, and
  at a session's reuse after an abort.
- **Cause.** The [recognition of `setClient`](clients-04-mongoose-without-its-name.md) took evidence about the data for evidence about
  the client, for the connection's lifetime.
- **Fix.** The connection keeps no state. The front remembers the collections for which a user has got `__v`, in a cache of 65,536 slots.
  A transaction gets the mappers' rules from its first insert with `__v`, or its first write by `_id` if that collection or one of its
  own reads had the key. So recognition no longer depends on the pooled connection either.
- **Open.** A plain program that sends such a write gets those rules. It equals Mongoose's save, whose loss is the worse bug.
- **Test.** `test_plain_driver_after_reading_version_key`, beside `test_set_client_with_conflict`.
- **Cost.** From the first reply with `__v`, a front holds 512 KiB more, and looks up each transactional write of the plain Node.js driver.
