# Isolation at the front and between nodes

## Large messages between nodes

100 reads of a 15 MB document stalled other databases for 3 s. Each reply was copied and checksummed in one step on
both event loops, small replies and heartbeats queued behind it, and above 128 MiB replies were dropped, so the front
requested them again.

- **A third connection for large messages** was rejected without being built. It reorders a shard's appends, which makes
  the follower reject them, and it does not split the copy.
- **Segments on the same connection** are what runs. The sender knows when a message's last segment is encoded, so it
  can keep one shard's appends in order and let everything else pass. Interleaving alone is not enough, because the
  socket buffers hold several megabytes; hence the acknowledged window.
- A window fits in the socket buffers, so `TCP_USER_TIMEOUT` no longer notices a paused peer, and its replies would stay
  charged to their databases. The connection has its own stall check.
- Steps of 512 KiB with a window of 1 MiB were tried against 192 KiB and 512 KiB, with a 15 MB write every 0.4 s beside
  2,000 transactions per second, three runs each. The write's time outside the leader fell from 6.6-7.6 ms to
  4.9-5.4 ms, and the bystanders' p99 was 8.9-27.8 ms against 7.4-15.1 ms. The smaller values stayed.

## Shares of memory

A header alone reserved its declared length from one pool, so 33 idle connections blocked every write above 16 KiB.
`FairPool` charges bytes that have arrived, with the dynamic threshold of shared-memory switches: an account may hold as
much as remains free. Three additions came from working through its failures:

- Greedy accounts fill the pool geometrically, so about 20 exhaust it. The last eighth is kept for small accounts.
- Incomplete uploads can all be above the share, and then none finishes. One per account may exceed it.
- One application user serves all tenants, and a request names its database only at its end. So requests are charged by
  user and size class. Two tenants of one user still share a fate if their requests have similar sizes.

A reply's size is unknown until it arrives. Disconnecting readers turns a slow client into errors, and a credit in each
request needs a second protocol. Every request is idempotent, so the front discards the reply, reserves its size and
asks again. That costs one more execution, and only for a database above its share.

## Statements that take down a leader

A front sees only that a leader was replaced while it held a request. An innocent request looks the same, and so does a
write that waits for a quorum, so age is no evidence. The leader's notice that a statement is long-running is; without
it a statement gets two leaders. A statement that crashes the process at once therefore still reaches the second.

**Wrong first design.** Any loss marked the statement's fingerprint, and a marked statement was withheld at its next
loss. `test_write_pause_is_bounded_when_a_leader_fails` then failed on a plain `findAndModify`. By reading, one failed
machine can count twice that way: through a stale route of another thread, or as the leader of both the old and the new
home of a move. Now losses count per request and per home, and across requests only for a transaction whose retry ran
in a later term.

**Wrong second design.** Any two replaced leaders counted. The promise check then saw 19 trivial statements fail with
11601 under ordinary minority faults with five replicas. A leader that falls silent seems to hold every request of the
next 750 ms, an idle route still names a leader that died long ago, and a probe can show a planned transfer before the
old leader's redirect arrives. Six of the failures coincide with planned transfers; we did not trace the others. Now a loss counts only if the
leader reported a long run, or its connection was reset after the request was sent. So a statement that hangs a worker
thread without a report is resent; the measured time limit on that thread is what prevents it. A review then
found that one reset link disabled the rule for a whole term, and that the race with a planned transfer remained for
long-running statements; both are fixed. A refused connection to a leader that the route never knew still counts as one
crash.

A withheld write keeps code 6, without its label, because programs already read 6 as "unknown". `killOp` of a write had
a related bug: after one resend the refusal became a retryable "unknown", and the driver ran the write again.

## Listing operations

Fronts accept no connections from nodes and do not know each other. So a statement carries its user, front and
comment, about 50 bytes, and the leaders answer `currentOp`. A relay through the stores would cost the main job nothing,
but a front cannot tell whether the write that it kills has been applied.

## Cost

Three alternating runs at 15,000 transactions per second, `quick` profile, on a machine with host steal: the fronts used
2.39, 2.52 and 2.47 cores before, and 2.49, 2.55 and 2.53 after. In a profile of one saturated front, its own code was
24.3% of the samples before and 22.5% after; the rest is the kernel and libc.

So a transaction now sends its origin only with its first statement, and with statements that have a comment. The same
comparison then gave 2.56, 2.60 and 2.52 cores before, and 2.65, 2.60 and 2.54 after. Host steal was higher in that run,
so the gain is not established.
