# A cut-off front showed a revoked user its roles

**Found by.** A model's review of the documented limits.

**Symptom.** A front without a revocation proof completes a login from its cache. `connectionStatus` then returned the user's roles, also more
than 10 s after `dropUser`.

**Cause.** That command needs no login, so it skipped the check of the proof.

**Fix.** For a logged-in user it fails with 133 without a proof.

**Test.** `test_cut_off_front_shows_no_roles`.

**Cost.** None.

**Remains: the login.** It allows no command, and shows only that the password was valid before the outage. A refusal was not built. The front
cannot tell revoked users from others, so it would refuse all. A driver reports a failed login as the error of its request, which may be the
retry of an applied write, so the code would have to be 6. Requests that never ran would then have an unknown outcome instead of 133.

## A forwarded write was applied after the 10 s

**Symptom.** A link held a write and a commit for 11 s, and their user was dropped meanwhile. Both were applied when the link returned,
because the front's cancellation was queued behind them.

**Cause.** Only the front checked the credential.

**Fix.** From cluster version 5 on, both are sent as `AuthorizedData`, with a deadline 1.5 s after the end of the front's proof. The leader
converts it to its monotonic clock on arrival, and checks it in each run of the task, so also after a wait in its queues and between the steps
of an index build. A late task waits, and asks its front with a reading of that clock. A front that still has the call, the credential and a
proof returns a later deadline. Otherwise the task is cancelled or abandoned. Resends renew a deadline early, so that a long write keeps its priority.

**Wrong clocks.** Both sides use the time of a majority, so one wrong clock has no effect. If the directory's majority is behind, the shard's
is ahead, or the shard's time is disputed, a write takes one more round trip. A wrong majority in the other direction only weakens the
bound: the request is then proposed at most 10 s after its arrival.

**Rejected.** An error for a late request would fail all writes beside a wrong majority, every write that runs for 10 s, and a write of 16 MB on a
link of under 1.6 MB/s. Using only monotonic clocks costs a round trip for the first write of each front thread to each leader.

**Test.** `tests/security/test_delayed_writes.py`, whose control needs the extension, and `crates/transaction/tests/leader/authorization.rs`.

**Cost.** Six bytes and one more computation of the shard's time per write or commit. A request that is over 9.5 s old is no longer applied
once its front has gone. Its outcome was unknown already.

**Remains.** An entry that the leader has appended in time can commit later, as when its followers' disks stall. No replica can tell it from one
that was acknowledged. Only a revocation that waits for every shard would exclude it, and then one region that is down would block all revocations.
The same holds for a leader that pauses between the check and the append, and is not replaced.
