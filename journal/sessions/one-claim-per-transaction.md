# One claim per transaction

## The problem

The [session registry](transaction-on-two-fronts.md) had grown to 26 kinds of facts, and three things were measured against it.

- Every record went to thread 0 of each directory voter, at 15 to 29 us per Node.js transaction. That limited a region to between
  40,000 and 110,000 transactions a second, however many stores it had.
- A transaction waited for the registry twice: before its first statement and before its commit.
- Each new session was copied to all regions, into the table that held the open transactions. At 5,000 new sessions a second in one
  region, an idle Node.js client of another got error 251, and took 1,175 ms with its retry.

Only one thing needs state outside a database's leader: two first statements through two fronts to two databases.

## The decision

A front claims the transaction beside its first statement, at the voters of one shard that the session's key selects. Claims travel in
batches and wait in a slab. A granted claim is a lease of 250 ms, within which a commit reads nothing. A front that fails a statement
without the claim registers an abort, and waits until any lease has expired before it replies. So only a split pays.

Messages between all nodes for each operation of one sequential Node.js client, in a region of three stores, less the idle rate.
Each figure is one run of 2,000 operations. Concurrent clients share the 6 messages of a claim.

| | Before | After | Sent by fronts, before | After |
| --- | --- | --- | --- | --- |
| Transaction with a read and a write | 35.7 | 24.1 | 16.0 | 10.2 |
| Transaction with one read | 30.9 | 16.1 | 16.0 | 10.1 |
| [Retryable write](writes-without-registration.md) | 23.9 | 6.0 | 10.0 | 1.1 |

CPU time and throughput were not measured.

## The options

Only the chosen ones were built.

| Question | Option | Why not |
| --- | --- | --- |
| How does the loser stop the winner? | Abort it at its leader | The claim would need the database's route, the leader a tombstone for a first statement that is still on its way, and a read-only commit a message. |
| | Ask the winner's front | A paused front would block the error, so it needs a lease anyway. |
| | Wait for a lease (chosen) | The error of a split takes 275 ms longer, and safety needs clocks whose rates differ by less than 10%. |
| Who keeps a session? | Three stores by rendezvous hashing | It ignores zones and dead stores, which placement already handles for shards. |
| | A shard by jump hashing | A new shard takes sessions from all others, and would have to copy from all. |
| | A shard by linear hashing (chosen) | A shard can have twice the sessions of another. A new one copies only its parent. |
| How are two regions detected? | The region in `$clusterTime` | A client keeps only its highest time, which can change between two statements, and two clients that share an `lsid` share no time. Splits that were refused would have committed. |
| | Notices in their own table (chosen) | A new session still costs one request to each region. |
| How does a notice stop a commit within a lease? | A lease shorter than the delay between regions | At about 25 ms, many ordinary commits would verify their claim. |
| | A region that may have lost notices awaits all others | It cannot tell a lost session from a new one, so sessions that stay in one region would wait too. |
| | The region in `$clusterTime` | As above: the commit carries the second region only if its reply had the highest time. |
| | The store revokes the lease (chosen) | Each claim keeps its front's address, 24 bytes. The revocation is not acknowledged. |

## What failed

- A region's placement shard forms before its directory. The directory then counted as a new shard without a parent, so it claimed no
  history, and transactions in a cluster's first second got 251.
- That still failed while the stores' uptime was below the 1 s of history that a claim needs, and waiting cannot help, because the required
  history grows with the wait. A store that sees its region form now claims all history.
- A new voter copied only from the other current voters. A store gets the map every 500 ms, and a shard replaces a voter in about 400 ms,
  so it could copy an empty store and keep that short coverage. It now copies from the former voters too, which keep their records for 5 s.
- A store that had seen no directory copied nothing from a shard's parent, although stores with a newer map had granted claims there.
  Under CPU load, `test_claims_outlast_new_shards_and_voters` failed 4 of 12 runs at first, 5 of 72 with the two changes above, and 0 of 32
  with this one.
- The record of a commit without writes had no result, and only results correct a front's map. With drivers that claim nothing, it went
  to former voters, and a repeated commit got 50940. It now asks for a result unless one has arrived within 100 ms.
- A new shard's voter ended its copy at the first majority of the parent's voters. If one of them had just restarted, the partition kept
  that short coverage, and an older transaction got 251 at its commit: 7 of 317 runs of `test_balancing_waits_for_an_old_transaction`
  under load. It now waits up to 2 s for the other voters in that case, and 250 of 250 runs passed.
- A stopping front sent a heartbeat at every iteration, which never ended in a scripted test.
- Leases at first ignored notices. After a region had lost a session's notice, the other one committed its part for the rest of the lease,
  although its stores knew of the split. `never_commit_within_a_lease_after_the_notice_of_another_region` reproduced that.
- The simulator's first check was that no transaction commits after any error of another front. One of the first 100 seeds had an
  isolated front, which can tell nobody. The previous design had the same limit. The error's message now states it.
- An abort counted as registered once substitutes had it. One seed of 5,000 cut a front off from two of four stores. The other two were a
  majority of the directory's voters, and the claim's holder verified at the first two, a majority of the partition. The first guess, an
  abort that had skipped a remote region, was wrong. No group can overlap every majority of a silent partition, and a majority of all
  stores at each verification would cost 48 messages in a large region. So the error now calls such an abort unregistered too.

## Not covered

- A region that has not received or has lost a session's notice starts the transaction too. A commit in the other region is refused
  only after the new notice has arrived there, as in the previous design. Within a lease the revocation must have arrived too. That takes
  up to one local round trip longer than the read that every commit used to make, and fails if the front is cut off from its stores for
  the rest of the lease. Only a read at every commit would close that.
- Claims of idle transactions are no longer refreshed. Over 200,000 newer sessions on one store thread evict them, which gives 251,
  also with synchronous PyMongo.
- A new voter's copy can miss a claim that was granted by a store which both joined and left the shard between two of its maps.
- While a partition has no majority, each first statement and each commit of its sessions takes 400 ms longer.
- Seed 128 of the simulator, at commit 60a8cac, commits a read-only transaction after a second front has claimed it too. We guessed that
  substitutes had answered its verification. The trace showed a skipped round instead: the first front was cut off from its own region's
  stores, and committed on a database of another region after 400 ms. The second front named another database, so it asked only its own
  region. That is the listed known issue. Relaying the verification through the home region would cover this seed, but not a region that is
  split between its two fronts; only refusing every commit of such a front would, and that ends its service for other regions' databases.
  So it stays open. Fronts now count these commits, and the simulator accepts a split commit only while the counter of the transaction's own front rises.

## Claiming at a quorum first

A claim could go to two voters, and to the third only after a delay. That was not built. The registry takes 1.4% of a store worker's time in a
profile, so it would save about 0.5%. It would also cost availability: a `Verify` needs a majority that has the claim, so the loss of
either voter would fail every transaction that outlives its lease. Sending the claim to the third voter later would save only the reply.

## Why a front without the voters still commits

The split beside unresponsive voters stays a [known issue](../../docs/known-issues.md). A front cannot tell dead voters from voters that
only it cannot reach, and in the second case another front gets their majority. None of these options was built.

| Option | Why not |
| --- | --- |
| Reject each transaction whose partition has no majority | Sound, and it deletes the substitutes. But one shard's outage would then fail correct transactions on every database. Drivers reuse the session that was returned last, and `withTransaction` keeps its session, so a client could fail every transaction for the whole outage. The split needs a program that is wrong anyway. |
| Choose the partition by `txnNumber` too, so that a rerun avoids it | It multiplies the records and the notices of every session, and a program without reruns still fails. |
| Three of five voters | It survives a second failure only, and each claim waits for its third response. |
| Reject only if the front's own stores are all unreachable | It ends that front's transactions on other regions' databases, and leaves the other half of the row. |
| Let the client carry the evidence | A driver keeps the last `recoveryToken` and the highest `$clusterTime`. One front's reply always wins both, and the commit can go there. |
| A cut-off front closes the connection instead of failing the statement | The callback catches that too. |
| Fence the voters first | Sound and available, and the way to close this. The catalog publishes that a partition has substitutes, as it does a revocation. After 10 s every front knows that or has stopped, and claims at the substitutes too. Until then those sessions are rejected. It needs a catalog entry, and rules for its start and end. |
