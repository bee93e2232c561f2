# A power loss could undo a generated secret
A model-run test of power losses found it. A local cluster kept its data but lost `root.password`, and generated another.

**Cause.** The file was renamed without a sync of its directory.

**Fix.** The directory and its new ancestors are synced. That costs two syncs per file.

**Test.** `tests/test_secret_files.py`.
