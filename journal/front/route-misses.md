# Route misses on every worker

## The problem

A miss of a front's route cache cost the directory's leader 33 us, and each follower 11 us for the probe. That one thread limited a region
to about 30,000 misses a second. With 2.7 million active databases and a cache of 500,000 per front thread, 400,000 transactions a second
would miss 320,000 times.

## The decision

The workers of a front share one cache, of 917,504 to 1,835,008 routes. A miss goes to one worker of one voter of the directory. The
directory's worker publishes a snapshot every 100 ms, which the store's other workers read. No probe is needed, because the answer is used
like a cached route: a store redirects or refuses a stale one. A name that the replica lacks, a refresh, users and schemas still go to the
leader. The throughput of this path was not measured.

| Option | Why not |
| --- | --- |
| Followers answer on the directory's worker only | Three threads instead of one. |
| That worker hands each query to a job | It still handles every message, and a front's queries hold about one name each. |
| A directory shard per worker | It changes the feeds, the proofs and the stored layout, for reads that need no order. |

## What failed

The first timeout was 50 ms, and after it a worker sent its misses to the leader for a second. A scripted test with two dead stores showed
that wait, which is twice the latency goal, and under load the fallback would have brought all misses back to one thread. The timeout is
now 15 ms, and the worker draws another replica at once.

## Not covered

A worker clears the shared cache when it learns that the catalog has lost a route that it has cached. Until then the front's other workers
can use that route, as that worker itself could.
