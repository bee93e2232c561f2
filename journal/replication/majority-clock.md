# A shard's time is that of a majority

## Problem

With a TTL of 30 days, one of three stores had its wall clock a year ahead for 2 s during reads. The 4 of 12 databases that it led
lost every document, and `status --check` passed. The simulator had clock jumps, but its checker allowed a deletion as soon as any
store's clock had reached the date, so it described the bug instead of finding it.

We then read every use of a wall clock.

| Use | Effect of one wrong clock | Now |
| --- | --- | --- |
| TTL deletion, also by `compact` | Documents are lost | A time that a majority has reached |
| `$currentDate` and `$$NOW` | A date a year behind makes a TTL index delete the document once the clock is right | The majority's time, if the leader's is over 10 s from it |
| The latest generated timestamp, which moves and backups carry | Stays a year ahead | The same |
| The timeout of an index build | A running build is dropped | The same |
| The sweep's progress, the storage engine's purge, the age of the log | Work on obsolete data starts early. A stored time in the future counts as overdue | The sweep uses the shard's time. The others are local and unchanged |
| Outcome records, dropped sessions, leases, catalog timeouts | None: they use log positions or monotonic clocks | Unchanged |

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Distrust a wall clock that has stepped against the monotonic one | Misses a clock that is wrong from the start, and must accept a correction at some point. |
| Use the followers' last readings as they are | An idle follower answers every 450 ms, so expired documents would stay visible for that long. |
| The lower of the leader's and the majority's time, for expiry only | Leaves the generated dates. A leader a year behind still loses documents, through `$currentDate`. |
| The median for everything | It lags and jitters by the network's delay, so `$currentDate` would go backwards with correct clocks. With one voter down and one follower a year behind, a correct leader would store wrong dates. |
| The leader's clock within a tolerance, for everything | One clock could still delete early, by the tolerance, which must exceed any queueing delay. |
| **Two times from the same estimates** | Expiry takes the strict bound. Statements keep the leader's clock unless a majority contradicts it by 10 s. |

The reading is in the batch and not in each reply. A reply can wait for a sync, and a new leader has the readings of its election
before it serves. A reading is rounded up by 1 ms and the least delayed recent one counts, so the estimate lags only by the fastest
one-way delay, which a client's request also takes. A step back of over 10 s applies at once; otherwise that filter would join the
jumps of two stores that are up to 2 s apart.

## Reads during an extension

The wait for expiry examined the newest state, but reads run on the applied one. While a commit that extended a document was
replicating, nothing was due, and a read returned the old, expired version. A read now also waits for unapplied commits that
invalidated the forecast, but only if the applied state has a due document. The limit of 1 s does not apply to that wait: it exists for
backlogs, and a commit that is in the log is either applied or ends with the term. On an exhausted log it does apply, so that reads
continue.
