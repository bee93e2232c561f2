# A region restore deleted documents through an older schema

**Found by.** A model-run test of the backup tools.

**Symptom.** Version 2 of a schema had removed a TTL. `restore --archive` into a cluster with version 1, or from an archive whose schema
lagged its commits, exited with 0 and left 0 of 100 documents.

**Cause.** Only the file restore compared TTLs. The archive copied the schemas at the pace of the users, 1 ms each.

**Fix.** With `source`, the shard simulates the copy's first adoption before it installs the copy, and fails if a collection with documents
gains or shortens a TTL, unless `acceptTtl` is set. Version numbers cannot decide this, because they restart in a new cluster; the copy's
`restored_versions` are dropped for the same reason. The schemas have an object of their own. Rejected: comparing in the command line, which
would read every commit twice and leave `restoreDatabase` with `source` unsafe.

**Test.** `tests/archive/test_restored_schemas.py`, and `test_foreign_schemas.py` for random histories.

**Cost.** A database that had not adopted a new TTL needs `--accept-ttl`, and so does every database with a schema before `upgrade
finalize`. One catalog query per such restore, and two per upload interval and region. A new request and a new object.
