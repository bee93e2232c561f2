# The cost of TLS

## The problem

TLS lowered the saturated rate of `hearthdb bench` on 5,000 databases by 17%, 26% and 30% in three pairs of runs, against a goal of 20%. We
suspected the generator's own encryption, and rustls's buffers, which belong to a connection and so have left the CPU cache.

## Where the time goes

On one saturated front thread with 400 connections, TLS added 18% to the CPU time: a third for encryption, and the rest in rustls and
copies. Rates on that busy machine varied by 20%, so the figures below are the time in TLS code divided by that in all other user code, less the same
ratio without TLS.

| Option | Result |
| --- | --- |
| Before | 0.58; 0.58; 0.62 |
| Prefetching the next client's TLS state, and the record buffer before `recv` | **Chosen.** 0.49; 0.52; 0.53, which is 2% of the front's time. |
| rustls's unbuffered interface | Not built. It avoids two buffers, at most 4% in the profile, but needs its own handshake loop. |
| A record layer of our own, on extracted keys | Not built. It could prefetch the keys too, but we would maintain security-critical code. |

## The full workload

Two clusters with all of `wide` took turns on the same nine cores of a quiet host, for 4 s each. Rates are thousands of transactions/s at
saturation, and times are us per transaction. A generator that polls every 200 us is rarely woken by the fronts.

| | Rates | Fronts | Stores | Generator |
| --- | --- | --- | --- | --- |
| Plain | 35.6 30.7 26.0 28.4 30.4 29.9 | 125 | 138 | 185 |
| TLS | 30.7 32.7 27.5 29.4 27.7 26.1 | 135 | 125 | 215 |
| Plain, polling generator | 33.7 30.3 30.1 26.8 28.2 25.5 | 126 | 135 | 173 |
| TLS, polling generator | 29.8 27.9 28.1 27.3 25.7 27.3 | 139 | 135 | 206 |

TLS cost 3.3 +- 3.9% and 4.4 +- 2.9% of the rate. The generator pays 30 us per transaction, but used only 6 of its 12 threads' CPUs, so it was not the limit.
Store workers limit `wide`, and their messages are encrypted in batches. The fronts' figure includes polling, which hides a part of their cost. The
earlier runs had small data, on which the stores are faster and the fronts are the limit. The rate within 25 ms was not measured with TLS.
