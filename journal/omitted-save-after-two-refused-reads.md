# A Mongoose transaction succeeded without its save after two refused reads

- **Found by** a model-run test of stopping fronts.
- **Symptom.** A rerun's first read got 91, and its second one 251. The callback threw the 91, and the third attempt committed
  without the first attempt's save.
- **Cause.** The 251 registered `FollowsAbort { allows_rerun: false }`, which voids the inherited `RequiresWrite` facts. That assumed
  that no rerun follows, but the 91 had permitted one.
- **Fix.** If a transaction's record has requirements and no `Started`, the front registers only `Aborted`. The next attempt
  inherits the requirements, and its commit fails with 112 if it omits a write.
- **Tests.** `keep_the_required_writes_after_two_refused_statements_of_a_rerun` in `early_refusals.rs`, and
  `refused_siblings.rerun_after_refused_sibling`.
- **Cost.** If the callback throws the 251 instead, the session object's next transaction can count as a rerun, and get 112.
- **Limit,** from the code. The requirements are still voided if the second statement's error is not transient, or if the registry
  does not answer with the record.
