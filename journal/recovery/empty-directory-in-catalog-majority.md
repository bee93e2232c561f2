# An empty directory counted toward the catalog's majority

**Found by** a model-run test of the operator's procedures.

**Symptom.** The first of two regions was lost with all catalog nodes, and created again. The intact second region then
lost its users and the names of the databases that had moved into it. In some runs no login worked. If that region was
paused meanwhile, the catalog founded a new cluster, accepted the revoked initial root password, and ignored the region.

**Cause.** A leader starts its history once a majority of the directories shows nothing newer. The recreated directory was
a majority by the tie-break, although it had lost all that it had acknowledged. The wait for the other reports applied only
in a round that showed a loss, so the round after the pull of the control feed skipped it. The merge of the overtaken
directory then dropped each moved database: its first home did not know it, and that answer was reused for the later home.

**Fix.** `Recovery::evaluate_reports` applies these rules unless all regions have reported:

- A directory that has reported an empty feed counts only once it has copied the newest position that any has reported.
- The exception is a first start: nothing but the root user is known, and no directory is unverified. An empty directory
  reports itself as unverified if its store runs with `--lost-nodes`. No format or message changes.
- If the majority depends on a directory that was empty or is unverified, the others get 5 s, once per term.
- After a loss, every round waits 1 s for the remaining reports.

The merge asks each route's own home, and restores a moved database whose creation it had skipped.

**Tests.** `crates/catalog/tests/simulation/empty_directory_tests.rs`, `tests/faults/empty_directories.py` and
`tests/faults/lost_first_region.py`. `identity_tests.rs` modelled a new cluster's directories as quorum overrides, which now
show an existing cluster. It uses empty disks instead, with the same assertions.

**Cost.** A first start without one of the regions takes 5 s longer. A leader whose majority depends on an empty directory
with no peer to copy from serves only when the other regions answer, if necessary on empty disks. That includes an intact
catalog, which cannot tell its disks from old copies.

**Failed attempt.** The first version kept a directory's empty report for the whole round, so it never saw the copy finish,
and blocked with one of three regions down. Such a directory is now asked again at every tick.

**Later fixes.** Of the bugs below, only the [recovery from a lagging directory](bugs.md#a-recovery-from-a-lagging-directory-revived-a-dropped-user) is still
open. The exception for a first start [is removed](bugs.md#empty-nodes-founded-a-new-cluster-beside-a-silent-region).

**Open bug.** `moved_database_of_surviving_region` still failed in some runs. The logged reports showed that the second
region's directory was at sequence 0 too: the case destroyed the first region before the just added one had pulled the feeds.
No directory held the name. `lost_first_region.move_into_loading_region` shows it.

**Remains.** The cases `undeclared_loss_beside_paused_directory`, `users_after_copy_of_lagging_directory` and
`catalog_copy_without_added_region` show these.

- If the catalog and a majority of the regions start empty without `--lost-nodes`, and the others are silent for 5 s,
  nothing differs from a first start. The same holds if the configuration omits the others. A new cluster is founded, and the
  other regions keep their data unused. Requiring all regions would stop a new cluster from starting with a majority.
- A recreated directory counts once it has copied from a peer. If that peer lagged, or failed during the copy before the
  leader's first claim, and the catalog's disks are lost too, a new user that only an unreachable region holds is lost.
  Excluding such directories would block the recovery of one of two lost regions out of three.
- A catalog on disks from before `add-region` asks only the regions of its stored topology. If those are empty and the added
  one is unreachable, revoked passwords work again.
- Only the running process knows `--lost-nodes`, so a restart without it during the wait counts as a first start
  (`first_pushes.restart_without_lost_nodes_flag`).
- The fix added an outage, which is milder than the loss: a new catalog leader waits for a directory's snapshot load that only
  the catalog could continue, if another region is down and the third lags (`first_pushes.snapshot_load_*`). No fix of these
  two was attempted. One could store the declared loss in a row, and count a loading directory while no loss is evident.
