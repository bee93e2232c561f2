# Atomic restores, and a backup that survives corruption

## The problem

`restore --drop` dropped the live database, created an empty one and filled it. Any failure in between left no database,
applications saw partial data, and the first bad entry ended the whole run. A backup had no users, and one corrupt length
hid every later entry.

## The switch

The copy is a staged database with a lease, filled through ordinary commands, and one catalog write gives it its name.
A lease instead of a cleanup step covers SIGKILL. The command is idempotent, so a lost reply is resolved by repeating it.

## The order of filling

No single order restores everything that could be stored. Each attempt is a new copy, so trying several costs only time.

| Order | Fails for | Why it is not the only one |
| --- | --- | --- |
| Own definitions, schema, documents | Data that violates a newer unique index | It is the only one in which the schema owns its indexes, so that later versions drop them. |
| All indexes as the database's own, then documents | A document with more index entries than one statement may add | The database keeps indexes that its schema has dropped. |
| Documents, then one index at a time | Nothing that we found | It scans each collection once per index. |

We first believed that any stored document can be inserted again. Three of six documents that we grew to the limits could
not: an index build or a `$push` needs memory for one index or for the change, and an insert for all entries at once.

Letting the schema create a collection loses the collation that it had before the schema declared it. The collections are
therefore created under a second name of the copy, whose requests never adopt the schema.

## The file

| Way to find the next entry after corrupt bytes | Verdict |
| --- | --- |
| An index of offsets at the end | Lost with a truncated file, and wrong after missing bytes. |
| Search for a fixed magic number with a valid checksum | LZ4 stores random bytes unchanged, so a tenant's document could pass as an entry, including one that creates a user. |
| Search for 16 random bytes per file | Chosen. The marker is also in the first and last 40 bytes. A manifest names the lost entries. |

Version 1 has no marker, so its reader never searches. It has the end of an entry twice, from the length and from the LZ4
block lengths. We assumed that the frame header always has 7 bytes; the test over every flipped bit showed that the library
adds the content size to some frames.

## Speed

Seconds for backup / restore of databases in us-east, on a three-region cluster with 13 cores and one disk. The remote
client uses a front 150 ms away. One run each.

| Databases | Client | Before | 8 inserts per database | 32 inserts per database |
| --- | --- | --- | --- | --- |
| 600 of 16 KB | local | 0.4 / 5.5 | 0.3 / 1.1 | 0.3 / 0.8 |
| 600 of 16 KB | remote | 40.7 / 47.5 | 6.8 / 4.8 | 6.7 / 4.7 |
| 50 of 4 MB | local | 1.7 / 1.6 | 1.8 / 1.5 | 1.3 / 0.8 |
| 1 of 400 MB | local | 5.0 / 8.0 | 4.2 / 4.6 | 3.1 / 4.5 |
| 1 of 400 MB | remote | not measured | 9.1 / 17.4 | 10.3 / 8.0 |

The worst gap was round trips: about 15 per small database, with 32 databases at a time, and a new connection and login
for most commands. Now 256 run at a time on pooled connections; we did not measure those two changes separately. Memory
stays bounded because only 32 large databases are read at once, and all inserts in flight share 32 MiB.
