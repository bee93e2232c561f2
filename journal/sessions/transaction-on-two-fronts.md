# A transaction that reached two fronts committed in part

- **Found by** a model-run follow-up of suspected bugs and a model-run check of request histories.
- **Symptom.** Of two first statements on two databases, one was committed. A transaction also committed after the
  callback had caught the error of a statement on another front.
- **Cause.** Fronts shared nothing about a session, and the two statements never met on one store.
- **Fix.** A session registry in the memory of the directory's voters, written and read at a majority, so that it needs
  no leader. A front registers a transaction before its first statement runs, and a failure before it reports it, and
  reads the registry before the commit. It also registers in the database's home region. After five such aborts in a row
  the error is 117, because a load balancer would otherwise cause retries for 120 s.
- **Test.** `tests/test_session_identity.py`, `crates/front/tests/front/other_fronts.rs`.
- **Cost.** Two more local round trips per transaction, and two more to the home region for a remote database. The Rust
  clients, which borrow a session exclusively, pay neither. Up to 64 MiB on each store.
- **Failed attempt.** Registering only in the front's own region missed a load balancer that spans regions.
- **Second fix.** Model-run checks split a transaction over two regions: with a local database in each, with a statement
  that the second front refused, and with a move between two first statements. A session's first transaction in a region
  now registers in all regions before it runs, and later ones rely on that until another region sends such a notice. A
  front that refuses a statement of a transaction which it has not started registers that in all regions.
- **Third fix.** A model-run check of histories lost one of two first statements when all stores restarted between them.
  A store now reports since when its record is complete. For a start, only stores count whose memory predates the
  connection's previous reply by 1 s, and for a commit only those that still have the start. Without such a majority the
  error is 251. A slow first statement registers again before its reply.
- **Later fixes,** each after a model-run check:
  - In a cluster of several regions, another region's directory stood in for the restarting stores, and confirmed a start
    that it had never been sent. A start on a local database now needs stores of the own region
    (`let_no_other_region_confirm_a_start_on_a_local_database`).
  - A region counted as silent long after its outage, so the next notice was not awaited. That mark now expires after 2 s
    (`test_recovered_region_learns_of_a_failed_statement`).
  - Node.js 4 to 6 mark one statement as the first, and never got 117. A diverted later statement now counts as a split,
    and the commit reports the 117 too (`test_fifth_diverted_later_statement_ends_the_reruns`).
  - A new session [no longer awaits its notice](bugs.md#a-new-sessions-local-transaction-waited-for-every-region).
- **Their cost.** A session that changes its region waits for the previous ones, and for up to 1 s when one is
  silent. A restart of most stores, or an eviction, can abort the next transaction on an idle connection once.
  Synchronous PyMongo, which marks one statement as the first, pays neither. A refused statement with a higher
  `txnNumber` aborts the session's open transaction.
- **Not covered.** Fronts of two regions that cannot reach each other. The committing region receives the same messages
  as for a local transaction, which must commit while another region is cut off
  (`test_transaction_through_a_cut_off_region_commits_nothing`, an expected failure). By reading, also a restart of all
  stores between the two statements if the later one reaches another region, if it is over 60 s late, or if the earlier
  one's reply takes over 750 ms to reach the client.
- **Why a commit cannot reveal the other region.** A driver keeps only the last `recoveryToken`, and the highest
  `$clusterTime` and `operationTime`. Let a new session's first statements reach regions A and B, and let A's reply arrive
  last, with the higher times. A then receives the same bytes as if the statement to B had not been sent, in which case it
  must commit within 25 ms, also while B is cut off.
