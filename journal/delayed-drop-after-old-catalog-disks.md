# A delayed drop deleted a confirmed database after the catalog restarted on old disks

- **Found by** a model-run test of the core. The [fix of error 133 after an election](refusal-after-a-catalog-election.md) had introduced it.
- **Symptom.** The network delayed a `dropDatabase` by 12 s. Its client gave up, confirmed the database with `createDatabase`, and wrote.
  All catalog nodes then restarted on copies from 2 s earlier, and the drop deleted the database.
- **Cause.** A new leader trusted the stored position of each name's last command unless a directory showed a loss of commits. A command
  that changes nothing is in no feed, so no directory showed it.
- **Fix.** That part is undone: every position from before a leader's start conflicts.
- **Rejected.** The directories could report the latest position that was pushed to them. But a reply does not wait for that push, so
  the gap would only shrink. Waiting would not help where the directory is on the same old disks.
- **Cost.** After an election, a control command on an idle connection costs PyMongo and Node.js a login, and other drivers get 133 once.
- **Tests.** `an_order_from_an_earlier_leader_always_conflicts`, and the case `async_writes.delayed_drop_after_catalog_loss`.
