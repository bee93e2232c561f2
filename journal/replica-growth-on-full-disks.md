# A fifth store filled the other four

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** Adding a store to a nearly full region made writes fail with 14031.
- **Cause:** The [replica count rose](replica-growth.md) without regard to disk space.
- **Fix:** Stores report their free space. The count rises only as far as each has twice the bytes that it would receive.
- **Cost:** Such a region keeps its lower count, and does not survive every minority until it has the space.
- **Tests:** `raise_the_replica_count_only_if_every_store_has_room`, and the case `fifth_store_beside_nearly_full_disks`.
