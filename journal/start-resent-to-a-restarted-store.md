# A restarted store could count toward a commit

- **Found by** a model's reading of the registry client. Shown with a scripted front, not on a cluster.
- **Symptom.** A transaction committed although another front had registered its abort, if one store with the abort had
  restarted and the other one was silent.
- **Cause.** A store counts if it still has the transaction's start. The commit's resend carried the facts of the stores
  that had answered, which gave the restarted store that start.
- **Fix.** A resend has only the original facts.
- **Test.** `never_count_a_restarted_store_that_learns_the_start_from_the_commit`.
