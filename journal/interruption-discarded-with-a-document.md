# An interrupted pipeline kept a store's worker thread busy

- **Found by** a model-run test of the [fix for excluded documents](failures-on-excluded-documents.md).
- **Symptom.** A large `$unwind`, a costly `$set` and a stage that excludes its results still ran 37 s after `maxTimeMS` had expired.
  Three such pipelines made another database's insert time out. No release has the bug.
- **Cause.** The pipeline discarded the interruption like any other error on an excluded document. The failed report had reset the
  count of unreported work, so the next report fell into the same `$set`, and was discarded too.
- **Fix.** After a failed report, every charge of work fails. That covers each caller that discards an error.
- **Test.** `end_an_interrupted_pipeline_whose_later_stage_excludes_every_document`, and `tests/faults/pipeline_work.py`.
- **Cost.** None.
