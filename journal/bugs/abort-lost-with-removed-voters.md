# The removal of two voters loses the abort of a transaction

- **Status.** Open. Release 0.4.0 has it too.
- **Found by** a model-run test of the session registry, from a lead in [another bug's file](claims-of-three-new-voters.md).
- **Symptom.** A transaction commits its first statement although its second one, through another front, has failed with 251.
  [A failed statement must abort its transaction](../../docs/guide/transactions.md). The sequence:
  1. A partition has 5 voters. The first front runs the first statement.
  2. The second front cannot reach voters 0 and 1, and registers the abort at 2, 3 and 4. The held bytes never arrive.
  3. Within `max_transaction_duration_ms`, the partition shrinks to voters 0, 1 and 2, and the database keeps its leader.
  4. The application has caught the error, and commits. Voters 0 and 1 grant the `Verify`, and voter 2 is down or responds later.
- **Cause.** `SessionRegistry::adopt_map` starts a recovery only for a partition that is new to the store. A voter that stays keeps its
  coverage and copies nothing. The majorities of consecutive memberships intersect, but those of 5 and 3 voters need not, and
  nothing copies the records between the two steps, as the log does for entries.
- **Test.** `test_abort_outlasts_the_decommission_of_two_of_five_stores`, an expected failure. It is not strict, because it depends on
  which databases keep their leaders.

| Variant | Runs with a partial commit | Partial commits of 24 transactions |
| --- | --- | --- |
| The test | 5 of 5 | 5 to 8 |
| Its control, which keeps 5 voters | 0 of 5 | 0 |
| Voter 2 keeps running | 5 of 5 | 1 to 3 |
| Release 0.4.0 | 2 of 2 | 5 |
| A region that has grown from 3 stores to 5, with only `decommissionStore` | 2 of 2 that reported a result | 7 |

Eight more runs of the last variant were stopped after 40 to 70 s. In two further ones the shards had 3 replicas after 12 s, but still
waited for a transfer of leadership, which `wait_for_members` also awaits. The cause of that wait is unknown.

## Proposed fix, not tried

A voter that adopts a map without one of its previous voters starts a recovery, and does not count until that has ended.

- It keeps its table, but reports no earlier coverage. That must include `Claim::horizon`, which otherwise overrides the table's.
- It copies from a majority of the previous voters, in which it counts itself. Removed voters keep their tables for
  `FORMER_PARTITION_RETENTION`. Such a source must export with its earlier horizon, or the remaining voters would wait for each other.
- A further removal during the recovery adds a required majority, and does not replace the first.
- After a skipped version, the previous voters do not suffice, and `SkippedMaps` applies. That also covers a voter that has left and
  returned between two of its own maps.
- Without these copies its coverage starts at the adoption, so older transactions get 251.

The cost is one copy per remaining voter and removal, during which claims wait as they do for a new voter. Starting the coverage at
the adoption without any copy is simpler, but each removal, also in a rebalancing, would fail transactions with 251.
