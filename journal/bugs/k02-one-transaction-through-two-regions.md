# One transaction through fronts of two regions can commit in part

- **Found by** earlier model-run tests. It stays open.
- **Symptom.** First statements on a local database in each of two regions both succeed, and the commit stores one.
- **Cause.** The second region's notice is late, or the regions are cut apart.
- **Why no fix is possible.** Let a new session send first statements to regions A and B, and let A's reply arrive last, with the
  higher times. A driver keeps only the last `recoveryToken` and the highest times, so its commit at A has the same bytes as if it had
  sent nothing to B. Until a message from B arrives, A cannot tell the two runs apart, and in the second it must commit within 25 ms,
  also during a partition. B is in the same position, and must acknowledge its statement. So any rule that prevents the split makes
  every new session wait for all regions, and fail while one is cut off. That is the main job's path, and the requirements say that
  the other regions continue unaffected.
- **Failed attempts.** Awaiting the notice was built and undone: it cost a new session 160 ms, and still skipped a silent region.
  Binding a user to one region's fronts would refuse the application servers of the other regions, which share that user.
- **A region in `$clusterTime`** was built in 43cd1710 and removed. Each claim required the region that had issued its statement's time, so
  two claims with one time met in one registry. Raw commands passed, also with the regions cut apart. But it helped no stock driver.
  Node.js 7.10 sends the time of the connection's own last reply, unless the session object has a higher one, so each front saw its
  own region: 6 of 6 transactions started in both. PyMongo 4.21 has one time per client, but marks only one statement as the first.
- **Rejected on paper.** If later replies had lower times, a commit would show the other region in either its time or its token. But the
  reply that is sent first can arrive last. A resent first statement can leave before the other region's reply has arrived.
- **Test.** The case `node` of `test_one_part_starts_through_a_load_balancer_of_two_regions`, `test_split_transaction_after_healed_isolation` and `test_transaction_through_a_cut_off_region_commits_nothing`, among
  others, are expected failures.
- **Review by a second model.** The argument holds for a new session, but not for one that a restart or an eviction has made unknown: those stores
  know that they have lost records. Left to try: await the notice only while they may have lost one within `NOTICE_RETENTION`, which helps unless the regions are cut apart.
