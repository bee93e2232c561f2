# Migration waves

## The problem

During 40,000 moves a minute, fronts hold stale routes. No write may land at an old home, no pause may exceed 3 s, and
other databases should keep a p99 of 25 ms. The protocol is in `moves.md` and the queue in `catalog.md`. Neither needed a
change to reach the rate.

All runs use three regions on one 32-core VM with one disk, and move between two regions that are 60 ms apart. A client
of the old region writes to each moving database, and every value is checked at the new home. The pause is the slowest
write of each move, including the round trip that follows the redirect. No run had a wrong answer or a failed move.

```sh
hearthdb cluster start --dir data --cpus 0-8
hearthdb bench --dir data load --databases 6000 --database-kb 64 --schema pulsewell --connections 1000
hearthdb bench --dir data run --rate 15000 --moves-per-minute 40000 --move-to eu-west --moving-databases 4000
```

## 40,000 moves a minute of 64 KB

| Machine | Duration | Moves/s | Pause: p50, p99, maximum (ms) | Other databases |
| --- | --- | --- | --- | --- |
| Idle; release build on 9 cores | 10 s | 668 | 107, 138, 174 | 15,019/s, p99 29.4 ms |
| Shared with other benchmarks; `quick` build on 6 cores | 300 s | 668 | 218, 503, 891 | 2,080/s of 5,000 offered. Without moves their p99 was already 534 ms. |
| Load average 238, with stalled log writes; `quick` build on 9 cores | 300 s | 667 | 534, 1,870, 5,280 | 1,288/s of 10,000 offered; 2,510/s without moves |

- The catalog's three nodes used 0.3 cores. In samples 30 s apart, no directory lagged by more than 347 changes.
- In the second run, 120 dropped users were rejected everywhere within 0.30 s of the call; in the third, within 2.13 s.
- The idle run meets the goal for the pause, two round trips plus 50 ms (170 ms), with a write every 50 ms. An earlier
  light run on the shared machine, with a write every 10 ms, missed it: p50 124 ms and p99 182 ms, and 305 ms and 453 ms
  between regions 150 ms apart. That tail is one more round trip. We suspect each front thread's first contact with a
  remote shard, after a warm-up of only 1 s, but did not confirm it.
- **Missed:** the other databases' p99 was 29.4 ms, not 25 ms. We have no five-minute run on an idle machine.
- The third run broke the 3 s limit in more than 0.1% of its moves. Leaders reported stalled log writes, and most of
  the steady load failed even without moves. The limit holds only while the disks respond.

## Moves of 4 MB

`scripts/benchmark_control.py moves` moves all databases at once. It counts the CPU time and the disk writes of all
processes until 4 s after the last move, so deletion is included.

| Machine | Moves/s, per pass | CPU per move, ms | Written per move, MB |
| --- | --- | --- | --- |
| Idle, release build, 400 databases | 122, 99 | 35.6, 34.1 | 19.5, 16.3 |
| Shared, `quick` build, 300 databases | 57, 81, 76, 77 | 108, 55, 65, 58 | 19.3, 15.5, 15.6, 15.5 |
| Load average 180, `quick` build, 300 databases | 30, 40, 44, 48 | 184, 98, 93, 82 | 20.6, 16.1, 17.3, 15.9 |

The idle run meets the goal of 60 ms. In a profile of the second, the largest costs were the kernel zeroing new pages
(23%), `memmove` (14%) and checksums (9%).

Three parallel `dd` commands wrote 1,760 MB/s on the idle machine. Rate times bytes written gives 2,380 and 1,610 MB/s,
some of it after the last move returned, so the disk is about saturated. But each replica writes a chunk twice, to the log
and to the image. Counting one copy per replica, about 7.8 MB per move, the rate is 44 to 54% of the disk's limit, short of
the goal of 70%. Reaching it needs chunks that bypass the log.

We have no valid measurement of other databases' latency beside a saturating wave of 4 MB moves. In the only attempt, on
the overloaded machine, their throughput fell from 5,700 to 2,300 a second.
