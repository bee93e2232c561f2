# Three voters that joined together lost a partition's coverage

- **Found by** `test_claims_outlast_new_shards_and_voters` in a CI run on a busy machine.
- **Symptom.** After three stores were added, a commit or a first statement got 251 without any fault.
- **Cause.** A temporary trace showed the same sequence in all 4 failures of 96 runs, 16 in parallel on 2 cores. One map took a
  partition from 3 voters to 5, of which 3 were new, and their stores had skipped a version. So the former voters' copies
  [did not count](k04-claim-of-a-skipped-voter.md), and every majority of the other voters had a new one. The three waited for each
  other until `PROGRESS_TIMEOUT`, and then kept a coverage of 2 s, although each had all records.
- **Fix.** In that case the new voter copies from every other store of the region, and names the version of its previous map.
  A store that is no voter responds with an empty copy.
- **Safety.** The coverage is extended only with a majority of the former voters and a copy from every other store.
  - The former voters' majority has each record up to the previous map, as before.
  - A later record is at a majority of some membership. The requester adopted none of the skipped maps, so that majority has another
    store, and the map lists every store. Only a quorum override can lose a store's entry.
  - That store's horizon is ignored only if its process has run since the previous map and has not left the partition since.
    Then its table has everything that it has received as a voter. Otherwise it reports its horizon, which limits the coverage, or it
    has no table and does not respond, which leaves the previous rule.
  - Each source has a map at least as new as the requester's, as before.
- **Tests.** `keep_the_coverage_when_three_voters_join_after_a_skipped_map_version` fails without the fix.
  `copy_an_abort_of_a_skipped_map_or_limit_the_coverage` fails without either `start_version` or `removal_versions`.
- **Cost.** One copy request per store in that case. `SubtreeCopyRequest`, which only cluster version 5 sends, has another field.
  The 251 remains below that version, and while any store of the map is down, also a decommissioned one.

The [copies at every change of voters](abort-lost-with-removed-voters.md) have since replaced this rule.

## A store outside the partition failed the round

- **Symptom.** After the first fix, 3 of 200 runs failed at 16 in parallel, and 2 of 200 at 24. In both traced failures no majority of the
  voters had counted within `ROUND_TIMEOUT`.
- **Cause.** A store outside the partition answers the broadcast with `Missing`, which made the round `Incomplete`: error 251.
- **Fix.** Only a current voter's response makes a round incomplete.
- **Test.** `await_stalled_voters_although_another_store_lacks_the_claim`.
- **Runs.** At 24 in parallel on 2 cores, 12 of 72 failed before and 2 of 72 after both fixes: one with this error, for an unknown cause, and one as aborted. The load
  of the machine varied between the two. At 16 in parallel, 0 of 96 failed before and 0 of 208 after.
- **Cost.** If the voters stay unresponsive, the error is 133 and comes about 0.4 s later.
