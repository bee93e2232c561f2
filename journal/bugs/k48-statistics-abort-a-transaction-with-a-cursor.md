# The start of the statistics aborted a transaction that had run `getMore`

- **Found by:** A model-run stress test, in which 4 of 189 such transactions failed.
- **Symptom:** Error 112 on "collection and index definitions" after another client's `dbStats`, although no client had written.
- **Cause:** A statement records its changes only for the rows that the statistics have counted in its snapshot. If the scan passed those rows before the commit,
  the statements had to run again, which a transaction with a cursor cannot.
- **Fix:** The commit compares its writes in the newly counted range with the newest state, and adds one row with the difference. Rejected: postponing the start
  while such a transaction is open, which would not cover one that opens its cursor later, or the start near the size limit.
- **Tests:** `tests/transactions/test_statistics_conflicts.py`, whose second test compares the totals with a scan.
  Two tests in `background_steps.rs` replace one that expected the conflict.
- **Cost:** One read per written row, only in that case. The worker's thread does it, so a transaction with over 256 KiB of writes still gets 112, as it does
  for any other conflict.
