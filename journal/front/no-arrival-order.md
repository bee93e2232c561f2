# Concurrent statements have no order

## Problem

The front ran the concurrent statements of a transaction in the order in which the kernel had received them. That took receive
timestamps, a correction for steps of the wall clock, a barrier across all workers, a look into unread sockets, reading ahead behind writes
with `w: 0`, and a second overdraft of the request memory. Each was added for a [case](../sessions/bugs.md) that the previous ones missed.
Two stayed open: a statement behind over 64 KiB of unacknowledged writes was overtaken, and a user's large uploads delayed
its transactions by up to 15 s.

## Options

| Option | Result |
| --- | --- |
| Keep the order of arrival | 0 of 300 pairs reversed in one run. But a driver sends a statement that waits for a connection after later ones, so the order of arrival never was the order of the calls. |
| No order (chosen) | MongoDB 7.0 reversed 122 of 300 pairs in one run, and 42 of 50 behind a write with `w: 0`. No program can rely on an order. |

The wrong guess was that a closer approximation of the calls' order would become a promise.

## What relied on it

- A commit that is sent beside a statement can now overtake it while the front reads or parses that statement. The statement then
  fails with 117 or 256. The commit still waits for every statement that has begun.
- A later statement can overtake a large first one. It waits 250 ms, and its failure aborts the transaction.
- Writes with `w: 0` before a close still run, because a socket with buffered input is paused, and its end is read last. A reset
  now also discards the up to 64 KiB that used to be read ahead.
