# Intact followers were `blocked` while an empty store got its first copy

- **Found by** a model-run test of the [link reports](new-check-memory-3-cut-link-between-followers.md), which caused it.
- **Symptom.** `check-stop` of the empty store reported 3 shards without a quorum, although no link was cut.
- **Cause.** A worker without replicas answers its leader but sends no link reports, and its silence counted against the other follower.
- **Fix.** Only the links of recovered followers count.
- **Test.** `tests/cli/test_link_reports_during_rebuild.py`.
