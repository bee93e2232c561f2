# Refused grants stopped the catalog

**Found by.** A model-run test of access control.

**Symptom.** A `userAdmin` repeated a grant of `root` to a user with 1,000 roles, with `maxTimeMS: 1`. Other control commands failed after 10 s,
including the `dropUser` of the sender.

**Cause.** The leader compared every role with every other, already during authorization. Changes of existing users skip its capacity check, and
a timeout freed the connection for the next one.

**Fix.** Roles are compared as sets, and the granted ones are authorized first. A front bounds these changes by sender, until their outcomes.

**Test.** `test_refused_grants_do_not_stop_the_catalog`, and `bound_the_user_changes_that_outlive_their_requests` in the front's tests.

**Cost.** A user's 1,793rd concurrent change on one front fails with 462. Authorization still takes the product of the sender's and the user's roles.
