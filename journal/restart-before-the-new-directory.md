# A lost directory was not created again if the survivor restarted

- **Found by** a model-run test of the [fix for lost directories](lost-directory.md).
- **Symptom.** The survivor started twice with the same `--lost-nodes` within `placement.dead_store_timeout_ms`. A cluster of one region then served nothing.
- **Cause.** Only the first process knew that the declaration was recent.
- **Fix.** The file `lost-nodes.time` records the time of the first start with these names, and later starts report the age from it.
- **Cost.** One more small file, which earlier releases ignore.
- **Limit.** A declaration still expires 2 minutes after that timeout, because the named stores may have returned since. After a longer downtime of the
  survivor, the operator must declare them again.
- **Tests.** `test_directory_is_created_again_after_a_second_start_with_the_same_lost_nodes` and `returned_directory.survivor_restarts_before_new_directory`.
