# A spare store claimed registry records that it had never received

- **Found by** a model's reading of the registry's recovery. Shown with a unit test, not on a cluster.
- **Symptom.** A store that became a voter after 98 s, and copied 5 s of records, reported that it covered its whole uptime.
  It could then count toward a commit without the transaction's abort.
- **Cause.** A copy could only extend the covered period.
- **Fix.** After a recovery, that period is the longer of the copied one and the time as a voter.
- **Test.** `cover_only_the_copied_period_and_the_time_as_a_voter`.
- **Not covered.** Until its recovery ends, a new voter still reports its uptime to a first statement, and to a store that
  copies from it.
