# A damaged catalog node that wins an election stops the catalog

- **Found by** a model-run promise check (`--extended --fault all --seed 9101 --small-buffers`), in the fault `overlapping`.
- **Symptom.** One catalog node had a flipped bit, and waited for its repair while a second was down. Their leader stepped down, and
  the damaged node was elected. All three nodes then ran, but the catalog served no command for the remaining four minutes of the
  run. Nothing was lost.
- **Cause.** A damaged follower leaves its entries unapplied, so that it can install a snapshot, and the `Applier` keeps it in
  `paused_shards`. `apply_entries` reviewed that list only if another shard had committed entries, and a group announces no further commit
  until its entries are taken. A catalog node has no other shard. So its leader never applied the first entry of its term, and only a
  leader that has applied it hands over. On a store, the next commit of any other shard ended the pause. No release has the pause.
- **Fix.** `apply_entries` reviews the paused shards first.
- **Test.** `test_elect_a_damaged_catalog_node`, which failed without the fix while its control passed. A first attempt, which restarted
  a region with one damaged store, passed without the fix, and so ruled out the handover itself.
- **Cost.** One check of an empty list per flush.
