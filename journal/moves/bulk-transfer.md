# Large moves bypass the log

## The problem

Each replica wrote a moved byte to its log and again to its tables: 15.6 MB for a database of 4 MB, which compresses to
2.6 MB. Those entries shared the connection and the log of commits. Two further faults came from the pacing. A target
answered `Busy` whenever a follower lagged, and the source sent the part again 50 ms later: 12 times the data beside a slow
follower. And 256 concurrent attempts on a link of 100 kB/s all timed out. [The design](../../docs/internals/moves.md) is in the manual.

## Options

| Option | Verdict |
| --- | --- |
| Chunks in the replicas' memory, named by the log | Not crash-safe. |
| Files with a quorum of their own, repaired after the commit | It would need its own version of each restart and suspension rule. |
| A follower accepts the entry only once it has the file | Chosen. Raft sees only late appends, so every quorum rule covers the data. |
| The target admits a move with a header before its first chunk | An earlier prototype did that. It costs every move a round trip, so the target delays its responses instead. |
| A segment in several messages, with an assembler | Also in that prototype. The connections already segment large messages, so it is one message. |
| Keeping an obsolete segment open for lagging replicas | It would use descriptors, and count toward the limit at which cursors end. The file keeps its name instead. |

The prototype had three holes. A snapshot's installation deleted files that the retained end of the log named. A group that
repeats a term could reuse a number for other contents. And the footer's checksums were computed over unverified blocks,
which would hide a corrupt one from the scrub.

## Measurements

`quick` builds, two regions 60 ms apart, all nodes on 4 cores of a busy machine, and tmpfs unless stated. CPU time is that of
all nodes until 7 s after the last move, less their idle rate. Each cell has three passes.

| Databases | | Before | After |
| --- | --- | --- | --- |
| 150 of 4 MB | Written per move | 15.6 MB | 7.8 MB |
| | CPU per move, ms | 52, 35, 38 | 29, 31, 35 |
| | Moves/s | 54, 82, 86 | 107, 100, 99 |
| | One move alone | 205 ms | 208 ms |
| 1,500 of 64 KB | Moves/s | 1,207, 1,786, 1,980 | 1,608, 1,788, 1,954 |
| | One move alone | 196 ms | 196 ms |
| 1,500 of 2 KB | Moves/s | 1,069, 971, 1,474 | 1,604, 1,671, 2,020 |

**The goal of 15 ms of CPU time is missed.** We expected the second write to be half of the cost. In the profile, three writes
into tmpfs take 31%, the three TCP transfers with their wake-ups 27%, checksums 7% and copies in user space 5%. The
kernel's share alone exceeds 15 ms on this machine.

Direct I/O for the segments, on ext4, gave 28, 36 and 33 ms against 34, 34 and 39 ms. That is within the noise, and the
replicas would start without the database in their page cache, so it is not used.

At 5,100 moves a minute, half in each direction, no write paused for more than 251 ms, or 442 ms with a store killed for 4 s. Some
moves took 6 s in that run. The other databases' p99 of 64 ms says little: the generator shared those 4 cores.

## Pacing

Holding parts until the budget opens took the traffic beside a follower of 100 Mbit/s from 12.2 to 1.2 times the data.

For the link of 100 kB/s, we expected that fewer concurrent copies would be enough. Each row adds one change, and is one run
of 20 moves of 1 MB that ends at 40 MB of traffic.

| Change | Finished | Why attempts still failed |
| --- | --- | --- |
| Two copies at a time | 8 | Not recorded. The link's queue exceeded the 1 s that the seal has. |
| Probes before the freeze | 13 | Parts and seals timed out. Parts were resent after 4 s, while they were still on their way. |
| A resend only after 14 s | 8 after 230 s, when we last looked | Parts of 256 KiB from three workers made connections count as stalled. A probe could pass between two parts. |
| Chunks that shrink with the window, and probes that must stay fast for 250 ms | 20, with 25.8 MB | |

The small window then exposed a starvation: the copy that received a response always took the room that it freed. Copies now wait
for the window in order.

`move_window`, the limit of 256 attempts and the immediate `Busy` are gone. The disk margin, the outage pacer and the write pressure
remain, because commits or restores need them too, but a move now sees them only through one budget.
