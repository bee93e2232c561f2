# A failed name resolution stopped a node for good

- **Found by** a model-run review of the code.
- **Symptom.** A store without `listen` exited with 2 if its own address did not resolve, and the unit never restarts that.
- **Cause.** The failure counted as an invalid configuration.
- **Fix.** It exits with 1, and names the resolver's error.
- **Test.** `tests/test_node_settings.py`.
- **Cost.** A misspelled host name is retried without end.
