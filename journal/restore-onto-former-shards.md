# A restore just after a region's second founding staged copies on shards that no longer existed

- **Found by** the case `procedures.restore_of_lost_region` in CI.
- **Symptom.** A region with 12 data shards lost all its disks and was created again with 6. `restore --drop` then failed for 6 of 12 databases
  with error 262 after 30 s. Nothing was lost. With eight deployments on four busy cores, 26 of 48 runs failed, and 0 of 96 after the fix.
  If the restore starts 1 s before the new stores, 6 of 6 failed, and 0 of 6 after it.
- **Cause.** The catalog refreshes a region's open shards every 2 s, and the new region was healthy after as little as 0.7 s. `stageDatabase` chose from
  the former list, and every repetition of the command got its stored outcome, which waited for a creation on a missing shard.
- **Fix.** The catalog discards the list when the region's directory reports that it has become empty. A command can arrive before that report, so a repeated
  `stageDatabase` is also executed again if its copy's creation waits for a shard that the region does not list. This deletes nothing: the
  second copy has another name and id, and the first expires with its lease, as after a lost reply.
- **Cost.** After a directory has become empty, creations in its region and moves into it wait for placement's next answer. A copy that is staged
  again takes about 2 s longer. No format or protocol changes.
- **Open.** A `createDatabase` or a move that starts between the loss and the new directory's first answer can still choose a former shard, and must be
  dropped or cancelled. A creation cannot be repeated in this way: its name is public at once, so the shard may have acknowledged writes, and may return.
  The expected failure `a_creation_on_a_shard_that_the_region_no_longer_has_fails_and_frees_its_name` shows it.
- **Tests.** `a_copy_that_was_placed_on_an_unlisted_shard_is_staged_again` and
  `no_database_is_placed_on_a_former_shard_after_an_empty_directory_has_answered` in `crates/catalog` withhold the new list to force the order.
  The control is `a_copy_that_waits_for_a_listed_shard_is_staged_once`.
