# The pipeline of `$merge` could not read the command's variables

- **Found by** a model-run comparison with MongoDB 7.0.34.
- **Symptom.** A `whenMatched` pipeline that used a variable of the `let` of `aggregate` failed with 17276 at the first match.
- **Cause.** The update's scope had only `$$new` and the stage's own variables.
- **Fix.** That scope extends the command's.
- **Test.** `test_merge_pipeline_reads_the_variables_of_the_command`.
- **Cost.** None.
