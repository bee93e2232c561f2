# A rerun repeats a change that the failed attempt had not saved

- **Found by** earlier model-run tests. A part stays open.
- **Symptom.** A callback increments a document from outside, and another document's write fails before that save. The rerun saves the
  sum of both increments.
- **Fix.** For failed saves, see [the bulk saves](clients-03-bulk-save-at-a-rerun.md), [the lost
  amounts](new-clients-1-amounts-lost-at-a-read.md) and [the stopping front](new-clients-2-no-mark-at-a-stopping-front.md).
- **Why no fix is possible.** The first increment never leaves the client. The front sees a failed attempt, and a rerun with `$inc: 2`
  by `_id`. A correct transfer that calls `updateOne` with 2 after a contended write sends the same. A server can only refuse both.
- **Failed attempts.** Refusing both [was measured](../drivers/no-rerun-after-a-write.md): 204 of 800 correct transactions failed.
- **Test.** `test_mongoose_increment_before_conflict` is an expected failure.
