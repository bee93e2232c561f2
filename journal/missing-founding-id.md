# A missing file made a region count as created twice

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** After one store had restarted without its `founding-id` file, no store of the region was ready.
- **Cause.** Data without that file was taken for that of an earlier release, whose id is 0.
- **Fix.** A second file records that the first has existed. A missing id is then learned again, like a damaged one.
- **Tests.** `take_a_missing_founding_id_for_an_upgrade_only_without_the_marker`, `maintenance.missing_founding_id_file`.
- **Cost.** One file per worker. The loss of both files still looks like an upgrade; emptying that store ends it.
