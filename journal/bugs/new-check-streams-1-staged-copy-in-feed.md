# A name's new owner read an interrupted restore from the feed

**Found by.** A model-run test of the fix for reused names.

**Symptom.** After a killed `restore --drop`, a drop and a new owner, that owner's feed had the first owner's documents.

**Cause.** A staged copy's commits are recorded under the final name with another id, and get an erasure only when its lease ends.
Also, `eraseDatabase` without an archive returned before `FinishErasure`, so it aborted no staged copy.

**Fix.** Such a commit is a `StagedCommit`, and is `historyLost` for a reader whose grants follow the staging. Dropping the staged copies
in `dropDatabase` was rejected: it misses a name without a live database. `eraseDatabase` always runs `FinishErasure`.

**Test.** `tests/security/test_staged_copies_of_reused_names.py`.

**Cost.** A new record kind in cluster version 5. A consumer whose user is updated during or after a restore gets `historyLost` for its
inserts. A copy that was staged before the finalization is not marked. One more catalog command per erasure without an archive.
