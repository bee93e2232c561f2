# An early login revoked a new user's connections

**Found.** A model-run test of the core. Valid connections got error 13 if another client had tried to log in just
before `createUser`.

**Cause.** The front ordered answers by the control feed, which a creation does not advance. So the catalog's older
answer, that the user was absent, replaced the user.

**Fix.** An absence counts only if it follows the creation of the cached user in the names feed. Otherwise the lookup is
repeated.

**Tests.** `crates/catalog/tests/simulation/lookup_tests.rs`.

**Cost.** None.
