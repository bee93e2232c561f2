# The manual promised that a contended `$max` commits on its first attempt

- **Found by** a model-run check of request histories.
- **Symptom.** Two transactions ran `$max` with 10 and 20, and the one with 20 committed first. The other got 112.
- **Cause.** The page was wrong. The client has seen `nModified: 1`, which no serial order with that commit first returns.
- **Fix.** The page names the operators whose reply can change.
- **Test.** `test_contended_max_commits_if_it_still_modifies` replaces an expected failure, and requires the 112.
- **Cost.** None.
