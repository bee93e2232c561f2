# Connection resets at two successive leaders withhold a harmless statement

- **Found by** a model-run test of retries.
- **Symptom.** All connections of a leader closed while it held an update, and then those of the next leader. No process ended.
  The update got error 6, and an identical one 11601 for 5 s. No write was lost or repeated.
- **Cause.** Followers campaign on a reset, and `Call::record_reset` counts a reset with a new term as a crash.
- **Open.** No fix was built. The events that reach a router do not identify a peer's process, so a later reply could come from a
  restarted one. Counting only refused connections would miss crashes behind a proxy, or with a prompt restart. Either lets a
  statement that kills stores reach every replica, which is worse. A fix needs a process id in those events.
- **Test.** `repeated_writes.update_during_two_resets` is an expected failure, and does not fail in every run.
