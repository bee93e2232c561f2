# The copy of a stalled move kept deleted values

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** while the link between a move's regions stalled, a deleted and compacted document stayed in the target region's files.
- **Cause:** only a request from the source or the catalog deleted the partial copy of a failed attempt.
- **Fix:** the target deletes a partial copy after 20 s without a request of its attempt. A running attempt sends an empty part every
  5 s, because it can wait longer than that for its share of a slow link. A row per partial copy, written with the database's record,
  lets a new leader find those copies without reading all records. The periodic sweep finds those of earlier releases.
- **Tests:** crates/transaction/tests/leader/moves/abandoned_copies.rs, and `moved_values.compact_during_stalled_move`.
- **Cost:** a row is written and deleted per move. It has a new key in the sweep's keyspace, which earlier releases never read. The
  target's erasure starts up to about 26 s after `compact`. That is under a tenth of the default deadline, but can exceed a short one.
- **Open:** the link can also stall after the target has stored the last part, and before its answer arrives. The source then resumes
  writes after 1 s, and the complete copy stays until the link returns or the move is cancelled. The target cannot delete it on a timer,
  because it cannot tell this case from a decided move, whose only current copy it holds. A fix needs the catalog to relay the
  abandoned attempt, and was not tried. `delete_the_prepared_copy_of_an_abandoned_attempt` is the expected failure.
