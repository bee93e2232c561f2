# An upsert with `$currentDate` made a repair fail

- **Found by** a model-run check of request histories. It is also the upsert variant of [the shared increment](clients-10-shared-increment-before-a-failed-repair.md).
- **Symptom.** Two transactions each incremented a shared counter, and upserted a document of their own. The later commit got 112, with
  Mongoose and Motor without a retry.
- **Cause.** A repair gives a statement that reads the clock a new time. The generated `_id` has that time too, so the reply differed.
- **Fix.** A generated `_id` keeps the time of the statement's first execution.
- **Test.** `test_upsert_with_current_date_commits_on_first_attempt`, and the upserts of Motor and Mongoose in the same file.
- **Cost.** 16 bytes per statement.
