# A restart without `--lost-nodes` forgot the declared loss

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** An empty catalog waited for a paused region. When the recreated region's stores restarted without the flag, it
founded a new cluster with the revoked initial root password.

**Cause.** The directory derived `is_unverified` from its process's arguments.

**Fix.** A leader that runs with the flag while the names feed is empty stores the new row `declared_loss`. It does so at its
start, because the restart can precede the first claim. The first change of the names feed deletes the row. No existing row or
message changes. The [later fix](undeclared-loss-beside-a-silent-region.md) also prevents the symptom.

**Tests.** `first_pushes.restart_without_lost_nodes_flag` and
`a_declared_loss_survives_a_restart_without_the_flag_before_the_first_claim`. The expected debug output in `format_tests.rs`
has the new field.

**Cost.** One row.

**Unexplained.** The case's control failed once with this fix, on loaded cores: no password was revived, but reads still timed
out 10 s after the region had resumed. Its logs were not kept. The failure did not recur in 26 runs with the fix, nor in 18
without it.
