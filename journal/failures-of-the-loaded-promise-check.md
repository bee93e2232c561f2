# The promise check failed some runs at 70% of saturation

**Found by** model-run promise checks of f08dda6 with `--duration-s 360 --load-percent 70 --max-slowdown 1`, each on five cores,
four at a time. No run lost a write or answered wrongly. Each failed run was repeated once with both fixes, and passed.

| Seed; replicas | Violation | Cause and fix | With the fixes |
| --- | --- | --- | --- |
| 32; 3 and 5 | One write in a region without a fault took 1.01 s during an `applySchema`. The limit is 1 s. | [A starved adoption](starved-adoption.md) | The longest such requests took 0.55 and 0.39 s. |
| 33; 3 | A first statement on a moving database got 133 after 0.24 s. | [A failed lookup](failed-lookup-after-a-newer-route.md) | No such error in 38,845 cases. |

**Cost, measured later** by a model-run test on three shared cores. While 24 databases built 8 indexes each, a bystander's p99 was
25 to 60 ms, against 7 to 21 ms before (12 rounds each). At 300 adoptions a second its maximum was 466 and 597 ms, against 47 and
83 ms. At 25 a second there was no difference. The builds differed in other commits too.
