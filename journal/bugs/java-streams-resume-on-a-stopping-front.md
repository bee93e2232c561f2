# The Java driver resumes its change streams on a stopping front

- **Found by** a model-run test of clients and connectors. It is open.
- **Symptom.** A Java client had 32 change streams on two fronts, one of which got SIGTERM. About 16 streams ended with 91, nearly all of that front,
  with and without an open transaction. Under a mixed load, 5 of 6 runs lost their stream, one of them with a network error.
- **Cause.** A stopping front answers `getMore` with 133 and `ResumableChangeStreamError`, because 91 would close the connections of the transactions that it
  drains. Error 133 leaves the front selectable, so the driver can send the `aggregate` of the resumption to it. That is new work, and gets 91.
  Other drivers retry it on another front. Java's `ChangeStreamBatchCursor` pins the resumption to the selected server (`SourceAwareReadBinding`), retry included, and a failed
  resumption ends the stream. Its command listener showed 133 for `getMore`, 91 for `aggregate`, and no command to the other front.
- **Version.** Only a build of the driver's source, 5.18.0-SNAPSHOT, was run. Which releases pin the resumption is unknown.
- **Not tried.** A stopping front could accept an `aggregate` that opens a stream, and keep serving `getMore` until its exit. A stream whose `getMore` had a network error at the exit
  did resume on the other front.
- **Test.** `test_change_streams_while_a_front_stops` is an expected failure. It has the marker `manual`, because it needs the driver's jars.
