# The removal of two voters loses the abort of a transaction

- **Status.** Fixed, except for [the cases below](#what-remains). Release 0.4.0 has it.
- **Found by** a model-run test of the session registry, from a lead in [another bug's file](claims-of-three-new-voters.md).
- **Symptom.** A transaction commits its first statement although its second one, through another front, has failed with 251.
  [A failed statement must abort its transaction](../../docs/guide/transactions.md). The sequence:
  1. A partition has 5 voters. The first front runs the first statement.
  2. The second front cannot reach voters 0 and 1, and registers the abort at 2, 3 and 4. The held bytes never arrive.
  3. Within `max_transaction_duration_ms`, the partition shrinks to voters 0, 1 and 2, and the database keeps its leader.
  4. The application has caught the error, and commits. Voters 0 and 1 grant the `Verify`, and voter 2 is down or responds later.
- **Cause.** `SessionRegistry::adopt_map` started a recovery only for a partition that was new to the store. A voter that stayed kept its
  coverage and copied nothing. The majorities of consecutive memberships intersect, but those of 5 and 3 voters need not, and
  nothing copied the records between the two steps, as the log does for entries.

| Variant, before the fix | Runs with a partial commit | Partial commits of 24 transactions |
| --- | --- | --- |
| The test | 5 of 5 | 5 to 8 |
| Its control, which keeps 5 voters | 0 of 5 | 0 |
| Voter 2 keeps running | 5 of 5 | 1 to 3 |
| Release 0.4.0 | 2 of 2 | 5 |
| A region that has grown from 3 stores to 5, with only `decommissionStore` | 2 of 2 that reported a result | 7 |

Eight more runs of the last variant were stopped after 40 to 70 s, while `wait_for_members` awaited a transfer of leadership. That is no bug:
a transfer that only restores balance aborts no open transaction for 63 s (`BALANCING_ATTEMPTS`), and the test keeps 24 open.
With those open, the region settled after 29, 65 and 70 s. With commits at 25 s, it settled after 26, 30 and 44 s.

## Fix

- **Every voter of a new membership copies**, also one that stays, and reports no earlier coverage until then. So each has all records of
  earlier memberships, and those of the current one are at a majority. [`Reconfiguration`](../../crates/session-registry/src/reconfiguration.rs)
  replaces the rules for new voters and for skipped maps.
- A voter that is still copying gives a *partial* copy: what it has received itself, with the horizon of that. So the remaining voters
  do not wait for each other. A further change adds a required majority.
- Each version of the map changes one record, so a store can tell whether it has missed a record. Only then, and only for a shard whose
  `membership_position` has changed, it needs a copy from all stores but one, without those that were decommissioned already.
- A review on a real cluster showed that skipped versions are common: with two dead stores, each change gave 251. So a store whose
  previous map was confirmed within 5 s ignores the stores that stay silent for 500 ms. It still needs most former voters.
- **A front counts no voter whose map has former voters.** The proposed fix lacked this: a front with the new map took two voters with the
  old one for a majority of three. Each `ResultBatch` now has a `map_delta`, which 0.4.0 ignores if it is empty.
- A source keeps a request that is ahead of its map or its own copy, and answers it afterwards. The resend would add 90 ms to each change.
- Two more faults of this kind: a store's coverage began before its first map, and a store that had missed a shard's forming copied
  only from the parent, although the shard might have had other voters.

No message has changed its encoding.

Rejected: copying only at a removal, as first proposed. Skipped maps can hide a removal, and a voter that counts without all earlier
records needs a weaker invariant, about every half of the voters.

## Tests

| Test | Fails without |
| --- | --- |
| `test_abort_outlasts_the_decommission_of_two_of_five_stores` | The fix |
| `keep_each_abort_or_limit_the_coverage`, a seeded model that passed 40,000 seeds, without the rule for short gaps | The copy of a remaining voter, and five further rules that were removed one at a time |
| `keep_the_coverage_through_changes_of_voters` | The copy of a remaining voter |
| `keep_the_coverage_through_changes_of_voters_during_a_stall` | Copies that outlast a stall of 2 s, as on saturated CPUs |
| `never_commit_after_the_removal_of_the_voters_that_have_an_abort` | The front's check of the version |

No test fails without the restart of a split whose parent changes, or without the two rules for a former partition after a skipped map.

## Cost

- One more copy per remaining voter and change, during which the partition's claims wait for the front's next resend, 50 ms or more.
- Without most former voters, as after a quorum override, the coverage starts at the change: open transactions get 251, and for up
  to 61 s a first statement can. So it does with two stores down, after a gap of over 5 s between two maps, unless most other voters have copied.

## What remains

- A network partition within the propagation of the map can leave most former voters and a front without it. The new voters count after
  275 ms without their copies, and the two majorities miss each other's records (`count_no_former_majority_after_the_new_one_has_an_abort`,
  an expected failure, not reproduced on a cluster). Waiting for those copies forever would stop the partition after a quorum override.
  A fix needs a lease on the map, or the registry must read the replica's own membership.
- Stores of 0.4.0 copy nothing, its fronts check no version, and below version 5 a store ignores skipped maps between two with equal voters.
- The rule for skipped maps assumes that the stores which it ignores were no majority in between. That is wrong if the one missing store
  was a shard's only voter, or if a membership begins and ends within 5 s between two maps, and most of its voters then fall silent.

**Review by a second model.** Only the nodes of 0.4.0 are beyond a fix. The stricter rules for skipped maps were built and withdrawn because ordinary changes of
voters then gave 251, and the lease on the map is left to try.
