# A rename separated an index build from its command

- **Found by** a model-run test of recorded requests.
- **Symptom.** `renameCollection` and a concurrent `createIndexes` both succeeded. The old name existed again, empty and
  with the index. The renamed collection listed no index, but refused duplicates.
- **Cause.** Each step of a build finds its collection by name, and creates a missing one. The rename ignored builds.
- **Fix.** The rename fails with 12586 while its source has a build that is not abandoned.
- **Test.** `refuse_a_rename_until_the_build_is_finished_or_abandoned`; the fault case
  `abandoned_builds.rename_during_unique_build`.
- **Cost.** A rename also fails for the minute in which an interrupted build can be resumed.
