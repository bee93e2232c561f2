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
kernel's share alone exceeds 15 ms on the test machine.

Direct I/O for the segments, on ext4, gave 28, 36 and 33 ms against 34, 34 and 39 ms. That is within the noise, and the
replicas would start without the database in their page cache, so it is not used.

At 5,100 moves a minute, half in each direction, no write paused for more than 251 ms, or 442 ms with a store killed for 4 s. Some
moves took 6 s in that run. The other databases' p99 of 64 ms says little: the generator shared those 4 cores.

## A second profile

With two threads per store and 150 ms between the regions, 69% of the stores' time was in system calls.

| Part | Share |
| --- | --- |
| Three writes into tmpfs, mostly the allocation of pages | 27% |
| Sending and receiving | 18% |
| Context switches | 15% |
| Checksums | about 3% |
| Copies in user space | 3% |

We had expected to find rows being decoded and compressed again. An export copies every unchanged block as it is, and
neither was among the top 40 symbols. So removing all copies and checksums would save 2 ms, and we left them.

Chunks of up to 1 MiB, instead of 256 KiB, are the only change. Five passes of 400 databases in one direction, one run per
binary, on 4 cores beside a test run:

| Chunks | CPU per move, ms | Context switches per move | Moves/s |
| --- | --- | --- | --- |
| 256 KiB | 29, 28, 23, 43, 31 | 274, 272, 188, 272, 197 | 96, 99, 132, 81, 104 |
| Up to 1 MiB | 34, 25, 22, 27, 25 | 263, 248, 177, 201, 186 | 84, 106, 127, 121, 120 |

The gain in CPU time is within the noise, and two alternating pairs with 150 databases showed none. A move still makes 125 to 150
socket writes, including background traffic. We estimate that 40 are acknowledgements of 192 KiB each; fewer of those remain to be tried.

Both regions on 4 cores cannot carry 5,000 moves a minute in each direction: with concurrent writes they saturated at about 4,000 in
all. With a store killed for 5 s at that rate, the longest write pause was 800 ms. Moves took up to 8 s after its restart, while the budget
waits for its catch-up. The injected delay does not apply to TCP or to a connection's window, so a real link may be slower.

## Retention for lagging replicas

A file that a checkpoint has replaced stayed for a lagging replica, bounded only by time. Reading the code showed two faults of that.

| Fault | Fix |
| --- | --- |
| With a store down, databases that arrive and leave again stay for 210 s: up to 45 GB at 5,000 moves a minute. They would stop moves for lack of space, and the returning store would fetch them all. | The oldest go once they exceed the replica's size, at which a snapshot is cheaper, and all go when the disk lacks its margin. |
| A replica copy that takes over 210 s can end at an entry whose file is gone, and start again for as long as moves arrive. | After one such fallback, moves into the shard use the log until the copy is installed. Keeping the files open without a name, as the log does, would take a descriptor per move. |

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

## A log without its files

A discarded replica's files and the log's record of that become durable independently. We reasoned that a crash between them
was harmless: the replay reaches a missing segment, and the replica is damaged and rebuilt. The simulator then found that sequence
after a failed sync. Until that entry, the replica counts toward quorums for data that it lacks, which the design rules out. So a
replica that has no checkpoint, and whose log names a segment, now starts empty. Ordering the two writes would not have covered a damaged manifest.
