# A staged name did not fail with 26 after its switch

**Found by.** A model-run test of access control.

**Symptom.** For a user with `autoCreateRegion`, a read succeeded as empty, and a write got 133.

**Cause.** The front took the name for that of a missing database, which it may create.

**Fix.** A statement under a staged name requires its database.

**Test.** `test_staged_name_fails_with_26_after_the_switch`.

**Cost.** None.
