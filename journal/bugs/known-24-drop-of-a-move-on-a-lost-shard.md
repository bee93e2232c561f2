# A database whose move needed a lost shard could not be dropped

**Found by.** A model's reading of the fence for lost shards.

**Symptom.** The drop timed out, if the source was lost before the catalog knew the decision, or the target after it.

**Cause.** A drop first ends the move, and only a creation or a drop could be deferred behind a fence.

**Fix.** Once the lost home is fenced, the catalog sends the move's other shard `ResolveMove`, after `Release` if that is the source. If the shard serves, the drop
continues there. Otherwise it has given up its copy, and the drop is deferred. If both shards are lost, each gets a deferred drop. A returning target activates
its copy before it drops it, because `Drop` ignores a prepared copy at a former home. No new operation of the data shards was needed.

**Test.** `a_drop_frees_the_name_of_a_database_whose_undecided_move_has_lost_its_source`, and the same for a decided move and its target.

**Cost.** None. A drop still waits if the region's placement shard is lost too.
