# Backups that could not be restored

- **Found by:** Model-run tests of the operator's tools and of leads from reading the code.
- **Symptom:** A restore failed with 51091 or 2 for a pattern or a locale that 0.1.0 had accepted, with 85 for two
  equivalent indexes, and with 11000 after a lost reply and an overload.
- **Cause:** The restore used `create`, `createIndexes` and `applySchema`, which check new input. It repeated an insert
  under a new `txnNumber`.
- **Fix:** `restoreCollection`, which only a staged database accepts, and `applySchema` with `isRestored` parse
  definitions as stored ones. A repeated insert keeps its number.
- **Tests:** In `test_restore_definitions.py`, `test_equivalent_indexes_are_restored` and
  `test_definitions_of_an_earlier_release_are_restored`; `restore_with_lost_reply_and_overload` in
  `tests/faults/leads.py`.
- **Cost:** `restore` needs a cluster that has these commands.
