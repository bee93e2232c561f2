# Pulsewell's account deletion could not be repeated

**Found.** A model's review of the code. `delete_account` failed with 26 once its drop had taken effect, and for any
member of a dropped family.

**Cause.** It did not expect a missing database.

**Fix.** A missing database counts as already deleted.

**Tests.** `test_repeat_account_deletion_with_a_dropped_family` in `examples/pulsewell`.

**Cost.** None.
