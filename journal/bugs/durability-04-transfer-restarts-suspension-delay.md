# A leader transfer restarted the delay before a suspension

- **Found by** a model-run test of storage and replication in 0.4.0.
- **Symptom.** A store restarted 8.5 s after another had fallen silent, and a shard waited for the silent one.
- **Cause.** Each new leader counted the 6 s from its own election, and placement moves leaders about 4 s after a failure. Followers exchange no Raft messages,
  so they also missed each other's exits.
- **Fix.** The silence counts from the peer's last message, which includes the link report of each second. A new leader first waits one election timeout for a reply.
- **Second fix.** The first version counted a peer's silence only after it had received one link report from it. A store that fell silent within a second of a peer's start
  had sent that peer none, and the test failed 3 of 9 runs. At cluster version 5 every member sends reports, so any message now starts the count.
- **Test.** `test_restart_after_silence_of_another_store`.
- **Cost.** None. Before `upgrade finalize` there are no link reports, and the delay restarts as before. That of a stalled log still does.
