# Revoked connections locked out the new password

**Found by.** A model-run test of access control.

**Symptom.** The holder of the old password kept the user's share of `max_connections` with `ping`, and new logins failed.

**Cause.** A revoked connection kept its charge.

**Fix.** The revocation releases it. The connection then counts as unauthenticated, and is evicted when connections are scarce.

**Test.** `test_revoked_connections_do_not_lock_out_the_new_password`.

**Cost.** None.
