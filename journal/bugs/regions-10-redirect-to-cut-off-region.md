# A write that was redirected to a cut-off region got 6 instead of 133

**Found by.** A model-run test of regions.

**Symptom.** Through a front that had not used the database since its move, an insert reported an unknown outcome 10 s after the new home was cut off.

**Cause.** The write had reached the former home with its leader's term. A redirect does not prove that no duplicate of it ran before the move, so the
front may not take it for unsent, as first proposed.

**Fix.** While a front has an unreachable region, its first write to each database has term 0, which no leader executes. After a redirect of that
delivery, nothing has been sent.

**Test.** `test_write_redirected_to_a_cut_off_region`.

**Cost.** During such an outage, one more round trip for the first single write to each database on each front thread.
