# A deposed leader served a dropped or moved database

- **Found by** model-run tests of regions and of request histories.
- **Symptom.** A leader that resumed after a pause answered `getMore`, and statements of open transactions, after
  `dropDatabase` or `moveDatabase` had returned.
- **Cause.** Only a snapshot's first reply had its term confirmed.
- **Fix.** Every reply from a snapshot has.
- **Test.** `claim_the_term_for_every_read_of_an_open_snapshot`.
- **Cost.** A term probe beside every statement. Open snapshots cannot be read without a quorum.
