# The catalog waited without limit beside a recreated and an overridden directory

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Of three regions, the first was created again, the second was down, and the third had a quorum override. An
intact catalog that restarted served no command until the second region returned.

**Cause.** The catalog waited for the empty directory to copy from a peer. Its only peer ignored `GetPosition` until the
catalog's first push.

**Fix.** An overridden directory answers with `is_unconfirmed`. Its peers copy from it, but count it toward no proof.

**Tests.** `empty_directories.recreated_region_beside_overridden_directory`, and
`an_intact_catalog_serves_beside_a_recreated_and_an_overridden_directory`, which also checks that no front serves before
the catalog does.

**Cost.** From the code: a catalog that has lost its disks also stops waiting in this state. It then lacks what the override
lost and only the unreachable region holds, as with the lagging peer of `users_after_copy_of_lagging_directory`.
