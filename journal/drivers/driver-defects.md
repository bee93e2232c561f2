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
