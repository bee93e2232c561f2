# `check-stop` omitted a replaced catalog node that still voted

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The command counted 3 voters instead of 4, and the approved stop took the catalog down.
- **Cause:** The catalog's status listed the topology's nodes, not the group's members.
- **Fix:** It lists both. A former member that runs is named from its report, so `check-stop` can judge it too.
- **Test:** `test_check_stop_during_replacement_of_dead_catalog_node`.
- **Cost:** A replacement that has not joined counts as a failed voter, so the command can refuse a stop that would be safe.
