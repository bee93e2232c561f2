# A rolling restart aborted a transaction

- **Found by** a model's run of all tests: `test_rolling_restart_fails_no_command` once got error 251.
- **Cause.** A commit required a majority of stores that remember its start, and each restart emptied one store's part of
  the session registry.
- **Fix.** A store that has restarted, or has become a voter of the directory, copies the records of enough other voters
  to intersect every earlier majority, and then reports readiness. It counts for a commit if those copies cover the
  transaction's lifetime. A front repeats a registration that overlaps the start of a copy, because a reply of the
  previous process must not count.
- **Test.** `test_registry_outlasts_a_rolling_restart`, `count_a_copied_start_only_if_the_copy_covers_its_transaction`.
- **Cost.** A starting store copies up to 96 MiB of records from each other voter. Without progress it delays its readiness
  by 2 s. A store that is being copied delays its shutdown by up to 1.5 s.
- **Failed attempt.** Exempting synchronous PyMongo from the requirement let it commit after a failed statement.
- **Not covered.** Of three stores, one that restarts while another is down has lost its records, which gives 251.
