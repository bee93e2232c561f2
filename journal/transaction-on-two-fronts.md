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
- **Not covered.** Fronts of two regions that each receive a first statement for a database of their own region, and a
  statement that fails on a front of another region before it reaches a store. Detecting those would make every
  transaction wait for every region. The registry also forgets a session after about 200,000 newer ones, or when a
  majority of its stores restarts.
