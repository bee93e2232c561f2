# A reader's open change streams exhausted a front

**Found by.** A model-run test of access control.

**Symptom.** 96,000 streams with commands of 16,000 bytes took 1.6 GB, and no metric showed it. Larger commands took all request memory, so
other users' large writes got no reply.

**Cause.** A cursor kept its request's buffer and charge. A message of up to 16 KiB has no charge, and a complete one is not checked against
its user's share. The buffer's capacity included the `comment`. Collection names of up to 4 KiB and a feed's positions had no charge either. Names
without memory were discarded, so a later drop of the database silently lacked its `drop` events.

**Fix.** Streams have their own `FairPool`, by user (`data/stream_memory.rs`). A stream that cannot store new names fails with a resumable error.
Charging the request pool was rejected: its waiters rely on requests ending or being evicted, and nine users' streams would leave no space for a
message of 48 MB. Accounts by database were rejected too, because a user with many databases would fill the pool.

| Open | Growth of the resident memory | `front_stream_memory_bytes` |
| --- | --- | --- |
| 60,000 small streams | 69 MiB | 70 MiB |
| 13,640 streams of 16,000 bytes, then 146 | 231 MiB | 224 MiB |
| 12,000 feeds | 32 MiB | 55 MiB |

**Test.** `tests/streams/test_stream_memory.py`, and `test_open_streams_*` in `tests/load/test_tenant_commands.py`.

**Cost.** By default one user can keep about 190,000 small streams on a front, and fewer with many collections, instead of 820,000 per database.
The front's limits add up to another `max_request_memory_bytes`.
