# One transaction through fronts of two regions can commit in part

- **Found by** earlier model-run tests. This file covers K2 and K52. A part stays open.
- **Symptom.** First statements on a local database in each of two regions both succeed, and the commit stores one.
- **Cause.** The second region's notice is late, or the regions are cut apart.
- **Wrong guess.** We had rejected a region in `$clusterTime`, because a commit carries only the highest time. But the first statements
  carry one too, and concurrent ones carry the same.
- **Fix.** `$clusterTime` names the region that has issued it, and the claim of a driver with concurrent first statements requires that
  region. Both claims then meet in one registry, or one statement fails. A client of one region sends only that region's times.
- **Open.** A client's first requests have no time, a reply of the other region can arrive between the two statements, and fronts of
  0.4.0 name no region. Each front then sees its own region or none. If each front echoed the client's region, only the first case would
  remain, but a client that has failed over would await its former region for ever.
- **Why no fix is possible for the rest.** Let a new client send first statements to regions A and B, and let A's reply arrive last, with the
  higher times. A driver keeps only the last `recoveryToken` and the highest times, so its commit at A has the same bytes as if it had
  sent nothing to B. Until a message from B arrives, A cannot tell the two runs apart, and in the second it must commit within 25 ms,
  also during a partition. B is in the same position, and must acknowledge its statement. So any rule that prevents the split makes
  every new session wait for all regions, and fail while one is cut off.
- **Failed attempts.** Awaiting the notice was built and undone: it cost a new session 160 ms, and still skipped a silent region.
  Binding a user to one region's fronts would refuse the application servers of the other regions, which share that user.
- **Cost.** A client that uses fronts of two regions awaits the other one for some claims. If that is unreachable, a first statement gets a
  labelled 251, until a reply of the next second has replaced the time. No format changes: the two bytes were zero.
- **Tests.** `tests/sessions/test_client_regions.py`. With two clients in place of one, `test_split_transaction_after_healed_isolation` and `test_transaction_through_a_cut_off_region_commits_nothing`, among
  others, are expected failures.
