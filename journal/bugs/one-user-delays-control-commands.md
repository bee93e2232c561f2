# One user's control and session commands delayed all other users

**Found by.** A model-run test of the front's limits between tenants. Each load ran on two regions with one front thread and four cores.

| Load of one user | Other users, before | After |
| --- | --- | --- |
| 60 connections create the owner's only database 10,000 times per command | A revocation got 462, or 6 after 10 s. A write of 2 MB got no reply in 20 s | 1.0 s, and 2.6 s |
| 16 connections list 50,000 databases with `maxTimeMS: 20` | A revocation got 6 after 10 s | 0.5 s |
| The same with 1,000 users of 1,000 roles | The same, and the catalog's leader had 2,164 MiB | 0.4 s, 325 MiB |
| 200 connections send bulk commands whose 10,000 items the front refuses | A `find` took 1.9 s, and the write got no reply | 0.02 s, and 0.06 s |
| 1,000 connections send `killSessions` beside 50,000 streams | A `find` took 2.3 s, and the write got no reply | 0.01 s, and 0.05 s |
| 800 connections repeat grants to users with 1,000 roles | A revocation took 11 s | 0.7 s |

**Cause.** Only statements passed admission. All users shared a worker's 131,072 calls to the catalog and the catalog's 512 read jobs, and a timeout freed
the connection while the catalog still read and sent its page of 2 MiB. Each iteration of the event loop ran one command per connection.

**Fix.** Each worker has queues per user (`admission/user_queues.rs`). A queue gets a quarter of the thread, measured around the handler. Those for bulk
items, pages and changes of users also have a capacity, whose permits last until the catalog answers. A change of a user is exempt from the limit on calls.

Requests wait instead of being refused, because a correct program can exceed each capacity. 16 concurrent bulk creations had 47,271 of 300,000 items
refused with 462 before, and now have none of 370,000.

**Test.** `tests/load/test_tenant_queues.py`, and `user_queues.rs` in the front's tests. `bound_the_user_changes_of_all_workers` replaces
`bound_the_user_changes_that_outlive_their_requests`, because one worker no longer reaches the front's limit of 1,792.

**Cost.** Per user and front thread, at most 30,000 bulk items ([and awaited moves](awaited-moves-delay-bulk-commands.md)), 128 changes of users and 16 pages are in progress, also for `root`. A fourth
`moveDatabases` of 10,000 names waits until an earlier one has returned. While the catalog is silent, a waiting command fails only after the earlier ones have.

**Not fixed.** The shares are per user, so a `userAdmin` multiplies its share by creating users. The time for the catalog's replies is not charged, which
causes the 2.6 s above.
