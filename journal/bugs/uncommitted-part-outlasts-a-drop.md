# A move's uncommitted part outlasted the erasure deadline of a drop

- **Found by** the simulator, in seed 81 after an unrelated change.
- **Symptom.** A store's log had a dropped database's document 15 s after the drop, which was that run's deadline.
- **Cause.** Its shard kept its leader, but committed nothing from 9.7 s to 20.4 s: one follower had no file descriptors, and the other an old disk. A move's first
  part arrived at 10.3 s. The move was cancelled, and the database dropped elsewhere at 12.4 s. The entry was copied to newer segments until it had committed.
- **Why no fix is possible.** A replica cannot tell an uncommitted entry from one that a majority has stored, so it must keep it. The simulator's runs without a quorum check that it does.
- **Change.** The guarantee now names a move's target without a quorum. The check of healthy stores counted a shard with a leader as one with a quorum. It now restarts
  a store's deadline while that has had an uncommitted entry for 2 s. The checks at the end of a run are unchanged.
- **Cost.** That check is weaker: it restarts the deadline of all of the store's markers, not only of the moving database's. Half of the runs still check committed data beside
  uncommitted entries. A second reader accepted the change.
