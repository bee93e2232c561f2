# No `mongorestore` under a schema, and no silent choices in a restore

## Problem

These runs of release abacb91 all ended with exit code 0:

| Steps | Result |
| --- | --- |
| A version adds a TTL; `mongorestore --drop` | 0 of 100 documents |
| A version adds a unique index or a validator that the dump violates; `mongorestore --drop` | 10 of 100 documents |
| `hearthdb restore` into a cluster whose schema adds a TTL | The database has no schema |
| A database moves to another region and is dropped; `hearthdb restore` | It is back in the first region |
| A user is dropped; `hearthdb restore` of a whole backup | The user logs in again |

The reconciliation that existed for dumps was itself a defect: with its two commands, any `dbOwner` could raise a schema's TTL from 1 s to 10^9 s.

## Options for `mongorestore`

The tool expects `drop` to remove all constraints, continues after a refused document, and does not announce its end.

| Option | Result |
| --- | --- |
| Reconcile the dump's indexes with the schema's, and hold the TTL for an hour | The previous design. The indexes arrive after the documents, or never, so it cannot be complete. |
| Hide expired documents for a grace period | Hiding [caused write skew](../schemas/expiry.md), and only postpones the loss. |
| Refuse writes to declared collections | The tool has already dropped undeclared ones when it stops. |
| Refuse every write to the database, and name a procedure | Chosen. `hearthdb restore` knows all definitions before the documents, and switches in one step. |

The front decides from the route, so stores need nothing. It asks the directory again before it refuses: a refused write reaches no store that would correct the cached
route of a name that was created again without a schema.

`--schema` first matched a dump's indexes by name and by entries. A test with a descending TTL index in the schema and an ascending one in the dump failed, because
the dump's stayed the database's own and did not protect its documents. An index with the same expiry rule now matches too.

The procedure had three further ways to lose something with exit code 0. The temporary database gets the dump's TTL indexes, so after a version had lengthened a TTL,
it deleted the documents that the operator meant to recover. `--schema` sees the shorter TTL, and fails. And a restore that omitted `--schema` replaced the live database
with one that had no schema. That fails too. Finally, a dump has the schema's validators as its own, and the tool skipped the documents that predated them. The procedure
now bypasses validation, and stops at any refused document.

## The other choices

A restore cannot tell an erasure from a mistaken drop, nor whether the backup's region is still permitted. It fails that database and names the options. One flag,
`--backup-regions`, covers a whole cluster. After such a failure no user is created, because a user created beside a missing database lacks its `autoCreateRegion`, and
the repeated restore would not change an existing user.

Earlier readers skip a damaged file header and restore every entry that they find, so neither a new version number nor another magic number stopped them.
The checksum of each entry's header now covers the format version.

## Cost

A dump takes five commands instead of one, needs the disk space of a second copy, and replaces the whole database.
