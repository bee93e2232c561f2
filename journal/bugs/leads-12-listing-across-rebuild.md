# A lost cluster's user received the verifiers of its successor

**Found by.** A model-run test of suspected bugs. The journal had noted it.

**Symptom.** A front was paused during a rebuild under the same `cluster_id`. Its pending `usersInfo` returned the users of the new cluster.

**Cause.** Commands had the front's history, and queries did not.

**Fix.** A front sends each client's query as `QueryInHistory`. A catalog without that history defers it, until the front finds the other
cluster and exits.

**Test.** `test_pending_listing_across_a_rebuild`.

**Cost.** One message variant, from cluster version 5.
