# Conflict detection, old versions and outcome records

## The problem

Commits must be serializable without locks, at under 120 us of CPU per transaction over all processes. Nearly every
personal database has one transaction at a time, so the common case has nothing to conflict with. Two rare cases must
still be cheap: 150 writers on one journal, and a client that holds a snapshot of a busy database for 10 s.

The options below were compared on paper unless a figure is given. Measured results of repair and retry scheduling are
in `abort-storms.md`, and those of old versions in `slow-clients.md`.

## Where to validate

| Option | Verdict |
| --- | --- |
| A resolver per region with a skip list of ranges, as in FoundationDB | One more hop, and every commit pays for a structure that only cross-database transactions need. |
| Validate at apply, on every replica | Read sets would enter the log, and three replicas would each do the work. |
| **Validate at the leader, against its own unapplied proposals too** | Chosen. A Raft entry commits only with its exact prefix, so this equals validation at apply. |

The same argument removed two log entries from a move; see `moves.md`.

## What to compare a read set with

| Option | Verdict |
| --- | --- |
| A list of recent write sets | A 10 s snapshot of a journal with 24,000 commits/s would retain 240,000 of them, and validation would scan them all. |
| **An ordered map from key to its last commit, per database** | Chosen. One entry per key however often it is written; a range check is one seek. |

The map is filled lazily. If no commit of the database follows the transaction's snapshot, validation is one integer
comparison, and the map stays empty. Read sets above 4,096 ranges are merged, which can only add conflicts.

## Old versions

Version chains per key need a garbage collector and a timestamp on every read. Instead the engine hands out
copy-on-write snapshots of one database. A replaced value then lives exactly as long as a snapshot that sees it. A
snapshot can also cross threads, so a statement that misses the cache, or exceeds about 1 ms of work, simply runs again
on a job thread. The first idea, to park the statement and restart it after each loaded block, is quadratic for scans.

## Outcome records

| Option | Verdict |
| --- | --- |
| A key per session and database | Needs a sweep and leaves tombstones; an idle database is never swept. |
| One value per log entry for the whole shard | A new leader would have to load minutes of outcomes before its first answer: about 200 MB at the target rate. |
| One value per database | Grows with the number of sessions, and is rewritten by every commit. |
| **256 buckets per database, 8 records each, overflowing into longer prefixes** | Chosen. A rewrite drops expired records, so there is no sweep. With 4,000 sessions on one database a write averages under 500 bytes of log, its document included. |

The first design stamped records with the wall clock. A forward jump would then expire a record early, and a retried
write would run twice. Age is now a log position that the leader saw 10 minutes ago on its monotonic clock.

A write that matches nothing still gets a record. Without one, a delayed duplicate could match later, after the client
had been told `n: 0`.
