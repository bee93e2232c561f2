# The simulator excused refused restores, restores after an override, and late erasures

- **Found by** a model-run review of the checks' allowances.

| Allowance | Now |
| --- | --- |
| A refused time passed if the database had ever moved, or if any log had closed. Refusals during the faults were not judged. | Each of those times, and two that were restored, is requested again after the faults. A refusal needs a cause for that time, which `archive/gaps.rs` derives from the objects' names and the recorded faults. Any other error fails the seed. |
| After an override no restore of an exposed database was checked. | A restore to a later time, and one that has only commits from before the lost period, joins the serial order. The others must have whole commits, all earlier acknowledged ones, and no later one. |
| Every erasure deadline started after the faults. | After a drop or a `compact`, each store's deadline runs while it has one process, a working disk and leaders, and lags by under 500 ms. |

**What they found.** No fault of the product. The first two versions of the rule for refusals failed 5 of 300 and 3 of 600 seeds, and each
was traced to a documented gap that the rule lacked:

- The stream of a database that is older than its log starts with the round that uploads its key, which is later than its base image.
- A survivor that lacks the start of a log does not close it.
- A sole voter overrides again after each restart, and so starts another log.

**What remains, and why.**

- The archive keeps commits that an override has lost, so a restore that has one is no snapshot of the final history.
- A copy that is made while its own region loses commits is not checked, because it can lose its rows.
- The end of a closed log is encrypted, so any time after its base image may be refused, unless it was restored before. So may a time before the first base image.
- A move into a store with a small memory budget may leave a gap without a failover. The simulator cannot see whether the documented quarter of the budget was reached.
- A failover counts for the whole target region, not only for the database's shard.
- The erasure after a move still counts from the end of the faults, because the client does not wait for the move. A fault restarts a store's whole deadline.

**Test.** No planted bug covers these rules. Three temporary changes showed that they can fail:

| Change | Failed seeds |
| --- | --- |
| The target of a move keeps no snapshot for its base image | 1 of 30, by a refusal outside a gap |
| An override starts no new log, with only `OverrideStores` | 7 of 30, two of them by the older check of `latestRestoreTime` |
| The check of healthy stores uses half of the deadline | 3 of 40 |
