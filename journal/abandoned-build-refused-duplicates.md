# An abandoned index build kept refusing duplicates

- **Found by** a model-run test of recorded requests.
- **Symptom.** 66 s after a unique `createIndexes` had timed out, a repeated `findAndModify` still got E11000 from the
  unlisted index.
- **Cause.** Writes enforced a build of any age. Its removal was requested only after a statement, and not after one that
  returned `ok: 0`.
- **Fix.** A statement that stores documents first drops its collection's abandoned builds, in its own commit.
- **Test.** `accept_duplicates_once_a_unique_build_is_abandoned`; the fault case
  `abandoned_builds.write_after_abandoned_unique_build`.
- **Cost.** That statement writes the definitions, so concurrent transactions are repaired at their commits.
