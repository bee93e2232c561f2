# A restarted store recovered slowly under load
A model-run test under load found it. A store needed 11 s after an outage of 25 s, and a second failure meanwhile stopped its shards.

**Cause.** A busy leader read its log at no more than three times the write rate.

**Fix.** That limit is gone. At 125 MB/s the recovery took 2.5 s instead of 11.1 s, in one run each.

**What remains.** At 20 MB/s it still takes 12 s, because the link is the limit. If a second of three stores fails in that time, only
one replica holds the log, and a commit needs it on two. So the case `known_35_second_fault_during_recovery` still fails. Passing it
would take a limit on the clients' writes during every outage, chosen without knowing the link. Five replicas tolerate both failures.

**Cost.** Commits share the link and the disk with a faster catch-up.

**Test.** The control of that case, with the link's rate raised. No test in CI measures the rate.
