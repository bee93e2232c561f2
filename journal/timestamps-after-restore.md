# Timestamps went back after a restore

- **Found by:** A model-run reading of the queries; a model-run test then reproduced it.
- **Symptom:** After a restore onto clocks that were 30 s behind, `$currentDate` generated timestamps below the restored
  ones.
- **Cause:** The backup omitted the database's latest timestamp.
- **Fix:** The backup reads it in its snapshot, and the restore writes it.
- **Tests:** `test_restore_definitions.py::test_timestamps_continue_above_those_of_the_backup`.
- **Cost:** One round trip per database. Older files lack the value, and their documents cannot supply it, because
  clients may store any timestamp.
