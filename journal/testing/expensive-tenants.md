# A generator of expensive operations

## The problem

Eight known inputs stalled other tenants. Fixing those eight would not show that the cause is gone, so
`bench run --expensive-tenants` draws operations from nine kinds, at sizes whose logarithm is uniform.

## Decisions

- An operation is a function of one number, which the log records. A finding is then reproduced by one flag, although
  the interleaving of clients is not deterministic.
- Each client has its own scratch database. With scratch collections in one database, one client's `drop` aborted the other's
  transactions, so that they never reached their large commit.
- The tenants have their own, niced threads, and connections shrink their buffers. Before that, a run of large documents
  took 7.2 GB in the generator and delayed its arrivals by 3.9 ms at p99; afterwards 2.7 GB and 2.3 ms.

## What it found

Six tenants beside 2,000 transactions/s, all nodes on 12 cores and one disk; one run each, with 9 to 20% of a core stolen
by the host. No run with PCRE2 and the task scheduler had an election or a bystander error. Before those, a run at 1% of
the size took two stores above 3 GiB within seconds.

| Bystanders' p99 in ms | Niced query threads | Query threads in the idle class |
| --- | --- | --- |
| No tenants | 12.8 | 9.1 |
| All kinds, 60 s and 110 s | 64 | 21.3 |
| `patterns` | 36 | 8.3 |
| `filters` | 38 | 36 |
| `deletions` | 40 | 36 |
| `commits` | 54 | 32 |
| `validators` | 57 | 52 |
| `arrays` | 58 | 29 |
| `documents` | 114 | 63 |

The single kinds ran one after another on one cluster, for 8 to 10 s each. `patterns` writes nothing, which showed that
workers were waiting for a CPU. In `documents`, the three stores write 550 MB/s of log to their shared disk, and a sync takes
1.9 ms instead of 0.4 ms.

The right column overstates the other kinds. After `documents`, a falsely detected starvation had sent statements to the
niced threads for 60 s, which has since been corrected. With the same binary on a new cluster, `validators` had 12 ms and
`filters` 21 ms, and `deletions` after them 37 ms.
