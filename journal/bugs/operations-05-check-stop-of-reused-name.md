# `check-stop` approved any store whose name another region had decommissioned

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The stop of `store-3` was approved beside a dead store, and took its region down.
- **Cause:** The command judged only the first region that listed the name.
- **Fix:** It checks the catalog and every region. A name that is only known as decommissioned passes only if every region has answered.
- **Test:** `test_check_stop_of_name_decommissioned_in_earlier_region`.
- **Cost:** None.
