# A replaced directory served again, with a dropped user and a dropped database

- **Found by** a model-run test of the [fix for lost directories](lost-directory.md), which caused it.
- **Symptom.** After a power loss, the lost stores and a front started first. A dropped user logged in, a dropped database served, and an
  acknowledged insert into it was gone once all nodes were up.
- **Cause.** After an ordinary override, the restarted replicas wait for the survivor. A replaced directory has none, so its replicas were all voters,
  elected a leader, and gave proofs without the later revocations and fences.
- **Fix.** A directory's leader is *confirmed* once placement has answered its process and knows no later term. The lost stores cannot elect a
  placement leader, because that shard had a survivor. An unconfirmed leader answers no lookup, gives no proof and counts toward no other directory's, until it has caught up
  with a push from the catalog. The catalog never counts it when it acknowledges the control feed, since the replacement might lack that change.
- **Cost.** It applies only while the placement shard has had no leader since the start of the directory's leader. Revocations, schemas and other changes
  of the control feed then need a majority among the other regions to return. If the catalog has been unreachable since that leader's election too, the directory
  gives no proof, and a cluster of one region serves nothing. A directory's position has a new field, within the unreleased node protocol.
- **Failed attempt.** Withholding only the proof stopped the reads and writes, but the dropped user still completed a login.
- **Rejected.** Requiring placement's answer alone would stop transactions after a power loss from which one store of the placement shard does not return.
- **Limit.** As with any override, lost stores that run and are cut off keep serving the fronts that reach only them, once the catalog has reached them.
- **Tests.** `a_directory_that_placement_has_not_confirmed_proves_only_what_the_catalog_has_sent`, and the cases
  `returned_directory.former_directory_starts_first` and `restart_without_placement`.
