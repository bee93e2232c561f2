# A database was reported as lost while its create was pending

- **Found by** a model-run test of the fix in [write-during-a-pending-create.md](write-during-a-pending-create.md), which turned
  a narrow, older race into a likely one.
- **Symptom.** In a region that had once had a quorum override, a request during a database's creation got 96, with the advice to
  drop the database. Nothing was lost.
- **Cause.** Such a shard answers `Lost` for every unknown database, and the front reported the second such answer for one route.
- **Fix.** The front then sends `Query::ConfirmCreation`, which is pending while the catalog has a `Step::Create` for the database.
  Only a `Lost` for a delivery after that confirmation becomes 96.
- **Tests.** `wait_for_a_pending_creation_instead_of_reporting_a_loss` in the front's `outcomes.rs`,
  `a_deferred_creation_is_confirmed_only_after_its_shard_has_the_database` in `region_addition_tests.rs`, and
  `deferred_creations.deferred_creation_after_override`.
- **Cost.** Version 3 of the node protocol, which is unreleased, has one more query. A true 96 takes two more round trips to the
  catalog and one to the shard.
