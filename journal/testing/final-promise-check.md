# The promise check of release 0.4.0

## The problem

[The promise check](promise-check.md) used only PyMongo, and killed processes, which keeps their unsynced writes. It followed the stream, the feed and the
restores of one counter, whose commits have one event each. It had no undrop, erasure, rebalancing, suspension, TLS, or text or geospatial index. A checker
who wrote none of the product listed the promises again from the requirements and the manual, added `--extended` for these gaps, and ran it on the release.
[The manual](../../docs/internals/promise-check.md#the-extended-check) describes it. The runs of CI keep their clients and schedule.

**No run found a lost write, a stale read, a cycle, a wrong event or a wrong copy.** Some failed on time limits, and one of those also returned expired documents.
[The findings](#findings) and [every run](#runs) follow the list.

## The promises, and how each was checked

| Promise | Checked by |
| --- | --- |
| An acknowledged commit survives a minority's crash, any number of crashes, a minority of bad disks, and power loss | The final state, after each kind of fault, with 3 and 5 replicas |
| Strict serializability, one snapshot, no older state than seen | No cycle among the operations of PyMongo and Node.js, predicates and aborted readers included |
| A transaction on two databases is refused | PyMongo only |
| At most once, true outcomes through any front, true "not written" errors | Repeated commits and the drivers' retries, up to 10 s later. Not the 35 minutes. |
| One home, no misrouted write, a write pause of 3 s, queued moves complete | Eleven databases that move all the time, one of 4 MB. No wave of thousands. |
| Revocation in 10 s; new names in 5 s; one of concurrent creates; drops; late commands; schemas | Probes through every front |
| A cut-off region refuses; other regions continue; transactions without the catalog | Probes during those faults |
| Expiry, timestamps, large commits, `restore --drop` | A client for each |
| A stream has each commit once, in order, across fronts, failovers and moves | Five database streams against the committed operations. The counter's stream with both drivers. |
| The feed has each commit at least once, in order, or `historyLost` | A feed of one region and one of all against those streams |
| A restore to a time is exact, or fails | Copies at random times against those streams, with their indexes. A directory archive, not S3. |
| `undropDatabase`; nothing restores after `eraseDatabase`; an erased database leaves every file | Drops during writes and moves. A search of the files, with deadlines of 15 and 30 s in place of 300. |
| Text and geospatial indexes under moves | Their searches are reads in the serial order, and each index is compared with the final rows |
| Rebalancing changes no result | It runs throughout, with low thresholds, and a leader is killed during it. Not that it aborts no transaction. |
| With a suspended minority, another store restarts without an operator, also on an old or empty disk | `restart_beside_suspended` |
| Upgrade, rollback, finalization | Two builds that differ in a message and a stored format, with crashes on mixed versions and a disk from before the finalization |
| Region removal; replacement of a catalog node in another region | The recorded databases move through the region that is then removed |
| Certificates reload on SIGHUP | A renewal on all nodes under load. Not a new authority, or expiry. |
| An override loses only what is documented | `--lossy` |

A rolling restart or upgrade counts as an outage of its region's fronts. So the check shows that it loses nothing and spares the other regions, and **not that no
transaction fails in it**.

Not checked here, and left to the other tests and the benchmarks:

- Every figure of scale and latency: 300,000 transactions/s, 25 ms, 150 writers on one journal, 40,000 moves a minute, and the costs of failures at peak.
- Confinement by roles, the last root user, `cancelMove`, unique indexes, size and duration limits, full or stalled disks, wrong clocks, and packet loss or reordering.
- An outage of the archive, a damaged object, a wrong key, and the restore of a region. Erasure after `compact` or a move.
- Images, `invalidate`, retention and revocation of streams. Partitions, move events and roles of the feed.
- Object mappers and other drivers, and upgrades from earlier releases.

## Planted violations

| Check | Evidence that it fails |
| --- | --- |
| Power loss | With syncs of the log ignored by the emulation: 420 violations of durability, and violations of serializability, streams and restores. A slow test repeats that. |
| Streams, feeds, copies, searches, undrop, erasure, Node.js | Constructed records in `test_extended_checks.py`. The product had no planted bug for these. |

## Findings

1. **Node.js 7.10.1 can hang after a front exits.** `Connection.writeCommand` writes to a socket that is destroyed and has not yet emitted `close`, and then waits for `drain`.
   A logging hook showed that state for requests and for the monitor's `hello`. A hung monitor never marks its front as usable again, so in two runs one client lost both fronts until
   the end. Drivers poll because `hello` has no `topologyVersion`. A streaming monitor spends its time in a read, which should avoid most of this; that is untested. Tries with a
   mock server or an idle cluster did not reproduce it, so it seems to need a busy event loop. It is a known issue.
2. **A leader transfer that only restored balance stalled a shard for 1.03 s,** 1.5 s after another region was cut off. Its forced drain ran for its whole second, probably for a
   transaction of that region's client. The forced attempts now drain for 240 ms first. No later run showed it.
3. **A bulk load with 1 MiB checkpoints on saturated CPUs delays writes by more than 3 s** (seed 205, twice). On 3 cores, pauses reached 8.2 s, all but the last ones during `bench load`. Three
   reads in that load returned a document 2.6 to 5 s after its expiry, which the manual allows during a backlog and the check does not. Later, writes in other regions took up to 7.2 s. One store's background
   threads had each run for 0.75 s and waited for a CPU for about 160 s. They are niced, and the stall monitor is not, so it misses that. On 6 cores, only pauses of up to 3.65 s remained, all during the load,
   when stationary databases waited as long. So the moves are not the cause. It was not investigated further, and no run had two store threads without small buffers.
4. **Rebalancing did not start within 180 s of new shards,** in the same two runs. In the second, its previous cycle had just ended as ineffective, after which the manual allows a pause. In the
   first, it started after about 290 s. `kill_during_rebalancing` needs that start, so it failed.

## Mistakes in the check

- After a region's removal, the counter's feed client could take an empty token, and fall back to its first one. It passed only if its last attempt got a token. This was older than `--extended`.
- A hung Node.js request blocked the end of a run. It is now recorded without a reply. A raw `EPIPE` from that driver ended its process, and a stop was recorded as a failure to connect.
- An operation was taken to end with its last request, which concurrent requests need not. An error that a crash had caused then lay outside that fault. It now ends with its latest reply.
- The slow tests put their record on the disk, where the power loss is not offered, and failed in their first run under `scripts/test-slow`.

No limit was changed.

## Runs

Each had 2 to 6 cores of a machine with a load average of 60 to 320, so the rates are low, and the clients of most runs slowed to 16 to 46% of their pace. Time limits exclude
the stalled seconds. Rates are per region. "Ext." is `--extended`.

### The release

`81ec90cf` differs from `5fe2c676` in the quorum override only.

| Commit | Seed | Replicas | Options | Seconds (stalled) | Faults | Operations | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5fe2c676` | 201 | 3 | Ext., all faults, TLS, erasure in 30 s | 756 (303) | 31 | 90,130 | Kept |
| `5fe2c676` | 202 | 5 | Ext., all faults | 685 (286) | 30 | 89,678 | Kept |
| `5fe2c676` | 203 | 3 | Ext., region removal, 100/s | 336 (171) | 6 | 37,205 | **Failed:** 32 failures to connect of Node.js (finding 1) |
| `5fe2c676` | 204 | 3 | 70% of saturation: 162 to 183/s, full pace | 388 (334) | 8 | 64,587 | **Stopped** at the limit of its disk space. No final state, and no other violation. |
| `5fe2c676` | 205 | 3 | Ext., small buffers, 2 store threads, 100/s, 8 kinds of faults, 3 cores | 467 (142) | 2 | 48,648 | **Failed:** 38 write pauses, 72 slow writes in other regions, 3 expired documents, no rebalancing (findings 3, 4) |
| `5fe2c676` | 205 | 3 | The same with 4 kinds on 6 cores, to find the cause | 349 (40) | 6 | 97,188 | **Failed:** 14 write pauses, no second rebalancing (findings 3, 4) |
| `5fe2c676` | 206 | 5 | Ext., upgrade, 50/s | 683 (219) | 16 | 87,694 | **Failed:** `EPIPE` ended the Node.js clients. See below. |
| `5fe2c676` | 206 | 5 | Ext., upgrade, on 6 cores, with `EPIPE` handled | 239 (13) | 16 | 98,540 | Kept |
| `5fe2c676` | 207 | 3 | Lossy, 100/s | 245 | 6 | 2,622 steps | Kept |
| `5fe2c676` | 208 | 3 | Ext., upgrade, 100/s | 504 (148) | 16 | 67,919 | **Failed:** one error, by the mistake about concurrent requests. The corrected check accepts the record. |
| `5fe2c676` | 209 | 5 | Ext., region removal | 185 (47) | 6 | 29,519 | Kept |
| `5fe2c676` | 210 | 5 | Lossy | 246 | 5 | 2,184 steps | Kept |
| `5fe2c676` | 211 | 3 | 70% of saturation: 281 to 302/s, full pace | 382 (236) | 8 | 78,788 | Kept |
| `81ec90cf` | 212 | 5 | Ext., TLS, small buffers, erasure in 15 s, 9 kinds with both power losses | 416 (113) | 14 | 53,226 | Kept |
| `81ec90cf` | 213 | 3 | Ext., no archive, 200/s | | 0 | | **Stopped** before its first fault, to free its cores |
| `81ec90cf` | 207 | 3 | Lossy, 100/s | 253 | 6 | 2,636 steps | Kept |
| `81ec90cf` | 210 | 5 | Lossy | 252 | 5 | 2,190 steps | Kept |
| `81ec90cf` | 1 | 3 | The two slow tests of `test_extended_runs.py` | 539 | | | Both passed |

The first run of seed 206 ended without a final state, and its record then had one cycle: a reader missed a row whose deletion had an unknown outcome. After a restart of the cluster on its
disks, the final state had that deletion's receipt, and the completed record kept every promise.

In the passing runs of seeds 201, 202, 209 and 211, the longest write pause was 0.94 s, the longest failover 0.65 s, and the slowest write in a region without a fault 0.96 s. Seed 201 compared 34,583 commits with
their events and 19,432 events with the feed, and had 66 copies at random times, 60 undrops, 11,351 searches and 10,044 writing operations of Node.js.

### Before it

| Commit | Seed | Replicas | Options | Seconds (stalled) | Faults | Operations | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `652dffbd` | 1 | 3 | Ext., TLS, erasure in 30 s, the five new faults | 192 (57) | 5 | 18,355 | None violated, three not exercised |
| `652dffbd` | 1 | 3 | Ext., region removal | 169 (46) | 6 | 21,095 | **Failed:** finding 2 |
| `652dffbd` | 101 | 5 | Ext., all faults | 839 (131) | 30 | 165,153 | **Failed:** two Node.js clients hung, and their process was ended by hand; 4 false failures to connect |
| `652dffbd` | 1 | 3 | Ext., power losses with an unsynced log | 249 (24) | 2 | 10,099 | Failed, as planted |
| `652dffbd` | 102 | 3 | Ext., small buffers, erasure in 15 s, 4 kinds | 97 (5) | 4 | 29,808 | Kept |
| `dd90978f` | 103 | 3 | Ext., upgrade, 50/s | 290 (58) | 16 | 51,718 | **Failed:** 20 failures to connect of Node.js (finding 1) |
| `dd90978f` | 1 | 3 | The default | 97 (24) | 6 | 12,972 | Kept |
