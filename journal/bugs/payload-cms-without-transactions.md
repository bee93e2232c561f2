# Payload CMS runs without transactions by default

- **Found by** a model-run review of the promises. It stays open.
- **Symptom.** An operation whose hook throws stays stored, unless the connection string has `replicaSet`.
- **Cause.** `connect.js` of `@payloadcms/db-mongodb` 3.97 turns transactions off if `client.options.replicaSet` is unset. It does the
  same on any `mongos`.
- **Why no fix is possible.** The decision reads only the connection string, and no reply changes that option. Payload sends no name,
  so its handshake and its writes equal those of any Mongoose program without transactions. Refusing the names of its collections would
  also refuse dumps, and installations that turn transactions off on purpose.
- **Fix.** The remedy no longer needs a front of its own: with `replicaSet=rs&directConnection=true` the Node.js driver accepts an
  ordinary front. Payload itself was not run.
- **Test.** `test_node_accepts_a_front_with_a_replica_set_option`.
