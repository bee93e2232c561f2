# `undropDatabase` returned an earlier database of the name

**Found by.** A model-run test of the backup tools.

**Symptom.** After `restore --drop` and a drop before the next upload, it returned the replaced database. After a drop in a region without
an archive, it returned the predecessor.

**Cause.** It took the newest archived stream, because nothing recorded which database was dropped. A restored stream was published only if
the directory still had its route.

**Fix.** One log entry now gives a staged copy its name (`transaction/src/lifecycle/naming.rs`). A stream with that entry is published also
after its end. The catalog records each name's latest drop, and `undropDatabase` selects the stream by that id, or fails. It reads the
record again after staging, and the switch fails after a later drop. Rejected: entries in the directories, which would survive a loss of the
catalog's commits, but need a deletion per name.

**Test.** `tests/archive/test_restored_identity.py`, `test_last_drops.py`.

**Cost.** One catalog row per dropped name, for one to two retentions. Two catalog queries per undrop, and one log entry and one task per
switch. A drop from before cluster version 5, or before the catalog lost commits, cannot be undropped; `restoreDatabase` still restores it.
