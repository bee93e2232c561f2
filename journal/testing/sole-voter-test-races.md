# Two races in the setup of a test of sole voters

`test_replica_with_an_earlier_log_does_not_override_in_place_of_a_sole_voter` timed out in 16 of 48 runs on a busy machine, and once in CI.
The product was right both times.

- **The peers had no replicas.** An override removes the lost voters, and placement adds them as learners about 150 ms later. The test killed the
  sole voter within that time, so the returning peer learned of its removal, deleted its replicas, and had no query to wait for. In most passing runs
  it had kept only some shards, not necessarily the database's. The test now waits for the learners, and so always covers that shard.
- **The front was not ready.** `wait_until_serving` returned after one successful `describeCatalog`, and the next read got 133 for a missing revocation
  proof in 1 of 36 runs. It now waits for the front's `/ready` too.

With the fix that it guards removed, the changed test fails 4 times of 4. No limit or assertion changed.

## A third race, in a test of cut-off fronts

`test_driver_prefers_a_front_that_is_not_cut_off` failed in 1 of 30 runs: its last read opened a connection to a thread that had never cached
`root`, and the login got error 6, as documented. The test now logs in through every thread first, and passed 100 of 100 runs.
