# A takeover cut the retention to 14 days

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `configure-region --archive URL --take-over`, as the manual and an error message recommended it, changed a retention of 90 days to 14.
- **Cause.** The default applied, also to the objects of the lost cluster, whose retention the command cannot know.
- **Fix.** `takeOver` requires `retentionSeconds`. No release has had the option.
- **Test.** `test_takeover_keeps_the_retention`.
- **Cost.** One more argument.
