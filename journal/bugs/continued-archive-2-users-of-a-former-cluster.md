# `--with-users` created the users of a former cluster

**Found by.** A model-run test of the unreleased owners of logs, which had caused it.

**Symptom.** A cluster continued the archive of a lost one, dropped a user, and later lost a region. Its restore with `--with-users`
created that user again, with the former password.

**Cause.** The target's own copies of the catalog came last while another cluster had an open log, and a lost cluster's logs stay open.

**Fix.** The target's own copy counts if the command restores a database from the target's log, or finds that the target has lost one.

**Test.** `tests/archive/test_successor_clusters.py::test_region_restore_omits_the_users_of_a_former_cluster`.

**Cost.** None. If the target has lost no selected database, the command still creates the former cluster's users: it cannot be told
from the repetition of the first restore.

**Second fix.** In that case the command now refuses. The former cluster's users are created only if a selected database is in that cluster's log, or if
`--at` selects none of the target's. Otherwise a missing one fails the command, whose message has the `--at` that creates them.
`test_region_restore_without_a_loss_omits_the_users_of_a_former_cluster` shows it. A restore that was interrupted among the users needs that
option too, if the target has archived all its databases at the same URL by then.
