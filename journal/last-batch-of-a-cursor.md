# A cursor's last batch could not be repeated

- **Found by** model-run tests of the drivers, of transactions and under stress.
- **Symptom.** At the reply memory limit a last `getMore` failed with 43.
- **Cause.** The front discards such a reply and asks again, but the store had removed the cursor.
- **Fix.** The store frees the snapshot but keeps the batch, charged, until the front kills the cursor.
- **Test.** `read_one_snapshot_despite_writes_and_resends`, which had expected the 43.
- **Cost.** One more message per cursor.
