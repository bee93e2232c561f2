# Reruns with several saves can still lose or double an array's change

- **Found by:** A model-run test of the rerun check, with about 8,000 random callbacks on four versions of Mongoose.
- **Symptom:** For a document from outside the callback, a rerun (1) lost an edit before two pushes, (2) doubled a `pop()` after an
  earlier one, and (3) lost a change after a save without changes.
- **Cause:** (1) A later `$push` hides that a `$set` has become one. (2) Only an array's first replacement is compared. (3) Mongoose
  7.8 and 8.24 send a save without changes as the same `find` as `findById`.
- **Every fix refuses a correct program.** For each bug, a callback that branches on a value that it reads sends the same commands,
  apart from generated ids, tokens and times. `conditional_edit_before_two_pushes`, `truncation_after_earlier_pop` and
  `conditional_edit_after_load` compare them. The last one loads its document in the session, as the manual advises.
- **Attempts.** Each build turned its bug into error 112, and refused that correct program. Each also ran 3,000 random callbacks
  of Mongoose 7.8 and 9.15, of which 59 had a wrong result before.

  | Bug | Rule | Wrong results refused | Correct results newly refused | Of those, loaded in the session |
  | --- | --- | --- | --- | --- |
  | 1 | A path's last replacement must not become an array operator | 42 | 41 | 0 |
  | 2 | Compare the lengths of a path's first four replacements | 3 | 16 | 0 |
  | 3 | A `findOne` by `_id` is no load | 2 | 147 | 140 |

- **Fix:** Only the first rule is kept. `tests/node/sessions.test.js` and `edit_before_two_pushes` test it. It does not apply with
  `causalConsistency: false`.
- **Cost:** One more hash for each replaced array. A correct rerun gets 112 if such a save becomes an operator and the document is not
  loaded in the session, as it already did with a single save. `conditional_edit_before_two_pushes` is an expected failure.
- **Tests:** The expected failures of `tests/faults/combined_saves.py`. `replayed_unchanged_save` sends the commands of (3) with any
  version of Mongoose. They equal those of 8.24.16, and those of 7.8.18 except for `batchSize: 1` in a `find`.

A model-run test of the rule for replaced arrays ran 4,000 random callbacks: 53 wrong results became error 112, and so did 17 correct
ones, which had loaded their document through `$lookup` or without the session. It also found a doubled push after a conditional
`pull()`, which 6d89d5c has too, and which is [still open](doubled-push-after-a-saved-pull.md). `tests/faults/replacement_reruns.py` has both as expected failures.
