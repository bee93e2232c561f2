# Two histories with equal terms were spliced

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** All stores, or all catalog nodes, ran once on empty or old disks and then got their real disks back in turn. One tenant read
  another's documents, a dropped user logged in, and databases were replaced by empty ones.
- **Cause:** The group repeated the terms and indexes of the commits that it had lost. Logs match by term and index, so a returning replica
  appended the second history to the first. Empty stores also created a region again without being told to.
- **Fix:** The first entry of the second history registers a random incarnation, so the registrations at an index identify the history. Each
  append carries them as one number, and a difference is a conflict: the node exits and keeps its data. Founders also need `--lost-nodes`
  once a catalog node knows that the region has held data. Random term jumps were not chosen, because the returning log would often have the higher term.
- **Later:** A model-run check returned a disk with a higher term, which told the two healthy nodes that they were superseded. Only a
  recovered replica now says so (`stop_only_the_replica_that_returns_with_another_history_and_a_higher_term`). If all nodes restart together with
  such a disk, [the election checks it](election-of-another-history.md).
- **Cost:** 8 bytes per append.
- **Tests:** `append_nothing_to_a_log_of_another_history_with_equal_terms` for empty and old disks,
  `test_empty_stores_do_not_create_a_region_that_has_held_data`, and the cases `remounted_data_directories` and `catalog_disk_from_before_recovery`.
