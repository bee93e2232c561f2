# Acknowledged users and lost revocations did not survive a catalog loss

**Found.** A model's review of the documented limits, and a model-run test of them. A user that only an unreachable
region held was lost. A lost password change was skipped if any revocation followed it.

**Cause.** `createUser` waited for one directory, while a recovering catalog reads a majority. One counter ordered all
revocations of a user.

**Fix.** `createUser`, and its refusal for an existing user, wait for a majority, as updates do. [Versions per
field](lost-change-overrides-later-command.md) repeat a lost password change beside a later change of roles.

**Tests.** `crates/catalog/tests/simulation/lost_change_tests.rs`. Two existing tests awaited `createUser` in a
minority; they now only have it executed.

**Cost.** `createUser` takes one more round trip between regions.

**Second fix.** An acknowledged database could still lose its name in the same way. The application created it again, and
its writes were hidden in `NAME*ID`, which its roles do not cover. `createDatabase` now waits for a majority too, which
costs the same round trip. `a_database_is_acknowledged_only_once_a_majority_of_the_regions_holds_it` shows it. Three tests
awaited a create or a switch in a minority; they now only have it executed.

**Remains.** A database accepts writes before its creation returns, and those can end in `NAME*ID`. Roles on `NAME` do not
cover it on purpose: the name may have a new owner. Creating the database only after a majority holds its route would
close this, and was not tried. One test is expected to fail.
