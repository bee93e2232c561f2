# Socket calls of a front

## The problem

Four front threads saturate near 40,000 transactions/s. In a profile of one saturated thread, system calls took 71% of the time: `send` 56%,
`recv` 8% and `epoll_pwait2` 4%. We expected wasted calls, and planned to cut a quarter of the cost.

## What the profile showed

There were none to remove on client sockets. A request takes one `recv` and one `send`; no read ends in `EAGAIN`, and nothing is
registered again. Entering the kernel and finding the socket takes about 3%. Over half of a `send` is the receiver's side of TCP, which
loopback runs on the sender. In user code, `memmove` led with 2.8%, which includes every copy of a `Message` and of the payloads, followed
by the clock with 1.4% and the allocator with under 1%.

## Options

An echo server in C with 256 loopback connections, requests of 350 bytes, replies of 600, and batches of 28. The variants alternated every
40 ms on a busy machine. The figures are us of the server's CPU time per request, in three runs.

| Variant | Time |
| --- | --- |
| Level-triggered epoll, `recv` and `send`, with BBR, as in the product | 11.69; 10.32; 10.28 |
| All sends of a batch in one `io_uring_enter` | 11.73; 10.58; 10.59 |
| All receives too | 11.92; 10.65; 10.63 |
| Edge-triggered epoll | 11.36; 10.15; 10.18 |
| Reno | 11.43; 10.24; 10.30 |

None was adopted. io_uring costs more than the calls that it saves; multishot receives were not tried, and could save at most the 4% of
epoll. Edge-triggered events would save about 1% of a front's time, but a short or paused read would have to remember unread input. Only
the number of writes matters, and only those [to stores](relayed-messages.md) can fall. **The goal of a quarter was missed.**
