# Mongoose with `setClient` had no protection

- **Found by** a model-run test of clients and connectors.
- **Symptom.** After a stale read, the commit got a labelled 112, and the rerun omitted the save of a document from outside.
- **Cause.** `setClient` adds no name, so the handshake is that of the plain Node.js driver.
- **Fix.** After a reply whose first document has a numeric `__v`, [a write shaped like a
  save](new-check-sessions-2-plain-programs-beside-mongoose.md) counts as Mongoose's. The requests alone cannot
  show it, since a save with `$set` has no `__v`. But a conflict needs a read, and the document from outside was usually loaded through
  the same pool.
- **Open.** A transaction whose front has never returned `__v`, as with `versionKey: false`. Only [its rerun](unnamed-mongoose-without-version-key.md)
  can differ from that of a plain program.
- **Test.** `test_set_client_with_conflict`.
- **Cost.** Each reply to the plain Node.js driver has its first document's field names read. A plain program that saves documents that
  Mongoose has written gets the mappers' rules, unless it connects as `stateless-callbacks`.
