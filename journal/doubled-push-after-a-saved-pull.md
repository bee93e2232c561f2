# A rerun doubles a `push()` after a saved conditional `pull()`

- **Found by** a model-run test of the [rule for replaced arrays](reruns-with-combined-saves.md).
- **Symptom.** A callback of `connection.transaction()` in Mongoose 9.15 pulls an element of an outside document if it is present,
  saves, pushes and saves again. After a conflict the commit stores the pushed element twice.
- **Cause.** The first attempt sends `$pull` and `$push`. Mongoose restores no values, so the rerun sends a `$set` of the array with
  the aborted attempt's element, and then another `$push`. The check compares a `$set` only with an earlier `$set`.
- **Every fix refuses a correct program.** A callback that pushes until the array has a length that depends on a value that it reads
  needs both elements in its rerun. It sends the same commands, apart from generated ids, tokens and times, and even repeats the
  same ids in the same positions. No build was tried, because no rule can separate the two.
- **Open.** `replacement_reruns.push_after_saved_pull` is an expected failure. `combined_saves.push_to_length_after_saved_pull`
  compares the commands of both programs, and checks that the correct one commits.
