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

**Remains: a forwarded write can apply after the 10 s.** No deadline at the leader closes this. A leader that has passed the check can pause
before it appends the entry, or lose its majority after that. The entry then commits at any later time, and no replica can tell it from one that
was acknowledged. Only a revocation that waits for every shard would exclude it, and then one region that is down would block all revocations.

A review found that this rules out only a bound on the time of the commit. A deadline at the leader would still order the write before every
read that starts after it, because a leader that pauses or loses its majority serves no read in between, and a successor's first entry decides
the write. No client could then tell it from a write within the 10 s. That needs a new field in `Write` and `Commit`, and is not built.
