# Abort storms

150 writers change one counter document of a shared journal. With plain optimistic validation, one transaction per
snapshot commits and the others do their work again. We built two remedies, repair by re-execution and retry scheduling,
and measured each alone (`limits.enable_repair`, `limits.enable_retry_scheduling`).

All servers had 9 cores of a 32-core AMD EPYC virtual machine. Each figure is one run of 3 to 12 s, in one of two set-ups:

| Set-up | Commit and build | Machine | Steady load beside the writers |
| --- | --- | --- | --- |
| A | `9af5a71`, release, LSM engine | otherwise idle | 2,669/s |
| B | `7adaf9c`, `quick`, image engine | builds and tests on other cores and on the same disk; 5 generator cores | 14,000/s, about 45% of saturation |

`scripts/benchmark_scenarios.py append rmw retries journals` runs these scenarios.

## Options

| Variant | Server | Client retry | Set-up | Commits/s | Attempts per commit | Writer p99 | Writers without a commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| append | plain | immediate | A | 207 | 164 | 3.4 s | 4 |
| append | plain | backoff | A | 335 | 6.2 | 6.0 s | 28 |
| append | scheduling | immediate | A | 593 | 2.0 | 314 ms | 0 |
| append | scheduling | backoff | A | 470 | 2.0 | 544 ms | 0 |
| append | both | backoff | A | 13,331 | 1.0 | 28 ms | 0 |
| append | repair | backoff | B | 11,762 | 1.0 | 42 ms | 0 |
| append | both | backoff | B | 11,781 | 1.0 | 21 ms | 0 |
| rmw | plain | immediate | A | 178 | 174 | 4.0 s | 3 |
| rmw | plain | backoff | A | 320 | 6.1 | 6.2 s | 32 |
| rmw | scheduling | immediate | A | 364 | 2.0 | 433 ms | 0 |
| rmw | scheduling | backoff | A | 362 | 2.0 | 476 ms | 0 |
| rmw | both | immediate | A | 388 | 2.0 | 399 ms | 0 |
| rmw | both | backoff | A | 368 | 2.0 | 449 ms | 0 |
| rmw | repair | immediate | B | 119 | 193 | 4.9 s | 9 |
| rmw | repair | backoff | B | 192 | 8.0 | 5.4 s | 44 |
| rmw | both | immediate | B | 194 | 2.0 | 857 ms | 0 |
| rmw | both | backoff | B | 206 | 2.0 | 794 ms | 0 |

Both stay on, because neither replaces the other. Repair multiplies the append rate by 40 and does nothing for a real
read-modify-write. Scheduling adds little throughput over backoff, but ends its starvation and shortens p99 thirteenfold.

In set-up A one uncontended `rmw` writer reached 360/s, so the queue loses nothing, and p99 was at most 1.11 times the
mean. With two writers stalling for 5 s, the others kept 386/s, and pure readers had a p99 of 1.9 ms.

## The append rate misses its target

The target for one journal without other load is 24,000 commits/s. Set-up B reached 17,618 (`append`) and 15,941
(`read_append`). The journal's leader thread is the limit: it was 93% busy at 15,000/s. Each commit writes about 3.5 KB,
because the counter's document also holds the 150 members.

We guessed that running every statement twice was the main cost, and made repair start at the first statement with an
overwritten read. The rate went from 14,053 to 14,514/s, which is within the noise. The change stays, because it also
keeps unaffected statements out of repair's work budget. The profile afterwards is flat: first execution 23%, system
calls 21%, validation and repair 14%, apply 9%. Turning off mimalloc's purging gave 18,003 against 17,618/s.

## Bystanders

A worker sends responses at the end of an event loop iteration, and the journal's requests lengthen each iteration for
all databases of that thread. A database on a shared thread now gets time slices of 300 us. In one pair of runs beside
12,000/s, the bystanders' p99 fell from 35.8 to 26.0 ms, and the append rate from 10,685 to 8,888/s. Saturation without
a journal was 29,144 and 26,336/s in the same pair; on that busy machine, differences of 10% are common between runs.

| Set-up B, beside | Bystander p99 |
| --- | --- |
| `rmw`: backoff, immediate retry, stalled writers | 16.1, 25.3, 21.7 ms |
| `append` | 25.1 ms; 34 and 77 ms in two runs with settings that should not matter |
| `read_append` | 30.0 ms |
| 100 `rmw` journals, which commit 9,055/s | 153 ms (24.9 ms in set-up A) |
| 100 `append` journals, which commit 26,767/s | mean 235 ms, and three quarters of the arrivals timed out |

So the limit of 25 ms holds only marginally beside one journal, and not beside 100. The last row is an overload:
see [overload.md](../front/overload.md). With 15,000 connections the 5 generator cores also lagged, by up to 18 ms at p99.
These runs predate the admission controller that gives such journals a lower delay target.

## The timeout of a turn

Turns first had a fixed timeout of 15 ms. On loaded cloud machines an `rmw` attempt took 60 to 200 ms, and 150 writers fell
to between 1 and 15 commits/s. A holder whose turn had expired kept its priority, so the same few sessions took every turn,
and the others timed out in the queue after 30 s.

A late holder now goes to the back of the queue. Unless it took a second or more, it also multiplies the timeout by 1.25,
up to 250 ms. Each turn that ends in time multiplies it by 0.99, so a single stalled client still costs about 15 ms.
`crates/transaction/tests/leader/scheduling.rs` tests the order and the growth.

With 100 `rmw` journals on an overloaded machine, there were about 5 conflicts per commit before the change. After it,
and after the longer admission wait in [overload.md](../front/overload.md), there were 2.15 attempts per commit. Each is one run.
