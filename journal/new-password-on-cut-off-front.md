# A cut-off front reported the current password as wrong

**Found.** A model-run test of the core. A login with a password that had changed during the isolation got error 18.

**Cause.** The front trusted its cached verifier without a revocation proof.

**Fix.** Such a login fails with 6. Error 133 would tell a driver that is retrying an applied write that nothing was
written.

**Tests.** `test_cut_off_front_does_not_report_a_new_password_as_wrong` in `tests/test_front_failover.py`.

**Cost.** A wrong password gets 6 too while the front is cut off.
