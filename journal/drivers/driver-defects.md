# Defects of drivers

A model-run test of 15 driver versions under faults found them. No fix was tried, for the reasons below.

| Symptom | Cause | Why the server cannot fix it | Test |
| --- | --- | --- | --- |
| After a front's stop, 10 of 20 acknowledged `bulk_write` calls of PyMongo lacked their insert. MongoDB 7 shows the same. | A failed connection checkout marks the operation as a retry, and a retry does not fetch the next run of requests. | It receives exactly the commands of a shorter, correct `bulk_write`. | `connectors.mixed_bulk_write_after_front_stop`, an expected failure |
| Behind a proxy that resets connections, Ruby 2.26 stored 7 of 33,000 inserts twice. | After a failed checkout it retries without a `txnNumber`. | It receives exactly two independent writes. | `test_known_limits.py` replays its commands, as an expected failure |
| 97 of 200 contended transactions of Motor 3.7 raised 112, and none on MongoDB 7. | Motor commits outside its retry loop, so it reruns a callback only after a statement's error. | Two transactions can finish their statements before either commits. Failing one at its statement takes a lock, which the requirements exclude. | `connectors.motor_conflict`, an expected failure |
- **Node.js 4.17 and 5.9** hung in a model-run test with front restarts. Behind a proxy that closes connections they hang on
  MongoDB 7 too, but only with a login. Version 6.22 does not.
- **Node.js** sends a statement outside its transaction if it gets its connection after the abort. The server receives exactly a
  write that follows the transaction. `test_known_limits.py` forces that order, as an expected failure.
- **The C driver 1.23** reported a GridFS upload as successful although its last chunk's insert had failed, in a model-run test of the
  clients. It does the same on MongoDB 7. The server never received that chunk. No test shows it, because the tests do not install that driver.

**PyMongo from 4.17** retries a failed connection attempt inside a transaction too, so the transaction commits a part of a `bulk_write`.
A model-run test of the drivers found it. MongoDB 7 shows the same. No fix in the server is possible, because it receives exactly
a shorter, correct transaction. `transactional_bulk_writes.py` shows it.

## Rows that left the known issues

Each was run once on MongoDB 7.0.34, as a one-node replica set or as two shards with two `mongos`.

| Case | On MongoDB | Why no server can see it |
| --- | --- | --- |
| `mongooseIncrement` of `applications.js`: a conflict at the first write, before the save of an outside document | The count is 2 | The first attempt never sends that save, and the rerun's `$inc` of 2 is also that of a correct `updateOne`. |
| A proxy drops the statement after a `save()`, and its connection's close, with `socketTimeoutMS` of 1,000 | Two attempts, success, and the save is missing | The abort is that of an application which throws after a pause of 1 s, and then reuses its session. |
| Two first statements through two fronts, on two databases | Both succeed, and the commit stores one | [For two regions](../sessions/transaction-on-two-fronts.md), each front receives a local transaction. |
| A later statement through another front, whose error is caught | Error 251, and the commit stores the first statement | If that front is cut off, the committing one receives what it would after a caught network error. |

**MikroORM's repetition after a stall stays a known issue.** `mikroOrmStall` is right on MongoDB, whose lock makes the other writer wait. Here
a stalled transaction may delay others for only 250 ms, so its commit must fail, and the repetition sends no command that could be rejected.

**The split through two regions stays a known issue too,** although MongoDB shows it, because abacb91 refused it where the regions could reach each other.
