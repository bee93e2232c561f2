# Verdicts on five remaining suspicions

**Checked by** model-run tests of a release build: one region with three stores and two fronts, started with `--tls
--front-threads 4 --set storage.erasure_deadline_seconds=15 --set limits.cursor_idle_timeout_ms=45000`. It shared two cores
with its clients and up to four other clusters. The comparisons used MongoDB 7.0.34. The scripts were not kept.

## A `deleteMany` of 8,000 documents with `_id`s of 14 kB times out

**Not reproduced,** in one run of each shape. Each reported the right count and left no document. The timeout is 30 s, so a
busier machine may still reach it.

| Documents | Duration |
| --- | --- |
| 8,000, whose `_id`s share a prefix of 14 kB | 13 s |
| 8,000 with random hexadecimal `_id`s | 9 s |
| 7,600 with four index entries each, which fill `max_database_bytes`; without other load | 17 s |

## A Node.js client never exits after `close()`

**One trigger reproduced, a defect of the driver 7.10.1.** Whether the first observation had that trigger is unknown.

- **Trigger.** A client with `tlsCAFile` starts its first operation, and calls `close()` without awaiting it.
- **Result.** The process was still running 12 s later in 8 of 8 runs, and in 3 of 3 with MongoDB. With the certificate in
  the option `ca`, it exited in 3 of 3 runs with each server.
- **Cause,** by reading: the driver awaits the file before it creates its topology, so `close()` finds none to close.
- **Workaround.** Await `connect()` before `close()`.
- **Other orders.** The process exited in 5 of 5 runs each of a `close()` on an idle client, with an open cursor and
  transaction, beside concurrent inserts, beside 20 contending `withTransaction` calls, and before a further read.

## Open snapshots retain disk segments beyond their lifetime

**Not reproduced,** in one run. A cursor and a transaction stayed open and idle on a database of 20 MB, whose documents were
then deleted and compacted. The stores' descriptors of unlinked segments were counted every 5 s. Three segments with 26 MiB
remained at 60 s, the transaction's timeout, and none from 65 to 95 s. The count includes the segments of other databases.
Snapshots that keep reading were not tested.

## TLS with several front threads loses or mixes replies under stress

**Not reproduced,** in one run of 60 s without node faults. Each of 64 Node.js tasks, with retries off, wrote 8 bytes to 512 KiB
of random data to its own document with `findOneAndUpdate`, and read it back. Meanwhile 20 further clients connected and closed
30 ms after starting a scan. All 18,368 replies to the tasks, with 846 MB, had the expected `_id`, counter and data.

## Collections with the collations `da`, `mt` and `th` differ from MongoDB's

**Confirmed. HearthDB's answers are right by ICU's rules.** The collation had only `locale`. The column for ICU 78.2 is from
`Intl.Collator` of Node.js.

| Comparison | ICU | HearthDB, collection or query | MongoDB, query | MongoDB, collection |
| --- | --- | --- | --- | --- |
| `da`, `mt`: the first of `a` and `A` | `A` | `A` | `A` | `a` |
| `th`: `a-b` equals `ab` | Yes | Yes | Yes | No |

Both servers agree if `caseFirst` or `alternate` is explicit, so `caseFirst: "off"` and `alternate: "non-ignorable"` give the
answers of a MongoDB collection.
