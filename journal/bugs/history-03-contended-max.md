# The manual promised that a contended `$max` commits on the first attempt

- **Found by:** A model-run check of request histories.
- **Symptom:** Two transactions ran `$max` with 10 and 20. If 20 committed first, the other got 112.
- **Cause:** Its reply had `nModified: 1`, and a repair would give 0. No serial order has both replies, so the conflict is right.
- **Fix:** The manual names the operators that conflict in this way.
- **Test:** `test_contended_max_commits_if_it_still_modifies`.
- **Cost:** None.
