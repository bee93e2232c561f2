# The front

## Sessions shared between threads

The statements of one transaction can arrive on any connection, hence on any thread. Handing each request to the thread
that owns its session would add a wake-up in each direction, so the session and cursor tables are shared instead, as 256
B-trees behind one lock each. The hand-off was not built. The session table takes about 3% of a saturated front's CPU
(measured with one thread per front). The SHA-256 of user and `lsid`, which names a session on the stores, is computed
once per session.

Revocation scans neither table. A transaction or cursor records its user's revocation count, and is dead when that
differs. A scan by a thread that learns of a password change late would also end transactions of the new password.

## What an error may claim

A driver reruns a write after "aborted" or "no writes performed", so the front says either only if no delivery can take
effect. Messages can be duplicated, so no answer to one delivery proves anything about another.

- A write that was redirected and then finds its new home unreachable has an unknown outcome. Only the driver's retry
  gets the immediate refusal.
- A write that a store sheds is resent by the front, not reported as error 462.
- **Bug, found by simulator seed 1143.** A write was resent after a leader change. The first delivery had been applied,
  the second was refused for a full disk, and the client got that definite error. A refusal is now final only for a write
  that was sent once. The regression test is `report_refusal_as_final_only_for_a_write_that_was_sent_once`.
- The credential is checked again before each reply, but error 13 for a commit that has been applied would read as a
  refusal. So a write reports its true outcome within 1.5 s of its arrival, which with a proof of 8 s stays inside the
  10 s of a revocation, and "unknown" after that.
- A transaction of a user with `autoCreateRegion` creates a missing database at its first statement, even a read.
  Creating it at the first write would require aborting the transaction, or replaying its earlier reads.

## Overload control

This section describes the first two controllers; [overload.md](overload.md) describes the current one.

Their signal was the latency of plain reads and of statements after the first, per shard of the front's own region. A leader
never holds those in a retry queue, and they wait for no log write.

The first controller, in commit `64b7a30`, limited the requests in flight to each shard. In one burst it refused about
10,000 requests a second from 4,000 connections, where the timers predicted 25,000. By Little's law, admitted transactions
were taking some 200 ms: the front was the bottleneck, and the queue was in its sockets, where no request counts as in
flight. The second controller limited transactions in progress, with tokens. A refusal costs a socket read and write like
any statement, so the same change lengthened the wait before it from 50 to 75 ms, and asks for a base backoff of 400 ms
instead of the default 100. The three parts were not measured separately.

Below are the commits during a 4 s burst at three times the saturation rate, as a share of that rate, in three alternating
runs. The servers had 9 cores of an otherwise idle 32-core AMD EPYC machine, with the `quick` profile, 3 threads per front
and 16,000 databases of 16 KB. Saturation, on 1,024 connections in a closed loop, was 31,000 to 36,000 commits a second.

| Limit on | 4,000 connections | Refusals | 10,000 connections | Refusals |
| --- | --- | --- | --- | --- |
| Requests in flight | 104%, 102%, 98% | 27,000 to 30,000 | 77%, 93%, 93% | 125,000 to 138,000 |
| Transactions in progress | 101%, 107%, 95% | 7,200 to 7,700 | 94%, 103%, 96% | 41,000 to 45,000 |

The host took CPU time away during the first run of the old controller and the last run of the new one, so only the drop
in refusals is clearly larger than the noise. In the second after the burst p99 was 0.2 to 0.9 s, and in the next one 16 to
44 ms, against 18 to 163 ms in the second before it.

With shedding off, one noisy run on 6 cores with 4,000 connections kept 68% of its saturation rate.

## CPU per request

The aim was 1 us of user CPU per request. In the saturated runs above, a front process spends about 30 us per request: 76%
in the kernel, 10% (3 us) in the functions of this crate and of BSON, and the rest in the runtime, the router and the
allocator. The profile is flat; no function of the crate exceeds 1.2%. Two changes went in together:

- Commands are split with the document crate's reader, which does not validate field names a second time.
- A single write no longer sends term probes in advance, because its log entry confirms it.

The crate's share went from 10.1-11.2% to 9.7-10.6%, and throughput did not change beyond the noise. Removing all of the
remaining 3 us would save under 6% of the servers' CPU per transaction, so tuning stopped there.

## Protocol choices

- `hello` has no `topologyVersion`, so drivers poll. Streaming would save them up to half a second after an error that
  marks a front as unknown, and a front sends such an error only when it stops.
- A stopping front holds new work until its open transactions end, for at most 2 s. Refusing at once makes drivers close
  the connections that those transactions need.
- A revoked connection closes after its error. Otherwise a user who lost one role would keep a pool of dead connections.
- The SCRAM exchange is about 80 lines over the `hmac`, `pbkdf2` and `stringprep` crates, because the user lookup in the
  middle of it must be able to wait for the directory.
- `failCommand` is behind `enable_test_commands`. MongoDB's unified tests need it, and it lets a root user fail other
  users' commands.
