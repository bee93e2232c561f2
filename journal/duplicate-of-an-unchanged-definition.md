# A delayed duplicate of `createIndexes` ran again

- **Found by** a model-run test with delayed links between nodes.
- **Symptom.** A `createIndexes` that had changed nothing, or had failed, took effect after a later `dropIndexes`.
- **Cause.** `create` and `createIndexes` got no outcome record unless they wrote, so a front's resend counted as new.
- **Fix.** Every write gets a record. On a full disk the leader remembers such a command, and rejects its duplicates.
- **Test.** `never_run_the_duplicate_of_a_write_that_changed_nothing`.
- **Cost.** Repeating these commands at an application's start costs a log entry each.
