# Page faults of a store's worker

## The problem

At full size and 25,000 transactions/s, a store's worker had iterations of up to 39 ms, all of them CPU time. We suspected the hand-over
of checkpoints, eviction and the growth of hash tables. A temporary build logged each iteration above 1.5 ms with its longest span and
its page faults, each log sync, and each slow transaction. Four steps of 10 s on 9 cores of a virtual machine, over three stores:

| Cause | Iterations per step | Longest, ms |
| --- | --- | --- |
| A page fault while appending to the arena of changes | 22 to 73, of 8 to 11 ms on average | 13 to 23 |
| Many requests, with page faults among them | 114 to 1,516 | 8 to 39 |
| Shrinking the block cache | 15 to 37 | 5 to 7 |
| Many requests and nothing else | 3,100 to 5,800 | 9 to 22 |

Syncs were not the cause: their median was 0.6 ms, and their p99 2 to 2.7 ms. The heap uses huge pages, and a guest's first access to
one makes its host supply 2 MiB. We infer that from the duration, since clearing such a page takes about 0.1 ms.

The last row is load: the host saturated at 27,500/s. While any store wrote a checkpoint, which was two thirds of the time, 23 to 48% of the
transactions took over 25 ms, and otherwise 4 to 26%. The workers did not wait for a CPU, and pinning them did not change that, so the
checkpoints probably compete for caches or cores of the host. That remains.

## Options

| Option | Result |
| --- | --- |
| Never purge free pages | Still 22 to 34 faults in the arena per step, and a larger process. |
| Recycle the arena's chunks | Not built. Working sets fault too, and a pool would withhold memory from them. |
| No huge pages | Not tried again. It replaces each long fault by 512 short ones. |
| **Let another thread touch free blocks of the worker's allocator arena** | Chosen. It serves every kind of allocation, and the logic crates do not change. |

By default jemalloc does not split a free extent for a request below 1/64 of its size, so small allocations would pass over such blocks.
`lg_extent_max_active_fit` lifts that.

## Measurements

Full size, 25,000/s, one step of 8 s after 38 s of saturation, in the order of the runs. All have the block cache's small steps, and no
division of the memory appeared among their long iterations.

| Prefaulting | Workers' faults per second | Long iterations in the arena | Their sum, ms | Saturation | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Yes | 253 | 1 | 6 | 34,735 | 33 |
| No, and no [excerpts](excerpts.md) | 7,847 | 30 | 225 | 29,525 | 50 |
| No | 9,506 | 10 | 68 | 27,889 | 32 |
| Yes | 281 | 2 | 19 | 31,440 | 99 |

The faults fall thirtyfold, and the memory thread takes 2 to 5 us per transaction. Saturation is 6 to 25% higher, which is within the
variation between earlier runs of one binary. **The p99 did not improve:** it follows the time spent in checkpoints, which was 90% of the last
step, with a sync of 35 ms. The workers' remaining faults still cause iterations of up to 20 ms.

Beside expensive tenants, with a budget of 512 MiB on four shared cores, the largest store of each of three runs peaked at 606 to 666 MiB. It was 591 to 630 before these changes,
and 592 to 609 with them but the default `lg_extent_max_active_fit`. So that option may cost memory, and one run exceeded 1.25 times the budget. With 2 GiB, one run of 200 s peaked at 2,003 MiB.
