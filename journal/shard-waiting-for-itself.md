# An overridden shard waited for its own answer

- **Found by:** A model-run review of the simulator, with only the faults `OverrideStores,OverrideCatalog,Pause`: two seeds
  of about 350. It was not reproduced on processes.
- **Symptom:** A database never served again, and its moves stayed queued.
- **Cause:** The catalog and a shard had both lost a move away and back. The catalog then named the shard as the source of
  the move to itself. The ownership check asked the source for its copy, and that request waited for the check.
- **Fix:** The check ignores such a source, and serves the older copy.
- **Test:** `keep_the_old_copy_if_the_catalog_has_lost_the_source_of_its_return` in `crates/transaction`. Both seeds passed too.
- **Cost:** The true source is unknown and is not asked, so a newer copy that it has not released yet is not used.
