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

**Remains.** The same wait for `createDatabase` was built and removed: a database accepts writes before its creation
returns, so the wait protects no data. A database that only an unreachable region knows can still lose its name to
another, and is then listed as `NAME*ID`.
