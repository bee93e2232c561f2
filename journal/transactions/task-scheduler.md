# One scheduler per database, and work bounded by measured time

## The problem

The worker thread trusted estimates of work, and several kinds of work had no estimate at all. A transaction that deleted
100,000 documents and then upserted 100 compared every deletion with the row it hid once per statement, uncharged, and
caused elections. A commit of a million rows was encoded, indexed, copied and freed in single calls. A task could wait in
seven containers, which four functions listed by hand, and a 10 ms poll ran all waiting tasks again. Statements had a
limit of 100 MiB each and no total. At the limit for cursors, every database got error 462.

## Decisions

| Subject | Chosen | Not chosen, and why |
| --- | --- | --- |
| Waiting | One table of tasks with one state each. Other modules hold only ids | A queue per cause: that was the old design |
| Missed wake-ups | Once a second a task that has waited that long runs again. If it finishes, a debug build panics and a release build logs a warning | The poll. Reading the old code found one case that it hid: a single write that replaced a held retry slot did not wake the commits that the slot delayed |
| Budget | One credit of measured time per database, which limits both a statement and the number of requests per iteration | The time slice and the token bucket, which measured the same thing in two units |
| Clock | Estimates decide when the clock is read, every 4 µs of estimated work. A job checks elapsed time, and CPU time only at its deadline | CPU time at every check: it is a system call |
| Own deletions | The transaction records the ranges that it has emptied | Separate maps for puts and deletions: each scan would still read the hidden rows from storage |
| Large commits | A job encodes them, and the parts enter the log while the database's other commits wait. The write set is then shared, never merged into the history | Letting the database's commits overtake the parts: validation would have to be repeated, and could lose forever |
| Freeing | `Drop` hands large structures to another thread | An explicit job at each place that frees one: there are many, and the end of a term has no context to spawn from |
| Statement memory | Three size classes. A statement that cannot grow frees everything and queues. A smaller one can preempt a long one | Blocking a job until memory is free: it deadlocks, and the simulator has one thread. Reserving 100 MiB for every job: two statements would fill the pool |
| Totals | Per store | Per worker thread: the default is one worker per CPU, and each must admit one largest statement |
| Retries | A retry takes the slots of all its ranges at once, and waits only for older holders | One slot per conflict: two holders delayed each other's commit until both expired |

With those, 60 transfers between two accounts took 0.4 s in both orders and 0.5 s in one, where they had taken 10 s.
The slowest bystander request was 25 ms beside the deletions and upserts, 40 ms beside an update and a deletion of a
million documents, 16 ms beside abandoned cursors, and 29 ms beside 48 statements of 100 MiB. Each is one run of the
`quick` profile on a 32-core AMD EPYC virtual machine.

## The wrong guess: a nice value protects the workers

With all of the above, the generator of expensive statements still raised the bystanders' p99 to 77 ms.
`/proc/*/schedstat` showed that each worker waited for a CPU as long as it ran, 12 s in a run of 25 s, although query
threads had nice 10. The kernel lets a running thread finish its slice, up to a 4 ms tick, and a transaction needs a
wake-up at each hop of each round trip.

Six expensive tenants beside 2,000 transactions a second, servers on 12 cores, data on tmpfs, one run each:

| Query threads | Seconds | p50, ms | p99, ms | A store worker's wait for a CPU, s |
| --- | --- | --- | --- | --- |
| Nice 10 | 25 | 15.7 | 71.8 | 12.0 |
| Nice 10, workers with a slice of 0.1 ms | 15 | 5.6 | 25.3 | 6.4 |
| Nice 10, `sched_yield` every 0.1 ms | 15 | 5.2 | 20.2 | 5.4 |
| Both | 15 | 5.3 | 25.4 | 6.4 |
| `SCHED_IDLE` | 15 | 4.3 | 19.1 | 0.6 |
| `SCHED_IDLE`, no huge pages | 15 | 4.0 | 11.2 | 0.5 |
| As committed | 25 | 4.1 | 16.7 | 1.7 |

Only the idle class removes the wait, because the kernel then also places a waking worker as if those CPUs were free. But
its weight is 3 against 1,024, so on saturated CPUs a statement would hardly run, and an unprivileged thread cannot
leave the class. So there are two pools. Jobs go to the idle one while a quarter of the CPU time is spare, both yield
between rows, where they hold no lock, and a statement that is starved starts again in the other pool.

The longest remaining stalls, up to 180 ms, were first touches of huge pages, at several milliseconds each on this
virtual machine. Turning huge pages off cost the main job 4 to 8% more CPU time per commit at a fixed rate, so they stay.

The first rule for starvation was a wait of 300 ms for a CPU, with a minute in the niced pool afterwards. It fired while
half of the CPU time was spare, probably behind a compaction on the same CPU, and one store of three then ran most
statements niced. The rule now also requires saturated CPUs, and in the repeated run all three stayed in the idle class.

## Cost

Release 0.1.0 against this version, with all its other changes, both in the `quick` profile, alternating runs of 4 s on
9 cores, data on tmpfs:

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| Main job at 20,000/s | Server CPU per commit, µs | 232, 216, 230 | 233, 199, 242 |
| 10,000/s beside 500 scanning connections | Bystander p99, ms | 15.9, 18.5 | 17.5, 16.1 |
| | Scans per second | 41,568, 40,259 | 35,583, 37,192 |
| 10,000/s beside 150 appending writers | Appends per second | 15,664, 14,260 | 12,440, 13,477 |
| | Bystander p99, ms | 22.8, 51.4 | 59.3, 41.0 |

The host was disturbed during the last four rows. A database that saturates a shared thread gets about a tenth less
through than before; we did not isolate the cause. The first version cost the main job 2 to 9%, much of it cache misses
on the scheduler's empty queues, which a database without tasks now never reads. It also let credit lengthen each quantum
of a busy database, and the bystanders of the scans had a p99 of 24 to 44 ms where the release had 18 to 32.

A later profile of the appended database's worker, which is saturated, showed no single cause. Scheduling, B-trees and
allocation had 15% of its samples, against 7% in the release, whose deferred requests waited in a plain queue and not in a
table. That overstates the difference, because only the release was built with link-time optimization. The rates of equal
runs varied from 10,700 to 13,200 appends per second, so we changed nothing.

## A rate for the parts of large commits

The window of 8 parts bounds the queue in front of a small commit, but not the bandwidth, and every sync also writes the
parts before it. A smaller window, or a pause in proportion to a part's latency, would starve a shard with distant
replicas. So the large commits of a store share one part per 2 ms, or 66 MB/s, and only on threads where another database
has made a small commit in the last 100 ms. Bulk loads alone are not paced, also into several databases.

Six expensive tenants of one kind beside 2,000 transactions a second, `quick` profile, three stores on one disk, each
figure one run of 12 s on a new cluster. The host disturbed the second figures and the row `commits`.

| Kind | Interval | Bystander p50, ms | Bystander p99, ms | Tenants' operations per second |
| --- | --- | --- | --- | --- |
| `documents` | None | 13.6, 18.5 | 58.7, 88.0 | 171, 158 |
| | 2 ms | 9.1, 9.8 | 36.8, 45.1 | 167, 148 |
| | 5 ms | 6.5 | 38.8 | 103 |
| | 20 ms | 5.3 | 28.7 | 70 |
| `commits` | None | 6.4 | 30.5 | 3.7 |
| | 2 ms | 6.4 | 21.4 | 3.8 |
| `deletions` | None | 4.5, 4.9 | 14.7, 15.8 | 12.4, 11.0 |
| | 2 ms | 4.6, 5.3 | 14.3, 14.4 | 11.8, 11.9 |

Even a tenth of the rate leaves `documents` above 25 ms, so parts are not its only cause. It also sends requests and
receives replies of many megabytes, and its commits below 1 MiB have no parts and are not paced.

## What the tests missed

A front sends `Cancel` with the call id of the request that it cancels. The scheduler looked for resends first, so a
cancelled statement ran on for 10 s. The tests had sent `Cancel` with a new id, and now send it as a front does.
