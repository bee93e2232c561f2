# With one shard down, some clients failed every transaction on healthy databases

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** With 3 replicas on 7 stores and two of them dead, 5 of 24 clients got 133 in every new session object.
- **Cause.** [Only its voters grant a claim](k03-claims-without-their-voters.md), and a driver reuses its last `lsid` until that has had a
  network error. Two tests hid this by replacing the `lsid` themselves.
- **Failed attempt.** If a claim failed while most voters of another partition responded, the front closed the connection of the
  transaction's abort, so that the driver discarded the session. That passed the test. But the close pauses the driver's pool: after one
  such close, 7 and 8 mixed bulk writes of PyMongo on a healthy database reported success without their update, and three Node.js clients
  got 29 `MongoPoolClearedError` without a retry. An error is better than a lost write, so the close is removed for all drivers.
- **Rejected on paper.** Closing at the statement would also withhold a mapper's mark. A low `logicalSessionTimeoutMinutes` would discard
  the healthy sessions of all clients too.
- **Fix,** for PyMongo and Motor. They count error 189 as a connection failure, and discard that session's `lsid`. With an outdated
  `topologyVersion` they keep their pool. So the abort after a claim without voters gets that error, which the driver hides, and the
  next session has another partition. No rule of the registry changes.
- **Open** for the other drivers. By its source, Node.js 7.10 discards an `lsid` only after a network error, and each one but a socket timeout
  pauses its pool. Moving the claims was not built. These designs were rejected on paper:

  | Design | Why not |
  | --- | --- |
  | A partition for each `txnNumber`, or block of numbers | Every session needs a notice in each partition. Until then another region does not know it, which widens [that partial commit](k02-one-transaction-through-two-regions.md). |
  | The abort's `operationTime` names a second partition | Sound for concurrent first statements. But that partition has no notice either, and a diverted later statement has no time. |
  | No claim for drivers with one first statement | A commit could follow another front's registered abort, and [commit in part](k03-claims-without-their-voters.md). |
  | All three voters, or one of them and most stores | These quorums intersect. But each claim waits for its slowest voter, and one dead store sends all claims of its partitions to all stores. |
  | Two partitions per session, by the parity of `txnNumber` | Sound, but one client in 25 still fails every transaction, and all fronts must switch at once. |
  | A fence in the catalog or on most stores | Sound, and still the way to close this. It needs a new entry, a lease of every front, and rules for its start and end. |

- **Cost.** One new session in about five still gets 133 in this outage.
- **Tests.** `test_new_session_objects_without_directory`, whose case `node` is an expected failure. `test_mixed_bulk_write_beside_unavailable_sessions`
  guards against the failed attempt.
