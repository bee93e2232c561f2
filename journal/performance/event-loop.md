# The event loop

## Problem

A transaction makes 4.55 round trips, and drivers send one request at a time per connection. Each therefore costs the
front one `recv` and one `send`, whatever else is optimized. Everything else in the loop (wake-ups, `epoll_wait`, reads
and writes between nodes) is a cost per iteration, which batching can divide. The roofline is the two client system
calls.

## Design

- **epoll directly, one loop per worker.** Workers are state machines, so an async runtime would add tasks and wakers for
  nothing, and Tokio and mio round timers to a millisecond. `epoll_pwait2` does not, at the price of Linux 5.11. We did
  not build a Tokio variant.
- **Handshakes elsewhere.** A control thread on Tokio resolves names, connects, accepts and runs TLS and authentication
  as straight-line code, and then transfers the socket. The loop has no connection state machine.
- **No `epoll_ctl` per request.** Pausing a client sets a flag. Read interest is removed only if input arrives meanwhile.
- **Wake-ups only for a blocked loop.** A job's completion writes the eventfd only then, and the eventfd is never read.
- **Fault injection through a mapped counter.** A control message cannot reach a paused node before that node handles
  its queued traffic. A counter in shared memory, compared for each message, has no such race.

## Measurements of the loop alone

`cargo run --profile quick -p hearthdb-runtime --example relay -- --rate N --seconds 2`: 1,000 connections, 400-byte
messages, 4 front threads and 3 stores that echo, on 16 cores of an otherwise idle AMD EPYC virtual machine. CPU time is
per request over front and stores. Ranges span three runs.

The first version relied on batches growing with load. They do, but only once a core is full: below that, every thread
wakes for almost every event, and a request costs 77 to 89 us at 20,000 requests/s. That time is taken from other threads
whenever cores are shared. So a loop whose event rate is high now spaces its iterations (`runtime.max_batch_interval_us`).

| Requests/s | Interval 0 | 150 us | 300 us | 600 us |
| --- | --- | --- | --- | --- |
| 20,000: p50 ms | 0.22-0.23 | 0.20-0.22 | 0.20 | 0.20-0.21 |
| 100,000: CPU us | 44.8-45.8 | 37.7-39.6 | 29.5-32.3 | 23.7-26.4 |
| 100,000: p50 ms | 0.24-0.25 | 0.47-0.50 | 0.66-0.70 | 1.09-1.16 |
| 200,000: CPU us | 25.8-26.3 | 20.0-20.9 | 16.8-18.7 | 16.8-18.3 |
| 200,000: p50 ms | 0.27-0.40 | 0.68-0.75 | 0.93-1.05 | 1.67-1.83 |
| Saturated (310,000-440,000): CPU us | 12.0-13.3 | 11.4-14.8 | 10.3-14.1 | 10.5-13.1 |

We chose 300 us: about 30% less CPU time at partial load, for 0.7 ms per round trip, or 3 ms of a transaction's 25 ms.
The trigger is the event rate and not the utilization, because one client with large requests can keep a thread busy,
and would only be slowed down. The two rate thresholds were estimated, not tuned.

## What did not help

Commit `dc7320c` has both experiments, selected by environment variables.

- **io_uring for client writes**, one submission per iteration. Whole runs suggested a gain at saturation: 11.1-12.0 us
  against 11.3-13.8. That was noise. Choosing the method at random for each iteration of one run, and timing only the
  writes, gave 7.4-10.6 us per `send` and 2 to 4% more with io_uring, in all nine samples. The time is in the TCP stack,
  which on loopback includes delivery to the client and waking it, and not in the system call's entry.
- **Reno instead of the machine's BBR:** 11.2-12.5 us saturated and 17.6-19.4 at 200,000/s, against 11.3-13.8 and
  17.0-19.6.

## In the real cluster

One region on 9 cores, 2 fronts of 2 threads, 3 stores of 1 thread, 2,000 databases of 64 KB, `hearthdb bench run` on 5
other cores, three alternating runs of 3 to 4 s. The rest of the machine was busy. The stores' CPU time varied by a factor
of two between identical runs, so only the fronts' figures can be compared. All are per transaction.

| | Default | Interval 0 | `--tls` |
| --- | --- | --- | --- |
| Saturated: front CPU us | 118-128 | 121-130 | 146-150 |
| Saturated: front iterations | 0.24-0.26 | 0.66-0.82 | 0.22-0.28 |
| Saturated: front writes to stores | 0.60-0.65 | 1.21-1.50 | 0.52-0.63 |
| 15,000/s: front CPU us | 170-183 | 175-194 | 193-204 |

- At saturation a front makes about 11 system calls per transaction, of which 9.1 are the client's reads and writes.
  Spacing the iterations gains only a few percent here, much less than in the relay.
- TLS adds about 27 us per transaction at the front, or a fifth.
- The relay's cost amounts to 47 to 64 us per transaction, and the real front takes twice that. A profile shows 73% of it
  in the kernel, and 23% under `sock_def_readable`, which is the front waking the receivers of its writes. Fewer client
  wake-ups would be the next gain, but we found no way for the server to cause that.

## Other findings

- mimalloc returns freed memory to the kernel after 1 s. With 250,000 databases, store workers spent 20 to 25% of their
  time in the kernel zeroing fresh pages; without purging, their whole kernel share was 14%. The delay is now 60 s. That
  value was not measured separately.
- Short runs at light load had a p99 of 1 to 29 ms. We suspected the growth of the kernel's descriptor table, which waits
  for an RCU grace period once a process has threads, and now grow it first. Four later runs gave 0.5 to 5 ms, on another
  machine, so the cause is likely but not proven.
- After 17 s in which the kernel silently dropped every packet of a one-region cluster, `createDatabase` succeeded 1.2 s
  after the network returned (one run). `TCP_USER_TIMEOUT` of 3 s and connection attempts of 1 s keep TCP's exponential
  backoff out of that time.
