# After a catalog loss, `describeDatabase` and `createDatabase` answered wrongly

**Found.** A model-run batch of the simulator with `OverrideStores,OverrideCatalog,Pause`: 1 of 1,500 seeds. `describeDatabase`
named the source of a lost move as the active home, so the checker did not expect the target's override to lose commits.

**Cause.** Only commands confirmed the home with its shard. They also took "not here" for a confirmation, so a repeated
`createDatabase` succeeded for a name without data.

**Fix.** During the scan, `describeDatabase` confirms the home too, and `createDatabase` of a name without data fails with 96.

**Tests.** `a_description_names_the_target_of_a_lost_move_before_the_scan` and
`a_repeated_creation_fails_if_the_catalog_has_lost_the_first_midway` in `crates/catalog`.

**Cost.** For 4 minutes after the loss, `describeDatabase` fails while the home does not answer.

**Remains.** Listings show the old home until the scan. After it, `createDatabase` no longer checks for data.
