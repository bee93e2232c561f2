# A revoked decision of a move deleted the only copy

- **Found by:** A model-run review of the simulator, with only the faults `OverrideStores,OverrideCatalog,Pause`: one seed
  of about 350. It was not reproduced on processes.
- **Symptom:** The catalog routed a database to a shard that did not have it, and its source had deleted it.
- **Cause:** The catalog's scan for lost moves listed a retired copy of an overridden shard. The shard's ownership check
  then revoked that decision, and the target discarded its copy. The catalog acted on the listing afterwards.
- **Fix:** A shard lists no retired copy before its ownership check. The target lists a move that stands.
- **Test:** `list_a_retired_copy_only_after_its_decision_is_confirmed` in `crates/transaction`. The seed passed too.
- **Cost:** None known.
