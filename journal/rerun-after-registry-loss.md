# A rerun lost its saves after the stores had restarted

- **Found by** a model-run check of request histories, as a suspicion, and a model-run reproduction.
- **Symptom.** An object mapper's rerun committed without its save if all stores of the front's region restarted before
  the rerun, or were down while the database's home was elsewhere.
- **Cause.** [The check of reruns](rerun-without-saved-changes.md) took a missing list of writes for an empty one.
- **Fix.** A transaction whose session object has run another one cannot commit unless the region's own registry knows
  an earlier transaction, or has lost nothing for 120 s. While that registry is silent, an abort has no retry label.
- **Test.** `tests/test_registry_loss.py`.
- **Cost.** One more local round trip for such a transaction. A reused session object can get one 112 without a label
  within 120 s of a restart of most stores or of an eviction, and gets it whenever the directory's majority is silent.
- **Second fix.** A model-run check lost 4 to 10 of 100 saves after two of three stores had restarted: only the survivor had
  the list, and the start's majority could omit it. The front now writes the list back to a majority first, which costs
  a rerun another local round trip (`refused_starts.rerun_after_two_restarts`).
- **Not covered.** By reading: a rerun over 120 s after the restart, or through another region after it.
