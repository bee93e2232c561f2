# With one shard down, some clients failed every transaction on healthy databases

- **Found by** a model-run test of this round's fixes of sessions and drivers.
- **Symptom.** With 3 replicas on 7 stores and two of them dead, 5 of 24 clients got 133 in every new session object.
- **Cause.** [Only its voters grant a claim](k03-claims-without-their-voters.md), and a driver reuses its last `lsid` until that has had a
  network error. Two tests hid this by replacing the `lsid` themselves.
- **Fix.** If a claim fails while most voters of another partition respond, the front closes the connection of the transaction's abort,
  once for each session. The application has its 133 by then, and the driver ignores the abort's error but discards the session.
- **Rejected on paper.** Closing at the statement would withhold a mapper's mark and cause a rerun in the same session. A low
  `logicalSessionTimeoutMinutes` would discard the healthy sessions of all clients too.
- **Test.** `test_new_session_objects_without_directory`, with PyMongo and Node.js. Its clients now run 12 transactions instead of 5,
  because five new sessions in a row can all be on the dead stores.
- **Cost.** Each such close clears the client's pool for that front. By reading, a concurrent transaction of Node.js can then throw
  `MongoPoolClearedError`. One transaction of each affected session still fails.
