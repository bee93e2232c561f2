# Thirty million databases

## Set-up

Three regions of three stores, two fronts and one catalog node, 60 to 150 ms apart, on one 32-core VM with one disk;
commit `3592df7` in the `quick` profile. The databases are empty, so this measures what a database costs beyond its
bytes. During the creates, all 18 nodes and the generators shared six cores with unrelated compilations.

```sh
hearthdb cluster start --dir data --front-threads 1 \
    --set storage.memory_budget_bytes=268435456 --set front.scram_iteration_count=4096
# For each region, concurrently, with its own prefix:
hearthdb bench --dir data --region us-east create --prefix us_ --databases 10000000
hearthdb bench --dir data --region us-east create --prefix us_ --databases 0 --users 334000
```

## Creating

The 30 million creates took 861 s: **34,800 a second**. The rate was 50,000 in the first minute, and fell to 11,000 in the
worst 19 s, during a compilation. The limit is the catalog leader's thread, at about 24 us per create. The 1,002,000 users
took 249 s, most of it PBKDF2 on the fronts; the default of 15,000 iterations would make that part 3.7 times slower.

| Databases | Largest store, MiB resident | Catalog | Front | Disk of all nodes, MiB |
| --- | --- | --- | --- | --- |
| 1.5 million | 164 | 317 | 49 | 1,322 |
| 10.4 million | 195 | 358 | 46 | 3,224 |
| 19.2 million | 219 | 366 | 51 | 4,791 |
| 28.2 million | 282 | 375 | 47 | 6,248 |
| 30 million and the users, idle | 271 | 270 | 50 | 8,147 |
| 31 million, after a restart and `add-region` | 182 | 50 | 29 | |

The catalog and the fronts are flat. The largest store grew by about 4 bytes per database, up to about its 256 MiB
budget; seven of the nine ended below 190 MiB. We did not run long enough to see that store level off.

The generator's names are nearly sorted, which flatters an LSM tree. So we added 966,000 names at random positions among
the 30 million, on nine reserved cores with the default memory budget: 37,700 a second. Without the bulk command, 12,288
connections with one `createDatabase` each reached 27,000, 13,000 and 7,000 a second from the three regions, bound by
their latency.

## With the databases in place

| Measurement | Result |
| --- | --- |
| From `cluster start` until all nodes serve, after `kill -9` of the idle cluster | 1.1 s |
| 2,000 random databases | Each answered from its home region. |
| `hearthdb list-databases --name-only` | 128,000 names a second; stopped after 21.8 million |
| A new region's directory loads 32.2 million rows | 63 s, with 322 MiB resident on its stores. The region served after 2.3 s in an earlier run, whose load took 95 s. |
| 8,000 transactions a second in another region during that load, beside 2,000 creates a second | No failure; p99 19.7 ms, against 12.6 ms before it |

In that earlier run, on the six shared cores at a load average of 65, a steady load of 2,000 a second lost 40% of its
transactions to timeouts in the generator's queue. The run on reserved cores did not reproduce that.

The main job on 1,000 databases of 400 KB, on nine cores, alternating with a cluster that had only those, in runs of 6 s.
The rest of the machine was busy, so only the comparison is meaningful:

| Databases in the cluster | Saturation, transactions a second | p99 at 12,000 a second, ms |
| --- | --- | --- |
| 1,000 | 22,802, 26,338, 27,602 | 19.4, 16.2, 18.8 |
| 31 million | 25,698, 27,010, 23,076 | 17.1, 16.9, 15.4 |

The medians differ by 2% in throughput, and the p99 is no worse. Both differences are smaller than the noise.

## What limits 100 million

This is an extrapolation. A directory replica takes about 16 bytes per database with these short names, so 100 million
need under 2 GB, and a new region loads them in about 200 s. The catalog is one Raft group with one thread, so the rate
of creates does not grow with machines.
