# One transaction through fronts of two regions can commit in part

- **Found by** earlier model-run tests. This file covers K2 and K52, which stay open.
- **Symptom.** First statements on a local database in each of two regions both succeed, and the commit stores one.
- **Cause.** The second region's notice is late, or the regions are cut apart.
- **Why no fix is possible.** Let a new session send first statements to regions A and B, and let A's reply arrive last, with the
  higher times. A driver keeps only the last `recoveryToken` and the highest times, so its commit at A has the same bytes as if it had
  sent nothing to B. Until a message from B arrives, A cannot tell the two runs apart, and in the second it must commit within 25 ms,
  also during a partition. B is in the same position, and must acknowledge its statement. So any rule that prevents the split makes
  every new session wait for all regions, and fail while one is cut off.
- **Failed attempts.** Awaiting the notice was built and undone: it cost a new session 160 ms, and still skipped a silent region.
  Binding a user to one region's fronts would refuse the application servers of the other regions, which share that user.
- **Test.** `test_split_transaction_after_healed_isolation` and `test_transaction_through_a_cut_off_region_commits_nothing`, among
  others, are expected failures.
