# A store that had lost both `founding-id` files declared its region created twice

- **Found by** a model-run test of storage and replication in 0.4.0.
- **Symptom.** All three stores answered `/ready` with 503 until that store's disk was emptied.
- **Cause.** The store took the missing files for an upgrade from a release without bootstrap ids, and stored the id 0.
- **Fix.** Only an identity file of version 1, which those releases wrote, shows an upgrade. Otherwise the store takes the id from the next map.
- **Tests.** `test_restart_without_bootstrap_id`, `take_no_lost_bootstrap_id_for_an_upgrade`.
- **Cost.** None.
