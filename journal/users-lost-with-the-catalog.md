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

**Remains.** A database that only an unreachable region knows can lose its name. The application creates it again, and the
earlier writes are in `NAME*ID`. Roles on `NAME` do not cover that on purpose: the name may have a new owner.
`a_database_that_only_an_unreachable_region_knows_keeps_its_name` is expected to fail.

- Making `createDatabase` wait for a majority closed this for acknowledged databases, and was undone. A model-run test showed
  that full disks in the first of two regions then stopped all creates in the second.
- Refusing new names after a loss until every region has answered was not built. A catalog on old disks does not see a loss
  that only the unreachable region could show, so it would have to refuse them after every election during an outage.
