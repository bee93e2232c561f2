# An old transaction's end turned off the check of a rerun

- **Found by:** A model-run test of the fixes for object mappers.
- **Symptom:** A store missed a transaction's first attempt, and then the client's connection was reset. 13 of 16 Mongoose
  reruns were acknowledged without their save.
- **Cause:** An earlier fix let registry records inherit facts over any gap in `txnNumber`. That included the end of a
  transaction before the one that the store had missed.
- **Fix:** Only the next `txnNumber` inherits an end.
- **Tests:** `ignore_the_end_of_an_older_transaction`, and the case `overrides.save_after_store_reconnection`.
- **Cost:** By reading, after such a gap a transaction is more often taken for a rerun, which gives an error and no loss.

The same test found `overrides.save_hook_during_move`, which is open. If a move fails the statement of a post-save hook, and
the rerun sends nothing, the save is lost. Withholding the retry label would prevent that, but failed correct callbacks at
every move, and the same program [loses its save at any conflict](rerun-without-saved-changes.md). So the label stays.
