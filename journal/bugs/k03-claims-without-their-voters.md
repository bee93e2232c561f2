# A transaction committed in part while a front lacked the voters of its claim

- **Found by** earlier model-run tests. It was a known issue.
- **Symptom.** With a region's stores unreachable from one front, first statements on two databases succeeded through two fronts, and
  the commit stored one of them.
- **Cause.** After 400 ms a majority of other stores replaced the voters, and for a remote database the front skipped them. No such
  group overlaps every majority of the voters.
- **Fix.** Only the voters grant or verify a claim. After 400 ms a request still goes to all stores, but only for their newer map. If
  one of those responds and the voters stay silent for another second, the statement fails with 133. While the whole region is silent
  it waits as any statement does, so a short stall fails nothing. The same holds for 5 s
  [while the shard changes its voters](new-claims-after-a-change-of-voters.md). The simulator no longer accepts any split commit.
- **Open.** A callback that catches the error of a front without the voters can commit the rest through another front. That is
  [Caught errors](k51-caught-errors.md).
- **Test.** `test_front_without_its_stores_starts_no_part_of_another_fronts_transaction`,
  `grant_a_claim_only_with_most_voters_and_refuse_it_soon_if_other_stores_respond`.
- **Cost.** A shard without a majority now fails the transactions of its sessions on every database. With 3 replicas on 7 stores and
  two of them dead, a prototype failed 39 of 200 new sessions on a healthy database. The driver [replaces such a
  session](new-check-sessions-5-pooled-session-without-voters.md). A front
  without its region's stores runs no transaction on a remote database. `hearthdb_front_unverified_commits_total` is removed. No format
  changes.
  `test_commits_without_directory` and `test_commits_without_placement` failed 8 and 9 of 48 transactions, and now replace the
  session as a driver does.
