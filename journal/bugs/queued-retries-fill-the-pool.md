# With more contending writers than connections, a document had 0.5 commits a second

- **Found by** a model-run test of clients and connectors. Every earlier load had a connection for each writer.
- **Symptom.** 150 writers of one Node.js client with its default pool of 100 read and rewrote one document. The slowest transaction took 90 s.
- **Cause.** A [queued retry](../transactions/abort-storms.md) occupies a connection. Once those filled the pool, the next statement of a slot's holder
  waited behind further retries in the driver. So every slot expired, and each expiry freed only one connection.
- **Fix.** Once a queue's slots have expired in a row for 2 s, with retries waiting, its database queues no retry for 20 s. The
  transactions then have plain optimistic validation and the driver's backoff.

  | Writers, connections | Before | After | MongoDB 7.0.34 |
  | --- | --- | --- | --- |
  | 150, 100 | 0.5/s, slowest 90 s | 25/s, 9.5 s | 23/s, 9.1 s |
  | 30, 10 | 0.75/s, 31 s | 50/s, 8.2 s | 78/s, 6.4 s |
  | 150, 200 | 91/s, 2.0 attempts | 102/s, 2.1 attempts | Not run |
  | 30, 10, with Mongoose's name | 0.6/s, 8 errors without a retry | 20/s, 8 such errors | Not run |

  Each is one run of 5 to 8 s on four cores of an overloaded machine, with the `quick` profile.
- **Failed attempt.** A suspension of only that queue failed with two contended documents. The second queue then filled the pool, so the
  first had no conflicts and was removed with its suspension. Transactions still took 45 s.
- **Not built.** A limit on a queue's length, halved after such expiries, would keep the order of the retries that fit. It must reject the others,
  and a driver without backoff repeats those at once.
- **Test.** `commit_with_more_writers_than_connections`.
- **Cost.** Writers that all hold a slot for over 250 ms, or a client that stalls for 2 s with over 130 queued retries, also suspend the scheduling
  of the queues [without timely holders](slow-writers-suspend-other-queues.md).
  A full pool still stalls for 2 s in every 22. A mapper's statement that waits there for 250 ms loses its priority.
- **Open.** Beside a second client that writes the document, one with a pool of 5 can commit nothing. `test_small_pool_beside_a_second_client` is an expected failure.
  So is `test_continuous_commits_with_a_small_pool`, which shows the stall: 40 writers with 10 connections had at most 1 commit a second during it, and about 44 otherwise.
