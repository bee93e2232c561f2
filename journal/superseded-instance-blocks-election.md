# A superseded instance blocked every election

- **Found by** a model-run batch of the simulator: seeds 100519 and 101207 at 95bb486.
- **Symptom.** A replaced process resumed after the other two voters had restarted. It kept running, and the shard never got a leader.
- **Cause.** The restarted voters need every vote, and ignore a superseded one. Since [the fix for a returning disk](spliced-histories.md),
  they no longer told that process to exit, so nothing showed that it needed a restart.
- **Fix.** A recovering candidate also reports a supersession if a majority has granted its vote. A single disk of another
  history gets no such grant from a recovered voter.
- **Test.** `stop_a_resumed_instance_whose_vote_the_restarted_voters_need`.
- **Cost.** Such a disk can make a recovered minority exit while the other voters are recovering. That shard has no quorum anyway.
