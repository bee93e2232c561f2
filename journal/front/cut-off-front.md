# Leaving a front that is cut off

## Problem

A front that reaches no store answered 133, which no driver retries. It delayed `hello` by 300 ms once its revocation proof had expired, after
8 s, but a driver checks its fronts only every 10 s. Until then the front got its share of the requests.

## Options

| Option | Result |
| --- | --- |
| Refuse `hello` | Not built. With one front, a driver would wait 30 s for a server instead of reporting the outage, and it still checks only every 10 s. |
| Close the connections | Not built. A write that never ran would have an unknown outcome. |
| A "not primary" error, once per connection | Not built. It keeps the pool, so with one front the retry gets the same error on the next pooled connection. |
| **91 on the connections that are older than the isolation** | Chosen. The driver closes them all, repeats `hello`, and retries elsewhere. If it has no other front, its new connection gets 133. |

`hello` is now also delayed from the moment at which no region answers, and on a new connection too. Otherwise the repeated `hello` would
make the front eligible again at once.

**Wrong first design.** Retryable writes got 91 too. If a retry has `NoWritesPerformed`, a driver reports the first attempt's error, so a
PyMongo program with one front saw `NotPrimaryError` instead of the documented 133. The revocation test found that. A write needs no other
code, only the label. And once the proof has expired the front sends no 91, because the new login could fail with another error.

## Measurements

One of two fronts was cut off from a driver with default settings that starts 100 requests per second: reads, inserts and transactions.

| Failed requests | Before | After |
| --- | --- | --- |
| Node.js 7.10, isolation of 15 s | 1.0% | 0 |
| PyMongo 4.21, isolation of 15 s | 0.5% | 0 |
| Both, isolation of 12 s | 22 and 23 of about 1,100 | Below 1%, none with 133 or 91 |

Each figure is one run. We had expected half of the requests to fail before. The likely reason why they did not: these drivers prefer the
front with fewer operations in progress, and the held requests count as such.

## What remains

The requests that reach the front first wait until it finds the region unreachable: at most 1.8 s in one run with PyMongo. They first waited 5 s, the time that a restart
of all stores may take. But a restart resets connections and a partition does not, so without a reset only the retry is held. A driver
with retries disabled therefore fails after about 2 s instead of 5 s if all stores are paused. A write that is not retryable still gets 133 or 6.
