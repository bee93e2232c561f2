# Two homes served after the catalog and a region lost the same move

**Found.** A seed of the simulator, which was then restricted to one loss per seed. A model-run test reproduced it on
processes: both regions acknowledged inserts.

**Cause.** Only the target still knew of the move, and the catalog's scan listed no serving copy. So it told the
overridden source that it was the home.

**Fix.** The scan also lists every copy that arrived by a move. The catalog confirms no home until its first pass has
read all shards. The simulator combines losses again. A related error is fixed too: a shard gave up its outdated copy
for the source of a returning move without asking whether that still had one.

A model-run test of the first fix found two errors. A catalog on old disks saw no loss, and did not scan. Now the start of a
move is a change in the directories, and the catalog also scans if the majority that it recovers from includes an overridden
directory. And one shard without a survivor blocked all others. Now the scan does not wait for a silent shard of the home's own
region, or for one whose stores are all decommissioned.

**Tests.** `a_move_that_only_its_target_knows_is_found` in `crates/catalog/tests/simulation/lost_change_tests.rs`, the
fault case `leads.known_7_two_homes`, and `keep_the_old_copy_if_the_source_of_its_return_has_lost_the_database_too` in
`crates/transaction`.

**Cost.** After a catalog loss, an overridden shard serves only 10 s later, and only once every region has answered. The
scan reads one route per moved database.
