# Release 6d89d5c started on an upgraded data directory

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** After a rollback, its nodes reported readiness and wrote to their logs, but served no client. The manual says that they
  refuse the directory. No loss was seen.
- **Cause:** None of the formats that a node checks at its start had a new version.
- **Fix:** A node writes its identity again as version 2, with the same layout.
- **Tests:** `upgrade_an_identity_of_version_1` and `downgrades.previous_release_on_upgraded_directories`.
- **Cost:** Two synced writes per thread at the first start.
- **Limit:** If the disk refuses them, the node still starts, so that it can free space. It repeats them at its next start.
