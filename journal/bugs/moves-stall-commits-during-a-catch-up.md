# Moves made small commits wait for 500 ms while a store caught up

- **Found by** a model-run test of the [paced catch-up](limits-04-restarted-store-never-catches-up.md), before its release.
- **Symptom.** A store with syncs of 30 or 40 ms returned after 15 s in a wave of moves. Clients wrote only 0.5 MB/s, but their commits took up to 506 and 657 ms in two runs.
  Before the pacing they took at most 41 ms during the catch-up.
- **Cause.** A new segment was charged to the lagging follower's credit, although the upload sends it to that follower and waits for it. The segments that
  the follower fetched earned nothing, so only the small entries of the log repaid a debt of megabytes.
- **Fix.** New segments cost no credit, and fetched ones earn it. The longest commit during the catch-up was then 25 ms, in one run.
- **Tests.** `delay_no_commit_for_the_segments_of_new_moves`, `delay_no_commit_for_a_voter_that_gains_by_fetching_segments`.
- **Cost.** None was measured. A segment that the follower fetches from another follower earns no credit at the leader.
