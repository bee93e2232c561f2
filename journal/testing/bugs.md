# Bugs: the tests and the manual

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## The manual contradicted itself

- **Found by:** A model-run comparison of all pages, which listed 17 places.
- **Cause:** One page stated a rule without the exception that another gave.
- **Fix:** Fixes in the code settled four: resident memory, superseded nodes under systemd, two homes after an override, and
  users after a catalog loss. For twelve, the pages now agree with the code, for example on `killOp`, interrupted writes,
  schema adoption, roles and the codes 146 and 262.
- **Later:** `guarantees.md` names the [exceptions to erasure](../storage/bugs.md#exceptions-to-the-erasure-deadline) too.
- **Test:** None compares prose. `tests/test_docs.py` checks only links, flags, keys and examples.
- **Cost:** None.

A later model-run comparison with the promises of 6d89d5c found these narrower statements. Each describes behaviour that no fix
was attempted for.

| Statement | Why it stays |
| --- | --- |
| An earlier release replaces databases before it reports a new backup as corrupt. | A released binary cannot change. The changelog warns of it. |
| A well-formed value that the command or the cluster refuses exits with 1. | The message names the cause, and scripts can already depend on the code. |
| The erasure deadline of an unfinished restore's copy starts when its lease ends. | Until then, the restore may still be running. |
| A withheld or killed statement fails a backup. | The failure is reported, and a repetition would undo the operator's `killOp`. |
| Time zone rules are those of the bundled tzdata, and a PEM file with a byte order mark is refused. | Both follow from the libraries, and neither loses data. |

## A test of moves waited exactly as long as the erasure takes

- **Found by** a model-run comparison of test durations. `test_write_pause_is_bounded_when_a_leader_fails[kill-store]` took either
  about 50 s or 93 s, and failed 1 of 26 times.
- **Symptom.** A timeout after 60 s while waiting until no copy is left. In 8 of 9 measured runs that wait took 60 s.
- **Cause.** Dropped data can need two erasure steps to leave `sizeBytes`. With the default deadline of 300 s, each waits 30 s.
- **Fix.** The test was wrong to expect that within 60 s. Its cluster now has `erasure_deadline_seconds=60`, so it also writes
  checkpoints more often. Its timeout, faults, load and assertions are unchanged.
- **Test.** The wait took 9 to 13 s in all 30 runs that reached it.
- **Cost.** None.
- **Not fixed.** One further run, with 11 clusters on 8 cores, failed earlier: a move was rolled back after its target had been busy for
  20 s. Stores had measured links as slow, so the pacing of writes during an outage is the suspected cause. With 5 clusters, 0 of 10 failed.

## The promise check failed some runs at 70% of saturation

**Found by** model-run promise checks of f08dda6 with `--duration-s 360 --load-percent 70 --max-slowdown 1`, each on five cores,
four at a time. No run lost a write or answered wrongly. Each failed run was repeated once with both fixes, and passed.

| Seed; replicas | Violation | Cause and fix | With the fixes |
| --- | --- | --- | --- |
| 32; 3 and 5 | One write in a region without a fault took 1.01 s during an `applySchema`. The limit is 1 s. | [A starved adoption](../schemas/bugs.md#a-write-waited-1-s-for-the-adoption-of-a-small-schema-change) | The longest such requests took 0.55 and 0.39 s. |
| 33; 3 | A first statement on a moving database got 133 after 0.24 s. | [A failed lookup](../front/bugs.md#a-request-to-a-moved-database-failed-although-its-front-knew-the-new-home) | No such error in 38,845 cases. |

**Cost, measured later** by a model-run test on three shared cores. While 24 databases built 8 indexes each, a bystander's p99 was
25 to 60 ms, against 7 to 21 ms before (12 rounds each). At 300 adoptions a second its maximum was 466 and 597 ms, against 47 and
83 ms. At 25 a second there was no difference. The builds differed in other commits too.

## The test of a full follower failed when the follower became the leader

- **Found by** a model-run repetition of the tests under CPU load: 1 failure in 22 runs.
- **Symptom.** An insert of `test_full_follower_recovers_after_a_drop` got 14031.
- **Cause.** The test assumed that the store on the small disk never leads the database's shard. A checkpoint frees space on the
  full store, balancing then gives it arbitrary shards, and its disk fills again. It refuses their writes until it has transferred
  them, as [documented](../../docs/operations/recovery.md). Fast inserts usually fill the disk before the balancing.
- **Fix.** The test was wrong. It now repeats an insert after 14031 only if the store's log shows that it led the shard during that
  call, and for at most 10 s. A refusal while it is a follower still fails the test. The data and the later checks are unchanged.
- **Test.** With a delay of 0.25 s before each insert, the former test failed 2 of 2 times, and its replacement 0 of 2.
- **Cost.** None.
- **Not tried.** Withholding leadership from a recently full store would also delay the transfers to it from other full stores.

## Verdicts on five remaining suspicions

**Checked by** model-run tests of a release build: one region with three stores and two fronts, started with `--tls
--front-threads 4 --set storage.erasure_deadline_seconds=15 --set limits.cursor_idle_timeout_ms=45000`. It shared two cores
with its clients and up to four other clusters. The comparisons used MongoDB 7.0.34. The scripts were not kept.

### A `deleteMany` of 8,000 documents with `_id`s of 14 kB times out

**Not reproduced,** in one run of each shape. Each reported the right count and left no document. The timeout is 30 s, so a
busier machine may still reach it.

| Documents | Duration |
| --- | --- |
| 8,000, whose `_id`s share a prefix of 14 kB | 13 s |
| 8,000 with random hexadecimal `_id`s | 9 s |
| 7,600 with four index entries each, which fill `max_database_bytes`; without other load | 17 s |

### A Node.js client never exits after `close()`

**One trigger reproduced, a defect of the driver 7.10.1.** Whether the first observation had that trigger is unknown.

- **Trigger.** A client with `tlsCAFile` starts its first operation, and calls `close()` without awaiting it.
- **Result.** The process was still running 12 s later in 8 of 8 runs, and in 3 of 3 with MongoDB. With the certificate in
  the option `ca`, it exited in 3 of 3 runs with each server.
- **Cause,** by reading: the driver awaits the file before it creates its topology, so `close()` finds none to close.
- **Workaround.** Await `connect()` before `close()`.
- **Other orders.** The process exited in 5 of 5 runs each of a `close()` on an idle client, with an open cursor and
  transaction, beside concurrent inserts, beside 20 contending `withTransaction` calls, and before a further read.

### Open snapshots retain disk segments beyond their lifetime

**Not reproduced,** in one run. A cursor and a transaction stayed open and idle on a database of 20 MB, whose documents were
then deleted and compacted. The stores' descriptors of unlinked segments were counted every 5 s. Three segments with 26 MiB
remained at 60 s, the transaction's timeout, and none from 65 to 95 s. The count includes the segments of other databases.
Snapshots that keep reading were not tested.

### TLS with several front threads loses or mixes replies under stress

**Not reproduced,** in one run of 60 s without node faults. Each of 64 Node.js tasks, with retries off, wrote 8 bytes to 512 KiB
of random data to its own document with `findOneAndUpdate`, and read it back. Meanwhile 20 further clients connected and closed
30 ms after starting a scan. All 18,368 replies to the tasks, with 846 MB, had the expected `_id`, counter and data.

### Collections with the collations `da`, `mt` and `th` differ from MongoDB's

**Confirmed. HearthDB's answers are right by ICU's rules.** The collation had only `locale`. The column for ICU 78.2 is from
`Intl.Collator` of Node.js.

| Comparison | ICU | HearthDB, collection or query | MongoDB, query | MongoDB, collection |
| --- | --- | --- | --- | --- |
| `da`, `mt`: the first of `a` and `A` | `A` | `A` | `A` | `a` |
| `th`: `a-b` equals `ab` | Yes | Yes | Yes | No |

Both servers agree if `caseFirst` or `alternate` is explicit, so `caseFirst: "off"` and `alternate: "non-ignorable"` give the
answers of a MongoDB collection.
