# A database whose unfinished move needs a lost shard cannot be dropped (open)

- **Found by** a model's reading of the [fence for lost shards](databases-on-lost-shards.md). Shown in the catalog's simulation, not on real processes.
- **Symptom.** The drop times out and the name stays taken, if the source is lost before the catalog knows the move's decision, or the
  target after it. Nothing is lost or answered wrongly. With a lost target before the decision, or a lost source after it, the drop ends.
- **Cause.** A drop first ends the move, and only the steps `Create` and `Drop` can be deferred behind a fence.
- **Why it is open.** No fix was tried. A lost source may have decided the move, so the target's copy may serve, and a returned target may give the
  database back to the source. The catalog must therefore drop the copy on the reachable shard in every state of the move before it frees the name, and
  that needs a new operation of the data shards. Deferring only the lost shard's drop would let a front with the other route use a dropped database.
- **Tests.** The expected failures `a_drop_frees_the_name_of_a_database_whose_undecided_move_has_lost_its_source` and
  `a_drop_frees_the_name_of_a_database_whose_decided_move_has_lost_its_target`. Their control is `a_drop_frees_the_name_of_a_moving_database`.
- **Decision.** It stays open. The fix changes the protocol of the data shards and the catalog's handling of every move state, and the last
  shortcut for a missing shard [gave a database two homes](drop-on-a-returned-shard.md). The present error loses nothing.
