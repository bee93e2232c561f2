# A slow write ended later transactions and cursors

- **Found by** a reading of the code after [the same bug of reads](../transactions/bugs.md#one-long-read-ended-every-later-transaction-and-cursor-at-the-version-limit).
- **Symptom.** While a write outside a transaction ran, its database received more writes than the store's total for snapshots. Later transactions were then refused or ended.
- **Cause.** The write's history counted with the sizes of its values, which lie in storage. Ending later snapshots released none of it.
- **Fix.** While only running statements have the oldest snapshot, the totals count the history's keys but not those values. The storage engine
  [limits its own memory](limits-02-snapshots-retain-overwritten-versions.md). Restarting the write ahead of all others was rejected: it would stop the database's commits for as long as it runs.
- **Test.** `keep_later_snapshots_while_a_slow_write_exceeds_the_total_of_the_worker`.
- **What remains.** The keys are real memory, about 110 bytes each. Over 4 million distinct keys during one statement still reach the default total.
- **Cost.** None.
