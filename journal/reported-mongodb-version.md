# MongoDB's tools replaced empty timestamps

- **Found by** a model-run test of clients and tools.
- **Symptom.** `mongoimport` stored the current time for `Timestamp(0, 0)`, and `mongorestore` took minutes on large binary
  values.
- **Cause.** `buildInfo` reported 7.0.0, for which the tools do not send `bypassEmptyTsReplacement`.
- **Fix.** It reports 7.0.34.
- **Test.** `tests/test_build_info.py`.
- **Cost.** None.
